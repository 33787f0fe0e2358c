#!/usr/bin/env bash
# The model check at bounds that are too large for `cargo test`. It is built with overflow checks.
. "$(dirname "$0")/../paths.sh"

model=$target/debug/larkspur-model
sound=(--without "blind,flag_reset,dead_voltage_sensor")

searches() {
  "$model" search "${sound[@]}" --choices 2
  "$model" search "${sound[@]}" --choices 3 --grid one-tie
  local after_a_walk=("$model" search "${sound[@]}" --after 150 --grid one-tie --choices 1)
  for seed in 0 1 3 6 7 9 11 14 18 19; do "${after_a_walk[@]}" --seed "$seed" --deviations 1; done
  # These walks end in so busy a state that a deviation and early ends are too many together. See journal/moves-at-a-wrong-time.md.
  for seed in 2 4 5 8; do
    "${after_a_walk[@]}" --seed "$seed"
    "${after_a_walk[@]}" --seed "$seed" --deviations 1 --early-ends 0
  done
}

# walk NAME walk|aim OPTION... The walks that break are counted by grid and promise.
walk() {
  local name=$1 told=$target/walk-$1.txt
  shift
  # `set -e` is off where the caller tests the status.
  "$model" "$@" | tee "$told" || { test $? -eq 1 && grep -q ' is broken in ' "$told"; } || return
  .ci/compare.py walk "$name" <"$told"
}

searches &
status=0
walk sound walk "${sound[@]}" --seeds 20000 || status=1
walk one-fault walk --without second_fault,reclose,source_off,dead_voltage_sensor --seeds 5000 || status=1
walk holds walk --without fault,blind,flag_reset --seeds 5000 || status=1
walk all walk --seeds 3000 || status=1
walk aimed aim --without fault,blind,flag_reset --seeds 2000 || status=1
wait $!
exit "$status"
