#!/usr/bin/env bash
# Takes out each safety rule in turn, and fails if no test notices.
. "$(dirname "$0")/../paths.sh"

scripts/mutate.py
