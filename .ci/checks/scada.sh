#!/usr/bin/env bash
# Tests the gateway on real controllers: from c104 over IEC 60870-5-104, and from yadnp3 over DNP3, which tshark decodes.
. "$(dirname "$0")/../paths.sh"

scripts=crates/scada/tests
# c104 reads time tags in the local time zone.
export TZ=UTC PYTHONPATH=crates/driver/tests/bench:crates/dnp3/tests/interop
arguments=("$release/larkspur" examples/two-feeders.grid.json)
"$venv/bin/python" "$scripts/c104_master.py" "${arguments[@]}"
"$venv/bin/python" "$scripts/outstation.py" "$release/larkspur"

isolated=(unshare --net --map-root-user)
if ! "${isolated[@]}" true; then
  echo "NOT RUN: the check of vanished hosts needs a network namespace, and this machine gives none." >&2
  exit 0
fi
"${isolated[@]}" "$venv/bin/python" "$scripts/vanished_hosts.py" "${arguments[@]}"
