"""The command that shows what a rank, an executor or a submitted program is doing."""

import asyncio
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from drumline.cli.common import Dir, connected
from drumline.errors import Error, InputError
from drumline.protocol.insight_messages import PROFILER_WAIT_S, Profile
from drumline.protocol.status_messages import GetStatus, Status
from drumline.protocol.types import Caller

FLAME_S = 10


def profile(
    target: Annotated[
        str,
        Argument(metavar="RUN|JOB|NODE", help="A run's name or id, a submitted job, or a node with --pid."),
    ],
    rank: Annotated[int | None, Option(metavar="N", min=0, help="The run's rank.  [default: 0]")] = None,
    pid: Annotated[int | None, Option(metavar="N", min=1, max=2**31, help="The node's worker.")] = None,
    flame: Annotated[
        Path | None, Option(metavar="FILE.svg", dir_okay=False, help="Write a flame graph.")
    ] = None,
    seconds: Annotated[
        int | None, Option(metavar="N", min=1, max=600, help=f"Of the flame graph.  [default: {FLAME_S}]")
    ] = None,
    dir: Dir = None,
) -> None:
    """Print the stacks of a rank, an executor or a submitted program, or draw its flame graph."""
    if rank is not None and pid:
        raise InputError("give either --rank or --pid")
    if seconds and not flame:
        raise InputError("--seconds needs --flame FILE.svg")
    if flame and not flame.parent.is_dir():
        raise InputError(f"there is no folder {flame.parent} for the flame graph")
    text = asyncio.run(_ask_node(dir, target, rank, pid, (seconds or FLAME_S) if flame else 0))
    if flame:
        flame.write_text(text, encoding="utf-8")
    print(f"Wrote {flame}. Open it in a browser." if flame else text)


async def _ask_node(dir: Path | None, target: str, rank: int | None, pid: int | None, seconds: int) -> str:
    async with connected(dir) as client:
        status = await client.ask(GetStatus())
        id, process = (target, pid) if pid else _find(status, target, rank)
        if not (node := next((n for n in status.nodes if n.id == id and n.state == "alive"), None)):
            raise Error(f"there is no live node {id!r}: `drumline status` lists them")
        return await client.nodes.ask(node.address, Profile(process, seconds), seconds + 2 * PROFILER_WAIT_S)


def _find(status: Status, target: str, rank: int | None) -> tuple[str, int | Caller]:
    """A node, and the process on it."""
    running = [gang for gang in status.gangs if gang.state == "running"]
    gangs = [gang for gang in running if gang.run == target] or [g for g in running if g.name == target]
    if len(gangs) > 1:
        raise Error(f"several runs are named {target!r}: give one of {', '.join(g.run for g in gangs)}")
    for gang in gangs:
        if not (member := next((each for each in gang.members if each.rank == (rank or 0)), None)):
            raise Error(f"run {target} has no rank {rank or 0}: it has {len(gang.members)}, counted from 0")
        if not member.pid:
            raise Error(f"rank {member.rank} of run {target} has not started yet")
        return member.node, member.pid
    if job := next((job for job in status.jobs if job.id == target and job.state == "running"), None):
        if rank is not None:
            raise Error(f"--rank needs a run, and {target} is a job: `drumline runs` lists them")
        if not job.node:
            raise Error(f"no node runs the program of job {target}: name a run, or a node with --pid")
        return job.node, Caller(job.id, job.attempt)
    if any(node.id == target for node in status.nodes):
        raise Error(f"name one of node {target}'s workers with --pid: `drumline status` lists them")
    raise Error(f"no run or job {target!r} is running: `drumline status` lists them")
