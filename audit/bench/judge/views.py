"""What `switch`, `view` and `tags` said."""

from collections import defaultdict

from ...timeline import Json
from ...verdicts import Verdicts
from .guards import Guards
from .truth import FAILS_TO_SAVE, LOSES_DISK, OWN_SWITCH_S, Truth

AGREE_S = 2


def judge_own_switch(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    for line in truth.answers("switch"):
        reply, sent, t = line["reply"], line["sent"], line["t"]
        switch, position, start = reply["switch"], reply["position"], sent - OWN_SWITCH_S
        excuse = truth.excuse([switch], sent, t)
        verdicts.case("Restart", reply["ready"], t, f"{switch} is not ready", excuse)
        if not reply["ready"] or truth.bypassed.touches(switch, sent, t):
            continue
        if position in ("open", "closed"):
            is_true = (position == "closed") in truth.was_closed(switch, start, t)
            verdicts.case("Own switch", is_true, t, f"{switch} said that it was {position}", truth.excuse([], start, t))
        if guards.stood("hold", switch, start, t):
            verdicts.case("Holds", reply["held"], t, f"{switch} showed no hold")
        for kind, field in ("off", "automation_off"), ("advise", "advise_only"):
            if any(guards.stood(kind, feeder, sent, t) for feeder in truth.grid.feeders(switch)):
                is_shown = reply[field] or (reply["advise_only"] and switch not in truth.normal)
                verdicts.case("Modes", is_shown, t, f"{switch} did not show {field}")


def judge_views(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    shown: dict[tuple[str, str], list[tuple[float, int]]] = defaultdict(list)
    positions: dict[tuple[str, int], str] = {}
    for line in truth.answers("view"):
        by, sent, t = line["reply"]["by"], line["sent"], line["t"]
        excuse = truth.excuse(truth.domain(by), sent - AGREE_S, t)
        for entry in line["reply"]["switches"]:
            switch, position, version = entry["switch"], entry["position"], entry["version"]
            was = truth.was_closed(switch, sent - AGREE_S, t + 1 if version is None else t)
            is_true = len(was) == 2 if version is None else (position == "closed") in was
            verdicts.case("Agree", is_true, t, f"{by} showed {switch} as {position}", excuse)
            if version is not None:
                highest = max((old for then, old in shown[by, switch] if then < sent), default=0)
                is_kept = version >= highest and positions.setdefault((switch, version), position) == position
                verdicts.case("Versions", is_kept, t, f"{by} showed {switch} {position} at {version}, after {highest}")
                if version != highest:
                    shown[by, switch].append((t, version))


def judge_tag_lists(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    for line in truth.answers("tags") + truth.answers("why"):
        reply, sent, t = line["reply"], line["sent"], line["t"]
        for tag in guards.of("tag"):
            if tag.start < sent and t < tag.end and reply.get("section", tag.at) == tag.at:
                parts = truth.parts(tag.at, tag.asked, t)
                holders = {row["holder"] or row["whose"] for row in reply["tags"] if row["section"] in parts}
                disks = truth.befell(truth.around(parts), LOSES_DISK + FAILS_TO_SAVE, tag.asked, t)
                is_shown = tag.holder in holders or ("unknown" in holders and (disks or len(parts) > 1))
                sentence = f"`{line['question']}` gave {sorted(holders)} for {tag.holder}'s tag on {tag.at}"
                verdicts.case("Tags' holders", is_shown or _owns_up(reply, parts), t, sentence)
        for row in (row for row in reply["tags"] if row["whose"] == "named"):
            parts = truth.parts(row["section"], truth.zero, t)
            is_there = guards.possible_tags.touches_any([(part, row["holder"]) for part in parts], sent, t)
            may_return = truth.befell(truth.around(parts), LOSES_DISK + FAILS_TO_SAVE, t - 60, t)
            sentence = f"`{line['question']}` listed {row['holder']} on {row['section']}, who has no tag there"
            verdicts.case("Tags' holders", is_there, t, sentence, "a disk was lost" if may_return else None)


def _owns_up(reply: Json, sections: set[str]) -> bool:
    """Whether it says that a silent controller may hold more."""
    return bool(reply.get("silent")) or any(row["section"] in sections for row in reply.get("unknown", []))


def judge_exits(truth: Truth, guards: Guards, verdicts: Verdicts) -> None:
    """A controller exits with 2 while it has no driver, and a driver when its disk fails. Only the bench kills."""
    for line in truth.of_kind["exit"]:
        t, status = line["t"], line["status"]
        has_cause = status == -9 or (status == 2 and (t < truth.commissioned or truth.is_troubled([line["at"]], t, t)))
        verdicts.case("No crash", has_cause, t, f"the {line['role']} {line['at']} ended with status {status}")
