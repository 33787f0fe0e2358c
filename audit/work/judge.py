"""Judges one round's calls against the plant's record. No rule here has a deadline."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from math import inf

from ..grid import Grid
from ..plant import Plant
from ..timeline import Json, Timeline
from ..verdicts import Verdicts

PROMISES = {
    "one source": "no live island has two feeds or a loop",
    "ratings": "no close takes a switch past its rating",
    "isolated": "a done `isolate` leaves its section dark, and every switch round it open and held",
    "stays dark": "then none of those closes, and the section is dark, until that holder's `return`",
    "stays held": "nor does any of those holds end, unless a person orders that",
    "others' load": "a job's `open` darkens only its own sections, and what its sheet dropped",
    "unloaded": "a done `unload` or `open` leaves the switch open and held",
    "others' holds": "no `return` ends that hold",
    "others' line": "nor does anything feed the line that it darkened",
    "returned": "a done `return` leaves its section live, unless its answer shows a tag",
    "transferred": "a done `transfer` leaves one switch open and the other closed",
    "refused transfer": "a refused `transfer` did not open its switch",
    "refused job": "a refused job or dry run has no step that was done, and sent no order that it does not list",
    "acts once": "the repeat of a done `transfer` moves nothing",
    "exit status": "the exit status matches the answer",
    "tags end": "a tag whose `return` was done is not listed at the end",
}
JOBS = ("isolate", "return", "unload")
# A fault, its repair or a restart can make the controllers move switches by themselves for this long.
AFTERMATH_MS = 6000


@dataclass
class Call:
    who: str
    sent: float
    got: float
    words: list[str]
    exit: int
    reply: Json
    error: str

    @property
    def verb(self) -> str:
        return self.words[0]

    @property
    def names(self) -> list[str]:
        options = [n for n, word in enumerate(self.words) if word.startswith("--")]
        return self.words[1 : min(options, default=len(self.words))]

    @property
    def is_dry(self) -> bool:
        return "--dry-run" in self.words

    @property
    def is_done(self) -> bool:
        return bool(self.reply.get("done")) and not self.is_dry

    @property
    def is_refused(self) -> bool:
        outcomes = [one["outcome"] for one in self.reply.get("orders", [])] or [self.reply.get("outcome")]
        return set(outcomes) == {"refused"}

    def option(self, name: str) -> str | None:
        return self.words[self.words.index(name) + 1] if name in self.words else None

    def given(self) -> Iterator[tuple[str, str]]:
        """Each order that it says that it gave, with its switch or section."""
        if self.verb not in JOBS:
            yield from ((self.verb, name) for name in self.names[:1])
            return
        for step in self.reply.get("sheet", {}).get("steps", [])[: len(self.reply.get("results", []))]:
            yield step["order"], step.get("section") or step.get("switch") or step.get("open") or step.get("breaker")

    def __str__(self) -> str:
        return f"`{' '.join(self.words)}` ({self.sent:.0f} to {self.got:.0f} ms)"


class Judge:
    def __init__(self, grid: Grid, trace: list[Json], calls: list[Json]) -> None:
        self.grid, self.calls = grid, [Call(**call) for call in calls]
        self.counts: dict[str, Counter[str]] = defaultdict(Counter)
        self.breaks: list[tuple[str, str]] = []
        self.events = [line for line in trace if line["ev"] == "event"]
        self.answers = {line["order"]: line for line in trace if line["ev"] != "event" and line.get("order")}
        self.held = {name: Timeline(False) for name in grid.switches}
        for line in trace:
            if line["ev"] == "latch" and line["latch"] == "hold":
                self.held[line["switch"]].set(line["t"], line["set"])
        verdicts = Verdicts()
        self.plant = Plant(grid, trace, verdicts)
        self.counts["one source"]["held"] = verdicts.held["One source"]
        for t, sentence in verdicts.broken["One source"]:
            self.case("one source", False, f"{sentence} at {t:.0f} ms")
        self.judge_ratings()
        self.judge_unlisted_orders()
        for call in self.calls:
            self.judge(call)

    def case(self, promise: str, is_kept: bool, sentence: str, is_excused: bool = False) -> None:
        verdict = "held" if is_kept else "excused" if is_excused else "broken"
        self.counts[promise][verdict] += 1
        if verdict == "broken":
            self.breaks.append((promise, sentence))

    def judge(self, call: Call) -> None:
        if "done" in call.reply and not call.is_dry:
            self.case("exit status", call.exit == (0 if call.is_done else 1), f"{call} exited with {call.exit}")
        if call.verb in JOBS and (call.is_refused or call.is_dry):
            orders = [order for result in call.reply.get("results", []) for order in result["orders"]]
            self.case("refused job", all(one["outcome"] == "refused" for one in orders), f"{call} had acted")
        if call.verb in ("isolate", "unload"):
            self.judge_opens(call)
        if call.verb == "transfer":
            self.judge_transfer(call)
        elif call.is_done and call.verb == "isolate":
            self.judge_isolation(call)
        elif call.is_done and call.verb == "return":
            self.judge_return(call)
        elif call.is_done and call.verb in ("unload", "open"):
            self.judge_hold(call)

    def others(self, call: Call, start: float, end: float) -> list[Call]:
        return [one for one in self.calls if one is not call and one.sent <= end and start <= one.got]

    def is_stormy(self, start: float, end: float) -> bool:
        faults = (one for one in self.plant.faults if one.struck <= end and start <= one.repaired + AFTERMATH_MS)
        return any(faults)

    def orders_of(self, call: Call, kind: str) -> list[Json]:
        """The trace's orders of this kind that were first asked, and taken, during the call."""
        orders = (line for line in self.events if line["do"] == kind and line.get("order"))
        return [line for line in orders if call.sent <= line["t"] - line.get("age_ms", 0) and line["t"] <= call.got]

    def judge_ratings(self) -> None:
        for move in (move for move in self.plant.moves if move.energized):
            flows = self.plant.flow_kw
            over = [name for name, one in self.grid.switches.items() if flows[name].at(move.t) > one.rating_kw]
            self.case("ratings", not over, f"{move.switch} closed at {move.t:.0f} ms and overloaded {over}")

    def judge_unlisted_orders(self) -> None:
        for line in (line for line in self.events if line.get("order") and line["do"] != "repair"):
            order = line["do"], line.get("section") or line["switch"]
            is_listed = any(call.sent <= line["t"] and order in call.given() for call in self.near(line))
            self.case("refused job", is_listed, f"nobody was told of {order} at {line['t']:.0f} ms")

    def near(self, order: Json) -> list[Call]:
        return [call for call in self.calls if order["t"] - order.get("age_ms", 0) <= call.got]

    def judge_isolation(self, call: Call) -> None:
        mine = (one for one in self.calls if one.option("--holder") == call.option("--holder"))
        until = min((one.sent for one in mine if one.verb == "return" and one.sent > call.sent), default=inf)
        for section in call.names:
            round_it, live = self.grid.boundary[section], self.plant.live[section]
            by_hand = [
                one
                for one in self.others(call, call.sent, until)
                if one.verb in ("release", "close") and one.names[0] in round_it
            ]
            is_open = not live.at(call.got) and all(self.plant.position[it].at(call.got) == "open" for it in round_it)
            is_held = all(self.held[it].at(call.got) for it in round_it)
            self.case("isolated", is_open and is_held, f"{section} after {call}", is_open and bool(by_hand))
            closed = [it for it in round_it if "closed" in self.plant.position[it].during(call.got, until)]
            self.case("stays dark", not closed, f"{closed} closed beside {section} after {call}")
            freed = {it for it in round_it if False in self.held[it].during(call.got, until)}
            is_ordered = freed <= {one.names[0] for one in by_hand}
            self.case("stays held", not freed, f"{freed} lost its hold beside {section} after {call}", is_ordered)

    def judge_opens(self, call: Call) -> None:
        sheet = call.reply.get("sheet", {})
        meant = {*call.names, *sheet.get("stays_dark", {}).get("sections", [])}
        for order in (it for it in self.orders_of(call, "open") if ("open", it["switch"]) in call.given()):
            answered = self.answers.get(order["order"], {}).get("t", call.got)
            for move in self.plant.moves_of[order["switch"]]:
                if move.cause == "command" and order["t"] <= move.commanded <= answered and move.to == "open":
                    rivals = self.others(call, order["t"], order["t"])
                    is_shared = any(("open", move.switch) in one.given() for one in rivals)
                    extra = sorted(move.darkened - meant)
                    sentence = f"{call} opened {move.switch} at {move.t:.0f} ms, which darkened {extra}"
                    self.case("others' load", not extra, sentence, is_shared)

    def judge_hold(self, call: Call) -> None:
        switch = call.names[0]
        lifts = (one for one in self.calls if one.verb in ("release", "close") and one.names == [switch])
        until = min((one.sent for one in lifts if one.sent > call.sent), default=inf)
        is_set = self.held[switch].at(call.got) and self.plant.position[switch].at(call.got) == "open"
        self.case("unloaded", is_set, f"{switch} after {call}")
        ends = (line for line in self.events if line["do"] == "kill" and line["switch"] == switch)
        lost_log = any(line.get("disk", "kept") != "kept" and line["t"] < until for line in ends)
        ended = self.held[switch].changes(call.got, until)
        self.case("others' holds", not ended, f"the hold of {call} ended at {ended[:1]} ms", lost_log)
        for move in (move for move in self.plant.moves_of[switch] if call.sent <= move.t <= call.got):
            # An opening before its own `open` is the blink of a transfer, or another job's.
            is_own = self.held[switch].at(move.t) and not self.is_before_open(call, move.t)
            for section in move.darkened if is_own else ():
                fed = self.plant.live[section].changes(move.t, min([until, *ended]))
                self.case("others' line", not fed, f"{section} was fed at {fed[:1]} ms, after {call} darkened it")

    def is_before_open(self, call: Call, t: float) -> bool:
        """Whether the job was still at its earlier steps. Its `open` is the last."""
        return t < call.sent + sum(result["took_ms"] for result in call.reply.get("results", [])[:-1])

    def judge_return(self, call: Call) -> None:
        shown = {one["section"]: one for one in (call.reply.get("standing") or {}).get("sections", [])}
        for section in call.names:
            if not shown.get(section, {}).get("tags"):
                was_live = True in self.plant.live[section].during(call.sent, call.got)
                self.case("returned", was_live, f"{section} was dark throughout {call}")
        for listing in (one for one in self.calls if one.verb == "tags" and one.sent > call.got):
            left = [tag for tag in listing.reply["tags"] if tag["holder"] == call.option("--holder")]
            self.case("tags end", not left, f"{left} hangs after {call}")

    def judge_transfer(self, call: Call) -> None:
        opens, closes = call.names
        moves = [it for it in self.plant.moves_of[opens] if it.cause == "command" and it.to == "open"]
        opened = [move.t for move in moves if call.sent <= move.commanded and move.t <= call.got]
        rivals = [order for one in self.others(call, call.sent, call.got) for order in one.given()]
        is_shared = any(kind == "normalize" or name == opens for kind, name in rivals)
        is_shared |= self.is_stormy(call.sent, call.got)
        earlier = (one for one in self.calls if one.sent < call.sent and one.is_done)
        if "--id" in call.words and any(one.words == call.words for one in earlier):
            self.case("acts once", not opened, f"{call} opened {opens} again at {opened} ms", is_shared)
        elif call.is_refused:
            self.case("refused transfer", not opened, f"{call} opened {opens} at {opened} ms", is_shared)
        elif call.is_done:
            one, other = self.plant.position[opens], self.plant.position[closes]
            times = [call.sent, *one.changes(call.sent, call.got), *other.changes(call.sent, call.got)]
            self.case("transferred", any((one.at(t), other.at(t)) == ("open", "closed") for t in times), str(call))
