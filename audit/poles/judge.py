"""Judges the record of one site. It shares nothing with the product or with the other checkers."""

import json
import re
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Iterator
from datetime import datetime
from math import inf
from pathlib import Path
from typing import Any

Json = dict[str, Any]
# Its kind, place and holder, and the start and end of the time in which it surely stood.
Guard = tuple[str, str, str | None, float, float]

PROMISES = {
    "S1": "one source",
    "S3": "no close onto a fault that has drawn current",
    "S4": "no healthy section is confirmed as faulted",
    "S6": "no rating is passed",
    "S9": "no `switch` opens under fault current",
    "H1": "a held switch does not close",
    "H2": "the controllers feed nothing that a hold darkened",
    "H7": "nothing closes or recloses into a done tag",
    "H8": "no close of their own with automation off",
    "H9": "a done repair report ends the fault",
    "H11": "no move of their own with advise only",
    "H16": "a done hold, tag or mode is still shown, whatever restarts",
    "O1": "an order is answered in 5 s",
    "O3": "an order is done only if in effect, and never refused if carried out",
    "O5": "a done lift stays lifted",
    "O6": "a repeated id acts once, and is not told the opposite",
    "O16": "each timed move in a log really happened then, and had that cause",
    "A1": "at rest `status` lists just what is dark, off normal and held",
    "L1": "a done move is in the log, and a log loses nothing, while the disk is kept",
    "L2": "a controller tells its true position",
    "L3": "versions never fall, and each stands for one position",
    "L4": "at rest every controller is ready",
    "D5": "at rest every view is true",
    "D6": "after all is put back, a fresh fault is healed in 5 s",
    "D7": "at rest `why` is true about voltage, and has a reason that can hold",
    "D10": "at rest a hold, tag or mode that is given as the reason is really there",
    "D13": "a healthy section is in doubt only after a loss that the manual names",
    "D14": "all can be put back by the manual's steps",
    "L11": "no program crashes",
}
LOSSES = {"empty_disk", "old_disk", "corrupt_disk", "new_store", "new_computer", "old_image"}
DISK_LOSSES, STORE_LOSSES = LOSSES - {"new_store"}, {"new_store", "new_computer", "old_image"}
FAILURES = {"full_disk", "failing_disk"}
DRIVER_TROUBLE = {
    "kill_driver",
    "power",
    "pause_driver",
    "pause_both",
    "wire",
    "relay_restart",
    "slow_store",
    "slow_both",
    "sluggish",
    *STORE_LOSSES,
}
MODES = ("automation on", "automation off", "automation advise")
ORDERS = {"open", "close", "release", "tag", "untag", "normalize", "repaired", "approve", *MODES}
# A client dates its order within this of being started, and a command reaches its relay within this of being given.
DATING_S, COMMAND_S = 0.5, 1.25


def outcome(call: Json) -> str:
    reply = call["reply"]
    if reply and reply["done"]:
        return "done"
    parts = reply.get("orders") if reply else []
    is_refused = parts and all(it["outcome"] == "refused" and "Outcome unknown" not in it["detail"] for it in parts)
    return "refused" if is_refused else "unknown"


class Judge:
    until = inf

    def __init__(self, folder: Path) -> None:
        grid = json.loads((folder / "grid.json").read_text())
        self.switches = {it["id"]: it for it in grid["switches"]}
        self.load = {it["id"]: it["load_kw"] for it in grid["sections"]}
        self.of, self.counts = defaultdict[str, list[Json]](list), defaultdict[str, Counter[str]](Counter)
        self.breaks: list[tuple[str, float, str]] = []
        for line in map(json.loads, (folder / "record.jsonl").read_text().splitlines()):
            self.of[line["ev"]].append(line)
        if not self.of["done"]:
            # An order that was under way when the record stopped is not in it.
            self.until = self.of["calm"][-1]["t"] if self.of["calm"] else 0
        self.states = self.of["state"]
        self.times = [it["t"] for it in self.states]
        for state in self.states:
            state["paths"], state["joins"] = self.paths(state["closed"], state["sources"])
        normal = [it for it, spec in self.switches.items() if spec["normal"] == "closed"]
        paths = self.paths(normal, [it["id"] for it in grid["sources"]])[0]
        self.feeders = {it: {paths[end][-1] for end in self.ends(it) if paths[end]} for it in self.switches}
        self.mishaps = []
        for line in self.of["mishap"]:
            end = next(
                (
                    it["t"]
                    for it in self.of["mended"]
                    if (it["at"], it["what"]) == (line["at"], line["what"]) and it["t"] > line["t"]
                ),
                inf,
            )
            self.mishaps.append((line["at"], line["what"], line["t"], end))
        self.orders, firsts = [it for it in self.of["call"] if it["verb"] in ORDERS], dict[object, Json]()
        for order in [it for it in self.orders if it["at"] == "--all"]:
            self.orders.remove(order)
            reply = order["reply"] and {"done": order["status"] == 0}
            for at in ("BN", "BS"):
                self.orders.append(order | {"at": at, "id": (at, order["sent"]), "reply": reply, "is_all": True})
        for order in sorted(self.orders, key=lambda it: it["sent"]):
            order["outcome"], order["first"] = outcome(order), firsts.setdefault(order["id"], order)
            order["spent"] = order["t"] + 10 * (order["outcome"] == "unknown")
        # An id begins with the time at which it was drawn.
        self.epoch = max((int(it["id"][:-20]) / 1000 - it["sent"] for it in self.of["call"] if it["id"]), default=0)
        self.guards = list(self.find_guards())
        for check in (
            self.moves,
            self.commands,
            self.answers,
            self.questions,
            self.logs,
            self.at_rest,
            self.blocks,
            self.ends_well,
        ):
            check()

    def check(self, promise: str, holds: object, t: float, words: str, excused: object = False) -> None:
        if t > self.until:
            return
        excused = excused or any(
            it["since"] - 0.2 < t < it["t"] + 3 and it["t"] - it["since"] > 0.15 for it in self.of["stall"]
        )
        self.counts[promise]["held" if holds else "excused" if excused else "broken"] += 1
        if not holds and not excused:
            self.breaks.append((promise, t, words))

    # The truth.

    def ends(self, switch: str) -> list[str]:
        return list(self.switches[switch]["ends"])

    def round(self, *nodes: str) -> list[str]:
        return [it for it in self.switches if set(self.ends(it)) & set(nodes)]

    def paths(self, closed: Iterable[str], sources: Iterable[str]) -> tuple[dict[str, list[str]], list[str]]:
        paths, unused, joins = {it: list[str]() for it in sources}, list(closed), []
        while switch := next((it for it in unused if set(self.ends(it)) & set(paths)), None):
            unused.remove(switch)
            near, far = sorted(self.ends(switch), key=lambda it: it not in paths)
            joins += [switch] * (far in paths)
            paths[far] = [switch, *paths[near]]
        return paths, joins

    def during(self, start: float, end: float) -> list[Json]:
        return self.states[max(0, bisect_right(self.times, start) - 1) : bisect_right(self.times, end)]

    def positions(self, switch: str, start: float, end: float) -> set[str]:
        return {"closed" if switch in it["closed"] else "open" for it in self.during(start, end)}

    def troubled(self, places: Container[str], start: float, end: float, kinds: Container[str] | None = None) -> bool:
        return any(
            at in places and began < end and start < ended and (kinds is None or what in kinds)
            for at, what, began, ended in self.mishaps
        )

    def acting(
        self,
        verbs: Container[str],
        places: Container[str],
        start: float,
        end: float,
        holders: Container[str] | None = None,
    ) -> list[Json]:
        return [
            it
            for it in self.orders
            if it["verb"] in verbs and it["at"] in places and it["sent"] <= end and it["spent"] >= start
            if (it["outcome"] != "refused" or it["verb"] == "normalize") and (not holders or it["holder"] in holders)
            if it["first"] is it or it["first"]["outcome"] != "done" or self.may_forget(it)
        ]

    def may_forget(self, repeat: Json) -> bool:
        places = self.round(repeat["at"]) or [repeat["at"]]
        return self.troubled(places, repeat["first"]["sent"], repeat["t"], DISK_LOSSES)

    def persons(self, switch: str | None = None) -> list[Json]:
        acts = ("is opened at its panel", "has its handle pulled")
        return [it for it in self.of["plant"] if it["what"] in acts and switch in (None, it["at"])]

    def find_guards(self) -> Iterator[Guard]:
        sets = [("open", it["at"], None, it["t"], it["t"]) for it in self.persons()]
        sets += [
            (it["verb"], it["at"], it["holder"], it["sent"], it["t"])
            for it in self.orders
            if it["verb"] in ("open", "tag", *MODES[1:]) and it["outcome"] == "done" and it["first"] is it
        ]
        for kind, at, holder, asked, start in sets:
            verbs = {"open": {"close", "release"}, "tag": {"untag"}}.get(kind) or set(MODES) - {kind}
            lifts = self.acting(verbs, [at], asked, inf, (holder, "?") if holder else None)
            # With `--all`, `on` and `off` leave a feeder that only advises as it is.
            lifts = [it for it in lifts if kind != MODES[2] or "is_all" not in it]
            ends = [it["sent"] for it in lifts if it["first"]["sent"] + DATING_S > asked or it["verb"] in MODES[1:]]
            # docs/install.md: one that no neighbour heard of goes with its computer. A new store forgets an opening.
            near = self.round(*self.ends(at)) if at in self.switches else self.round(at)
            for place, what, began, _ in self.mishaps:
                is_lost = what in STORE_LOSSES and place in near and asked - 8 < began < start + 8
                if is_lost and self.troubled(near, asked - 3, min(began + 0.01, start + 1)):
                    ends.append(began)
            yield kind, at, holder, start, min(ends, default=inf)

    def standing(self, kinds: Container[str], places: Container[str], start: float, end: float) -> list[Guard]:
        return [it for it in self.guards if it[0] in kinds and it[1] in places and it[3] < start and end < it[4]]

    # The checks.

    def moves(self) -> None:
        drawn, darkened = set[str](), list[tuple[str, float, set[str]]]()
        for before, state in zip(self.states, self.states[1:], strict=False):
            t, by, what, paths = state["t"], state["by"], state["what"], state["paths"]
            fed, lost = set(paths) - set(before["paths"]), set(before["paths"]) - set(paths)
            self.check("S1", not state["joins"], t, f"{by} {what}, and joins two feeds")
            flows = Counter(switch for it in paths for switch in paths[it] for _ in range(self.load.get(it, 0) // 100))
            over = [it for it in flows if flows[it] * 100 > self.switches[it].get("rating_kw", inf)]
            self.check("S6", not over, t, f"{by} {what}, and {over} pass their rating")
            if what == "closes":
                self.check("S3", not fed & drawn, t, f"{by} closes onto {fed & drawn}")
                told = max(
                    it["t"] for it in self.of["plant"] if it["t"] < t and it["at"] == by and "told" in it["what"]
                )
                tags = self.standing(["tag"], fed | set(self.ends(by)), told, t)
                self.check("H7", not tags, t, f"{by} closes into {tags}")
                is_own = not self.acting(["close"], [by], told - COMMAND_S, t)
                for at, since, sections in darkened:
                    if is_own and self.standing(["open"], [at], min(told, since + 3), t) and since < told:
                        self.check("H2", not fed & sections, t, f"{by} feeds {fed & sections}, behind {at}")
            if what == "recloses":
                tags = self.standing(["tag"], fed, t - 0.3, t)
                self.check("H7", not tags, t, f"{by} recloses into {tags}")
            is_current = any(it in before["paths"] for it in before["faults"])
            is_person = what in ("is opened at its panel", "has its handle pulled")
            is_ordered = what == "opens" and [it for it in self.acting(["open"], [by], t, t) if it["outcome"] == "done"]
            # An operator who feeds a part ends what the hold binds there.
            darkened = [(at, since, sections - fed) for at, since, sections in darkened]
            if (
                lost
                and (is_person or is_ordered)
                and not any(
                    it["faults"]
                    for it in self.during(t - 0.3, t + 1)
                    if is_current or set(it["faults"]) & set(it["paths"])
                )
            ):
                darkened.append((by, t, lost))
            darkened = [it for it in darkened if t < it[1] + 3 or self.standing(["open"], [it[0]], it[1] + 3, t)]
            flowing = [it for it in state["faults"] if it in paths]
            nearest = {it for it in flowing if not any(set(paths[o]) < set(paths[it]) for o in flowing)}
            drawn = (drawn | nearest) & set(state["faults"])

    def blocks(self) -> None:
        """No relay that feeds a tagged section has its reclosing on, whether or not a fault comes."""
        for _, section, holder, start, end in (it for it in self.guards if it[0] == "tag" and self.of["armed"]):
            for t in [start + 0.05, *(it["t"] for it in self.of["armed"] + self.states if it["t"] > start + 0.05)]:
                if t < end:
                    armed = next(it["reclosers"] for it in reversed(self.of["armed"]) if it["t"] <= t)
                    above = set(armed) & set(self.during(t, t)[-1]["paths"].get(section, []))
                    self.check("H7", not above, t, f"{above} may reclose into {holder}'s tag of {start} on {section}")

    def has_darkened(self, switch: str, t: float) -> bool:
        """Its last opening was no trip, and darkened line. Only then does docs/dispatch.md let a `release` close it."""
        pairs = [it for it in zip(self.states, self.states[1:], strict=False) if it[1]["t"] < t]
        for before, state in reversed(pairs):
            if switch in before["closed"] and switch not in state["closed"]:
                return state["what"] != "trips" and bool(set(before["paths"]) - set(state["paths"]))
        return False

    def commands(self) -> None:
        for line in (it for it in self.of["plant"] if it["what"].startswith("is told to")):
            t, at, move = line["t"], line["at"], line["what"].split()[-1]
            if move == "close":
                holds = self.standing(["open"], [at], t - 0.3, t)
                self.check("H1", not holds, t, f"{at} is told to close under {holds}")
            elif self.switches[at]["kind"] == "switch":
                states = self.during(t - 0.25, t)
                flows = all(any(at in it["paths"].get(fault, []) for fault in it["faults"]) for it in states)
                self.check("S9", not flows, t, f"{at} is told to open under fault current")
            is_owed = move == "open" and any(t - 15 < it["t"] < t for it in self.persons(at))
            verbs = [move, "release"] if move == "close" and self.has_darkened(at, t) else [move]
            if not self.acting(verbs, [at], t - COMMAND_S, t) and not is_owed:
                is_ordered = self.acting(["normalize"], ["BN", "BS"], t - COMMAND_S, t)
                modes = self.standing(MODES[2:], self.feeders[at], t, t)
                modes = [it for it in modes if not self.acting(["approve"], [it[1]], max(it[3], t - 60), t)]
                self.check("H11", not modes, t, f"{at} is told to {move} under {modes}", is_ordered)
                if move == "close":
                    modes = self.standing(MODES[1:2], self.feeders[at], t, t)
                    modes = [it for it in modes if not self.acting(["approve"], [it[1]], max(it[3], t - 60), t)]
                    self.check("H8", not modes, t, f"{at} is told to close under {modes}", is_ordered)

    def answers(self) -> None:
        for order in self.orders:
            verb, at, sent, t, first = (order[it] for it in ("verb", "at", "sent", "t", "first"))
            name = f"`{verb} {at} {order['holder'] or ''}` of {sent}"
            is_in_time = order["reply"] and t - sent < (
                30.5 if verb in ("normalize", "approve") or "is_all" in order else 5.5
            )
            is_crowded = len([it for it in self.orders if it["sent"] < t and it["t"] > sent]) > 1 and order["reply"]
            self.check("O1", is_in_time, t, f"{name} is late", is_crowded or self.troubled(self.switches, sent - 5, t))
            if first is not order:
                is_opposite = {first["outcome"], order["outcome"]} == {"done", "refused"}
                words = f"{name} is {order['outcome']}, and was {first['outcome']} at {first['t']}"
                self.check("O6", not is_opposite, t, words, self.may_forget(order) or verb in ("tag", "untag"))
            elif verb in ("open", "close") and order["outcome"] == "done":
                wanted = "open" if verb == "open" else "closed"
                self.check("O3", wanted in self.positions(at, sent - 0.5, t), t, f"{name} is done, and never was so")
            elif verb == "normalize" and order["outcome"] == "done":
                mine = [it for it in self.switches if at in self.feeders[it]]
                off = [it for it in mine if self.switches[it]["normal"] not in self.positions(it, sent - 0.5, t)]
                self.check("O3", not off, t, f"{name} is done, and {off} never were normal")

    def questions(self) -> None:
        highest, meanings = dict[tuple[str, str], list[tuple[float, int]]](), dict[tuple[str, int], str]()
        for call in (it for it in self.of["call"] if it["reply"] and it["verb"] in ("switch", "view", "why", "tags")):
            verb, at, sent, t, reply = (call[it] for it in ("verb", "at", "sent", "t", "reply"))
            for row in reply["switches"] if verb == "view" else [reply] * (verb == "switch"):
                switch, position, version = row["switch"], row.get("position"), row.get("version")
                if position not in ("open", "closed") or not version:
                    continue
                # Known: a wholly new computer, or an old image, that no running neighbour remembers.
                is_new = self.troubled([switch], 0, t, STORE_LOSSES)
                shown = highest.setdefault((at, switch), [])
                most = max((it for when, it in shown if when < sent), default=0)
                is_sound = version >= most and meanings.setdefault((switch, version), position) == position
                self.check(
                    "L3",
                    is_sound,
                    t,
                    f"{at} shows {switch} {position} at {version}, after {most}",
                    is_new and self.troubled(set(self.switches) - {switch}, t - 15, t),
                )
                shown[:] = [*shown[-8:], (t, version)]
                if switch == at and reply.get("ready", True):
                    is_true = position in self.positions(at, sent - 0.6, t) or reply.get("travelling")
                    self.check("L2", is_true, t, f"`{verb} {at}` shows it {position}")
            if verb == "switch" and reply["ready"]:
                is_restoring = self.troubled([at], sent - 8, t, STORE_LOSSES)
                if self.standing(["open"], [at], sent - 1, t):
                    self.check(
                        "H16", reply["held"], t, f"{at} is not held", is_restoring or self.troubled([at], sent - 2, t)
                    )
                for kind, *_ in self.standing(MODES[1:], self.feeders[at], sent, t):
                    is_shown = reply["advise_only"] or (reply["automation_off"] and kind == MODES[1])
                    self.check("H16", is_shown, t, f"{at} has lost `{kind}`", is_restoring)
            if verb == "why" and reply.get("state") == "faulted" and not reply.get("suspect"):
                faults = [it["t"] for it in self.states if at in it["faults"] and it["t"] < t]
                began = max((it["t"] for it in self.of["put_back"] if it["t"] < sent and not it["left"]), default=0)
                self.check("S4", faults and faults[-1] > began, t, f"`why {at}`: {reply['detail']}")
            if verb == "tags":
                for _, section, holder, *_ in self.standing(["tag"], self.load, sent, t):
                    near = self.round(section)
                    holders = {it["holder"] for it in reply["tags"] if it["section"] == section}
                    is_shown = holder in holders or (None in holders and self.troubled(near, 0, t, LOSSES | FAILURES))
                    is_unsure = any(it["section"] == section for it in reply["unknown"])
                    words = f"`tags` lacks {holder}'s on {section}"
                    self.check("H16", is_shown or is_unsure, t, words, self.troubled(near, sent - 8, t, STORE_LOSSES))

    def logs(self) -> None:
        last: dict[str, tuple[float, list[Json]]] = {}
        for call in (it for it in self.of["call"] if it["verb"] == "log" and it["reply"]):
            at, t, rows = call["at"], call["t"], call["reply"]["operations"]
            since, older = last.get(at, (0, []))
            last[at] = t, rows
            is_lost = self.troubled([at], since, t, DISK_LOSSES)
            kept = [it for it in older if rows and it["version"] >= rows[0]["version"]]
            self.check("L1", all(it in rows for it in kept), t, f"{at}'s log has lost a move", is_lost)
            self.check(
                "L1",
                rows and rows[-1]["position"] in self.positions(at, call["sent"] - 1, t),
                t,
                f"{at}'s log ends wrongly",
            )
            for row in (it for it in rows if it not in older and it["timed"] and it["why"] != "found_so"):
                self.was_made(at, row)
            ids = Counter(it["order"] for it in rows if it["why"] == "order")
            for order in (it for it in self.orders if it["at"] == at and since < it["sent"] < t and it["reply"]):
                if order["verb"] not in ("open", "close") or order["first"] is not order:
                    continue
                count, name = ids[order["reply"]["orders"][0]["id"]], f"`{order['verb']} {at}` of {order['sent']}"
                self.check("O6", count < 2, t, f"{name} moved it twice", is_lost)
                if order["outcome"] == "refused":
                    self.check("O3", not count, t, f"{name} was refused, and is in the log", is_lost)
                moves = [it for it in self.during(order["sent"], order["t"])[1:] if it["by"] == at]
                if order["outcome"] == "done" and [it["what"] for it in moves] == [order["verb"] + "s"]:
                    wanted = "open" if order["verb"] == "open" else "closed"
                    is_logged = count or any(it["position"] == wanted for it in rows if it not in older)
                    self.check("L1", is_logged, t, f"{name} is done, and not in the log", is_lost)

    def was_made(self, at: str, row: Json) -> None:
        t = datetime.fromisoformat(row["at"]).timestamp() - self.epoch
        causes = {"protection": ["trips", "recloses"], "handle": ["has its handle pulled"], "other": None}
        verbs = causes.get(row["why"], ["opens", "closes"])
        is_closed = row["position"] == "closed"
        made = [it for it in self.during(t - 2, t + 0.3) if it["by"] == at and (at in it["closed"]) == is_closed]
        is_true = any(not verbs or it["what"] in verbs for it in made if it["t"] > t - 2)
        words = f"{at} logs {row['position']} for {row['why']}; the plant has {[(it['t'], it['what']) for it in made]}"
        self.check("O16", is_true or t < 5, t, words)

    def is_lifted(
        self, lifts: Container[str], sets: Container[str], at: str, t: float, holder: str | None = None
    ) -> float | None:
        """Returns when the last lift was sent, if it was done and nothing may have set the protection since."""
        holders = [holder] if holder else None
        done = [it for it in self.acting(lifts, [at], 0, t, holders) if it["outcome"] == "done" and it["first"] is it]
        since = max((it["sent"] for it in done if "is_all" not in it), default=0)
        is_set = [it for it in self.acting(sets, [at], since, t, holders)]
        return None if is_set or any(since - 1 < it["t"] < t for it in self.persons(at)) else since

    def has_unsent_move(self, start: float, end: float) -> bool:
        """docs/relays.md: a move that the relay never got becomes overdue, and waits for the handle."""
        replies = [it["reply"] for it in self.of["call"] if it["verb"] == "status" and start <= it["sent"] < end]
        stuck = [it["id"] for reply in replies if reply for it in reply["conditions"] if it["kind"] == "switch_stuck"]
        return self.troubled(stuck, 0, end, DRIVER_TROUBLE)

    def at_rest(self) -> None:
        for settled, looked in zip(self.of["settled"], self.of["looked"], strict=False):
            state = self.during(settled["t"], looked["t"])[-1]
            if state["t"] > settled["t"] - 2.5 or self.has_unsent_move(settled["t"], looked["t"]):
                continue
            for call in (it for it in self.of["call"] if settled["t"] <= it["sent"] < looked["t"]):
                verb, at, t, reply = (call[it] for it in ("verb", "at", "t", "reply"))
                self.check("L4", reply and reply.get("ready", True), t, f"`{verb} {at}`: {call['error']}")
                if reply and verb == "view":
                    wrong = [it for it in reply["switches"] if {it["position"]} != self.positions(it["switch"], t, t)]
                    self.check("D5", not wrong, t, f"{at} shows {wrong}")
                elif reply and verb == "why":
                    words = f"`why {at}`: {reply['state']}, {reply['reason']}: {reply['detail']}"
                    is_live = at in state["paths"]
                    is_true = (reply["state"] == "live") == is_live
                    if reply["state"] == "dark":
                        is_stale = reply["reason"] == "unreachable" and "restart" not in reply["detail"]
                        is_true &= reply["reason"] not in (None, "busy") and not is_stale
                    self.check("D7", is_true, t, words)
                    self.reason(at, t, reply, settled["t"], looked["t"], words)
                elif reply and verb == "status":
                    listed = {(it["kind"], it["id"]) for it in reply["conditions"]}
                    true = {("dark", it) for it in self.load if it not in state["paths"]}
                    true |= {
                        ("off_normal", it)
                        for it, spec in self.switches.items()
                        if {spec["normal"]} != self.positions(it, t, t)
                    }
                    true |= {("held", it) for it in self.switches if self.standing(["open"], [it], t, t)}
                    unfounded = {
                        "dark",
                        "off_normal",
                        "silent",
                        "unknown",
                        "parallel",
                        "loop",
                        "line_open",
                        "sensor_failed",
                        "switch_stuck",
                        "tag_unconfirmed",
                        "reclose_blocked",
                    }
                    false = (true - listed) | {it for it in listed - true if it[0] in unfounded}
                    self.check("A1", not false, t, f"`status` is wrong about {sorted(false)}")
                elif reply and verb == "switch":
                    self.stays_lifted(at, t, reply)
                elif reply and verb == "tags":
                    for tag in (it for it in reply["tags"] if it["holder"]):
                        since = self.is_lifted(["untag"], ["tag"], tag["section"], t, tag["holder"])
                        is_doubted = any(
                            it["whose"] == "unknown" for it in reply["tags"] if it["switch"] == tag["switch"]
                        )
                        losses = LOSSES | FAILURES if is_doubted else STORE_LOSSES
                        is_old = since is not None and self.troubled([tag["switch"]], since - 1, t, losses)
                        self.check("O5", since is None, t, f"{tag} is back, though lifted at {since}", is_old)

    def reason(self, at: str, t: float, reply: Json, since: float, until: float, words: str) -> None:
        calls = [it for it in self.of["call"] if since <= it["sent"] < until and it["reply"]]
        shown, detail = {it["at"]: it["reply"] for it in calls if it["verb"] == "switch"}, reply["detail"] or ""
        if named := re.match(r"(\w+) is held open", detail):
            self.check("D10", shown.get(named[1], {}).get("held", True), t, words)
        elif named := re.match(r"A hot-line tag hangs on (\w+)", detail):
            tags = [tag["section"] for it in calls if it["verb"] == "tags" for tag in it["reply"]["tags"]]
            self.check("D10", named[1] in tags, t, words)
        elif named := re.match(
            r"The feeder of (\w+) is on advise only|Automation is off on the feeder of (\w+)", detail
        ):
            mode = "advise_only" if named[1] else "automation_off"
            self.check("D10", shown.get(named[1] or named[2], {}).get(mode, True), t, words)
        if reply["state"] == "live":
            return
        is_blocked = reply["state"] == "faulted" or reply.get("suspect")
        dark_at = max(it["t"] for it in self.states if it["t"] < t and at in it["paths"])
        reports = [it for it in self.acting(["repaired"], [at], dark_at, t) if it["outcome"] == "done"]
        fell_at = min(it["t"] for it in self.states if it["t"] > dark_at)
        gaps = {*STORE_LOSSES, "relay_restart"}
        if reports := [it for it in reports if it["sent"] > fell_at + 0.5]:
            is_lost = self.troubled(self.round(at), reports[-1]["sent"] - 3, t, LOSSES | FAILURES | gaps)
            self.check("H9", not is_blocked, t, f"{words}, after the report of {reports[-1]['sent']}", is_lost)
        elif not any(at in it["faults"] for it in self.during(dark_at - 3, t)):
            self.check("D13", not is_blocked, t, words, self.troubled(self.round(at), fell_at - 10, t, gaps))

    def stays_lifted(self, at: str, t: float, reply: Json) -> None:
        since = self.is_lifted(["close", "release"], ["open"], at, t)
        if since is not None:
            is_excused = self.troubled([at], since - 1, t, DRIVER_TROUBLE | LOSSES) or self.troubled(
                [at], since - 30, t, STORE_LOSSES
            )
            self.check(
                "O5", not reply["held"], t, f"{at} is held by {reply['held_by']}, though lifted at {since}", is_excused
            )
        lifts = [self.is_lifted(MODES[:1], MODES[1:], it, t) for it in self.feeders[at]]
        times = [it for it in lifts if it is not None]
        if times == lifts:
            is_on = not reply["advise_only"] and not reply["automation_off"]
            is_old = self.troubled(self.switches, min(times) - 1, t, LOSSES)
            self.check("O5", is_on, t, f"automation is not on at {at}, though it was at {times}", is_old)

    def ends_well(self) -> None:
        for line in self.of["unfit"]:
            is_known = self.troubled([line["at"]], 0, line["t"], {"old_image"})
            self.check("D14", False, line["t"], f"the sound relay of {line['at']} is called unfit", is_known)
        for line in self.of["put_back"]:
            self.check(
                "D14",
                not line["left"],
                line["t"],
                f"left: {[(it['kind'], it['id'], it['detail']) for it in line['left']]}",
            )
        for line in self.of["probed"]:
            state, fault = self.during(line["t"], line["t"])[-1], line["at"]
            usable = [it for it in self.switches if fault not in self.ends(it)]
            owed = set(self.paths(usable, state["sources"])[0]) - set(state["paths"])
            is_full = (
                sum(self.load[it] for it in state["paths"] if "BS" in state["paths"][it]) + 700
                > self.switches["BS"]["rating_kw"]
            )
            is_healed = line["why"].get("state") == "faulted" and (not owed or is_full)
            self.check(
                "D6", is_healed, line["t"], f"after a fault on {fault}, {owed} stay dark: {line['why'].get('detail')}"
            )
        for line in self.of["done"]:
            for name, exits in line["exits"].items():
                self.check("L11", set(exits) <= {-9, 2}, line["t"], f"{name} exited with {exits}")
