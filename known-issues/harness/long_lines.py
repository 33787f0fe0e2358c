"""Long lines, and the answers to orders on them."""

from .grids import breaker, switch


def line(letter, length, source, rating_kw=20000, **more):
    """source -BA- a1 -A1- a2 ... a<length>. `more` goes to each switch but the breaker."""
    big = letter.upper()
    rows = [breaker("B" + big, source, letter + "1", rating_kw)]
    return rows + [switch(f"{big}{n}", f"{letter}{n}", f"{letter}{n + 1}", **more) for n in range(1, length)]


def hops(ms):
    return {"radio_ms": [ms, ms]}


def answers(trace, do, since=0):
    """The answers to orders of that kind."""
    return [r for r in trace.records if r["ev"] in ("served", "refused") and r.get("do") == do and r["t"] >= since]


def words(answer):
    if not answer:
        return "not answered"
    if answer[0]["ev"] == "served":
        return "done"
    return f"refused as {answer[0]['reason']} ({answer[0]['detail'][:170]})"


def show(trace, most=30):
    kinds = ("event", "position", "served")
    rows = [r for r in trace.records if r["t"] >= 0 and (r["ev"] in kinds or r["ev"] == "refused" and "do" in r)]
    for r in rows[:most]:
        print("{:7.0f}".format(r["t"]), *[v for k, v in r.items() if k not in ("t", "at_ms") and v != []])
