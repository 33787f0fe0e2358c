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
# The walks that are known to break are counted, by grid and promise, in known-issues/model-walks.txt. No other may.
walks=$target/model-walks.txt
: >"$walks"
walk() {
  local status=0
  "$model" walk "$@" >"$walks.full" || status=$?
  cat "$walks.full"
  [ "$status" -le 1 ]
  echo "walk $*" >>"$walks"
  awk '/^[a-z-]+: [0-9]+ runs/ { grid = $1 } / is broken in / { print "  " grid, $0 }' "$walks.full" >>"$walks"
}
walk "${sound[@]}" --seeds 20000
walk --without second_fault,reclose,source_off,dead_voltage_sensor --seeds 5000
walk --seeds 3000
diff known-issues/model-walks.txt "$walks"

scripts/mutate.py
