"""Seeded models whose loads, generators and stores vary, and whose poles open in each way that a script allows.

Each is run through all its hours by OpenDSS or pandapower, which gives the extremes that the grid must hold.
"""

import struct
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

import opendssdirect as dss
import pandapower as pp
import pandas as pd
from pandapower.control import ConstControl
from pandapower.timeseries import DFData

HOURS = 4
BUSES = ("a", "b", "c")
STORE_KW = 200


@dataclass
class Extremes:
    """Of one section, which has one thing that varies."""

    # Each kW and kvar that the thing drew.
    states: list[complex] = field(default_factory=list)
    # A nameplate above what the run shows.
    rated_kw: float = 0.0


@dataclass
class Truth:
    sections: dict[str, Extremes]
    # The phases that the tie carries once it is closed, and those that reach bus `far`.
    phases: dict[str, str] = field(default_factory=dict)
    # Lasting faults a year on the first feeder, and their hours a year.
    reliability: tuple[float, float] | None = None


def shape(dice: Random, name: str, folder: Path, is_actual: bool) -> str:
    size = 300 if is_actual else 1
    p, q = ([round(dice.uniform(low, 2.5) * size, 2) for _ in range(HOURS)] for low in (dice.choice([0.1, -3]), 0.1))
    p[0] = abs(p[0])
    (folder / f"{name}.csv").write_text("".join(f"{a},{b}\n" for a, b in zip(p, q)))
    (folder / f"{name}.txt").write_text("q p\n" + "".join(f"{b} {a}\n" for a, b in zip(p, q)))
    (folder / f"{name}.sng").write_bytes(struct.pack(f"<{HOURS}f", *p))
    (folder / f"{name}.dbl").write_bytes(struct.pack(f"<{HOURS}d", *p))
    ways = [f"mult={p}", f"pmult={[*p, 9 * size]}", f"mult={p} qmult={q}", f"csvfile={name}.csv"]
    ways += [f"mult=(file={name}.txt col=2 header=yes)", f"mult=(sngfile={name}.sng)", f"dblfile={name}.dbl"]
    scaled = ["useactual=yes"] if is_actual else ["", "", "action=normalize", "pbase=.8 qbase=.8 action=normalize"]
    points = dice.choice([*ways, f"pqcsvfile={name}.csv"])
    return f"New Loadshape.{name} npts={HOURS} interval=1 {points} {dice.choice(scaled)}"


def varying(dice: Random, bus: str, folder: Path) -> tuple[str, str, Extremes]:
    """One thing that varies: its name, its statements, and what is known of it before the run."""
    at, follows = f"bus1={bus} kv=12.47 vminpu=.5 vmaxpu=1.5", f"{dice.choice(['daily', 'yearly', 'duty'])}={bus}"
    kind = dice.choice(["Load", "Load", "Load", "Storage", "Storage", "Generator", "PVSystem"])
    text = shape(dice, bus, folder, is_actual=kind == "Load" and dice.random() < 0.4) + f"\nNew {kind}.{bus} {at} "
    if kind == "Load":
        size = dice.choice(["kw=200 pf=.9", "kva=250 pf=.8", "kw=200 kvar=70"])
        return f"Load.{bus}", f"{text}{size} {follows} {dice.choice(['', '', 'status=fixed'])}", Extremes()
    if kind == "Generator":
        return f"Generator.{bus}", f"{text}kw={dice.choice([150, -150])} pf=1 {follows}", Extremes()
    if kind == "PVSystem":
        return f"PVSystem.{bus}", f"{text}pmpp=100 kva={dice.choice([80, 120])} {follows}", Extremes()
    ways = ["", "state=discharging", "state=charging", "%charge=40 state=charging pf=.9", "kw=-70", "kw=70"]
    ways += ["kw=-70 %charge=60", f"dispmode=follow {follows}", f"%charge=50 chargetrigger=9 {follows}"]
    controller = f"\nNew StorageController.{bus} element=Line.{bus} modecharge=peakshavelow kwtarget=9e3"
    ways += [f"pf=1{controller} kwtargetlow=8e3 elementlist=[{bus}]"]
    way = dice.choice(ways)
    kva = 2 * STORE_KW if "pf=.9" in way else STORE_KW
    text += f"kwrated={STORE_KW} kva={kva} kwhrated=1e5 %stored=50 {way}"
    return f"Storage.{bus}", text, Extremes(rated_kw=STORE_KW)


def with_open_poles(dice: Random, line: str, bus1: str, bus2: str, spare: int) -> str:
    """Each line has spare nodes of its own, from `spare` on, since two on one node would be joined."""
    poles = dice.choice([[], [1], [2], [3], [1, 3]])
    states = " ".join("open" if pole in poles else "closed" for pole in (1, 2, 3))
    nodes = "".join(f".{spare + pole - 1 if pole in poles else pole}" for pole in (1, 2, 3))
    new, fuse = f"New Line.{line} switch=yes", f"New SwtControl.{line} Line.{line}\nNew Fuse.{line} Line.{line} 2"
    plain = f"{new} bus1={bus1} bus2={bus2}\n"
    ways = [plain + "\n".join(f"Open Line.{line} 2 {pole}" for pole in poles)]
    # A normal state that closes a pole would close the tie.
    normal = "" if line == "tie" else dice.choice(["", f"normal=[{states}]"])
    ways += [f"{plain}{fuse} ratedcurrent=1e6 state=[{states}] {normal}"]
    return dice.choice([*ways, f"{new} bus1={bus1} bus2={bus2}{nodes}", f"{new} bus1={bus1}{nodes} bus2={bus2}"])


def live_phases(bus: str) -> str:
    dss.Circuit.SetActiveBus(bus)
    volts = dict(zip(dss.Bus.Nodes(), dss.Bus.VMagAngle()[::2]))
    return "".join(phase for node, phase in enumerate("ABC", 1) if volts.get(node, 0) > 5000)


def failing_lines(dice: Random) -> list[str]:
    def rates() -> str:
        return f"faultrate={dice.choice([0.05, 0.3])} {dice.choice(['', 'pctperm=50', 'pctperm=35 repair=7'])}"

    lines = ["BatchEdit Line..* faultrate=0", "New Relay.a Line.a 1 phasetrip=1e6", "New Energymeter.a Line.a 1"]
    lines += [f"New Line.f1 a f1 length={dice.choice(['2 units=km', '.5', '3 units=kft'])} c1=0 c0=0 {rates()}"]
    lines += [f"New Transformer.f2 buses=[f1 f2] kvas=[9e3 9e3] {rates()}", f"New Reactor.f3 f2 f3 x=.1 {rates()}"]
    return [*lines, "New Load.f3 bus1=f3 kw=0"]


def make_script(dice: Random, path: Path) -> Truth:
    lines, things = ["Clear", "New Circuit.c basekv=12.47 bus1=sub mvasc3=1e6 mvasc1=1e6"], {}
    truth = Truth({})
    for bus in BUSES:
        things[bus], text, truth.sections[bus] = varying(dice, bus, path.parent)
        lines += [f"New Line.{bus} bus1=sub bus2={bus} switch=yes", text]
    # The loads hold an open phase at no voltage.
    for bus in ("near", "far", "other"):
        lines += [f"New Load.{bus} bus1={bus} kw=10 model=2"]
    lines += [f"New Line.{bus} bus1=sub bus2={bus} switch=yes" for bus in ("near", "other")]
    lines += [with_open_poles(dice, "far", "near", "far", 4), with_open_poles(dice, "tie", "near", "other", 7)]
    lines += ["Open Line.tie 1", *failing_lines(dice), dice.choice(["", "Set loadmult=1.2", "Set loadmult=.7 year=3"])]
    path.write_text("\n".join([*lines, "Set voltagebases=[12.47]", "CalcVoltageBases", ""]))

    dss.Basic.AllowChangeDir(False)

    def note(bus: str) -> None:
        dss.Circuit.SetActiveElement(things[bus])
        drawn = dss.CktElement.Powers()
        truth.sections[bus].states.append(complex(sum(drawn[::2]), sum(drawn[1::2])))

    # Any store is idle once it is empty.
    dss.Text.Commands(f'Redirect "{path}"\nBatchEdit Storage..* dispmode=external state=idling\nSolve controlmode=off')
    for bus in things:
        note(bus)
    for mode in ("daily", "yearly", "dutycycle"):
        dss.Text.Commands(f'Redirect "{path}"\nSolve')
        for hour in range(HOURS + 1):
            for bus in things:
                note(bus)
            dss.Text.Command("Solve" if hour else f"Solve mode={mode} number=1 stepsize=1h controlmode=static")
    dss.Text.Commands(f'Redirect "{path}"\nSolve\nRelCalc')
    dss.Meters.First()
    truth.reliability = (dss.Meters.SAIFI(), dss.Meters.SAIDI())
    truth.phases["far"] = live_phases("far")
    dss.Text.Commands("Open Line.other 1\nClose Line.tie 1\nSolve controlmode=off")
    truth.phases["tie"] = live_phases("other")
    return truth


def make_network(dice: Random, path: Path) -> Truth:
    net, truth, things = pp.create_empty_network(), Truth({}), {}
    pp.create_ext_grid(net, source := pp.create_bus(net, 20))
    for name in BUSES:
        pp.create_switch(net, source, bus := pp.create_bus(net, 20, name=name), "b", name=name, z_ohm=0.01)
        pp.create_load(net, bus, 0, 0)
        table, mw = dice.choice(["load", "load", "sgen", "storage"]), dice.choice([0.2, 0.2, -0.1])
        index = getattr(pp, f"create_{table}")(net, bus, mw, scaling=dice.choice([1, 0.5]), **extra_columns(table))
        things[name] = (table, index)
        rated_kw = {"load": 0, "sgen": mw, "storage": abs(mw)}[table] * 1e3
        truth.sections[name] = Extremes(rated_kw=rated_kw)
        column = dice.choice(["p_mw", "p_mw", "scaling", "q_mvar" if table == "load" and mw > 0 else "p_mw"])
        heading = dice.choice([name, 7])
        points = [dice.uniform(-0.5 if column == "p_mw" else 0, 1.5) for _ in range(HOURS)]
        source_data = DFData(pd.DataFrame({"other": [9.0] * HOURS, heading: points}))
        named = dice.choice([(index, heading), ([index], [heading])])
        settings = {"scale_factor": dice.choice([1, 1.5]), "in_service": dice.random() < 0.8}
        ConstControl(net, table, column, *named, source_data, **settings)
    pp.to_json(net, str(path))

    for hour in range(HOURS + 1):
        pp.runpp(net, numba=False)
        for name, (table, index) in things.items():
            mva = complex(net[f"res_{table}"].p_mw[index], net[f"res_{table}"].q_mvar[index])
            truth.sections[name].states.append(mva * (-1e3 if table == "sgen" else 1e3))
        for control in net.controller.query("in_service").object:
            control.time_step(net, hour % HOURS)
    return truth


def extra_columns(table: str) -> dict[str, float]:
    return {"max_e_mwh": 1.0} if table == "storage" else {}
