#!/usr/bin/env bash
# Random days of overlapping jobs and holds at three desks, on real controllers. It asserts no times.
. "$(dirname "$0")/../paths.sh"

rm -rf "$target/days-of-jobs"
LARKSPUR=$release/larkspur python3 scripts/days_of_jobs.py "$target/days-of-jobs"
