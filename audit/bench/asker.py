"""The clients that use `larkspur ask`."""

import json
import time
from dataclasses import dataclass
from pathlib import Path

from ..program import LARKSPUR
from ..timeline import Json
from .field import Field

# What a display shows, by kind of point and then by id. None is "unknown".
Picture = dict[str, dict[str, bool | None]]
UNKNOWN_HOLDERS = "?"


@dataclass(frozen=True)
class Request:
    # An order of `ask`. The automation settings are `on`, `off` and `advise`.
    verb: str
    at: str
    holder: str = ""
    id: str = ""


class Asker:
    def __init__(self, field: Field, key: Path) -> None:
        self.field, self.key = field, key

    async def _call(self, *words: str) -> Json:
        status, out, error = await self.field.run("ask", self.key, *words, "--json")
        return {"status": status, "reply": json.loads(out) if out else None, "error": error}

    async def ask(self, question: str, *words: str) -> Json:
        sent = time.time()
        answer = await self._call(question, *words)
        self.field.note("answer", question=question, words=words, sent=sent, **answer)
        return answer["reply"] or {}

    async def order(self, request: Request) -> Json:
        words = ["automation"] * (request.verb in ("on", "off", "advise")) + [request.verb, request.at]
        if request.holder:
            words += ["--unknown-holders"] if request.holder == UNKNOWN_HOLDERS else ["--holder", request.holder]
        answer = await self._call(*words, *(["--id", request.id] if request.id else []))
        reply = answer["reply"] or {"done": False, "orders": []}
        parts = reply["orders"]
        detail = " ".join(part["detail"] for part in parts if part["detail"]) or answer["error"]
        is_refused = answer["status"] == 1 and parts and all(part["outcome"] == "refused" for part in parts)
        outcome = (
            "done" if reply["done"] else "refused" if is_refused and "Outcome unknown" not in detail else "unknown"
        )
        reason = next((part["reason"] for part in parts if part["reason"]), None)
        dated = {"dated": int(request.id[:-20]) / 1000} if request.id else {}
        return answer | dated | {"outcome": outcome, "reason": reason, "detail": detail}


class Watcher:
    """An outage system that follows `ask watch`."""

    def __init__(self, field: Field, key: Path) -> None:
        self.field = field
        self.conditions: dict[tuple[str, str], Json] | None = None
        self.found: dict[tuple[str, str], Json] = {}
        field.serve("watch", "", LARKSPUR, "ask", key, "watch", "--json").hear = self._hear

    def _hear(self, text: str) -> None:
        if not text.startswith("{"):
            self.field.note("printed", role="watch", at="", text=text)
            return
        line = json.loads(text)
        self.field.note("heard", via="watch", line=line)
        if line["event"] == "found":
            self.found[line["kind"], line["id"]] = line
        elif line["event"] == "watching":
            self.conditions, self.found = self.found, {}
        elif line["event"] != "moved" and self.conditions is not None:
            self.conditions[line["kind"], line["id"]] = line

    def picture(self) -> Picture:
        if self.conditions is None:
            return {}
        return picture_of(self.field, [line for line in self.conditions.values() if line["event"] != "ended"])


def picture_of(field: Field, conditions: list[Json]) -> Picture:
    """What a reader of these conditions would conclude. All that they don't list is normal."""
    grid, known = field.grid, {(line["kind"], line["id"]): line["known"] for line in conditions}

    def shown(kind: str, name: str, doubts: list[tuple[str, str]], if_listed: bool = True) -> bool | None:
        if (kind, name) in known:
            return if_listed if known[kind, name] else None
        return None if any(doubt in known for doubt in doubts) else not if_listed

    def hiding_tags(section: str) -> list[tuple[str, str]]:
        return [("tag_unconfirmed", section), *(("silent", name) for name in grid.boundary[section])]

    def hiding_position(switch: str) -> list[tuple[str, str]]:
        return [(kind, switch) for kind in ("silent", "unknown", "switch_stuck")]

    return {
        "closed": {it: shown("off_normal", it, hiding_position(it), not field.normal[it]) for it in grid.switches},
        "held": {it: shown("held", it, [("silent", it)]) for it in grid.switches},
        "live": {it: shown("dark", it, [("unknown", it)], False) for it in grid.load_kw},
        "tagged": {it: shown("tagged", it, hiding_tags(it)) for it in grid.load_kw},
    }
