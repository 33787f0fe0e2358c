#!/usr/bin/env bash
# The hard cases, the crash sweep and a whole storm, at sizes that are too long for `cargo test`.
. "$(dirname "$0")/../paths.sh"

ignored_tests --test storm -- &
"$release/larkspur" verify cases --seeds 100 --out "$target/failures"
"$release/larkspur" verify sweep --out "$target/failures"
wait $!
