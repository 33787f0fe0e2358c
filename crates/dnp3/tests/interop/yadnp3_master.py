"""A master on opendnp3, through yadnp3. Orders: select|direct CODE INDEX, read GROUP VARIATION, unsolicited off."""

import sys
from typing import Any

import opendnp3 as dnp  # type: ignore[import-untyped]
from common import MASTER, OUTSTATION, PATIENCE_S, options, say

CODES = {"81": dnp.TripCloseCode.TRIP, "41": dnp.TripCloseCode.CLOSE, "01": dnp.TripCloseCode.NUL}


class Points(dnp.ISOEHandler):  # type: ignore[misc]
    def BeginFragment(self, info: Any) -> None:
        pass

    def EndFragment(self, info: Any) -> None:
        pass

    def Process(self, info: Any, values: Any) -> None:
        group = int(info.gv.name.removeprefix("Group").partition("Var")[0])
        for item in values:
            point = item.value
            value = getattr(point.value, "value", point.value)
            say(event=info.isEventVariation, group=group, index=item.index, value=value, ms=point.time.value or None)


class Application(dnp.IMasterApplication):  # type: ignore[misc]
    def OnReceiveIIN(self, iin: Any) -> None:
        if iin.IsSet(dnp.IINBit.EVENT_BUFFER_OVERFLOW):
            say(overflow=True)

    def OnTaskComplete(self, info: Any) -> None:
        if info.type.name == "ENABLE_UNSOLICITED":
            say(started=info.result.name == "SUCCESS")
        elif info.type.name == "USER_TASK":
            say(task=info.result.name == "SUCCESS")


def answered(result: Any) -> None:
    # The summary says SUCCESS even if the point refused.
    say(status=result.to_list()[0].status.name)


def main() -> None:
    given, seconds = options(), dnp.TimeDuration.Seconds
    manager, points, application = dnp.DNP3Manager(1), Points(), Application()
    line = "line", dnp.levels.NOTHING, dnp.ChannelRetry(seconds(1), seconds(1))
    ends = [dnp.IPEndpoint("127.0.0.1", given.port)], "127.0.0.1"
    if given.serial:
        settings = dnp.SerialSettings()
        settings.deviceName = given.serial
        channel = manager.AddSerial(*line, settings, None)
    elif given.tls:
        channel = manager.AddTLSClient(*line, *ends, dnp.TLSConfig(*given.tls), None)
    else:
        channel = manager.AddTCPClient(*line, *ends, None)
    config = dnp.MasterStackConfig()
    config.link.LocalAddr, config.link.RemoteAddr = MASTER, OUTSTATION
    config.link.Timeout = config.master.responseTimeout = config.master.taskStartTimeout = seconds(PATIENCE_S)
    config.master.integrityOnEventOverflowIIN = False
    master = channel.AddMaster("master", points, application, config)
    master.Enable()
    for order in sys.stdin:
        match order.split():
            case ["select" | "direct" as mode, code, index]:
                send = master.SelectAndOperate if mode == "select" else master.DirectOperate
                send(dnp.ControlRelayOutputBlock(dnp.OperationType.PULSE_ON, CODES[code]), int(index), answered)
            case ["read", group, variation]:
                master.Scan([dnp.Header.AllObjects(int(group), int(variation))], points)
            case ["unsolicited", "off"]:
                classes = [dnp.Header.AllObjects(60, variation) for variation in (2, 3, 4)]
                master.PerformFunction("off", dnp.FunctionCode.DISABLE_UNSOLICITED, classes)
            case _:
                raise ValueError(order)
    manager.Shutdown()


if __name__ == "__main__":
    main()
