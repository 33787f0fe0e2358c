#!/usr/bin/env python3
"""bursts.py FOLDER_OF_BINARIES OUT FIRST_SEED SECONDS [FEATURE | no-FEATURE | no-PROMISE]...

Like leads.py, but each story is a few acts, such as a fault or a rise in load, with a burst of brief restarts and
orders round each. Some controllers stay dead.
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
from leads import make_grid, places

OF_GRID = ["solar", "cold", "reclose", "tight", "limits", "driver", "lossy"]
TROUBLES = ["dead", "pause", "cut", "hold", "tag", "mode", "close", "sluggish", "disk", "store", "jam", "relay_tag"]
TROUBLES += ["sensor", "fault"]
FEATURES = [*OF_GRID, *TROUBLES, "load", "source"]
LATE = ("Locate", "Agree", "Refuse", "Operator", "Restart", "Harness")


def make_story(dice, grid, has):
    sections, switches = places(grid)
    breakers = [it["id"] for it in switches if it["kind"] == "breaker"]
    at = lambda t, do, **more: {"at_ms": max(0, t), "do": do, **more}
    story = [
        [at(0, "solar", section=it["id"], kw=it["der_kw"], island_ms=dice.choice([0, 600, 1900]))]
        for it in sections
        if "der_kw" in it
    ]
    t, lifts = 3000, []
    for act in range(dice.randint(2, 5)):
        kind = dice.choice(
            ["fault", "normalize"] + ["lift"] * 3 * bool(lifts) + ["load"] * 6 * ("load" in has)
            if act
            else ["fault"] + ["source"] * ("source" in has)
        )
        section = dice.choice(sections if act else [sections[0], sections[0], dice.choice(sections)])
        if kind == "fault":
            trips = {"trips": dice.choice([1, 2])} if "reclose" in has and dice.random() < 0.5 else {}
            story.append([at(t, "fault", section=section["id"], **trips)])
            lifts.append(("repair", {"section": section["id"]}))
        elif kind == "source":
            story.append([at(t, "source_off", source="N", for_ms=dice.choice([2500, 5000, 20000]))])
        elif kind == "load":
            story.append([at(t, "load", section=section["id"], kw=dice.choice([0, 500, 900, 1500, 5000]))])
        elif kind == "lift":
            do, more = lifts.pop(dice.randrange(len(lifts)))
            story.append([at(t, do, **more)])
        else:
            story.append([at(t, "normalize", switch=dice.choice(breakers))])
        when, switch = t + dice.randrange(*dice.choice([(-3000, 0), (-300, 1500), (0, 3000)])), dice.choice(switches)
        for _ in range(dice.randint(0, 6)):
            near = [it for it in switches if it is not switch and set(it["ends"]) & set(switch["ends"]) - {"N", "S"}]
            other, id = dice.choice(near or [switch]), switch["id"]
            when += dice.randrange(dice.choice([1, 60, 400, 1200]))
            spell = dice.choice([1, 1, 300, 1100, 2500, 6000])
            do = dice.choice(["kill", "kill"] + [it for it in TROUBLES if it in has] + ["hold"] * ("hold" in has))
            if do == "kill":
                disk = dice.choice(["kept", "old", "empty"]) if "disk" in has else "kept"
                story.append([at(when, do, switch=id, for_ms=spell, disk=disk)])
            elif do == "dead":
                story.append([at(when, "kill", switch=id, for_ms=dice.choice([15000, 60000]))])
            elif do in ("pause", "jam", "relay_tag"):
                story.append([at(when, do, switch=id, for_ms=spell * 2 + 200)])
            elif do == "cut" and near:
                one_way = dice.random() < 0.3
                story.append([at(when, do, between=[id, other["id"]], for_ms=spell * 3 + 200, one_way=one_way)])
            elif do == "hold":
                story.append([at(when, dice.choice(["open", "open", "hand_open", "trip"]), switch=id)])
                lifts += [(dice.choice(["close", "release"]), {"switch": id})] * (dice.random() < 0.5)
            elif do == "tag":
                story.append([at(when, do, section=switch["ends"][1], switch=id)])
                lifts.append(("untag", {"section": switch["ends"][1], "switch": id}))
            elif do == "mode":
                breaker, mode = dice.choice(breakers), dice.choice(["automation_off", "advise_only", "automation_on"])
                stop = [at(when, "automation_off", switch=it["id"], all=True) for it in switches]
                story.append(stop if dice.random() < 0.2 else [at(when, mode, switch=breaker)])
                lifts.append((dice.choice(["approve", "automation_on"]), {"switch": breaker}))
            elif do == "sensor":
                dead = {"section": dice.choice(switch["ends"][switch["kind"] == "breaker" :])}
                how, more = dice.choice([("blind", {}), ("dead_voltage_sensor", dead), ("dead_voltage_sensor", dead)])
                known = how == "blind" or dice.random() < 0.5
                story.append([at(dice.choice([0, when]), how, switch=id, for_ms=40000, known=known, **more)])
            elif do == "fault":
                story.append([at(when, do, section=switch["ends"][1])])
            elif do == "close":
                story.append([at(when, dice.choice(["close", "close", "release"]), switch=id)])
            elif do == "sluggish":
                delay = dice.choice([300, 1500, 5000, 15000])
                story.append([at(when - 1500, do, switch=id, for_ms=5000, delay_ms=delay)])
            elif do == "disk":
                state = dice.choice([{"state": "full"}, {"state": "slow", "delay_ms": 900}])
                story.append([at(when, do, switch=id, for_ms=spell + 2000, **state)])
            elif do == "store" and "driver" in has:
                kill = at(when, "kill", switch=id, for_ms=spell + 20, disk=dice.choice(["kept", "empty"]))
                story.append([kill, at(when + 10, "new_store", switch=id)])
                lifts += [("release", {"switch": id}), ("repair", {"section": switch["ends"][1]})]
            switch = dice.choice([switch, other, other, dice.choice(switches)])
        t += dice.choice([1500, 4000, 7000, 12000])
    for do, more in lifts:
        t += dice.choice([100, 3000, 6000])
        story += [[at(t, do, **more)]] * (do == "repair" or dice.random() < 0.4)
    return story


def scenario_of(story, settings):
    events = sorted((it for group in story for it in group), key=lambda it: it["at_ms"])
    return {"format": 1, "duration_ms": max([0] + [it["at_ms"] for it in events]) + 14000, "events": events, **settings}


def failures(program, folder, grid, scenario):
    for name, data in (("grid", grid), ("scenario", scenario)):
        (folder / f"{name}.json").write_text(json.dumps(data))
    words = [program, "sim", "grid.json", "scenario.json", "--out", "out"]
    ended = subprocess.run(words, check=False, cwd=folder, capture_output=True, text=True)
    if ended.returncode not in (0, 1):
        return {"Crash": " ".join(ended.stderr[:200].split())} if "panic" in ended.stderr else {}
    found = re.findall(r"^ *([\d.]+) ms  ([^:]+): (.*)", ended.stdout, re.MULTILINE)
    if any(it["do"] == "new_store" for it in scenario["events"]):
        # A new store never tells of the end of its forerunner's verdict.
        found = [it for it in found if "located as faulted" not in it[2]]
    return {promise.split()[0]: f"{t} {words}" for t, promise, words in reversed(found) if promise not in LATE}


def main(binaries, out, first_seed, seconds, *features):
    program, end, seed = str(Path(binaries).resolve() / "larkspur"), time.time() + float(seconds), int(first_seed)
    with tempfile.TemporaryDirectory() as scratch:
        while time.time() < end:
            seed += 1
            dice = random.Random(seed)
            drawn = {*dice.sample(FEATURES, dice.randint(1, 6)), *features}
            has = [it for it in FEATURES if it in drawn and f"no-{it}" not in features]
            grid = make_grid(dice, has)
            for switch in grid["switches"]:
                switch["operate_ms"] = dice.choice([60, 400, 400, 700, 1000])
            story, settings = make_story(dice, grid, has), {"seed": seed}
            settings |= {"skew_ms": 40, "stamp_ms": 2} if "driver" in has else {}
            settings |= {"network": {"loss": 0.05, "late_share": 0.05}} if "lossy" in has else {}
            play = lambda story, grid=grid, settings=settings: failures(
                program, Path(scratch), grid, scenario_of(story, settings)
            )
            for promise in [it for it in play(story) if f"no-{it}" not in features][-2:]:
                short = story
                for group in 2 * story[::-1]:
                    fewer = [it for it in short if it is not group]
                    short = fewer if len(fewer) < len(short) and promise in play(fewer) else short
                kept = Path(out, f"{seed}-{promise}")
                kept.mkdir(parents=True, exist_ok=True)
                (kept / "grid.json").write_text(json.dumps(grid))
                (kept / "scenario.json").write_text(json.dumps(scenario_of(short, settings)))
                needs = [group[-1]["do"] for group in short] + [it.upper() for it in has if it in OF_GRID]
                print(f"{promise} | {seed} | {' '.join(needs)} | {play(short)[promise]}", flush=True)
        print(f"played {seed - int(first_seed)} stories")


if __name__ == "__main__":
    main(*sys.argv[1:])
