"""A network between a master and its gateway that can stall, and a command that waits in it."""

import socket
import threading
import time
from contextlib import suppress

from .gateway import Gateway, Master, select, step
from .room import behind, wait_for


def command(master, id, control, on):
    """Selects and operates. Returns whether it ended as done."""
    select(master, id, control, on)
    return step(master, id, control, on)


def informed_master(gateway):
    master = Master(gateway)
    wait_for(lambda: master.interrogate().get(("BN", "held")) == (0, 0), "the gateway has polled")
    time.sleep(1)
    return master


class StallingNetwork:
    """Stands in for a gateway of North, and carries one connection to it."""

    def __init__(self, cluster):
        gateway = Gateway(cluster, "North", "--same-master", "127.0.0.1,127.0.0.2")
        self.address, self.name, self.flows = gateway.address, gateway.name, threading.Event()
        self.flows.set()
        door = socket.create_server(("127.0.0.1", 0))
        self.port = door.getsockname()[1]
        threading.Thread(target=self.join, args=(door, gateway.port), daemon=True).start()
        self.master = informed_master(self)

    def join(self, door, port):
        near, far = door.accept()[0], socket.create_connection(("127.0.0.1", port))
        for ends in (near, far), (far, near):
            threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink):
        with suppress(OSError):
            while data := source.recv(4096):
                self.flows.wait()
                sink.sendall(data)

    def late_close(self, switch, meanwhile):
        """The master selects a close, which arrives after `meanwhile()`. Returns whether it ended as done."""
        self.flows.clear()
        result = behind(lambda: command(self.master, switch, "command", True))
        time.sleep(0.5)
        meanwhile()
        time.sleep(1.5)
        self.flows.set()
        is_done = result()
        time.sleep(1)
        return is_done
