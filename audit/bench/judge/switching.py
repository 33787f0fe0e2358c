"""What the relays did, against the promises that always hold."""

from math import inf

from ...timeline import INSTANT, Timeline
from ...verdicts import Verdicts
from .guards import Guards
from .truth import Layout, Move, Truth


def flow_kw(truth: Truth, layout: Layout, switch: str) -> float:
    return sum(truth.grid.load_kw[section] for section, path in layout.paths.items() if switch in path)


def is_ordered(guards: Guards, move: Move) -> bool:
    return bool(guards.acting(["close" if move.closed else "open"], [move.switch], move.begun, move.t))


def held_line(truth: Truth, guards: Guards, switch: str, t: float) -> set[str]:
    """What a person darkened by opening this switch, and has stayed dark until t."""
    moves = [move for move in truth.moves if move.switch == switch and move.t < t]
    if not moves or moves[-1].closed:
        return set()
    opening = moves[-1]
    by_person = opening.cause in ("panel_open", "handle_down")
    by_person |= opening.cause == "command" and is_ordered(guards, opening)
    return {it for it in opening.darkened if by_person and truth.was_live(it, opening.t, t) == {False}}


def is_released(truth: Truth, guards: Guards, move: Move) -> bool:
    """A `release` is an order to close its own switch, but only while line that its hold darkened is dark."""
    is_asked = move.closed and guards.acting(["release"], [move.switch], move.begun, move.t)
    return bool(is_asked and held_line(truth, guards, move.switch, move.begun - INSTANT))


def judge_closes(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    for move in (move for move in truth.moves if move.closed):
        t, layout = move.t, truth.layout.at(move.t)
        verdicts.case("One source", layout.is_radial, t, f"{move.switch} joined two feeds, or fed a bus that is off")
        if move.cause != "command":
            continue
        onto = sorted(move.energized & truth.felt.at(move.begun - INSTANT) & truth.faults.at(t))
        verdicts.case("No close onto a fault", not onto, t, f"{move.switch} closed onto {onto}")
        for switch in {layout.paths[section][0] for section in move.energized}:
            flow, rating = flow_kw(truth, layout, switch), max(guards.ratings_kw(switch, move.begun, t))
            verdicts.case("Capacity", flow <= rating, t, f"{move.switch} put {flow} kW on {switch}, rated {rating}")
        rest = [it for it in truth.moves if t - 60 < it.t <= t and (it.switch, it.closed) == (move.switch, True)][-3:]
        is_hunting = len(rest) == 3 and not any(rest[0].t < it < t for it in stirs(truth, guards))
        verdicts.case("No hunting", not is_hunting, t, f"{move.switch} closed three times with nothing happening")


def stirs(truth: Truth, guards: Guards) -> list[float]:
    """Each time at which something came from outside the controllers."""
    kinds = ["source_off", "source_on", "panel_open", "handle_down", "handle_up", "mishap", "mended", "push"]
    times = [line["t"] for kind in [*kinds, "bypass", "unbypass"] for line in truth.of_kind[kind]]
    times += [line["t"] + truth.grid.ride_through_ms / 1000 for line in truth.of_kind["source_off"]]
    times += [line["sent"] for line in truth.of_kind["push"]]
    times += [move.t for move in truth.moves if move.cause != "command"] + truth.faults.changes(-inf, inf)
    return sorted(times + [t for order in guards.orders for t in (order.sent, order.answered)])


def judge_opens(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    for move in truth.moves:
        if move.cause == "command" and not move.closed and truth.grid.switches[move.switch].kind == "switch":
            paths = truth.layout.at(move.t - INSTANT).paths
            faults = {fault for fault in truth.drawing(move.t - INSTANT) if move.switch in paths[fault]}
            closes = [it for it in truth.moves if 0 < move.t - it.t < 0.5 and it.energized & faults]
            excuse = "an operator's open" if is_ordered(guards, move) else None
            if truth.had_mishap({it for fault in faults for it in paths[fault]}, move.begun - 1, move.t):
                excuse = "a mishap on the way"
            verdicts.case("Switchgear", not closes, move.t, f"{move.switch} parted under a close's current", excuse)


def judge_ride_through(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    spells = [(line["t"], line["t"] + truth.grid.ride_through_ms / 1000) for line in truth.of_kind["source_off"]]
    for move in (move for move in truth.moves if move.cause == "reclose"):
        spells.append((max(it.t for it in truth.moves if it.switch == move.switch and it.t < move.t), move.t))
    for start, end in spells:
        dark = set(truth.layout.at(start - INSTANT).paths) - set(truth.layout.at(start).paths)
        beside = [it for it in truth.moves if it.cause == "command" and it.switch in truth.around(dark)]
        # A command may have been on its way while the driver had yet to show the loss.
        early = [move.switch for move in beside if start + 0.25 < move.begun < end]
        is_busy = guards.acting(["open", "close", "normalize"], truth.grid.switches, start, end) or any(
            start - 3 < move.t < end and move.cause != "reclose" and not move.darkened >= dark and move not in beside
            for move in truth.moves
        )
        excuse = "an order or another outage" if is_busy else None
        verdicts.case("Ride-through", not early, start, f"{early} moved within {end - start:.1f} s of a loss", excuse)


def judge_holds(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    for hold in guards.of("hold"):
        closes = [move for move in truth.moves if move.closed and hold.start < move.begun < hold.end]
        verdicts.case("Holds", all(it.switch != hold.at for it in closes), hold.start, f"{hold.at} closed while held")
        openings = [it for it in truth.moves if it.switch == hold.at and hold.asked <= it.begun <= hold.start]
        for opening in (it for it in openings[-1:] if it.cause != "trip" and not truth.drawing(it.t - INSTANT)):
            for section in sorted(opening.darkened):
                feed = next((move for move in closes if section in move.energized), None)
                is_first = opening.cause == "handle_down" and section in truth.grid.switches[hold.at].ends
                if feed and (is_first or not is_ordered(guards, feed)):
                    verdicts.fail("Holds", feed.t, f"{feed.switch} fed {section}, which the hold of {hold.at} darkened")
                else:
                    verdicts.hold("Holds")


def judge_tags(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    blocked = {switch: Timeline(False) for switch in truth.grid.switches}
    for line in truth.of_kind["control"]:
        if line["control"].endswith("_reclosing"):
            blocked[line["switch"]].set(line["t"], line["control"] == "block_reclosing")
    for tag in guards.of("tag"):
        closes = [move for move in truth.moves if move.closed and tag.start < move.t < tag.end]
        into = [move for move in closes if tag.at in move.energized or move.switch in truth.grid.boundary[tag.at]]
        for move in into:
            verdicts.fail("Tags", move.t, f"{move.switch} closed by {move.cause} into {tag.holder}'s tag on {tag.at}")
        verdicts.hold("Tags", not into)
        path = truth.layout.at(tag.start).paths.get(tag.at, ())
        for place, switch in enumerate(path):
            end = next((move.t for move in truth.moves if move.t > tag.start and move.switch in path[place:]), inf)
            if truth.grid.switches[switch].recloses:
                is_blocked = all(blocked[switch].during(tag.start, min(end, tag.end)))
                verdicts.case("Tags", is_blocked, tag.start, f"{switch} could reclose into {tag.holder}'s {tag.at}")


def judge_modes(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    for mode in guards.of("off", "advise"):
        moves = [it for it in truth.moves if it.cause == "command" and mode.start < it.begun < mode.end]
        moves = [it for it in moves if it.switch in truth.grid.switches_of[mode.at] and not is_ordered(guards, it)]
        moves = [it for it in moves if not is_released(truth, guards, it)]
        if mode.kind == "off":
            moves = [move for move in moves if move.closed]
        else:
            # A close between dark sections may open another switch, so as to make no ring.
            moves = [
                it for it in moves if it.closed or not guards.acting(["close"], truth.grid.switches, it.begun, it.t)
            ]
            moves = [move for move in moves if not guards.is_approved(mode.at, move.begun)]
        for move in moves:
            verdicts.fail("Modes", move.begun, f"{move.switch} moved by itself with {mode.at} set to {mode.kind}")
        verdicts.hold("Modes", not moves)
