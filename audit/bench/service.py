"""One program of the product, restarted as its unit would restart it, on a disk that can be made to fail."""

import asyncio
import errno
import fcntl
import os
import resource
import select
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from slow_disk import CONTINUE, RECEIVE, SEND, watch_syncs

RESTART_S = 0.5


class Service:
    def __init__(self, note: Callable[..., object], role: str, at: str, *words: object) -> None:
        self.note, self.name, self.words = note, {"role": role, "at": at}, [str(word) for word in words]
        self.hear: Callable[[str], object] = lambda text: note("printed", **self.name, text=text)
        self.process: subprocess.Popen[bytes] | None = None
        self.wanted = True
        self.disk = "sound"
        self.task = asyncio.create_task(self._keep_up())

    async def _keep_up(self) -> None:
        while True:
            if self.wanted:
                await self._run_once()
            await asyncio.sleep(RESTART_S if self.wanted else 0.05)

    async def _run_once(self) -> None:
        # A seccomp filter binds the thread that sets it, so each process is started from a thread of its own.
        with ThreadPoolExecutor(1) as thread:
            process = self.process = thread.submit(self._spawn).result()
        self.set_disk(self.disk)
        self.note("start", **self.name)
        lines = asyncio.StreamReader()
        await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), process.stdout)
        async for line in lines:
            self.hear(line.decode(errors="replace").rstrip())
        while process.poll() is None:
            await asyncio.sleep(0.005)
        self.note("exit", **self.name, status=process.returncode)

    def _spawn(self) -> "subprocess.Popen[bytes]":
        listener = watch_syncs() if self.name["role"] == "controller" else None
        # SIGXFSZ stays ignored, so that a write past the limit fails and doesn't kill.
        process = subprocess.Popen(
            self.words,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            restore_signals=False,
        )
        if listener is not None:
            threading.Thread(target=self._answer_syncs, args=(listener,), daemon=True).start()
        return process

    def _answer_syncs(self, listener: int) -> None:
        poll = select.poll()
        poll.register(listener, select.POLLIN)
        while not poll.poll()[0][1] & select.POLLHUP:
            call = bytearray(80)
            # A signal takes the call back, and it is made again.
            with suppress(OSError):
                fcntl.ioctl(listener, RECEIVE, call)
                while self.disk == "hung":
                    time.sleep(0.01)
                error, flags = (-errno.ENOSPC, 0) if self.disk == "full" else (0, CONTINUE)
                fcntl.ioctl(listener, SEND, call[:8] + struct.pack("qiI", 0, error, flags))
        os.close(listener)

    def set_disk(self, state: str) -> None:
        """Syncs fail while it is `full`, and wait while it is `hung`. Every write fails while it is `read_only`."""
        self.disk = state
        if self.process and self.process.poll() is None:
            most = resource.getrlimit(resource.RLIMIT_FSIZE)[1]
            resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, (0 if state == "read_only" else most, most))

    def signal(self, number: int) -> None:
        if self.process:
            self.process.send_signal(number)

    async def stop(self) -> None:
        self.wanted = False
        self.signal(signal.SIGKILL)
        while self.process and self.process.poll() is None:
            await asyncio.sleep(0.005)

    async def end(self) -> None:
        await self.stop()
        if not self.task.cancel():
            self.task.result()
