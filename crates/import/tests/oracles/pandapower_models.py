"""Seeded pandapower networks, which vary each column that bears on load, state, rating or voltage."""

import math
from pathlib import Path
from random import Random

import pandapower as pp
from truth import Section, Truth

KV = 20.0


def taps(dice: Random, changer: str) -> dict[str, object]:
    return {
        f"{changer}_side": dice.choice(["hv", "lv"]),
        f"{changer}_neutral": dice.choice([0, 1]),
        f"{changer}_pos": dice.randint(-2, 3),
        f"{changer}_step_percent": dice.choice([1.0, 1.5]),
        f"{changer}_changer_type": (kind := dice.choice(["Ratio", "Ratio", "Symmetrical", "Ideal", None])),
        f"{changer}_step_degree": 0 if kind == "Ideal" else dice.choice([0, 0, 30]),
    }


def transformer(dice: Random, net: pp.pandapowerNet, high: int, low: int, mva: float) -> int:
    rated = [net.bus.vn_kv[bus] * dice.choice([1, 1, 1.03]) for bus in (high, low)]
    changers = taps(dice, "tap") | (taps(dice, "tap2") if dice.random() < 0.3 else {})
    sizes = {"parallel": dice.choice([1, 2]), "df": dice.choice([1, 0.9])}
    return int(pp.create_transformer_from_parameters(net, high, low, mva, *rated, 0.5, 8, 0, 0, **sizes, **changers))


def add_supply(dice: Random, net: pp.pandapowerNet) -> None:
    bus = 0 if (way := dice.randrange(4)) == 0 else pp.create_bus(net, 110, index=100)
    if way == 1:
        other = pp.create_bus(net, 10, index=101)
        mva, vk = (40, dice.choice([30, 50]), 10), (10, 11, 12, 0.3, 0.3, 0.3, 0, 0)
        pp.create_transformer3w_from_parameters(net, bus, 0, other, 110, KV, 10, *mva, *vk)
    elif way > 1:
        transformer(dice, net, bus, 0, 40)
    if dice.random() < 0.8:
        pp.create_ext_grid(net, bus, dice.choice([1, 1.02]))
    else:
        pp.create_gen(net, bus, 0, 1.01, slack=True)


def add_feed(dice: Random, net: pp.pandapowerNet, n: int, parent: int) -> float:
    """Joins a bus to its parent through a switch, and returns the kVA that may flow."""
    way, closed = dice.randrange(5), n < 3 or dice.random() < 0.9
    amps = dice.choice([math.nan, 250, 400])
    switch = {"name": 100 + n if n % 2 else f"{100 + n}", "closed": closed, "in_ka": amps / 1e3, "type": "LBS"}
    own_kva = math.inf if math.isnan(amps) else amps * KV * math.sqrt(3)
    if way == 0:
        pp.create_switch(net, parent, n, "b", z_ohm=dice.uniform(0.5, 3), **switch)
        return own_kva
    if way == 1 and parent:
        unit = transformer(dice, net, parent, n, 15)
        pp.create_switch(net, parent, unit, "t", **switch)
        return float(min(own_kva, 15e3 * net.trafo.df[unit] * net.trafo.parallel[unit]))
    ka, df, parallel = dice.uniform(0.25, 0.5), dice.choice([1, 0.8]), dice.choice([1, 2])
    ends = dice.sample([parent, n], 2)
    line = pp.create_line_from_parameters(net, *ends, dice.uniform(1, 4), 0.3, 0.4, 0, ka, df=df, parallel=parallel)
    if dice.random() < 0.3 and closed:
        pp.create_switch(net, parent, line, "l", type="DS")
    pp.create_switch(net, parent, line, "l", **switch)
    return min(own_kva, ka * 1e3 * df * parallel * KV * math.sqrt(3))


def add_load(dice: Random, net: pp.pandapowerNet, bus: int) -> None:
    mw, on = dice.uniform(0.1, 0.5), {"in_service": dice.random() < 0.8}
    scaled = {"scaling": dice.choice([1, 0.6, 1.2]), **on}
    match dice.randrange(5):
        case 0:
            pp.create_motor(net, bus, mw, 0.85, efficiency_percent=90, loading_percent=80, **scaled)
        case 1:
            pp.create_ward(net, bus, mw, mw / 4, 0, 0, **on)
        case 2:
            pp.create_asymmetric_load(net, bus, mw / 2, mw / 4, mw / 4, 0.02, 0.01, 0.03, **scaled)
        case 3:
            pp.create_sgen(net, bus, -mw, -mw / 3, **scaled)
        case _:
            pp.create_load(net, bus, mw, dice.uniform(-0.1, 0.2), **scaled)


def make(dice: Random, path: Path) -> Truth:
    parents = {n: 0 if n < 3 else dice.randrange(1, n) for n in range(1, dice.randint(4, 7))}
    net = pp.create_empty_network()
    for n in [0, *parents]:
        pp.create_bus(net, KV, name=f"n{n}", index=n, in_service=n < 3 or dice.random() < 0.9)
    add_supply(dice, net)
    limits = {n: add_feed(dice, net, n, parent) for n, parent in parents.items()}
    for n in parents:
        pp.create_load(net, n, 0.2, 0.05)
        add_load(dice, net, n)
    pp.create_switch(net, 1, 2, "b", closed=False, name="tie", type="CB")
    dead = pp.create_bus(net, KV, index=200, in_service=(is_live := dice.random() < 0.5))
    pp.create_ext_grid(net, dead, in_service=not is_live)
    pp.create_switch(net, dead, 1, "b", closed=False, name="standby", type="CB")
    pp.to_json(net, str(path))

    pp.runpp(net, numba=False, calculate_voltage_angles=False)
    voltages = net.res_bus.vm_pu.copy()
    # The power factor is that of all the load in service, fed or not.
    for n in parents:
        if math.isnan(voltages[n]) and net.bus.in_service[n]:
            pp.create_switch(net, 0, n, "b")
    pp.runpp(net, numba=False, calculate_voltage_angles=False)
    powers = dict.fromkeys(parents, 0j)
    for table, sign in {"load": 1, "motor": 1, "ward": 1, "sgen": -1}.items():
        for bus, p, q in zip(net[table].bus, net[f"res_{table}"].p_mw, net[f"res_{table}"].q_mvar):
            powers[bus] += sign * 1e3 * complex(p, q) if net.bus.in_service[bus] else 0
    for _, row in net.asymmetric_load.query("in_service").iterrows():
        by_phase = (complex(row[f"p_{phase}_mw"], row[f"q_{phase}_mvar"]) for phase in "abc")
        powers[row.bus] += 1e3 * row.scaling * sum(by_phase) if net.bus.in_service[row.bus] else 0
    live = [n for n in parents if not math.isnan(voltages[n])]
    sections = {f"n{n}": Section(f"{100 + n}", powers[n], voltages[parents[n]], voltages[n], limits[n]) for n in live}
    return Truth(sections, {"tie"})
