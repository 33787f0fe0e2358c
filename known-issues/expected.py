#!/usr/bin/env python3
"""Compares what one search has found with what it is known to find, which is in `expected.txt`.

The findings come on standard input, one to a line. Each belongs to the open bug whose `wording.txt` has a regular
expression that matches "SEARCH FINDING". With LARKSPUR_RECORD set they replace the known ones, if each has a bug.
Exit status: 0 if the two agree, or were recorded; otherwise 1.
"""

import argparse
import fcntl
import os
import re
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
EXPECTED = HERE / "expected.txt"


def bug_of(search: str, finding: str) -> str | None:
    for file in sorted(HERE.glob("*/*/wording.txt")):
        patterns = file.read_text(encoding="utf-8").splitlines()
        if any(re.search(pattern, f"{search} {finding}") for pattern in patterns if pattern):
            return file.parent.name
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("search", help="its name in expected.txt")
    search = parser.parse_args().search
    bugs = {finding: bug_of(search, finding) for finding in sys.stdin.read().splitlines()}
    strays = sorted(finding for finding, bug in bugs.items() if bug is None)
    found = {f"{search}\t{bug}\t{finding}" for finding, bug in bugs.items() if bug}
    # Searches run side by side.
    with EXPECTED.open("r+", encoding="utf-8") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        lines = set(file.read().splitlines())
        known = {line for line in lines if line.startswith(f"{search}\t")}
        if os.environ.get("LARKSPUR_RECORD"):
            file.seek(0)
            file.truncate()
            file.writelines(f"{line}\n" for line in sorted(lines - known | found))
            known = found
    for finding in strays:
        print(f"Matches no open bug: {search}\t{finding}")
    for line in sorted(found - known):
        print(f"Not expected: {line}")
    for line in sorted(known - found):
        print(f"No longer found: {line}")
    print(f"{search}: {len(found & known)} failed as expected.")
    return 0 if found == known and not strays else 1


if __name__ == "__main__":
    sys.exit(main())
