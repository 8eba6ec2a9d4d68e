"""A job's timeline as the command line and the page show it, alone or against another job's."""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

from msgspec import Struct

from drumline.protocol.status_messages import Event, GetEvents, GetTimeline, JobTimeline
from drumline.protocol.timeline import Activity, Kind
from drumline.rpc.frames import Request

_CLUSTER_FAULTS = "node died", "node stopped", "drain started", "leader elected", "leader paused"


class Part(Struct):
    name: str
    seconds: float
    against_s: float | None  # In the other job, if there is one.


class Row(Struct):
    kind: Kind
    where: str
    what: str
    seconds: float
    against_s: float | None
    parts: list[Part]
    stretches: list[tuple[float, float]]  # In seconds since the job began.


class Report(Struct):
    job: str
    name: str
    started_at: float
    seconds: float
    accounted_s: float
    against: str | None
    against_s: float | None
    kinds: list[Part]
    rows: list[Row]  # As they began, or with the largest difference first.
    events: list[Event]  # The cluster's faults while the job ran.


async def make_report(ask: Callable[[Request[Any]], Awaitable[Any]], job: str, against: str | None) -> Report:
    own, other = await ask(GetTimeline(job)), await ask(GetTimeline(against)) if against else None
    return report_of(own, other, await ask(GetEvents()))


def report_of(job: JobTimeline, against: JobTimeline | None, events: list[Event]) -> Report:
    def compare(*sides: Sequence[tuple[str, float]]) -> list[Part]:
        ours, theirs = sums = [defaultdict[str, float](float) for _ in sides]
        for side, total in zip(sides, sums, strict=True):
            for name, seconds in side:
                total[name] += seconds
        names = sorted({*ours, *theirs}, key=lambda name: (-abs(ours[name] - theirs[name]), name))
        return [Part(name, ours[name], theirs[name] if against else None) for name in names]

    both = job.timeline.activities, against.timeline.activities if against else []
    alike: dict[object, tuple[list[Activity], list[Activity]]] = defaultdict(lambda: ([], []))
    for side, activities in enumerate(both):
        for each in sorted(activities, key=lambda each: each.stretches[:1]):
            alike[each.identity if against else id(each)][side].append(each)
    rows = []
    for ours, theirs in alike.values():
        first, seconds = (ours or theirs)[0], [sum(each.seconds for each in side) for side in (ours, theirs)]
        parts = compare(*([part for each in side for part in each.parts.items()] for side in (ours, theirs)))
        stretches = [stretch for each in ours for stretch in each.stretches]
        other_s = seconds[1] if against else None
        rows.append(Row(first.kind, first.where, first.what, seconds[0], other_s, parts, stretches))
    if against:
        rows.sort(key=lambda row: -abs(row.seconds - (row.against_s or 0)))
    kinds = compare(*([(each.kind, each.seconds) for each in side] for side in both))
    wall_s, accounted_s = job.timeline.seconds, sum(each.seconds for each in both[0])
    faults = [e for e in events if e.kind in _CLUSTER_FAULTS and 0 <= e.time - job.started_at <= wall_s]
    other, other_s = (against.id, against.timeline.seconds) if against else (None, None)
    return Report(job.id, job.name, job.started_at, wall_s, accounted_s, other, other_s, kinds, rows, faults)
