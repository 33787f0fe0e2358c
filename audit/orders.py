"""Operators' orders, from the scenario and from the audit's clients."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from math import inf

from .fleet import Fleet
from .timeline import Json

FEEDER_ORDERS = ("normalize", "automation_off", "automation_on", "advise_only", "approve")
ORDERS = ("open", "close", "release", "tag", "untag", *FEEDER_ORDERS)
# Openings that hold, though no controller was asked.
UNORDERED = ("hand_open", "trip")
# Where a client's word for an order is not the scenario's.
KIND_OF_CALL = {kind: kind for kind in ORDERS if kind != "advise_only"} | {"automation_advise": "advise_only"}
# A reply may be on its way when its sender is killed.
REPLY_MS = 100
ENDS_UP = {"open": "open", "close": "closed"}
# The reason that a controller gives when it runs out of time.
TIMED_OUT = "unreachable"


@dataclass
class Order:
    kind: str
    switch: str
    section: str
    asked: float
    # When it was answered, or could no longer act.
    ended: float = inf
    # done, refused, unknown (by its own word), interrupted, lost (sent to a dead controller) or unanswered
    outcome: str = "unanswered"
    reason: str = ""
    detail: str = ""
    by_client: bool = False
    # A repeat may be told the outcome of an earlier attempt.
    first_asked: float = inf
    # When its client stopped waiting.
    hung_up: float = inf

    def answer(self, t: float, outcome: str, reason: str | None, detail: str | None) -> None:
        self.ended, self.reason, self.detail = t, reason or "", detail or ""
        self.outcome = "unknown" if "outcome unknown" in self.detail.lower() else outcome

    def may_follow(self, other: "Order") -> bool:
        """Separate clients' orders that overlap in time may arrive either way round."""
        return self is not other and (self.asked >= other.asked or (self.by_client and self.ended > other.asked))


def traced_orders(trace: list[Json], fleet: Fleet) -> list[Order]:
    orders: list[Order] = []
    waiting: dict[str, list[Order]] = defaultdict(list)
    for record in trace:
        t, kind = record["t"], record.get("do")
        if record["ev"] == "event" and kind in ORDERS:
            section = record.get("section", "")
            orders.append(Order(kind, record.get("switch") or min(fleet.grid.boundary[section]), section, t))
            if fleet.is_stopped(orders[-1].switch, t):
                orders[-1].ended, orders[-1].outcome = t, "lost"
            else:
                waiting[orders[-1].switch].append(orders[-1])
        elif record["ev"] == "event" and kind in UNORDERED:
            orders.append(Order(kind, record["switch"], "", t, t, "done"))
        elif record["ev"] == "event" and kind == "kill":
            for order in waiting.pop(record["switch"], []):
                order.ended = t
        elif record["ev"] in ("served", "refused"):
            for order in [order for order in waiting[record["by"]] if order.kind == kind][:1]:
                waiting[record["by"]].remove(order)
                outcome = "done" if record["ev"] == "served" else "refused"
                order.answer(t, outcome, record.get("reason"), record.get("detail"))
    return orders


def is_unsent(exchange: Json) -> bool:
    """Whether the console or a gateway turned the order down by itself."""
    return any(answer["outcome"] == "unsent" for answer in (exchange["reply"] or {}).get("orders", ()))


def with_gateways_choices(calls: list[Json], traced: list[Order]) -> Iterator[Json]:
    """A gateway chooses where its tag hangs, and may try several controllers. Only the trace shows which."""
    tried: dict[str, list[Order]] = defaultdict(list)
    for order in (order for order in traced if order.kind == "tag"):
        tried[order.section].append(order)
    for exchange in calls:
        call = exchange["call"]
        tags = tried[call["section"]] if call.get("via", "console") != "console" else []
        if not tags or is_unsent(exchange):
            yield exchange
            continue
        for place, tag in enumerate(sorted(tags, key=lambda tag: (tag.outcome != "done", tag.ended))):
            reply = None if place and call["ask"] == "tag" else exchange["reply"]
            yield exchange | {"call": call | {"switch": tag.switch, "id": call["id"] + place}, "reply": reply}


def attempts_by_id(calls: list[Json]) -> list[list[Order]]:
    attempts: dict[int, list[Order]] = defaultdict(list)
    for exchange in calls:
        call = exchange["call"]
        if call["ask"] in KIND_OF_CALL and not is_unsent(exchange):
            order = Order(KIND_OF_CALL[call["ask"]], call["switch"], call["section"], exchange["sent"], by_client=True)
            order.hung_up = exchange["got"]
            if exchange["reply"]:
                answer = exchange["reply"]["orders"][0]
                order.answer(exchange["got"], answer["outcome"], answer["reason"], answer["detail"])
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
