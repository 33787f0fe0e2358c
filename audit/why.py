"""What `why` tells a client about a section."""

from math import inf

from .orders import TIMED_OUT
from .record import Record
from .timeline import Json
from .views import OWN_SWITCH_MS, TRACE_LAG_MS
from .words import Checker, falsely_refused, refusal

REFUSE_MS = 6000
# The checker takes a reason that was true this long before it was given.
REASON_AGE_MS = 2000


def judge_why(record: Record, check: Checker) -> None:
    plant, told = record.plant, list[Json]()
    for exchange in record.answers("why"):
        reply, sent, got = exchange["reply"], exchange["sent"], exchange["got"]
        section, excuse = reply["section"], None
        went_dark = max(plant.live[section].changes(-inf, got), default=got)
        if reply["state"] == "faulted":
            kept = any(fault.section == section and fault.first_current < got for fault in plant.faults)
            excuse = "wrong flag" if record.wrong_flags.any_of(record.grid.boundary[section], got) else None
        else:
            kept = (reply["state"] == "live") in plant.live[section].during(sent - OWN_SWITCH_MS, got)
        record.verdicts.case("True answers", kept, got, f"`why` calls {section} {reply['state']}", excuse)
        since = sent - REFUSE_MS
        not_owed = plant.faulted.touches(section, since, got) or plant.riding.touches(section, since, got)
        if reply["state"] == "dark" and went_dark < since and not not_owed and not plant.is_live(section, got):
            told += _judge_reason(record, exchange, went_dark)
    false = falsely_refused(record, check, told)
    record.verdicts.hold("Refuse", sum(line["sections"][0] not in false for line in told))
    for section, sentence in false.items():
        record.verdicts.fail("Refuse", record.end, f"`why {section}` gave a false reason: {sentence}")


def _judge_reason(record: Record, exchange: Json, went_dark: float) -> list[Json]:
    """Judges an answer that is a want of a reason. Any other is returned as a refusal, for the checker to judge."""
    reply, since, got = exchange["reply"], exchange["sent"] - REFUSE_MS, exchange["got"]
    section, reason = reply["section"], reply["reason"]
    traced = [line for line in record.of_kind["refused"] if section in line["sections"] and line["t"] >= went_dark]
    standing = {line["by"]: line for line in traced if line["t"] <= since}
    lately = [*standing.values(), *(line for line in traced if since < line["t"] <= got + TRACE_LAG_MS)]
    alike = [line for line in lately if line["reason"] == reason]
    excuse = "restarted" if record.fleet.down.touches(reply["by"], since, got) else None
    excuse = "wrong flag" if record.wrong_flags.of_outage(section, went_dark, got) else excuse
    if not excuse and reason not in ("busy", None) and (alike or reason != TIMED_OUT):
        # Words that the trace has too had 6 s to be replaced.
        first_said = min((line["t"] for line in alike if line["detail"] == reply["detail"]), default=got)
        return [refusal(max(first_said, since + REASON_AGE_MS), section, reply)]
    # The last `why` comes when all is quiet.
    unfinished = reason in ("busy", None, TIMED_OUT) and _explained_at_last(record, exchange, traced)
    kept = bool(alike) or (reason == "busy" and unfinished)
    # A controller that can't be asked writes no refusal.
    named = {word.strip(".,;:") for word in (reply["detail"] or "").split()} & record.grid.switches.keys()
    kept = kept or (reason == TIMED_OUT and any(record.fleet.is_silent(name, since, got) for name in named))
    sentence = f"`why {section}`, dark since {went_dark:.0f} ms, gave {reason}: {reply['detail']}"
    record.verdicts.case("Refuse", kept, got, sentence, excuse, late=unfinished)
    return []


def _explained_at_last(record: Record, exchange: Json, traced: list[Json]) -> bool:
    """Whether the section came back, or a later `why` or refusal gave a reason that the checker has judged."""
    section, sent = exchange["reply"]["section"], exchange["sent"]
    reasons = {line["reason"] for line in traced} - {"busy"}
    told = [one["reply"] for one in record.answers("why") if one["sent"] > sent and one["reply"]["section"] == section]
    told += [line for line in traced if line["t"] > sent - TRACE_LAG_MS]
    return bool(record.plant.live[section].changes(sent, inf)) or any(one.get("reason") in reasons for one in told)
