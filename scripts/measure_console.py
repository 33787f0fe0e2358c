#!/usr/bin/env python3
"""Measures `ask status`, the console and the gateway on a cluster of real processes, and prints the figures as JSON.

The watchers reach the controllers through relay.py. A change's delay runs from the move in the plant's trace until a
client of the page or a SCADA master has it, or a browser has drawn it.

Exit status: 0, or 2 if a relay held up or lost over 1% of its datagrams by accident, so that the figures are its own.
"""

import argparse
import asyncio
import csv
import json
import os
import random
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Sequence
from contextlib import AsyncExitStack
from pathlib import Path
from subprocess import PIPE
from typing import Any

from relay import Relay

FOLLOWER = Path(__file__).parent.parent / "crates/web/pages/tests/follow.js"
WATCHERS = ("status", "console", "gateway")
Sighting = tuple[str, str, float]
# When an update came, whether it said "Live", and the age in seconds that it gave its picture.
Sign = tuple[float, bool, float]


def get(url: str, path: str, body: bytes | None = None) -> Any:
    base, token = url.split("#")
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json", "Origin": base.rstrip("/")}
    request = urllib.request.Request(f"{base}api/{path}", body, headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return json.load(response)


async def follow_page(url: str, seen: list[Sighting], signs: list[Sign]) -> None:
    """Asks as often as the page does."""
    switches, cursor = (await asyncio.to_thread(get, url, "chart"))["switches"], 0
    while True:
        update = await asyncio.to_thread(get, url, f"changes/{cursor}")
        cursor = update["cursor"]
        for change in (change for change in update["changes"] if change["state"] == "open"):
            seen.append((switches[change["at"]]["id"], "open" if change["on"] else "closed", time.monotonic()))
        signs.append((time.monotonic(), update["isLive"], (update["clockMs"] - update["pictureMs"]) / 1000))
        await asyncio.sleep(0.1)


async def give_orders(url: str, switches: list[str], endings: Counter[str]) -> None:
    """Releases switches that have no hold, and counts the orders that the console sends, or why it doesn't."""
    draw = random.Random(1)
    while True:
        order = json.dumps({"do": "release", "switch": draw.choice(switches)}).encode()
        try:
            await asyncio.to_thread(get, url, "orders", order)
            endings["sent"] += 1
        except urllib.error.HTTPError as refusal:
            endings[refusal.read().decode()] += 1
        await asyncio.sleep(0.5)


async def follow_browser(lines: asyncio.StreamReader, seen: list[Sighting]) -> None:
    async for line in lines:
        switch, position, at = json.loads(line)
        seen.append((switch, position, at - time.time() + time.monotonic()))


async def follow_scada(address: str, names: dict[int, str], seen: list[Sighting]) -> None:
    """An IEC 104 master that only acknowledges, and reads the events of double points."""
    reader, writer = await asyncio.open_connection(*address.rsplit(":", 1))
    writer.write(bytes([0x68, 4, 7, 0, 0, 0]))
    while True:
        frame = await reader.readexactly((await reader.readexactly(2))[1])
        if frame[0] == 0x43:
            writer.write(bytes([0x68, 4, 0x83, 0, 0, 0]))
        elif frame[0] & 1 == 0:
            received = (int.from_bytes(frame[:2], "little") + 2) & 0xFFFF
            writer.write(bytes([0x68, 4, 1, 0]) + received.to_bytes(2, "little"))
            if frame[4] == 31 and frame[13] in (1, 2):
                switch = names[int.from_bytes(frame[10:13], "little")]
                seen.append((switch, "open" if frame[13] == 1 else "closed", time.monotonic()))


def delays(moves: list[Sighting], seen: list[Sighting], until: float, signs: Sequence[Sign] = ()) -> dict[str, float]:
    """For each move before `until`, how long the watcher went on showing the other position.

    A move that is undone before it shows counts until then, and one that never shows counts until now.
    `live_max_s` is the longest after a move that the page said "Live" without showing it.
    """
    spans, undone, missed = [], 0, 0
    for place, (switch, to, moved) in enumerate(it for it in moves if it[2] < until):
        sightings = [(position, at) for other, position, at in seen if other == switch]
        ended = next((at for other, _, at in moves[place + 1 :] if other == switch), None)
        first_move = next(position for other, position, _ in moves if other == switch)
        shown = [it for it in sightings if ended is None or it[1] < ended]
        is_shown = shown[-1][0] == to if shown else first_move != to
        if not is_shown:
            spans.append((moved, ended or time.monotonic()))
            undone, missed = undone + (ended is not None), missed + (ended is None)
        elif shown and shown[-1][1] > moved:
            spans.append((moved, shown[-1][1]))
    waits = sorted(end - moved for moved, end in spans)
    figures: dict[str, float] = {"moves": len(waits), "undone": undone, "missed": missed}
    if signs:
        live = (at - moved for moved, end in spans for at, is_live, _ in signs if is_live and moved < at < end)
        figures["live_max_s"] = round(max(live, default=0), 2)
        figures["not_live_share"] = round(sum(not is_live for _, is_live, _ in signs) / len(signs), 3)
        figures["admitted_max_s"] = max(age for _, _, age in signs)
    shares = {"p50_s": 0.5, "p99_s": 0.99, "max_s": 0.999999}
    return {**figures, **{name: round(waits[int(share * len(waits))], 2) for name, share in shares.items() if waits}}


def moves_in(trace: Path, zero: float) -> list[Sighting]:
    with trace.open() as lines:
        records = [json.loads(line) for line in lines if '"ev":"position"' in line and line.endswith("\n")]
    return [(record["switch"], record["to"], zero + record["t"] / 1000) for record in records]


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


async def stop(process: asyncio.subprocess.Process) -> None:
    """One that reads its input ends with that, and so closes its browser."""
    if process.stdin:
        process.stdin.close()
    elif process.returncode is None:
        process.kill()
    await process.wait()


async def measure(
    args: argparse.Namespace, work: Path, relays: dict[str, Relay], stack: AsyncExitStack
) -> dict[str, Any]:
    servers: list[asyncio.subprocess.Process] = []

    async def run(*words: str | Path) -> str:
        return await asyncio.to_thread(lambda: subprocess.check_output([args.larkspur, *words], text=True))

    async def start(*words: str | Path) -> str:
        servers.append(await asyncio.create_subprocess_exec(args.larkspur, *words, stdout=PIPE))
        stack.push_async_callback(stop, servers[-1])
        assert servers[-1].stdout
        return (await servers[-1].stdout.readline()).decode().split()[-1]

    cluster, grid = work / "cluster", json.loads((work / "grid.json").read_text())
    figures: dict[str, Any] = {"controllers": args.controllers, "loss": args.loss, "status": []}
    for _ in range(3):
        began = time.monotonic()
        status = json.loads(await run("ask", work / "status", "status", "--json"))
        figures["status"].append({"s": round(time.monotonic() - began, 2), "answered": status["answered"]})

    listen, points = ("--listen", "127.0.0.1:0"), work / "points.csv"
    url = await start("console", work / "console", *listen)
    station = await start("gateway", work / "gateway", grid["sources"][0]["id"], "--points", points, *listen)
    rows = list(csv.DictReader(points.read_text(encoding="utf-8-sig").splitlines()))
    names = {int(row["address"]): row["id"] for row in rows if row["point"] == "position"}
    on_page: list[Sighting] = []
    in_scada: list[Sighting] = []
    signs: list[Sign] = []
    following = (follow_page(url, on_page, signs), follow_scada(station, names, in_scada))
    followers = [asyncio.create_task(it) for it in following]
    in_browser: list[Sighting] = []
    if args.browser:
        node = await asyncio.create_subprocess_exec("node", FOLLOWER, url, stdin=PIPE, stdout=PIPE)
        stack.push_async_callback(stop, node)
        assert node.stdout
        await node.stdout.readuntil(b"following\n")
        followers.append(asyncio.create_task(follow_browser(node.stdout, in_browser)))
    await asyncio.sleep(8)
    sent, cpu = relays["console"].counts()["bytes"], cpu_s(servers[0].pid)
    await asyncio.sleep(args.rest_s)
    sent = relays["console"].counts()["bytes"] - sent
    figures["rest_kbit_s_each"] = round(sent * 8 / 1000 / args.rest_s / args.controllers, 3)
    figures["console_cores_at_rest"] = round((cpu_s(servers[0].pid) - cpu) / args.rest_s, 3)

    # The trace's time 0 is put no later than it was, so that no delay comes out too short.
    zeros = []
    for _ in range(10):
        began = time.monotonic()
        zeros.append(began - json.loads(await run("cluster", "status", cluster, "--json"))["t_ms"] / 1000)
    signs.clear()
    figures["orders"], switches = Counter(), [switch["id"] for switch in grid["switches"]]
    followers.append(asyncio.create_task(give_orders(url, switches, figures["orders"])))
    began, cpu = time.monotonic(), cpu_s(servers[0].pid)
    sections = random.sample([section["id"] for section in grid["sections"]], args.faults)
    for section in {*sections, *random.sample([row["id"] for row in rows if row["point"] == "live"], 10)}:
        await run("cluster", "fault", cluster, section)
    figures["burst_s"] = round(time.monotonic() - began, 2)
    figures["console_cores_in_burst"] = round((cpu_s(servers[0].pid) - cpu) / figures["burst_s"], 2)
    until = time.monotonic() + 12
    await asyncio.sleep(20)
    moves = moves_in(cluster / "trace.jsonl", max(zeros))
    figures["page"] = delays(moves, on_page, until, signs)
    if args.browser:
        figures["browser"] = delays(moves, in_browser, until)
    figures["scada"] = delays([move for move in moves if move[0] in names.values()], in_scada, until)
    figures["relay_accidents"] = {
        name: round((counts["late"] + counts["overflowed"]) / counts["datagrams"], 4)
        for name, counts in ((name, relay.counts()) for name, relay in relays.items())
    }
    for follower in followers:
        assert follower.cancel(), follower.exception()
    return figures


async def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--larkspur", default="target/release/larkspur")
    parser.add_argument("--controllers", type=int, default=12000)
    parser.add_argument("--faults", type=int, default=100)
    parser.add_argument("--loss", type=float, default=0.05)
    parser.add_argument("--rest-s", type=float, default=18)
    parser.add_argument("--browser", action="store_true", help="also time Chromium; needs `npm ci` in crates/web/pages")
    args = parser.parse_args()
    random.seed(1)
    with tempfile.TemporaryDirectory() as folder:
        work = Path(folder)

        def larkspur(*words: str | Path) -> None:
            subprocess.run([args.larkspur, *words], check=True, stdout=subprocess.DEVNULL)

        larkspur("generate", "utility", "--controllers", str(args.controllers), "--out", work / "grid.json")
        larkspur("cluster", "up", work / "grid.json", work / "cluster", "--no-web")
        try:
            async with AsyncExitStack() as stack:
                relays = {it: stack.enter_context(Relay(work / "cluster", work / it, args.loss)) for it in WATCHERS}
                figures = await measure(args, work, relays, stack)
        finally:
            larkspur("cluster", "down", work / "cluster")
    print(json.dumps(figures))
    return 2 if max(figures["relay_accidents"].values()) > 0.01 else 0


if __name__ == "__main__":
    sys.exit(asyncio.run(main()))
