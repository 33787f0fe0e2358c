"""A master on py1815, which has no serial line. Orders: select|direct CODE INDEX, read GROUP VARIATION, unsolicited."""

import asyncio
import ssl
import sys
from typing import Any

from common import MASTER, OUTSTATION, PATIENCE_S, options, say, tls_context
from py1815.application import FunctionCode
from py1815.master import Master, Tasks

OPERATIONS = {"81": "trip", "41": "close", "01": "pulse_on"}
OVERFLOW = 0x08


def show(message: Any) -> None:
    if message.undecoded:
        say(failed=str(message.undecoded)[-500:])
    if any(part.iin.second & OVERFLOW for part in getattr(message, "fragments", ())):
        say(overflow=True)
    for point in message.objects:
        if point.point is not None and point.group != 12:
            say(event=point.event, group=point.group, index=point.index, value=point.value, ms=point.time_ms)


async def main() -> None:
    given, master = options(), Master()
    tls = tls_context(ssl.PROTOCOL_TLS_CLIENT, given.tls) if given.tls else None
    station = await master.add(
        "station", host="127.0.0.1", port=given.port, outstation_address=OUTSTATION, master_address=MASTER,
        response_timeout=PATIENCE_S, connect_timeout=PATIENCE_S, tls=tls, server_name="station" if tls else None,
        tasks=Tasks(enable_unsolicited=(1, 2, 3), integrity_on_overflow=False, events_when_indicated=False),
        on_exchange=show, on_unsolicited=show)
    await station.idle()
    say(started=True)
    while order := await asyncio.to_thread(sys.stdin.readline):
        match order.split():
            case ["select" | "direct" as mode, code, index]:
                operated = await station.operate(binary_outputs={int(index): OPERATIONS[code]}, mode=mode)
                status = operated.statuses[0].status
                say(status=None if status is None else status.name)
            case ["read", group, variation]:
                exchange = await station.request(FunctionCode.READ, bytes([int(group), int(variation), 6]))
                say(task=exchange.complete)
            case ["unsolicited", "off"]:
                say(task=(await station.disable_unsolicited(1, 2, 3)).complete)
            case _:
                raise ValueError(order)
    await master.close()


if __name__ == "__main__":
    asyncio.run(main())
