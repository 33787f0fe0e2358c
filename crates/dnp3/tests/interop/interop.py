"""Tries our master and our outstation against py1815 and yadnp3, and has tshark decode all that is not encrypted.

Usage: interop.py PATH_OF_DNP3_PEER. Each step waits for a result, never for a time, so load only slows it.
"""

import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from common import CLOSED, EVENTS_KEPT, OPEN, SPARE
from wiring import Peer, Said, decode, joined, make_certificates

# Over 32 bits, as a real stamp is.
FIRST_MS = 1_700_000_000_000
BINARIES = 3000


def events(seen: list[Said]) -> list[Said]:
    return [said for said in seen if said.get("event")]


def gaps(seen: list[Said]) -> set[str]:
    return {said["gap"] for said in seen if "gap" in said}


def until_events(peer: Peer, count: int, key: str = "event") -> list[Said]:
    return peer.until(lambda seen: len(events(seen)) >= count and any(key in said for said in seen))


def check_burst(seen: list[Said], first: int, count: int, is_stamped: bool = True) -> None:
    """The spare point has changed once each millisecond since FIRST_MS, starting from off."""
    expected = [(SPARE, n % 2 == 0, FIRST_MS + n if is_stamped else None) for n in range(first, first + count)]
    assert [(said["index"], said["value"], said["ms"]) for said in events(seen)] == expected, seen


def check_moves(master: Peer, key: str, accepted: str, refused: str) -> None:
    for order, is_closed in ("select 81 0", False), ("direct 41 0", True):
        master.tell(order)
        seen = until_events(master, 2, key)
        assert [said[key] for said in seen if key in said] == [accepted], seen
        assert [(said["index"], said["value"]) for said in events(seen)] == [(CLOSED, is_closed), (OPEN, not is_closed)]
    master.tell("select 01 0")
    assert master.until_key(key)[-1][key] == refused


def try_our_master(master: Peer, station: Peer, stack: str) -> None:
    seen = master.until_key("whole")
    values = {(said["kind"], said["index"]): said["value"] for said in seen if said.get("flags") == 1}
    expected = {("Binary", index): int(index % 3 == 0) for index in range(12)}
    assert gaps(seen) == {"Restart"} and values == expected | {("Analog", 0): -2, ("Counter", 0): 70_000}, seen

    is_stamped = stack == "py1815"
    station.do(f"burst {EVENTS_KEPT} {FIRST_MS}")
    seen = until_events(master, EVENTS_KEPT)
    check_burst(seen, 0, EVENTS_KEPT, is_stamped)
    assert not gaps(seen), seen
    station.do("analog -70000")
    assert [(said["kind"], said["value"]) for said in events(until_events(master, 1))] == [("Analog", -70_000)]

    station.do(f"burst {EVENTS_KEPT + 50} {FIRST_MS + EVENTS_KEPT}")
    seen = master.until(lambda seen: "whole" in seen[-1] and len(events(seen)) >= EVENTS_KEPT)
    check_burst(seen, EVENTS_KEPT + 50, EVENTS_KEPT, is_stamped)
    assert gaps(seen[: seen.index(events(seen)[0])]) == {"Overflow"}, seen
    check_moves(master, "outcome", "Accepted", "NotDone(Refused(Status(4)))")
    if stack != "py1815":
        return

    station.do(f"burst 1 {FIRST_MS + 3_600_000}")
    assert gaps(master.until(lambda seen: "whole" in seen[-1] and events(seen))) == {"ClockStep"}
    for procedure in "lan", "serial":
        master.tell(f"clock {procedure} {FIRST_MS}")
        seen = master.until_key("outcome")
        assert (gaps(seen), seen[-1]["outcome"]) == ({"ClockStep"}, "Accepted"), seen
        assert 0 <= station.until_key("clock")[-1]["clock"] - FIRST_MS < 600_000
    station.do("local")
    master.tell("select 81 0")
    assert master.until_key("outcome")[-1]["outcome"] == "NotDone(Refused(Status(7)))"
    station.do("restart")
    assert gaps(master.until(lambda seen: "whole" in seen[-1] and gaps(seen))) == {"Restart"}


def try_our_outstation(master: Peer, station: Peer, stack: str) -> None:
    def ask(order: str) -> list[Said]:
        master.tell(order)
        seen = master.until_key("task")
        assert seen[-1]["task"], order
        return seen

    def values(seen: list[Said], group: int) -> list[tuple[int, float]]:
        return [(said["index"], said["value"]) for said in seen if said.get("group") == group]

    seen = master.until_key("started")
    assert seen[-1]["started"]
    # Each group, the variations to ask for, and its values.
    served: list[tuple[int, tuple[int, ...], list[int]]] = [
        (1, (0, 1, 2), [index % 3 == 0 for index in range(BINARIES)]),
        (10, (0, 2), [0]),
        (20, (1, 5), [70_000]),
        (30, (1, 2, 3, 4, 5, 6), [index - 2 for index in range(BINARIES // 2)]),
    ]
    if stack == "yadnp3":
        served.append((3, (1, 2), [2]))
    for group, variations, expected in served:
        assert dict(values(seen, group)) == dict(enumerate(expected)), group
        for variation in variations:
            assert values(ask(f"read {group} {variation}"), group) == list(enumerate(expected)), (group, variation)

    station.do(f"burst {EVENTS_KEPT} {FIRST_MS}")
    check_burst(until_events(master, EVENTS_KEPT), 0, EVENTS_KEPT)
    ask("unsolicited off")
    for first, variation in (EVENTS_KEPT, 2), (2 * EVENTS_KEPT + 50, 3):
        station.do(f"burst {EVENTS_KEPT + 50} {FIRST_MS + first}")
        seen = ask(f"read 2 {variation}")
        check_burst(seen, first + 50, EVENTS_KEPT)
        # yadnp3 shows the last fragment's indications after it has ended the task.
        if {"overflow": True} not in seen:
            master.until_key("overflow")
    for variation in range(1, 9):
        station.do(f"analog {-100 * variation}")
        assert values(ask(f"read 32 {variation}"), 32) == [(0, -100 * variation)], variation

    for order, is_closed in ("select 81 0", False), ("direct 41 0", True), ("select 01 0", None):
        master.tell(order)
        # yadnp3 ends a control with a task too.
        seen = master.until(lambda seen: {"status", "task" if stack == "yadnp3" else "status"} <= set().union(*seen))
        assert {"status": "NOT_SUPPORTED" if is_closed is None else "SUCCESS"} in seen, seen
        changes = [] if is_closed is None else [(CLOSED, is_closed), (OPEN, not is_closed)]
        assert values(ask("read 60 2"), 2) == changes


def main() -> None:
    our_master = [sys.argv[1], "master"]
    our_outstation = [sys.argv[1], "outstation", "--binaries", str(BINARIES), "--buffer", str(EVENTS_KEPT)]
    functions: set[int] = set()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        make_certificates(folder)

        def run(role: str, stack: str, line: str, steps: Callable[[Peer, Peer, str], None]) -> None:
            theirs = [sys.executable, str(Path(__file__).with_name(f"{stack}_{role}.py"))]
            more = ["--double-bit"] if stack == "yadnp3" else []
            ends = (theirs, our_outstation + more) if role == "master" else (our_master, theirs)
            print(f"{stack}'s {role} over {line}: ", end="", flush=True)
            with joined(*ends, line, folder) as (master, station, traffic):
                steps(master, station, stack)
            count, found = (0, set[int]()) if line == "TLS" else decode(traffic, folder)
            functions.update(found)
            print(f"passed, and tshark decoded {count} frames" if count else "passed")

        for stack in "py1815", "yadnp3":
            for line in "TCP", "TLS", "serial":
                run("outstation", stack, line, try_our_master)
                if (stack, line) != ("py1815", "serial"):
                    run("master", stack, line, try_our_outstation)
    assert functions >= {0, 1, 2, 3, 4, 5, 20, 21, 23, 24, 129, 130}, functions


if __name__ == "__main__":
    main()
