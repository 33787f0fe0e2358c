#!/usr/bin/env bash
# Tests the gateway with the c104 client against a running cluster.
. "$(dirname "$0")/../paths.sh"

scripts=crates/scada/tests
# c104 reads time tags in the local time zone.
export TZ=UTC
arguments=("$release/larkspur" examples/two-feeders.grid.json)
"$venv/bin/python" "$scripts/c104_master.py" "${arguments[@]}"

isolated=(unshare --net --map-root-user)
if ! "${isolated[@]}" true; then
  echo "NOT RUN: the check of vanished hosts needs a network namespace, and this machine gives none." >&2
  exit 0
fi
"${isolated[@]}" "$venv/bin/python" "$scripts/vanished_hosts.py" "${arguments[@]}"
