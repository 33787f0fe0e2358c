#!/usr/bin/env bash
# Compares the import with OpenDSS and pandapower on seeded models, and solves restorations in OpenDSS.
. "$(dirname "$0")/../paths.sh"

export OMP_NUM_THREADS=1
"$venv/bin/python" crates/import/tests/oracles/compare.py "$release" "$target/seeded-models" 0 500
"$venv/bin/python" crates/import/tests/oracles/restorations.py "$release" "$target/merged-models" 0 150
"$venv/bin/python" crates/import/tests/oracles/extremes.py "$release" "$target/varying-models" 0 400
for first_seed in 1000 2000 3000; do
  PYTHONPATH=crates/import/tests/public \
    "$venv/bin/python" crates/import/tests/oracles/unbalanced.py "$release" "$target/unbalanced-models" "$first_seed" 60
done
