"""Commands that start, watch and end jobs."""

import asyncio
import os
import secrets
import sys
from collections import defaultdict
from datetime import datetime
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from drumline.cli import archive
from drumline.cli.common import ClusterClient, Dir, Json, ask, connected
from drumline.cli.follow import find_job, relay_output
from drumline.cli.output import note, print_json, print_table
from drumline.cli.status import show_jobs
from drumline.errors import ClusterUnavailableError, Error, InputError
from drumline.protocol.control_messages import DATASET_VERSION_VARIABLE, CancelJob, ListNodes, Submit
from drumline.protocol.leader_link import LEADER_TIMEOUT_S
from drumline.protocol.node_messages import ArtifactPart
from drumline.protocol.status_messages import GetEvents, GetStatus
from drumline.protocol.types import Artifact, NodeInfo, Program
from drumline.storage.artifact_client import digest_of, store_artifact

Job = Annotated[str, Argument(metavar="JOB", help="A job's id, such as j1.")]


def submit(
    program: Annotated[Path, Argument(metavar="PROGRAM.py")],
    arguments: Annotated[list[str] | None, Argument(metavar="[-- ARGS]")] = None,
    detach: Annotated[bool, Option("--detach", help="Print the job's id and return.")] = False,
    include: Annotated[
        list[Path] | None, Option(metavar="PATH", help="Send this file or folder along too. Repeatable.")
    ] = None,
    env: Annotated[
        list[str] | None,
        Option(metavar="NAME[=VALUE]", help="Set a variable for the program and its workers. Repeatable."),
    ] = None,
    dir: Dir = None,
) -> None:
    """Run a program on the cluster, stream its output, and exit with its code.

    The Python files beside it go with it. If its machine dies, it starts again on another. Ctrl-C cancels it.
    """
    script = program.resolve()
    packed = archive.pack(script, include or [])
    # The owner is random because the job has no id yet. It also makes a repeated request harmless.
    artifact = Artifact(secrets.token_hex(16), 0, 0, True, digest_of(packed))
    order = Program(artifact, script.name, arguments or [], os.getcwd(), variables_from(env or []))
    raise typer.Exit(asyncio.run(_submit(dir, order, packed, detach)))


def variables_from(options: list[str]) -> dict[str, str]:
    """A name alone takes its value from this environment. No message shows a value."""
    variables = {}
    for option in options:
        name, equals, value = option.partition("=")
        if not name.isidentifier():
            raise InputError("--env takes NAME=VALUE, with a name of letters, digits and underscores")
        if name.startswith("DRUMLINE_") and name != DATASET_VERSION_VARIABLE:
            raise InputError(f"--env cannot set {name}: the cluster sets Drumline's own variables")
        if not equals and name not in os.environ:
            raise InputError(f"--env {name} has no value, and {name} is not set here")
        variables[name] = value if equals else os.environ[name]
    return variables


async def _submit(dir: Path | None, program: Program, packed: bytes, detach: bool) -> int:
    async with connected(dir) as client:
        nodes = await client.ask(ListNodes())
        submitting = asyncio.create_task(_hand_in(client, nodes, program, packed))
        try:
            id = await asyncio.shield(submitting)
            if detach:
                print(id)
                return 0
            note(f"drumline: submitted job {id}")
            return await _follow(client, id)
        except asyncio.CancelledError:  # Ctrl-C. A second one leaves at once.
            id = await submitting
            await client.ask(CancelJob(id))
            note(f"drumline: cancelled job {id}")
            raise


async def _hand_in(client: ClusterClient, nodes: list[NodeInfo], program: Program, packed: bytes) -> str:
    """Store the program on two nodes and name them to the controller. If one dies between, try others."""
    parts = [ArtifactPart(program.artifact.root, len(packed), packed)]
    while nodes:
        holders = await store_artifact(client.nodes, nodes, None, program.artifact, parts)
        try:
            return await client.ask(Submit(program, holders), LEADER_TIMEOUT_S)
        except ClusterUnavailableError:
            chosen = [node for node in nodes if node.id in holders]
            nodes = await client.ask(ListNodes())
            if all(node in nodes for node in chosen):
                raise
    raise ClusterUnavailableError("no node is alive to run the program")


async def _follow(client: ClusterClient, id: str) -> int:
    try:
        job = await relay_output(client, id, _write_output, follow=True)
    except ClusterUnavailableError as error:
        raise Error(f"{error}. Job {id} goes on when it is back: see `drumline logs --follow {id}`") from None
    if job.exit_code is None and job.state != "finished":
        raise Error(
            f"job {id} was cancelled" if job.state == "cancelled" else f"job {id} failed: {job.error}"
        )
    return job.exit_code or 0


def _write_output(_attempt: int, chunk: bytes) -> None:
    sys.stdout.buffer.write(chunk)
    sys.stdout.buffer.flush()


def jobs(json: Json = False, dir: Dir = None) -> None:
    """List the running jobs, and those that ended lately."""
    found = ask(dir, GetStatus()).jobs
    if json:
        print_json(found)
    elif found:
        show_jobs(found)
    else:
        print("No job has run yet.")


def logs(
    job: Job,
    follow: Annotated[
        bool, Option("--follow", "-f", help="Stream until it ends, and exit as it did.")
    ] = False,
    json: Json = False,
    dir: Dir = None,
) -> None:
    """Print a submitted job's output."""
    raise typer.Exit(asyncio.run(_logs(dir, job, follow, json)))


async def _logs(dir: Path | None, id: str, follow: bool, json: bool) -> int:
    async with connected(dir) as client:
        if not find_job(await client.ask(GetStatus()), id).attempt_nodes:
            raise Error(f"no node has run job {id}, so none has its output: only submitted jobs have logs")
        if json:
            texts: dict[int, bytearray] = defaultdict(bytearray)
            job = await relay_output(client, id, lambda attempt, chunk: texts[attempt].extend(chunk), follow)
            print_json(
                [
                    {"attempt": attempt, "node": node, "output": texts[attempt].decode(errors="replace")}
                    for attempt, node in enumerate(job.attempt_nodes)
                ]
            )
            return (job.exit_code or int(job.state != "finished")) if follow else 0
        if follow:
            return await _follow(client, id)
        await relay_output(client, id, _write_output, follow=False)
        return 0


def cancel(job: Job, json: Json = False, dir: Dir = None) -> None:
    """End a job and free its slots. Its saved checkpoints stay."""
    was_running = find_job(ask(dir, GetStatus()), job).state == "running"
    if was_running:
        ask(dir, CancelJob(job))
    ended = find_job(ask(dir, GetStatus()), job)
    if json:
        print_json(ended)
    elif was_running and ended.state == "cancelled":
        print(f"Cancelled {job}.")
    else:
        print(f"Job {job} had already ended: {ended.state}.")


def events(json: Json = False, dir: Dir = None) -> None:
    """List what has happened lately: nodes lost, generations started, checkpoints saved."""
    found = ask(dir, GetEvents())
    if json:
        print_json(found)
    else:
        rows = [(f"{datetime.fromtimestamp(e.time):%F %T}", e.kind, e.subject, e.text) for e in found]
        print_table(["time", "event", "subject", "detail"], rows)
