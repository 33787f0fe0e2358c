#!/usr/bin/env python3
"""Measures `ask status`, the console and the gateway on a cluster of real processes, and prints the figures as JSON.

The watchers reach the controllers through a relay on loopback, which delays, loses and counts their datagrams.
A change's delay runs from the move in the plant's trace until a client of the page, or a SCADA master, has it.
"""

import argparse
import asyncio
import csv
import json
import os
import random
import shutil
import socket
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

HEADER_BYTES = 28
Address = tuple[str, int]
Sighting = tuple[str, str, float]


class Radio(asyncio.DatagramProtocol):
    """Stands between one watcher and all the controllers."""

    def __init__(self, loss: float) -> None:
        self.loss = loss
        self.bytes = 0
        self.controllers: dict[bytes, Address] = {}
        self.callers: dict[bytes, Address] = {}

    async def serve(self, cluster: Path, copy: Path) -> None:
        """Writes a directory whose roster leads here."""
        relay = socket.socket(type=socket.SOCK_DGRAM)
        relay.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
        relay.bind(("127.0.0.1", 0))
        self.transport, _ = await asyncio.get_running_loop().create_datagram_endpoint(lambda: self, sock=relay)
        roster = json.loads((cluster / "operator.json").read_text())
        for contact in roster["controllers"]:
            host, port = contact["address"].rsplit(":", 1)
            self.controllers[bytes(contact["key"])] = (host, int(port))
            contact["address"] = f"127.0.0.1:{relay.getsockname()[1]}"
        copy.mkdir(mode=0o700)
        (copy / "operator.json").touch(mode=0o600)
        (copy / "operator.json").write_text(json.dumps(roster))
        shutil.copy(cluster / "fleet.grid.json", copy)

    def datagram_received(self, data: bytes, addr: Address) -> None:
        self.bytes += len(data) + HEADER_BYTES
        key, is_call = data[1:7], addr != self.controllers[data[1:7]]
        if is_call:
            self.callers[key] = addr
        if random.random() >= self.loss:
            to = (self.controllers if is_call else self.callers)[key]
            asyncio.get_running_loop().call_later(random.uniform(0.01, 0.05), self.transport.sendto, data, to)


def get(url: str, path: str) -> Any:
    base, token = url.split("#")
    request = urllib.request.Request(f"{base}api/{path}", headers={"Authorization": f"Bearer {token}"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return json.load(response)


async def follow_page(url: str, seen: list[Sighting]) -> None:
    """Asks as often as the page does."""
    switches, cursor = (await asyncio.to_thread(get, url, "chart"))["switches"], 0
    while True:
        update = await asyncio.to_thread(get, url, f"changes/{cursor}")
        cursor = update["cursor"]
        for change in (change for change in update["changes"] if change["state"] == "open"):
            seen.append((switches[change["at"]]["id"], "open" if change["on"] else "closed", time.monotonic()))
        await asyncio.sleep(0.1)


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


def delays(moves: dict[str, tuple[str, float]], seen: list[Sighting]) -> dict[str, float]:
    """Of each switch's last move. One that undid an earlier move before that was shown needs no change."""
    last = {switch: (position, at) for switch, position, at in seen}
    shown = {switch: (*last[switch], *move) for switch, move in moves.items() if switch in last}
    waits = sorted(at - moved for position, at, to, moved in shown.values() if position == to and at > moved - 0.05)
    figures = {"moves": len(moves), "shown": len(waits), "wrong": sum(it[0] != it[2] for it in shown.values())}
    shares = {"p50_s": 0.5, "p99_s": 0.99, "max_s": 0.999999}
    return {**figures, **{name: round(waits[int(share * len(waits))], 2) for name, share in shares.items() if waits}}


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


async def measure(args: argparse.Namespace, work: Path, servers: list[asyncio.subprocess.Process]) -> dict[str, Any]:
    async def run(*words: str | Path) -> str:
        return await asyncio.to_thread(lambda: subprocess.check_output([args.larkspur, *words], text=True))

    async def start(*words: str | Path) -> str:
        servers.append(await asyncio.create_subprocess_exec(args.larkspur, *words, stdout=subprocess.PIPE))
        assert servers[-1].stdout
        return (await servers[-1].stdout.readline()).decode().split()[-1]

    cluster, grid = work / "cluster", json.loads((work / "grid.json").read_text())
    radios = {name: Radio(args.loss) for name in ("status", "console", "gateway")}
    for name, radio in radios.items():
        await radio.serve(cluster, work / name)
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
    followers = [asyncio.create_task(it) for it in (follow_page(url, on_page), follow_scada(station, names, in_scada))]
    await asyncio.sleep(8)
    radios["console"].bytes, cpu = 0, cpu_s(servers[0].pid)
    await asyncio.sleep(args.rest_s)
    figures["rest_kbit_s_each"] = round(radios["console"].bytes * 8 / 1000 / args.rest_s / args.controllers, 3)
    figures["console_cores_at_rest"] = round((cpu_s(servers[0].pid) - cpu) / args.rest_s, 3)

    # The trace's time 0 is put no later than it was, so that no delay comes out too short.
    zeros = []
    for _ in range(10):
        began = time.monotonic()
        zeros.append(began - json.loads(await run("cluster", "status", cluster, "--json"))["t_ms"] / 1000)
    sections = random.sample([section["id"] for section in grid["sections"]], args.faults)
    for section in {*sections, *random.sample([row["id"] for row in rows if row["point"] == "live"], 10)}:
        await run("cluster", "fault", cluster, section)
    await asyncio.sleep(12)
    with (cluster / "trace.jsonl").open() as trace:
        records = [json.loads(line) for line in trace if '"ev":"position"' in line and line.endswith("\n")]
    await asyncio.sleep(8)
    moves = {record["switch"]: (record["to"], max(zeros) + record["t"] / 1000) for record in records}
    figures["page"] = delays(moves, on_page)
    figures["scada"] = delays({switch: moves[switch] for switch in names.values() if switch in moves}, in_scada)
    for follower in followers:
        assert follower.cancel(), follower.exception()
    return figures


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--larkspur", default="target/release/larkspur")
    parser.add_argument("--controllers", type=int, default=12000)
    parser.add_argument("--faults", type=int, default=100)
    parser.add_argument("--loss", type=float, default=0.05)
    parser.add_argument("--rest-s", type=float, default=18)
    args = parser.parse_args()
    random.seed(1)
    with tempfile.TemporaryDirectory() as folder:
        work = Path(folder)
        servers: list[asyncio.subprocess.Process] = []

        def larkspur(*words: str | Path) -> None:
            subprocess.run([args.larkspur, *words], check=True, stdout=subprocess.DEVNULL)

        larkspur("generate", "utility", "--controllers", str(args.controllers), "--out", work / "grid.json")
        larkspur("cluster", "up", work / "grid.json", work / "cluster", "--no-web")
        try:
            print(json.dumps(await measure(args, work, servers)))
        finally:
            for server in (server for server in servers if server.returncode is None):
                server.kill()
                await server.wait()
            larkspur("cluster", "down", work / "cluster")


if __name__ == "__main__":
    asyncio.run(main())
