"""Commands that show what the cluster is doing."""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec
from typer import Option

from drumline.cli.common import Dir, Json, ask
from drumline.cli.output import counted, date, print_json, print_table, size
from drumline.errors import ClusterUnavailableError
from drumline.launch.folder import ClusterFolder
from drumline.launch.processes import Daemon
from drumline.protocol.status_messages import (
    ControllerStatus,
    GangStatus,
    GetStatus,
    JobStatus,
    NodeStatus,
    Status,
    StepTimes,
)
from drumline.runtime.session.display import duration, epoch_of, figure

MAX_ROWS = 32
RECENT_ENDED = 5
SLOWEST_NODES = 8
OLDEST_TASKS = 10
STEP_COLUMNS = ["rows", "own work", "exchange", "step"]


def status(
    json: Json = False,
    is_whole: Annotated[bool, Option("--all", help="Also the oldest dead nodes and ended runs.")] = False,
    dir: Dir = None,
) -> None:
    """Show controllers, nodes, jobs and gangs, and what each job waits for."""
    try:
        current = ask(dir, GetStatus(is_whole))
    except ClusterUnavailableError as error:
        seen = _seen_from_outside(dir)
        alive = sum(node.state == "alive" for node in seen.nodes)
        if json:
            print_json(msgspec.to_builtins(seen) | {"error": str(error)})
        elif seen.controllers or alive:
            print(f"Still running: {counted(len(seen.controllers), 'controller')}, {counted(alive, 'node')}.")
        raise
    current.nodes.sort(key=lambda node: (len(node.id), node.id))  # So that n2 comes before n10.
    if json:
        print_json(current)
    else:
        _show(current)


def _seen_from_outside(dir: Path | None) -> Status:
    """With no leader to ask, tell which of the folder's processes are running."""
    folder, seen = ClusterFolder(dir), Status([], [], [], [])
    if (dir is None and os.environ.get("DRUMLINE_ADDRESS")) or not (shape := folder.read_shape()):
        return seen
    for id, address in zip(shape.controller_ids, shape.controllers, strict=True):
        if daemon := Daemon.running_from(folder.pid_file(id)):
            seen.controllers.append(ControllerStatus(id, address, daemon.pid, str(folder.disk(id)), False))
    for id in shape.node_ids:
        if daemon := Daemon.recorded_in(folder.pid_file(id)):
            seen.nodes.append(
                NodeStatus(
                    id=id,
                    state="alive" if daemon.running else "dead",
                    pid=daemon.pid,
                    dir=str(folder.disk(id)),
                    address="",
                    slots=shape.slots,
                    slots_used=0,
                    store_capacity=shape.store_capacity,
                    store_bytes=0,
                    spilled_bytes=0,
                )
            )
    return seen


def _show(current: Status) -> None:
    alive = [node for node in current.nodes if node.state == "alive"]
    print(
        f"{len(alive):,} of {counted(len(current.nodes) + current.unlisted_nodes, 'node')} alive, "
        f"{sum(node.slots_used for node in alive):,} of {counted(sum(node.slots for node in alive), 'slot')} "
        f"in use, {size(sum(node.store_bytes for node in alive))} stored, "
        f"{size(sum(node.spilled_bytes for node in alive))} spilled"
    )
    spare = [node.id for node in alive if node.spare]
    named = f": {', '.join(spare)}" if 0 < len(spare) <= MAX_ROWS else ""
    print(f"{counted(current.slots_wanted, 'slot')} wanted, {counted(len(spare), 'node')} could leave{named}")
    rows = [(c.id, "leader" if c.leader else "standby", c.address, c.pid) for c in current.controllers]
    print_table(["controller", "role", "address", "pid"], rows, "Controllers")
    _show_nodes(current.nodes)
    ended = [job.id for job in current.jobs if job.state != "running"][-RECENT_ENDED:]
    jobs = [job for job in current.jobs if job.state == "running" or job.id in ended]
    if jobs:
        show_jobs(jobs, "Jobs")
    _show_stages(running := [job for job in jobs if job.state == "running"])
    _show_tasks(running)
    _show_gangs([gang for gang in current.gangs if gang.job in {job.id for job in jobs}])


def _show_nodes(nodes: Sequence[NodeStatus]) -> None:
    title, has_zones = "Nodes", any(node.zone for node in nodes)
    if len(nodes) > MAX_ROWS:
        title += f" ({MAX_ROWS} of {len(nodes):,}, the dead, troubled and fullest first; --json has all)"
        fullest = sorted(nodes, key=lambda node: -node.store_bytes - node.spilled_bytes)
        nodes = sorted(fullest, key=lambda node: (node.state == "alive", not node.trouble))[:MAX_ROWS]
    rows = [
        (
            node.id,
            "draining" if node.draining else node.state,
            f"{node.slots_used}/{node.slots}",
            f"{size(node.store_bytes)} of {size(node.store_capacity)}",
            size(node.spilled_bytes),
            None if node.spare_memory_bytes is None else size(max(node.spare_memory_bytes, 0)),
            None if node.worker_memory_bytes is None else size(node.worker_memory_bytes),
            None if node.free_disk_bytes is None else size(node.free_disk_bytes),
            node.slowness and f"{1 / node.slowness:.2f}",
            None if node.round_trip_s is None else f"{node.round_trip_s * 1000:.1f} ms",
            node.address,
            node.pid,
            *([node.zone] if has_zones else []),
        )
        for node in nodes
    ]
    if rows:
        columns = [
            "node",
            "state",
            "slots",
            "store",
            "spilled",
            "free memory",
            "in workers",
            "free disk",
            "speed",
            "round trip",
            "address",
            "pid",
            *(["zone"] if has_zones else []),
        ]
        print_table(columns, rows, title)
    for node in nodes:
        if node.trouble:
            print(f"Node {node.id} is passed over while others have room: {node.trouble}")


def show_jobs(jobs: Sequence[JobStatus], title: str | None = None) -> None:
    rows = [
        (
            job.id,
            job.name,
            "silent" if job.silent_s else job.state,
            job.node,
            job.restarts,
            job.exit_code,
            job.waiting_for or (job.error if job.exit_code is None else None),
        )
        for job in jobs
    ]
    print_table(
        ["job", "name", "state", "node", "restarts", "exit", "waiting for, or why it ended"], rows, title
    )
    for job in jobs:
        if job.due_at and job.state == "running":
            ends = f", and should end at {date(job.projected_at)}" if job.projected_at else ""
            print(f"Job {job.id} is {'LATE: it is ' * job.is_late}due at {date(job.due_at)}{ends}")


def _show_stages(jobs: Sequence[JobStatus]) -> None:
    rows = [
        (
            *(job.id, stage.name, f"{stage.done:,}/{stage.tasks:,}" if stage.tasks else None),
            *(f"{stage.rows:,}", stage.redone_tasks, stage.running, duration(stage.seconds), stage.line),
        )
        for job in jobs
        for stage in job.stages
    ]
    if rows:
        print_table(["job", "stage", "tasks", "rows", "redone", "running", "time", "line"], rows, "Stages")


def _show_tasks(jobs: Sequence[JobStatus]) -> None:
    tasks = [(job.id, stage.name, task) for job in jobs for stage in job.stages for task in stage.oldest]
    rows = [
        (
            job,
            stage,
            f"{task.tasks[0]}, again as it is slow" if task.is_extra else task.tasks[0],
            task.node,
            task.pid,
            duration(task.age_s),
            task.output.rpartition("\n")[2],
        )
        for job, stage, task in sorted(tasks, key=lambda each: -each[2].age_s)[:OLDEST_TASKS]
    ]
    if rows:
        print_table(["job", "stage", "task", "node", "pid", "age", "last output"], rows, "The oldest tasks")


def state_of(gang: GangStatus) -> str:
    return "stalled" if gang.stall else gang.state


def holders_of(gang: GangStatus) -> str:
    return ",".join(gang.saved_on) or ("the backup" if gang.is_from_backup else "no live node")


def _saved(gang: GangStatus) -> str | None:
    if gang.saved_step is None:
        return "deleted" if gang.is_deleted else None
    return f"{gang.saved_step} on {holders_of(gang)}"


def last_values(gang: GangStatus) -> str:
    return " ".join(f"{name}={figure(value)}" for name, value in gang.metrics.items())


def _show_gangs(gangs: Sequence[GangStatus]) -> None:
    rows = [
        (
            gang.run,
            gang.name,
            state_of(gang),
            f"{gang.slots_held}/{gang.slots_needed}",
            gang.generation,
            epoch_of(gang.epoch, gang.epochs),
            gang.step,
            None if gang.rows_per_s is None else f"{gang.rows_per_s:,.0f}",
            None if gang.left_s is None else duration(gang.left_s),
            _saved(gang),
            last_values(gang),
        )
        for gang in gangs
    ]
    if rows:
        columns = ["run", "name", "state", "slots", "generation", "epoch", "step", "rows/s", "left"]
        print_table([*columns, "saved", "metrics"], rows, "Gangs")
    for gang in gangs:
        if gang.move:
            print(f"Run {gang.name or gang.run} {gang.move}.")
        if gang.silent_s:
            print(
                f"Run {gang.name or gang.run} is silent for {duration(gang.silent_s)}: its figures are old."
            )
        if gang.idle_s:
            print(f"Run {gang.name or gang.run} has ended no step for {duration(gang.idle_s)}.")
        if gang.state == "running" and gang.members:
            _show_steps(gang)
            _show_slow_steps(gang)
            _show_members(gang)


def _when(gang: GangStatus) -> str:
    return "when last heard" if gang.silent_s else "now"


def _show_steps(gang: GangStatus) -> None:
    nodes = [(f"{_when(gang)}, on {node.node}", node.recent) for node in gang.nodes if node.recent]
    title = f"A step of {gang.name or gang.run}, in ms"
    if len(nodes) > SLOWEST_NODES:
        title += f" (the slowest {SLOWEST_NODES} of {len(nodes):,} nodes; --json has all)"
    spans = [("over the run", gang.overall), (_when(gang), gang.recent), *nodes[:SLOWEST_NODES]]
    if rows := [(name, *_in_ms(times)) for name, times in spans if times]:
        print_table(["mean rank", *STEP_COLUMNS], rows, title)


def _show_slow_steps(gang: GangStatus) -> None:
    rows = []
    for each in gang.slow_steps:
        worst = each.longest[0]
        seconds = f"{each.lost_s:,.2f}", f"{worst.seconds:,.2f}"
        rows.append((each.cause, f"{each.count:,}", *seconds, worst.step, worst.rank, worst.node))
    if rows:
        title = f"Steps of {gang.name or gang.run} that took over three times the median"
        print_table(["cause", "steps", "lost, s", "longest, s", "at step", "rank", "node"], rows, title)


def _show_members(gang: GangStatus) -> None:
    members, title = gang.members, f"Ranks of {gang.name or gang.run} {_when(gang)}, in ms a step"
    if len(members) > MAX_ROWS:
        title += f" (the slowest {MAX_ROWS} of {len(members):,}; --json has all)"
        members = sorted(members, key=lambda member: -member.recent.own_s if member.recent else 0)[:MAX_ROWS]
    rows = [(member.rank, member.node, member.pid, *_in_ms(member.recent)) for member in members]
    print_table(["rank", "node", "pid", *STEP_COLUMNS], rows, title)
    for member in gang.members:
        if member.rank == gang.slowest_rank:
            print(f"The others wait for rank {member.rank} on {member.node}.")


def _in_ms(times: StepTimes | None) -> list[str | None]:
    if not times:
        return [None] * len(STEP_COLUMNS)
    return [f"{1000 * each:,.2f}" for each in (times.rows_s, times.work_s, times.exchange_s, times.total_s)]
