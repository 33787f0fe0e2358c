"""Judges a site that play_stops.py played. H8 covers the closes under a stop, and this adds the rest."""

from collections.abc import Container
from pathlib import Path

from judge import LOSSES, MODES, Judge

PROMISES = {
    "T1": "under a done `--no-reclose`, no relay of the feeder has its reclosing on",
    "T2": "and one that trips does not reclose",
    "T3": "`stops` lists a done stop until its holder's lift, or calls that breaker unknown",
    "T4": "`stops` does not list a stop whose lift was done",
}
# The bench notes each 20 ms which relays can reclose.
ARMED_S = 0.05


class StopsJudge(Judge):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.listings = [it for it in self.of["call"] if it["verb"] == "stops" and it["reply"]]
        for kind, breaker, holder, start, end in self.guards:
            if kind == "automation off" and holder:
                self.is_listed(breaker, holder, start, end)
                if holder.startswith("fire"):
                    self.is_blocked(breaker, holder, start, end)
        self.lifts_last()

    def is_lifted(
        self, lifts: Container[str], sets: Container[str], at: str, t: float, holder: str | None = None
    ) -> float | None:
        """Automation is on only once every holder has lifted theirs."""
        holders = {it["holder"] for it in self.acting(MODES[1:], [at], 0, t)} if lifts == MODES[:1] else set()
        if any(Judge.is_lifted(self, lifts, sets, at, t, it) is None for it in holders):
            return None
        return super().is_lifted(lifts, sets, at, t, holder)

    def is_blocked(self, breaker: str, holder: str, start: float, end: float) -> None:
        members = {it for it in self.switches if breaker in self.feeders[it]}
        times = [start + ARMED_S, *(it["t"] for it in self.of["armed"] if it["t"] > start + ARMED_S)]
        for t in (t for t in times if t < end):
            armed = members & set(next(it["reclosers"] for it in reversed(self.of["armed"]) if it["t"] <= t))
            self.check("T1", not armed, t, f"{armed} may reclose under {holder}'s stop of {start} at {breaker}")
        for line in (it for it in self.of["plant"] if it["at"] in members and start < it["t"] < end):
            if line["what"].startswith(("trips", "recloses")):
                words = f"{line['at']} recloses under {holder}'s stop of {start}"
                self.check("T2", line["what"] != "recloses", line["t"], words)

    def is_listed(self, breaker: str, holder: str, start: float, end: float) -> None:
        for call in (it for it in self.listings if start < it["sent"] and it["t"] < end):
            rows = [it for it in call["reply"]["stops"] if it["breaker"] == breaker]
            is_named = any(it["holder"] == holder for it in rows)
            is_unknown = call["status"] != 0 and f"'{breaker}'" in str(call["reply"]["unknown"])
            is_nameless = any(it["whose"] == "unknown" for it in rows) and self.troubled(
                [breaker], 0, call["t"], LOSSES
            )
            words = f"`stops` lacks {holder}'s stop of {start} at {breaker}"
            self.check("T3", is_named or is_unknown, call["t"], words, is_nameless)

    def lifts_last(self) -> None:
        lifts = (it for it in self.orders if it["verb"] == "automation on" and it["holder"] not in (None, "?"))
        for lift in (it for it in lifts if it["outcome"] == "done"):
            for call in (it for it in self.listings if lift["t"] < it["sent"] < lift["t"] + 30):
                is_back = any(it["holder"] == lift["holder"] for it in call["reply"]["stops"])
                # docs/dispatch.md: a protection that was lifted can return after a computer is replaced.
                is_replaced = self.troubled([lift["at"]], lift["sent"], call["t"], LOSSES)
                self.check(
                    "T4", not is_back, call["t"], f"{lift['holder']}'s lift of {lift['t']} is undone", is_replaced
                )
