#!/usr/bin/env bash
# Uses the pages in headless Chromium and Firefox against the real command. Then runs the demo.
. "$(dirname "$0")/../paths.sh"

export LARKSPUR=$release/larkspur
cd crates/web/pages
# Each file starts a browser and real controllers, whose page takes no orders once it is 1.8 s behind. So each gets two cores.
at_once=$((($(nproc) + 1) / 2))
for browser in chromium firefox-esr; do printf "BROWSER=$browser node --test %s\n" tests/*.test.js; done |
  xargs -P "$at_once" -L 1 env

out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT
ulimit -n 1024
two_cores=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=",")')
status=0
taskset -c "$two_cores" "$LARKSPUR" demo --out "$out" | tee "$out/told.txt" || status=$?
storm=("$out/grid.json" "$out/scenario.json")
# Every promise binds in virtual time. The real run may be late only if the lab measured that controllers had no core.
"$LARKSPUR" sim "${storm[@]}" --out "$out/simulated"
if [ "$status" -ne 0 ]; then
  test "$status" -eq 2
  "$LARKSPUR" check --json "${storm[@]}" "$out" >"$out/judged.json" || test $? -eq 2
  node -e '
    const { verdicts, figures } = require(process.argv[1]);
    assert.ok(figures.harness.starved);
    assert.deepEqual(verdicts.filter(({ broken, late }) => broken > late), []);' "$out/judged.json"
fi
grep -q "closes to feeder" "$out/told.txt"
test -s "$out/report.html"
