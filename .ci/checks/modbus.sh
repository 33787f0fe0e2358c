#!/usr/bin/env bash
# Tests real controllers and Modbus drivers against relays that pymodbus plays.
. "$(dirname "$0")/../paths.sh"

"$venv/bin/python" crates/driver/tests/bench/end_to_end.py "$release/larkspur" modbus
