"""Power flows of the public models by other programs, from the models' own files."""

import math
import re
from collections.abc import Mapping
from dataclasses import dataclass, replace
from pathlib import Path

import opendssdirect as dss
import pandapower as pp

# For each switch that differs from the normal layout, whether it is closed.
Changes = Mapping[str, bool]


@dataclass
class Solution:
    """What happens on the feeders, from the substation busbars to the service transformers."""

    losses_kw: float
    voltages: dict[str, float]
    fullest_line: float = 0.0
    # A regulator that is normally fed backwards has too little load to notice that, if its control starts afresh.
    regulator_is_blind: bool = False
    # The lowest voltage when the switches move from the solved normal layout, so that controls keep their direction.
    lowest_from_normal_pu: float = 1.0


def matpower_table(text: str, name: str) -> list[list[float]]:
    def number(cell: str) -> float:
        top, _, bottom = cell.partition("/")
        return float(top) / (math.sqrt(3) if bottom == "sqrt(3)" else float(bottom or 1))

    body = re.sub("%.*", "", text).split(f"mpc.{name} = [")[1].split("]")[0]
    return [[number(cell) for cell in row.split()] for row in re.split("[;\n]", body) if row.strip()]


class Matpower:
    """Each branch is a line. Four cases are in kW and ohms, and case533mt is per unit and for one phase."""

    def __init__(self, path: Path) -> None:
        text = path.read_text(errors="replace")
        buses, branches = matpower_table(text, "bus"), matpower_table(text, "branch")
        per_phase = "533mt" in path.name
        kv, to_mw, to_ohms = (12.0, 3.0, 12.0**2 / 50) if per_phase else (buses[0][9], 1e-3, 1.0)
        self.net = net = pp.create_empty_network()
        pp.create_buses(net, len(buses), kv, index=[int(bus[0]) for bus in buses])
        for bus in buses:
            if bus[1] == 3:
                pp.create_ext_grid(net, int(bus[0]))
            elif bus[2] >= 0:
                pp.create_load(net, int(bus[0]), bus[2] * to_mw, bus[3] * to_mw)
        for branch in branches:
            a, b = int(branch[0]), int(branch[1])
            r, x = branch[2] * to_ohms, branch[3] * to_ohms
            pp.create_line_from_parameters(net, a, b, 1, r, x, 0, 1e6, name=f"{a}-{b}", in_service=branch[10] > 0)
        self.normal = net.line.in_service.copy()
        self.on_feeders = ~net.line.name.isin(["1-2", "1-3"] if per_phase else [])

    def solve(self, changes: Changes) -> Solution:
        net = self.net
        net.line.in_service = [changes.get(name, closed) for name, closed in zip(net.line.name, self.normal)]
        pp.runpp(net, numba=False, tolerance_mva=1e-7)
        voltages = {str(bus): voltage for bus, voltage in net.res_bus.vm_pu.dropna().items()}
        return Solution(net.res_line.pl_mw[self.on_feeders].sum() * 1e3, voltages)


class Pandapower:
    """The whole model with its generators off."""

    def __init__(self, path: Path) -> None:
        self.net = net = pp.from_json(str(path))
        net.sgen.in_service = False
        self.ids = [name if isinstance(name, str) else f"switch {index}" for index, name in net.switch.name.items()]
        assert len(set(self.ids)) == len(self.ids)
        self.normal = net.switch.closed.copy()

    def solve(self, changes: Changes) -> Solution:
        net = self.net
        net.switch.closed = [changes.get(name, closed) for name, closed in zip(self.ids, self.normal)]
        net.line.in_service = [changes.get(f"breaker {name}", True) for name in net.line.name]
        pp.runpp(net, numba=False)
        voltages = net.res_bus.vm_pu[net.bus.vn_kv < 38].dropna()
        fullest = net.res_line.loading_percent.max() / 100
        return Solution(net.res_line.pl_mw.sum() * 1e3, {str(bus): v for bus, v in voltages.items()}, fullest)


class OpenDss:
    """The three-phase model with its generators off, and its capacitors and regulators at work."""

    def __init__(self, path: Path) -> None:
        self.path = path

    def solve(self, changes: Changes) -> Solution:
        self.read()
        self.move({})
        from_normal = self.move(changes)
        self.read()
        return replace(self.move(changes), lowest_from_normal_pu=min(from_normal.voltages.values()))

    def read(self) -> None:
        dss.Basic.AllowChangeDir(False)
        for line in self.path.read_text().splitlines():
            words = line.split()
            if words[:1] == ["LatLongCoords"] or "Generators.dss" in words or line.startswith("Generator."):
                continue
            is_redirect = line.lower().startswith("redirect")
            dss.Text.Command(f'redirect "{self.path.parent / words[1]}"' if is_redirect else line)
        for kind in ("pvsystem", "storage"):
            dss.Text.Command(f"batchedit {kind}..* enabled=no")

    def move(self, changes: Changes) -> Solution:
        for name, closed in changes.items():
            for terminal in (1, 2):
                dss.Text.Command(f"{'close' if closed else 'open'} line.{name.removeprefix('breaker ')} {terminal}")
        dss.Text.Command("set maxiterations=100 maxcontroliter=1000")
        dss.Solution.Solve()
        assert dss.Solution.Converged()
        voltages = {}
        for bus in dss.Circuit.AllBusNames():
            dss.Circuit.SetActiveBus(bus)
            live = [voltage for voltage in dss.Bus.puVmagAngle()[::2] if voltage > 0.7]
            if 1 < dss.Bus.kVBase() < 22 and live:
                voltages[bus] = min(live)
        primary = (line for line in dss.Lines if line.Bus1().split(".")[0] in voltages)
        losses_kw = sum(dss.CktElement.Losses()[0] for _ in primary) / 1e3
        return Solution(losses_kw, voltages, regulator_is_blind=any(map(self.is_blind, dss.RegControls.AllNames())))

    @staticmethod
    def is_blind(control: str) -> bool:
        dss.RegControls.Name(control)
        if not dss.RegControls.IsReversible() or dss.RegControls.TapNumber() < 16:
            return False
        dss.Text.Command(f"? regcontrol.{control}.revThreshold")
        threshold_kw = float(dss.Text.Result())
        dss.Circuit.SetActiveElement(f"transformer.{dss.RegControls.Transformer()}")
        return bool(-threshold_kw < dss.CktElement.Powers()[0] < 1)
