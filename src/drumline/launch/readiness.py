"""Waiting for started processes to serve, and saying why if they do not."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from drumline.launch.discovery import Endpoint
from drumline.launch.failures import LaunchError
from drumline.launch.folder import ClusterFolder
from drumline.launch.processes import Daemon
from drumline.protocol.control_messages import RemoveNode
from drumline.protocol.leader_link import LeaderLink
from drumline.protocol.status_messages import GetStatus, Status

READY_TIMEOUT_S = 60.0  # Since the last process became ready, so that it suits any number of them.
POLL_INTERVAL_S = 0.02
ANSWER_TIMEOUT_S = 0.5
LOG_TAIL_LINES = 8


def wait_until_ready(
    folder: ClusterFolder, endpoint: Endpoint, daemons: dict[str, Daemon], retired: Sequence[str]
) -> None:
    """Return once the leader knows every daemon that is not paused, and has forgotten the retired nodes."""
    abandoned = Event()
    # On its own thread, since the caller's may be running an event loop, as a notebook's does.
    with ThreadPoolExecutor(1) as thread:
        try:
            thread.submit(asyncio.run, _watch(folder, endpoint, daemons, retired, abandoned)).result()
        finally:
            abandoned.set()


async def _watch(
    folder: ClusterFolder,
    endpoint: Endpoint,
    daemons: dict[str, Daemon],
    retired: Sequence[str],
    abandoned: Event,
) -> None:
    awaited = {id: daemon for id, daemon in daemons.items() if not daemon.paused}
    link = LeaderLink(endpoint.addresses, endpoint.token.encode())
    asking = asyncio.create_task(link.call(GetStatus(), None))
    deadline = time.monotonic() + READY_TIMEOUT_S
    try:
        while awaited and not abandoned.is_set():
            await asyncio.wait([asking], timeout=ANSWER_TIMEOUT_S)
            if asking.done():
                for id in _serving(asking.result(), awaited):
                    del awaited[id]
                    deadline = time.monotonic() + READY_TIMEOUT_S
                if not awaited:
                    break
                await asyncio.sleep(POLL_INTERVAL_S * (1 + len(daemons) / 50))
                asking = asyncio.create_task(link.call(GetStatus(), None))
            for id, daemon in awaited.items():
                if not daemon.running:
                    raise LaunchError(f"{id} ended as it started. {_log_tail(folder, id)}")
            if time.monotonic() > deadline:
                raise LaunchError(_why_late(folder, sorted(awaited), daemons))
        for node in retired:
            await link.call(RemoveNode(node), READY_TIMEOUT_S)
    finally:
        asking.cancel()
        link.close()
        with contextlib.suppress(asyncio.CancelledError, Exception):
            await asking


def _serving(status: Status, awaited: dict[str, Daemon]) -> list[str]:
    pids = {node.id: node.pid for node in status.nodes if node.state == "alive"}
    pids |= {controller.id: controller.pid for controller in status.controllers}
    return [id for id, daemon in awaited.items() if pids.get(id) == daemon.pid]


def _why_late(folder: ClusterFolder, late: list[str], daemons: dict[str, Daemon]) -> str:
    paused = [id for id, daemon in daemons.items() if daemon.paused]
    names = ", ".join(late[:5]) + (f" and {len(late) - 5} more" if len(late) > 5 else "")
    note = f" Paused: {', '.join(paused)}." if paused else ""
    return f"not ready after {READY_TIMEOUT_S:.0f} s: {names}.{note} {_log_tail(folder, late[0])}"


def _log_tail(folder: ClusterFolder, id: str) -> str:
    lines = folder.log_file(id).read_text(errors="replace").splitlines()[-LOG_TAIL_LINES:]
    return "\n  ".join([f"The end of {folder.log_file(id)}:", *lines])
