"""Falsifies a true record of stops, once for each promise. The judge must find one more break of that promise."""

import json
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from judge import Json
from judge_stops import StopsJudge

FORGED = {"H8", "T1", "T2", "T3", "T4"}


def listing(t: float, rows: list[Json]) -> Json:
    call = {"t": t + 0.01, "ev": "call", "sent": t, "verb": "stops", "at": "", "holder": None, "id": None}
    return call | {"status": 0, "reply": {"stops": rows, "unknown": []}, "error": None}


def forgeries(judge: StopsJudge) -> Iterator[tuple[str, Json]]:
    """Each is a promise, and a line to add to the record."""
    for order in (it for it in judge.orders if it["holder"] and it["outcome"] == "done"):
        breaker, soon = order["at"], order["t"] + 0.5
        if order["verb"] == "automation off":
            yield "H8", {"t": soon, "ev": "plant", "at": breaker, "what": "is told to close"}
            yield "T1", {"t": soon, "ev": "armed", "reclosers": [breaker]}
            yield "T2", {"t": soon, "ev": "plant", "at": breaker, "what": "recloses"}
            yield "T3", listing(soon, [])
        elif order["verb"] == "automation on":
            yield "T4", listing(soon, [{"breaker": breaker, "holder": order["holder"], "whose": "named"}])


def caught(folder: Path, known: set[str]) -> set[str]:
    """The promises, other than those known, of which a forgery was caught. Some fall where the judge has an excuse."""
    true, found = StopsJudge(folder), set[str]()
    record = [json.loads(line) for line in (folder / "record.jsonl").read_text().splitlines()]
    with tempfile.TemporaryDirectory() as copy:
        shutil.copy(folder / "grid.json", copy)
        for promise, line in forgeries(true):
            if promise not in known | found:
                lines = sorted([*record, line], key=lambda it: it["t"])
                Path(copy, "record.jsonl").write_text("\n".join(map(json.dumps, lines)))
                if StopsJudge(Path(copy)).counts[promise]["broken"] > true.counts[promise]["broken"]:
                    found.add(promise)
    return found
