"""The count of cases for each promise."""

from collections import Counter, defaultdict

PROMISES = [
    "One source",
    "No close onto a fault",
    "Right verdicts",
    "Capacity",
    "Switchgear",
    "No hunting",
    "Holds",
    "Ride-through",
    "Tags and automation",
    "Durable",
    "Own switch",
    "Versions",
    "Locate",
    "Isolate",
    "Agree",
    "Restore",
    "Refuse",
    "Operator",
    "Restart",
    "Orders in turn",
    "Orders act once",
    "True answers",
    "Domain only",
    "Pushes",
    "Console",
    "SCADA",
    "Harness",
]


class Verdicts:
    def __init__(self) -> None:
        self.held: Counter[str] = Counter()
        self.broken: dict[str, list[tuple[float, str]]] = defaultdict(list)
        self._only_late: set[str] = set()
        self._expected: Counter[str] = Counter()
        # The broken cases that a slower clock alone could explain.
        self.late: Counter[str] = Counter()
        self.excused: dict[str, Counter[str]] = defaultdict(Counter)

    def add(self, other: "Verdicts") -> None:
        self.held += other.held
        self.late += other.late
        self._only_late |= other._only_late
        for promise in PROMISES:
            self.broken[promise] += other.broken[promise]
            self.excused[promise] += other.excused[promise]

    def hold(self, promise: str, cases: int = 1) -> None:
        self.held[promise] += cases

    def fail(self, promise: str, t: float, sentence: str, late: bool = False) -> None:
        self.broken[promise].append((t, sentence))
        self.late[promise] += late
        if late:
            self._only_late.add(sentence)

    def case(
        self, promise: str, kept: bool, t: float, sentence: str, excuse: str | None = None, late: bool = False
    ) -> None:
        if kept:
            self.hold(promise)
        elif excuse:
            self.excuse(promise, excuse)
        else:
            self.fail(promise, t, sentence, late)

    def excuse(self, promise: str, reason: str) -> None:
        self.excused[promise][reason] += 1

    def failures(self, timed: bool = True) -> set[str]:
        allowed = self._expected + (Counter() if timed else self.late)
        return {promise for promise, cases in self.broken.items() if len(cases) > allowed[promise]}

    def expect(self, promise: str, section: str) -> None:
        """A known issue breaks this promise for this section. That is still listed, but fails nothing."""
        sentences = (sentence for _, sentence in self.broken[promise] if sentence not in self._only_late)
        self._expected[promise] += sum(sentence.startswith(f'"{section}" ') for sentence in sentences)

    def exit_status(self, timed: bool) -> int:
        failures = self.failures(timed)
        return 2 if "Harness" in failures else 1 if failures else 0

    def table(self, most: int) -> str:
        lines = [f"{'promise':24}{'held':>10}{'broken':>8}{'only late':>11}  excused"]
        for promise in PROMISES:
            held, broken, late = self.held[promise], len(self.broken[promise]), self.late[promise] or ""
            excuses = "; ".join(f"{count} {reason}" for reason, count in self.excused[promise].most_common())
            lines.append(f"{promise:24}{held or 'untested':>10}{broken:>8}{late:>11}  {excuses}".rstrip())
        for promise in PROMISES:
            gravest = sorted(self.broken[promise], key=lambda case: (case[1] in self._only_late, case))
            lines += [f"{promise}, at {t:.0f} ms: {sentence}" for t, sentence in gravest[:most]]
        return "\n".join(lines)
