"""Seeded OpenDSS scripts, which say each thing in each of the ways that OpenDSS allows."""

import math
import re
from pathlib import Path
from random import Random

import opendssdirect as dss
from truth import Section, Truth

KV = 12.47
BAND_PU = 1 / 120
CODES = """New Linecode.seq r1=0.3 x1=0.4 r0=0.6 x0=1.2 c1=0 c0=0 units=km normamps=310
New Linecode.mat nphases=3 units=mi rmatrix=[.5|.1 .5|.1 .1 .5] xmatrix=[1|.4 1|.4 .4 1] cmatrix=[0|0 0|0 0 0]
~ normamps=270
New Linecode.four nphases=4 units=km rmatrix=[.4|.1 .4|.1 .1 .4|.1 .1 .1 .6] xmatrix=[.9|.4 .9|.4 .4 .9|.3 .3 .3 1]
~ cmatrix=[1|0 1|0 0 1|0 0 0 1] kron=yes normamps=350
New XfmrCode.unit phases=3 windings=2 kvas=[9000 9000] xhl=2 %rs=[.3 .3] maxtap=1.02"""


def source(dice: Random) -> str:
    strength = dice.choice(["", "mvasc3=150 mvasc1=150", "isc3=7000 isc1=7000 x1r1=2", "r1=.2 x1=.9 r0=.2 x0=.9"])
    strength = dice.choice([strength, strength, "z1=[.1 .7] z0=[.1 .7]", "basemva=10 puz1=[.01 .05] puz0=[.01 .05]"])
    pu = dice.choice([1, 1.02, 0.99])
    if dice.random() < 0.6:
        return f"New Circuit.c basekv={dice.choice([KV, KV, 12, 13.2])} pu={pu} bus1=n0 {strength}"
    kvs, taps = dice.choice(["115 12.47", "110 12.47", "115 13.2"]), dice.choice(["1 1", "1.025 1", "1 1.05"])
    text = f"New Circuit.c basekv=115 pu={pu} bus1=hv\n"
    return text + f"New Transformer.sub buses=[hv n0] kvs=[{kvs}] kvas=[30000 30000] xhl=9 taps=[{taps}]"


def feeder_part(dice: Random, n: int) -> str:
    ends, amps = f"bus1=s{n} bus2=n{n}", f"normamps={dice.randint(200, 390)}"
    own = f"New Line.l{n} {ends} r1=.4 x1=.5 r0=1 x0=2 c1=0 c0=0 length={dice.uniform(0.5, 2):.2f} {amps}"
    length = dice.choice(["length=1.5 units=km", "length=900 units=m", "length=4 units=kft", "length=.7"])
    coded = f"New Line.l{n} {ends} linecode={dice.choice(['seq', 'mat', 'four'])} {length} {dice.choice(['', amps])}"
    ohms = dice.choice(["r=.3 x=1", "r=.2 lmh=4", "z=[.2 .8]", "z1=[.3 .6]", "kvar=200000 kv=12.47"])
    unit = f"New Transformer.l{n} buses=[s{n} n{n}] kvas=[9000 9000] xhl=1 %loadloss=.4"
    unit = dice.choice([unit, f"New Transformer.l{n} xfmrcode=unit buses=[s{n} n{n}]"])
    copied = f"New Line.spare{n} bus1=p{n} bus2=q{n} linecode=seq length=1.2 {amps} enabled=no\n"
    coded = dice.choice([coded, coded, f"{copied}New Line.l{n} like=spare{n} {ends}"])
    tapped = f"{unit} kvs=[{dice.choice([12.47, 12.8])} 12.47] taps=[{dice.choice(['1 1.03', '1.02 1', '1 .98'])}]"
    setting = dice.choice(["", "r=2 x=3 ctprim=200", "enabled=no", "maxtapchange=0"])
    regulator = f"{unit} kvs=[{KV} {KV}] {dice.choice(['', 'maxtap=1.01 mintap=.99'])} numtaps=320\n"
    regulator += f"New RegControl.l{n} transformer=l{n} winding=2 vreg={dice.randint(119, 125)} band=1\n"
    regulator += f"~ delay={10 * n} {setting}"
    return dice.choice([own, own, coded, coded, f"New Reactor.l{n} {ends} {ohms} {amps}", tapped, regulator])


def load(dice: Random, name: str, bus: str) -> str:
    def size() -> str:
        kw, factor = dice.randint(40, 250), dice.choice([0.85, 0.95, 1, -0.9])
        ways = [f"kw={kw}", f"kw={kw} pf={factor}", f"kw={kw} kvar={kw // 3}", f"kva={kw} pf={factor}"]
        ways += [f"kvar={kw // 4} kw={kw}", f"kw=({kw} 2 /)", f"pf={factor}", f"kw={kw} kvar={kw // 3} pf={factor}"]
        ways += [f"xfkva={kw} pf={factor}", f"pf={factor} xfkva={kw} allocationfactor=.7", f"kwh={kw * 150}"]
        return dice.choice([*ways, f"kwh={kw * 100} kwhdays=20 cfactor=3 pf={factor}", f"xfkva=300 kw={kw}"])

    status = dice.choice(["", "", "status=fixed", "status=exempt"])
    text = f"New Load.{name} bus1={bus} kv={KV} vminpu=.5 vmaxpu=1.5 {size()} {status}"
    later = [f"~ {size()}", f"Edit Load.{name} {size()}", f"Load.{name}.kw=77", f"Disable Load.{name}"]
    later += [f"~ enabled=no\nNew Load.{name}c like={name} bus1={bus} vminpu=.5", f"/* old\nDisable Load.{name} */"]
    # No load is opened with `Open`, after which OpenDSS's own solution is now and then not a number.
    return text + "\n" + dice.choice([*later, "", "", ""])


def switching(dice: Random, line: str) -> str:
    state = dice.choice(["open", "close"])
    device = f"{dice.choice(['Relay', 'Recloser'])}.{line}"
    ways = [f"{state} Line.{line} {dice.choice([1, 2])}", f"Line.{line}.enabled={dice.choice(['yes', 'no'])}"]
    ways += [f"New {device} monitoredobj=Line.{line} phasetrip=1e6 {dice.choice(['', f'state={state}'])}"]
    ways += [f"New {device} Line.{line} 1 phasetrip=1e6 state=closed\nEdit {device} action={state}"]
    # A fuse alone would have no controller, and so would end no section.
    ways += [f"New SwtControl.{line} Line.{line}\nNew Fuse.{line} Line.{line} 1 ratedcurrent=1e6"]
    ways += [f"New SwtControl.{line} switchedobj=Line.{line} {dice.choice(['state', 'action'])}={state}"]
    return "\n".join(dice.sample([*ways[:2], dice.choice(ways[2:])], dice.randint(1, 2)))


def options(dice: Random) -> str:
    ways = ["Set loadmult=1.3", "Solve loadmult=.6", "Set %growth=4 year=6", "Set year=3", "Set allocationfactors=.8"]
    return dice.choice([*ways, "Set loadmu=1.1", "Set cfactors=3\nBatchEdit Load.a.* kw=60", "", "", ""])


def is_closed(element: str) -> bool:
    dss.Circuit.SetActiveElement(element)
    return bool(dss.CktElement.Enabled() and not dss.CktElement.IsOpen(1, 0) and not dss.CktElement.IsOpen(2, 0))


def return_to_normal(control: str, script: str) -> None:
    """A switch control that was given a state has a normal one, whatever has moved its line since."""
    if re.search(rf"SwtControl\.{control} .*(state|action)=", script):
        dss.Text.Command(f"? SwtControl.{control}.normal")
        verb = "Open" if dss.Text.Result() == "open" else "Close"
        dss.Circuit.SetActiveElement(f"Line.{control}")
        if dss.CktElement.Enabled():
            dss.Text.Commands(f"{verb} Line.{control} 1\n{verb} Line.{control} 2")


def voltage_pu(bus: str) -> float:
    if dss.Circuit.SetActiveBus(bus) < 0:
        return 0.0
    return float(sum(dss.Bus.VMagAngle()[:6:2]) / 3 / (KV * 1e3 / math.sqrt(3)))


def make(dice: Random, path: Path) -> Truth:
    parents = {n: 0 if n < 3 else dice.randrange(1, n) for n in range(1, dice.randint(4, 8))}
    lines = ["Clear", source(dice), "Set maxcontroliter=500 maxiterations=99 tolerance=1e-7", CODES]
    parts = {n: feeder_part(dice, n) for n in parents}
    for n, parent in parents.items():
        lines += [f"New Line.w{n} bus1=n{parent} bus2=s{n} switch=yes", parts[n], load(dice, f"x{n}", f"n{n}")]
        lines += [f"New Load.a{n} bus1=n{n} kv={KV} kw=50 vminpu=.5 vmaxpu=1.5", options(dice) if n == 2 else ""]
    lines += [switching(dice, f"w{n}") for n in parents if n > 2 and dice.random() < 0.5]
    opening = dice.choice(["Open Line.tie 2", "Disable Line.tie", "New Relay.tie Line.tie 1 action=open"])
    lines += ["New Line.tie bus1=s1 bus2=s2 switch=yes", opening, options(dice)]
    lines += ["Set voltagebases=[115 12.47]", "CalcVoltageBases", "Solve"]
    path.write_text("\n".join(lines) + "\n")

    dss.Basic.AllowChangeDir(False)
    dss.Text.Command(f'Redirect "{path}"')
    for name in filter(lambda name: name != "NONE", dss.SwtControls.AllNames()):
        return_to_normal(name, "\n".join(lines))
    dss.Text.Command("Solve")
    live = {0}
    for n, parent in parents.items():
        live |= {n} if parent in live and is_closed(f"Line.w{n}") else set()
    # The power factor is that of all the load, fed or not.
    voltages = {n: voltage_pu(f"n{n}") for n in live}
    for n in set(parents) - live:
        dss.Text.Command(f"New Line.feed{n} bus1=n0 bus2=n{n} switch=yes")
    dss.Text.Command("CalcVoltageBases")
    dss.Text.Command("Solve controlmode=off")
    powers = dict.fromkeys(parents, 0j)
    for _ in dss.Loads:
        drawn = dss.CktElement.Powers()
        powers[int(dss.CktElement.BusNames()[0][1:])] += complex(sum(drawn[::2]), sum(drawn[1::2]))
    sections, bands = {}, {0: 0.0}
    for n in sorted(live - {0}):
        dss.Circuit.SetActiveElement(parts[n].replace("spare", "l").split()[1])
        kva = 9000 if "Transformer" in parts[n] else dss.CktElement.NormalAmps() * KV * math.sqrt(3)
        bands[n] = BAND_PU if "RegControl" in parts[n] else bands[parents[n]]
        sections[f"s{n}"] = Section(f"w{n}", powers[n], voltages[parents[n]], voltages[n], kva, bands[n])
    return Truth(sections, {"tie"}, ("--ties", "tie") if opening.startswith("Disable") else ())
