"""Operators' orders, from the scenario and from the audit's clients, and what they forbid."""

from collections import defaultdict
from dataclasses import dataclass
from math import inf

from .fleet import Fleet
from .plant import Move, Plant
from .timeline import INSTANT, Json, Spells

ORDERS = ("open", "close", "release", "normalize", "tag", "untag", "automation_off", "automation_on")
# A reply may be on its way when its sender is killed.
REPLY_MS = 100
ENDS_UP = {"open": "open", "close": "closed"}
# The reason that a controller gives when it runs out of time.
TIMED_OUT = "unreachable"
LIFTED_BY = {"tag": "untag", "automation_off": "automation_on"}


@dataclass
class Order:
    kind: str
    switch: str
    section: str
    asked: float
    # When it was answered, or could no longer act.
    ended: float = inf
    # done, refused, interrupted, lost (sent to a dead controller) or unanswered
    outcome: str = "unanswered"
    reason: str = ""
    detail: str = ""
    by_client: bool = False
    # A repeat may be told the outcome of an earlier attempt.
    first_asked: float = inf
    # When its client stopped waiting.
    hung_up: float = inf

    def may_follow(self, other: "Order") -> bool:
        """Separate clients' orders that overlap in time may arrive either way round."""
        return self is not other and (self.asked >= other.asked or (self.by_client and self.ended > other.asked))


@dataclass(frozen=True)
class Hold:
    switch: str
    start: float
    end: float
    handle_raised: float
    opening: Move | None


def traced_orders(trace: list[Json], fleet: Fleet) -> list[Order]:
    orders: list[Order] = []
    waiting: dict[str, list[Order]] = defaultdict(list)
    for record in trace:
        t, kind = record["t"], record.get("do")
        if record["ev"] == "event" and kind in ORDERS:
            section = record.get("section", "")
            orders.append(Order(kind, record.get("switch") or min(fleet.grid.boundary[section]), section, t))
            if fleet.dead.touches(orders[-1].switch, t, t):
                orders[-1].ended, orders[-1].outcome = t, "lost"
            else:
                waiting[orders[-1].switch].append(orders[-1])
        elif record["ev"] == "event" and kind == "hand_open":
            orders.append(Order(kind, record["switch"], "", t, t, "done"))
        elif record["ev"] == "event" and kind == "kill":
            for order in waiting.pop(record["switch"], []):
                order.ended = t
        elif record["ev"] in ("served", "refused"):
            for order in [order for order in waiting[record["by"]] if order.kind == kind][:1]:
                waiting[record["by"]].remove(order)
                order.ended, order.outcome = t, "done" if record["ev"] == "served" else "refused"
                order.reason, order.detail = record.get("reason", ""), record.get("detail", "")
    return orders


def attempts_by_id(calls: list[Json]) -> list[list[Order]]:
    attempts: dict[int, list[Order]] = defaultdict(list)
    for exchange in calls:
        call = exchange["call"]
        if call["ask"] in ORDERS:
            order = Order(call["ask"], call["switch"], call["section"], exchange["sent"], by_client=True)
            order.hung_up = exchange["got"]
            if exchange["reply"]:
                answer = exchange["reply"]["orders"][0]
                order.ended, order.outcome = exchange["got"], answer["outcome"]
                order.reason, order.detail = answer["reason"] or "", answer["detail"] or ""
            attempts[call["id"]].append(order)
            order.first_asked = attempts[call["id"]][0].asked
    return list(attempts.values())


def may_act(attempts: list[Order], fleet: Fleet) -> list[Order]:
    """A repeat is an order of its own only if no earlier attempt is known to be on the controller's disk."""
    return [
        attempt
        for place, attempt in enumerate(attempts)
        if not any(remembered(earlier, attempt, fleet) for earlier in attempts[:place])
    ]


def remembered(earlier: Order, repeat: Order, fleet: Fleet) -> bool:
    first, last = sorted((earlier.ended, repeat.ended))
    lost = fleet.disk_lost.touches(earlier.switch, first - REPLY_MS, last)
    return earlier.outcome != "unanswered" and not lost


class Restrictions:
    """Holds, tags and automation off. Each binds while it is sure, and excuses deadlines while it may be there."""

    def __init__(self, plant: Plant, orders: list[Order]) -> None:
        self._plant = plant
        self.orders_of: dict[str, list[Order]] = defaultdict(list)
        for order in sorted(orders, key=lambda order: order.asked):
            self.orders_of[order.switch].append(order)
        self.holds: list[Hold] = []
        self.binding = {kind: Spells[str]() for kind in LIFTED_BY}
        self.may_be_held, self.may_be_barred, self.locked_out = Spells[str](), Spells[str](), Spells[str]()
        self.may_be_tagged = Spells[str]()
        # A tag bars the whole section, but hangs at one switch, and only that one shows it.
        self.hangs, self.may_hang = Spells[tuple[str, str]](), Spells[tuple[str, str]]()
        for order in orders:
            if order.kind in ("open", "hand_open") and order.outcome != "lost":
                self._note_hold(order)
            elif order.kind in LIFTED_BY and order.outcome != "lost":
                self._note_block(order)

    def is_operators(self, move: Move) -> bool:
        closes = (order for order in self.orders_of[move.switch] if order.kind == "close")
        return any(order.asked <= move.commanded <= order.ended for order in closes)

    def _later(self, order: Order, *kinds: str) -> list[Order]:
        others = (other for other in self.orders_of[order.switch] if other.kind in kinds)
        return [other for other in others if other.may_follow(order) and other.section == order.section]

    def _surely_over(self, order: Order, *kinds: str) -> float:
        if order.outcome == "refused":
            return order.ended
        enders = (other for other in self._later(order, *kinds) if other.ended >= order.ended or order.ended == inf)
        return min((other.ended for other in enders if other.outcome == "done"), default=inf)

    def _note_hold(self, order: Order) -> None:
        plant, name = self._plant, order.switch
        # The plant moves a moment after the crew's event, and a switch in travel lands after its controller's death.
        latest = order.ended + (plant.grid.switches[name].operate_ms + 100) * (order.outcome != "done") + 5
        moves = [move for move in plant.moves_of[name] if move.t >= order.asked]
        opening = next((move for move in moves if move.to == "open" and move.t <= latest), None)
        took_effect = opening.t if opening else order.asked
        closes = [move for move in moves if move.to == "closed" and move.t > took_effect and self.is_operators(move)]
        closed = closes[0].t if closes else inf
        over = self._surely_over(order, "close", "release")
        self.may_be_held.add(name, order.asked, over)
        enders = self._later(order, "close", "release")
        raised = min((other.asked for other in enders), default=inf) if order.kind == "hand_open" else -inf
        for place, section in enumerate(plant.last_fed(name, took_effect - INSTANT)):
            if not plant.is_live(section, took_effect):
                relit = min(plant.live[section].changes(took_effect, inf), default=inf)
                self.may_be_barred.add(section, order.asked, min(over, relit))
                self.locked_out.add(section, order.asked, min(raised, relit) if place == 0 else -inf)
        if order.outcome == "done":
            released = [other.asked for other in enders if other.kind == "release" and other.outcome != "lost"]
            start = opening.t if opening and opening.cause != "trip" else order.ended
            self.holds.append(Hold(name, start, min([closed, over, *released]), raised, opening))

    def _note_block(self, order: Order) -> None:
        lifter, grid = LIFTED_BY[order.kind], self._plant.grid
        if order.outcome == "done":
            lifted = min((other.asked for other in self._later(order, lifter)), default=inf)
            self.binding[order.kind].add(order.section or order.switch, order.ended, lifted)
            if order.kind == "tag":
                self.hangs.add((order.switch, order.section), order.ended, lifted)
        over = self._surely_over(order, lifter)
        if order.kind == "tag":
            self.may_be_tagged.add(order.section, order.asked, over)
            self.may_hang.add((order.switch, order.section), order.asked, over)
            self.may_be_barred.add(order.section, order.asked, over)
        for name in grid.boundary[order.section] if order.kind == "tag" else grid.switches_of[order.switch]:
            for start, end, position in self._plant.position[name].pieces():
                if position == "open":
                    self.may_be_held.add(name, max(start, order.asked), min(end, over))
