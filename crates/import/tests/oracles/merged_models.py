"""Seeded, balanced OpenDSS models with several substations, branching feeders and ties anywhere."""

from random import Random

KV = 12.47
# Ohms a km, and amperes.
CONDUCTORS = [(0.12, 0.35, 530), (0.2, 0.4, 390), (0.35, 0.42, 270), (0.55, 0.15, 180), (0.9, 0.45, 120)]


class Model:
    def __init__(self, dice: Random, scale: float) -> None:
        self.dice, self.scale, self.span_km = dice, scale, dice.choice([0.3, 1, 2.5])
        self.lines = ["Clear", "New Circuit.c basekv=69 bus1=hv pu=1.02 mvasc3=3000 mvasc1=3000"]
        self.buses: list[str] = []

    def switch(self, name: str, a: str, b: str) -> None:
        self.lines.append(f"New Line.{name} bus1={a} bus2={b} switch=yes normamps={self.dice.choice([300, 630, 630])}")

    def transformer(self, name: str, buses: str, kvs: str, kva: float, more: str) -> None:
        sizes = f"kvs=[{kvs}] kvas=[{kva:.1f} {kva:.1f}] normhkva={kva:.1f}"
        self.lines.append(f"New Transformer.{name} buses=[{buses}] {sizes} {more}")

    def substation(self, bar: str) -> None:
        way = self.dice.randrange(3)
        if way == 0:
            self.lines.append(f"New Vsource.{bar} bus1={bar} basekv={KV} pu=1.01 mvasc3=1e5 mvasc1=1e5")
        for unit in range(way):
            kva, percent = self.dice.choice([6000, 10000, 16000]) / way, self.dice.choice([5, 7])
            self.transformer(f"{bar}t{unit}", f"hv {bar}t{unit}", f"69 {KV}", kva, f"xhl={percent} %loadloss=.6")
            self.switch(f"{bar}in{unit}", f"{bar}t{unit}", bar)
        # Three ways out of a bus show that it is the busbar.
        for feeder in range(self.dice.randint(2 if way else 1, 2)):
            self.feeder(bar, f"{bar}f{feeder}")

    def load(self, bus: str) -> None:
        kw, factor = self.dice.choice([30, 80, 150, 400]) * self.scale, self.dice.choice([0.85, 0.92, 0.95, 1])
        at = f"bus1={bus} kv={KV}"
        if self.dice.random() < 0.2:
            losses = "xhl=5 %loadloss=1.2 %noloadloss=.3 %imag=1"
            self.transformer(f"{bus}_lv", f"{bus} {bus}_lv", f"{KV} .48", kw * 1.4, losses)
            at = f"bus1={bus}_lv kv=.48"
        self.lines.append(f"New Load.{bus} {at} kw={kw:.2f} pf={factor} vminpu=.6 vmaxpu=1.3")

    def feeder(self, bar: str, name: str) -> None:
        dice, depths = self.dice, {f"{name}n0": 0}
        self.switch(name, bar, f"{name}n0")
        for number in range(1, dice.randint(8, 18)):
            # One line leaves the breaker. Switches that fanned out from it would be taken for a busbar's.
            earlier = list(depths)[1:] or list(depths)
            bus, parent = f"{name}n{number}", dice.choice([earlier[-1], earlier[-1], dice.choice(earlier)])
            depths[bus], way = depths[parent] + 1, dice.random() if number > 1 else 1
            if way < 0.25:
                self.switch(bus, parent, bus)
            elif way < 0.28:
                self.transformer(bus, f"{parent} {bus}", f"{KV} {KV}", 7000, "xhl=1 %loadloss=.2 taps=[1 1.025]")
            else:
                r, x, amps = dice.choice(CONDUCTORS[: 2 + depths[parent]])
                ohms = f"r1={r} x1={x} r0={r} x0={x} c1=0 c0=0 length={dice.uniform(0.2, 2) * self.span_km:.3f}"
                self.lines.append(f"New Line.{bus} bus1={parent} bus2={bus} {ohms} normamps={amps}")
            if dice.random() < 0.65:
                self.load(bus)
        self.buses += list(depths)[1:]

    def script(self) -> str:
        for station in range(2):
            self.substation(f"s{station}")
        for tie in range(self.dice.randint(3, 6)):
            self.switch(f"tie{tie}", *self.dice.sample(self.buses, 2))
            self.lines.append(f"Open Line.tie{tie} 1")
        return "\n".join([*self.lines, f"Set voltagebases=[69 {KV} .48] maxiterations=99", "CalcVoltageBases", ""])


def make(dice: Random, scale: float) -> str:
    """The same dice give the same model, with its loads in proportion to `scale`."""
    return Model(dice, scale).script()
