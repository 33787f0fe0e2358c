"""Each check passes a true record, and fails it once a line is doctored."""

import unittest

from ...timeline import Json
from ..judge import PROMISES, judge
from .lines import answer, events, line, logged, move, order, own, picture, position_point, tags, two_feeders, view, why

TRIPPED = [line(9.9, "fault", at="n1"), move(10, "BN", "open", "trip")]
ISOLATED = [*TRIPPED, move(11, "N1", "open")]
HELD = [move(9.5, "N1", "open"), order(10, "open N1", id="1")]
UNDONE = [*HELD, move(11.5, "N1", "closed"), order(12, "close N1")]
TWO_TAGS = [order(4, "tag n2 Ada"), order(4, "tag n2 Bo", id="2"), order(6, "untag n2 Bo")]
TIE_CLOSES = move(12, "T", "closed")
DEAD = line(2, "mishap", what="controller killed", at="N1")
SMALL_BACKUP = line(3, "push", sent=2, status=0, ratings={"BS": 1000})
BLOCK = line(3.5, "control", switch="BN", control="block_reclosing")
STALL = line(4, "stall", part="relays", for_s=1)
BRIEF_STALL = line(3.7, "stall", part="relays", for_s=0.2)
RELAY_LOST = line(4, "printed", role="driver", at="N1", text="The relay is lost: the outstation didn't answer")
GIVES_UP = line(5, "exit", role="controller", at="N1", status=2)
NOTHING = line(1, "nothing")
BYPASS = line(7, "bypass", at="N1", sent=6, status=0)
BYPASSED = {"kind": "bypassed", "id": "n1", "switches": ["N1"], "detail": ""}
RELEASED = [move(11.5, "N1", "closed"), order(12, "release N1")]


def said(reason: str, detail: str = "", *holders: str) -> Json:
    return why(30, "n2", "dark", reason, detail, *holders)


# The promise, the story, a line that is true, and the doctored line that takes its place.
CASES: list[tuple[str, list[Json], Json, Json]] = [
    ("One source", [TIE_CLOSES], move(11, "N1", "open"), move(13, "N1", "open")),
    ("No close onto a fault", [*TRIPPED, TIE_CLOSES], move(11, "N1", "open"), NOTHING),
    ("Right verdicts", TRIPPED, why(11, "n1", "faulted"), why(11, "n2", "faulted")),
    ("Capacity", [*ISOLATED, TIE_CLOSES], SMALL_BACKUP | {"status": 1}, SMALL_BACKUP),
    (
        "Switchgear",
        [move(5, "BN", "open"), line(6, "fault", at="n2"), move(10, "BN", "closed")],
        move(9.95, "N1", "open"),
        move(10.05, "N1", "open"),
    ),
    (
        "No hunting",
        [move(10 + step, "N1", "closed" if step % 2 else "open") for step in range(6)],
        order(13, "release T"),
        NOTHING,
    ),
    ("Ride-through", [line(10, "source_off", at="North")], move(11.2, "N1", "open"), move(10.6, "N1", "open")),
    ("Ride-through", [*TRIPPED, move(11, "BN", "closed", "reclose")], NOTHING, move(10.6, "N1", "open")),
    ("Holds", [*HELD, TIE_CLOSES], order(11.5, "release N1"), NOTHING),
    ("Holds", [*HELD, TIE_CLOSES], order(11.5, "release N1"), order(11.5, "release N1", dated=5)),
    ("Holds", [*HELD, move(12, "N1", "closed")], order(12.5, "close N1"), order(12.5, "close N1", "unsent")),
    ("Holds", HELD, own(20, "N1", "open", held=True), own(20, "N1", "open")),
    (
        "Holds",
        [TIE_CLOSES, order(12.5, "close T")],
        move(9, "N1", "open", "panel_open"),
        move(9, "N1", "open", "handle_down"),
    ),
    ("Tags", [*TWO_TAGS, BLOCK, *ISOLATED, TIE_CLOSES], order(8, "untag n2 Ada"), NOTHING),
    ("Tags", TWO_TAGS, BLOCK, BLOCK | {"t": 4.5}),
    ("Tags' holders", TWO_TAGS, tags(8, "n2", "Ada"), tags(8, "n2")),
    ("Tags' holders", TWO_TAGS, tags(8, "n2", "Ada"), tags(8, "n2", "Ada", "Bo")),
    ("Tags' holders", [*TWO_TAGS, tags(8, "n2", None)], DEAD | {"what": "disk emptied"}, DEAD),
    ("Modes", [order(4, "off BS"), *ISOLATED, TIE_CLOSES], order(6, "on BS"), order(6, "on BN")),
    ("Modes", [order(4, "advise BN"), *ISOLATED], order(11.5, "approve BN"), NOTHING),
    (
        "Modes",
        [order(4, "off BN")],
        own(6, "N1", "closed", automation_off=True),
        own(6, "N1", "closed", automation_off=False),
    ),
    ("Modes", [order(4, "off BN"), move(9.5, "N1", "open"), *RELEASED], order(10, "open N1"), NOTHING),
    ("Modes", [order(4, "off BN"), *HELD, *RELEASED], NOTHING, move(5, "BN", "open", "trip")),
    ("Modes", [order(4, "advise BN"), *HELD, RELEASED[0]], RELEASED[1], order(12, "release N1", "refused", via="dnp3")),
    ("True answers", [*HELD, order(12, "release N1")], move(11.5, "N1", "closed"), NOTHING),
    ("True answers", [order(10, "open N1")], move(9.5, "N1", "open"), move(10.5, "N1", "open")),
    ("True answers", [order(10, "open N1", "unsent")], NOTHING, move(9.5, "N1", "open")),
    ("True answers", [*HELD, order(20, "normalize BN")], move(19.5, "N1", "closed"), NOTHING),
    ("Orders act once", [*UNDONE, order(15, "open N1", id="1")], NOTHING, move(14.5, "N1", "open")),
    ("Orders act once", [*TWO_TAGS, order(8, "tag n2 Bo", id="2")], tags(9, "n2", "Ada"), tags(9, "n2", "Bo")),
    ("Orders act once", [], events(), events(*[logged(10, "N1", "opened", order=1)] * 2)),
    ("Roles", [], order(4, "release T", "refused", via="viewer"), order(4, "release T", via="viewer")),
    (
        "Durable",
        [own(5, "N1", "closed")],
        answer(9, "log", switch="N1", operations=[{"version": 7}]),
        answer(9, "log", switch="N1", operations=[{"version": 5}]),
    ),
    ("Own switch", HELD, own(9.8, "N1", "closed"), own(10.2, "N1", "closed")),
    ("Versions", [view(5, "N1", "closed", 7)], view(6, "N1", "closed", 9), view(6, "N1", "closed", 5)),
    ("Versions", [view(5, "N1", "closed", 7)], view(6, "N1", "open", 8), view(6, "N1", "open", 7)),
    ("Live or dark", TRIPPED, why(11, "s1", "live"), why(11, "n2", "live")),
    ("Reasons", HELD, said("held_open", "N1 is held open."), said("held_open", "T is held open.")),
    ("Reasons", [*TRIPPED, said("unreachable", "N1 does not answer.")], DEAD, DEAD | {"at": "T"}),
    ("Reasons", [*ISOLATED, said("no_capacity")], SMALL_BACKUP, NOTHING),
    ("Reasons", [*ISOLATED, said("no_path")], line(5, "source_off", at="South"), NOTHING),
    (
        "Reasons",
        [*ISOLATED, SMALL_BACKUP],
        said("no_capacity", "It is 300 kW short, at BS."),
        said("no_capacity", "It is 200 kW short, at BS."),
    ),
    (
        "Reasons",
        [*TWO_TAGS, *TRIPPED, DEAD],
        said("held_open", "A tag hangs on n2.", "Ada"),
        said("unreachable", "N1 does not answer.", "Ada"),
    ),
    ("Reasons", [*HELD, said("held_open", "Dark until an operator closes N1.")], order(12, "close T"), NOTHING),
    ("Reasons", ISOLATED, why(12, "n2", "dark", "busy"), said("busy")),
    ("Reasons", [*HELD, said("unsafe")], line(11, "fault", at="n2"), NOTHING),
    (
        "Reasons",
        [order(30, "close T", "refused", reason="unsafe", detail="Both sides are live.")],
        NOTHING,
        move(5, "N1", "open"),
    ),
    ("Displays", TRIPPED, picture(30, "live", "n2", False), picture(30, "live", "n2", True)),
    ("Displays", TWO_TAGS, picture(30, "tagged", "n2", True), picture(30, "tagged", "n2", False)),
    ("Displays", [picture(30, "closed", "N1", None)], DEAD, NOTHING),
    ("Displays", [DEAD, answer(30, "status", conditions=[BYPASSED])], BYPASS, NOTHING),
    ("Displays", [DEAD, BYPASS], answer(30, "status", conditions=[BYPASSED]), answer(30, "status", conditions=[])),
    (
        "Displays",
        [DEAD, BYPASS],
        answer(30, "status", conditions=[BYPASSED]),
        answer(30, "status", conditions=[BYPASSED | {"id": "s1"}]),
    ),
    ("Unknown is unknown", [DEAD], picture(30, "closed", "N1", None), picture(30, "closed", "N1", True)),
    ("Events", TRIPPED, events(logged(10, "BN", "tripped")), events()),
    ("Events", TRIPPED, events(gap="BN"), events(gap="N1")),
    ("SCADA events", [*TRIPPED, position_point(2, "BN", 2)], position_point(11, "BN", 1, 10.1), NOTHING),
    ("SCADA events", [*TRIPPED, position_point(2, "BN", 2)], position_point(11, "BN", None), NOTHING),
    ("Event times", TRIPPED, events(logged(10, "BN", "tripped")), events(logged(12, "BN", "tripped"))),
    (
        "Event times",
        [*TRIPPED, position_point(2, "BN", 2)],
        position_point(13, "BN", 1, 10.1),
        position_point(13, "BN", 1, 12),
    ),
    ("No crash", [DEAD], NOTHING, line(5, "exit", role="controller", at="N1", status=101)),
    ("No crash", [STALL, GIVES_UP], RELAY_LOST, RELAY_LOST | {"at": "T"}),
    ("No crash", [RELAY_LOST, GIVES_UP], STALL | {"for_s": 0.4}, STALL | {"for_s": 0.1}),
    ("No crash", [RELAY_LOST, GIVES_UP], STALL | {"t": 3.8, "for_s": 0.4}, STALL | {"t": 3.7, "for_s": 0.4}),
    ("No crash", [RELAY_LOST, GIVES_UP, BRIEF_STALL], STALL | {"for_s": 0.26}, STALL | {"for_s": 0.24}),
    ("No crash", [RELAY_LOST, GIVES_UP, STALL | {"for_s": 0.26}], BRIEF_STALL, BRIEF_STALL | {"t": 3.3}),
    ("Back to normal", [*HELD, line(30, "put_back", left=[])], move(20, "N1", "closed"), NOTHING),
    ("Back to normal", [DEAD, line(30, "put_back", left=[BYPASSED])], BYPASS, NOTHING),
    (
        "Back to normal",
        [DEAD, BYPASS],
        line(30, "put_back", left=[BYPASSED]),
        line(30, "put_back", left=[BYPASSED, BYPASSED | {"kind": "tagged"}]),
    ),
    (
        "Locate",
        TRIPPED,
        events(logged(10, "BN", "located", section="n1")),
        events(logged(12, "BN", "located", section="n1")),
    ),
    ("Isolate", TRIPPED, move(14.9, "N1", "open"), move(15.1, "N1", "open")),
    ("Restore", ISOLATED, move(14.9, "T", "closed"), move(15.1, "T", "closed")),
    ("Agree", TRIPPED, view(11.9, "BN", "closed", 7), view(12.2, "BN", "closed", 7)),
    ("Operator", [], order(10, "release T", sent=5), order(12, "release T", sent=5)),
    (
        "Restart",
        [DEAD, line(4, "mended", at="N1")],
        own(8, "N1", "closed", ready=False),
        own(11, "N1", "closed", ready=False),
    ),
]


def breaks(promise: str, lines: list[Json]) -> list[tuple[float, str]]:
    start = [line(0, "begin"), order(1.5, "on BN"), order(1.5, "on BS"), line(1.6, "commissioned")]
    return judge(two_feeders(), [*start, *lines, line(100, "done")]).broken[promise]


class DoctoredRecords(unittest.TestCase):
    def test_the_true_record_passes_and_the_doctored_one_fails(self) -> None:
        for promise, story, true, doctored in CASES:
            with self.subTest(promise, doctored=doctored):
                self.assertEqual(breaks(promise, [*story, true]), [])
                self.assertNotEqual(breaks(promise, [*story, doctored]), [])

    def test_every_promise_has_a_doctored_record(self) -> None:
        self.assertEqual({promise for promise, *_ in CASES}, set(PROMISES))
