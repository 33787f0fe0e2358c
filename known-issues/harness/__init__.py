"""What the scripts of the known issues share. docs/developers/testing.md says how to run one."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "crates/driver/tests/bench"))
