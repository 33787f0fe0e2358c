"""An outstation on opendnp3, through yadnp3. Orders: burst COUNT FIRST_MS, analog VALUE.

The binding can't choose a point's variation, so its events have no stamps.
"""

import sys
from typing import Any

import opendnp3 as dnp  # type: ignore[import-untyped]
from common import CLOSED, EVENTS_KEPT, MASTER, OPEN, OUTSTATION, PATIENCE_S, SPARE, options, say

ONLINE = dnp.Flags(1)


class Relay(dnp.ICommandHandler):  # type: ignore[misc]
    outstation: Any

    def Begin(self) -> None:
        pass

    def End(self) -> None:
        pass

    def Select(self, command: Any, index: int) -> Any:
        is_move = command.tcc in (dnp.TripCloseCode.TRIP, dnp.TripCloseCode.CLOSE)
        return dnp.CommandStatus.SUCCESS if is_move else dnp.CommandStatus.NOT_SUPPORTED

    def Operate(self, command: Any, index: int, handler: Any, how: Any) -> Any:
        status = self.Select(command, index)
        if status == dnp.CommandStatus.SUCCESS:
            is_close = command.tcc == dnp.TripCloseCode.CLOSE
            self.apply([(CLOSED, dnp.Binary(is_close, ONLINE)), (OPEN, dnp.Binary(not is_close, ONLINE))])
        return status

    def apply(self, changes: list[tuple[int, Any]], mode: Any = dnp.EventMode.Detect) -> None:
        builder = dnp.UpdateBuilder()
        for index, point in changes:
            builder.Update(point, index, mode)
        self.outstation.Apply(builder.Build())


def main() -> None:
    given, seconds = options(), dnp.TimeDuration.Seconds
    manager, relay, application = dnp.DNP3Manager(1), Relay(), dnp.IOutstationApplication()
    line = "line", dnp.levels.NOTHING
    server = dnp.ServerAcceptMode.CloseExisting, dnp.IPEndpoint("127.0.0.1", given.port)
    if given.serial:
        settings = dnp.SerialSettings()
        settings.deviceName = given.serial
        channel = manager.AddSerial(*line, dnp.ChannelRetry(seconds(1), seconds(1)), settings, None)
    elif given.tls:
        channel = manager.AddTLSServer(*line, *server, dnp.TLSConfig(*given.tls), None)
    else:
        channel = manager.AddTCPServer(*line, *server, None)
    database = dnp.DatabaseConfig(12)
    # Both are beyond level 2, and tshark 4.0 calls an answer with them malformed.
    database.time_and_interval = database.octet_string = {}
    config = dnp.OutstationStackConfig(database)
    config.link.LocalAddr, config.link.RemoteAddr = OUTSTATION, MASTER
    params = config.outstation.params
    params.allowUnsolicited = True
    params.selectTimeout = params.solConfirmTimeout = params.unsolConfirmTimeout = seconds(PATIENCE_S)
    config.outstation.eventBufferConfig = dnp.EventBufferConfig(maxBinaryEvents=EVENTS_KEPT, maxAnalogEvents=10)
    relay.outstation = channel.AddOutstation("outstation", relay, application, config)
    binaries = [(index, dnp.Binary(index % 3 == 0, ONLINE)) for index in range(12)]
    relay.apply([*binaries, (0, dnp.Analog(-2, ONLINE)), (0, dnp.Counter(70_000, ONLINE))], dnp.EventMode.Suppress)
    relay.outstation.Enable()
    say(ready=given.port)
    spare = False
    for order in sys.stdin:
        match order.split():
            case ["burst", count, _]:
                relay.apply([(SPARE, dnp.Binary(spare := not spare, ONLINE)) for _ in range(int(count))])
            case ["analog", value]:
                relay.apply([(0, dnp.Analog(int(value), ONLINE))])
            case _:
                raise ValueError(order)
        say(done=order.strip())
    manager.Shutdown()


if __name__ == "__main__":
    main()
