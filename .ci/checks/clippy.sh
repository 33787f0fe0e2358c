#!/usr/bin/env bash
# Rust's linter, on tests too.
. "$(dirname "$0")/../paths.sh"

# Apart, or it would wait for the tests' build.
export CARGO_TARGET_DIR=$target/clippy
cargo clippy --workspace --all-targets --locked -- -D warnings
# Alone it has no `snapshot` feature, so no token is Clone.
cargo check --locked -p larkspur-interlock
# The release build of the checks has the whole workspace's features, and the README's has only these.
cargo check --locked -p larkspur
