#!/usr/bin/env bash
# Imports the public models, faults every section, compares the power flows, and measures what comes back.
. "$(dirname "$0")/../paths.sh"

if [ -z "${LARKSPUR_GRIDS:-}" ]; then
  echo "NOT RUN: the public models, since LARKSPUR_GRIDS is not set."
  exit 0
fi
export OMP_NUM_THREADS=1
"$venv/bin/python" crates/import/tests/public/check.py "$release" "$LARKSPUR_GRIDS" "$target/public-grids"
"$venv/bin/python" crates/import/tests/public/yardstick.py "$release" "$LARKSPUR_GRIDS" "$target/public-grids"
