"""A piece of line that two manual switches pass from one section to another.

North -BN- n0 -N- a -M1- p -M2- b -S- s0 -BS- South
"""

import time

from .case import need
from .fleet import Fleet
from .grids import edited, make_grid


def layout(open_point, *spurs):
    stands = {i: "open" if i == open_point else "closed" for i in ("M1", "M2")}
    rows = [
        ("BN", "North", "n0", "breaker", "closed"),
        ("N", "n0", "a", "switch", "closed"),
        ("M1", "a", "p", "switch", stands["M1"]),
        ("M2", "p", "b", "switch", stands["M2"]),
        ("S", "s0", "b", "switch", "closed"),
        ("BS", "South", "s0", "breaker", "closed"),
        *spurs,
    ]
    sections = ["n0", "a", "p", "b", "s0", *(spur[2] for spur in spurs)]
    grid = make_grid(["North", "South"], dict.fromkeys(sections, 100), rows)
    return edited(grid, M1={"manual": True}, M2={"manual": True})


class MovedPiece(Fleet):
    """It starts with p in section a."""

    def __init__(self, bins, *spurs, grid=None):
        super().__init__(bins, layout("M2", *spurs), grid)
        self.grid = dict(self.grid, switches=[it for it in self.grid["switches"] if not it.get("manual")])

    def move_open_point(self, to):
        self.plant.do(self.relay[to].set, False, "opened by hand")
        self.plant.do(self.relay["M1" if to == "M2" else "M2"].set, True, "closed by hand")

    def enter(self, grid, *options):
        """Pushes, and again if the command asks for that. Returns whether the grid is in force."""
        code = self.push(grid, *options)
        code = self.push(grid) if code == 2 else code
        need(code != 1, "a controller is behind")
        self.settle()
        return code == 0

    def verdict_on_closing(self, switch):
        """p is under a tag, and that switch feeds it."""
        self.tell("tags")
        self.must("open", switch)
        time.sleep(1)
        need(not self.live("p"), "p is live")
        self.tell("close", switch)
        is_fed = self.live("p")
        return not is_fed, f"`close {switch}` " + ("energizes the tagged line" if is_fed else "is refused")
