#!/usr/bin/env bash
# Tests the DNP3 master and outstation against py1815, yadnp3 and tshark, over TCP, TLS and a serial line. Then it tests
# real controllers and DNP3 drivers on bench relays. The cases that it leaves out run in modbus.sh, on the same code.
# It needs the example dnp3_peer from the release folder. It asserts no times, so it can share its cores.
. "$(dirname "$0")/../paths.sh"

bench=crates/driver/tests/bench
"$venv/bin/python" crates/dnp3/tests/interop/interop.py "$release/examples/dnp3_peer"
"$venv/bin/python" $bench/end_to_end.py "$release/larkspur" dnp3 test_dnp3 test_lesser_relays test_commissioning test_groups test_planned_work _a_gap on_its_way a_disk_that_hangs
"$venv/bin/python" $bench/soak.py "$release/larkspur" dnp3 --faults 8 --sites 4 --seed 1
"$venv/bin/python" $bench/imported.py "$release/larkspur" dnp3 crates/import/tests/models/two_feeders.m --headroom 4
