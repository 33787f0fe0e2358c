"""Has the checker judge reasons, with their sentences, that its report on the trace says nothing of."""

import json
import re
from collections.abc import Callable

from .record import Record
from .timeline import Json

Checker = Callable[[list[Json]], Json]

QUOTED = re.compile(r'"(?:[^"\\]|\\.)*"')
# The checker waits for 5 s before it calls a shortfall false.
SHORTFALL_MS = 6000


def names_in(sentence: str) -> list[str]:
    return [json.loads(name) for name in QUOTED.findall(sentence)[:2]]


def refusal(t: float, section: str, said: Json) -> Json:
    words = {"by": said["by"], "reason": said["reason"], "detail": said["detail"] or ""}
    return {"t": t, "ev": "refused", "sections": [section], **words}


def falsely_refused(record: Record, check: Checker, refusals: list[Json]) -> dict[str, str]:
    """The sections that these refusals say something false of, each with the checker's sentence.

    They take the place of the trace's own, since the checker counts only the first false reason of an outage.
    """

    def stays(line: Json) -> bool:
        is_for_sections = line["ev"] == "refused" and line.get("sections")
        # A suspect stands for a verdict.
        return "suspected" in line.get("detail", "") if is_for_sections else line["ev"] not in ("view", "done")

    if not refusals:
        return {}
    trace = sorted([*filter(stays, record.trace), *refusals], key=lambda line: line["t"])
    report = check([*trace, {"t": trace[-1]["t"] + SHORTFALL_MS, "ev": "done"}])
    false = [one["sentence"] for one in report["violations"] if one["promise"] == "refuse" and not one["late"]]
    found = {names_in(sentence)[1]: sentence for sentence in false}
    verdict = next(verdict for verdict in report["verdicts"] if verdict["promise"] == "refuse")
    sections = {line["sections"][0] for line in refusals}
    if verdict["broken"] - verdict["late"] > len(false):
        return dict.fromkeys(sections, "the checker found more false reasons than it lists") | found
    return {section: sentence for section, sentence in found.items() if section in sections}
