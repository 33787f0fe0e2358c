#!/usr/bin/env bash
# The on-time share and the time to restore of 32 simulated storms, beside the last landing.
. "$(dirname "$0")/../paths.sh"

.ci/compare.py storms
