"""What controllers show of the layout: to the audit's clients, and by their own account in the trace."""

from collections import defaultdict
from collections.abc import Iterator
from functools import lru_cache
from math import inf

from .record import Record
from .timeline import Json, Span, Timeline, without

AGREE_MS, OWN_SWITCH_MS = 2000, 500
# A controller may write its trace record a moment after it has answered.
TRACE_LAG_MS = 250
# The version that a view had at time 0 is not in the trace.
AT_START = -1

Entry = tuple[str, int]


class Views(dict[tuple[str, str], Timeline[Entry | None]]):
    """What each viewer showed of each switch."""

    def __init__(self, record: Record) -> None:
        self._record = record
        self._reached = lru_cache(maxsize=100_000)(self._search)

    def _search(self, name: str, among: frozenset[str], start: float, end: float) -> set[str]:
        def knows(controller: str, t: float) -> bool:
            if (controller, name) not in self:
                return True
            entry = self[controller, name].at(t)
            return entry is not None and entry[0] == self._record.plant.position[name].at(start)

        return self._record.fleet.reached(name, among, start, end, knows)

    def excuse(self, viewer: str, name: str, start: float, end: float) -> str | None:
        """Why the viewer need not have heard of that switch in this time."""
        fleet, grid = self._record.fleet, self._record.grid
        if fleet.down.touches_any((viewer, name), start, end):
            return "not connected"
        if viewer not in self._reached(name, grid.domain(viewer) & grid.domain(name), start, end):
            return "not connected"
        # Durable forbids telling of a move before it is synced.
        return "owner's disk is bad" if fleet.disk_bad.touches(name, start, end) else None


def traced_views(record: Record) -> Views:
    grid, views = record.grid, Views(record)

    def show(viewer: str, name: str, t: float, entry: Entry | None) -> None:
        if (viewer, name) not in views:
            views[viewer, name] = Timeline((grid.switches[name].normal, AT_START))
        views[viewer, name].set(t, entry)

    for line in record.trace:
        if line["ev"] == "view":
            show(line["by"], line["switch"], line["t"], (line["position"], line["version"]))
        elif line["ev"] == "unsure":
            show(line["by"], line["switch"], line["t"], None)
        elif line["ev"] == "event" and line["do"] == "kill":
            for name in grid.domain(line["switch"]):
                show(line["switch"], name, line["t"], None)
    for name in {move.switch for move in record.plant.moves}:
        for viewer in grid.domain(name):
            if (viewer, name) not in views and name in grid.domain(viewer):
                views[viewer, name] = Timeline((grid.switches[name].normal, AT_START))
    return views


def _rows(record: Record) -> Iterator[tuple[Json, list[Json]]]:
    """Each answer that shows switches' positions, in order of asking."""
    for exchange in (one for one in record.calls if one["reply"]):
        if exchange["call"]["ask"] == "view":
            yield exchange, exchange["reply"]["switches"]
        elif exchange["call"]["ask"] == "switch":
            yield exchange, [exchange["reply"]]


def judge_versions(record: Record, views: Views) -> None:
    verdicts = record.verdicts
    meanings: dict[tuple[str, int], str] = {}

    def fix_meaning(name: str, position: str, version: int, t: float) -> None:
        if meanings.setdefault((name, version), position) != position:
            verdicts.fail("Versions", t, f"version {version} of {name} stands for both positions")

    for (viewer, name), shown in views.items():
        highest = AT_START
        for t, entry in zip(shown.times[1:], shown.values[1:], strict=True):
            if entry:
                fix_meaning(name, *entry, t)
                verdicts.case("Versions", entry[1] >= highest, t, f"{viewer} traced {name} going back from {highest}")
                highest = max(highest, entry[1])
    first_told: dict[tuple[str, str], dict[int, float]] = defaultdict(dict)
    for exchange, rows in _rows(record):
        viewer, sent, got = exchange["call"]["switch"], exchange["sent"], exchange["got"]
        for name, position, version in ((row["switch"], row["position"], row["version"]) for row in rows):
            if version is None:
                continue
            fix_meaning(name, position, version, got)
            told = first_told[viewer, name]
            if any(earlier > version and when < sent for earlier, when in told.items()):
                verdicts.fail("Versions", got, f"{viewer} told a client {name} is {version}, after {max(told)}")
            else:
                verdicts.hold("Versions")
            told[version] = min(got, told.get(version, inf))
    for exchange in record.answers("log"):
        for row in exchange["reply"]["operations"]:
            fix_meaning(exchange["call"]["switch"], row["position"], row["version"], exchange["got"])


def _wrong_spans(truth: Timeline[str], shown: Timeline[Entry | None], born: dict[int, float] | None) -> Iterator[Span]:
    """When a view was wrong. Each move of the switch starts a new span.

    Given when each version was first shown, "unknown" is wrong too, and so is a view from before the move.
    """
    for start, end, position in truth.pieces():
        since = None
        for t, entry in zip([start, *shown.changes(start, end)], shown.during(start, end), strict=True):
            wrong = entry is not None and entry[0] != position
            if born is not None:
                wrong = wrong or entry is None or born[entry[1]] < start
            if wrong and since is None:
                since = t
            elif not wrong and since is not None:
                yield since, t
                since = None
        if since is not None:
            yield since, end


def judge_traced_agreement(record: Record, views: Views) -> None:
    fleet, verdicts = record.fleet, record.verdicts
    born: dict[str, dict[int, float]] = defaultdict(dict)
    for (_, name), shown in views.items():
        for t, entry in zip(shown.times, shown.values, strict=True):
            if entry:
                born[name][entry[1]] = min(t, born[name].get(entry[1], inf))
    for (viewer, name), shown in views.items():
        truth = record.plant.position[name]
        for start, end in _wrong_spans(truth, shown, born[name]):
            end = min(end, record.end)
            if end - start <= AGREE_MS:
                verdicts.hold("Agree")
                continue
            healed = (t for t in fleet.recoveries(record.grid.domain(viewer)) if start < t < end - AGREE_MS)
            owed = next((t for t in (start, *healed) if not views.excuse(viewer, name, t, t + AGREE_MS)), None)
            if owed is None:
                verdicts.excuse("Agree", str(views.excuse(viewer, name, start, start + AGREE_MS)))
            else:
                sentence = f"{viewer} lacked {name} from {start:.0f} to {end:.0f} ms"
                verdicts.fail("Agree", owed + AGREE_MS, sentence, late=end < record.end)
        for span in _wrong_spans(truth, shown, None) if viewer == name else ():
            for start, end in without(span, fleet.down.of(name)):
                kept = min(end, record.end) - start <= OWN_SWITCH_MS
                verdicts.case("Own switch", kept, start, f"{name} traced a wrong position until {end:.0f} ms")


def _caught_up(record: Record, views: Views, viewer: str, name: str, asked: float) -> bool:
    """Whether the trace shows the news arriving after the question, so that the answer was only behind."""
    shown, truth = views.get((viewer, name), Timeline[Entry | None](None)), record.plant.position[name]
    return any((entry := shown.at(t)) and entry[0] == truth.at(t) for t in shown.changes(asked - TRACE_LAG_MS, inf))


def judge_answers(record: Record, views: Views) -> None:
    grid, verdicts = record.grid, record.verdicts
    for exchange, rows in _rows(record):
        viewer, sent, got = exchange["call"]["switch"], exchange["sent"], exchange["got"]
        if exchange["call"]["ask"] == "view":
            kept = {row["switch"] for row in rows} == grid.domain(viewer) - record.bypassed
            verdicts.case("Domain only", kept, got, f"{viewer}'s view is not of its domain")
        for row in rows:
            name, position = row["switch"], row["position"]
            truth = record.plant.position[name]
            if name == viewer and position and not record.fleet.down.touches(name, got, got):
                kept = position in truth.during(sent - OWN_SWITCH_MS, got)
                verdicts.case("Own switch", kept, got, f"{name} told a client that it is {position}")
            if position in truth.during(sent - AGREE_MS, got):
                verdicts.hold("Agree")
            elif truth.changes(sent - AGREE_MS, got):
                verdicts.excuse("Agree", "unknown while moving")
            else:
                excuse = views.excuse(viewer, name, sent - AGREE_MS, got)
                sentence = f"{viewer} told a client that {name} is {position}"
                verdicts.case("Agree", False, got, sentence, excuse, _caught_up(record, views, viewer, name, sent))
            if position and (viewer, name) in views:
                traced = views[viewer, name].during(sent - TRACE_LAG_MS, got + TRACE_LAG_MS)
                kept = (position, row["version"]) in traced or (position, AT_START) in traced
                verdicts.case("True answers", kept, got, f"{viewer} told a client of {name} what its trace doesn't say")


def judge_agreement_answers(record: Record, views: Views) -> None:
    for exchange in record.answers("agree"):
        since, got = exchange["sent"] - AGREE_MS, exchange["got"]
        for difference in exchange["reply"]["differences"]:
            name, viewer = difference["switch"], difference["by"]
            moving = record.plant.position[name].changes(since, got)
            # A difference may also be a version that its owner made at a restart.
            excuse = "moving" if moving else views.excuse(viewer, name, since, got)
            late = _caught_up(record, views, viewer, name, exchange["sent"])
            record.verdicts.case("Agree", False, got, f"`agree` has {viewer} behind on {name}", excuse, late)
        record.verdicts.hold("Agree", exchange["reply"]["agrees"])


def judge_topologies(record: Record) -> None:
    """A breaker's picture of its own tree, once its domain is still and known."""
    plant = record.plant
    for exchange in record.answers("topology"):
        breaker, reply, got = exchange["call"]["switch"], exchange["reply"], exchange["got"]
        domain = record.grid.domain(breaker)
        tree = {
            section: via
            for section in {end for name in domain for end in record.grid.switches[name].ends} & plant.fed_by.keys()
            if (via := plant.fed_by[section].at(got)) and domain.issuperset(way := plant.supply(section, got)[1])
            if way[-1] == breaker
        }
        feeders = (feeder for feeder in reply["feeders"] if feeder["breaker"] == breaker)
        drawn = {fed["section"]: fed["through"] for feeder in feeders for fed in feeder["sections"]}
        # A section beyond the domain's edge may be left out.
        inside = {section for section in tree if record.grid.feeder_of[section] in domain}
        # A merged section has the name of one of its parts.
        for part in (end for name in record.bypassed for end in record.grid.switches[name].ends):
            inside.discard(part)
            drawn.pop(part, None)
        kept = drawn.items() <= tree.items() and inside <= drawn.keys()
        moving = any(plant.position[name].changes(exchange["sent"] - AGREE_MS, got) for name in domain)
        excuse = "moving or unknown" if moving or reply["unknown"] else None
        record.verdicts.case("True answers", kept, got, f"`topology {breaker}` is not the plant's tree", excuse)
