#!/usr/bin/env bash
# Tests the DNP3 master and outstation against py1815, yadnp3 and tshark, over TCP, TLS and a serial line.
# It needs the example dnp3_peer from the release folder. It asserts no times, so it can share its cores.
. "$(dirname "$0")/../paths.sh"

"$venv/bin/python" crates/dnp3/tests/interop/interop.py "$release/examples/dnp3_peer"
