#!/usr/bin/env bash
# The open bugs that have a grid and a scenario. Each is expected to fail.
. "$(dirname "$0")/../paths.sh"

known-issues/run.py "$release" --landing "$target/landing" --only simulated --jobs "$(nproc)"
