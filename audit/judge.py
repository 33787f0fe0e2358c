"""Puts a record to every promise."""

import multiprocessing
import os
from collections.abc import Callable
from functools import partial

from . import capacity, deadlines, durability, holds, operators, ride_through, safety, views, why
from .record import Record
from .room import judge as room
from .timeline import Json
from .verdicts import Verdicts
from .words import Checker

# The share of datagrams that the harness may drop by accident before the deadlines mean nothing.
SWAMPED = 0.05
MOST_WORKERS = 8

Judge = Callable[[Record], None]
# Forked workers inherit this, which is too large to send them.
_work: tuple[Record, list[Judge]]


def judge(record: Record, report: Json, check: Checker) -> Verdicts:
    """`report` is that of `larkspur check` on the same trace, and `check` gives it for another."""
    global _work
    traced, verdicts = views.traced_views(record), record.verdicts
    judges: list[Judge] = [
        partial(views.judge_versions, views=traced),
        safety.judge_closes,
        safety.judge_verdicts,
        safety.judge_switchgear,
        safety.judge_partings,
        safety.judge_hunting,
        safety.judge_harness,
        capacity.judge_capacity,
        holds.judge_holds,
        holds.judge_blocks,
        holds.judge_approvals,
        ride_through.judge_rides,
        durability.judge_durability,
        operators.judge_turns,
        operators.judge_repeats,
        operators.judge_shown_tags,
        room.judge_pushes,
        room.judge_bypasses,
        room.judge_unsent,
        room.judge_sightings,
    ]
    if any(line.get("dropped_by_accident", 0) > SWAMPED * line.get("datagrams", 0) for line in record.of_kind["stats"]):
        verdicts.fail("Harness", record.end, "it dropped so many datagrams that nothing timed is judged")
    else:
        judges += [
            partial(views.judge_traced_agreement, views=traced),
            partial(views.judge_answers, views=traced),
            partial(views.judge_agreement_answers, views=traced),
            views.judge_topologies,
            partial(why.judge_why, check=check),
            operators.judge_orders,
            partial(deadlines.take_verdicts, report=report, check=check),
        ]
    _work = record, judges
    with multiprocessing.get_context("fork").Pool(min(MOST_WORKERS, len(os.sched_getaffinity(0)))) as pool:
        for part in pool.imap(_run, range(len(judges))):
            verdicts.add(part)
    return verdicts


def _run(place: int) -> Verdicts:
    record, judges = _work
    record.verdicts = Verdicts()
    judges[place](record)
    return record.verdicts
