"""Follows the changelog's way back to 0.6.0, and upgrades again.

Usage: way_back.py OLD_BINARIES NEW_BINARIES

It exits with 1 if a rating or a revocation is lost, or the fleet no longer heals.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "known-issues"))
from harness.case import need
from harness.fleet import Fleet
from harness.grids import TWO, edited

OLD, NEW = (str(Path(it).resolve()) for it in sys.argv[1:3])
WEAK = edited(BS={"rating_kw": 1000})


class ThereAndBack(Fleet):
    def __init__(self):
        super().__init__(OLD, TWO)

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

        self.change_to(NEW, keep)

    def go_back(self, again=lambda: None):
        def put_back():
            for name in ("poles", "fleet"):
                shutil.rmtree(self.path(name))
                shutil.copytree(self.path(name + ".kept"), self.path(name))
            for i in self.relay:
                shutil.rmtree(self.path(i + ".state"))
                status, said = self.cli("modbus", "commission", self.folder(i), "--state", self.path(i + ".state"))
                need(status == 0, said)

        self.change_to(OLD, put_back)
        again()
        for i in ("BN", "BS"):
            self.must("automation", "on", i)


def a_rating_and_a_revocation_stand(fleet):
    def change():
        need(fleet.push(WEAK) == 0, "not pushed")
        need(fleet.keys("revoke", "Ada") == 0, "not revoked")

    key = fleet.issue("Ada")
    fleet.upgrade()
    change()
    fleet.go_back(change)
    fleet.plant.fault("n1")
    time.sleep(5)
    fleet.tell("open", "BS", "--wait-ms", "3000", key=key)
    return not fleet.live("n2") and fleet.relay["BS"].contacts


def it_heals_after_the_next_upgrade(fleet):
    def change():
        need(fleet.push(edited(BS={"rating_kw": 3900})) == 0, "not pushed")

    fleet.upgrade()
    change()
    time.sleep(2)
    fleet.go_back(change)
    fleet.upgrade()
    fleet.plant.fault("n1")
    time.sleep(6)
    return fleet.live("n2")


has_failed = False
for case in (a_rating_and_a_revocation_stand, it_heals_after_the_next_upgrade):
    with ThereAndBack() as fleet:
        fleet.start()
        is_right = case(fleet)
    print("ok" if is_right else "FAILED", case.__name__)
    has_failed |= not is_right
sys.exit(has_failed)
