"""A dispatcher's page: it makes the calls to `larkspur console` that the page's own script does."""

import asyncio
import http.client
import itertools
import json
import re
from pathlib import Path

from ..program import LARKSPUR
from ..timeline import Json
from .asker import Picture, Request
from .field import Field

DEEDS = {"on": "automation_on", "off": "automation_off", "advise": "advise_only"}


class Console:
    def __init__(self, field: Field, key: Path) -> None:
        self.field = field
        self.port, self.token = 0, ""
        self.chart: Json = {}
        self.update: Json = {}
        self.states: set[tuple[str, str]] = set()
        self.presses = itertools.count(1)
        self.service = field.serve("console", "", LARKSPUR, "console", key, "--listen", "127.0.0.1:0")
        self.service.hear = self._hear

    def _hear(self, text: str) -> None:
        if address := re.search(r"http://127.0.0.1:(\d+)/#(\w+)", text):
            self.port, self.token, self.update = int(address[1]), address[2], {}
        else:
            self.field.note("printed", role="console", at="", text=text)

    def _call(self, path: str, body: Json | None = None, press: Json | None = None) -> Json:
        if not self.port:
            return {"outcome": "unsent", "detail": "The console is down."}
        headers = {"authorization": f"Bearer {self.token}", "content-type": "application/json"}
        headers |= {"larkspur-press": json.dumps(press)} if press else {}
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=45)
        try:
            connection.request("POST" if body else "GET", f"/api/{path}", json.dumps(body) if body else None, headers)
            response = connection.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return {"outcome": "unknown", "detail": repr(error)}
        finally:
            connection.close()
        if response.status != 200:
            return {"outcome": "unknown" if response.status in (500, 502, 504) else "unsent", "detail": text}
        return dict(json.loads(text))

    async def restart(self, for_s: float) -> None:
        self.port, self.update = 0, {}
        await self.service.stop()
        await asyncio.sleep(for_s)
        self.service.wanted = True

    async def follow(self) -> None:
        while True:
            await asyncio.sleep(0.1)
            if not self.update:
                self.chart = await asyncio.to_thread(self._call, "chart")
                self.states = {("open", it["id"]) for it in self.chart.get("switches", []) if it.get("tie")}
            update = await asyncio.to_thread(self._call, f"changes/{self.update.get('cursor', 0)}")
            if "cursor" not in update or update["firstCursor"] != self.chart.get("edition"):
                self.update = {}
                continue
            self.update = update
            if update["changes"] or update["lines"]:
                self.field.note("heard", via="console", line=update)
            for change in update["changes"]:
                name = self.chart["nodes" if change["kind"] == "node" else "switches"][change["at"]]["id"]
                (self.states.add if change["on"] else self.states.discard)((change["state"], name))

    def picture(self) -> Picture:
        if not self.update.get("isLive"):
            return {}
        switches = [switch["id"] for switch in self.chart["switches"]]
        sections = [node["id"] for node in self.chart["nodes"] if not node.get("source")]

        def has(name: str, *states: str) -> bool:
            return any((state, name) in self.states for state in states)

        def may_hide_tag(section: str) -> bool:
            return has(section, "unconfirmed") or any(has(it, "dead") for it in self.field.grid.boundary[section])

        return {
            "closed": {it: None if has(it, "dead", "unsure") else not has(it, "open") for it in switches},
            "held": {it: None if has(it, "dead") else has(it, "held") for it in switches},
            "live": {it: None if has(it, "unknown") else not has(it, "dark") for it in sections},
            "tagged": {it: None if may_hide_tag(it) else has(it, "tagged") for it in sections},
        }

    async def order(self, request: Request) -> Json:
        """Each press is sent twice, as a browser may send it."""
        if not self.update:
            return {"outcome": "unsent"}
        body = {"do": DEEDS.get(request.verb, request.verb)} | ({"holder": request.holder} if request.holder else {})
        body["switch" if request.at in self.field.grid.switches else "section"] = request.at
        press = {"id": next(self.presses), "selectedMs": self.update["pictureMs"], "cursor": self.update["cursor"]}
        endings = await asyncio.gather(*(asyncio.to_thread(self._call, "orders", body, press) for _ in range(2)))
        ending = min(endings, key=lambda it: ["done", "partly", "unknown", "refused", "unsent"].index(it["outcome"]))
        return ending | {"outcome": ending["outcome"].replace("partly", "unknown"), "endings": endings}
