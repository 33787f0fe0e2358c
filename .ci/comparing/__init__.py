"""Compares what the searches find in this tree with what they find in the last landing."""
