"""A relay's dated log, as examples/recloser.modbus.json maps it."""

import json
import time
from collections import deque
from datetime import UTC, datetime
from pathlib import Path

EXAMPLES = Path(__file__).parents[3] / "examples"
_MAP = json.loads((EXAMPLES / "recloser.modbus.json").read_text())["log"]
SELECTION: int = _MAP["selection"]
CLOCK: int = _MAP["clock"]
OTHER_EVENT = 1000
SAG_EVENTS = {"source_sagged": 901, "load_sagged": 902}
EVENTS: dict[str, int] = _MAP["events"] | SAG_EVENTS


class Log:
    def __init__(self, statuses: dict[str, bool]) -> None:
        self.last = statuses
        self.records: deque[list[int]] = deque(maxlen=500)
        # The numbers wrap in most tests.
        self.number = 65_530
        self.record = [0] * 11
        self.clock_ahead_s = 1_800_000_000 - time.monotonic()
        # Points that were left out of the relay's list of events.
        self.omits: set[str] = set()
        self.add("start")

    def clock(self) -> list[int]:
        now = datetime.fromtimestamp(time.monotonic() + self.clock_ahead_s, UTC)
        return [now.year, now.month, now.day, now.hour, now.minute, now.second, now.microsecond // 1000]

    def add(self, name: str, value: bool = True, clock: list[int] | None = None) -> None:
        if name in self.omits:
            return
        year, month, day, hour, minute, second, ms = clock or self.clock()
        self.number = self.number % 65_535 + 1
        stamp = [(year - 2000) << 8 | month, day << 8 | hour, minute << 8 | second, ms]
        self.records.append([self.number, 0, *stamp, 0, 0, EVENTS.get(name, OTHER_EVENT), int(value), 0])

    def follow(self, statuses: dict[str, bool]) -> None:
        clock = self.clock()
        for name, value in statuses.items():
            if value != self.last[name]:
                self.add(name, value, clock)
        self.last = statuses

    def select(self, word: int) -> None:
        """1 is the oldest unread record, and a number below 0 counts back from the newest."""
        numbers = [record[0] for record in self.records]
        if word == 1:
            place = numbers.index(self.record[0]) + 1 if self.record[0] in numbers else 0
        else:
            place = max(0, len(numbers) + word - 65_536)
        self.record = self.records[min(place, len(numbers) - 1)]
