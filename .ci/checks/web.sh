#!/usr/bin/env bash
# Type-checks and lints the pages, then uses them in headless Chromium and Firefox against the real command.
# Then runs the demo.
set -euo pipefail
cd "$(dirname "$0")/../.."

browsers=(chromium firefox-esr)
if ! which "${browsers[@]}" pgrep >/dev/null; then
  apt-get update -qq
  apt-get install -y -qq "${browsers[@]}" procps
fi
cargo build --release --locked -p larkspur
LARKSPUR="$(realpath "${CARGO_TARGET_DIR:-target}/release/larkspur")"
export LARKSPUR

cd crates/web/pages
npm ci --no-audit --no-fund
npx tsc
npx biome ci --error-on-warnings
# Each file starts a browser and real controllers, whose page takes no orders once it is 1.8 s behind. So each gets four cores.
at_once=$((($(nproc) + 3) / 4))
for browser in "${browsers[@]}"; do printf "BROWSER=$browser node --test %s\n" tests/*.test.js; done |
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
