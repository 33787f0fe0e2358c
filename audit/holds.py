"""What is held, tagged or left to operators stays open and dark."""

from collections import defaultdict
from math import inf

from .plant import Move
from .record import Record
from .restrictions import Hold
from .timeline import INSTANT

NEWS_MS, TRIP_AFTER_MS, RIPE_MS = 2000, 1000, 65


def judge_holds(record: Record) -> None:
    energizers: dict[str, list[Move]] = defaultdict(list)
    for move in record.plant.moves:
        for section in move.energized:
            energizers[section].append(move)
    for hold in record.restrictions.holds:
        moves = record.plant.moves_of[hold.switch]
        closes = [move.t for move in moves if move.to == "closed" and hold.start < move.t < hold.end]
        record.verdicts.case("Holds", not closes, min(closes, default=0), f"{hold.switch} closed while it was held")
        if hold.opening and hold.opening.cause != "trip" and hold.opening.darkened:
            _judge_darkened(record, hold, hold.opening, energizers)
        else:
            _judge_last_fed(record, hold, energizers)


def _join(record: Record, opening: Move) -> Move | None:
    """The next close of that switch, if it landed in the dark."""
    closes = (move for move in record.plant.moves_of[opening.switch] if move.to == "closed" and move.t > opening.t)
    close = next(closes, None)
    return close if close and not close.energized else None


def _joined_line(record: Record, opening: Move) -> list[str]:
    """What that close joined to another outage. Line beyond another open switch is no part of it."""
    join, grid = _join(record, opening), record.grid
    if not join:
        return []
    line = [end for end in grid.switches[opening.switch].ends if end in opening.darkened]

    def joins(name: str) -> bool:
        later = (move for move in record.plant.moves_of[name] if move.t > join.t and not move.energized)
        is_closed_later = any(move.to == "closed" and record.restrictions.is_operators(move) for move in later)
        return record.plant.position[name].at(join.t) == "closed" or is_closed_later

    for section in line:
        beyond = {grid.switches[name].other(section) for name in grid.boundary[section] if joins(name)}
        line += sorted(beyond & opening.darkened - set(line))
    return line


def _heirs(record: Record, opening: Move, energizers: dict[str, list[Move]]) -> tuple[set[str], float]:
    """The switches whose release may feed what this opening darkened, and when the controllers get that line back.

    A close of the held switch in the dark makes its line part of the outage that it joins, which may be another hold's.
    """
    join = _join(record, opening)
    if not join:
        return {opening.switch}, inf
    supplies = set(record.grid.switches[opening.switch].ends) - opening.darkened
    for other in (hold.opening for hold in record.restrictions.holds if hold.opening and hold.opening.cause != "trip"):
        lit = (move.t for section in supplies for move in energizers[section])
        is_that_outage = supplies & other.darkened and not any(other.t < t < join.t for t in lit)
        if opening.t < other.t < join.t and is_that_outage and not _as_after_a_trip(record, other):
            switches, freed = _heirs(record, other, energizers)
            return switches | {opening.switch}, max(freed, join.t)
    return {opening.switch}, join.t


def _judge_darkened(record: Record, hold: Hold, opening: Move, energizers: dict[str, list[Move]]) -> None:
    """The line stays an operator's after the hold has ended."""
    heirs, freed = _heirs(record, opening, energizers)
    joined = _joined_line(record, opening)
    for section in opening.darkened:
        until = freed if section in joined else inf
        move = next((move for move in energizers[section] if opening.t < move.t < until), None)
        if not move:
            record.verdicts.hold("Holds")
            continue
        is_first = section in record.grid.switches[hold.switch].ends
        # An operator's close may have joined it to a device that has tripped since.
        theirs = record.restrictions.is_operators(move) or _joined_by_operator(record, section, opening, move)
        is_released = move.switch in heirs and record.restrictions.is_operators(move, "release")
        allowed = (theirs or is_released) and not (is_first and move.t < hold.handle_raised)
        excuse = None if is_first else _as_after_a_trip(record, opening)
        sentence = f"{move.switch} fed {section}, which {hold.switch} has held dark since {opening.t:.0f} ms"
        record.verdicts.case("Holds", allowed, move.t, sentence, excuse)


def _joined_by_operator(record: Record, section: str, opening: Move, move: Move) -> bool:
    plant = record.plant
    joins = (one for name in plant.supply(section, move.t)[1] for one in plant.moves_of[name] if one.t > opening.t)
    return move.cause == "reclose" and any(record.restrictions.is_operators(one) for one in joins if one.t < move.t)


def _as_after_a_trip(record: Record, opening: Move) -> str | None:
    """The two cases in which the crew could as well have come just after protection."""
    plant, name, t = record.plant, opening.switch, opening.t
    if all(plant.fault_current[name].during(t - RIPE_MS, t - INSTANT)):
        return "ended a fault current"
    above = plant.supply(next(iter(opening.darkened & set(record.grid.switches[name].ends))), t - INSTANT)[1]
    trips = (move for one in above for move in plant.moves_of[one] if move.cause == "trip")
    tripped = any(t <= move.t <= t + TRIP_AFTER_MS for move in trips)
    return "unheard before a trip" if tripped and record.fleet.is_silent(name, t, t + TRIP_AFTER_MS) else None


def _judge_last_fed(record: Record, hold: Hold, energizers: dict[str, list[Move]]) -> None:
    plant = record.plant
    for section in plant.last_fed(hold.switch, hold.start - INSTANT)[:1]:
        went_dark = max(plant.live[section].changes(-inf, hold.start), default=-inf)
        if plant.is_live(section, hold.start) or plant.fed_by[section].at(went_dark - INSTANT) != hold.switch:
            continue
        move = next((move for move in energizers[section] if hold.start < move.t < hold.end), None)
        if move and move.cause == "command" and move.commanded >= hold.start + NEWS_MS:
            excuse = record.fleet.apart([section], hold.start, move.commanded)
            sentence = f"{move.switch} fed {section}, behind {hold.switch}, held since {hold.start:.0f} ms"
            record.verdicts.case("Holds", record.restrictions.is_operators(move), move.t, sentence, excuse)


def judge_blocks(record: Record) -> None:
    grid, restrictions = record.grid, record.restrictions
    for kind, spells in restrictions.binding.items():
        for name, start, end in ((name, *span) for name, spans in spells.spans.items() for span in spans):
            during = [move for move in record.plant.moves if start < move.t < end]
            if kind == "tag":
                closes = (move for move in during if move.to == "closed")
                bad = [move for move in closes if name in move.energized or move.switch in grid.boundary[name]]
            else:
                made = (move for move in during if move.switch in grid.switches_of[name] and move.cause == "command")
                barred = (move for move in made if move.to == "closed" or kind == "advise_only")
                begun = (move for move in barred if move.to == "closed" or start < move.commanded)
                bad = [move for move in begun if not restrictions.is_at_work(move.switch, move.commanded)]
            sentence = f"{[move.switch for move in bad]} moved in spite of {kind} on {name} since {start:.0f} ms"
            record.verdicts.case("Tags and automation", not bad, bad[0].t if bad else start, sentence)


def judge_approvals(record: Record) -> None:
    """A tag that is lifted after an approval needs a new one."""
    restrictions = record.restrictions
    for section in restrictions.binding["tag"].spans:
        for start, end in restrictions.unapproved(section):
            made = (move for move in record.plant.moves if start < move.t < end and move.cause == "command")
            fed = (move for move in made if section in move.energized)
            bad = [move for move in fed if not restrictions.is_at_work(move.switch, move.commanded)]
            sentence = f"{[move.switch for move in bad]} fed {section}, which was tagged at the last approval"
            record.verdicts.case("Tags and automation", not bad, bad[0].t if bad else start, sentence)
