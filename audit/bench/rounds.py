"""Plays the run: rounds of trouble, each followed by a rest and by the steps of docs/dispatch.md that put all back."""

import asyncio
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack
from datetime import UTC, datetime
from pathlib import Path
from random import Random

from ..program import ROOT
from .asker import UNKNOWN_HOLDERS, Request
from .field import Field
from .mishaps import copy_disks
from .room import ControlRoom
from .stories import Story
from .utility import make_grid

KINDS = ["faults", "rough", "orders", "rough", "bypass", "rough"]
STORIES = ["fault", "repair", "person_at_switch", "two_crews", "live_work", "setting", "scramble", "repeats"]
REST_S = 11
TRIES = 6


async def play(folder: Path, seed: int, rounds: int) -> None:
    loop, task = asyncio.get_running_loop(), asyncio.current_task()
    assert task
    loop.set_default_executor(ThreadPoolExecutor(64))
    loop.add_signal_handler(signal.SIGTERM, task.cancel)
    async with AsyncExitStack() as stack:
        field = Field(folder, make_grid(Random(seed)), stack)
        field.note("begin", seed=seed, rounds=rounds)
        await field.install(seed, ROOT / "examples" / "recloser.dnp3.json")
        await asyncio.sleep(5)
        room = ControlRoom(field)
        await room.open()
        await put_back(room)
        copy_disks(field)
        field.note("commissioned")
        tasks = [asyncio.create_task(it) for it in [*room.duties(Random(seed)), _play_rounds(room, seed, rounds)]]
        try:
            for ended in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
                ended.result()
        finally:
            for each in tasks:
                each.cancel()
            await asyncio.wait(tasks)
        field.note("done")


async def _play_rounds(room: ControlRoom, seed: int, rounds: int) -> None:
    for number in range(rounds):
        kind, rng, began = KINDS[number % len(KINDS)], Random(f"{seed}.{number}"), time.time()
        print(f"round {number + 1} of {rounds}: {kind}", flush=True)
        room.focus = rng.choice(room.grid.breakers)
        room.field.note("round", kind=kind, focus=room.focus)
        await asyncio.sleep(3)
        await {"faults": _faults, "orders": _orders, "rough": _rough, "bypass": _bypass}[kind](room, rng)
        await asyncio.sleep(REST_S)
        await put_back(room)
        await asyncio.sleep(1)
        await room.viewer.ask("events", "--from", datetime.fromtimestamp(began, UTC).isoformat())
        await asyncio.gather(*(room.viewer.ask("log", switch, "--last", "200") for switch in room.grid.switches))
    await asyncio.sleep(4)


async def _together(room: ControlRoom, rng: Random, names: list[str], is_rough: bool) -> None:
    await asyncio.gather(*(Story(room, rng, is_rough).play(name, rng.uniform(0, 10)) for name in names))


async def _faults(room: ControlRoom, rng: Random) -> None:
    """They are far enough apart for each deadline to be judged by itself."""
    names = [rng.choice(["fault", "lost_source"]), "fault", "fault"]
    for name in names:
        room.focus = rng.choice(room.grid.breakers)
        await Story(room, rng, False).play(name, 0)
        await asyncio.sleep(7.5)


async def _orders(room: ControlRoom, rng: Random) -> None:
    await _together(room, rng, [*STORIES, *rng.choices(STORIES, k=2), "push", "room_trouble"], False)


async def _rough(room: ControlRoom, rng: Random) -> None:
    extras = rng.sample(["push", "room_trouble", "lost_source", "mishap", "blind_section"], 2)
    await _together(room, rng, ["fault", *rng.choices(STORIES, k=5), *extras], True)


async def _bypass(room: ControlRoom, rng: Random) -> None:
    field, grid = room.field, room.grid
    members = sorted(grid.switches_of[room.focus])
    switch = rng.choice([name for name in members if grid.switches[name].kind == "switch" and field.normal[name]])
    if rng.random() < 0.5:
        await room.order("ask", Request("tag", rng.choice(grid.switches[switch].ends), f"crew{rng.getrandbits(24)}"))
    field.struck.add(switch)
    field.note("mishap", what="controller killed", at=switch)
    await field.controllers[switch].stop()
    await asyncio.sleep(4)
    field.bypassed.add(switch)
    is_bypassed = await _change_grid(room, "bypass", switch)
    await Story(room, rng, False).play("fault", 10)
    await asyncio.sleep(7.5)
    await _together(room, rng, rng.choices(STORIES, k=3), True)
    await asyncio.sleep(6)
    if is_bypassed:
        await put_back(room)
    field.controllers[switch].wanted = True
    await asyncio.sleep(4)
    if is_bypassed:
        await _change_grid(room, "unbypass", switch)
    field.note("mended", what="controller killed", at=switch)
    field.struck.remove(switch)
    field.bypassed.remove(switch)


async def _change_grid(room: ControlRoom, verb: str, switch: str) -> bool:
    """docs/install.md says to give it again to finish its push, and then to restart the gateways."""
    is_done = False
    for _ in range(TRIES):
        sent = time.time()
        status, out, error = await room.field.run("ask", room.field.fleet, verb, switch, "--yes", "--json")
        reply = json.loads(out or "{}")
        room.field.note(verb, at=switch, sent=sent, status=status, reply=reply, error=error)
        is_done |= reply.get("done", False)
        if status == 0:
            break
        await asyncio.sleep(2)
    if is_done:
        await asyncio.gather(*(station.interrupt(0, restart=True) for station in room.stations))
    return is_done


async def put_back(room: ControlRoom) -> None:
    """The dispatcher goes by what `status` lists."""
    field = room.field

    async def give(verb: str, names: list[str]) -> None:
        await asyncio.gather(*(room.order("ask", Request(verb, name)) for name in sorted(set(names))))

    for section in room.grid.load_kw:
        field.relays.tell("repair", section)
    for attempt in range(TRIES + 1):
        conditions = (await room.asker.ask("status"))["conditions"]
        if attempt == TRIES or (attempt and all(it["kind"] == "bypassed" for it in conditions)):
            break
        if any(condition["kind"] == "behind" for condition in conditions):
            await field.push()
        tags = [tag for condition in conditions for tag in condition.get("tags", [])]
        lifts = {Request("untag", tag["section"], tag["holder"] or UNKNOWN_HOLDERS) for tag in tags}
        await asyncio.gather(give("on", room.grid.breakers), *(room.order("ask", lift) for lift in lifts))
        await give("repaired", [it["id"] for it in conditions if it["kind"] == "dark"])
        await give("release", [it["id"] for it in conditions if it["kind"] == "held"])
        await asyncio.sleep(2.5)
        for breaker in room.grid.breakers:
            if any(field.closed[name] != field.normal[name] for name in room.grid.switches_of[breaker]):
                await give("normalize", [breaker])
        if attempt:
            await give("close", [name for name, closed in field.normal.items() if closed and not field.closed[name]])
    field.note("put_back", tries=attempt, left=conditions)
