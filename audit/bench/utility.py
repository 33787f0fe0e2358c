"""Makes up a small utility whose backups can carry only part of each other's load."""

from random import Random

from ..timeline import Json

FEEDERS = {"a": "North", "b": "North", "c": "South", "d": "South"}
# Each section's number, with that of the section that feeds it. The fifth is a lateral.
PARENTS = {2: 1, 3: 2, 4: 3, 5: 2}
TIES = [("a4", "c4"), ("b4", "d4"), ("a5", "b3"), ("c5", "d3"), ("b5", "c2")]


def draw_rating(rng: Random, grid: Json, breaker: Json) -> int:
    feeder = breaker["ends"][1][0]
    load_kw: int = sum(section["load_kw"] for section in grid["sections"] if section["id"][0] == feeder)
    # Loads are whole hundreds, so no flow is ever just at a rating.
    return load_kw + rng.choice([450, 850, 1450, 3050])


def make_grid(rng: Random) -> Json:
    sources = [{"id": source} for source in sorted(set(FEEDERS.values()))]
    grid: Json = {"format": 1, "name": "bench audit", "sources": sources, "sections": [], "switches": []}

    def add(name: str, ends: tuple[str, str], kind: str, normal: str, reclose_ms: list[int]) -> Json:
        switch = {"id": name, "ends": ends, "kind": kind, "normal": normal, "flag_ms": 0, "reclose_ms": reclose_ms}
        grid["switches"].append(switch)
        return switch

    for feeder, source in FEEDERS.items():
        for number in [1, *PARENTS]:
            load_kw = 100 * rng.randint(2, 7)
            grid["sections"].append({"id": f"{feeder}{number}", "load_kw": load_kw, "customers": load_kw // 5})
        dead_times = rng.choice([[], [500], [300, 1000]])
        breaker = add(f"{feeder.upper()}1", (source, f"{feeder}1"), "breaker", "closed", dead_times)
        breaker["rating_kw"] = draw_rating(rng, grid, breaker)
        recloser = rng.choice([3, 3, 5, None])
        for number, parent in PARENTS.items():
            kind, dead_times = ("recloser", [500]) if number == recloser else ("switch", [])
            add(f"{feeder.upper()}{number}", (f"{feeder}{parent}", f"{feeder}{number}"), kind, "closed", dead_times)
    for number, ends in enumerate(TIES, 1):
        add(f"T{number}", ends, rng.choice(["switch", "recloser"]), "open", [])
    return grid
