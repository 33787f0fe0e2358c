"""Asks of `larkspur console` what its page asks."""

import asyncio
import json
from typing import Any
from urllib.parse import urlsplit

from ..orders import KIND_OF_CALL
from ..timeline import Json
from .client import Ending, Show

POLL_S = 0.1
# The grid changed meanwhile, or the picture is not live.
NOT_SENT = (409, 503)


class Console:
    def __init__(self, url: str, show: Show) -> None:
        self._url, self._show = urlsplit(url), show

    async def _ask(self, path: str, body: Json | None = None) -> tuple[int, Any]:
        url, content = self._url, json.dumps(body).encode() if body else b""
        reader, writer = await asyncio.open_connection(url.hostname, url.port)
        writer.write(
            f"{'POST' if body else 'GET'} /api/{path} HTTP/1.0\r\nHost: {url.netloc}\r\n"
            f"Authorization: Bearer {url.fragment}\r\nContent-Type: application/json\r\n"
            f"Content-Length: {len(content)}\r\n\r\n".encode()
            + content
        )
        head, _, answer = (await reader.read()).partition(b"\r\n\r\n")
        writer.close()
        status = int(head.split()[1])
        return status, json.loads(answer) if status == 200 else answer.decode()

    async def watch(self) -> None:
        (_, chart), cursor = await self._ask("chart"), 0
        parts = {"switch": chart["switches"], "node": chart["nodes"]}
        states = {
            (kind, at): {"open"} if part.get("tie") else set[str]()
            for kind, some in parts.items()
            for at, part in enumerate(some)
        }
        changed = set(states)
        while True:
            _, update = await self._ask(f"changes/{cursor}")
            for change in update["changes"]:
                item = change["kind"], change["at"]
                (states[item].add if change["on"] else states[item].discard)(change["state"])
                changed.add(item)
            for kind, at in changed:
                self._tell(kind, parts[kind][at], states[kind, at])
            self._show("", "picture", update["isLive"])
            cursor, changed = update["cursor"], set()
            await asyncio.sleep(POLL_S)

    def _tell(self, kind: str, part: Json, on: set[str]) -> None:
        if kind == "switch":
            self._show(part["id"], "position", None if "unsure" in on else "open" if "open" in on else "closed")
        elif not part.get("source"):
            self._show(part["id"], "live", None if "unknown" in on else "dark" not in on)
            self._show(part["id"], "tagged", None if on & {"unknown", "unconfirmed"} else "tagged" in on)

    async def order(self, call: Json) -> Ending:
        place = {"section": call["section"], "at": [call["switch"]]} if call["section"] else {"switch": call["switch"]}
        status, answer = await self._ask("orders", {"do": KIND_OF_CALL[call["ask"]], **place})
        if status != 200:
            return "unsent" if status in NOT_SENT else "unanswered", answer
        return "unanswered" if "may yet act" in answer["detail"] else answer["outcome"], answer["detail"]
