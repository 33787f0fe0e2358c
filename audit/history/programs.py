#!/usr/bin/env python3
"""programs.py FOLDER_OF_BINARIES OUT FIRST_SEED SECONDS [FEATURE | PROMISE | no-FEATURE | no-PROMISE | tidy]...

Like bursts.py, but each story is an operator's switching program on a small meshed grid: loops within a feeder, two
switches between the same sections, and spare breakers. Load is first moved by hand, so that flows run backwards.
"""

import itertools
import json
import random
import re
import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
import bursts
from bursts import scenario_of

OF_GRID = ["reclose", "tight", "driver", "lossy", "cold", "solar", "odd", "limits"]
ACTS = ["kill", "disk", "pause", "cut", "slow", "tag", "mode", "fault", "source", "handle", "aged", "jam", "sluggish"]
ACTS += ["bypass", "relay_tag", "normalize", "stall", "blackout", "sensor", "load", "store", "stop"]
FEATURES = OF_GRID + ACTS
UNJUDGED = re.compile('"ev":"(view|unsure|synced|ack)"')
SUBJECTS = dict.fromkeys(["open", "close", "release"], "hold") | dict.fromkeys(["tag", "untag"], "tag")
SUBJECTS |= dict.fromkeys(["automation_on", "automation_off", "advise_only"], "mode")


def make_grid(dice, has):
    sections, switches = [], []
    add = lambda id, ends, normal, kind=None: switches.append(
        {"id": id, "ends": ends, "normal": normal, "kind": kind or dice.choice(["switch", "switch", "recloser"])}
    )
    for name in "abc"[: dice.choice([1, 2, 2, 2, 3])]:
        ids = [f"{name}{n}" for n in range(1, dice.randint(3, 6) if name == "a" else dice.randint(2, 4))]
        sections += [{"id": id, "load_kw": dice.choice([100, 200, 400])} for id in ids]
        add(f"B{name.upper()}", ["N" if name == "a" else dice.choice("NSS"), ids[0]], "closed", "breaker")
        spare = dice.choice([100, 300, 600]) if "tight" in has else 4000
        switches[-1]["rating_kw"] = sum(it["load_kw"] for it in sections[-len(ids) :]) + spare
        for n, id in enumerate(ids[1:]):
            add(id.upper(), [ids[dice.choice([n, n, dice.randint(0, n)])], id], "closed")
    ids = [it["id"] for it in sections]
    for n in range(dice.randint(1, 3)):
        if dice.random() < 0.15:
            add(f"T{n}", [dice.choice("NS"), dice.choice(ids)], "open", "breaker")
            switches[-1]["rating_kw"] = 500 if "tight" in has else 4000
        else:
            first = dice.choice([it for it in ids if it[0] == "a"])
            add(f"T{n}", [first, dice.choice([it for it in ids + 2 * ids[-2:] if it != first])], "open")
    for switch in switches:
        switch["operate_ms"] = dice.choice([60, 400, 400, 1000])
        if "reclose" in has and switch["kind"] != "switch" and dice.random() < 0.8:
            switch["reclose_ms"] = dice.choice([[500], [500, 2000], [3000]])
    sources = sorted({it["ends"][0] for it in switches} & {"N", "S"})
    grid = {"format": 1, "sources": [{"id": it} for it in sources], "sections": sections, "switches": switches}
    if "cold" in has:
        grid["cold_load"] = {"after_ms": 4000, "factor": 2, "for_ms": 6000}
    for section in sections:
        if "solar" in has and dice.random() < 0.4:
            section["der_kw"] = section["load_kw"]
        if "odd" in has and dice.random() < 0.3:
            section["load_kw"] = 0
    if "limits" in has:
        for source in grid["sources"]:
            feeders = {it["ends"][1][0] for it in switches if it["ends"][0] == source["id"] and it["id"][0] == "B"}
            kw = sum(it["load_kw"] for it in sections if it["id"][0] in feeders)
            source.update({"capacity_kw": kw + dice.choice([150, 450, 900])} if dice.random() < 0.6 else {})
        for switch in switches:
            if switch["normal"] == "open" and dice.random() < 0.5:
                switch["rating_kw"] = dice.choice([250, 450, 700])
            switch.update({"one_way": True} if switch["kind"] != "breaker" and dice.random() < 0.08 else {})
    if "odd" in has:
        grid.update(ride_through_ms=dice.choice([0, 300, 4000]), reach=dice.choice([1, 2]))
    return grid


def make_story(dice, grid, has):
    switches, sections = grid["switches"], [it["id"] for it in grid["sections"]]
    breakers = [it["id"] for it in switches if it["id"] in ("BA", "BB", "BC")]
    ties = [it["id"] for it in switches if it["normal"] == "open"]
    at = lambda t, do, **more: {"at_ms": t, "do": do, **more}
    story = [
        [at(0, "solar", section=it["id"], kw=it["der_kw"], island_ms=dice.choice([0, 600, 1900]))]
        for it in grid["sections"]
        if "der_kw" in it
    ]
    kinds = ["open", "open", "close", "transfer", "lift", "lift", "lift"] + 2 * [it for it in ACTS if it in has]
    t, lifts, switch = 500, [], dice.choice(switches)
    for _ in range(dice.randint(8, 30)):
        t += dice.randrange(dice.choice([30, 500, 500, 1500, 3000, 6000]))
        near = [it for it in switches if it is not switch and set(it["ends"]) & set(switch["ends"]) - {"N", "S"}]
        other = dice.choice(near or [switch])
        kind, id, section = dice.choice(kinds), switch["id"], dice.choice([switch["ends"][1], dice.choice(sections)])
        spell, group = dice.choice([1, 300, 1100, 2500, 6000, 12000]), []
        if kind in ("open", "handle", "transfer"):
            group = [at(t, dice.choice(["hand_open", "trip"]) if kind == "handle" else "open", switch=id)]
            lifts.append((dice.choice(["close", "release"]), {"switch": id}))
            if kind == "transfer":
                t += dice.choice([500, 1500, 3000])
                story.append([at(t, "close", switch=dice.choice(ties))])
        elif kind == "close":
            group = [at(t, dice.choice(["close", "close", "release"]), switch=id)]
        elif kind in ("lift", "aged") and lifts:
            do, more = lifts.pop(dice.randrange(len(lifts)))
            age = {"age_ms": min(t, spell)} if kind == "aged" and do != "repair" else {}
            group = [at(t, do, **more, **age)]
        elif kind in ("kill", "disk"):
            disk = dice.choice(["old", "empty", "corrupt"]) if kind == "disk" else "kept"
            group = [at(t, "kill", switch=id, for_ms=spell, disk=disk)]
        elif kind == "blackout":
            victims = dice.choice([[switch, *near], switches])
            story += [[at(t, "kill", switch=it["id"], for_ms=dice.choice([1, 300, spell]))] for it in victims]
        elif kind in ("pause", "relay_tag"):
            group = [at(t, kind, switch=id, for_ms=spell + 200)]
        elif kind == "jam":
            group = [at(t, dice.choice(["jam", "local"]), switch=id, for_ms=spell + 200)]
        elif kind == "cut" and near:
            group = [at(t, kind, between=[id, other["id"]], for_ms=spell + 200, one_way=dice.random() < 0.4)]
        elif kind == "slow" and near:
            delay = dice.choice([300, 800, 2500])
            group = [at(t, kind, between=[id, other["id"]], for_ms=spell + 2000, delay_ms=delay)]
        elif kind == "stall":
            state = dice.choice([{"state": "full"}, {"state": "slow", "delay_ms": dice.choice([300, 2500])}])
            group = [at(t, "disk", switch=id, for_ms=spell + 2000, **state)]
        elif kind == "tag":
            tag = {"section": switch["ends"][1], "switch": id, "holder": dice.choice(["x", "y"])}
            group = [at(t, kind, **tag)]
            lifts.append(("untag", tag))
        elif kind == "mode":
            breaker, mode = dice.choice(breakers), dice.choice(["automation_off", "advise_only"])
            group = [at(t, mode, switch=breaker)]
            lifts += [(do, {"switch": breaker}) for do in ("approve", "automation_on")]
        elif kind == "fault":
            trips = {"trips": dice.choice([1, 2])} if "reclose" in has and dice.random() < 0.4 else {}
            group = [at(t, kind, section=section, **trips)]
            lifts.append(("repair", {"section": section}))
        elif kind == "source":
            group = [at(t, "source_off", source=dice.choice(grid["sources"])["id"], for_ms=spell + 100)]
        elif kind == "sluggish":
            group = [at(t, kind, switch=id, for_ms=5000, delay_ms=dice.choice([300, 1500, 5000]))]
        elif kind == "sensor":
            dead = {"section": dice.choice(switch["ends"][switch["kind"] == "breaker" :]), "known": dice.random() < 0.5}
            do, more = dice.choice([("blind", {"known": True}), ("dead_voltage_sensor", dead)])
            group = [at(t, do, switch=id, for_ms=dice.choice([spell + 200, 200000]), **more)]
        elif kind == "load":
            group = [at(t, kind, section=section, kw=dice.choice([0, 0, 100, 900]))]
        elif kind == "store" and "driver" in has:
            disk = dice.choice(["kept", "empty"])
            group = [at(t, "kill", switch=id, for_ms=spell + 20, disk=disk), at(t + 10, "new_store", switch=id)]
            lifts.append(("release", {"switch": id}))
        elif kind == "stop":
            group = [at(t, "automation_off", switch=it["id"], all=True) for it in switches]
            lifts += [("automation_on", {"switch": it}) for it in breakers]
        elif kind == "normalize":
            group = [at(t, kind, switch=dice.choice(breakers))]
        elif kind == "bypass" and switch["kind"] != "breaker":
            is_plain, wait = (switch["kind"], switch["normal"]) == ("switch", "closed"), dice.choice([2500, 5000])
            down = dice.choice(["kill", "kill", "pause"])
            group = [at(t, down, switch=id, for_ms=wait + spell + 500)]
            group.append(at(t + wait, kind, switch=id, made_safe=not is_plain or dice.random() < 0.3))
            group += [at(t + wait + spell + dice.choice([1500, 6000]), "unbypass", switch=id)] * dice.randint(0, 1)
        story += [group] * bool(group)
        switch = dice.choice([switch, other, other, dice.choice(switches)])
    return story


def ways_in(grid, closed):
    """For each node that closed switches join to a source, those switches."""
    ways = {it["id"]: [] for it in grid["sources"]}
    for _ in grid["switches"]:
        for switch in grid["switches"]:
            for a, b in (switch["ends"], switch["ends"][::-1]):
                if switch["id"] in closed and a in ways and b not in ways:
                    ways[b] = [*ways[a], switch]
    return ways


def lapses(grid, lines, is_tidied):
    """Judges the latches themselves, so a lapse shows even if no fault comes during it."""
    closed = {it["id"] for it in grid["switches"] if it["normal"] == "closed"}
    feeders = {id: way[0]["id"] for id, way in ways_in(grid, closed).items() if way}
    latched, asked, newest, standing, found = set(), {}, {}, {}, {}
    records = [json.loads(it) for it in lines if not UNJUDGED.search(it)]
    for it, following in itertools.pairwise(records):
        ev, do = it["ev"], it.get("do")
        if ev == "position":
            (closed.add if it["to"] == "closed" else closed.discard)(it["switch"])
        elif ev in ("latch", "hot_line"):
            (latched.add if it["set"] else latched.discard)((it["switch"], it.get("latch") or it["section"]))
        elif ev == "command" and it["to"] == "closed":
            ends = next(switch["ends"] for switch in grid["switches"] if switch["id"] == it["switch"])
            if any(do == "tag" and subject[2] in ends for subject, do in standing.items()):
                found.setdefault("BesideTag", f"{it['t']} {it['switch']} is closed beside a tag")
        elif ev == "manual" or do == "new_store" or it.get("all"):
            return found
        elif ev == "event" and "order" in it and do in SUBJECTS:
            subject = (SUBJECTS[do], it["switch"], it.get("section"), it.get("holder"))
            asked[it["order"]], newest[subject] = subject, it["order"]
            standing.pop(subject, None)
        elif ev == "served" and newest.get(asked.get(it["order"])) == it["order"]:
            standing[asked[it["order"]]] = do
        if following["t"] == it["t"]:
            continue
        ways = ways_in(grid, closed) if "tag" in standing.values() else {}
        for (_, id, section, _), do in standing.items():
            if do == "open" and (id, "hold") not in latched:
                found.setdefault("HoldLapse", f"{it['t']} {id} is not held")
            for switch in ways.get(section, []) if do == "tag" else []:
                blocks = {(switch["id"], latch) for latch in ("reclose_block", *switch["ends"])}
                if switch.get("reclose_ms") and not blocks & latched:
                    found.setdefault("TagLapse", f"{it['t']} {switch['id']} may reclose into {section}")
            for switch in grid["switches"] if do in ("automation_off", "advise_only") else []:
                if (
                    id in map(feeders.get, switch["ends"])
                    and not {(switch["id"], do), (switch["id"], "advise_only")} & latched
                ):
                    found.setdefault("ModeLapse", f"{it['t']} {switch['id']} lacks {do}")
    mode = lambda id: 2 * ((id, "advise_only") in latched) or int((id, "automation_off") in latched)
    for switch in grid["switches"]:
        if mode(switch["id"]) != max(mode(feeders.get(end)) for end in switch["ends"]):
            found["ModeLeft"] = f"{switch['id']} ends with another mode than its breakers"
    tags = [subject for subject in newest if subject[0] == "tag" and standing.get(subject) != "untag"]
    for id, latch in latched if not tags else []:
        if latch == "reclose_block" and id in closed and (id, "hold") not in latched:
            found["BlockLeft"] = f"{id} ends blocked, with no tag"
    if is_tidied and closed != {it["id"] for it in grid["switches"] if it["normal"] == "closed"}:
        reasons = [it["detail"] for it in records if it.get("do") == "normalize" and it["ev"] == "refused"]
        found["Stuck"] = f"{sorted(closed)} {reasons[-1:]}"
    return found


def tidying(grid, story):
    """Lifts everything, closes by hand what the controllers leave, and returns to normal."""
    events = [it for group in story for it in group]
    t = max([0] + [it["at_ms"] + it.get("for_ms", 0) for it in events]) + 6000
    ids = [it["id"] for it in grid["switches"]]
    breakers = [it for it in ids if it in ("BA", "BB", "BC")]
    steps = [
        [{"do": "release", "switch": it} for it in ids] + [{"do": "automation_on", "switch": it} for it in breakers]
    ]
    for tag in [it for it in events if it["do"] == "tag"]:
        steps[0] += [tag | {"do": "untag"}]
    steps += [[{"do": "repair", "section": it["id"]} for it in grid["sections"]]]
    steps += [[{"do": "close", "switch": it["id"]}] for it in grid["switches"] if it["normal"] == "closed"]
    steps += [[{"do": "normalize", "switch": it}] for it in 3 * breakers]
    return [[it | {"at_ms": t + 8000 * n} for it in step] for n, step in enumerate(steps)]


def failures(program, folder, grid, scenario, is_tidied):
    (folder / "out/trace.jsonl").unlink(missing_ok=True)
    found, trace = bursts.failures(program, folder, grid, scenario), folder / "out/trace.jsonl"
    return found | (lapses(grid, trace.read_text().splitlines(), is_tidied) if trace.exists() else {})


def main(binaries, out, first_seed, seconds, *features):
    bursts.LATE = [it for it in bursts.LATE if it not in features]
    is_tidied = "tidy" in features
    program, end, seed = str(Path(binaries).resolve() / "larkspur"), time.time() + float(seconds), int(first_seed)
    with tempfile.TemporaryDirectory() as scratch:
        while time.time() < end:
            seed += 1
            dice = random.Random(seed)
            drawn = {*dice.sample(FEATURES, dice.randint(2, 7)), *features}
            has = [it for it in FEATURES if it in drawn and f"no-{it}" not in features]
            grid = make_grid(dice, has)
            story, settings = make_story(dice, grid, has), {"seed": seed}
            settings |= {"skew_ms": 40, "stamp_ms": 2} if "driver" in has else {}
            settings |= {"network": {"loss": 0.05, "late_share": 0.1, "duplicate": 0.05}} if "lossy" in has else {}
            whole = lambda story, grid=grid, settings=settings: scenario_of(
                story + tidying(grid, story) * is_tidied, settings
            )
            play = lambda story, grid=grid, whole=whole: failures(program, Path(scratch), grid, whole(story), is_tidied)
            for promise in [it for it in play(story) if f"no-{it}" not in features][-2:]:
                short = story
                for group in 2 * story[::-1]:
                    fewer = [it for it in short if it is not group]
                    short = fewer if len(fewer) < len(short) and promise in play(fewer) else short
                kept = Path(out, f"{seed}-{promise}")
                kept.mkdir(parents=True, exist_ok=True)
                (kept / "grid.json").write_text(json.dumps(grid))
                (kept / "scenario.json").write_text(json.dumps(whole(short)))
                needs = [group[len(group) // 2]["do"] for group in short] + [it.upper() for it in has if it in OF_GRID]
                print(f"{promise} | {seed} | {' '.join(needs)} | {play(short)[promise]}", flush=True)
        print(f"played {seed - int(first_seed)} stories")


if __name__ == "__main__":
    main(*sys.argv[1:])
