#!/usr/bin/env bash
# The model check at bounds that are too large for `cargo test`. It is built with overflow checks.
. "$(dirname "$0")/../paths.sh"

model=$target/debug/larkspur-model
sound=(--without "blind,flag_reset,dead_voltage_sensor")

searches() {
  "$model" search "${sound[@]}" --choices 2
  "$model" search "${sound[@]}" --choices 3 --grid one-tie
  local after_a_walk=("$model" search "${sound[@]}" --after 150 --grid one-tie --choices 1)
  "${after_a_walk[@]}" --deviations 1 --seeds 5
  "${after_a_walk[@]}" --deviations 1 --seed 6 --seeds 4
  # This walk ends in so busy a state that a deviation and early ends are too many together. See journal/moves-at-a-wrong-time.md.
  "${after_a_walk[@]}" --seed 5
  "${after_a_walk[@]}" --seed 5 --deviations 1 --early-ends 0
}

# walk NAME OPTION... The walks that break are counted by grid and promise.
walk() {
  local name=$1 told=$target/walk-$1.txt
  shift
  # `set -e` is off where the caller tests the status.
  "$model" walk "$@" | tee "$told" || { test $? -eq 1 && grep -q ' is broken in ' "$told"; } || return
  awk '/^[a-z-]+: [0-9]+ runs/ { grid = $1 } / is broken in / { print grid, $0 }' "$told" | expect "walk-$name"
}

searches &
status=0
walk sound "${sound[@]}" --seeds 20000 || status=1
walk one-fault --without second_fault,reclose,source_off,dead_voltage_sensor --seeds 5000 || status=1
walk holds --without fault,blind,flag_reset --seeds 5000 || status=1
walk all --seeds 3000 || status=1
wait $!
exit "$status"
