"""Real controllers and drivers against bench relays.

Usage: end_to_end.py LARKSPUR PROTOCOL [PART OF A CASE'S OR A MODULE'S NAME]...
"""

import asyncio
import os
import random
import sys
import tempfile
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import test_blocks  # noqa: F401
import test_commissioning  # noqa: F401
import test_defaults  # noqa: F401
import test_dnp3  # noqa: F401
import test_dnp3_makes  # noqa: F401
import test_driver  # noqa: F401
import test_groups  # noqa: F401
import test_islands  # noqa: F401
import test_late_elements  # noqa: F401
import test_lesser_relays  # noqa: F401
import test_log  # noqa: F401
import test_persons  # noqa: F401
import test_planned_work  # noqa: F401
import test_slow_disks  # noqa: F401
import test_slow_relays  # noqa: F401
import test_stores  # noqa: F401
from cases import CASES, ONLY_FOR
from makes import MAKES
from site_under_test import Site


async def play(name: str, site: Site) -> bool:
    started = time.monotonic()
    try:
        await CASES[name](site)
        assert site.circuit.hazards == [], site.circuit.hazards
        print(f"ok      {name} ({time.monotonic() - started:.0f} s)", flush=True)
        return True
    except (AssertionError, KeyError):
        print(f"FAILED  {name}\n{traceback.format_exc()}{site.account()}", flush=True)
        return False
    finally:
        await site.down()


def try_case(name: str, larkspur: Path, protocol: str, network: str) -> bool:
    with tempfile.TemporaryDirectory() as folder:
        return asyncio.run(play(name, Site(larkspur, Path(folder), network, MAKES[protocol])))


def main(larkspur: Path, protocol: str, parts: list[str]) -> int:
    # Each site has a loopback network and a process of its own, so that none can hold up another's relays.
    block = random.randrange(1, 128)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)) * 3 // 2) as pool:
        names = [name for name, test in CASES.items() if ONLY_FOR.get(test, protocol) == protocol]
        names = [name for name in names if any(part in f"{CASES[name].__module__} {name}" for part in parts)]
        chosen = [(name, f"127.{block}.{number}") for number, name in enumerate(names)]
        tries = [pool.submit(try_case, name, larkspur, protocol, network) for name, network in chosen]
        passed = [each.result() for each in tries]
    return 0 if passed and all(passed) else 1


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]).resolve(), sys.argv[2], sys.argv[3:] or [""]))
