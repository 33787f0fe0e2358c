"""Carries the fleet's datagrams on loopback, with delay, loss and cuts.

Each controller is provisioned with an address here, and listens on another. Clients' calls pass through too.
"""

import asyncio
import socket
import sys
import time
from collections import Counter
from contextlib import suppress
from random import Random

from .child import obey_input, say

Address = tuple[str, int]
LOSS, LATE_SHARE = 0.03, 0.01
DELAY_S, LATE_S = (0.01, 0.04), (0.04, 0.8)
# A client's socket is closed once it has been idle for longer than any order waits.
IDLE_S = 45


def bind(host: str) -> socket.socket:
    port = socket.socket(type=socket.SOCK_DGRAM)
    port.setblocking(False)
    port.bind((host, 0))
    return port


class Radios:
    def __init__(self, switches: list[str], rng: Random) -> None:
        self.rng, self.loop = rng, asyncio.get_running_loop()
        self.fronts = {switch: bind("127.0.0.1") for switch in switches}
        # The host is made from a port that this process holds, so no other audit has it.
        ports = {switch: front.getsockname()[1] for switch, front in self.fronts.items()}
        self.backs = {switch: (f"127.26.{port >> 8}.{port & 255}", 26000) for switch, port in ports.items()}
        self.names = {address: switch for switch, address in self.backs.items()}
        self.clients: dict[Address, tuple[socket.socket, float]] = {}
        self.cuts: Counter[tuple[str, str]] = Counter()
        for switch, front in self.fronts.items():
            self.loop.add_reader(front, self.to_controller, switch)
        self.forget_idle_clients()

    def forget_idle_clients(self) -> None:
        for address, (port, used) in list(self.clients.items()):
            if used < time.monotonic() - IDLE_S:
                self.loop.remove_reader(port)
                port.close()
                del self.clients[address]
        self.loop.call_later(1, self.forget_idle_clients)

    def to_controller(self, switch: str) -> None:
        data, origin = self.fronts[switch].recvfrom(65536)
        if origin in self.names:
            self.carry(self.names[origin], switch, self.fronts[self.names[origin]], data, self.backs[switch])
            return
        if origin in self.clients:
            port = self.clients[origin][0]
        else:
            port = bind("127.0.0.1")
            self.loop.add_reader(port, self.to_client, port, origin)
        self.clients[origin] = port, time.monotonic()
        self.carry("room", switch, port, data, self.backs[switch])

    def to_client(self, port: socket.socket, client: Address) -> None:
        data, origin = port.recvfrom(65536)
        if switch := self.names.get(origin):
            self.carry(switch, "room", self.fronts[switch], data, client)

    def carry(self, sender: str, receiver: str, port: socket.socket, data: bytes, to: Address) -> None:
        def deliver() -> None:
            with suppress(OSError):
                port.sendto(data, to)

        if not self.cuts[sender, receiver] and self.rng.random() >= LOSS:
            self.loop.call_later(self.rng.uniform(*(LATE_S if self.rng.random() < LATE_SHARE else DELAY_S)), deliver)

    def obey(self, change: int, links: list[tuple[str, str]]) -> None:
        for sender, receiver in links:
            self.cuts[sender, receiver] += change


async def serve(seed: str, switches: list[str]) -> None:
    radios = Radios(switches, Random(seed))
    fronts = {switch: "{}:{}".format(*front.getsockname()) for switch, front in radios.fronts.items()}
    say("radios", fronts=fronts, backs={switch: "{}:{}".format(*back) for switch, back in radios.backs.items()})
    await obey_input("radios", radios.obey)


if __name__ == "__main__":
    asyncio.run(serve(sys.argv[1], sys.argv[2:]))
