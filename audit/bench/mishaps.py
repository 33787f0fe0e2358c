"""What goes wrong at a pole."""

import asyncio
import shutil
import signal
import time
from random import Random

from .field import Field
from .service import Service

MISHAPS = [
    *(f"controller {what}" for what in ["killed", "killed", "paused", "starved"]),
    *(f"driver {what}" for what in ["killed", "paused", "starved", "read_only", "store_lost"]),
    *(f"disk {what}" for what in ["full", "read_only", "hung", "emptied", "old", "corrupt"]),
    *(f"radio {what}" for what in ["dead", "deaf", "mute", "islanded"]),
    *(f"relay {what}" for what in ["cut", "restarted"]),
]


def copy_disks(field: Field) -> None:
    """Keeps the copies that `disk old` brings back."""
    for switch in field.grid.switches:
        shutil.copytree(field.home(switch) / "disk", field.folder / "old" / switch, dirs_exist_ok=True)


async def befall(field: Field, rng: Random, mishap: str, switch: str, for_s: float) -> None:
    if switch in field.struck:
        return
    field.struck.add(switch)
    field.note("mishap", what=mishap, at=switch)
    part, what = mishap.split()
    service = (field.drivers if part == "driver" else field.controllers)[switch]
    if part == "radio":
        await _cut_off(field, what, switch, for_s)
    elif mishap == "relay restarted":
        field.relays.tell("relay_restart", switch)
        # docs/what-holds.md assumes that a relay's restart takes over 2 s.
        await _cut_wire(field, switch, max(for_s, 2.5))
    elif mishap == "relay cut":
        await _cut_wire(field, switch, for_s)
    elif what == "paused":
        await _pause(service, for_s)
    elif what == "starved":
        until = time.monotonic() + for_s
        while time.monotonic() < until:
            await _pause(service, rng.uniform(0.05, 0.7))
            await asyncio.sleep(rng.uniform(0.001, 0.02))
    elif what in ("full", "read_only", "hung"):
        service.set_disk(what)
        await asyncio.sleep(for_s)
        if rng.random() < 0.3:
            service.signal(signal.SIGKILL)
        service.set_disk("sound")
    else:
        await service.stop()
        await _damage(field, rng, what, switch)
        await asyncio.sleep(for_s)
        service.wanted = True
    field.note("mended", what=mishap, at=switch)
    field.struck.remove(switch)


async def _pause(service: Service, for_s: float) -> None:
    service.signal(signal.SIGSTOP)
    await asyncio.sleep(for_s)
    service.signal(signal.SIGCONT)


async def _cut_wire(field: Field, switch: str, for_s: float) -> None:
    field.relays.tell("wire_cut", switch)
    await asyncio.sleep(for_s)
    field.relays.tell("wire_mended", switch)


async def _cut_off(field: Field, what: str, switch: str, for_s: float) -> None:
    """An islanded controller still hears the control room."""
    others = field.grid.neighbours(switch) + ["room"] * (what != "islanded")
    links = [(other, switch) for other in others if what != "mute"]
    links += [(switch, other) for other in others if what != "deaf"]
    field.radios.tell(1, links)
    await asyncio.sleep(for_s)
    field.radios.tell(-1, links)


async def _damage(field: Field, rng: Random, what: str, switch: str) -> None:
    disk = field.home(switch) / "disk"
    if what == "store_lost":
        shutil.rmtree(field.store(switch))
        await field.commission(switch)
    if what in ("emptied", "old"):
        shutil.rmtree(disk)
        disk.mkdir()
    if what == "old":
        shutil.copytree(field.folder / "old" / switch, disk, dirs_exist_ok=True)
    if what == "corrupt":
        for file in sorted(disk.iterdir()):
            data = bytearray(file.read_bytes())
            used = len(data.rstrip(b"\0"))
            for _ in range(rng.choice([0, 1, 20]) if used else 0):
                data[rng.randrange(used)] ^= rng.randrange(1, 256)
            file.write_bytes(data[: rng.randrange(used + 1)] if rng.random() < 0.2 else data)
