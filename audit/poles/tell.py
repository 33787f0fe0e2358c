"""Prints part of a record. Usage: tell.py SITE FROM_S TO_S [QUESTION...]"""

import json
import sys
from pathlib import Path

from judge import ORDERS, outcome

folder, start, end, questions = Path(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3]), sys.argv[4:]
for switch in json.loads((folder / "grid.json").read_text())["switches"]:
    print(*switch.values(), end="; ")
print()
for line in map(json.loads, (folder / "record.jsonl").read_text().splitlines()):
    if line["ev"] != "begin" and not start <= line["t"] <= end:
        continue
    if line["ev"] != "call":
        print(*(json.dumps(it)[:300].replace('"', "") for it in line.values()))
        continue
    reply, words = line["reply"] or {}, f"{line['t']} ({line['sent']}) {line['verb']} {line['at']}"
    if line["verb"] in ORDERS:
        details = {it["detail"] for it in reply.get("orders", [])} - {None}
        print(
            words, line["holder"] or "", (line["id"] or "")[-4:], outcome(line).upper(), *details, line["error"] or ""
        )
    elif line["verb"] in questions or f"{line['verb']}:{line['at']}" in questions:
        print(words, json.dumps({key: it for key, it in reply.items() if it}).replace('"', "")[:700])
