"""Commands that show what training runs did."""

import time
from typing import Annotated

from typer import Argument

from drumline.cli.common import Dir, Json, ask
from drumline.cli.output import date, print_json, print_table
from drumline.cli.status import last_values, state_of
from drumline.errors import Error
from drumline.protocol.metric_history import for_json
from drumline.protocol.status_messages import GangStatus, GetMetrics, GetStatus
from drumline.runtime.session.display import duration, epoch_of, figure


def runs(json: Json = False, dir: Dir = None) -> None:
    """List the training runs: when each began, how long it took, how it ended and what it last reported."""
    gangs = ask(dir, GetStatus(is_whole=True)).gangs
    if json:
        return print_json(gangs)
    if not gangs:
        return print("No run has begun yet.")
    rows = [
        (
            *(gang.run, gang.name, gang.job, state_of(gang)),
            gang.started_at and date(gang.started_at),
            _took(gang),
            *(epoch_of(gang.epoch, gang.epochs), gang.step, gang.generation, last_values(gang), gang.error),
        )
        for gang in gangs
    ]
    print_table(
        ["run", "name", "job", "state", "started", "took", "epoch", "step", "generation", "metrics", "error"],
        rows,
    )


def metrics(
    name: Annotated[str, Argument(metavar="NAME", help="A name, for its newest run, or a run's id.")],
    json: Json = False,
    dir: Dir = None,
) -> None:
    """Print what a run gave to gang.report, with a row for each step."""
    gangs = sorted(ask(dir, GetStatus(is_whole=True)).gangs, key=lambda gang: gang.ranked_at)
    found = [gang for gang in gangs if gang.name == name] or [gang for gang in gangs if gang.run == name]
    if not found:
        raise Error(f"there is no run named {name!r}: `drumline runs` lists them")
    table = ask(dir, GetMetrics(found[-1].run)).columns()
    rows = list(zip(*table.values(), strict=True))
    if json:
        print_json([dict(zip(table, map(for_json, row), strict=True)) for row in rows])
    elif rows:
        print_table(list(table), [(step, *(v and figure(v, 6) for v in values)) for step, *values in rows])
    else:
        print(f"Run {found[-1].run} has no reported numbers.")


def _took(run: GangStatus) -> str | None:
    """A run from the backup may have ended at an unknown time."""
    end = run.ended_at if run.has_ended else time.time()
    return duration(end - run.started_at) if end and run.started_at else None
