"""The options that every command takes, and its link to the cluster."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import typer

from drumline.errors import ClusterUnavailableError
from drumline.launch.discovery import Endpoint, find_cluster
from drumline.launch.folder import ClusterFolder
from drumline.launch.processes import Daemon
from drumline.protocol.leader_link import LeaderLink
from drumline.rpc.frames import R, Request
from drumline.rpc.pool import ConnectionPool

ASK_TIMEOUT_S = 15.0  # Outlasts a change of leader.


def _nearest_dir(context: typer.Context, dir: Path | None) -> Path | None:
    """Let `--dir` stand before the command's name as well as after it."""
    if dir is not None:
        context.meta["dir"] = dir
    return context.meta.get("dir")


Dir = Annotated[
    Path | None,
    typer.Option(
        "--dir",
        callback=_nearest_dir,
        metavar="FOLDER",
        help="The cluster's folder.  [default: $DRUMLINE_DIR, or ~/.drumline]",
    ),
]
Json = Annotated[bool, typer.Option("--json", help="Print JSON, for scripts.")]


def is_running(folder: ClusterFolder) -> bool:
    return any(map(Daemon.running_from, folder.path.glob("run/*.pid")))


def endpoint_of(dir: Path | None) -> Endpoint:
    if (endpoint := find_cluster(dir)) is None:
        raise ClusterUnavailableError(
            "no cluster is up: start one with `drumline up`, or name one with --dir"
        )
    return endpoint


@dataclass
class ClusterClient:
    leader: LeaderLink
    nodes: ConnectionPool

    async def ask(self, request: Request[R], timeout_s: float = ASK_TIMEOUT_S) -> R:
        # The link's own timeout does not cover a leader that falls silent after it was found.
        try:
            async with asyncio.timeout(timeout_s + 1):
                return await self.leader.call(request, timeout_s)
        except TimeoutError:
            raise ClusterUnavailableError(f"the controller did not answer in {timeout_s:.0f} s") from None


@contextlib.asynccontextmanager
async def connected(dir: Path | None, keeps_to_cluster: bool = True) -> AsyncIterator[ClusterClient]:
    endpoint = endpoint_of(dir)
    key = endpoint.token.encode()
    client = ClusterClient(
        LeaderLink(endpoint.addresses, key, keeps_to_cluster=keeps_to_cluster), ConnectionPool(key)
    )
    try:
        yield client
    finally:
        client.leader.close()
        client.nodes.close()


def ask(dir: Path | None, request: Request[R], timeout_s: float = ASK_TIMEOUT_S, is_slow: bool = False) -> R:
    """For a request that `is_slow`, the timeout is only that of finding a leader."""

    async def once() -> R:
        async with connected(dir) as client:
            return await (client.leader.call if is_slow else client.ask)(request, timeout_s)

    return asyncio.run(once())
