"""Judges one round of stops against the plant's record. No rule here has a deadline."""

from collections import Counter, defaultdict
from math import inf

from ..grid import Grid
from ..plant import Plant
from ..timeline import Json, Spells, Timeline
from ..verdicts import Verdicts
from .judge import Call

PROMISES = {
    "one source": "no live island has two feeds or a loop",
    "stays off": "from a done stop until its holder's lift, automation is off at every switch of the feeder",
    "no close": "and none of them is told to close",
    "stays blocked": "with `--no-reclose`, each of its breakers and reclosers is blocked for all that time",
    "locks out": "and one that trips does not reclose",
    "listed": "`stops` lists it meanwhile, or calls that breaker unknown",
    "lifted": "`stops` does not list a stop whose lift was done",
    "confirmed": "if `stops` confirms a block and exits with 0, each of those relays is blocked",
    "silent relay": "it names a relay under a block whose controller is dead, and exits with 1",
    "all ends": "once every stop is lifted, no block stays and automation is on",
    "exit status": "the exit status matches the answer",
}
# A feeder that is still in trouble this long before the last question may not have heard of the last lift.
QUIET_MS = 3000


class StopsJudge:
    def __init__(self, grid: Grid, trace: list[Json], calls: list[Json]) -> None:
        self.grid, self.calls = grid, [Call(**call) for call in calls]
        self.counts: dict[str, Counter[str]] = defaultdict(Counter)
        self.breaks: list[tuple[str, str]] = []
        self.listings = [call for call in self.calls if call.verb == "stops" and call.reply]
        self.closes = [line for line in trace if line["ev"] == "command" and line["to"] == "closed"]
        self.latches: dict[tuple[str, str], Timeline[bool]] = defaultdict(lambda: Timeline(False))
        for line in (line for line in trace if line["ev"] == "latch"):
            self.latches[line["switch"], line["latch"]].set(line["t"], line["set"])
        self.dead, self.troubled, self.disk_lost = Spells[str](), Spells[str](), dict[str, float]()
        for line in (line for line in trace if line["ev"] == "event" and "for_ms" in line):
            self.note_trouble(line)
        verdicts = Verdicts()
        self.plant = Plant(grid, trace, verdicts)
        self.counts["one source"]["held"] = verdicts.held["One source"]
        for t, sentence in verdicts.broken["One source"]:
            self.case("one source", False, f"{sentence} at {t:.0f} ms")
        for call in self.calls:
            self.judge(call)
        self.judge_end(self.listings[-1])

    def note_trouble(self, event: Json) -> None:
        start, end = event["t"], event["t"] + event["for_ms"]
        for switch in event.get("between") or [event["switch"]]:
            self.troubled.add(switch, start, end)
        if event["do"] == "kill":
            self.dead.add(event["switch"], start, end)
        if event.get("disk", "kept") != "kept":
            self.disk_lost.setdefault(event["switch"], start)

    def case(self, promise: str, is_kept: bool, sentence: str, is_excused: bool = False) -> None:
        verdict = "held" if is_kept else "excused" if is_excused else "broken"
        self.counts[promise][verdict] += 1
        if verdict == "broken":
            self.breaks.append((promise, sentence))

    def reclosers(self, breaker: str) -> list[str]:
        return sorted(name for name in self.grid.switches_of[breaker] if self.grid.switches[name].recloses)

    def has_lost_disk(self, breaker: str, t: float) -> bool:
        return self.disk_lost.get(breaker, inf) < t

    def judge(self, call: Call) -> None:
        if "done" in call.reply:
            self.case("exit status", call.exit == (0 if call.is_done else 1), f"{call} exited with {call.exit}")
        if call.verb == "stops" and call.reply:
            self.judge_blocks_told(call)
        elif call.is_done and call.option("--holder"):
            (self.judge_stop if call.names[0] == "off" else self.judge_lift)(call)

    def end_of(self, stop: Call) -> float:
        """When its holder first asked for a lift that was not refused. A lost disk may lose its name, too."""
        breaker, ends = stop.names[1], [inf]
        for lift in (one for one in self.calls if one.names == ["on", breaker] and not one.is_refused):
            is_nameless = "--unknown-holders" in lift.words and self.has_lost_disk(breaker, lift.got)
            if lift.got > stop.got and (is_nameless or lift.option("--holder") == stop.option("--holder")):
                ends.append(max(lift.sent, stop.got))
        return min(ends)

    def judge_stop(self, stop: Call) -> None:
        breaker, until = stop.names[1], self.end_of(stop)
        if until == stop.got:
            return
        members = sorted(self.grid.switches_of[breaker])
        on = [name for name in members if False in self.latches[name, "automation_off"].during(stop.got, until)]
        self.case("stays off", not on, f"automation was on at {on} after {stop}")
        closes = [
            (it["switch"], it["t"]) for it in self.closes if it["switch"] in members and stop.got < it["t"] < until
        ]
        self.case("no close", not closes, f"{closes} were told to close after {stop}")
        for name in self.reclosers(breaker) if "--no-reclose" in stop.words else ():
            self.judge_block(stop, name, until)
        for listing in (one for one in self.listings if stop.got < one.sent and one.got < until):
            rows = [row for row in listing.reply["stops"] if row["breaker"] == breaker]
            mine = [row for row in rows if row["holder"] == stop.option("--holder")]
            is_listed = any(row["no_reclose"] == ("--no-reclose" in stop.words) for row in mine)
            is_unknown = listing.exit != 0 and f"'{breaker}'" in str(listing.reply["unknown"])
            is_nameless = self.has_lost_disk(breaker, listing.got) and any(row["whose"] == "unknown" for row in rows)
            self.case("listed", is_listed or is_unknown, f"{listing} lacks {stop}", is_nameless)

    def judge_block(self, stop: Call, name: str, until: float) -> None:
        is_blocked = False not in self.latches[name, "reclose_block"].during(stop.got, until)
        self.case("stays blocked", is_blocked, f"{name} was not blocked after {stop}")
        moves = [move for move in self.plant.moves_of[name] if stop.got < move.t < until]
        for move in (move for move in moves if move.cause in ("trip", "reclose")):
            self.case("locks out", move.cause == "trip", f"{name} reclosed at {move.t:.0f} ms, after {stop}")

    def judge_lift(self, lift: Call) -> None:
        for listing in (one for one in self.listings if lift.got < one.sent):
            is_listed = any(row["holder"] == lift.option("--holder") for row in listing.reply["stops"])
            self.case("lifted", not is_listed, f"{listing} has the stop after {lift}")

    def judge_blocks_told(self, listing: Call) -> None:
        blocks = [row for row in listing.reply["stops"] if row["no_reclose"]]
        confirmed = {name for row in blocks if row["block_confirmed"] for name in self.reclosers(row["breaker"])}
        for name in sorted(confirmed) if listing.exit == 0 else ():
            was_blocked = True in self.latches[name, "reclose_block"].during(listing.sent, listing.got)
            self.case("confirmed", was_blocked, f"{listing} confirms a block that {name} lacks")
        for name in sorted({name for row in blocks for name in self.reclosers(row["breaker"])}):
            if any(start < listing.sent and listing.got < end for start, end in self.dead.of(name)):
                is_named = listing.exit == 1 and f"'{name}'" in str(listing.reply.get("block_unknown"))
                self.case("silent relay", is_named, f"{listing} does not name {name}, whose controller is dead")

    def judge_end(self, listing: Call) -> None:
        is_troubled = self.troubled.touches_any(self.grid.switches, listing.sent - QUIET_MS, listing.got)
        set_now = sorted(key for key, latch in self.latches.items() if False not in latch.during(listing.sent, inf))
        left = [key for key in set_now if key[1] in ("reclose_block", "automation_off", "stopped")]
        sentence = f"{left} and {listing.reply['stops']} stand at {listing}"
        self.case("all ends", not left and not listing.reply["stops"], sentence, is_troubled)
