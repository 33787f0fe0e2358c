#!/usr/bin/env bash
# What needs no build: Rust's formatter, the mutants' patterns, and the files that say what may fail.
. "$(dirname "$0")/../paths.sh"

status=0
cargo fmt --all --check || status=1
scripts/mutate.py --apply-only || status=1
python3 -m unittest discover --start-directory .ci/comparing --top-level-directory .ci || status=1
exit "$status"
