# shellcheck shell=bash disable=SC2034
# Sourced by every script in .ci. It says where `prepare.sh` leaves the programs.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
release=$target/release
venv=$target/venv
export PYTHONDONTWRITEBYTECODE=1
# Each build is made once, and nobody steps through it.
export CARGO_INCREMENTAL=${CARGO_INCREMENTAL:-0} CARGO_PROFILE_DEV_DEBUG=false
if [ -z "${LARKSPUR_GRIDS:-}" ] && [ -d ../shared/grids ]; then
  LARKSPUR_GRIDS=$(realpath ../shared/grids)
  export LARKSPUR_GRIDS
fi

# Runs tests that `cargo test` leaves out. The whole workspace is named so that nothing is built again with other features.
ignored_tests() { cargo test --workspace --locked --no-fail-fast "$@" --ignored; }

# For a check whose hundreds of controllers must neither wait for a core nor sync behind the builds' unwritten files.
# Only root may go ahead of other work.
take_the_machine() {
  sync
  renice --priority -19 --pid $$ >/dev/null || true
}
