#!/usr/bin/env bash
# The open bugs that have a script. Each is expected to fail.
. "$(dirname "$0")/../paths.sh"

# They mostly sleep, but some start a whole fleet at once. So each gets a core.
PATH=$venv/bin:$PATH known-issues/run.py "$release" --only scripted --jobs "$(nproc)"
