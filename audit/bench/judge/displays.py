"""What `status`, `watch`, the console and the SCADA masters showed. What they can't know must show as unknown."""

from ...timeline import Json
from ...verdicts import Verdicts
from .guards import Guards
from .truth import LOSES_DISK, Truth

# docs/reference/orders.md: a dead controller shows as silent within 8 s.
# docs/scada.md: a poll each second, and 2 s unanswered.
# Each has a second more, for the driver, the radios and the client.
STALE_S = {"status": 1, "watch": 9, "console": 9, "dnp3": 4, "iec104": 4}
# docs/dispatch.md: a change that can be heard shows within 2 s.
# It has two more, since a datagram may be lost and then late.
BEHIND_A_CHANGE_S = 4
SILENT_AFTER_S = dict.fromkeys(["controller killed", "controller paused", *LOSES_DISK], 0)
SILENT_AFTER_S |= dict.fromkeys(["radio dead", "radio deaf", "radio mute"], 0)
# docs/relays.md: a controller stops once its relay has been unheard for 1.5 s.
SILENT_AFTER_S |= dict.fromkeys(["driver killed", "driver paused", "relay cut"], 2)


def _possible(truth: Truth, guards: Guards, point: str, at: str, start: float, end: float) -> set[bool]:
    if point == "closed":
        return truth.was_closed(at, start, end)
    if point == "live":
        return truth.was_live(at, start, end)
    kind = {"held": "hold", "tagged": "tag", "faulted": "verdict"}[point]
    return {guards.stood(kind, at, start, end), guards.may_stand(kind, at, start, end)}


def is_true_bypass(truth: Truth, row: Json, start: float, end: float) -> bool:
    """Whether this row of `status` names only switches that may be bypassed, each on its own section."""
    switches = row["switches"] if row["kind"] == "bypassed" else []
    is_here = all(row["id"] in truth.grid.switches[it].ends for it in switches)
    return bool(switches) and is_here and all(truth.bypassed.touches(it, start, end) for it in switches)


def judge_bypasses(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    for line in truth.answers("status"):
        start, t = line["sent"] - STALE_S["status"], line["t"]
        rows = [it for it in line["reply"]["conditions"] if it["kind"] == "bypassed"]
        for row in rows:
            sentence = f"status showed {row['switches']} as bypassed, on {row['id']}"
            verdicts.case("Displays", is_true_bypass(truth, row, start, t), t, sentence)
        for switch in truth.settled_bypass.spans:
            if all(truth.settled_bypass.touches(switch, it, it) for it in (start, t)):
                is_listed = any(switch in row["switches"] for row in rows)
                excuse = truth.excuse(truth.grid.neighbours(switch), start, t)
                verdicts.case("Displays", is_listed, t, f"status did not show {switch} as bypassed", excuse)


def judge_displays(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    silences = [
        (switch, start + SILENT_AFTER_S[what], end)
        for (switch, what), spans in truth.mishaps.spans.items()
        for start, end in spans
        if what in SILENT_AFTER_S
    ]
    for line in truth.of_kind["picture"]:
        via, t = line["via"], line["t"]
        start = line["sent"] - STALE_S[via.split()[0]]
        untroubled_start = max(start, line["sent"] - BEHIND_A_CHANGE_S)
        merged = [switch for switch in truth.bypassed.spans if truth.bypassed.touches(switch, start, t)]
        # A bypassed switch, and the section beyond it, are not in the grid.
        gone = {*merged, *(truth.grid.switches[switch].ends[1] for switch in merged)}
        dead = {switch for switch, since, until in silences if since < start and t < until}
        is_calm = not truth.is_troubled(truth.grid.switches, start - 6, t) and not truth.layout.changes(start, t + 1)
        is_calm = is_calm and not any(order.sent < t and order.spent > start for order in guards.orders)
        for point, values in line["shows"].items():
            for at, value in values.items():
                if at in gone:
                    continue
                sentence = f"{via} showed {point} of {at} as {'unknown' if value is None else value}"
                if dead.issuperset(truth.grid.boundary.get(at) or [at]) and not merged:
                    verdicts.case("Unknown is unknown", value is None, t, sentence + ", with nobody there to ask")
                elif value is not None:
                    since = start if truth.is_troubled(truth.domain(at), start, t) else untroubled_start
                    is_true = value in _possible(truth, guards, point, at, since, t)
                    verdicts.case("Displays", is_true, t, sentence, None if is_true else truth.excuse([], start, t))
                elif is_calm and point in ("closed", "live"):
                    verdicts.fail("Displays", t, sentence + ", with nothing amiss")
