#!/usr/bin/env bash
# A hundred storms on one fleet, whose memory must not grow.
. "$(dirname "$0")/../paths.sh"

take_the_machine
export LARKSPUR=$release/larkspur
ignored_tests --test real_processes -- --nocapture growth::
