"""Plays a relay on loopback for each switch of a grid, until its input ends. See docs/developers/bench.md."""

import argparse
import asyncio
import csv
import json
import re
import signal
import sys
from pathlib import Path

from circuit import Circuit
from makes import MAKES

ORDERS = (
    "fault|temporary|repair SECTION, "
    "panel-open|panel-close|local|remote|reset|block|battery-low|battery-good|restart|overflow|group-1|group-2|group-3 SWITCH, show"
)


def obey(circuit: Circuit, sections: list[str], order: str) -> str:
    verb, _, name = order.strip().partition(" ")
    relay = circuit.relays.get(name)
    match verb:
        case "fault" | "temporary" if name in sections:
            circuit.fault(name, temporary=verb == "temporary")
        case "repair" if name in sections:
            circuit.faults.discard(name)
        case "panel-open" if relay:
            relay.open_at_panel()
        case "panel-close" if relay:
            relay.place(True)
        case "local" | "remote" if relay:
            relay.local = verb == "local"
        case "reset" if relay:
            relay.obey("reset_flags")
        case "block" if relay:
            relay.obey("block_reclosing")
        case "battery-low" | "battery-good" if relay:
            relay.battery_low = verb == "battery-low"
        case "group-1" | "group-2" | "group-3" if relay:
            relay.group = int(verb[-1])
        case "restart" if relay:
            relay.log.add("start")
        case "overflow" if relay:
            for _ in range(600):
                relay.log.add("other")
        case "show":
            pass
        case _:
            return f"That is no order for this grid. The orders are: {ORDERS}"
    circuit.settle()
    lists = {
        "open": [name for name, relay in circuit.relays.items() if not relay.closed],
        "dark": [name for name in sections if name not in circuit.paths],
        "faults": sorted(circuit.faults),
        "unsafe moves": list(dict.fromkeys(circuit.hazards)),
    }
    return "; ".join(f"{title}: {', '.join(names) or 'none'}" for title, names in lists.items())


async def serve(circuit: Circuit, sections: list[str], out: Path) -> None:
    out.mkdir(parents=True, exist_ok=True)
    # As `provision` names a controller's folder, up to any plus sign.
    files = {re.sub(r"^[-.]|[^-.A-Za-z0-9]", "_", name[:64]): relay for name, relay in circuit.relays.items()}
    if len(files) < len(circuit.relays):
        sys.exit("Two switches' ids differ only in their punctuation. Rename one.")
    for file, relay in files.items():
        await relay.serve()
        words = [*relay.line_words(), "--serial", str(relay.serial), f"--source-side={relay.ends[0]}"]
        (out / f"{file}.options").write_text("\n".join(words) + "\n")
    rows = [(name, f"127.0.{1 + host // 250}.{1 + host % 250}:7400") for host, name in enumerate(circuit.relays)]
    with (out / "addresses.csv").open("w", newline="") as table:
        csv.writer(table).writerows([("switch", "address"), *rows])
    print(f"{len(rows)} relays are up, and their drivers' options are in {out}. The orders are: {ORDERS}", flush=True)
    while order := await asyncio.to_thread(sys.stdin.readline):
        print(obey(circuit, sections, order), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("protocol", choices=MAKES)
    parser.add_argument("grid", type=Path)
    parser.add_argument("--out", type=Path, default=Path("bench"), help="a folder for the drivers' options")
    given = parser.parse_args()
    try:
        grid = json.loads(given.grid.read_text())
        circuit = Circuit(grid, set(), MAKES[given.protocol])
    except (OSError, ValueError, KeyError) as error:
        parser.error(f"{given.grid} is no grid: {error!r}")
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    asyncio.run(serve(circuit, [section["id"] for section in grid["sections"]], given.out))


if __name__ == "__main__":
    main()
