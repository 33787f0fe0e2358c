#!/usr/bin/env bash
# The searches that are too long for `cargo test`.
set -euo pipefail
cd "$(dirname "$0")/../.."

cargo build --release -p larkspur
larkspur="${CARGO_TARGET_DIR:-target}/release/larkspur"
failures="${CARGO_TARGET_DIR:-target}/failures"

"$larkspur" verify cases --seeds 100 --out "$failures"
"$larkspur" verify sweep --out "$failures"
known-issues/swarms.py "$larkspur"
cargo test -p larkspur-verify --test storm -- --ignored
