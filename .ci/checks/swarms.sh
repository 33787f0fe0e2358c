#!/usr/bin/env bash
# Every profile of the swarm, from seed 0.
. "$(dirname "$0")/../paths.sh"

# swarm NAME SEEDS OPTION...
swarm() {
  local name=$1 seeds=$2 told=$target/swarm-$1.txt out=$target/failures/$1
  shift 2
  rm -rf "$out"
  "$release/larkspur" verify swarm "$@" --seeds "$seeds" --keep "$seeds" --unshrunk --out "$out" >"$told" ||
    test $? -eq 1 || return
  echo "== $name"
  sed '/ runs failed$/q' "$told"
  # Each failure is told in three lines, of which the last replays it.
  awk '/^  larkspur sim / { match($0, /seed-[0-9]+\/grid/); print substr($0, RSTART, RLENGTH - 5) ": " sentence }
       { sentence = previous; previous = $0 }' "$told" >"$told.found"
  grep -qx "$(wc -l <"$told.found") of $seeds runs failed" "$told" && expect "swarm-$name" <"$told.found"
}

status=0
swarm all 20000 --profile all || status=1
for profile in holds switchgear sensors; do swarm "$profile" 5000 --profile "$profile" || status=1; done
for profile in faults reboots failures operators; do swarm "$profile" 2000 --profile "$profile" || status=1; done
swarm stores 500 --profile stores || status=1
swarm dense 500 --profile dense || status=1
swarm tags 300 --profile tags || status=1
swarm worn 500 --profile worn || status=1
swarm bypass 300 --profile bypass || status=1
swarm solar 1000 --profile solar || status=1
for profile in all switchgear sensors; do
  swarm "driver-$profile" 1000 --profile "$profile" --skew-ms 100 || status=1
done
for profile in faults reboots failures operators holds tags solar cold export worn dense bypass; do
  swarm "driver-$profile" 300 --profile "$profile" --skew-ms 100 || status=1
done
for lines in ordinary stalling; do
  swarm "$lines-all" 300 --profile all --skew-ms 100 --relay-lines "$lines" || status=1
done
swarm polled-all 500 --profile all --skew-ms 100 --polled || status=1
swarm export 500 --profile export || status=1
swarm cold 500 --profile cold || status=1
exit "$status"
