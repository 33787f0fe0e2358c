"""Whether OpenDSS or pandapower finds a layout safe, on a public model's own files.

It must hold at peak with generation off, and with all generation at its nameplate and no load:
- Each line and transformer is within its rating, or within 2% of its normal loading if that is above the rating.
- No live primary node is below 0.9 p.u., or below its normal voltage if that is lower. Under load none is above 1.1.
- Service transformers and drops don't count, since they carry only their own customers in every layout.
An OpenDSS model must also hold at a quarter of the peak, when a regulator may fail to turn round. Its controls start
from the normal layout's solution.
"""

import math
import os
import pickle
import warnings
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import networkx as nx
import numpy as np
import opendssdirect
import pandapower as pp
from references import Changes, Matpower, matpower_table

FLOOR_PU, CEILING_PU, DEAD_PU = 0.9, 1.1, 0.3
OVER_NORMAL, ROUNDING = 1.02, 1e-4
# Each hour's share of the peak load.
PEAK, NIGHT, EXPORT = ("peak", 1.0), ("night", 0.25), ("export", 0.0)
OPENDSS_DEFAULT_AMPS = 400


@dataclass
class State:
    """An array of each element's share of its rating, and one of each node's voltage."""

    loadings: Any
    voltages: Any


def breaches(hour: str, state: State | None, normal: State, elements: Sequence[str], nodes: Sequence[str]) -> list[str]:
    if state is None:
        return [f"{hour}: no solution"]
    allowed = np.where(normal.loadings > 1, normal.loadings * OVER_NORMAL, 1.0) + ROUNDING
    live = np.where(state.voltages > DEAD_PU, state.voltages, 1.0)
    limits = [
        (state.loadings / allowed, elements, state.loadings, "loading"),
        ((np.minimum(FLOOR_PU, normal.voltages) - ROUNDING) / live, nodes, live, "voltage"),
    ]
    if hour != EXPORT[0]:
        limits.append((live / np.maximum(CEILING_PU, normal.voltages + 0.01), nodes, live, "voltage"))
    worst = [(ids[x.argmax()], values[x.argmax()], what) for x, ids, values, what in limits if x.max() > 1]
    return [f"{hour}: {id} {what} {value:.4f}" for id, value, what in worst]


def in_child(work: Callable[[], list[str]]) -> list[str]:
    """Leaves OpenDSS's controls as they were."""
    reading, writing = os.pipe()
    if (child := os.fork()) == 0:
        try:
            with os.fdopen(writing, "wb") as pipe:
                pickle.dump(work(), pipe)
        finally:
            os._exit(0)
    os.close(writing)
    with os.fdopen(reading, "rb") as pipe:
        answer = pipe.read()
    os.waitpid(child, 0)
    return list(pickle.loads(answer)) if answer else ["OpenDSS failed"]


def bus_name(terminal: str) -> str:
    return terminal.split(".")[0].lower()


def line_name(switch: str) -> str:
    return "line." + switch.removeprefix("breaker ").lower()


class OpenDssHour:
    """One loading of an OpenDSS model, solved in its normal layout."""

    def __init__(self, path: Path, sections: Sequence[str], switches: Sequence[str], hour: tuple[str, float]) -> None:
        self.hour, self.dss = hour[0], opendssdirect.NewContext()
        self.dss.Basic.AllowChangeDir(False)
        for line in path.read_text().splitlines():
            words = line.split()
            if "Generators.dss" in words:
                # OpenDSS knows no such property of a PV system.
                self.dss.Text.Commands((path.parent / words[1]).read_text().replace("Mode=7", ""))
            elif words[:1] != ["LatLongCoords"] and not line.startswith("New Energymeter"):
                self.run(f'redirect "{path.parent / words[1]}"' if line.lower().startswith("redirect") else line)
        self.run(f"set maxiterations=100 maxcontroliter=300 loadmult={hour[1]}")
        self.read_network(sections, {line_name(it) for it in switches})
        self.set_generation()
        normal = self.solve()
        assert normal, f"{path} has no solution at {self.hour}"
        self.normal = normal

    def run(self, command: str) -> None:
        self.dss.Text.Command(command)

    def read_network(self, sections: Sequence[str], switches: set[str]) -> None:
        dss, joined, kv = self.dss, nx.Graph(), {}
        for name in dss.Circuit.AllBusNames():
            dss.Circuit.SetActiveBus(name)
            kv[name] = dss.Bus.kVBase()
            joined.add_node(name)
        self.elements: list[str] = dss.PDElements.AllNames()
        ends, scales = [], []
        for name in self.elements:
            dss.Circuit.SetActiveElement(name)
            buses = [bus_name(it) for it in dss.CktElement.BusNames()]
            if name.lower() not in switches and not any(dss.CktElement.IsOpen(it + 1, 0) for it in range(len(buses))):
                nx.add_path(joined, buses)
            ends.append(buses[-1])
            scales.append(self.rating_scale(name) if min(kv[it] for it in buses) >= 1 else 0.0)
        self.homes = {bus: it for it in sections for bus in nx.node_connected_component(joined, it.lower())}
        self.scales, self.element_homes = np.array(scales), [self.homes.get(it) for it in ends]
        self.nodes = [it for it in dss.Circuit.AllNodeNames() if 1 < kv[bus_name(it)] < 22]
        self.node_homes = [self.homes.get(bus_name(it)) for it in self.nodes]

    def rating_scale(self, name: str) -> float:
        """From OpenDSS's percentage of the active element. A transformer is held to its nameplate."""
        kind, id = name.lower().split(".", 1)
        if kind != "transformer":
            return 0.01 * (kind == "line" and self.dss.CktElement.NormalAmps() != OPENDSS_DEFAULT_AMPS)
        self.dss.Transformers.Name(id)
        self.dss.Transformers.Wdg(1)
        return 0.01 * float(self.dss.Properties.Value("normhkva")) / float(self.dss.Transformers.kVA())

    def set_generation(self) -> None:
        dss = self.dss
        self.units: dict[str, str | None] = {}
        for name in dss.Circuit.AllElementNames():
            kind = name.split(".")[0].lower()
            if kind not in ("generator", "pvsystem", "storage"):
                continue
            dss.Circuit.SetActiveElement(name)
            self.units[name] = self.homes.get(bus_name(dss.CktElement.BusNames()[0]))
            if self.hour != EXPORT[0]:
                self.run(f"edit {name} enabled={kind == 'storage' and self.hour == PEAK[0]}")
            elif kind == "generator":
                kva, factor = (float(dss.Properties.Value(it)) for it in ("kva", "pf"))
                kw, kvar = kva * abs(factor), kva * math.sqrt(1 - factor**2)
                self.run(f"edit {name} kw={kw} kvar={kvar} model=1 vminpu=0.7 vmaxpu=1.5")
            else:
                self.run(f"edit {name} vmaxpu=1.5" + " state=discharging %discharge=100" * (kind == "storage"))
        # A control that takes export for a new supply runs its taps to their end, whatever the layout.
        for control in dss.RegControls if self.hour == EXPORT[0] else []:
            if control.IsReversible():
                control.MaxTapChange(0)
                control.IsReversible(False)

    def solve(self) -> State | None:
        dss = self.dss
        try:
            dss.Solution.Solve()
        except opendssdirect.DSSException as error:
            if "Max Control Iterations" not in str(error):
                raise
        if not dss.Solution.Converged():
            return None
        voltages = dict(zip(dss.Circuit.AllNodeNames(), dss.Circuit.AllBusMagPu()))
        loadings = np.nan_to_num(np.array(dss.PDElements.AllPctNorm()) * self.scales)
        return State(loadings, np.array([voltages.get(it, 0.0) for it in self.nodes]))

    def breaches(self, changes: Changes, live: set[str]) -> list[str]:
        for switch, closed in changes.items():
            for terminal in (1, 2):
                self.run(f"{'close' if closed else 'open'} {line_name(switch)} {terminal}")
        for name, home in self.units.items():
            if home and home not in live:
                self.run(f"edit {name} enabled=no")
        if state := self.solve():
            state.loadings *= [it is None or it in live for it in self.element_homes]
            state.voltages *= [it is None or it in live for it in self.node_homes]
        return breaches(self.hour, state, self.normal, self.elements, self.nodes)


class OpenDssJudge:
    def __init__(self, path: Path, sections: Sequence[str], switches: Sequence[str]) -> None:
        self.hours = [OpenDssHour(path, sections, switches, hour) for hour in (PEAK, NIGHT)]
        if self.hours[0].units:
            self.hours.append(OpenDssHour(path, sections, switches, EXPORT))

    def breaches(self, changes: Changes, live: set[str]) -> list[str]:
        return [found for hour in self.hours for found in in_child(partial(hour.breaches, changes, live))]


def matpower_net(path: Path) -> Any:
    """Only case533mt has generation and ratings. Its figures are for one phase, and its ratings hold at any voltage."""
    net, text = Matpower(path).net, path.read_text(errors="replace")
    net.line["most_mva"] = math.inf
    if "533mt" in path.name:
        net.line["most_mva"] = [3 * branch[5] for branch in matpower_table(text, "branch")]
        for bus in matpower_table(text, "bus"):
            if bus[2] < 0:
                pp.create_sgen(net, int(bus[0]), -3 * bus[2], -3 * bus[3])
    return net


class PandapowerJudge:
    def __init__(self, path: Path) -> None:
        warnings.simplefilter("ignore")
        self.net = net = matpower_net(path) if path.suffix == ".m" else pp.from_json(str(path))
        self.ids = [name if isinstance(name, str) else f"switch {index}" for index, name in net.switch.name.items()]
        self.closed, self.in_service, self.scaling = (
            [*net.switch.closed],
            [*net.line.in_service],
            net.load.scaling.copy(),
        )
        self.normal = {hour: self.solve({}, hour) for hour in [PEAK] + [EXPORT] * (not net.sgen.empty)}

    def solve(self, changes: Changes, hour: tuple[str, float]) -> State | None:
        net = self.net
        net.switch["closed"] = np.array([changes.get(id, was) for id, was in zip(self.ids, self.closed)], dtype=bool)
        lines = zip(net.line.name, self.in_service)
        net.line["in_service"] = [changes.get(id, changes.get(f"breaker {id}", was)) for id, was in lines]
        net.load["scaling"], net.sgen["scaling"] = self.scaling * hour[1], float(hour == EXPORT)
        try:
            pp.runpp(net, numba=False, tolerance_mva=1e-6)
        except pp.LoadflowNotConverged:
            return None
        flows, loadings = net.res_line, net.res_line.loading_percent / 100
        if "most_mva" in net.line:
            mva = np.maximum(np.hypot(flows.p_from_mw, flows.q_from_mvar), np.hypot(flows.p_to_mw, flows.q_to_mvar))
            loadings = mva / net.line.most_mva
        loadings = [*loadings, *net.res_trafo.loading_percent / 100]
        return State(np.nan_to_num(loadings), np.nan_to_num(net.res_bus.vm_pu.to_numpy()))

    def breaches(self, changes: Changes, _live: set[str]) -> list[str]:
        elements, nodes, found = [*self.net.line.name, *self.net.trafo.name], list(map(str, self.net.bus.index)), []
        assert all(id in self.ids or id.removeprefix("breaker ") in elements for id in changes), "an unknown switch"
        for hour, normal in self.normal.items():
            assert normal, "the normal layout has no solution"
            found += breaches(hour[0], self.solve(changes, hour), normal, elements, nodes)
        return found
