#!/usr/bin/env bash
# Audits a storm on real processes, where all binds but lateness.
. "$(dirname "$0")/../paths.sh"

take_the_machine
export LARKSPUR=$release/larkspur
out=$target/audit/untimed
mkdir -p "$target/audit"
python3 -m audit --controllers 600 --untimed --out "$out" && exit
test $? -eq 1

# A known issue leaves line in doubt when a source comes back, which breaks Restore. Which line differs from run to run.
# So that is expected of the sections that were refused for that doubt, if they are few. This storm has had 5.
test -d known-issues/interlock/a-switch-that-opens-in-a-dip-is-left-in-doubt
mapfile -t in_doubt < <(
  grep -F 'Nothing has shown that a fault or a lost source darkened' "$out/trace.jsonl" |
    sed -E 's/.*"sections":\[([^]]*)\].*/\1/' | grep -oE '[^",]+' | sort -u
)
echo "Left in doubt: ${in_doubt[*]}"
test "${#in_doubt[@]}" -le 40
expected=()
for section in "${in_doubt[@]}"; do expected+=(--expect Restore "$section"); done
python3 -m audit --judge-only --untimed "${expected[@]}" --out "$out" >/dev/null
