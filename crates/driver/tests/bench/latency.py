"""Times a change of voltage at a bench relay, until the driver's page shows it. See docs/developers/bench.md."""

import argparse
import asyncio
import random
import statistics
import tempfile
import time
from pathlib import Path

from dnp3_relay import Dnp3Relay
from makes import MAKES
from site_under_test import Site


async def measure(site: Site, given: argparse.Namespace) -> list[float]:
    site.map["skew_ms"] = given.skew_ms
    await site.install()
    if isinstance(relay := site.relays["BS"], Dnp3Relay):
        relay.log.lags_s = dict.fromkeys([*relay.statuses(), "heartbeat"], given.skew_ms / 1000 if given.late else 0)
        relay.shows_clock, relay.baud = not given.no_clock, given.baud
        await relay.serve()
    took_ms = []
    try:
        site.launch("BS")
        await site.answers("switch BS", "position", "closed")
        words = await site.take_over_port("BS")
        for change in range(given.changes):
            await asyncio.sleep(random.uniform(0.15, 0.25))
            site.circuit.sources = ["North", "South"][: 1 + change % 2]
            began = time.monotonic()
            site.circuit.settle()
            while words[11] & 0xFF != change % 2:
                assert time.monotonic() < began + 30, "the page never shows it"
                await asyncio.sleep(0)
            took_ms.append((time.monotonic() - began) * 1000)
        return took_ms
    finally:
        await site.down()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkspur", type=Path)
    parser.add_argument("protocol", choices=MAKES)
    parser.add_argument("--changes", type=int, default=200)
    parser.add_argument("--skew-ms", type=int, default=100)
    parser.add_argument("--late", action="store_true", help="dnp3: each event takes all of the skew to be queued")
    parser.add_argument("--no-clock", action="store_true", help="dnp3: the relay's clock can't be read")
    parser.add_argument("--baud", type=int, help="dnp3: use a serial line")
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        site = Site(given.larkspur.resolve(), Path(folder), f"127.255.{random.randrange(255)}", MAKES[given.protocol])
        took_ms = asyncio.run(measure(site, given))
    cuts = statistics.quantiles(took_ms, n=100, method="inclusive")
    print(f"p50 {cuts[49]:.1f} ms, p90 {cuts[89]:.1f} ms, p99 {cuts[98]:.1f} ms, max {max(took_ms):.1f} ms")


if __name__ == "__main__":
    main()
