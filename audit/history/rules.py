"""Judges a round's record: what the clients were told, against what the plant did. It shares no code with Larkspur.

Each `judge_*` method gives its cases to `case`, which counts them under a promise's id as held, excused or broken.
"""

import json
import re
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path
from types import SimpleNamespace

from world import NEVER, UNKNOWN, Grid, World, read_lines

SLACK = 40  # between a client's clock and the trace's
LAUNCH = 400  # what starting `ask` may add to an order's time
TRACE_NAME = {"automation on": "automation_on", "automation off": "automation_off", "automation advise": "advise_only"}
MODES = ("automation on", "automation off", "automation advise")
ABOUT_SECTION = ("tag", "untag", "repaired")
DOWN, CUT, DISK = ("kill", "pause"), ("cut", "lost"), ("slow", "full")
SENSORS = ("blind", "dead_voltage_sensor")
REASONS = {"no_path", "no_capacity", "low_voltage", "unreachable", "switch_failed", "held_open", "unsafe", "busy"}
DEADLINES = {"B6 D5", "B8 D6", "B9 D7", "B10 D2", "B10 D3", "H9", "H12", "H13", "L4", "L4 L9", "O1", "O2"}
THROUGH_BYPASS = {"B1 S1", "B3 L1", "B4 L2", "B5 L3", "B7 S6", "S3", "S9", "S10", "H2", "H8", "L5"}
PROMISES = {
    "B1 S1": "one source for each island",
    "B2 S2": "no close into a located section",
    "B3 L1": "logged before it is told",
    "B4 L2": "own position is true",
    "B5 L3": "versions never fall",
    "B6 D5": "views and `agree` within 2 s",
    "B7 S6": "capacity",
    "B8 D6": "Restore",
    "B9 D7": "Refuse, in the trace and in `why`",
    "B10 D2": "Locate",
    "B10 D3": "Isolate",
    "S3": "no close onto a fault that drew current",
    "S4": "located is faulted",
    "S5": "cleared is repaired",
    "S9": "no opening under fault current",
    "S10": "no hunting",
    "S11": "ride-through",
    "H1": "a hold stands",
    "H2": "what it darkened stays dark",
    "H4": "no order ends a later hold",
    "H6": "the handle",
    "H5": "a hold that darkened nothing",
    "H7": "a tag stands, and stops closes",
    "H8": "automation off",
    "H9": "a repair report acts",
    "H10": "release, and a refused close",
    "H11": "advise only",
    "H12": "approve restores",
    "H13": "an unconfirmed tag or mode stays, and spreads",
    "H14": "untag lifts that holder's tag, and says whose remain",
    "H15": "`--all`",
    "H16": "holds, tags and settings outlast a kill",
    "H17": "a section waits for a `close` only after an operator's close",
    "H19": "a tag outlasts another holder's untag",
    "H20": "a tag loses its names only with a disk",
    "H21": "`tags` is true",
    "H22": "a release closes its switch if its hold's line is dark",
    "H23": "what a hold darkened waits for an order after the hold too",
    "A1": "`status` is true, and in time",
    "A2": "alarms: source off, and no false parallel or loop",
    "A3": "`watch` raises and ends only what is so",
    "A4": "`watch` tells of each lasting change",
    "A6": "`events` has true moves, times and answers",
    "A7": "`events` lacks nothing, or names the gap",
    "A8": "`report` has the true outages, or names a gap",
    "O3 O5": "a lift that is done stays done",
    "O5 A1": "what is done shows at once",
    "D9": "`unreachable` is true",
    "D10": "`held_open` is true, and given",
    "D11": "a shortfall's figure",
    "D12": "`busy` is true",
    "D13": "other reasons are true",
    "O1": "answered in time",
    "O2": "a safe order is done",
    "O3": "done was done, refused was not",
    "O4": "a refusal drops no load",
    "O5": "done is on the disk",
    "O6": "a repeat acts once",
    "O7": "`busy` had a queue",
    "O9": "a refusal has a reason, and an unknown outcome a cause",
    "O10": "normalize",
    "O12": "exit status",
    "O14": "`switch`, `why`, `topology` and `agree` are true",
    "O15": "SILENT is true",
    "O16": "the log's reasons and givers",
    "L4": "ready in 5 s",
    "L4 L9": "the same on an old, empty or corrupt disk",
    "L5": "one version, one position",
    "G2 G5": "a valid SCADA point is true",
    "P13": "a push leaves only troubled controllers behind",
    "L10": "nothing synced on a full disk",
}


def read_round(folder):
    grid, scenario = (json.loads(Path(folder, name).read_text()) for name in ("grid.json", "scenario.json"))
    return Grid(grid), scenario, read_lines(Path(folder, "trace.jsonl")), read_lines(Path(folder, "history.jsonl"))


def on_trace_clock(stamp, call):
    return datetime.fromisoformat(stamp).timestamp() * 1e3 - call["epoch"]


class Judge:
    def __init__(self, grid, scenario, trace, calls):
        self.grid, self.world, self.calls = grid, World(grid, trace), calls
        self.island_ms = 2000 * bool(grid.generation)
        self.counts, self.breaks = defaultdict(Counter), []
        self.answers, self.bound, self.left_to_order = defaultdict(list), defaultdict(list), defaultdict(list)
        for call in calls:
            if call["reply"] and "id" not in call:
                self.answers[call["verb"]].append(call)
                self.answers[call["verb"], call["target"]].append(call)
        self.gather_orders(scenario)
        for name in sorted(dir(self)):
            if name.startswith("judge_"):
                getattr(self, name)()

    @classmethod
    def of_folder(cls, folder):
        return cls(*read_round(folder))

    def case(self, promise, held, t, words, excuse=None):
        """An excuse counts only for a case that would otherwise be broken."""
        excuse = excuse or (self.world.fell_behind and promise in DEADLINES)
        # The rules know of no merged sections.
        excuse = excuse or (self.world.records["manual"] and promise not in THROUGH_BYPASS)
        self.counts[promise]["held" if held else "excused" if excuse else "broken"] += 1
        if not held and not excuse:
            self.breaks.append((promise, t, words))

    # Orders, with their repeats.

    def gather_orders(self, scenario):
        """An order lasts from its first call to its first answer. A repeat that a controller may have forgotten may
        act again, and its answer may be the old one."""
        world, self.orders, self.repeats, self.given, latest = self.world, [], [], defaultdict(list), {}
        for call in (call for call in self.calls if "id" in call):
            order, reports = latest.get(call["id"]), (call["reply"] or {}).get("orders")
            if order:
                forgot = any(
                    world.lost_disk(it, order.sent, call["got"]) or self.is_long_ago(order, it) for it in order.places
                )
                if order.reports is not None and not forgot:
                    self.repeats.append((order, call))
                    continue
            if not order or order.reports is not None:
                places = (
                    [call["at"]]
                    if call["at"]
                    else self.grid.around[call["target"]]
                    if call["verb"] in ABOUT_SECTION
                    else [call["target"]]
                )
                order = latest[call["id"]] = SimpleNamespace(
                    **call,
                    places=places,
                    reports=None,
                    is_repeat=bool(order),
                    tries=0,
                    outcome=None,
                    reason=None,
                    detail="",
                    by=None,
                )
                self.orders.append(order)
                self.given[order.verb, order.target].append(order)
            order.tries, order.reports, order.got = (
                order.tries + 1,
                reports,
                call["got"] + (14000 if reports is None else 0),
            )
            order.text = f"`{order.verb} {order.target}` (id {order.id}, {order.sent:.0f} to {order.got:.0f} ms)"
            if reports is not None and not order.is_repeat:
                worst = next(
                    (it for it in reports if it["outcome"] != "done"), reports[0] if reports else {"outcome": "done"}
                )
                # An unknown outcome that gives a reason must have a true one, as a refusal must.
                order.outcome, order.reason, order.detail, order.by = (
                    "refused" if worst.get("reason") else worst["outcome"],
                    worst.get("reason"),
                    worst.get("detail") or "",
                    worst.get("by"),
                )
        # The crew that raises a handle gives its order through the lab, which doesn't say how it ended.
        for event in (it for it in scenario["events"] if it["do"] in ("close", "release")):
            verb, switch, t = event["do"], event["switch"], event["at_ms"]
            order = SimpleNamespace(
                verb=verb,
                target=switch,
                id=None,
                sent=t - SLACK,
                got=t + 10000,
                places=[switch],
                outcome=None,
                text=f"the crew's `{verb} {switch}`",
            )
            self.orders.append(order)
            self.given[verb, switch].append(order)
        # With `--all`, each breaker gets an order. judge_everywhere judges the answer.
        for call in (call for call in self.calls if call["target"] == "--all"):
            for breaker in self.grid.breakers:
                late = 14000 * bool(world.troubled([breaker], call["sent"], call["got"], "pause", *DISK))
                order = SimpleNamespace(
                    verb=call["verb"],
                    target=breaker,
                    id=None,
                    sent=call["sent"],
                    got=call["got"] + late,
                    places=[breaker],
                    outcome=None,
                    detail="",
                    text=f"`{call['verb']} --all` at {call['sent']:.0f}",
                )
                self.orders.append(order)
                self.given[order.verb, breaker].append(order)
        for order, call in self.repeats:
            self.check_repeat(order, call)

    def is_long_ago(self, order, switch):
        return sum(switch in later.places for later in self.orders if later.got >= order.sent) >= 250

    def check_repeat(self, order, call):
        world, text = self.world, f"the repeat at {call['sent']:.0f} of {order.text}"
        others = self.pending(order.target, [order.verb], call["sent"], call["got"])
        taken = [
            it
            for place in order.places
            for it in world.records["event", place]
            if it["do"] == TRACE_NAME.get(order.verb, order.verb)
            and it.get("section", order.target) == order.target
            and call["sent"] <= it["t"] <= call["got"]
        ]
        # A member with nothing to lift is not waited for, so its slow disk may still have held the first try.
        taken = [
            it
            for it in taken
            if it["t"] > order.got + 5000 or not world.troubled([it["switch"]], order.sent - 1500, order.got, "slow")
        ]
        reports = (call["reply"] or {}).get("orders", [])
        first = {it["by"]: it for it in order.reports}
        # Where a controller that took it is silent, those that were told of it answer.
        reports = [it for it in reports if it["by"] in first]
        if taken and not others:
            self.case("O6", False, call["sent"], f"{text} acted again, at {taken[0]['switch']}")
            again = SimpleNamespace(**{**vars(order), "sent": call["sent"], "got": call["got"], "outcome": None})
            self.given[order.verb, order.target].append(again)
            return
        for report in reports:
            was = first[report["by"]]
            is_unknown = report["outcome"] == "interrupted" and report["reason"] in (None, "unreachable")
            restarted = is_unknown and world.troubled([report["by"]], order.sent, call["got"], "kill")
            # A protection that another order has ended is no longer called done.
            other_verbs = {verb for verb, _ in self.given} - {order.verb}
            is_ended = (
                was["outcome"] == "done"
                and report["reason"] == "unreachable"
                and "another has been given since to end it" in (report.get("detail") or "")
                and bool(self.pending(order.target, other_verbs, order.sent, call["got"]))
            )
            self.case(
                "O6",
                is_ended or (report["outcome"], report["reason"]) == (was["outcome"], was["reason"]),
                call["sent"],
                f"{text} got {report}, after {was}",
                restarted,
            )

    def pending(self, target, verbs, a, b, but=None):
        """The orders of these kinds that may have acted between a and b."""
        return [
            it
            for verb in verbs
            for it in self.given.get((verb, target), ())
            if it is not but and it.sent <= b and it.got >= a - SLACK
        ]

    def stands_until(self, order, enders):
        """When the first order was sent that may have ended this one."""
        return min((it.sent for it in self.pending(order.target, enders, order.sent, NEVER, order)), default=NEVER)

    def done(self, *verbs):
        return [order for order in self.orders if order.verb in verbs and order.outcome == "done"]

    def is_ordered(self, move):
        verb = "close" if move["to"] == "closed" else "open"
        return bool(self.pending(move["switch"], [verb], move["commanded"], move["commanded"] + SLACK))

    def held_line(self, switch, t):
        """What a person darkened by opening this switch, and has stayed dark until t."""
        world = self.world
        opened = world.closed[switch].since(t)
        return {
            section
            for move in world.moves_between(opened, opened)
            if (move["switch"], move["to"]) == (switch, "open")
            and (move["cause"] in ("hand", "other") or move["cause"] == "command" and self.is_ordered(move))
            for section in move["darkened"]
            if world.live[section].always(opened, t, False)
        }

    def is_released(self, move):
        """A `release` is an order to close its own switch, but only while line that its hold darkened is dark."""
        switch, t = move["switch"], move["commanded"]
        releases = self.pending(switch, ["release"], t, t + SLACK) if move["to"] == "closed" else []
        is_held = any(self.world.latch[switch, "hold"].ever(it.sent, t) for it in releases)
        return is_held and bool(self.held_line(switch, t))

    def is_operators(self, move):
        """A release overrules no other hold, so the rules for those ask `is_ordered`."""
        return self.is_ordered(move) or self.is_released(move)

    def would_close(self, order):
        return order.verb == "close" or order.verb == "release" and bool(self.held_line(order.target, order.sent))

    def closes_asked(self, switch, a, b):
        """The orders that may have been closing it between a and b."""
        releases = self.pending(switch, ["release"], a, b)
        is_closing = lambda it: self.held_line(switch, it.sent) or self.held_line(switch, min(b, it.got))
        return self.pending(switch, ["close"], a, b) + list(filter(is_closing, releases))

    def is_normalizing(self, move):
        """A `normalize` of either of a tie's feeders is authority enough for it to open."""
        switch, t = move["switch"], move["commanded"]
        return (
            move["to"] == "open"
            and switch in self.grid.ties
            and any(self.pending(it, ["normalize"], t - 1000, t) for it in self.grid.feeders[switch])
        )

    def opens_ring(self, move):
        """An operator's close between dark sections may have another switch of the ring open first."""
        t, domain = move["commanded"], self.grid.domain(move["switch"])
        is_dark = not any(self.world.live[end].at(t) for end in self.grid.ends[move["switch"]])
        return move["to"] == "open" and is_dark and any(self.closes_asked(it, t, t) for it in domain)

    def commands(self, to=None):
        return [move for move in self.world.moves if move["cause"] == "command" and to in (None, move["to"])]

    def other_orders(
        self, order, a, b, verbs=("open", "close", "release", "normalize", "tag", "untag", "approve", *MODES)
    ):
        domain = self.grid.domain(order.target)
        return any(
            it is not order and it.verb in verbs and it.sent <= b and it.got >= a and it.places[0] in domain
            for it in self.orders
        )

    def judge_answers(self):
        world = self.world
        for call in self.calls:
            reply = call["reply"]
            expected = 2 if reply is None else 0 if reply.get("done", reply.get("agrees", not reply.get("gaps"))) else 1
            expected = call["exit"] if reply and call["verb"] == "topology" and call["exit"] < 2 else expected
            self.case("O12", call["exit"] == expected, call["sent"], f"exit {call['exit']} for {call}")
            if reply is None and call["target"] in (None, "--all"):
                self.case("O12", False, call["sent"], f"`{call['verb']}` got no answer: {call['error']}")
            elif reply is None:
                places = [call["at"]] if call.get("at") else self.grid.around.get(call["target"]) or [call["target"]]
                words = f"`{call['verb']} {call['target']}` got no answer: {call['error']}"
                self.case(
                    "O1" if "id" in call else "O14",
                    False,
                    call["sent"],
                    words,
                    world.troubled(places, call["sent"], call["got"], *DOWN, *DISK),
                )
        for order in (order for order in self.orders if order.outcome):
            takers = [it["by"] for it in order.reports]
            limit = (30000 if order.verb in ("normalize", "approve") else 5000) + LAUNCH
            trouble = world.troubled(
                takers if order.verb in ("tag", "repaired") else order.places, order.sent, order.got, *DOWN, *DISK
            )
            is_overtime = order.got - order.sent < 8500 + LAUNCH and any(
                self.closes_asked(it, order.sent, order.got) for it in takers
            )
            self.case(
                "O1",
                order.got - order.sent <= limit,
                order.sent,
                f"{order.text} took too long: {order.outcome}. {order.detail}",
                trouble or is_overtime or order.tries > 1,
            )
            if order.outcome == "interrupted":
                self.case(
                    "O9",
                    world.troubled([order.by], order.sent, order.got, *DOWN),
                    order.sent,
                    f"{order.text} was interrupted with no restart or freeze: {order.detail}",
                )
            elif order.outcome == "refused":
                self.case(
                    "O9",
                    order.reason in REASONS and order.detail.endswith("."),
                    order.sent,
                    f"{order.text} has no reason",
                )
                self.check_reason(order.by, order.reason, order.detail, order.sent, order.got, order.text, order)

    def judge_true_answers(self):
        world = self.world
        for order in self.orders:
            a, b, switch = order.sent, order.got + SLACK, order.target
            is_known = (
                order.outcome == "refused" and "Outcome unknown" not in order.detail and "restarted" not in order.detail
            )
            if order.outcome == "done" and order.verb == "open":
                self.case(
                    "O3",
                    world.closed[switch].ever(a, b, False) and world.latch[switch, "hold"].ever(a, b),
                    a,
                    f"{order.text} is done, but it was not open and held",
                )
            elif order.outcome == "done" and order.verb == "close":
                self.case("O3", world.closed[switch].ever(a, b), a, f"{order.text} is done, but it was open throughout")
            elif order.outcome == "done" and order.verb == "release":
                excuse = self.pending(switch, ["open"], a, b) or any(
                    it["do"] in ("trip", "hand_open") and a <= it["t"] <= b for it in world.records["event", switch]
                )
                self.case(
                    "H10",
                    world.latch[switch, "hold"].ever(a, b, False),
                    a,
                    f"{order.text} is done, but the hold stayed",
                    excuse,
                )
                self.check_release(order)
            elif order.outcome == "done" and order.verb == "normalize":
                members = self.grid.members[switch]
                times = [a, b] + [move["t"] for move in world.moves_between(a, b, members)]
                is_normal = any(
                    all(world.closed[it].at(t) == (it not in self.grid.ties) for it in members) for t in times
                )
                self.case(
                    "O10",
                    is_normal,
                    a,
                    f"{order.text} is done, but the feeder was never normal",
                    self.other_orders(order, a, b, ("open", "close")) or world.faults_near(switch, a, b),
                )
            elif is_known and order.verb == "normalize":
                members = self.grid.members[switch]
                is_normal = all(
                    world.closed[it].always(order.got - 2500, b, it not in self.grid.ties) for it in members
                )
                self.case(
                    "O10",
                    not is_normal,
                    a,
                    f"{order.text} is refused, and the feeder is normal: {order.detail}",
                    world.faults_near(switch, a, b) or order.reason == "busy" or world.troubled(members, a, b),
                )
            if is_known and order.verb in ("open", "close", "release"):
                logged = [
                    row
                    for call in self.answers["log", switch]
                    for row in call["reply"]["operations"]
                    if row["order"] == order.id
                ]
                self.case(
                    "O3",
                    not logged,
                    a,
                    f"{order.text} is refused, but the log says that it was carried out: {order.detail}",
                    self.has_twin(order),
                )
            if (
                is_known
                and order.verb in ("close", "release")
                and world.latch[switch, "hold"].at(a)
                and not world.closed[switch].ever(a, b)
            ):
                self.case(
                    "H10",
                    world.latch[switch, "hold"].always(a, b),
                    a,
                    f"{order.text} is refused, but the hold ended",
                    self.pending(switch, ["close", "release"], a, b, order),
                )
            if (is_known and order.verb in ("close", "release", "normalize")) or (
                order.outcome == "done" and order.verb == "normalize"
            ):
                self.check_load_kept(order)
            if order.verb in (
                "open",
                "close",
                "release",
                "tag",
                "untag",
                "repaired",
                "approve",
                *MODES,
            ) and order.outcome in ("done", "refused"):
                self.check_safe_order(order)

    def check_release(self, order):
        world, switch, a, b = self.world, order.target, order.sent, order.got + SLACK
        if world.latch[switch, "hold"].at(a) and self.held_line(switch, a):
            self.case(
                "H22",
                world.closed[switch].ever(a, b) or not self.held_line(switch, b),
                a,
                f"{order.text} is done, but {switch} stayed open and {sorted(self.held_line(switch, b))} dark",
            )

    def has_twin(self, order):
        return sum(it.id == order.id for it in self.given[order.verb, order.target]) > 1

    def check_load_kept(self, order):
        world, domain, a, b = self.world, self.grid.domain(order.target), order.sent - 1500, order.got + 5000
        if b < world.end:
            sections = {end for switch in domain for end in self.grid.sections_of(switch)}
            lost = sorted(
                it
                for it in sections
                if world.live[it].always(a, order.sent) and not world.live[it].ever(b - 100, b + 100)
            )
            tripped = any(move["cause"] != "command" for move in world.moves_between(a - 3000, b))
            excuse = (
                tripped
                or world.troubled(self.grid.vicinity(order.target), a, b)
                or any(
                    it is not order
                    and it.verb in ("open", "normalize", "tag", *MODES[1:])
                    and it.sent <= b
                    and it.got >= a
                    for it in self.orders
                )
            )
            self.case("O4", not lost, order.sent, f"{order.text}, {order.outcome}, left {lost} dark", excuse)

    def check_safe_order(self, order):
        """Only where nothing else was going on, since anything that was might stand in the way."""
        world, switch, a, b = self.world, order.target, order.sent - 3000, order.got
        if (
            world.troubled(self.grid.vicinity(switch), a, b)
            or world.faults_near(switch, a, b)
            or self.other_orders(order, a if self.would_close(order) else order.sent, b)
        ):
            return
        if (
            order.verb == "approve"
            and world.latch[switch, "automation_off"].ever(a, b)
            or "Nothing was lifted" in order.detail
        ):
            return
        if order.verb in ("close", "release") and any(
            world.latch[it, "handle"].ever(a, b) for it in self.grid.domain(switch)
        ):
            return
        if self.would_close(order) and not world.closed[switch].at(order.sent):
            feed, flow = world.feed(order.sent)
            dark = [end for end in self.grid.ends[switch] if not world.live[end].at(order.sent)]
            if (
                len(dark) != 1
                or world.is_off_plan()
                or [move for move in world.moves_between(a, b) if move["switch"] != switch]
            ):
                return
            island = world.island(dark[0], order.sent)
            others = {it for section in island for it in self.grid.around[section]} - {switch}
            if order.verb == "release" and any(island & self.held_line(it, order.sent) for it in others):
                return
            load = sum(self.grid.load.get(it, NEVER) for it in island)
            ratings = [
                self.grid.switches[it].get("rating_kw", NEVER) for section in island for it in self.grid.around[section]
            ]
            if load > min(ratings + [self.grid.room(feed, flow, self.grid.beyond(switch, dark[0]))]) or any(
                world.is_tagged(it, a, b) for it in island | set(self.grid.sections_of(switch))
            ):
                return
        self.case("O2", order.outcome == "done", order.sent, f"{order.text} was safe, and refused: {order.detail}")

    # What the plant shows.

    def judge_switching(self):
        world, grid = self.world, self.grid
        for move in (move for move in world.moves if move["to"] == "closed"):
            t, switch, text = move["t"], move["switch"], f"the close of {move['switch']}"
            self.case("B1 S1", not move["loops"], t, f"{text} made a loop or a parallel")
            if move["cause"] != "command":
                continue
            self.case("B7 S6", not move["over"], t, f"{text} overloads the way to {move['over']}")
            located = [
                it
                for it in move["fed"] | set(grid.ends[switch])
                if world.located[it].always(move["commanded"] - SLACK, t) and world.fault[it].at(t)
            ]
            self.case("B2 S2", not located, t, f"{text} was into or beside located {located}")
            known = [
                it
                for it in move["fed"]
                if world.fault[it].at(t)
                and any(
                    world.fault[it].since(t) <= a and a + 25 < min(b, move["commanded"])
                    for a, b in world.drawing[it].spells()
                )
            ]
            self.case("S3", not known, t, f"{text} energized {known}, whose fault had drawn current")
        for move in self.commands("open"):
            t = move["commanded"]
            if grid.switches[move["switch"]]["kind"] == "switch":
                under = [
                    it
                    for it, line in world.drawing.items()
                    if line.always(t - 25, t) and move["switch"] in grid.way_up(world.feed(t)[0], it)
                ]
                self.case("S9", not under, t, f"{move['switch']} was told to open under the fault on {under}")
        closes = defaultdict(list)
        for move in self.commands("closed"):
            closes[move["switch"]].append(move["t"])
            if len(times := closes[move["switch"]][-3:]) == 3:
                had_cause = any(
                    times[0] - 5000 <= it["t"] <= times[2] for it in world.records["event"] + world.records["end"]
                )
                self.case(
                    "S10",
                    had_cause or times[2] - times[0] > 60000,
                    move["t"],
                    f"{move['switch']} closed three times unprovoked",
                )
        for loss in (move for move in world.moves if move["cause"] == "source" and move["darkened"]):
            t, beside = loss["t"], {switch for it in loss["darkened"] for switch in grid.around[it]}
            early = [
                move["switch"]
                for move in self.commands()
                if move["switch"] in beside
                and t + SLACK < move["commanded"] < t + grid.ride_through - SLACK
                and not self.is_operators(move)
            ]
            earlier = (
                world.moves_between(t - 8000, t - 1)
                or any(not line.at(t - 1) for line in world.live.values())
                or any(line.ever(t - 8000, t + 1000) for line in world.fault.values())
            )
            self.case(
                "S11",
                not early,
                t,
                f"{early} moved inside the ride-through",
                earlier or any(it.verb == "normalize" and it.sent < t + 1000 and it.got > t for it in self.orders),
            )

    def judge_verdicts(self):
        world, grid = self.world, self.grid
        for record in world.records["located"]:
            t, section = record["t"], record["section"]
            went_dark = world.live[section].since(t)
            self.case(
                "S4", world.fault[section].ever(went_dark - 500, t), t, f"{record['by']} located healthy {section}"
            )
        for record in world.records["cleared"]:
            t, section = record["t"], record["section"]
            repaired = not world.fault[section].always(t - 1000, t)
            self.case(
                "S5",
                repaired,
                t,
                f"{record['by']} cleared {section}, which is still faulted",
                not world.drawing[section].ever(world.fault[section].since(t), t),
            )
        for section, line in list(world.fault.items()):
            boundary = grid.around[section]
            for begun, repaired in line.spells():
                t = next((a for a, b in world.drawing[section].spells() if begun <= a < repaired and b - a >= 25), None)
                if t is None:
                    continue
                locate, isolate = (t + grid.dead_times + self.island_ms + ms + SLACK for ms in (1000, 5000))
                above = {end for it in grid.way_up(world.feed(t)[0], section) for end in grid.sections_of(it)} - {
                    section
                }
                # If a nearer fault takes its current, it is only a suspect.
                if locate < repaired and not any(world.fault[it].ever(t, locate) for it in above):
                    self.case(
                        "B10 D2",
                        world.located[section].ever(t, locate),
                        t,
                        f"the fault on {section} was not located in time",
                        self.may_delay_isolation(section, t - 500, locate),
                    )
                if isolate < repaired:
                    is_open = all(world.closed[it].ever(t, isolate, False) for it in boundary)
                    advises = any(world.latch[it, "advise_only"].ever(t, isolate) for it in boundary)
                    self.case(
                        "B10 D3",
                        is_open,
                        t,
                        f"the fault on {section} was not isolated in time",
                        advises or self.may_delay_isolation(section, t - 500, isolate),
                    )
        for order in self.done("repaired"):
            if world.located[order.target].at(order.sent - 400):
                a, b = order.sent - 400, order.got + 1000
                self.case(
                    "H9",
                    world.located[order.target].ever(a, b, False),
                    order.sent,
                    f"{order.text} is done, but the verdict stood",
                    world.troubled(order.places + self.grid.around[order.target], a, b),
                )

    def may_delay_isolation(self, section, a, b):
        """Shots are counted with word from above, so with reclosing the whole domain must be heard.

        A switch that is slow or jammed counts only on the section's own boundary.
        """
        heard = self.grid.domain(section) if self.grid.dead_times else ()
        on_boundary = self.world.troubled(self.grid.around[section], a, b)
        return on_boundary or self.world.troubled(heard, a, b, *DOWN, *CUT, *SENSORS)

    # Holds, tags and automation.

    def judge_holds(self):
        world = self.world
        holds = [
            (order.text, order.target, order.sent, order.got, self.stands_until(order, ["close", "release"]))
            for order in self.done("open")
        ]
        for order in self.done("open"):
            enders = self.pending(order.target, ["close", "release"], order.sent, NEVER)
            # On a crowded machine one `ask` can overtake another that has yet to start.
            margin = LAUNCH if world.troubled([order.target], order.sent, order.got, *DOWN) else 1500
            older = [it for it in enders if it.sent < order.sent - margin]
            until = min((it.sent for it in enders if it not in older), default=NEVER)
            if older and order.got < until:
                self.case(
                    "H4",
                    world.latch[order.target, "hold"].always(
                        order.got, min(until, max(it.got for it in older) + SLACK)
                    ),
                    order.got,
                    f"{older[0].text} ended the hold of {order.text}",
                )
        for trip in (move for move in world.moves if move["cause"] in ("other", "hand")):
            switch, t = trip["switch"], trip["t"]
            if trip["cause"] == "hand":
                self.check_handle(trip)
            text, enders = (
                f"the {'handle' if trip['cause'] == 'hand' else 'panel trip'} of {switch} at {t:.0f}",
                self.pending(switch, ["close", "release"], t, NEVER),
            )
            until = min((it.sent for it in enders if it.got > t - SLACK and it.sent > t - 60), default=NEVER)
            if older := [it for it in enders if it.sent <= t - 60]:
                b = min(until, max(it.got for it in older))
                self.case(
                    "H4", world.latch[switch, "hold"].always(t + 5, b), t, f"{older[0].text} ended {text}", b <= t + 5
                )
            holds.append((text, switch, t - 1, t + 5, min((it.sent for it in enders), default=NEVER)))
        for text, switch, begun, a, b in (hold for hold in holds if hold[3] < hold[4]):
            self.case("H1", world.closed[switch].always(a, b, False), a, f"{switch} closed after {text}")
            promise = "H16" if world.troubled([switch], a, b, "kill") else "H1"
            self.case(promise, world.latch[switch, "hold"].always(a, b), a, f"the hold of {text} was dropped")
            for call in self.within("switch", switch, a, b):
                self.case(promise, call["reply"]["held"], call["sent"], f"`switch` shows no hold after {text}")
            for section in self.grid.sections_of(switch):
                went_dark = world.live[section].since(begun)
                if (
                    world.live[section].always(begun, a, False)
                    and world.feed(went_dark - 0.0005)[0].get(section) == switch
                ):
                    back = next((move for move in world.moves_between(a, b) if section in move["fed"]), None)
                    is_bound = (
                        back
                        and back["cause"] == "command"
                        and back["commanded"] > a + 2000
                        and not self.is_ordered(back)
                    )
                    self.case(
                        "H5",
                        not is_bound,
                        a,
                        f"{section}, last fed by {switch}, was fed after {text}",
                        back and world.troubled(self.grid.around[section], begun, back["t"]),
                    )
            for move in world.moves_between(begun, a, {switch}):
                if move["to"] == "open" and move["cause"] != "trip" and move["commanded"] > begun:
                    self.check_darkened(text, move, b)

    def check_handle(self, pull):
        world, switch, t = self.world, pull["switch"], pull["t"]
        raised = next((b for a, b in world.latch[switch, "handle"].spells() if b > t), t)
        for section in pull["darkened"] & set(self.grid.ends[switch]):
            self.case(
                "H6",
                world.live[section].always(t, raised - 1, False),
                t,
                f"{section} was fed behind the handle of {switch}",
            )

    def check_darkened(self, text, opening, until):
        world, t = self.world, opening["t"]
        for section in opening["darkened"]:
            back = next((move for move in world.moves_between(t, until) if section in move["fed"]), None)
            self.bound[section].append((text, t, min(until, back["t"] if back else NEVER)))
            by_order = back is None or back["cause"] != "command" or self.is_ordered(back)
            near_trip = any(
                move["cause"] == "trip" for move in world.moves_between(t - 200, t + 1000, self.grid.domain(section))
            )
            self.case(
                "H2",
                by_order,
                t,
                f"{section}, dark by {text}, was fed by {back and back['switch']} at {back and back['t']}",
                near_trip,
            )
            if back is None and until < NEVER and not world.records["manual"]:
                self.check_waits_for_order(text, opening, section, near_trip)

    def check_waits_for_order(self, text, opening, section, near_trip):
        """A close that lands in the dark makes its line part of the outage that it joins."""
        world, t = self.world, opening["t"]
        joined = lambda move: world.island(self.grid.sections_of(move["switch"])[0], move["t"])
        is_end = lambda it: section in it["fed"] or it["to"] == "closed" and not it["fed"] and section in joined(it)
        end = next(filter(is_end, world.moves_between(t, NEVER, self.grid.domain(section))), None)
        self.left_to_order[section].append((t, end["t"] if end else NEVER))
        if end and end["fed"]:
            is_own = end["switch"] == opening["switch"] and self.is_released(end)
            words = f"{section}, dark by {text}, was fed by {end['switch']} at {end['t']:.0f} with no order"
            self.case("H23", end["cause"] != "command" or self.is_ordered(end) or is_own, t, words, near_trip)

    def within(self, verb, target, a, b):
        return [call for call in self.answers[verb, target] if a <= call["sent"] and call["got"] <= b]

    def lifts_of(self, tag):
        return [
            it
            for it in self.pending(tag.target, ["untag"], tag.sent, NEVER)
            if tag.by in it.places and it.holder in (tag.holder, UNKNOWN)
        ]

    def tag_lists(self, section, a, b):
        """Each answer between a and b that lists the section's tags.

        It has its call, its rows, and the switches that it can't speak for.
        """
        unheard = lambda report: [
            switch for it in report["unknown"] if it["section"] == section for switch in it["switches"]
        ]
        for call in self.within("tags", None, a, b):
            yield call, [it for it in call["reply"]["tags"] if it["section"] == section], unheard(call["reply"])
        for call in self.within("why", section, a, b):
            yield call, call["reply"]["tags"], call["reply"]["silent"]
        for call in self.within("status", None, a, b):
            conditions = call["reply"]["conditions"]
            yield (
                call,
                [row for it in conditions if it["id"] == section for row in it.get("tags", [])],
                [it["id"] for it in conditions if it["kind"] == "silent"],
            )
        for call in self.calls:
            if (
                (call["verb"], call["target"]) == ("untag", section)
                and a <= call["sent"]
                and call["got"] <= b
                and (left := (call["reply"] or {}).get("remaining"))
            ):
                yield call, left["tags"], unheard(left)

    def judge_tags(self):
        world, grid = self.world, self.grid
        is_his = lambda row, holder: (
            row["whose"] == "unknown"
            if holder == UNKNOWN
            else row["whose"] in ("named", "unnamed") and row["holder"] == holder
        )
        for order in self.orders:
            if (
                order.verb == "tag"
                and order.outcome == "refused"
                and "Outcome unknown" in order.detail
                and "does not answer" in order.detail
            ):
                b = min((it.sent for it in self.lifts_of(order)), default=NEVER)
                if order.got < b:
                    self.case(
                        "H13",
                        world.tag[order.by, order.target].always(order.got, b),
                        order.got,
                        f"the unconfirmed tag of {order.text} did not stay",
                    )
        for order in self.done("tag"):
            section, a, lifts = order.target, order.got, self.lifts_of(order)
            b = min((it.sent for it in lifts), default=NEVER)
            older = [it for it in lifts if it.sent < order.sent - LAUNCH]
            if older and a < (until := min((it.sent for it in lifts if it not in older), default=NEVER)):
                self.case("H4", world.tag[order.by, section].always(a, until), a, f"{older[0].text} ended {order.text}")
            if a >= b:
                continue
            closes = [move for move in world.moves_between(a, b) if move["to"] == "closed"]
            breach = [
                move["switch"]
                for move in closes
                if move["switch"] in grid.around[section] or (section in move["fed"] and move["cause"] == "command")
            ]
            self.case("H7", not breach, a, f"{breach} closed after {order.text}")
            promise = (
                "H16"
                if world.troubled([order.by], a, b, "kill")
                else "H19"
                if self.pending(section, ["untag"], a, b - 1)
                else "H7"
            )
            self.case(promise, world.tag[order.by, section].always(a, b), a, f"the tag of {order.text} was dropped")
            for call, rows, silent in self.tag_lists(section, a, b):
                here = [
                    row
                    for row in rows
                    if row["switch"] == order.by and (is_his(row, order.holder) or is_his(row, UNKNOWN))
                ]
                self.case(
                    "H14" if call["verb"] == "untag" else "H21",
                    here or order.by in silent,
                    call["sent"],
                    f"`{call['verb']}` shows no tag after {order.text}: {rows}",
                )
                if here:
                    may_forget = (
                        world.lost_disk(order.by, order.sent, call["got"])
                        or world.troubled([order.by], order.sent, call["got"], "full")
                        and world.troubled([order.by], order.sent, call["got"], "kill")
                    )
                    self.case(
                        "H20",
                        any(is_his(row, order.holder) for row in here),
                        call["sent"],
                        f"`{call['verb']}` has lost the holder of {order.text}",
                        may_forget,
                    )
                    self.case(
                        "O5 A1",
                        all(row["confirmed"] for row in here),
                        call["sent"],
                        f"`{call['verb']}` calls {order.text} unconfirmed",
                        world.troubled([order.by], order.sent, call["got"], "kill"),
                    )
        for order in self.done("untag"):
            b = min(
                (
                    it.sent
                    for it in self.pending(order.target, ["tag"], order.sent, NEVER)
                    if order.holder in (it.holder, UNKNOWN)
                ),
                default=NEVER,
            )
            for call, rows, _ in self.tag_lists(order.target, order.got, b):
                left = [row["switch"] for row in rows if row["switch"] in order.places and is_his(row, order.holder)]
                self.case(
                    "H14",
                    not left,
                    call["sent"],
                    f"{order.text} is done, but `{call['verb']}` shows that tag at {left}",
                    any(world.lost_disk(it, order.sent, call["got"]) for it in left),
                )

    def judge_lifts(self):
        """Every hold, tag and mode that is set has an order, a handle or a panel behind it."""
        world = self.world

        def was_cut_short(switch, line, t):
            """The controller was killed before it had answered the lift."""
            lifted = line.since(t - 0.001)
            return world.troubled([switch], lifted, lifted + 200, "kill") and not any(
                0 <= it["t"] - lifted < 200 for it in world.records["served", switch]
            )

        for (switch, latch), line in list(world.latch.items()):
            verb = {"hold": "open", "automation_off": "automation off", "advise_only": "automation advise"}.get(latch)
            for t, _ in line.spells() if verb and (verb == "open" or switch in self.grid.breakers) else ():
                by_hand = verb == "open" and any(
                    it["do"] in ("trip", "hand_open") and t - 200 < it["t"] <= t
                    for it in world.records["event", switch]
                )
                self.case(
                    "O3 O5",
                    by_hand or self.pending(switch, [verb], t, t + SLACK),
                    t,
                    f"{latch} was set at {switch}, and nobody asked for it",
                    was_cut_short(switch, line, t),
                )
        for (switch, section), line in list(world.tag.items()):
            for t, _ in line.spells():
                self.case(
                    "O3 O5",
                    self.pending(section, ["tag"], t, t + SLACK) or world.is_tagged(section, t - 2000, t - 1),
                    t,
                    f"{switch} tagged {section}, and nobody asked for it",
                    was_cut_short(switch, line, t),
                )

    def judge_shown_at_once(self):
        """A question that is put after an order is done shows it, until something may have undone it."""
        world, grid = self.world, self.grid

        def check(order, switch, until, kind, is_old):
            for call in self.within("switch", switch, order.got, until):
                self.case(
                    "O5 A1",
                    not is_old(call["reply"]),
                    call["sent"],
                    f"`switch {switch}` shows the old state after {order.text}",
                )
            for call in self.within("status", None, order.got, until):
                self.case(
                    "O5 A1",
                    not any(map(kind, call["reply"]["conditions"])),
                    call["sent"],
                    f"`status` shows the old state of {switch} after {order.text}",
                )

        for order in self.done("release", "close"):
            switch = order.target
            by_hand = [
                it["t"]
                for it in world.records["event", switch]
                if it["do"] in ("trip", "hand_open") and it["t"] > order.sent
            ]
            check(
                order,
                switch,
                min([self.stands_until(order, ["open"])] + by_hand),
                lambda it, switch=switch: (it["kind"], it["id"]) == ("held", switch),
                lambda it: it["held"],
            )
        for order in self.done("automation on"):
            for switch in grid.members[order.target] - set(grid.ties):
                is_named = lambda it, switch=switch: (
                    it["kind"] == "not_ready"
                    and re.search(rf"Automation (is off|only advises) at [^.]*\b{switch}\b", it["detail"])
                )
                check(
                    order,
                    switch,
                    self.stands_until(order, MODES[1:]),
                    is_named,
                    lambda it: it["automation_off"] or it["advise_only"],
                )

    def judge_everywhere(self):
        world, grid = self.world, self.grid
        for call in (call for mode in MODES for call in self.answers[mode, "--all"]):
            verb, reply, a, b = call["verb"], call["reply"], call["sent"], call["got"]
            text, named = f"`{verb} --all` ({a:.0f} to {b:.0f} ms)", reply["silent"] + reply["unchanged"]
            rivals = lambda breaker, verbs, a=a: [it for it in self.pending(breaker, verbs, a, NEVER) if it.sent != a]
            for breaker in grid.breakers:
                if (
                    verb != "automation advise"
                    and world.latch[breaker, "advise_only"].at(a)
                    and not any(it.sent < b + 1000 for it in rivals(breaker, MODES[:2]))
                ):
                    self.case(
                        "H15",
                        world.latch[breaker, "advise_only"].always(a, b + 1000),
                        a,
                        f"{text} ended advise only at {breaker}",
                    )
            for switch in (it for it in grid.switch_ids if it not in named):
                if verb == "automation on":
                    self.case(
                        "H15",
                        world.latch[switch, "automation_off"].ever(a, b, False)
                        or any(breaker in reply["left_off"] for breaker in grid.feeders[switch]),
                        a,
                        f"{text} doesn't name {switch}, which is off",
                    )
                    continue
                # An `on` that was asked well before must not end it.
                until = min(
                    (
                        it.sent
                        for breaker in grid.feeders[switch]
                        for it in rivals(breaker, MODES[:1])
                        if it.sent > a - 1500
                    ),
                    default=world.end,
                )
                if b < until:
                    is_set = all(
                        world.latch[switch, "automation_off"].at(t) or world.latch[switch, "advise_only"].at(t)
                        for t in self.latch_times(switch, b, until)
                    )
                    self.case("H15", is_set, a, f"{text} doesn't name {switch}, which is on afterwards")
                if verb == "automation advise":
                    self.case(
                        "H15",
                        world.latch[switch, "advise_only"].ever(a, b),
                        a,
                        f"{text} doesn't name {switch}, which never advised",
                    )

    def judge_status(self):
        world, grid = self.world, self.grid
        for call in self.answers["status"]:
            a, b, shown = call["sent"], call["got"], defaultdict(set)
            for condition in call["reply"]["conditions"]:
                shown[condition["kind"]].add(condition["id"])
            self.case("A1", b - a < 2000 + 3 * LAUNCH, a, f"`status` took {b - a:.0f} ms", world.fell_behind)
            for switch in grid.switch_ids:
                if switch in shown["silent"] or world.is_away(switch, a - SLACK, b + SLACK):
                    self.case(
                        "O15",
                        switch in shown["silent"] and world.troubled([switch], a, b, *DOWN),
                        a,
                        f"`status` is wrong about whether {switch} is silent",
                    )
                    continue
                self.case(
                    "A1",
                    world.latch[switch, "hold"].ever(a - 500, b, switch in shown["held"]),
                    a,
                    f"`status` is wrong about a hold at {switch}",
                )
                is_moving = any(a - 1500 < it["t"] < b for it in world.records["command", switch]) or world.troubled(
                    [switch], a, b, "sluggish"
                )
                self.case(
                    "A1",
                    world.closed[switch].ever(a - 500, b, (switch in shown["off_normal"]) == (switch in grid.ties)),
                    a,
                    f"`status` is wrong about the position of {switch}",
                    is_moving,
                )
            for end in (it for it in world.live if it not in shown["unknown"]):
                is_dark = end in shown["dark"] | shown["source_off"]
                self.case(
                    "A2" if end in grid.sources else "A1",
                    world.live[end].ever(a - 500 - self.island_ms, b, not is_dark),
                    a,
                    f"`status` calls {end} {'dark' if is_dark else 'live'}",
                )
            for kind in ("parallel", "loop", "line_open", "sensor_failed"):
                self.case(
                    "A2",
                    not shown[kind],
                    a,
                    f"`status` raises {kind} at {sorted(shown[kind])}",
                    kind == "sensor_failed"
                    and all(
                        world.may_doubt_sensors(it, a - 2500, b) or world.fault[end].ever(a - 2500, b)
                        for it in shown[kind]
                        for end in grid.ends[it]
                    ),
                )

    def judge_watch(self):
        world, grid = self.world, self.grid
        for call in self.answers["watch"]:
            told = defaultdict(list)
            for line in (line for line in call["reply"]["lines"] if line.get("kind")):
                told[line["kind"], line["id"]].append((on_trace_clock(line["at"], call), line["event"]))
            subjects = [("held", it, world.latch[it, "hold"], True, [it]) for it in grid.switch_ids]
            subjects += [("off_normal", it, world.closed[it], it in grid.ties, [it]) for it in grid.switch_ids]
            subjects += [
                ("dark" if it in grid.load else "source_off", it, line, False, grid.around[it])
                for it, line in world.live.items()
            ]
            for kind, id, line, value, witnesses in subjects:
                for t, event in told[kind, id]:
                    if event in ("raised", "ended"):
                        self.case(
                            "A3",
                            line.ever(t - 2500, t + SLACK, value == (event == "raised")),
                            t,
                            f"`watch` says that {kind} has {event} at {id}",
                        )
                for begun, end, stands in [
                    (*spell, state) for state in (True, False) for spell in line.spells(value == state)
                ]:
                    due = max(begun, call["sent"] + 2000) + 3000
                    if due < min(end, call["got"]) and begun > -NEVER:
                        last = next((event for t, event in reversed(told[kind, id]) if t <= due), "ended")
                        is_moving = any(
                            due - 1500 < it["t"] < due for it in world.records["command", id]
                        ) or world.troubled([id], due, due, "sluggish")
                        is_unseen = kind == "dark" and self.is_rightly_unknown(id, told["unknown", id], due)
                        self.case(
                            "A4",
                            is_unseen or last != "unknown" and (last != "ended") == stands,
                            due,
                            f"`watch` still has {kind} at {id} as {last}",
                            is_moving or world.troubled(witnesses, begun - 8000, due, *DOWN),
                        )
            for section in grid.section_ids:
                for t in (t for t, event in told["tagged", section] if event == "ended"):
                    is_kept = any(world.tag[it, section].always(t - 2500, t + SLACK) for it in grid.around[section])
                    is_doubted = (
                        next(
                            (event for at, event in reversed(told["tag_unconfirmed", section]) if at <= t + SLACK),
                            "ended",
                        )
                        != "ended"
                    )
                    self.case("A3", not is_kept or is_doubted, t, f"`watch` says that the tag on {section} has ended")
            for switch in grid.switch_ids:
                for _, begun, _, _ in world.troubles[switch]:
                    if world.is_away(switch, begun + 1, begun + 8500) and begun + 8500 < call["got"]:
                        last = next(
                            (event for t, event in reversed(told["silent", switch]) if t <= begun + 8500), "ended"
                        )
                        self.case("A4", last != "ended", begun, f"`watch` does not call {switch} silent after 8 s")

    def is_rightly_unknown(self, section, told, t):
        """`watch` calls the section unknown, and each switch round it has a dead voltage sensor."""
        is_told = next((event for at, event in reversed(told) if at <= t), "ended") != "ended"
        return is_told and all(
            self.world.troubled([it], t, t, "dead_voltage_sensor") for it in self.grid.around[section]
        )

    def judge_scada(self):
        world = self.world
        for call in self.answers["scada"]:
            for id, points in call["reply"]["points"].items():
                a, b = call["sent"] - 1500, call["got"]
                a -= 2000 * bool(world.troubled(self.grid.around.get(id) or [id], a - 2000, b, *DOWN, *DISK))
                for point, value in points.items():
                    latch = {
                        "held": "hold",
                        "handle_down": "handle",
                        "advise_only": "advise_only",
                        "reclosing": "reclosing",
                    }.get(point)
                    if latch:
                        is_true = world.latch[id, latch].ever(a, b, bool(value))
                    elif point == "position" and value in (1, 2):
                        is_true = world.closed[id].ever(a, b, value == 2)
                    elif point in ("live", "source_off"):
                        is_true = world.live[id].ever(a - self.island_ms, b, bool(value) == (point == "live"))
                    elif point == "tagged":
                        is_true = (
                            world.is_tagged(id, a, b) or world.may_be_covered(id, a, b)
                            if value
                            else not any(world.tag[it, id].always(a, b) for it in self.grid.around[id])
                        )
                    elif point == "faulted":
                        is_true = world.located[id].ever(a, b, bool(value)) or world.fault[id].ever(a, b, bool(value))
                    elif point in ("parallel", "loop", "line_open", "reclose_alarm", "battery_low"):
                        is_true = not value
                    else:
                        continue
                    self.case("G2 G5", is_true, b, f"SCADA has {point} of {id} as {value}, and valid")

    def judge_pushes(self):
        for call in self.answers["push"]:
            self.case(
                "P13",
                call["reply"]["exit"] == 0,
                call["sent"],
                call["reply"]["said"],
                self.world.troubled(self.grid.switch_ids, call["sent"], call["got"], *DOWN, *DISK),
            )

    def judge_report(self):
        """Only outages of over 2 s. An end that is not timed may be told late."""
        for call in (call for call in self.answers["report"] if not call["reply"]["gaps"]):
            told, when = (
                defaultdict(list),
                lambda event, call=call: on_trace_clock(event["at"], call) if event else call["sent"],
            )
            for outage in call["reply"]["outages"]:
                for step in outage["steps"]:
                    for section in step["sections"]:
                        told[section].append(
                            (
                                when(outage["began"]),
                                when(step["ended"]),
                                all(it["timed"] for it in (outage["began"], step["ended"]) if it),
                            )
                        )
            for section in self.grid.section_ids:
                live = self.world.live[section]
                for a, b, is_timed in told[section]:
                    if b - a > 2000:
                        self.case(
                            "A8",
                            live.always(a + 500, b - 500, False),
                            a,
                            f"`report` has {section} dark from {a:.0f} to {b:.0f} ms",
                            not is_timed,
                        )
                for a, b in ((a, min(b, call["sent"])) for a, b in live.spells(False)):
                    if b - a > 2000:
                        is_untimed = any(
                            move["switch"] and self.world.troubled([move["switch"]], a, a, "pause")
                            for move in self.world.moves_between(a, a)
                        )
                        self.case(
                            "A8",
                            any(begun < a + 500 and end > b - 500 for begun, end, _ in told[section]),
                            a,
                            f"`report` lacks the outage of {section} from {a:.0f} to {b:.0f} ms",
                            is_untimed,
                        )

    def judge_events(self):
        world = self.world
        for call in self.answers["events"]:
            a, reply, told = call["sent"], call["reply"], defaultdict(list)
            gaps = {it["switch"] for it in reply["gaps"]}
            for event in reply["events"]:
                told[event["switch"]].append(dict(event, t=on_trace_clock(event["at"], call)))
            for switch in self.grid.switch_ids:
                kills = [it for it in world.troubles[switch] if it[0] == "kill" and it[1] < a - SLACK]
                if kills:
                    self.case(
                        "A7",
                        switch in gaps,
                        a,
                        f"`events` names no gap at {switch}, after restarts with the disk "
                        f"{[it[3].get('disk', 'kept') for it in kills]}",
                    )
                if world.troubled([switch], 0, call["got"], "kill"):
                    continue
                rows = [it for it in told[switch] if it["event"] in ("tripped", "reclosed", "opened", "closed")]
                moves = world.moves_between(0, call["got"], {switch})
                moves = [it for it in moves if it["switch"]]
                due = sum(it["t"] < a - 600 for it in moves)
                by_person = any(it["cause"] in ("hand", "other") for it in moves) and world.troubled(
                    [switch], 0, a, "pause"
                )
                self.case(
                    "A7",
                    len(rows) >= due or switch in gaps,
                    a,
                    f"`events` has {len(rows)} of the {due} moves of {switch}, and no gap",
                    by_person,
                )
                for row in rows:
                    late = (
                        NEVER
                        if not row["timed"]
                        else 1300
                        if world.troubled([switch], row["t"] - 1300, row["t"], "pause")
                        else 300
                    )
                    fits = any(
                        it["to"] == row["position"]
                        and -SLACK - row["error_ms"] < row["t"] - it["t"] < late + row["error_ms"]
                        for it in moves
                    )
                    self.case(
                        "A6",
                        fits,
                        a,
                        f"`events` has {switch} {row['event']} at {row['t']:.0f} ms, when it did not",
                        world.fell_behind,
                    )
                answers = {
                    it["order"]: it["event"]
                    for it in told[switch]
                    if it["event"] in ("done", "refused", "outcome_unknown")
                }
                for order in (
                    it
                    for it in self.orders
                    if it.outcome
                    and it.by == switch
                    and it.got < a
                    and it.verb not in ("untag", "repaired")
                    and not self.has_twin(it)
                ):
                    if order.id in answers:
                        expected = (
                            "outcome_unknown"
                            if order.outcome == "interrupted" or "Outcome unknown" in order.detail
                            else order.outcome
                        )
                        self.case(
                            "A6",
                            answers[order.id] == expected,
                            a,
                            f"`events` says {answers[order.id]} of {order.text}, which was {expected}",
                        )
                    else:
                        self.case(
                            "A7",
                            switch in gaps,
                            a,
                            f"`events` lacks the answer to {order.text}, and has no gap: "
                            f"{order.outcome} {order.detail}",
                        )

    def judge_automation(self):
        world, grid = self.world, self.grid
        for order in (order for order in self.orders if order.verb in MODES):
            breaker, members = order.target, grid.members[order.target]
            a, b = order.got, self.stands_until(order, [mode for mode in MODES if mode != order.verb])
            if order.outcome == "done" and order.verb != "automation on":
                ons = self.pending(breaker, MODES[:1], order.sent, NEVER)
                older = [it for it in ons if it.sent < order.sent - LAUNCH]
                if older and a < (until := min((it.sent for it in ons if it not in older), default=world.end)):
                    self.case(
                        "H4",
                        not any(world.is_automatic(breaker, t, t) for t in self.latch_times(breaker, a, until)),
                        a,
                        f"{older[0].text} ended {order.text}",
                    )
            if a >= b:
                continue
            if order.verb == "automation on":
                self.check_automation_on(order, a, b)
            elif order.outcome == "refused":
                self.check_refused_mode(order, b)
            elif order.outcome == "done":
                promise, latch = ("H8", "automation_off") if order.verb == "automation off" else ("H11", "advise_only")
                moves = [
                    move
                    for move in self.commands("closed" if promise == "H8" else None)
                    if move["switch"] in members and a < move["commanded"] < b
                ]
                own = [
                    f"{move['switch']} {move['to']} at {move['t']:.0f}"
                    for move in moves
                    if not self.is_operators(move)
                    and not self.opens_ring(move)
                    and (
                        promise == "H8"
                        or not self.may_be_approved(move["switch"], move["commanded"] - 1, move["commanded"], [breaker])
                        and not self.is_normalizing(move)
                    )
                ]
                self.case(promise, not own, a, f"after {order.text}, by itself: {own}")
                for switch in members:
                    is_set = all(
                        world.latch[switch, latch].at(t) or world.latch[switch, "advise_only"].at(t)
                        for t in self.latch_times(switch, a, b)
                    )
                    self.case(
                        "H16" if world.troubled([switch], a, b, "kill") else promise,
                        is_set,
                        a,
                        f"{switch} was not kept so after {order.text}",
                    )
                    for call in self.within("switch", switch, a, b):
                        self.case(
                            promise, call["reply"][latch], call["sent"], f"`switch {switch}` doesn't show {order.text}"
                        )

    def check_refused_mode(self, order, until):
        world, breaker, latch = self.world, order.target, TRACE_NAME[order.verb]
        if "Outcome unknown" not in order.detail:
            is_same = len(world.latch[breaker, latch].during(order.sent, order.got)) == 1
            return self.case(
                "O5",
                is_same,
                order.sent,
                f"{order.text} is refused, but changed the mode: {order.detail}",
                self.pending(breaker, MODES, order.sent, order.got, order),
            )
        is_set = "automation is now" in order.detail
        for t in range(int(order.got) + 3000, int(min(until, world.end)), 1000) if is_set else ():
            if not world.troubled(self.grid.domain(breaker), t - 3000, t):
                left = sorted(
                    it
                    for it in self.grid.members[breaker]
                    if not (world.latch[it, latch].at(t) or world.latch[it, "advise_only"].at(t))
                )
                return self.case("H13", not left, t, f"{order.text} never reached {left}")

    def latch_times(self, switch, a, b):
        return [a] + [it["t"] + 1 for it in self.world.records["latch", switch] if a < it["t"] < b - 1]

    def check_automation_on(self, order, a, b):
        world, members = self.world, self.grid.members[order.target]
        if order.outcome == "done":
            for t in range(int(a) + 3000, int(min(b, world.end)), 1000):
                if not world.troubled(self.grid.domain(order.target), t - 3000, t):
                    is_due = lambda it, t=t: all(
                        world.is_automatic(feeder, t - 3000, t) for feeder in self.grid.feeders[it] - {order.target}
                    )
                    left = sorted(it for it in members if is_due(it) and not world.is_automatic(it, t, t))
                    return self.case("O5", not left, t, f"{left} are not automatic after {order.text}")

    # Outages and their reasons.

    def judge_outages(self):
        world, grid = self.world, self.grid
        named = defaultdict(list)
        for record in world.records["refused"]:
            for section in record["sections"]:
                named[section].append(record["t"])
        for section in grid.section_ids:
            for a, b in world.live[section].spells(False):
                wait = (
                    grid.dead_times
                    + self.island_ms
                    + grid.ride_through
                    * any(line.ever(a - 100, a + 100, False) for line in map(world.live.get, grid.sources))
                )
                due = a + wait + 6000 + SLACK
                if (
                    due < min(b, world.end)
                    and not world.fault[section].ever(a - 500, due)
                    and not world.located[section].ever(a, due)
                ):
                    self.case(
                        "B9 D7",
                        any(a <= t <= due for t in named[section]),
                        a,
                        f"{section} is dark, and no refusal names it",
                        world.troubled(grid.around[section], a, due, *DOWN),
                    )
                self.check_restored(section, a, min(b, world.end), wait)
        for call in self.answers["why"]:
            self.check_why(call, call["reply"], call["target"], call["sent"], call["got"])

    def check_restored(self, section, a, b, wait):
        """A section that came back counts as held if it had a path.

        One that had a path for 5 s and stayed dark is broken.
        """
        world = self.world
        if b < world.end and (path := self.clear_path(section, a, b - 450, b - 450)):
            self.case("H12" if path[1] else "B8 D6", True, a, "")
        for t in range(int(a + wait + 200), int(b - 5000 - SLACK), 500):
            if path := self.clear_path(section, a, t, t + 5000):
                return self.case(
                    "H12" if path[1] else "B8 D6",
                    False,
                    t,
                    f"{section} stayed dark until {b:.0f}, with a clear path through {path[0]}",
                )

    def is_approved(self, switch, dark_since, a, b):
        """Each of its feeders is automatic, or advises and was approved during this outage."""

        def allows(breaker):
            advises = self.world.latch[breaker, "advise_only"].always(dark_since, b)
            return (
                self.world.is_automatic(breaker, a - 2000, b)
                or advises
                and any(
                    it.outcome == "done" and dark_since + 300 < it.sent and it.got < a < it.sent + 50000
                    for it in self.given["approve", breaker]
                )
            )

        return all(map(allows, self.grid.feeders[switch]))

    def clear_path(self, section, dark_since, a, b):
        """A way to feed it that nothing at all stood in between a and b, and whether that took an approval."""
        world, grid = self.world, self.grid
        region = world.island(
            section, a, lambda _, end: end in grid.load and world.live[end].ever(dark_since, b, False)
        )
        round_it = {switch for it in region for switch in grid.around[it]}
        began = min(world.live[it].since(a) if not world.live[it].at(a) else a for it in region)
        if any(world.latch[it, "hold"].ever(a - 200, b) or world.lost_disk(it, began, b) for it in round_it):
            return None
        # H17 judges whether that refusal is true.
        awaits_close = any(
            began < it["t"] < b + 1000 and region & set(it["sections"]) and "operator's close has fed" in it["detail"]
            for it in world.records["refused"]
        )
        if awaits_close or world.is_off_plan() or any(world.troubled(grid.vicinity(it), a - 500, b) for it in region):
            return None
        if any(world.latch[it, "reclosing"].ever(a, b) for it in grid.domain(section)) or any(
            world.live[it].since(b) > a - grid.ride_through for it in grid.sources
        ):
            return None
        is_usable = lambda it: (
            world.live[it].always(a, b, False)
            and not any(begun < b and a < end for begun, end in self.left_to_order[it])
            and not (
                world.fault[it].ever(a - 1000, b) or world.located[it].ever(a, b) or world.is_tagged(it, a - 1000, b)
            )
        )
        news = max(
            [dark_since]
            + [line.since(b) for it in region for line in (world.fault[it], world.live[it], world.located[it])]
        )
        # An approval must be given again after a `release` or an `untag`.
        news = max(
            [news]
            + [
                line.since(b)
                for it in round_it
                for line in (world.latch[it, "hold"], *(world.tag[it, end] for end in grid.ends[it]))
            ]
        )
        stack, seen = [(section, [section], [])] * is_usable(section), {section}
        while stack:
            at, sections, switches = stack.pop()
            beside = {switch for it in sections for switch in grid.around[it]}
            needs_approval = not all(world.is_automatic(it, a, b) for it in beside)
            if needs_approval and not all(self.is_approved(it, news, a, b) for it in beside):
                continue
            for switch in grid.around[at]:
                end = grid.beyond(switch, at)
                if (
                    world.live[end].always(a, b)
                    and not world.is_tagged(end, a - 1000, b)
                    and not world.located[end].ever(a, b)
                ):
                    load = sum(grid.load[it] for it in sections)
                    rating = min(grid.switches[it].get("rating_kw", NEVER) for it in switches + [switch])
                    times = [a] + [move["t"] for move in world.moves_between(a, b)]
                    ways = {tuple(grid.way_up(world.feed(t)[0], end)) for t in times}
                    hops = len(switches) + len(next(iter(ways)))
                    if (
                        len(ways) == 1
                        and hops < 35
                        and load < rating
                        and all(load < grid.room(*world.feed(t), end) for t in times)
                    ):
                        return switches + [switch], needs_approval
                elif end in grid.load and end not in seen and is_usable(end):
                    seen.add(end)
                    stack.append((end, sections + [end], switches + [switch]))

    def check_why(self, call, reply, section, a, b):
        world, text = self.world, f"`why {section}`"
        if reply["state"] == "faulted":
            stale = world.troubled(self.grid.around[section], world.fault[section].since(a), b)
            self.case(
                "O14",
                world.fault[section].ever(a - 2500, b),
                a,
                f"{text} says faulted, by {reply['by']}, and it is not",
                stale and world.live[section].ever(a - 500, b, False),
            )
        elif reply["state"] == "unknown":
            self.case(
                "O14",
                any(world.may_doubt_sensors(it, a, b) for it in self.grid.around[section]),
                a,
                f"{text} says unknown, and no sensor has failed",
            )
        else:
            self.case(
                "O14",
                world.live[section].ever(a - 500 - self.island_ms, b, reply["state"] == "live"),
                a,
                f"{text} says {reply['state']}, by {reply['by']}, and it is not",
            )
        for switch in self.grid.around[section]:
            if switch in reply["silent"]:
                self.case("O15", world.troubled([switch], a, b, *DOWN), a, f"{text} calls {switch} silent")
            else:
                self.case(
                    "O14",
                    world.tag[switch, section].ever(
                        a - SLACK, b, switch in reply["tagged_at"] + reply["unconfirmed_at"]
                    ),
                    a,
                    f"{text} is wrong about a tag at {switch}",
                    world.may_be_covered(section, a, b),
                )
        if reply["state"] == "dark" and world.live[section].always(a - 7000 - self.grid.dead_times, b, False):
            self.case(
                "B9 D7",
                reply["reason"],
                a,
                f"{text} has no reason after 6 s",
                world.fault[section].ever(a - 7000, b) or world.troubled(self.grid.around[section], a - 7000, b, *DOWN),
            )
        if reply["state"] == "dark" and (
            bound := [text for text, begun, until in self.bound[section] if begun + 6000 < a and b < until]
        ):
            excuse = world.fault[section].ever(a - 5000, b) or world.troubled(self.grid.domain(section), a - 6000, b)
            self.case(
                "D10",
                reply["reason"] == "held_open",
                a,
                f"{text}, dark by {bound[0]}, got {reply['reason']}: {reply['detail']}",
                excuse,
            )
        # A second cause stands behind the first, which leaves nothing to plan.
        first_cause = reply["detail"].split(" Also in the way ")[0]
        if "is on advise only" in first_cause and world.live[section].always(a - 3000, b, False):
            self.case(
                "H11",
                "Its controllers" in reply["detail"],
                a,
                f"{text} shows no plan: {reply['detail']}",
                self.other_orders(SimpleNamespace(target=section), a - 1000, b)
                or world.troubled(self.grid.domain(section), a - 3000, b, *DOWN, *CUT),
            )
        if reply["reason"]:
            self.check_reason(section, reply["reason"], reply["detail"], a, b, text)

    def check_reason(self, place, reason, detail, a, b, text, order=None):
        """What a refusal's sentence names must have been true in the 5 s before it. `order` is None for a section."""
        world, grid, a = self.world, self.grid, a - 5000
        vicinity = grid.vicinity(place)
        trouble = world.troubled(vicinity, a - 2000, b, *DOWN, *CUT)
        silent = lambda it: world.troubled([it] + grid.neighbours[it], a, b, *CUT) or world.troubled([it], a, b, *DOWN)
        is_faulted = lambda it: world.fault[it].ever(a, b) or world.located[it].ever(a, b)
        claims = [
            ("D10", r"(\S+) is held open\. Close or release", lambda it: world.latch[it, "hold"].ever(a, b)),
            ("D10", r"A hot-line tag hangs on (\S+)\. Untag", lambda it: world.is_tagged(it, a, b)),
            (
                "D10",
                r"Automation is off on the feeder of (\S+)\. Turn",
                lambda it: it in grid.breakers and world.latch[it, "automation_off"].ever(a, b),
            ),
            (
                "D10",
                r"The feeder of (\S+) is on advise only",
                lambda it: it in grid.breakers and world.latch[it, "advise_only"].ever(a, b),
            ),
            ("D9", r"The controller of (\S+) does not answer", silent),
            (
                "D9",
                r"A controller between (\S+) and its source",
                lambda it: world.troubled(vicinity | grid.vicinity(it), a, b, *DOWN, *CUT),
            ),
            ("D9", r"lost in restarts", lambda: world.troubled(vicinity, -NEVER, b, "kill") or trouble),
            (
                "D13",
                r"(\S+) did not move when it was commanded",
                lambda it: world.troubled([it], a - 5000, b, "jam", "local", "sluggish"),
            ),
            ("D13", r"Both sides are live", lambda: all(world.live[end].ever(a, b) for end in grid.ends[place])),
            ("D13", r"There is a fault at or beyond (\S+),", lambda it: world.faults_near(it, a, b)),
            ("D13", r"The fault on (\S+) is in the way", is_faulted),
            ("D13", r"(\S+) is off, and no healthy path", lambda it: world.live[it].ever(a, b, False)),
            ("D13", r"There is no live supply", lambda: any(world.live[it].ever(a, b, False) for it in grid.sources)),
            ("D13", r"No healthy path", lambda: order or is_faulted(place) or not self.had_path(place, a, b)),
            ("O9", r"operations log can't be written", lambda: world.troubled([place], a, b, "full")),
            ("O7", r"Earlier orders to this switch", lambda: self.was_crowded_out(order)),
            (
                "D11",
                r"is (\d+) kW short",
                lambda kw: (
                    self.is_shortfall(int(kw), place, a, b)
                    if order is None
                    else world.is_off_plan() or int(kw) <= sum(grid.load.values())
                ),
            ),
            (
                "D9",
                r"The controller of (\S+) has restarted since",
                lambda it: world.troubled([it], a + 4500, b, "kill"),
            ),
            (
                "O6",
                r"first asked before the oldest",
                lambda: world.troubled([place], a + 4500, b, "kill") or self.is_long_ago(order, place),
            ),
            ("O9", r"log of orders can't be written", lambda: world.troubled([place], a, b, "full")),
            ("H17", r"An operator's close has fed part .* beyond (\S+),", lambda it: self.was_fed_by_order(it, a, b)),
            (
                "D13",
                r"The section is faulted",
                lambda: is_faulted(place) if order is None else world.faults_near(place, a, b),
            ),
            (
                "D13",
                r"A fault is suspected in (\S+)\. ",
                lambda it: world.fault[it].ever(world.live[it].since(a) - 500, b),
            ),
            ("D9", r"a controller on the way to it does not answer", lambda: trouble),
            ("D9", r"had not all answered when its time was up", lambda: world.troubled(vicinity, a, b)),
            ("D12", r"still working on it", lambda: order is None and self.may_be_busy(place, a, b)),
        ]
        for promise, pattern, is_true in claims:
            found = re.search(pattern, detail)
            if found and all(name.isdigit() or name in grid.switches or name in grid.around for name in found.groups()):
                # A reason may stand while word of its end can't arrive.
                self.case(
                    promise,
                    is_true(*found.groups()),
                    a + 5000,
                    f"{text} got {reason}: {detail}",
                    promise not in ("O7", "O9") and trouble,
                )

    def was_fed_by_order(self, switch, a, b):
        """The switch is open, and since a side of it went dark an operator has closed a switch of its domain."""
        world = self.world
        since = min(
            (world.live[it].since(t) for it in self.grid.ends[switch] for t in (a, b) if not world.live[it].at(t)),
            default=a,
        )
        closes = [it for it in world.moves_between(since, b + 1100, self.grid.domain(switch)) if it["to"] == "closed"]
        return world.closed[switch].ever(a, b, False) and any(map(self.is_operators, closes))

    def was_crowded_out(self, order):
        """The orders before it left less than its travel, 1 s, and 1.5 s for its delays."""
        answers = [
            it
            for ev in ("served", "refused")
            for it in self.world.records[ev, order.by]
            if "do" in it and order.sent < it["t"] <= order.got
        ]
        refused = max((it["t"] for it in answers if it.get("reason") == "busy"), default=order.got)
        turn = max((it["t"] for it in answers if it["t"] < refused), default=None)
        limit = 30000 if order.verb == "normalize" else 5000
        is_delayed = self.world.troubled([order.by], order.sent, order.got)
        return (
            is_delayed
            or turn is not None
            and order.sent + limit - turn < self.grid.switches[order.by].get("operate_ms", 400) + 2500
        )

    def had_path(self, section, a, b):
        world, grid = self.world, self.grid
        is_sound = lambda end: (
            world.live[end].always(a, b)
            if end in grid.sources
            else not (world.fault[end].ever(a, b) or world.located[end].ever(a, b))
        )
        return bool(grid.sources.keys() & world.island(section, b, lambda _, end: is_sound(end)))

    def may_be_busy(self, section, a, b):
        """It is newly dark, or a route was open to it whatever the room, and it has not been busy for 30 s."""
        world, grid = self.world, self.grid
        if (
            world.live[section].ever(a - grid.dead_times - grid.ride_through, b)
            or world.fault[section].ever(a, b)
            or world.located[section].ever(a, b)
        ):
            return True
        told = [
            it
            for it in world.records["refused"]
            if section in it["sections"] and world.live[section].since(b) < it["t"] < b
        ]
        if told and told[-1]["reason"] == "busy" and told[-1]["t"] < b - 30000:
            return False
        if any(move["cause"] == "trip" for move in world.moves_between(a, b, grid.domain(section))):
            return True

        def is_open(switch, end):
            if (
                any(world.tag[it, end].always(a, b) for it in grid.around[end] + grid.around[section])
                or world.fault[end].always(a, b)
                and world.located[end].always(a, b)
            ):
                return False
            if (
                world.closed[switch].ever(a, b + 1100)
                or self.closes_asked(switch, a, b)
                or world.live[end].ever(a, b)
                and world.live[grid.beyond(switch, end)].ever(a, b)
            ):
                return True
            advises = world.latch[switch, "advise_only"].always(a, b) and not self.may_be_approved(switch, a, b)
            return not (
                advises
                or world.latch[switch, "hold"].always(a, b)
                or world.latch[switch, "automation_off"].always(a, b)
            )

        return any(world.live[it].ever(a, b) for it in world.island(section, b, is_open))

    def may_be_approved(self, switch, a, b, advising=None):
        """Each advising feeder of it was approved in the minute before, in an outage beside it that still stands."""
        world, grid = self.world, self.grid
        dark = [end for end in grid.ends[switch] if world.live[end].always(a, b, False)]
        since = max([a - 61000] + [world.live[end].since(a) for end in dark])
        advising = advising or [it for it in grid.feeders[switch] if world.latch[it, "advise_only"].always(a - 2000, b)]
        return all(
            any(it.outcome != "refused" for it in self.pending(breaker, ["approve"], since, b)) for breaker in advising
        )

    def is_shortfall(self, kw, section, a, b):
        """Some route lacks that much, within 5% or 10 kW. While switches move, flows and bookings are unknown."""
        world, grid = self.world, self.grid
        if world.is_off_plan():
            return True
        if world.moves_between(a - 1000, b) or any(
            (it.verb == "normalize" or self.would_close(it)) and it.sent < b and it.got > a for it in self.orders
        ):
            return kw <= sum(grid.load.values())
        (feed, flow), stack = world.feed(b), [([section], 0)]
        while stack:
            sections, short = stack.pop()
            load = sum(grid.load[it] for it in sections)
            for switch in grid.around[sections[-1]]:
                end, here = (
                    grid.beyond(switch, sections[-1]),
                    max(short, load - grid.switches[switch].get("rating_kw", NEVER)),
                )
                if world.live[end].at(b):
                    if abs(max(here, load - grid.room(feed, flow, end)) - kw) <= max(10, kw / 20):
                        return True
                elif end in grid.load and end not in sections:
                    stack.append((sections + [end], here))

    # Views, versions and logs.

    def judge_views(self):
        world, grid, shown, meaning = self.world, self.grid, defaultdict(list), {}
        rows = [(call, call["target"], call["reply"]) for call in self.answers["switch"]]
        rows += [(call, row["switch"], row) for call in self.answers["view"] for row in call["reply"]["switches"]]
        for call, switch, row in sorted(rows, key=lambda it: it[0]["got"]):
            by, a, b = call["target"], call["sent"], call["got"]
            text = f"`{call['verb']} {by}` shows {switch} {row['position']}, version {row['version']}"
            if row.get("owner") == "silent":
                self.case("O15", world.troubled([switch], a, b, *DOWN), a, f"{text}, and calls it silent")
            if "owner" in row and world.is_away(switch, a - SLACK, b + SLACK):
                self.case("O15", row["owner"] == "silent", a, f"{text}, and doesn't call it silent")
            lagging = switch != by and (world.troubled(grid.domain(by), a - 2500, b))
            if row["position"] is None:
                if switch != by:
                    self.case("B6 D5", False, a, text, lagging)
                continue
            is_closed = row["position"] == "closed"
            if switch == by:
                self.case("B4 L2", world.closed[switch].ever(a - 500, b, is_closed), a, text)
            else:
                self.case(
                    "B6 D5",
                    world.closed[switch].ever(a - 2000, b, is_closed),
                    a,
                    text,
                    lagging or len(world.closed[switch].during(a - 4000, b)) > 2,
                )
            self.case(
                "L5",
                row["version"] % 2 == is_closed
                and meaning.setdefault((switch, row["version"]), is_closed) == is_closed,
                a,
                text,
            )
            earlier = shown[by, switch]
            before = max((version for got, version in earlier if got <= a), default=0)
            self.case("B5 L3", row["version"] >= before, a, f"{text}, after {before}")
            earlier[:] = earlier[-20:] + [(b, max(before, row["version"]))]
        for call in self.answers["switch"]:
            self.check_switch(call["reply"], call["target"], call["sent"] - 500, call["got"])
        for call in self.answers["agree"]:
            a, b, domain = call["sent"], call["got"], grid.domain(call["target"])
            if call["reply"]["agrees"]:
                self.case(
                    "O14",
                    call["reply"]["answered"] == len(domain),
                    a,
                    f"`agree {call['target']}` counts {call['reply']['answered']} of {len(domain)}",
                )
            else:
                unsettled = world.moves_between(a - 2100, b, domain) or any(
                    world.troubled(grid.domain(it), a - 2500, b) for it in domain
                )
                self.case(
                    "B6 D5",
                    False,
                    a,
                    f"`agree {call['target']}` fails: {call['reply']['differences'][:2]} {call['reply']['silent']}",
                    unsettled,
                )
        for call in self.answers["topology"]:
            self.check_topology(call["reply"], call["target"], call["sent"], call["got"])

    def check_switch(self, reply, switch, a, b):
        world = self.world
        lines = {
            name: world.latch[switch, latch]
            for name, latch in [
                ("held", "hold"),
                ("handle_down", "handle"),
                ("reclosing", "reclosing"),
                ("advise_only", "advise_only"),
            ]
        }
        wrong = [name for name, line in lines.items() if not line.ever(a, b, reply[name])]
        for side in (side for side in reply["sides"] if side["section"] in self.grid.load):
            section = side["section"]
            wrong += ["live"] * (
                not world.live[section].ever(a - self.island_ms, b, side["live"])
                and not world.troubled([switch], a, b, *SENSORS)
            ) + ["tag"] * (
                not world.tag[switch, section].ever(a, b, side["hot_line_tag"])
                and not world.may_be_covered(section, a, b)
            )
        if not world.moves_between(a, b) and not world.is_off_plan():
            feed, flow = world.feed(a)
            wrong += ["load_kw"] * (
                abs(reply["load_kw"] - sum(flow[end] for end in self.grid.ends[switch] if feed.get(end) == switch)) > 2
            )
        self.case("O14", not wrong, a, f"`switch {switch}` is wrong about {wrong}")

    def check_topology(self, reply, by, a, b):
        world, grid, domain = self.world, self.grid, self.grid.domain(by)
        feeders = {it["breaker"] for it in reply["feeders"]} - set(grid.ties)
        listed = [fed["section"] for it in reply["feeders"] for fed in it["sections"]] + [
            s for it in reply["islands"] for s in it["sections"]
        ]
        is_whole = sorted(listed) == [
            it for it in grid.section_ids if grid.feeder_of[it] in feeders
        ] and feeders == domain & set(grid.breakers)
        adds_up = all(
            abs(it["load_kw"] - sum(grid.load[fed["section"]] for fed in it["sections"])) < 0.5
            for it in reply["feeders"]
        )
        self.case("O14", is_whole and adds_up, a, f"`topology {by}` doesn't list each section once, with its load")
        if not world.moves_between(a - 2100, b, domain):
            feed = grid.walk({it for it in domain if world.closed[it].at(a)}, grid.sources)[0]
            truth = {
                section: switch
                for section, switch in feed.items()
                if grid.feeder_of[section] in feeders
                and all(
                    grid.feeder_of.get(end, grid.breakers[0]) in feeders or end in grid.sources
                    for it in grid.way_up(feed, section)
                    for end in grid.ends[it]
                )
            }
            told = {fed["section"]: fed["through"] for it in reply["feeders"] for fed in it["sections"]}
            self.case(
                "O14",
                told == truth,
                a,
                f"`topology {by}` is wrong about {sorted(told.items() ^ truth.items())[:4]}",
                world.troubled(domain, a - 2500, b),
            )

    def judge_logs(self):
        world = self.world
        for switch in self.grid.switch_ids:
            acks, synced = world.records["ack", switch], {}
            for record in world.records["synced", switch]:
                synced.setdefault(record["version"], record["t"])
            for ack in acks:
                self.case(
                    "B3 L1",
                    synced.get(ack["version"], NEVER) <= ack["t"],
                    ack["t"],
                    f"{switch} acknowledged {ack['version']} before its sync",
                )
            for call in self.answers["log", switch]:
                rows = call["reply"]["operations"]
                versions = [row["version"] for row in rows]
                missing = [
                    it["version"]
                    for it in acks
                    if it["t"] < call["sent"]
                    and it["version"] not in versions
                    and not world.lost_disk(switch, it["t"] - 1, call["got"])
                ]
                self.case("B3 L1", not missing, call["sent"], f"the log of {switch} lacks acknowledged {missing}")
                self.case(
                    "B5 L3", versions == sorted(set(versions)), call["sent"], f"the log of {switch} is out of order"
                )
            seen = {row["version"]: row for call in self.answers["log", switch] for row in call["reply"]["operations"]}
            for row in seen.values():
                if row["version"] in synced:
                    self.check_log_row(switch, row, synced[row["version"]])
            for (id, position), count in Counter(
                (row["order"], row["position"]) for row in seen.values() if row["order"]
            ).items():
                orders = [it for verb in ("open", "close", "release") for it in self.given[verb, switch] if it.id == id]
                if orders:
                    self.case(
                        "O6",
                        count <= len(orders),
                        orders[0].sent,
                        f"{orders[0].text} is in the log {count} times",
                        world.lost_disk(switch, orders[0].sent, orders[-1].got),
                    )
            for kind, start, end, record in world.troubles[switch]:
                if kind == "kill":
                    again = start + record["for_ms"]
                    other = any(
                        it[3] is not record and it[0] in DOWN + DISK and it[1] <= again + 5000 and it[2] >= start
                        for it in world.troubles[switch]
                    )
                    self.case(
                        "L4" if record.get("disk", "kept") == "kept" else "L4 L9",
                        any(again - 300 <= it["t"] <= again + 5000 for it in world.records["ready", switch]),
                        again,
                        f"{switch} was not ready in 5 s",
                        other,
                    )
                elif kind == "full":
                    self.case(
                        "L10",
                        not any(start + 300 < t < end - 300 for t in synced.values()),
                        start,
                        f"{switch} synced on a full disk",
                        world.troubled([switch], start, end, "kill", "slow"),
                    )
        for order in self.done("open", "close"):
            switch = order.target
            synced = [it for it in world.records["synced", switch] if it["t"] <= order.got + SLACK]
            standing = [it for it in synced if it["t"] >= order.sent] + [it for it in synced if it["t"] < order.sent][
                -1:
            ]
            self.case(
                "O5",
                any(it["version"] % 2 == (order.verb == "close") for it in standing),
                order.sent,
                f"{order.text} is done, with no such position on the disk",
                world.closed[switch].at(order.sent) == (order.verb == "close")
                and world.troubled([switch], order.sent, order.got),
            )

    def check_log_row(self, switch, row, synced):
        world, why, text = self.world, row["why"], f"the log of {switch} has {row}"
        moves = [
            move
            for move in world.moves
            if move["switch"] == switch and move["to"] == row["position"] and move["t"] <= synced + SLACK
        ]
        moves = (
            [move for move in moves if move["t"] > synced - 30000]
            if world.troubled([switch], synced - 100, synced)
            else moves[-2:]
        )
        if why == "found_so":
            return self.case(
                "O16",
                synced < 0
                or world.troubled([switch], synced - 8000, synced, "kill")
                or not moves
                or moves[-1]["t"] < synced - 1500,
                synced,
                f"{text}, though it was running",
            )
        if why == "not_recorded":
            was_away = world.troubled([switch], synced - 8000, synced, *DOWN)
            is_true = was_away and any(move["cause"] in ("reclose", "command") for move in moves)
            return self.case("O16", is_true and row["position"] == "closed", synced, f"{text}, though it was running")
        cause = {"protection": ("trip", "reclose"), "handle": ("hand",), "other": ("other",)}.get(why, ("command",))
        self.case(
            "O16",
            any(move["cause"] in cause for move in moves),
            synced,
            f"{text}, after {[move['cause'] for move in moves]}",
            not moves
            and world.troubled([switch], synced - 100, synced)
            or why == "other"
            and world.troubled([switch], synced - 2000, synced, "kill", "sluggish"),
        )
        # The lab numbers its crew's orders from 2^60.
        if why == "order" and row["order"] < 2**60:
            order = next((it for it in self.orders if it.id == row["order"]), None)
            is_own = order and order.target == switch
            # A close between dark sections may have another switch open a ring.
            fits = order and (
                order.verb == "approve"
                or self.would_close(order)
                and not is_own
                and row["position"] == "open"
                or is_own
                and order.verb == {"open": "open", "closed": "close"}[row["position"]]
                or is_own
                and (order.verb, row["position"]) == ("release", "closed")
                and any(map(self.is_released, moves))
            )
            self.case(
                "O16",
                fits and row["ordered_by"] == (getattr(order, "as") if is_own else None),
                synced,
                f"{text}, for {order and order.text}",
                order and order.verb == "approve",
            )
