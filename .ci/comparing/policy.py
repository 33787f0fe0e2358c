"""What may fail, and how much more often than in the last landing."""

import math
import re
import tomllib
from dataclasses import dataclass
from fnmatch import fnmatchcase
from pathlib import Path

from .builds import Failure, Json, Kind, Pair, Trial, Unusable, side_by_side

ROOT = Path(__file__).resolve().parents[2]
COMPARED = (Kind.FALSE, Kind.DARK, Kind.LATE)
FIGURES = ("on_time_points", "median_ms")
NETWORK_SEEDS = range(1, 41)
INHERITED = "inherited"


@dataclass(frozen=True)
class Tally:
    """The runs that fail in one way: in both builds, only in the tree, and only in the landing."""

    both: int = 0
    new: int = 0
    cured: int = 0
    # How many more may fail, for the rules' costs.
    allowed: float = 0

    @staticmethod
    def of(tree: set[str], landing: set[str], allowed: float) -> "Tally":
        return Tally(len(tree & landing), len(tree - landing), len(landing - tree), allowed)

    def __add__(self, other: "Tally") -> "Tally":
        return Tally(
            self.both + other.both, self.new + other.new, self.cured + other.cured, self.allowed + other.allowed
        )

    def chance(self) -> float:
        """Of so many new failures, if each run that differs were as likely to be cured: the sign test."""
        differ = self.new + self.cured + math.ceil(self.allowed)
        ways: int = sum(math.comb(differ, count) for count in range(self.new, differ + 1))
        return ways / (1 << differ)

    def __str__(self) -> str:
        return f"{self.both + self.cured} to {self.both + self.new}"


def promise_key(title: str) -> str:
    """As in the checker's JSON."""
    return re.sub(r"[ -]", "_", title.lower()).replace("onto_a_", "onto_")


@dataclass(frozen=True)
class Policy:
    refuses_false_answers: bool
    costs: list[Json]
    # Each promise that may break, with where.
    expected: set[tuple[str, str]]

    @staticmethod
    def read(root: Path) -> "Policy":
        landing = tomllib.loads((root / ".ci/landing.toml").read_text())
        costs = [read_cost(file, root, landing["commit"]) for file in sorted(root.glob(".ci/costs/*.toml"))]
        expected = set()
        for line in (root / "known-issues/expected.txt").read_text().splitlines():
            if not line or line.startswith("#"):
                continue
            if line.count(" | ") != 2:
                raise Unusable(f"known-issues/expected.txt needs a bug, a promise and a place in: {line}")
            bug, promise, place = line.split(" | ")
            if (root / bug).exists():
                expected.add((promise_key(promise), place))
        return Policy(landing["refuse_false_answers"], costs, expected)

    def cost(self, table: str, name: str, unit: str) -> float:
        entries = [entry for cost in self.costs for entry in cost.get(table, {}).items()]
        return float(sum(amounts.get(unit, 0) for pattern, amounts in entries if fnmatchcase(name, pattern)))

    def allowed(self, search: str, kind: Kind, runs: int) -> float:
        return self.cost("runs", search, kind) * runs / 1000

    def is_forbidden(self, failure: Failure) -> bool:
        return failure.kind == Kind.ALWAYS or (failure.kind == Kind.FALSE and self.refuses_false_answers)

    def objections(self, pair: Pair, place: str, trial: Trial, failures: set[Failure]) -> list[str]:
        """One for each failure of this run that must never happen, and that no open bug accounts for."""
        found = []
        for failure in sorted(filter(self.is_forbidden, failures)):
            if (failure.promise, place) in self.expected:
                continue
            count = times_shown_by_landing(pair, trial, failure)
            if count and (failure.promise, INHERITED) in self.expected:
                continue
            replay = " ".join(map(str, trial.sim(trial.folder / "out")))
            advice = "File it as a known issue, and in known-issues/expected.txt." if count else "It may be new."
            found.append(
                f"{place} breaks {failure.promise}, {failure.sentence}\n"
                f"  The last landing does so on {count} of {len(NETWORK_SEEDS) + 1} network seeds. {advice}\n"
                f"  larkspur {replay}"
            )
        return found


def times_shown_by_landing(pair: Pair, trial: Trial, failure: Failure) -> int:
    """By its own checker: a promise that has changed since would be broken by it everywhere, and excuse anything."""
    trials = [trial, *(Trial(trial.folder, seed) for seed in NETWORK_SEEDS)]
    return sum(failure in (failures or ()) for failures in side_by_side(pair.landing.play, trials))


def read_cost(file: Path, root: Path, commit: str) -> Json:
    cost = tomllib.loads(file.read_text())
    if odd := set(cost) - {"landing", "rule", "journal", "runs", "storms"}:
        raise Unusable(f"{file} has the unknown field {min(odd)}")
    if not cost.get("landing") or not commit.startswith(cost["landing"]):
        raise Unusable(f"{file} was not measured against the last landing, {commit[:8]}")
    if not cost.get("rule") or not (root / cost.get("journal", "")).is_file():
        raise Unusable(f"{file} must give its rule, and the journal's file that has the measurement")
    for table, units in (("runs", COMPARED), ("storms", FIGURES)):
        for name, amounts in cost.get(table, {}).items():
            if odd := set(amounts) - set(units):
                raise Unusable(f"{file} gives {name} a cost in {min(odd)}, which is none of {', '.join(units)}")
    return cost
