"""Starts peers, joins them by TCP, TLS or a serial line, and has tshark judge what passed between them."""

import json
import os
import queue
import select
import socket
import subprocess
import sys
import threading
import tty
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from common import PATIENCE_S

Said = dict[str, Any]
# Whether the master sent it, and the bytes.
Traffic = list[tuple[bool, bytes]]
# tshark 4.0 names group 51 variation 2, but takes the rest of its fragment for unknown data.
UNSYNCHRONIZED_TIME = "0x3302"


class Peer:
    def __init__(self, command: list[str]) -> None:
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.lines: queue.Queue[Said | None] = queue.Queue()
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        assert self.process.stdout
        for line in self.process.stdout:
            self.lines.put(json.loads(line))
        self.lines.put(None)

    def tell(self, order: str) -> None:
        print(order, file=self.process.stdin, flush=True)

    def until(self, is_enough: Callable[[list[Said]], object]) -> list[Said]:
        """Every line that it says until they are enough. Nothing here depends on how soon they come."""
        seen: list[Said] = []
        while not (seen and is_enough(seen)):
            try:
                said = self.lines.get(timeout=PATIENCE_S)
            except queue.Empty:
                said = None
            assert said is not None and "failed" not in said, f"{self.process.args!r} gave {said} after {seen[-5:]}"
            seen.append(said)
        return seen

    def until_key(self, key: str) -> list[Said]:
        return self.until(lambda seen: key in seen[-1])

    def do(self, order: str) -> None:
        self.tell(order)
        self.until_key("done")

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()


def make_certificates(folder: Path) -> None:
    def make(name: str, *more: str) -> None:
        key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", f"{name}.key"]
        command = ["openssl", "req", "-x509", *key, "-subj", f"/CN={name}", "-out", f"{name}.pem", *more]
        subprocess.run(command, cwd=folder, check=True, capture_output=True)

    make("authority")
    for name in "station", "master":
        extensions = ["-addext", f"subjectAltName=DNS:{name}", "-addext", "basicConstraints=critical,CA:FALSE"]
        make(name, "-CA", "authority.pem", "-CAkey", "authority.key", *extensions)


def revoke(folder: Path, *names: str) -> None:
    """Writes the authority's list, as revoked.pem."""
    (folder / "index.txt").write_text("")
    settings = "[ca]", "default_ca=own", "[own]", "database=index.txt", "default_md=sha256", "crlnumber=number.txt"
    (folder / "authority.cnf").write_text("\n".join([*settings, "default_crl_days=1"]))
    (folder / "number.txt").write_text("01")
    authority = ["openssl", "ca", "-config", "authority.cnf", "-cert", "authority.pem", "-keyfile", "authority.key"]
    for more in [*(["-revoke", f"{name}.pem"] for name in names), ["-gencrl", "-out", "revoked.pem"]]:
        subprocess.run([*authority, *more], cwd=folder, check=True, capture_output=True)


def carry(master: int, station: int, stop: int, traffic: Traffic) -> None:
    with suppress(OSError):
        while stop not in (ready := select.select([master, station, stop], [], [])[0]):
            if not (data := os.read(ready[0], 4096)):
                return
            traffic.append((ready[0] == master, data))
            while data:
                data = data[os.write(station if ready[0] == master else master, data) :]


def reserve_port(stack: ExitStack) -> int:
    """A socket that is bound but not listening keeps the port from being handed out, and lets a server have it."""
    keeper = stack.enter_context(socket.socket())
    keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    keeper.bind(("127.0.0.1", 0))
    return int(keeper.getsockname()[1])


@contextmanager
def joined(master: list[str], station: list[str], line: str, folder: Path) -> Iterator[tuple[Peer, Peer, Traffic]]:
    """Runs both commands, with a tap between them."""
    with ExitStack() as stack:

        def start(command: list[str], *more: str) -> Peer:
            peer = Peer([*command, *more])
            stack.callback(peer.stop)
            return peer

        def tls(name: str) -> list[str]:
            files = [str(folder / file) for file in ("authority.pem", f"{name}.pem", f"{name}.key")]
            return ["--tls", *files] if line == "TLS" else []

        if line == "serial":
            (near, near_device), (far, far_device) = os.openpty(), os.openpty()
            for end in near, near_device, far, far_device:
                tty.setraw(end)
                stack.callback(os.close, end)
            served = start(station, "--serial", os.ttyname(far_device))
            served.until_key("ready")
            asking = start(master, "--serial", os.ttyname(near_device))
            # Opening a device may empty it, so nothing is carried until the master is heard.
            assert select.select([near], [], [], PATIENCE_S)[0]
        else:
            served = start(station, "--port", str(reserve_port(stack)), *tls("station"))
            port = served.until_key("ready")[-1]["ready"]
            tap = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            tap.settimeout(PATIENCE_S)
            asking = start(master, "--port", str(tap.getsockname()[1]), *tls("master"))
            ends = tap.accept()[0], socket.create_connection(("127.0.0.1", port))
            for connection in ends:
                stack.enter_context(connection)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            near, far = (connection.fileno() for connection in ends)
        traffic: Traffic = []
        stop, stopper = (stack.enter_context(end) for end in socket.socketpair())
        carrier = threading.Thread(target=carry, args=(near, far, stop.fileno(), traffic), daemon=True)
        carrier.start()
        stack.callback(carrier.join, PATIENCE_S)
        stack.callback(stopper.send, b"x")
        yield asking, served, traffic


def frames(traffic: Traffic) -> Iterator[tuple[bool, bytes]]:
    """Cuts the traffic at the frames' ends, so that what tshark sees doesn't depend on how the reads fell."""
    unread = {True: b"", False: b""}
    for from_master, data in traffic:
        rest = unread[from_master] + data
        while len(rest) >= 3 and len(rest) >= (size := 5 + rest[2] + 2 * -(-(rest[2] - 5) // 16)):
            yield from_master, rest[:size]
            rest = rest[size:]
        unread[from_master] = rest


def decode(traffic: Traffic, folder: Path) -> tuple[int, set[int]]:
    """Fails unless tshark finds every frame sound. Gives their number, and the functions in them."""
    dump = [f"{'I' if from_master else 'O'} 0000 {frame.hex(' ')}\n" for from_master, frame in frames(traffic)]
    capture = str(folder / "capture.pcapng")
    command = ["text2pcap", "-q", "-D", "-T", "40000,20000", "-", capture]
    subprocess.run(command, input="".join(dump), text=True, check=True, capture_output=True)
    flaws = ["_ws.malformed", "dnp3.hdr.CRC.incorrect", "dnp3.data_chunk.CRC.incorrect", "dnp3.al.unknown_data_chunk"]
    fields = [word for field in ["dnp3.len", "dnp3.al.func", "dnp3.al.obj", *flaws] for word in ("-e", field)]
    command = ["tshark", "-n", "-r", capture, "-T", "fields", *fields]
    decoded = subprocess.run(command, text=True, check=False, capture_output=True)
    rows = [row.split("\t") for row in decoded.stdout.splitlines()]
    assert len(rows) == len(dump), decoded.stderr
    for (length, _, objects, *found), frame in zip(rows, dump):
        if objects.endswith(UNSYNCHRONIZED_TIME):
            del found[flaws.index("dnp3.al.unknown_data_chunk")]
        assert length and not any(found), f"tshark finds {found} in {frame}"
    return len(rows), {int(function) for _, function, *_ in rows if function}


if __name__ == "__main__":
    make_certificates(Path(sys.argv[1]))
