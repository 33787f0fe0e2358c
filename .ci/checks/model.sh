#!/usr/bin/env bash
# The model check at bounds that are too large for `cargo test`, and the removal of each safety rule.
set -euo pipefail
cd "$(dirname "$0")/../.."
target=${CARGO_TARGET_DIR:-target}

venv=$target/model-venv
python3 -m venv "$venv"
"$venv/bin/pip" install -q mypy ruff
"$venv/bin/ruff" check --no-cache --line-length 120 scripts/mutate.py
"$venv/bin/mypy" --strict --cache-dir "$venv/mypy" scripts/mutate.py
scripts/mutate.py --apply-only

# Alone it has no `snapshot` feature, so no token is Clone.
cargo check -p larkspur-interlock

cargo build -p larkspur-model
model=$target/debug/larkspur-model
sound=(--without blind,flag_reset,dead_voltage_sensor)
"$model" search "${sound[@]}" --choices 2
"$model" search "${sound[@]}" --choices 3 --grid one-tie
"$model" search "${sound[@]}" --choices 1 --deviations 1 --after 150 --seeds 6 --grid one-tie
"$model" walk "${sound[@]}" --seeds 20000
"$model" walk --without second_fault,reclose,source_off,dead_voltage_sensor --seeds 5000
"$model" walk --seeds 3000

scripts/mutate.py
