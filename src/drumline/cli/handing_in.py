"""Gives a submitted program to the cluster, and waits for nodes if it has too few to keep one."""

import asyncio
import contextlib
import time

from msgspec.structs import replace

from drumline.cli.common import ClusterClient
from drumline.cli.output import note
from drumline.errors import ClusterUnavailableError
from drumline.protocol.control_messages import (
    NODE_RETURN_S,
    EarlierKeyWaitsError,
    KeepPlace,
    ListNodes,
    Submit,
    TooFewHoldersError,
)
from drumline.protocol.growth import wanting_slots
from drumline.protocol.leader_link import LEADER_TIMEOUT_S
from drumline.protocol.node_messages import ArtifactPart
from drumline.protocol.status_messages import WANT_REPEAT_S
from drumline.protocol.types import NodeInfo
from drumline.storage.artifact_client import store_artifact


class NoNodesError(ClusterUnavailableError):
    """The wait for nodes has ended, and no job was begun."""


async def hand_in(
    client: ClusterClient, request: Submit, parts: list[ArtifactPart], given_up: asyncio.Event
) -> str:
    """Returns the job's id. Its timeout includes the wait."""
    began_at, patience_s = time.monotonic(), request.timeout_s or NODE_RETURN_S
    tried: list[NodeInfo] = []
    lack, told = "no node is alive to run the program", None
    with wanting_slots(client.leader) as want:
        while True:
            nodes = await client.ask(ListNodes(), LEADER_TIMEOUT_S)
            left_s = began_at + patience_s - time.monotonic()
            if nodes and nodes != tried:
                try:
                    return await _store(
                        client, nodes, replace(request, timeout_s=request.timeout_s and left_s), parts
                    )
                except TooFewHoldersError as error:
                    lack, tried = str(error), nodes
                    continue
                except EarlierKeyWaitsError as error:
                    lack = str(error)
            if request.program.series:
                with contextlib.suppress(ClusterUnavailableError):  # The next round tries again.
                    await client.ask(KeepPlace(request))
            if left_s <= 0 or given_up.is_set():
                raise NoNodesError(f"{lack}, after {patience_s:g} s of waiting for nodes")
            if lack != told:
                note(f"drumline: waiting for nodes, since {(told := lack)}")
            want(sum(node.slots for node in nodes) + 1)
            await asyncio.sleep(min(left_s, WANT_REPEAT_S))


async def _store(
    client: ClusterClient, nodes: list[NodeInfo], request: Submit, parts: list[ArtifactPart]
) -> str:
    """Store the program on two nodes, and name them to the controller."""
    full: list[str] = []
    artifact = request.program.artifact
    holders = await store_artifact(client.nodes, nodes, None, artifact, parts, on_full=full.append)
    return await client.ask(replace(request, holders=holders, full=full), LEADER_TIMEOUT_S)
