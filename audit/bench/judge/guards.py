"""When holds, tags, settings and verdicts surely stood, and when they may have, by what the clients were told."""

from collections.abc import Iterable
from dataclasses import dataclass
from math import inf

from ...timeline import Json, Spells
from .truth import Truth

# An order is dated by its client within this of being given.
DATING_S = 0.5
# How long an order can still act once the last mishap on its way is over.
LINGER_S = 10
APPROVAL_S = 60
MODES = ("on", "off", "advise")
# With these the driver may miss events, and then holds a switch that has opened.
BLINDS_DRIVER = [f"driver {what}" for what in ("killed", "paused", "starved", "read_only", "store_lost")]
BLINDS_DRIVER += ["relay cut", "relay restarted"]


@dataclass(frozen=True)
class Order:
    line: Json
    verb: str
    at: str
    holder: str
    outcome: str
    sent: float
    answered: float
    # The latest time at which it counts as given, and the latest at which it can have acted.
    dated: float
    spent: float
    first_try: "Order | None"

    def __str__(self) -> str:
        return f"`{f'{self.verb} {self.at} {self.holder}'.strip()}` through {self.line['via']}"


@dataclass(frozen=True)
class Guard:
    """A protection that surely stood from `start` to `end`."""

    kind: str
    at: str
    holder: str
    asked: float
    start: float
    end: float


class Guards:
    def __init__(self, truth: Truth) -> None:
        self.truth, self.grid = truth, truth.grid
        self.orders: list[Order] = []
        for line in truth.of_kind["order"]:
            self.orders.append(self._order(line))
        self.sure: list[Guard] = []
        self.possible = Spells[tuple[str, str]]()
        self.possible_tags = Spells[tuple[str, str]]()
        self._from_orders()
        self._from_the_field()

    def _order(self, line: Json) -> Order:
        sent, answered = line["sent"], line["t"]
        spent = answered
        if line["outcome"] == "unknown":
            spans = [span for switch in self.truth.domain(line["at"]) for span in self.truth.troubles.of(switch)]
            ends = [end for start, end in spans if start < answered and end > sent]
            spent = max([answered, *ends]) + (LINGER_S if ends or line.get("detail") != "not confirmed" else 0)
        first = next((order for order in self.orders if line["id"] and order.line["id"] == line["id"]), None)
        dated = line.get("dated", min(answered, sent + DATING_S))
        return Order(
            line, line["verb"], line["at"], line["holder"], line["outcome"], sent, answered, dated, spent, first
        )

    def acting(self, verbs: Iterable[str], places: Iterable[str], start: float, end: float) -> list[Order]:
        """The orders that may have acted in this time."""
        may_act = (order for order in self.orders if order.outcome in ("done", "unknown") and order.verb in verbs)
        return [order for order in may_act if order.at in places and order.sent <= end and order.spent >= start]

    def _lifts(self, kind: str, at: str, holder: str, since: float) -> list[Order]:
        if kind == "tag":
            untags = self.acting(["untag"], self.grid.load_kw, since, inf)
            here = [it for it in untags if it.at in self.truth.parts(at, since, it.answered)]
            return [it for it in here if it.holder in (holder, "?")]
        verbs = set(MODES) - {kind} if kind in MODES else {"close", "release"}
        return self.acting(verbs, [at], since, inf)

    def _surely(self, kind: str, at: str, holder: str, asked: float, start: float) -> None:
        """An order never ends a protection that was set after it was first given, though it may set another mode."""
        lifts = [it for it in self._lifts(kind, at, holder, asked) if it.dated >= asked or it.verb == "advise"]
        self.sure.append(Guard(kind, at, holder, asked, start, min((it.sent for it in lifts), default=inf)))

    def _possibly(self, kind: str, at: str, holder: str, start: float, set_by: float) -> None:
        lifts = [it for it in self._lifts(kind, at, holder, set_by) if (it.at, it.holder) == (at, holder)]
        ends = [it.answered for it in lifts if it.outcome == "done" and it.sent > set_by and not it.first_try]
        self.possible.add((kind, at), start, min(ends, default=inf))
        self.possible_tags.add((at, holder), start, min(ends, default=inf))

    def _from_orders(self) -> None:
        for order in self.acting(["open", "tag", "off", "advise"], [*self.grid.switches, *self.grid.load_kw], 0, inf):
            kind = "hold" if order.verb == "open" else order.verb
            self._possibly(kind, order.at, order.holder, order.sent, order.spent)
            if order.outcome == "done" and not order.first_try:
                self._surely(kind, order.at, order.holder, order.sent, order.answered)

    def _from_the_field(self) -> None:
        truth = self.truth
        for breaker in self.grid.breakers:
            self._possibly("advise", breaker, "", truth.zero, truth.zero)
        for move in truth.moves:
            if move.cause in ("panel_open", "handle_down"):
                self._surely("hold", move.switch, "", move.t, move.t)
        for line in truth.of_kind["panel_open"] + truth.of_kind["handle_down"]:
            self._possibly("hold", line["at"], "", line["t"], line["t"])
        for (switch, what), spans in truth.mishaps.spans.items():
            for start, end in spans if what in BLINDS_DRIVER else []:
                if False in truth.was_closed(switch, start, end + 2):
                    closed = next(
                        (it.t for it in truth.moves if it.switch == switch and it.closed and it.t > end + 2), inf
                    )
                    self.possible.add(("hold", switch), start, min(closed, self._put_back_after(end)))
        makes_tags = truth.of_kind["bypass"] + truth.of_kind["unbypass"]
        for line in makes_tags + [it for it in truth.of_kind["mishap"] if it["what"] == "driver store_lost"]:
            for section in self.grid.switches[line["at"]].ends:
                self.possible.add(("tag", section), line.get("sent") or line["t"], self._put_back_after(line["t"]))
        for line in truth.of_kind["fault"] + truth.of_kind["temporary"]:
            self.possible.add(("verdict", line["at"]), line["t"], self._verdict_ends(line))

    def _put_back_after(self, t: float) -> float:
        return next((line["t"] for line in self.truth.of_kind["put_back"] if line["t"] > t), inf)

    def _verdict_ends(self, fault: Json) -> float:
        """A repair is heard of by its report, or by a second of healthy voltage."""
        truth, section = self.truth, fault["at"]
        gone = next((line["t"] for line in truth.after("repair", fault) if line["at"] == section), inf)
        reports = [it for it in self.acting(["repaired"], [section], gone, inf) if it.outcome == "done"]
        times = [gone, *truth.layout.changes(gone, inf)]
        healthy = next((t + 1 for t in times if truth.was_live(section, t, t + 1) == {True}), inf)
        return min([healthy, *(report.answered for report in reports)])

    def of(self, *kinds: str) -> list[Guard]:
        return [guard for guard in self.sure if guard.kind in kinds and guard.start < guard.end]

    def stood(self, kind: str, at: str, start: float, end: float) -> bool:
        return any((it.kind, it.at) == (kind, at) and it.start < start and end < it.end for it in self.sure)

    def may_stand(self, kind: str, at: str, start: float, end: float) -> bool:
        places = self.truth.parts(at, start, end) if at in self.grid.load_kw else {at}
        return self.possible.touches_any([(kind, place) for place in places], start, end)

    def is_approved(self, breaker: str, t: float) -> bool:
        return bool(self.acting(["approve"], [breaker], t - APPROVAL_S, t))

    def ratings_kw(self, switch: str, start: float, end: float) -> list[float]:
        """Those that some controller may have had. A push binds once it has left nobody behind."""
        ratings = [self.grid.switches[switch].rating_kw]
        for push in self.truth.of_kind["push"]:
            if push["sent"] < end:
                is_whole = push["status"] == 0 and push["t"] < start
                ratings = [*([] if is_whole else ratings), push["ratings"].get(switch, inf)]
        return ratings
