#!/usr/bin/env bash
# The long runs on real processes: the storms, the hard cases, and a hundred storms on one fleet.
# Each storm is also simulated, and there every deadline binds.
set -euo pipefail
cd "$(dirname "$0")/../.."

long() { cargo test --release -p larkspur --test real_processes -- --ignored --nocapture "$@"; }

long --list > /dev/null
long growth &
growth=$!
status=0
if [ -n "${LARKSPUR_GRIDS:-}" ]; then
  long --test-threads 1 storms:: hard_cases:: || status=1
else
  echo "NOT RUN: the storms on imported grids, since LARKSPUR_GRIDS is not set."
  long --test-threads 1 storms:: hard_cases:: --skip imported || status=1
fi
wait "$growth"
exit "$status"
