"""The audit of a provisioned fleet on bench relays, through every interface that a control room has."""

import sys

from ..program import ROOT

# The bench relays and the independent DNP3 master are scripts beside the crates that they test.
FIXTURES = ["crates/driver/tests/bench", "crates/dnp3/tests/interop", "crates/scada/tests"]
sys.path += [str(ROOT / folder) for folder in FIXTURES]
