#!/usr/bin/env python3
"""compare.py NEW_BINARIES OLD_BINARIES OUT FIRST_SEED SECONDS STYLE...

Plays the same stories on two builds in the simulator, and shrinks those in which only the new one breaks a promise or
ends with a section dark, on three seeds. The new build's checker judges both.
Styles: bursts, leads, holds, sensors, room, islands, outages, blind.
A broken safety promise is kept even if both builds break it.
"""

import json
import random
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
import bursts
import leads

SAFETY = ("One", "No", "Holds", "Capacity", "Right", "Switchgear", "Crash")


def at(t, do, **more):
    return [{"at_ms": max(0, t), "do": do, **more}]


def branched_grid(dice, has):
    grid = leads.make_grid(dice, has)
    own = [it["id"] for it in grid["sections"] if it["id"][0] == "a"]
    for n in range(dice.randint(1, 3)):
        grid["sections"].append({"id": f"x{n}", "load_kw": 100})
        grid["switches"].append({"id": f"X{n}", "ends": [dice.choice(own), f"x{n}"], "normal": "closed"})
        grid["switches"][0]["rating_kw"] += 100
        if dice.random() < 0.7:
            other = dice.choice(["b1", "b1", dice.choice(own)])
            grid["switches"].append({"id": f"U{n}", "ends": [f"x{n}", other], "normal": "open"})
        own.append(f"x{n}")
    for switch in grid["switches"]:
        switch.setdefault("kind", "switch")
    return grid


def make_story(dice, grid, style):
    sections, switches = leads.places(grid)
    own = [it for it in switches if any(end[0] in "ax" for end in it["ends"])]
    story = [
        at(0, "solar", section=it["id"], kw=it["der_kw"], island_ms=dice.choice([0, 600, 1900]))
        for it in sections
        if "der_kw" in it
    ]
    kinds = {
        "holds": "hold hold hold hold lift lift lift lift close kill dead cut fault normalize source",
        "sensors": "fault fault fault lift lift blind volts volts kill hold source normalize",
        "room": "fault fault hold lift lift lift dead source normalize",
    }[style].split()
    t, lifts = 4000, []
    for _ in range(dice.randint(5, 16)):
        t += dice.randrange(dice.choice([200, 700, 3000, 7000] if style == "sensors" else [700, 3000, 7000]))
        kind, switch = dice.choice(kinds), dice.choice(switches if style == "room" else own)
        id, spell = switch["id"], dice.choice([1, 100, 600, 3000, 12000])
        if kind == "hold":
            story.append(at(t, dice.choice(["open", "open", "hand_open", "trip"]), switch=id))
            lifts.append((dice.choice(["close", "release"]), {"switch": id}))
        elif kind == "lift" and lifts:
            do, more = lifts.pop(dice.randrange(len(lifts)))
            story.append(at(t, do, **more))
        elif kind == "close":
            story.append(at(t, kind, switch=dice.choice([it["id"] for it in switches if it["normal"] == "open"])))
        elif kind in ("kill", "dead"):
            story.append(at(t, "kill", switch=id, for_ms=spell if kind == "kill" else dice.choice([12000, 200000])))
        elif kind == "cut":
            near = [it["id"] for it in switches if it is not switch and switch["ends"][1] in it["ends"]]
            story += [at(t, kind, between=[id, other], for_ms=spell + 3000) for other in near[:1]]
        elif kind == "fault":
            story.append(at(t, kind, section=switch["ends"][1], **({"trips": 1} if dice.random() < 0.3 else {})))
            lifts.append(("repair", {"section": switch["ends"][1]}))
        elif kind == "normalize":
            story.append(at(t, kind, switch="BA"))
        elif kind == "source":
            story.append(at(t, "source_off", source=dice.choice("NS"), for_ms=spell + 50))
        elif kind == "blind":
            story.append(at(dice.choice([0, t]), kind, switch=id, known=True, for_ms=dice.choice([spell, 200000])))
        elif kind == "volts":
            section = dice.choice([it for it in switch["ends"] if it not in "NS"])
            more = {"section": section, "known": dice.random() < 0.7, "for_ms": dice.choice([spell, 200000])}
            story.append(at(t, "dead_voltage_sensor", switch=id, **more))
    dice.shuffle(lifts)
    for do, more in lifts:
        t += dice.choice([300, 3000, 7000])
        story += [at(t, do, **more)] * (dice.random() < 0.7)
    return story


def island_story(dice, grid):
    """Restarts while solar holds the line up, and then silences and orders."""
    own = [it for it in grid["switches"] if any(end[0] in "ax" for end in it["ends"])]
    near = lambda switch: [it for it in own if it is not switch and set(it["ends"]) & set(switch["ends"])]
    story = []
    for section in grid["sections"] * (dice.random() < 0.8):
        section["der_kw"] = section["load_kw"]
        story.append(at(0, "solar", section=section["id"], kw=section["der_kw"], island_ms=1900))
    story = [[event for group in story for event in group]] if story else []
    switch = dice.choice([it for it in own if it["normal"] == "closed"])
    for t in (5000, 14000):
        kind = dice.choice(["open", "hand_open", "trip", "fault", "fault", "source_off"])
        where = {"fault": {"section": switch["ends"][1]}, "source_off": {"source": "N", "for_ms": 6000}}
        story.append(at(t, kind, **where.get(kind, {"switch": switch["id"]})))
        for _ in range(dice.randint(2, 6)):
            other, when, id = dice.choice(near(switch)), t + dice.randrange(-300, 2300), switch["id"]
            choices = [
                *[at(when, "kill", switch=id, for_ms=dice.choice([1, 200, 200, 600, 3000]))] * 6,
                at(when, "pause", switch=id, for_ms=5000),
                at(when, "cut", between=[id, other["id"]], for_ms=8000),
                at(0, "slow", between=[id, other["id"]], delay_ms=90),
                at(when, dice.choice(["open", "hand_open"]), switch=id),
                at(when, "tag", switch=id, section=switch["ends"][1]),
            ]
            story.append(dice.choice(choices))
            switch = dice.choice([switch, other, other])
    return story


def outage_story(dice, grid, style):
    """Openings just after an outage has begun, closes of ties, second outages, and then every lift."""
    own = [it for it in grid["switches"] if any(end[0] in "ax" for end in it["ends"])]
    closed = [it for it in own if it["normal"] == "closed"]
    ties = [it["id"] for it in own if it["normal"] == "open"]
    lines = [it for it in grid["sections"] if it["id"][0] in "ax"]
    story, t = [], 4000
    for section in dice.sample(lines, min(len(lines), dice.randint(style == "blind", 2))):
        section["der_kw"] = 300
        kw = dice.choice([50, 300])
        story.append(at(0, "solar", section=section["id"], kw=kw, island_ms=dice.choice([600, 1900])))
    blind = dice.choice(closed)["id"]
    story += [at(0, "blind", switch=blind, known=True)] * (style == "blind")
    for _ in range(dice.randint(1, 2)):
        lifts, kinds = [], ["head", "open", "open", "source", "fault"]
        for _ in range(dice.randint(2, 8)):
            kind, switch = dice.choice(kinds), dice.choice(closed)
            id = dice.choice([blind, switch["id"]]) if style == "blind" else switch["id"]
            kinds = ["open", "open", "open", "tie", "lift", "lift", "source", "fault", "trouble"]
            if kind in ("head", "open"):
                id = "BA" if kind == "head" else id
                story.append(at(t, dice.choice(["open", "open", "trip"]), switch=id))
                lifts.append((dice.choice(["close", "release", "release"]), {"switch": id}))
            elif kind == "source":
                story.append(at(t, "source_off", source="N", for_ms=dice.choice([100, 600, 2500, 6000])))
            elif kind == "fault":
                story.append(at(t, kind, section=switch["ends"][1], **dice.choice([{}, {"trips": 1}])))
                lifts.append(("repair", {"section": switch["ends"][1]}))
            elif kind == "tie":
                story.append(at(t, "close", switch=dice.choice(ties)))
            elif kind == "trouble":
                story.append(at(t, dice.choice(["kill", "pause"]), switch=id, for_ms=dice.choice([200, 4000, 9000])))
            elif lifts:
                do, more = lifts.pop(dice.choice([0, dice.randrange(len(lifts))]))
                story.append(at(t, do, **more))
            t += dice.randrange(dice.choice([600, 2000, 5000]))
        for do, more in lifts:
            t += dice.choice([1000, 4000])
            story.append(at(t, do, **more))
        t += 9000
    return story


def draw(seed, style):
    dice = random.Random(seed)
    if style in ("bursts", "leads"):
        maker = bursts if style == "bursts" else leads
        has = dice.sample(maker.FEATURES, dice.randint(1, 6))
        grid = leads.make_grid(dice, has)
        story = maker.make_story(dice, grid, has)
    else:
        has = dice.sample(["solar", "reclose", "reclose", "flags", "driver"], dice.randint(0, 2))
        grid = branched_grid(dice, has + ["tight"] * (style == "room"))
        for section in grid["sections"] * (style == "room"):
            section["priority"] = dice.choice([0, 0, 5, 9])
        if style in ("outages", "blind"):
            return grid, outage_story(dice, grid, style), {"skew_ms": 40, "stamp_ms": 2} if "driver" in has else {}
        story = island_story(dice, grid) if style == "islands" else make_story(dice, grid, style)
    return grid, story, {"skew_ms": 40, "stamp_ms": 2} if "driver" in has else {}


def failures(program, judge, folder, grid, scenario):
    for name, data in (("grid", grid), ("scenario", scenario)):
        (folder / f"{name}.json").write_text(json.dumps(data))
    call = lambda *words: subprocess.run(words, check=False, cwd=folder, capture_output=True, text=True)
    ended = call(program, "sim", "grid.json", "scenario.json", "--out", "out")
    if ended.returncode not in (0, 1):
        return {"Crash": ended.stderr[:200]} if "panic" in ended.stderr else {}
    if program != judge:
        ended = call(judge, "check", "grid.json", "scenario.json", "out")
    lines = re.findall(r"^ *([\d.]+) ms  ([^:]+): (.*)", ended.stdout, re.MULTILINE)
    found = {promise.split()[0]: f"{t} {words}" for t, promise, words in reversed(lines)}
    trace = (folder / "out/trace.jsonl").read_text().splitlines()
    positions = {it["switch"]: it["to"] for it in (json.loads(line) for line in trace if '"ev":"position"' in line)}
    closed = [set(it["ends"]) for it in grid["switches"] if positions.get(it["id"], it["normal"]) == "closed"]
    live = {"N", "S"}
    for ends in closed * len(closed):
        live |= ends if ends & live else set()
    said = {it.get("section"): it["detail"] for it in (json.loads(line) for line in trace if '"ev":"refused"' in line)}
    return found | {f"Dark-{it['id']}": said.get(it["id"]) for it in grid["sections"] if it["id"] not in live}


def compare(new, old, folder, out, seed, style):
    grid, story, settings = draw(seed, style)
    scenario = lambda story, seed=1: bursts.scenario_of(story, settings | {"seed": seed})
    play = lambda program, story, seed=1: failures(program, new, folder, grid, scenario(story, seed))
    found = play(new, story)
    before = play(old, story) if found else {}
    wanted = [it for it in found if it in SAFETY] + [it for it in found if it not in before]
    for promise in wanted[:1]:
        is_old = promise in before

        def shows(story, seed=1, promise=promise, is_old=is_old):
            return promise in play(new, story, seed) and (is_old or promise not in play(old, story, seed))

        if promise not in SAFETY and not (shows(story, 2) and shows(story, 3)):
            return
        for group in 2 * story[::-1]:
            fewer = [it for it in story if it is not group]
            story = fewer if len(fewer) < len(story) and shows(fewer) else story
        kept = Path(out, str(seed))
        kept.mkdir(parents=True, exist_ok=True)
        (kept / "grid.json").write_text(json.dumps(grid))
        (kept / "scenario.json").write_text(json.dumps(scenario(story)))
        counts = [sum(promise in play(it, story, n) for n in range(1, 6)) for it in (new, old)]
        needs = " ".join([group[-1]["do"] for group in story] + ["DRIVER"] * bool(settings))
        print(f"{promise} | {seed} | new, old: {counts} of 5 | {needs} | {play(new, story)[promise]}", flush=True)


def main(new, old, out, first_seed, seconds, *styles):
    new, old = (str(Path(it).resolve() / "larkspur") for it in (new, old))
    end, seed = time.time() + float(seconds), int(first_seed)
    with tempfile.TemporaryDirectory() as scratch:
        while time.time() < end:
            seed += 1
            compare(new, old, Path(scratch), out, seed, styles[seed % len(styles)])
    print(f"played {seed - int(first_seed)} stories")


if __name__ == "__main__":
    main(*sys.argv[1:])
