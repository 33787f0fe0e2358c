"""The relays and the radios each have a process, so that the clients can't make them late."""

import asyncio
import json
import sys
import time
from collections.abc import Callable

from ..program import ROOT
from ..timeline import Json

TICK_S = 0.02
STALL_S = 0.06


def say(ev: str, **fields: object) -> None:
    print(json.dumps({"t": time.time(), "ev": ev, **fields}), flush=True)


async def report_stalls(part: str, note: Callable[..., object]) -> None:
    while True:
        before = time.monotonic()
        await asyncio.sleep(TICK_S)
        if (late_s := time.monotonic() - before - TICK_S) > STALL_S:
            note("stall", part=part, for_s=late_s)


async def obey_input(part: str, obey: Callable[..., None]) -> None:
    """Returns when the parent has gone."""
    watch = asyncio.create_task(report_stalls(part, say))
    while line := await asyncio.to_thread(sys.stdin.readline):
        obey(*json.loads(line))
    watch.cancel()


class Child:
    async def start(self, module: str, hear: Callable[[Json], None], *words: object) -> Json:
        """Returns its first line, and gives each later one to `hear`."""
        pipe = asyncio.subprocess.PIPE
        command = [sys.executable, "-B", "-m", f"{__package__}.{module}", *map(str, words)]
        self.process = await asyncio.create_subprocess_exec(*command, cwd=ROOT, stdin=pipe, stdout=pipe)
        lines = self.process.stdout
        assert lines

        async def listen() -> None:
            async for line in lines:
                hear(json.loads(line))

        first: Json = json.loads(await lines.readline())
        self.listener = asyncio.create_task(listen())
        return first

    def tell(self, *words: object) -> None:
        assert self.process.stdin and self.process.returncode is None, "a part of the bench has ended"
        self.process.stdin.write(json.dumps(words).encode() + b"\n")

    async def stop(self) -> None:
        if self.process.returncode is None:
            self.process.kill()
        await self.process.wait()
