"""The command that says where a job's time went."""

import asyncio
from typing import Annotated

from typer import Argument, Option

from drumline.cli.common import Dir, Json, connected
from drumline.cli.output import print_events, print_json, print_table, printable
from drumline.dashboard.report import Part, Report, Row, make_report
from drumline.runtime.session.display import duration

LEAST_SHARE = 0.005  # Of the job. What is smaller is left to --json.
PARTS_SHOWN, EVENTS_SHOWN = 3, 10


def report(
    job: Annotated[str, Argument(metavar="JOB", help="A job's id, such as j1, or its key.")],
    against: Annotated[
        str | None, Option(metavar="JOB", help="Compare with this job, the largest difference first.")
    ] = None,
    json: Json = False,
    dir: Dir = None,
) -> None:
    """Show where a job's time went: its queues, own code, queries, steps, checkpoints and faults."""

    async def fetch() -> Report:
        async with connected(dir) as client:
            return await make_report(client.ask, job, against)

    found = asyncio.run(fetch())
    print_json(found) if json else _show(found)


def _time(seconds: float) -> str:
    return f"{seconds:.1f} s" if seconds < 60 else duration(seconds)


def _change(each: Part | Row | Report) -> str:
    seconds = each.seconds - (each.against_s or 0)
    return f"{'-' if seconds < 0 else '+'}{_time(abs(seconds))}"


def _show(found: Report) -> None:
    wall_s = found.seconds or 1
    least_s = LEAST_SHARE * max(wall_s, found.against_s or 0)

    def counts(each: Part | Row) -> bool:
        return max(each.seconds, each.against_s or 0) >= least_s

    def figures(each: Part | Row) -> list[str]:
        if each.against_s is None:
            return [_time(each.seconds), f"{each.seconds / wall_s:.0%}"]
        return [_change(each), _time(each.seconds), _time(each.against_s)]

    def largest(row: Row) -> str:
        parts = [part for part in row.parts if part.name and counts(part)][:PARTS_SHOWN]
        return "; ".join(f"{part.name} {figures(part)[0]}" for part in parts)

    other = f", {_change(found)} against {found.against}" if found.against else ""
    heading = f"Job {found.job} ({found.name}): {_time(found.seconds)}{other}."
    print(printable(heading), f"{min(found.accounted_s / wall_s, 1):.0%} of it is accounted for.")
    if not found.rows:
        return
    columns = ["change", found.job, found.against] if found.against else ["time", "share"]
    print_table(["kind", *columns], [[each.name, *figures(each)] for each in found.kinds], "By kind")
    rows = [
        [
            (row.stretches and _time(row.stretches[0][0])) or "",
            row.kind,
            row.where,
            row.what,
            *figures(row),
            largest(row),
        ]
        for row in found.rows
        if counts(row)
    ]
    print_table(["from", "kind", "where", "what", *columns, "most of it"], rows, "By line")
    if events := found.events:
        cut = f" (the last {EVENTS_SHOWN} of {len(events):,})" * (len(events) > EVENTS_SHOWN)
        print_events(events[-EVENTS_SHOWN:], f"Meanwhile{cut}")
