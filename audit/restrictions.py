"""What orders, handles and other openings forbid."""

from collections import defaultdict
from dataclasses import dataclass
from math import inf

from .fleet import Fleet
from .orders import REPLY_MS, UNORDERED, Order
from .plant import Move, Plant
from .timeline import INSTANT, Spells

# A controller notes its tags' holders within this time of an order or a move.
NOTED_MS = 2000

LIFTED_BY = {
    "tag": ("untag",),
    "automation_off": ("automation_on", "advise_only"),
    "advise_only": ("automation_on", "automation_off"),
}


@dataclass(frozen=True)
class Hold:
    switch: str
    start: float
    end: float
    handle_raised: float
    opening: Move | None


class Restrictions:
    """Holds, tags and automation off. Each binds while it is sure."""

    def __init__(self, plant: Plant, fleet: Fleet, orders: list[Order]) -> None:
        self._plant, self._fleet = plant, fleet
        self.orders_of: dict[str, list[Order]] = defaultdict(list)
        for order in sorted(orders, key=lambda order: order.asked):
            self.orders_of[order.switch].append(order)
        self.holds: list[Hold] = []
        self.binding = {kind: Spells[str]() for kind in LIFTED_BY}
        # A tag bars the whole section, but hangs at one switch, and only that one shows it.
        self.hangs, self.may_hang = Spells[tuple[str, str]](), Spells[tuple[str, str]]()
        for order in orders:
            if order.kind in ("open", *UNORDERED) and order.outcome != "lost":
                self._note_hold(order)
            elif order.kind in LIFTED_BY and order.outcome != "lost":
                self._note_block(order)

    def is_operators(self, move: Move, kind: str = "close") -> bool:
        closes = (order for order in self.orders_of[move.switch] if order.kind == kind)
        return any(order.asked <= move.commanded <= order.ended for order in closes)

    def is_at_work(self, name: str, t: float) -> bool:
        """Whether an order to that switch, or a `normalize` of its feeder, was waiting."""
        orders = [order for order in self.orders_of[name] if order.kind in ("open", "close", "release")]
        for feeder in self._plant.grid.feeders(name):
            orders += [order for order in self.orders_of[feeder] if order.kind in ("normalize", "approve")]
        return any(order.asked <= t <= order.ended for order in orders)

    def unapproved(self, section: str) -> list[tuple[float, float]]:
        """When its feeder only advised, and had had no approval since one that found the section tagged."""
        orders = self.orders_of[self._plant.grid.feeder_of[section]]
        spans = []
        for approval in (order for order in orders if order.kind == "approve" and order.outcome == "done"):
            advised = (one for one in orders if one.kind == "advise_only" and one.outcome == "done")
            settings = (one for one in advised if one.ended <= approval.asked)
            lifts = (self._later(setting, *LIFTED_BY["advise_only"]) for setting in settings)
            advises_until = max((min((one.asked for one in later), default=inf) for later in lifts), default=-inf)
            renewed = min((one.asked for one in self._later(approval, "approve")), default=inf)
            if self.binding["tag"].touches(section, approval.ended, approval.ended):
                spans.append((approval.ended, min(advises_until, renewed)))
        return spans

    def _later(self, order: Order, *kinds: str) -> list[Order]:
        others = (other for other in self.orders_of[order.switch] if other.kind in kinds)
        return [other for other in others if other.may_follow(order) and other.section == order.section]

    def _surely_over(self, order: Order, *kinds: str) -> float:
        if order.outcome == "refused":
            return order.ended
        # Two clients' answers that come together may have been given either way round.
        clear = order.ended + REPLY_MS * order.by_client
        # A client that has no answer goes on calling, so its order may arrive after a later one.
        last_call = min(order.ended, order.hung_up if order.by_client or order.ended < inf else order.asked)
        later = self._later(order, *kinds)
        enders = (one for one in later if one.ended >= clear or one.asked >= last_call)
        return min((other.ended for other in enders if other.outcome == "done"), default=inf)

    def _note_hold(self, order: Order) -> None:
        plant, name = self._plant, order.switch
        # The plant moves a moment after the crew's event, and a switch in travel lands after its controller's death.
        latest = order.ended + (plant.grid.switches[name].operate_ms + 100) * (order.outcome != "done") + 5
        moves = [move for move in plant.moves_of[name] if move.t >= order.asked]
        # A controller that has lost its disk may carry out an order a second time.
        openings = [move for move in moves if move.to == "open" and move.t <= latest]
        opening = openings[-(order.outcome == "done")] if openings else None
        if order.kind == "trip" and not (opening and opening.cause == "other"):
            return
        took_effect = opening.t if opening else order.asked
        closes = [move for move in moves if move.to == "closed" and move.t > took_effect and self.is_operators(move)]
        closed = closes[0].t if closes else inf
        over = self._surely_over(order, "close", "release")
        enders = self._later(order, "close", "release")
        raised = min((other.asked for other in enders), default=inf) if order.kind == "hand_open" else -inf
        if order.outcome == "done":
            # A close that was cut short may have ended the hold without moving the switch.
            unsure = (other for other in enders if other.kind == "release" or other.outcome not in ("done", "refused"))
            released = [other.asked for other in unsure if other.outcome != "lost"]
            start = opening.t if opening and opening.cause != "trip" else order.ended
            self.holds.append(Hold(name, start, min([closed, over, *released]), raised, opening))

    def _note_block(self, order: Order) -> None:
        lifters = LIFTED_BY[order.kind]
        if order.outcome == "done":
            lifted = min((other.asked for other in self._later(order, *lifters, "approve")), default=inf)
            self.binding[order.kind].add(order.section or order.switch, order.ended, lifted)
            if order.kind == "tag":
                self.hangs.add((order.switch, order.section), order.ended, lifted)
        if order.kind == "tag":
            over = self._surely_over(order, *lifters)
            over = inf if self._may_forget_holders(order.switch, order.asked, over) else over
            self.may_hang.add((order.switch, order.section), order.asked, over)

    def _may_forget_holders(self, name: str, start: float, end: float) -> bool:
        def is_unnoted(killed: float) -> bool:
            since = killed - NOTED_MS
            return (
                self._fleet.disk_bad.touches(name, since, killed)
                or self._fleet.down.touches(name, since, killed - INSTANT)
                or any(order.asked <= killed and since <= order.ended for order in self.orders_of[name])
                or any(move.commanded <= killed and since <= move.t for move in self._plant.moves_of[name])
            )

        kills = (killed for killed, _ in self._fleet.dead.of(name) if start < killed < end)
        return any(map(is_unnoted, kills))
