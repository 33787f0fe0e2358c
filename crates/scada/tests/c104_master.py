"""Drives the gateway with an independent master, c104, against a running cluster.

Usage: c104_master.py LARKSPUR GRID, where GRID is examples/two-feeders.grid.json.
"""

import csv
import json
import select
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

import c104
from wiring import make_certificates, revoke

LARKSPUR, GRID = sys.argv[1:]
DOUBLE_COMMANDS = (46, 59)
# By the cause of transmission: a negative confirmation, a termination and a negative termination.
ENDINGS = {0x47: "rejected", 0x0A: "done", 0x4A: "refused"}
# How long a passing trouble lasts: long enough for a slow machine to see it.
SPELL_MS = 15_000
NO_PATH, HELD_OPEN = 1, 6
OPEN, CLOSED = c104.Double.OFF, c104.Double.ON
# The standard's types for each kind of point: in an interrogation, and in an event.
SINGLE = (c104.Type.M_SP_NA_1, c104.Type.M_SP_TB_1)
LATCHES = ("held", "automation_off", "advise_only", "handle_down", "opened_elsewhere", "reclosing", "local")
ALARMS = ("sensor_failed", "reclose_blocked", "battery_low")
OF_EVERY_SWITCH = ("silent", "switch_stuck", "reclose_alarm")
OF_SECTION = ("live", "faulted", "tagged", "own_tag", "line_open", "advice", "suspect")
OF_BREAKER = (("BN", "not_ready"), ("BN", "stopped"), ("BN", "own_stop"), ("BN", "no_reclose"))
OF_SOME = (("T", "parallel"), ("T", "loop"), *OF_BREAKER, ("North", "source_off"), ("North", "events_lost"))
CONTROLS = (
    *((switch, verb) for switch in ("BN", "N1", "T") for verb in ("command", "release")),
    *(("BN", verb) for verb in ("automation", "advise", "approve", "normalize", "stop", "stop_reclosing")),
    *((section, verb) for section in ("n1", "n2") for verb in ("tag", "repaired")),
)
OUTCOMES = {"done": 2, "refused": 3}
TYPES = {
    **{f"{verb}_outcome": (c104.Type.M_ME_NB_1, c104.Type.M_ME_TE_1) for _, verb in CONTROLS},
    "position": (c104.Type.M_DP_NA_1, c104.Type.M_DP_TB_1),
    "refusal": (c104.Type.M_ME_NB_1, c104.Type.M_ME_TE_1),
    "current": (c104.Type.M_ME_NC_1, c104.Type.M_ME_TF_1),
    **{kind: SINGLE for kind in (*LATCHES, *ALARMS, *OF_EVERY_SWITCH, *OF_SECTION, *(kind for _, kind in OF_SOME))},
}

Name = tuple[str, str]
Value = float | c104.Double

NORMAL: dict[Name, Value] = {
    **{(switch, "position"): position for switch, position in (("BN", CLOSED), ("N1", CLOSED), ("T", OPEN))},
    # 1,500 kW and 600 kW at 12.47 kV.
    **{(switch, "current"): amperes for switch, amperes in (("BN", 69), ("N1", 28), ("T", 0))},
    **{(switch, kind): False for switch in ("BN", "N1", "T") for kind in (*LATCHES, *ALARMS, *OF_EVERY_SWITCH)},
    **{(at, kind): kind == "live" for at in ("n1", "n2") for kind in (*OF_SECTION, "refusal")},
    **dict.fromkeys(OF_SOME, False),
}


def larkspur(*arguments: str | Path) -> None:
    subprocess.run([LARKSPUR, *arguments], check=True, stdout=subprocess.DEVNULL)


def strike(cluster: Path, **event: object) -> None:
    larkspur("cluster", "event", cluster, json.dumps(event))


def expect(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 30
    while not holds():
        if time.monotonic() > deadline:
            raise AssertionError(f"never seen: {what}")
        time.sleep(0.05)
    print(f"ok: {what}")


@dataclass(frozen=True)
class Report:
    """One value off the wire. A c104 point starts with a value and a good quality, so points are never read."""

    name: Name
    type: c104.Type
    cause: c104.Cot
    # None if it is marked invalid.
    value: Value | None
    time: datetime | None


class Master:
    """A c104 client whose database is built from the gateway's point list."""

    def __init__(self, process: subprocess.Popen[str], port: int, point_list: Path, *, time_tags: bool) -> None:
        self.gateway = process
        self.client = c104.Client()
        connection = self.client.add_connection(ip="127.0.0.1", port=port, init=c104.Init.MUTED)
        assert connection
        station = connection.add_station(common_address=1)
        assert station
        self.connection = connection
        self.names: dict[int, Name] = {}
        self.commands: dict[Name, c104.Point] = {}
        self.endings: list[str] = []
        self.reports: list[Report] = []

        def hear_event(
            point: c104.Point, previous_info: c104.Information, message: c104.IncomingMessage
        ) -> c104.ResponseState:
            self.note(message)
            return c104.ResponseState.NONE

        # A c104 point has one type, here its events'. Interrogated values have the other, and come this way.
        def hear_interrogated(connection: c104.Connection, message: c104.IncomingMessage, cause: c104.Umc) -> None:
            if cause == c104.Umc.MISMATCHED_TYPE_ID:
                self.note(message)
                while message.next():
                    self.note(message)

        connection.on_unexpected_message(callable=hear_interrogated)
        for row in csv.DictReader(point_list.read_text().splitlines()):
            types = [getattr(c104.Type, row[column]) for column in ("type", "event_type") if row[column]]
            if row["type"] == "C_DC_NA_1" and time_tags:
                types = [c104.Type.C_DC_TA_1]
            point = station.add_point(io_address=int(row["address"]), type=types[-1])
            assert point
            if row["type"] == "C_DC_NA_1":
                self.commands[row["id"], row["point"]] = point
            else:
                assert tuple(types) == TYPES[row["point"]], row
                point.on_receive(callable=hear_event)
                self.names[point.io_address] = (row["id"], row["point"])

        # c104 doesn't tell a command's rejection from its negative termination.
        def note_ending(connection: c104.Connection, data: bytes) -> None:
            if len(data) > 8 and data[6] in DOUBLE_COMMANDS and data[8] in ENDINGS:
                self.endings.append(ENDINGS[data[8]])

        connection.on_receive_raw(callable=note_ending)
        self.client.start()
        # Left to itself, c104 2.2.1 now and then connects and never sends STARTDT.
        expect("the master connects", lambda: connection.state == c104.ConnectionState.OPEN_MUTED)
        assert connection.unmute()
        expect("data transfer starts", lambda: connection.state == c104.ConnectionState.OPEN)

    def note(self, message: c104.IncomingMessage) -> None:
        info = message.info
        assert isinstance(info.quality, c104.Quality)
        assert isinstance(info.value, bool | float | c104.Double | c104.Int16)
        value = int(str(info.value)) if isinstance(info.value, c104.Int16) else info.value
        valid = info.quality.is_good()
        assert valid or info.quality == c104.Quality.Invalid
        name = self.names[message.io_address]
        self.reports.append(Report(name, message.type, message.cot, value if valid else None, info.recorded_at))

    def interrogate(self) -> dict[Name, Value | None]:
        """Every point's value but the commands' outcomes. Each is given once, and with no time tag."""
        start = len(self.reports)

        def answers() -> list[Report]:
            return [report for report in self.reports[start:] if report.cause == c104.Cot.INTERROGATED_BY_STATION]

        assert self.connection.interrogation(common_address=1)
        expect("an interrogation gives every point", lambda: len(answers()) >= len(self.names))
        assert sorted(report.name for report in answers()) == sorted(self.names.values())
        assert all(report.type == TYPES[report.name[1]][0] for report in answers()), answers()
        return {report.name: report.value for report in answers() if not report.name[1].endswith("_outcome")}

    def expect(self, of: str, kind: str, value: Value | None) -> datetime:
        """Waits until the point's newest event has this value, and returns that event's time tag."""
        found: list[Report] = []

        def holds() -> bool:
            found[:] = [it for it in self.reports if it.name == (of, kind) and it.time][-1:]
            return [report.value for report in found] == [value]

        expect(f"{kind} of {of} is {'invalid' if value is None else value}", holds)
        assert found[0].type == TYPES[kind][1] and found[0].time, found
        return found[0].time.astimezone(UTC)

    def expect_since(self, start: int, of: str, kind: str, *values: Value) -> datetime:
        """Waits for events with these values in turn, however briefly each stood. Returns the last one's time tag."""
        found: list[Report] = []

        def holds() -> bool:
            events = iter([it for it in self.reports[start:] if it.name == (of, kind) and it.time])
            matches = (next((it for it in events if it.value == value), None) for value in values)
            found[:] = filter(None, matches)
            return len(found) == len(values)

        expect(f"{kind} of {of} has been {values}", holds)
        assert found[-1].type == TYPES[kind][1] and found[-1].time, found
        return found[-1].time.astimezone(UTC)

    def expect_normal(self) -> None:
        expect("every point is normal", lambda: self.interrogate() == NORMAL)

    def command(self, switch: str, state: c104.Double, verb: str = "command", *, select: bool = True) -> str:
        point = self.commands[switch, verb]
        point.command_mode = c104.CommandMode.SELECT_AND_EXECUTE if select else c104.CommandMode.DIRECT
        point.value = state
        self.endings.clear()
        point.transmit(cause=c104.Cot.ACTIVATION)
        expect(f"the command to {switch} ends", lambda: bool(self.endings))
        print(f"it is {self.endings[0]}")
        if self.endings[0] in OUTCOMES:
            self.expect(switch, f"{verb}_outcome", OUTCOMES[self.endings[0]])
        return self.endings[0]


def tunnel(port: int, tls: ssl.SSLContext) -> int:
    """Carries one connection to that port through OpenSSL. c104 2.2.1's own TLS fails for want of a host name."""
    door = socket.create_server(("127.0.0.1", 0))
    far = tls.wrap_socket(socket.create_connection(("127.0.0.1", port)), server_hostname="station")
    far.setblocking(False)

    def carry() -> None:
        with door, door.accept()[0] as near, far, suppress(OSError):
            while ready := select.select([near, far], [], [])[0]:
                source, sink = (near, far) if near in ready else (far, near)
                with suppress(ssl.SSLWantReadError):
                    if not (data := source.recv(65536)):
                        return
                    sink.sendall(data)

    threading.Thread(target=carry, daemon=True).start()
    return int(door.getsockname()[1])


@contextmanager
def gateway(cluster: Path, *options: str, time_tags: bool = False, tls: ssl.SSLContext | None = None) -> Iterator[Master]:
    """Each begins with no events."""
    points = cluster / "points.csv"
    points.with_suffix(".csv.events").unlink(missing_ok=True)
    command = [LARKSPUR, "gateway", str(cluster), "North", "--points", str(points), "--listen", "127.0.0.1:0"]
    with subprocess.Popen([*command, *options], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            port = int(process.stdout.readline().rsplit(":", 1)[1])
            master = Master(process, tunnel(port, tls) if tls else port, points, time_tags=time_tags)
            try:
                yield master
            finally:
                master.client.stop()
        finally:
            process.kill()


def records(cluster: Path, ev: str) -> list[dict[str, str]]:
    lines = (cluster / "trace.jsonl").read_text().splitlines(keepends=True)
    return [record for line in lines if line.endswith("\n") and (record := json.loads(line))["ev"] == ev]


def moves(cluster: Path) -> list[tuple[str, str]]:
    """What the plant really did, from the cluster's trace."""
    return [(record["switch"], record["to"]) for record in records(cluster, "position")]


def newest_logged(cluster: Path, switch: str) -> str:
    return [record["position"] for record in records(cluster, "ack") if record["by"] == switch][-1]


def it_serves_and_takes_no_command_by_default(master: Master) -> None:
    master.expect_normal()
    assert not any(report.time for report in master.reports), "first values are no events"
    assert master.command("N1", OPEN) == "rejected"


def commands_need_a_selection_and_pass_the_interlock(master: Master, cluster: Path) -> None:
    master.expect_normal()
    assert master.command("BN", OPEN, select=False) == "rejected"
    assert master.command("T", CLOSED) == "refused"
    assert master.command("N1", OPEN) == "done"
    held: dict[Name, Value] = {
        ("N1", "position"): OPEN,
        ("N1", "held"): True,
        ("N1", "current"): 0,
        ("BN", "not_ready"): True,
        ("BN", "current"): 42,
        ("n2", "live"): False,
        ("n2", "refusal"): HELD_OPEN,
    }
    for (of, kind), value in held.items():
        master.expect(of, kind, value)
    assert master.interrogate() == NORMAL | held
    assert master.command("N1", CLOSED) == "done"
    master.expect_normal()
    done = [("N1", "open"), ("N1", "closed")]
    expect("only the commands that were done moved a switch", lambda: moves(cluster) == done)


def a_dead_controllers_points_are_invalid(master: Master, cluster: Path) -> None:
    larkspur("cluster", "kill", cluster, "N1", "--for-ms", str(SPELL_MS))
    master.expect("N1", "position", None)
    master.expect("N1", "held", None)
    master.expect("N1", "silent", True)
    unknown = {name: None for name in NORMAL if name[0] == "N1" or name[1] in ("tagged", "own_tag", "line_open")}
    assert master.interrogate() == {**NORMAL, **unknown, ("N1", "silent"): True, ("BN", "not_ready"): True}
    assert master.command("N1", OPEN) == "rejected"
    master.expect_normal()


def latches_are_served(master: Master, cluster: Path) -> None:
    for hang, lift, of, kind in (
        (("tag", "n2"), ("untag", "n2"), "n2", "tagged"),
        (("automation", "off", "BN"), ("automation", "on", "BN"), "BN", "automation_off"),
    ):
        for order, value in ((hang, True), (lift, False)):
            larkspur("ask", cluster, *order)
            master.expect(of, kind, value)
    for event, kind in (("hand_open", "handle_down"), ("trip", "opened_elsewhere")):
        strike(cluster, do=event, switch="N1")
        master.expect("N1", kind, True)
        strike(cluster, do="close", switch="N1")
        master.expect("N1", kind, False)
        master.expect_normal()
    strike(cluster, do="local", switch="N1", for_ms=SPELL_MS)
    strike(cluster, do="blind", switch="T", known=True, for_ms=SPELL_MS)
    master.expect("N1", "local", True)
    master.expect("T", "sensor_failed", True)
    master.expect_normal()


def a_fault_is_worked_to_its_end(master: Master, cluster: Path) -> None:
    def order(of: str, verb: str, state: c104.Double = c104.Double.ON) -> str:
        # An order can't end what came within a round trip of it, so a round of questions lies between any two.
        larkspur("ask", cluster, "status")
        return master.command(of, state, verb)

    assert order("BN", "advise") == "done"
    master.expect("N1", "advise_only", True)
    larkspur("cluster", "fault", cluster, "n1")
    master.expect("n2", "advice", True)
    assert order("BN", "approve", c104.Double.OFF) == "rejected"
    assert order("BN", "approve") == "done"
    master.expect("n2", "live", True)
    assert order("n1", "tag") == "done"
    master.expect("n1", "own_tag", True)
    assert order("BN", "automation") == "done"
    assert order("n1", "repaired") == "done"
    master.expect("n1", "faulted", False)
    assert order("BN", "command") == "refused"
    larkspur("cluster", "repair", cluster, "n1")
    assert order("n1", "tag", c104.Double.OFF) == "done"
    master.expect("n1", "live", True)
    assert order("BN", "normalize") == "done"
    assert order("T", "command", OPEN) == "done"
    master.expect("T", "held", True)
    assert order("T", "release") == "done"
    master.expect_normal()


def a_fault_that_heals_raises_no_refusal(master: Master, cluster: Path) -> None:
    master.expect_normal()
    start = len(master.reports)
    larkspur("cluster", "fault", cluster, "n1")
    master.expect_since(start, "n2", "live", False, True)
    larkspur("cluster", "repair", cluster, "n1")
    master.expect("n1", "live", True)
    larkspur("ask", cluster, "normalize", "BN")
    master.expect_normal()
    assert not [report for report in master.reports if report.name[1] == "refusal" and report.value]


def a_repair_raises_no_refusal(master: Master, cluster: Path) -> None:
    for _ in range(3):
        larkspur("cluster", "fault", cluster, "n2")
        master.expect("n2", "faulted", True)
        # Longer than a refusal has to stand.
        time.sleep(1.5)
        larkspur("cluster", "repair", cluster, "n2")
        master.expect_normal()
    assert not [report for report in master.reports if report.name[1] == "refusal" and report.value]


def a_trip_is_timed_by_the_log_and_not_by_the_poll(master: Master, cluster: Path) -> None:
    master.expect_normal()
    assert master.command("T", CLOSED) == "refused"
    expect("T has logged that it is open", lambda: newest_logged(cluster, "T") == "open")
    start, before = len(master.reports), datetime.now(UTC)
    # Frozen, the gateway can poll only after both moves are in their logs.
    master.gateway.send_signal(signal.SIGSTOP)
    larkspur("cluster", "fault", cluster, "n1")
    expect("T has logged its close", lambda: newest_logged(cluster, "T") == "closed")
    logged = datetime.now(UTC)
    master.gateway.send_signal(signal.SIGCONT)
    trip = master.expect_since(start, "BN", "position", OPEN)
    close = master.expect_since(start, "T", "position", CLOSED)
    print(f"the trip is tagged {trip - before} after the fault, the close {close - trip} later")
    assert before < trip < close < logged
    master.expect("n1", "faulted", True)
    master.expect("n1", "live", False)
    master.expect("N1", "position", OPEN)
    expect("n2 is live", lambda: master.interrogate()["n2", "live"] is True)


def a_refusal_to_restore_is_served(master: Master, cluster: Path) -> None:
    larkspur("cluster", "fault", cluster, "s1")
    master.expect("n2", "live", False)
    master.expect("n2", "refusal", NO_PATH)


def a_certificate_gives_the_right_to_command_until_it_is_revoked(cluster: Path, folder: Path) -> None:
    make_certificates(folder)
    revoke(folder)
    tls = ssl.create_default_context(cafile=folder / "authority.pem")
    tls.load_cert_chain(folder / "master.pem", folder / "master.key")
    options = ["--tls", *(str(folder / it) for it in ("authority.pem", "station.pem", "station.key"))]
    options += ["--revoked", str(folder / "revoked.pem"), "--master", f"East={folder / 'master.pem'}"]
    with gateway(cluster, *options, "--commands-from", "East", tls=tls) as master:
        master.expect_normal()
        assert master.command("T", OPEN) == "done"
        larkspur("ask", cluster, "release", "T")
        master.expect_normal()
        revoke(folder, "master")
        expect("the master is dropped", lambda: not master.connection.is_connected)


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Path(scratch) / "cluster"
        larkspur("cluster", "up", GRID, cluster, "--no-web")
        try:
            with gateway(cluster) as master:
                it_serves_and_takes_no_command_by_default(master)
            a_certificate_gives_the_right_to_command_until_it_is_revoked(cluster, Path(scratch))
            with gateway(cluster, "--commands-from", "127.0.0.1", time_tags=True) as master:
                commands_need_a_selection_and_pass_the_interlock(master, cluster)
                a_dead_controllers_points_are_invalid(master, cluster)
                latches_are_served(master, cluster)
                a_fault_is_worked_to_its_end(master, cluster)
            with gateway(cluster, "--poll-ms", "50") as master:
                a_fault_that_heals_raises_no_refusal(master, cluster)
                a_repair_raises_no_refusal(master, cluster)
            with gateway(cluster, "--poll-ms", "4000", "--commands-from", "127.0.0.1") as master:
                a_trip_is_timed_by_the_log_and_not_by_the_poll(master, cluster)
                a_refusal_to_restore_is_served(master, cluster)
        finally:
            larkspur("cluster", "down", cluster)


if __name__ == "__main__":
    main()
