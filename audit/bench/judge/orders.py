"""What each order was answered, against what came of it."""

from ...verdicts import Verdicts
from .guards import Guards, Order
from .switching import held_line
from .truth import FAILS_TO_SAVE, LOSES_DISK, OWN_SWITCH_S, Truth

# The client's own start and its round trips, of which one may be 800 ms late.
CLIENT_S = 1
# The console first asks the controllers again.
CONSOLE_S = 2
DEADLINES_S = {"normalize": 30, "approve": 30}


def _was_in_effect(truth: Truth, order: Order) -> bool:
    start, end = order.sent - OWN_SWITCH_S, order.answered
    if order.verb == "normalize":
        members = truth.grid.switches_of[order.at]
        return any(not members & (layout.closed ^ truth.normal) for layout in truth.layout.during(start, end))
    return (order.verb == "close") in truth.was_closed(order.at, start, end)


def judge_answers(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    for order in guards.orders:
        t = order.answered
        if order.line["via"] == "viewer":
            verdicts.case("Roles", order.outcome != "done", t, f"{order} was done")
        if order.outcome == "done" and order.verb in ("open", "close", "normalize") and not order.first_try:
            verdicts.case("True answers", _was_in_effect(truth, order), t, f"{order} was done, and never in effect")
        if order.outcome == "done" and order.verb == "release" and not order.first_try:
            left = sorted(held_line(truth, guards, order.at, order.sent) & held_line(truth, guards, order.at, t))
            is_closed = True in truth.was_closed(order.at, order.sent, t)
            verdicts.case("True answers", is_closed or not left, t, f"{order} was done, and left {left} dark")
        if order.outcome in ("refused", "unsent") and order.verb == "open":
            verdicts.case("True answers", not _moved_alone(truth, guards, order), t, f"{order} was refused, and acted")
        if order.first_try and order.first_try.outcome == "done":
            _judge_repeat(truth, guards, verdicts, order, order.first_try)


def _moved_alone(truth: Truth, guards: Guards, order: Order) -> bool:
    """Whether its switch moved as it says, with no other order or outage that could explain that."""
    start, end = order.sent, order.answered + 1
    moves = [it for it in truth.moves if start - 6 < it.begun < end and it.switch in truth.domain(order.at)]
    own = [it for it in moves if (it.switch, it.closed, it.cause) == (order.at, order.verb == "close", "command")]
    others = guards.acting([order.verb], [order.at], start, end)
    others += guards.acting(
        ["normalize", "release", "untag", "on", "off", "approve"], truth.grid.switches, start - 6, end
    )
    is_explained = any(it is not order for it in others) or any(it.switch != order.at for it in moves)
    return not is_explained and any(move.begun > start and (move.closed or move.darkened) for move in own)


def _judge_repeat(truth: Truth, guards: Guards, verdicts: Verdicts, order: Order, first: Order) -> None:
    takers = truth.grid.boundary.get(order.at) or [order.at]
    if order.verb in ("open", "close"):
        has_acted = _moved_alone(truth, guards, order)
    elif order.verb == "tag":
        lifts = guards.acting(["untag"], [order.at], first.answered, order.sent)
        anew = guards.acting(["tag"], [order.at], order.answered + 0.001, truth.end)
        until = min((it.sent for it in anew if it.holder == order.holder and it is not order), default=truth.end)
        lists = [
            it for it in truth.answers("tags") + truth.answers("why") if order.answered < it["sent"] < it["t"] < until
        ]
        is_listed = any(tag["holder"] == order.holder for line in lists for tag in line["reply"]["tags"])
        has_acted = is_listed and any((it.holder, it.outcome) == (order.holder, "done") for it in lifts)
    else:
        return
    may_forget = truth.befell(takers, LOSES_DISK + FAILS_TO_SAVE, first.sent, order.answered)
    excuse = "a protection is set again after a lost disk" if may_forget and order.verb != "close" else None
    verdicts.case("Orders act once", not has_acted, order.answered, f"{order} acted again at its repeat", excuse)


def judge_waits(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    for order in guards.orders:
        if order.outcome == "unsent" or order.line.get("detail") == "lost":
            continue
        took_s = order.answered - order.sent
        limit_s = DEADLINES_S.get(order.verb, 5) + CLIENT_S + CONSOLE_S * (order.line["via"] == "console")
        excuse = truth.excuse(truth.grid.boundary.get(order.at) or [order.at], order.sent, order.answered)
        verdicts.case("Operator", took_s <= limit_s, order.sent, f"{order} took {took_s:.1f} s", excuse)
