#!/usr/bin/env bash
# Every swarm of .ci/swarms.txt, beside the last landing.
. "$(dirname "$0")/../paths.sh"

.ci/compare.py swarms
