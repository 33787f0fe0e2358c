"""The changelog's upgrade, and its way back. With no OLD_BINARIES in the environment, one release plays both."""

import os
import shutil
import time

from .case import need
from .fleet import Fleet


class ThereAndBack(Fleet):
    def __init__(self, bins, grid):
        self.new, self.old = bins, os.environ.get("OLD_BINARIES", bins)
        super().__init__(self.old, grid)

    def change_to(self, bins, meanwhile):
        for i in self.relay:
            self.down(i)
        self.bins = bins
        meanwhile()
        for what in ("driver", "node"):
            for i in self.relay:
                self.launch(what, i)
            time.sleep(0.4)
        self.settle(1)

    def upgrade(self):
        def keep():
            for name in ("poles", "fleet"):
                shutil.rmtree(self.path(name + ".kept"), ignore_errors=True)
                shutil.copytree(self.path(name), self.path(name + ".kept"))

        self.change_to(self.new, keep)

    def go_back(self, copies_over=False):
        def put_back():
            for name in ("poles", "fleet"):
                if not copies_over:
                    shutil.rmtree(self.path(name))
                shutil.copytree(self.path(name + ".kept"), self.path(name), dirs_exist_ok=True)
            for i in self.relay:
                shutil.rmtree(self.path(i + ".state"))
                status, said = self.cli("modbus", "commission", self.folder(i), "--state", self.path(i + ".state"))
                need(status == 0, said)

        self.change_to(self.old, put_back)
        for i in ("BN", "BS"):
            self.tell("automation", "on", i)
