#!/usr/bin/env bash
# Audits a storm on real processes, where all binds but lateness.
. "$(dirname "$0")/../paths.sh"

take_the_machine
export LARKSPUR=$release/larkspur
mkdir -p "$target/audit"
python3 -m audit --controllers 600 --untimed --out "$target/audit/untimed"
