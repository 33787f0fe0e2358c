# The gate
