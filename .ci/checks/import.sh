#!/usr/bin/env bash
# Compares the import with OpenDSS and pandapower on seeded models, and solves restorations in OpenDSS. With
# LARKSPUR_GRIDS, it also imports the public models, faults every section, and compares the power flows.
set -euo pipefail
cd "$(dirname "$0")/../.."
. .ci/python.sh
scripts=crates/import/tests
python_with import pandapower==3.5.6 opendssdirect.py==0.9.4
# pandapower and OpenDSSDirect are only partly annotated, so their own types are not followed.
lint_python "$scripts" --no-site-packages --ignore-missing-imports
# Built apart, or the example's dev-dependencies would rebuild the command that the other checks share.
cargo build --release -p larkspur
cargo build --release -p larkspur-import --example solve
export OMP_NUM_THREADS=1
"$venv/bin/python" -B "$scripts/oracles/compare.py" "$target/release" "$target/seeded-models" 0 500
"$venv/bin/python" -B "$scripts/oracles/restorations.py" "$target/release" "$target/merged-models" 0 150
if [ -z "${LARKSPUR_GRIDS:-}" ]; then
  echo "NOT RUN: the public models, since LARKSPUR_GRIDS is not set."
  exit 0
fi
"$venv/bin/python" -B "$scripts/public/check.py" "$target/release" "$LARKSPUR_GRIDS" "$target/public-grids"
