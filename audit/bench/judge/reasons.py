"""The truth of what `why` said, and of the reasons for refused orders."""

import re

from ...timeline import Json, Spells
from ...verdicts import Verdicts
from .deadlines import REFUSE_S, ways_in
from .guards import Guards
from .switching import flow_kw, stirs
from .truth import OWN_SWITCH_S, Truth

# A reason that has stopped being true has the deadline of Refuse to be replaced.
STALE_S = REFUSE_S


class Reasons:
    def __init__(self, truth: Truth, guards: Guards) -> None:
        self.truth, self.guards, self.grid = truth, guards, truth.grid
        self.stirs = stirs(truth, guards)
        self.suspects = Spells[str]()
        for line in truth.answers("status"):
            for condition in (it for it in line["reply"]["conditions"] if it["kind"] == "suspect"):
                self.suspects.add(condition["id"], line["sent"] - STALE_S, line["t"] + STALE_S)

    def holds(self, at: str, reason: str, detail: str, start: float, end: float) -> bool:
        truth, words = self.truth, re.findall(r"\w+", detail)
        switches = [word for word in words if word in self.grid.switches]
        since = min(start, truth.dark_since(at, start)) if at in self.grid.load_kw else start
        match reason:
            case "held_open" if "until an operator closes" in detail:
                was_held = any(self.guards.may_stand("hold", it, since, end) for it in truth.domain(at))
                was_fed = self.guards.acting(["close"], truth.domain(at), since, end)
                return was_held and bool(was_fed) and False in truth.was_closed(switches[-1], start, end)
            case "held_open":
                return self._names_a_guard(detail, start, end)
            case "unreachable" | "switch_failed":
                # The two ends of a cut link each name the other.
                near = {it for switch in switches for it in self.grid.neighbours(switch)}
                cuts = [f"radio {what}" for what in ("dead", "deaf", "mute", "islanded")]
                first = start if "does not answer" in detail else since
                is_true = truth.is_troubled(switches or truth.domain(at), first, end)
                return (
                    is_true or truth.befell(near, cuts, first, end) or truth.bypassed.touches_any(switches, first, end)
                )
            case _ if at in self.grid.switches:
                return self._stops_order(at, detail, start, end)
            case "busy":
                return any(start < t < end for t in self.stirs) or truth.is_troubled(truth.domain(at), start, end)
            case "no_path":
                return not self._has_path(at, start, end)
            case "no_capacity":
                times = [start, *truth.layout.changes(start, end)]
                is_short = any(not ways_in(truth, self.guards, at, start, end, t) for t in times)
                return "booked" in detail or (is_short and self._is_enough(at, detail, start, end))
            case "unsafe":
                return any(truth.faults.during(since, end)) or truth.is_troubled(truth.domain(at), since, end)
        return False

    def is_only_tagged(self, section: str, start: float, end: float) -> bool:
        has_stood = self.guards.stood("tag", section, start, end) and self.truth.dark_since(section, end) < start
        return has_stood and not self._may_be_faulted(section, start, end)

    def _is_enough(self, section: str, detail: str, start: float, end: float) -> bool:
        """With as much more room as it says, the section's own load at least must fit."""
        shortfall = re.search(r"(\d+) kW short, at (\w+)", detail)
        if not shortfall:
            return True
        flow = min(flow_kw(self.truth, layout, shortfall[2]) for layout in self.truth.layout.during(start, end))
        room_kw = max(self.guards.ratings_kw(shortfall[2], start, end)) - flow
        return room_kw + int(shortfall[1]) >= self.grid.load_kw[section]

    def _names_a_guard(self, detail: str, start: float, end: float) -> bool:
        patterns = {
            "hold": r"(\w+) is held open|handle of (\w+)",
            "tag": r"tag hangs on (\w+)",
            "off": r"Automation is off on the feeder of (\w+)",
            "advise": r"feeder of (\w+) is on advise only",
        }
        named = [(kind, it[it.lastindex or 0]) for kind, text in patterns.items() for it in re.finditer(text, detail)]
        return bool(named) and all(self.guards.may_stand(kind, at, start, end) for kind, at in named)

    def _stops_order(self, switch: str, detail: str, start: float, end: float) -> bool:
        ends, layouts = self.grid.switches[switch].ends, self.truth.layout.during(start, end)
        live_ends = {sum(it in layout.paths for it in ends) for layout in layouts}
        if detail.startswith("Both sides are live"):
            return 2 in live_ends
        if detail.startswith("There is no live supply"):
            return 0 in live_ends
        if "a fault" in detail:
            return any(self._may_be_faulted(section, start, end) for section in self.grid.load_kw)
        return True

    def _may_be_faulted(self, section: str, start: float, end: float) -> bool:
        return self.guards.may_stand("verdict", section, start, end) or self.suspects.touches(section, start, end)

    def _has_path(self, section: str, start: float, end: float) -> bool:
        reached = sorted(frozenset.intersection(*(layout.sources for layout in self.truth.layout.during(start, end))))
        for node in reached:
            beyond = {self.grid.switches[switch].other(node) for switch in self.grid.boundary[node]} - set(reached)
            reached += [it for it in beyond if it in self.grid.load_kw and not self._may_be_faulted(it, start, end)]
        return section in reached


def _judge_state(truth: Truth, guards: Guards, verdicts: Verdicts, line: Json) -> None:
    section, state, sent, t = line["reply"]["section"], line["reply"]["state"], line["sent"], line["t"]
    sentence = f"`why {section}` said {state}: {line['reply']['detail']}"
    if state == "faulted":
        verdicts.case("Right verdicts", guards.may_stand("verdict", section, sent - 2, t), t, sentence)
    elif state == "unknown":
        verdicts.case("Live or dark", truth.is_troubled(truth.around([section]), sent, t), t, sentence)
    else:
        is_true = (state == "live") in truth.was_live(section, sent - OWN_SWITCH_S, t)
        verdicts.case("Live or dark", is_true, t, sentence, truth.excuse([], sent - 1, t))


def judge_reasons(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    reasons = Reasons(truth, guards)
    for line in truth.answers("why"):
        _judge_state(truth, guards, verdicts, line)
        reply, start, t = line["reply"], line["sent"] - STALE_S, line["t"]
        if reply["state"] == "dark":
            is_true = reasons.holds(reply["section"], reply["reason"], reply["detail"], start, t)
            sentence = f"`why {reply['section']}` said {reply['reason']}: {reply['detail']}"
            if reply["tags"] and reply["reason"] != "held_open" and reasons.is_only_tagged(reply["section"], start, t):
                is_true, sentence = False, f"{sentence} A tag binds it, so that must be the reason."
            verdicts.case("Reasons", is_true, t, sentence)
    for order in guards.orders:
        if order.outcome == "refused" and order.line["via"] == "ask":
            reason, detail = order.line["reason"], order.line["detail"]
            start = (order.first_try or order).sent - STALE_S
            is_true = reasons.holds(order.at, reason, detail, start, order.answered)
            verdicts.case("Reasons", is_true, order.answered, f"{order} was refused as {reason}: {detail}")
