"""Orders are answered in time and truly, and act once. Whether a refusal's reason holds is for the checker."""

from collections import defaultdict

from .orders import ENDS_UP, REPLY_MS, UNORDERED, Order, remembered
from .record import Record
from .restrictions import LIFTED_BY

ORDER_MS, NORMALIZE_MS = 5000, 30_000
# How long after a fault the controllers may still be switching for it.
AT_WORK_MS = 2000
ENDED_BY = {"open": ("close", "release"), **LIFTED_BY}
WITHOUT_A_MOVE = ("tag", "untag", "automation_off", "automation_on", "advise_only")


def _due(order: Order) -> float:
    return order.asked + (NORMALIZE_MS if order.kind == "normalize" else ORDER_MS)


def judge_orders(record: Record) -> None:
    fleet, verdicts = record.fleet, record.verdicts
    for order in (order for order in record.orders if order.kind not in UNORDERED):
        due, what = _due(order), f"{order.kind} at {order.switch}, asked at {order.asked:.0f} ms,"
        if order.outcome not in ("done", "refused", "unknown") or order.ended > due:
            excuse = "controller not up" if fleet.down.touches(order.switch, order.asked, due) else None
            excuse = "bad disk" if fleet.disk_bad.touches(order.switch, order.asked, due) else excuse
            excuse = "run ended" if due > record.end else excuse
            verdicts.case("Operator", False, due, f"{what} had no answer", excuse, _ended_at_last(record, order))
        if order.outcome == "done":
            verdicts.case("True answers", _is_in_effect(record, order), order.ended, f"{what} was falsely called done")
        elif order.outcome == "refused":
            verdicts.case("True answers", not _was_carried_out(record, order), order.ended, f"{what} done and refused")
        if order.outcome == "refused" or (order.outcome, order.kind) == ("done", "normalize"):
            dark = _left_dark(record, order)
            verdicts.case("True answers", not dark, order.ended, f"{what} was {order.outcome}, and left {dark} dark")


def _ended_at_last(record: Record, order: Order) -> bool:
    """Whether an overdue order was answered in the end, or its controller was killed first."""
    if not order.by_client:
        return order.ended <= record.end
    if order.outcome == "interrupted":
        return record.fleet.dead.touches(order.switch, order.first_asked, order.ended)
    if order.outcome != "unanswered":
        return True
    # A client stops waiting, so the trace must show the answer. One that it shows in good time was never sent.
    return any(
        (traced.kind, traced.switch, traced.section) == (order.kind, order.switch, order.section)
        and order.first_asked <= traced.asked <= order.hung_up
        and _due(order) < traced.ended <= record.end
        for traced in record.traced_orders
    )


def _wanted(record: Record, order: Order) -> dict[str, str]:
    if order.kind == "normalize":
        return {name: record.grid.switches[name].normal for name in record.grid.switches_of[order.switch]}
    return {order.switch: ENDS_UP[order.kind]} if order.kind in ENDS_UP else {}


def _is_in_effect(record: Record, order: Order) -> bool:
    """At the answer, unless a fault, a handle or a later order undid it."""
    plant, since = record.plant, min(order.asked, order.first_asked)
    repeated, answered = order.first_asked < order.asked, order.ended - REPLY_MS * order.by_client
    for name, to in _wanted(record, order).items():
        if to in plant.position[name].during(since if repeated else answered, order.ended):
            continue
        if to not in plant.position[name].during(since, order.ended) or not _is_disturbed(record, order, order.ended):
            return False
    return True


def _was_carried_out(record: Record, order: Order) -> bool:
    plant, wanted = record.plant, _wanted(record, order)
    moves = (move for name in wanted for move in plant.moves_of[name] if order.asked <= move.commanded <= order.ended)
    landed = max((move.t for move in moves if move.cause == "command"), default=None)
    if landed is None:
        return False
    if order.kind == "close" and any(
        (hold.switch, hold.end) == (order.switch, landed) for hold in record.restrictions.holds
    ):
        # Only a close can have moved a held switch.
        closes = (other for other in record.restrictions.orders_of[order.switch] if other.kind == "close")
        return not any(
            other is not order and other.asked <= landed <= other.ended
            for other in closes
            if other.outcome != "refused"
        )
    if _is_disturbed(record, order, order.ended):
        return False
    return all(plant.position[name].at(max(landed, order.ended)) == to for name, to in wanted.items())


def _is_disturbed(record: Record, order: Order, until: float) -> bool:
    """Whether a fault, a lost source or another order was at work in its domain."""
    plant, since = record.plant, order.asked - AT_WORK_MS
    for name in record.grid.domain(order.switch):
        if True in plant.fault_current[name].during(since, until):
            return True
        others = (other for other in record.restrictions.orders_of[name] if other is not order)
        if any(other.asked <= until and other.ended >= order.asked for other in others):
            return True
    return any(ride.start <= until and ride.end >= since for ride in plant.rides if ride.cause in plant.source_on)


def _left_dark(record: Record, order: Order) -> list[str]:
    plant, later = record.plant, order.ended + ORDER_MS
    ends = {end for name in _wanted(record, order) for end in record.grid.switches[name].ends}
    dark = sorted(end for end in ends if plant.is_live(end, order.asked) and not plant.is_live(end, later))
    if not dark or later > record.end or _is_disturbed(record, order, later):
        return []
    domain, fleet = record.grid.domain(order.switch), record.fleet
    failed = any(fleet.is_silent(name, order.asked, later) for name in domain)
    return [] if failed or fleet.jammed.touches_any(domain, order.asked, later) else dark


def _may_be_passed(order: Order) -> bool:
    """An open passes an order that others are slow to answer, if that leaves its switch alone."""
    is_answered = order.outcome in ("done", "refused", "unknown", "interrupted")
    return (order.kind, order.outcome) == ("close", "refused") or (order.kind in WITHOUT_A_MOVE and is_answered)


def judge_turns(record: Record) -> None:
    earlier: dict[str, list[Order]] = defaultdict(list)
    for order in (order for order in record.traced_orders if order.kind not in UNORDERED):
        if order.outcome == "done":
            passed = [other for other in earlier[order.switch] if other.ended > order.ended]
            sentence = f"{order.switch} served {order.kind} while {[other.kind for other in passed]} waited"
            late = order.kind == "open" and all(map(_may_be_passed, passed))
            record.verdicts.case("Orders in turn", not passed, order.ended, sentence, late=late)
        # A controller that was frozen before it could start never got the order.
        if order.outcome != "unanswered" or not record.fleet.down.touches(order.switch, order.asked, order.asked):
            earlier[order.switch].append(order)


def judge_repeats(record: Record) -> None:
    fleet, verdicts = record.fleet, record.verdicts
    for first, *repeats in record.attempts:
        for repeat in (one for one in repeats if one.outcome != "unanswered" and remembered(first, one, fleet)):
            restarted = fleet.dead.touches(first.switch, first.asked, max(first.ended, repeat.ended))
            same = repeat.outcome == first.outcome or (restarted and "interrupted" in (first.outcome, repeat.outcome))
            sentence = f"{first.kind} at {first.switch} was {first.outcome}, and its repeat {repeat.outcome}"
            verdicts.case("Orders act once", same or _was_ended(record, first, repeat), repeat.ended, sentence)
            _judge_stillness(record, first, repeat)


def _was_ended(record: Record, first: Order, repeat: Order) -> bool:
    """The repeat of a protection that a later order has ended must not say that it stands."""
    says_so = (first.outcome, repeat.outcome) == ("done", "unknown") and "given since to end it" in repeat.detail
    return says_so and any(
        other.kind in ENDED_BY.get(first.kind, ())
        and other.section == first.section
        and other.may_follow(first)
        and other.asked < repeat.ended
        for other in record.restrictions.orders_of[first.switch]
    )


def _judge_stillness(record: Record, first: Order, repeat: Order) -> None:
    """A repeat that acted would be answered after its move."""
    to = ENDS_UP.get(repeat.kind)
    others = (order for order in record.restrictions.orders_of[repeat.switch] if order.kind == repeat.kind)
    if to and first.ended < repeat.asked and not any(o.asked < repeat.ended and repeat.asked < o.ended for o in others):
        moves = (move for move in record.plant.moves_of[repeat.switch] if move.to == to and move.cause == "command")
        acted = any(repeat.asked < move.commanded and move.t < repeat.ended for move in moves)
        record.verdicts.case("Orders act once", not acted, repeat.ended, f"a repeated order moved {repeat.switch}")


def judge_shown_tags(record: Record) -> None:
    restrictions = record.restrictions
    for exchange in record.answers("switch"):
        name, sent, got = exchange["call"]["switch"], exchange["sent"], exchange["got"]
        tagged_here = {order.section for order in restrictions.orders_of[name] if order.kind == "tag"}
        sides = exchange["reply"]["sides"]
        for side in (side for side in sides if side["hot_line_tag"] or side["section"] in tagged_here):
            section = side["section"]
            if side["hot_line_tag"]:
                kept = restrictions.may_hang.touches((name, section), sent, got)
            else:
                kept = not any(start < sent and got < end for start, end in restrictions.hangs.of((name, section)))
            record.verdicts.case("Tags and automation", kept, got, f"{name} shows {section}'s tag wrongly")
