"""The small grids that the cases play on."""

import copy
import itertools


def section(id, kw=100, **more):
    return dict(id=id, load_kw=kw, **more)


def switch(id, a, b, normal="closed", kind="switch", **more):
    return dict(id=id, ends=[a, b], kind=kind, normal=normal, **more)


def breaker(id, a, b, rating_kw=5000, **more):
    return switch(id, a, b, "closed", "breaker", rating_kw=rating_kw, **more)


def grid(switches, sections=(), sources=(), **more):
    """Sections that are not given have 100 kW. A breaker's first end is a source."""
    buses = {s["ends"][0]: {"id": s["ends"][0]} for s in switches if s["kind"] == "breaker"} | {
        s["id"]: s for s in sources
    }
    cells = {e: section(e) for s in switches for e in s["ends"] if e not in buses} | {s["id"]: s for s in sections}
    return dict(format=1, sources=list(buses.values()), sections=list(cells.values()), switches=switches, **more)


def two_feeders(length=3, sections=(), settings=None, **changes):
    """North -BA- a1 -A1- a2 -A2- ... -T- b1 -BB- South, with T open. `changes` adds fields to a switch."""
    if settings is None:
        settings = {}
    rows = [
        breaker("BA", "North", "a1"),
        *(switch(f"A{n}", f"a{n}", f"a{n + 1}") for n in range(1, length)),
        switch("T", f"a{length}", "b1", "open"),
        breaker("BB", "South", "b1"),
    ]
    return grid([s | changes.get(s["id"], {}) for s in rows], sections, **settings)


def for_bench(g):
    """Provisioning needs each switch's `flag_ms` and `reclose_ms` stated."""
    return g | {"switches": [{"flag_ms": 0, "reclose_ms": []} | s for s in g["switches"]]}


TWO = {
    "format": 1,
    "name": "two feeders",
    "sources": [{"id": "North"}, {"id": "South"}],
    "sections": [{"id": "n1", "load_kw": 900}, {"id": "n2", "load_kw": 600}, {"id": "s1", "load_kw": 700}],
    "switches": [
        {"id": "BN", "ends": ["North", "n1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000},
        {"id": "N1", "ends": ["n1", "n2"], "kind": "switch", "normal": "closed"},
        {"id": "T", "ends": ["n2", "s1"], "kind": "recloser", "normal": "open"},
        {"id": "BS", "ends": ["South", "s1"], "kind": "breaker", "normal": "closed", "rating_kw": 4000},
    ],
}


def edited(grid=TWO, **changes):
    """A copy of the grid, with fields of the named switches changed."""
    grid = copy.deepcopy(grid)
    for switch in grid["switches"]:
        switch.update(changes.get(switch["id"], {}))
    return grid


def make_grid(sources, loads, switches):
    """`switches` holds (id, first end, second end, kind, normal)."""
    return {
        "format": 1,
        "sources": [{"id": x} for x in sources],
        "sections": [{"id": k, "load_kw": v} for k, v in loads.items()],
        "switches": [
            dict(id=i, ends=[a, b], kind=kind, normal=normal, **({"rating_kw": 6000} if kind == "breaker" else {}))
            for i, a, b, kind, normal in switches
        ],
    }


def chain(length):
    """North -BN- n1 -N1- n2 ... n<length> -T- s1 -BS- South, with T open."""
    grid = edited(T={"ends": [f"n{length}", "s1"]})
    grid["sections"] = [{"id": f"n{n}", "load_kw": 100} for n in range(1, length + 1)] + grid["sections"][2:]
    grid["switches"] += [
        {"id": f"N{n}", "ends": [f"n{n}", f"n{n + 1}"], "kind": "switch", "normal": "closed"} for n in range(2, length)
    ]
    return grid


def line(*more, **loads):
    """North -BN- n1 -N1- n2 -N2- n3 -T(open)- s1 -BS- South, and any more switches and sections."""
    return make_grid(
        ["North", "South"],
        {"n1": 500, "n2": 400, "n3": 300, "s1": 700, **loads},
        [
            ("BN", "North", "n1", "breaker", "closed"),
            ("N1", "n1", "n2", "switch", "closed"),
            ("N2", "n2", "n3", "switch", "closed"),
            ("T", "n3", "s1", "recloser", "open"),
            ("BS", "South", "s1", "breaker", "closed"),
            *more,
        ],
    )


# The same, with n0 and N0 ahead of n1.
LONG = make_grid(
    ["North", "South"],
    {"n0": 100, "n1": 500, "n2": 400, "n3": 300, "s1": 700},
    [
        ("BN", "North", "n0", "breaker", "closed"),
        ("N0", "n0", "n1", "switch", "closed"),
        ("N1", "n1", "n2", "switch", "closed"),
        ("N2", "n2", "n3", "switch", "closed"),
        ("T", "n3", "s1", "recloser", "open"),
        ("BS", "South", "s1", "breaker", "closed"),
    ],
)

# The example's two feeders, with a new switch X that cuts the near end off n2. The far end keeps the name.
SPLIT = make_grid(
    ["North", "South"],
    {"n1": 900, "n2a": 200, "n2": 400, "s1": 700},
    [
        ("BN", "North", "n1", "breaker", "closed"),
        ("N1", "n1", "n2a", "switch", "closed"),
        ("X", "n2a", "n2", "switch", "closed"),
        ("T", "n2", "s1", "recloser", "open"),
        ("BS", "South", "s1", "breaker", "closed"),
    ],
)

UNSPLIT = make_grid(
    ["North", "South"],
    {"n1": 900, "n2": 600, "s1": 700},
    [
        ("BN", "North", "n1", "breaker", "closed"),
        ("N1", "n1", "n2", "switch", "closed"),
        ("T", "n2", "s1", "recloser", "open"),
        ("BS", "South", "s1", "breaker", "closed"),
    ],
)


def ring(open_point):
    """A crew moves the open point from one manual switch to another, and the administrator pushes that.

        North -BN- n0 -M1- p -A- q -B- r -C- s -M2- s0 -BS- South
                           p -T(open)- w -BW- North

    M1 and M2 are manual. M2 is open before, and M1 after, so the flow through A, B and C turns round.
    """
    stands = lambda i: "open" if i == open_point else "closed"
    grid = make_grid(
        ["North", "South"],
        {x: 100 for x in ["n0", "p", "q", "r", "s", "s0", "w"]},
        [
            ("BN", "North", "n0", "breaker", "closed"),
            ("M1", "n0", "p", "switch", stands("M1")),
            ("A", "p", "q", "switch", "closed"),
            ("B", "q", "r", "switch", "closed"),
            ("C", "r", "s", "switch", "closed"),
            ("M2", "s", "s0", "switch", stands("M2")),
            ("BS", "South", "s0", "breaker", "closed"),
            ("T", "p", "w", "recloser", "open"),
            ("BW", "North", "w", "breaker", "closed"),
        ],
    )
    return edited(grid, M1={"manual": True}, M2={"manual": True}, BN={"reclose_ms": [500]}, BS={"reclose_ms": [500]})


def feeders(sections=2, **more):
    """North -BN- n1 -N1- n2 ... -T- s1 -BS- South. `more` adds fields to the switch of that name."""
    names = [f"n{number}" for number in range(1, sections + 1)]
    rows = [("BN", "North", "n1", "breaker")]
    rows += [(above.upper(), above, below, "switch") for above, below in itertools.pairwise(names)]
    rows += [("T", names[-1], "s1", "recloser"), ("BS", "South", "s1", "breaker")]
    switches = [
        {"id": id, "ends": [a, b], "kind": kind, "normal": "open" if id == "T" else "closed", "flag_ms": 0}
        | ({"rating_kw": 6000} if kind == "breaker" else {})
        | more.get(id, {})
        for id, a, b, kind in rows
    ]
    loads = [{"id": name, "load_kw": 700, "customers": 100} for name in [*names, "s1"]]
    return {
        "format": 1,
        "name": "two feeders",
        "sources": [{"id": "North"}, {"id": "South"}],
        "sections": loads,
        "switches": switches,
    }


def grid_of(*rows):
    """Each row is (id, end, end, kind) and perhaps more fields. A capital begins a source, and T a tie."""
    ends = list(dict.fromkeys(end for row in rows for end in row[1:3]))

    def switch(id, a, b, kind, more=()):
        rating = {"rating_kw": 6000} if kind == "breaker" else {}
        return (
            {"id": id, "ends": [a, b], "kind": kind, "normal": "open" if id[0] == "T" else "closed", "flag_ms": 0}
            | rating
            | dict(more)
        )

    sections = [{"id": end, "load_kw": 700, "customers": 100} for end in ends if end.islower()]
    sources = [{"id": end} for end in ends if not end.islower()]
    return {
        "format": 1,
        "name": "case",
        "sources": sources,
        "sections": sections,
        "switches": [switch(*row) for row in rows],
    }


def from_rows(*rows, **top):
    """Each row is (id, end, end) and perhaps a dict of more fields. An end with a capital is a source. An id that begins with T is a tie."""
    ends = list(dict.fromkeys(e for r in rows for e in r[1:3]))

    def switch(id, a, b, more=()):
        kind = {"kind": "breaker", "rating_kw": 6000} if a[0].isupper() else {"kind": "switch"}
        return {"id": id, "ends": [a, b], "normal": "open" if id[0] == "T" else "closed", **kind, **dict(more)}

    return {
        "format": 1,
        "name": "case",
        "sources": [{"id": e} for e in ends if e[0].isupper()],
        "sections": [{"id": e, "load_kw": 500, "customers": 100} for e in ends if not e[0].isupper()],
        "switches": [switch(*r) for r in rows],
        **top,
    }


PAIR = [("BN", "North", "n1"), ("N1", "n1", "n2"), ("T", "n2", "s1"), ("BS", "South", "s1")]

THREE = [("BN", "North", "n1"), ("N1", "n1", "n2"), ("N2", "n2", "n3"), ("T", "n3", "s1"), ("BS", "South", "s1")]

ONE_BUS = [("BA", "North", "a1"), ("A1", "a1", "a2"), ("BB", "North", "b1"), ("B1", "b1", "b2")]
