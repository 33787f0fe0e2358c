"""Orders are answered in time and truly, are done when they are safe, and act once."""

from collections import defaultdict

from .orders import ENDS_UP, TIMED_OUT, Order, remembered
from .record import Record

ORDER_MS = 5000


def judge_orders(record: Record) -> None:
    fleet, verdicts = record.fleet, record.verdicts
    for order in (order for order in record.orders if order.kind != "hand_open"):
        due, what = order.asked + ORDER_MS, f"{order.kind} at {order.switch}, asked at {order.asked:.0f} ms,"
        if order.outcome not in ("done", "refused") or order.ended > due:
            excuse = "controller not up" if fleet.down.touches(order.switch, order.asked, due) else None
            excuse = "run ended" if due > record.end else excuse
            late = _ended_at_last(record, order)
            verdicts.case("Operator", False, due, f"{what} had no answer", excuse, late)
        elif order.outcome == "refused":
            sentence = f"{what} was safe and was refused: {order.detail}"
            kept = not _had_to_be_done(record, order)
            verdicts.case("Operator", kept, order.ended, sentence, late=order.reason == TIMED_OUT)
        else:
            verdicts.hold("Operator")
        if order.outcome == "done":
            verdicts.case("True answers", _was_done(record, order), order.ended, f"{what} was falsely called done")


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
        and order.asked + ORDER_MS < traced.ended <= record.end
        for traced in record.traced_orders
    )


def _was_done(record: Record, order: Order) -> bool:
    if order.kind == "normalize":
        wanted = {name: record.grid.switches[name].normal for name in record.grid.switches_of[order.switch]}
    else:
        wanted = {order.switch: ENDS_UP[order.kind]} if order.kind in ENDS_UP else {}
    since = min(order.asked, order.first_asked)
    return all(to in record.plant.position[name].during(since, order.ended) for name, to in wanted.items())


def _had_to_be_done(record: Record, order: Order) -> bool:
    plant, start, end = record.plant, order.asked, order.ended
    way = set(record.grid.switches[order.switch].ends)
    if order.kind == "close":
        layouts = [start, *(move.t for move in plant.moves if start < move.t <= end)]
        ways = [_way_of_safe_close(record, order.switch, t) for t in layouts]
        others = record.restrictions.orders_of[order.switch]
        if not all(ways) or any(other.kind == "hand_open" and start < other.asked <= end for other in others):
            return False
        way = way.union(*ways)
    elif order.kind == "tag":
        above = plant.supply(order.section, start)[0]
        way = way.union(above if plant.is_live(order.section, start) else plant.dark_area(order.section, start))
    elif order.kind.startswith("automation"):
        way = way.union(record.grid.sections_of[order.switch])
    elif order.kind == "normalize":
        if not _can_be_normal(record, order.switch, start, end):
            return False
        way = way.union(*(record.grid.switches[name].ends for name in record.grid.switches_of[order.switch]))
    stuck = record.fleet.jammed.touches(order.switch, start, end)
    stuck = stuck or True in plant.fault_current[order.switch].during(start, end)
    return not stuck and not record.fleet.apart(way, start, end)


def _can_be_normal(record: Record, breaker: str, start: float, end: float) -> bool:
    plant, grid, restrictions = record.plant, record.grid, record.restrictions
    sections, switches, source = grid.sections_of[breaker], grid.switches_of[breaker], plant.source_of(breaker)
    beyond = {end for name in switches for end in grid.switches[name].ends} - {source, *sections}
    more_kw = sum(grid.load_kw[section] for section in sections) - min(plant.flow_kw[breaker].during(start, end))
    return not (
        plant.faulted.touches_any(sections, start, end)
        or restrictions.may_be_held.touches_any(switches, start, end)
        or restrictions.may_be_barred.touches_any(sections, start, end)
        or record.fleet.jammed.touches_any(switches, start, end)
        or any(switches.intersection(plant.fed_by[section].during(start, end)) for section in beyond)
        or max(plant.source_kw[source].during(start, end)) + more_kw > grid.capacity_kw[source]
    )


def _way_of_safe_close(record: Record, name: str, t: float) -> list[str]:
    """The island and its new supply, or nothing if the close would not be plainly safe."""
    plant, grid, restrictions = record.plant, record.grid, record.restrictions
    dark, live = sorted(grid.switches[name].ends, key=lambda end: plant.is_live(end, t))
    if plant.is_live(dark, t) or not plant.is_live(live, t):
        return []
    feeds = [(dark, name)]
    for section, via in feeds:
        for other in grid.boundary[section]:
            if other != via and plant.position[other].at(t) == "closed":
                feeds.append((grid.switches[other].other(section), other))
        if len(feeds) > len(grid.load_kw):
            return []
    below_kw: dict[str, float] = {}
    for section, via in reversed(feeds):
        flow_kw, above = below_kw.get(section, 0) + grid.load_kw[section], grid.switches[via].other(section)
        below_kw[above] = below_kw.get(above, 0) + flow_kw
        if flow_kw > grid.switches[via].rating_kw:
            return []
    island = [section for section, _ in feeds]
    way = island + plant.supply(live, t)[0]
    forbidden = (
        plant.faulted.touches_any(way, t, t)
        or restrictions.may_be_tagged.touches_any([*island, live], t, t)
        or restrictions.locked_out.touches_any(island, t, t)
    )
    return [] if forbidden or not plant.has_room(live, below_kw[live], t) else way


def judge_turns(record: Record) -> None:
    earlier: dict[str, list[Order]] = defaultdict(list)
    for order in (order for order in record.traced_orders if order.kind != "hand_open"):
        if order.outcome == "done":
            passed = [other.kind for other in earlier[order.switch] if other.ended > order.ended]
            sentence = f"{order.switch} served {order.kind} while {passed} waited"
            record.verdicts.case("Orders in turn", not passed, order.ended, sentence)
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
            verdicts.case("Orders act once", same, repeat.ended, sentence)
            _judge_stillness(record, first, repeat)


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
