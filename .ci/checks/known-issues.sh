#!/usr/bin/env bash
# The tests of the open bugs, each of which is expected to fail.
set -euo pipefail
cd "$(dirname "$0")/../.."
. .ci/python.sh
python_with known-issues
"$venv/bin/ruff" check --no-cache --line-length 120 known-issues $(find known-issues -name run -type f)
"$venv/bin/mypy" --strict --cache-dir "$venv/mypy" known-issues/*.py
cargo build --release -p larkspur
known-issues/run.py "$target/release" --jobs "$((($(nproc) + 3) / 4))"
