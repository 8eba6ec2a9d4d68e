"""Stores artifacts on nodes, and reads their parts back."""

import asyncio
import contextlib
import math
import zlib
from collections.abc import AsyncGenerator, Callable, Container, Coroutine, Iterator, Sequence
from typing import Any

import xxhash

from drumline.errors import ClusterUnavailableError, DataLostError, Error, OutOfSpaceError
from drumline.protocol.health_messages import DiskError, GetAilments
from drumline.protocol.node_messages import ArtifactPart, CheckArtifact, HoldArtifact, Offer, ReadPart
from drumline.protocol.separation import Separation, separation, to_separate
from drumline.protocol.types import Artifact, Caller, NodeInfo
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.channel import Channel
from drumline.rpc.frames import ConnectionLostError, FencedError
from drumline.rpc.pool import ConnectionPool
from drumline.rpc.retry import every

COPIES = 2
CHUNK_BYTES = 2**20  # Larger buffers come in fresh pages, which cost more than the copying.
READ_SILENCE_S = 3.0
HEDGE_AFTER_S, HEDGE_BYTES_PER_S = 1.5, 50e6
HOLD_LIMIT_S, HOLD_LIMIT_BYTES_PER_S = 60.0, 1e6
MAX_SOURCE_FAILURES = 3
AILMENTS_POLL_S = 0.5
_DAMAGED = "its copy is damaged"


class OutOfReachError(DataLostError):
    """No copy could be read, but a holder that did not answer may have a good one."""


def digest_of(data: bytes | bytearray | memoryview) -> str:
    return xxhash.xxh3_128_hexdigest(data)


def _in_order_of_choice(
    nodes: Sequence[NodeInfo], owner: str, prefer: Sequence[str], busy: Container[str]
) -> list[NodeInfo]:
    """The preferred first. The rest are ordered by a hash, so owners spread out and each keeps its nodes."""
    places = {node_id: place for place, node_id in enumerate(dict.fromkeys(prefer))}
    return sorted(
        nodes,
        key=lambda node: (
            places.get(node.id, len(places)),
            node.id in busy,
            zlib.crc32(f"{owner}{node.id}".encode()),
        ),
    )


async def store_artifact(
    pool: ConnectionPool,
    nodes: Sequence[NodeInfo],
    caller: Caller | None,
    artifact: Artifact,
    parts: list[ArtifactPart],
    prefer: Sequence[str] = (),
    busy: Container[str] = (),
    offer: Offer | None = None,
    first_unsaved: Artifact | None = None,
    on_full: Callable[[str], None] = lambda node: None,
) -> list[str]:
    """Return the ids of two nodes that have fsynced the artifact, or of the only node.

    They are on two hosts and in two zones if `nodes` are, which may take a third if a host is in two zones.
    They are not `busy` if others will do. A node that fails is replaced. If one is silent, another is
    asked too. `on_full` hears of each whose disk is full or sick, and a zone with only those is left out.

    Raises `FencedError`; `DataLostError` if a part's sources cannot be read;
    `OutOfSpaceError`; or `ClusterUnavailableError` if too few nodes answer.
    """
    loop, size = asyncio.get_running_loop(), sum(part.size for part in parts)
    hedge_after_s = HEDGE_AFTER_S + size / HEDGE_BYTES_PER_S
    deadline = loop.time() + HOLD_LIMIT_S + size / HOLD_LIMIT_BYTES_PER_S
    request = HoldArtifact(caller, artifact, parts, offer, first_unsaved)
    goal, with_room = separation(nodes), set(nodes)
    untried = _in_order_of_choice(nodes, artifact.owner, prefer, busy)
    asked: dict[asyncio.Task[None], NodeInfo] = {}
    overdue: set[NodeInfo] = set()
    watched: dict[asyncio.Task[None], NodeInfo] = {}
    holders: list[NodeInfo] = []
    failures: list[Error] = []
    unsent = math.inf

    def leave_out(node: NodeInfo) -> None:
        if node in with_room:
            on_full(node.id)
            with_room.remove(node)

    with BackgroundTasks() as tasks:
        while not holders or separation(holders) != goal:
            for node in to_separate([*holders, *(set(asked.values()) - overdue)], untried):
                untried.remove(node)
                asked[tasks.spawn(pool.call(node.address, request), is_awaited=True)] = node
            unreadable = sum(isinstance(failure, DataLostError) for failure in failures)
            if not asked or loop.time() >= deadline or unreadable >= MAX_SOURCE_FAILURES:
                raise _first_cause(failures, goal)
            timeout_s = min(hedge_after_s, deadline - loop.time())
            done, _ = await asyncio.wait(
                [*asked, *watched], timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
            )
            before, unsent = unsent, sum(pool.unsent_bytes(node.address) for node in asked.values())
            if not done and 0 < unsent < before:  # The link is slow, and more requests would only share it.
                deadline += timeout_s
            elif not done:
                for node in set(asked.values()) - overdue if goal.zones > 1 else ():
                    watched[tasks.spawn(_until_disk_is_sick(pool, node))] = node
                overdue.update(asked.values())
                hedge_after_s *= 2  # If every disk is slow, more requests only slow them further.
            for task in done:
                if task in watched:
                    leave_out(watched.pop(task))  # Its copy still counts, if it comes.
                    continue
                node = asked.pop(task)
                try:
                    task.result()
                    holders.append(node)
                except FencedError:
                    raise
                except Error as error:
                    failures.append(error)
                    if isinstance(error, OutOfSpaceError | DiskError):
                        leave_out(node)
            if len(with_room) < len(nodes):
                goal = goal._replace(zones=separation({*with_room, *holders}).zones)
    return [node.id for node in to_separate([], holders)]


async def _until_disk_is_sick(pool: ConnectionPool, node: NodeInfo) -> None:
    async for _ in every(AILMENTS_POLL_S):
        with contextlib.suppress(Error):
            if (await pool.call(node.address, GetAilments())).disk:
                return


async def store_volumes(
    store: Callable[[Artifact, list[ArtifactPart], Sequence[str]], Coroutine[Any, Any, list[str]]],
    nodes: Sequence[NodeInfo],
    artifact: Artifact,
    parts: list[ArtifactPart],
    prefer: Sequence[Sequence[str]] = (),
    busy: Container[str] = (),
) -> list[list[str]]:
    """Return the holders of the artifact, and of each of its volumes. `store` is a `store_artifact`."""
    shares: list[list[ArtifactPart]] = [[]]
    for volume in (all_of_them := artifact.with_volumes())[1:]:
        shares.append([ArtifactPart(volume.root, len(artifact.root), inline=artifact.root.encode())])
    for part in parts:
        shares[artifact.home_of(part.digest)].append(part)
    preferred = [list(prefer[at]) if at < len(prefer) else [] for at in range(len(shares))]
    order = [node.id for node in _in_order_of_choice(nodes, artifact.owner, (), busy)]
    for number, own in enumerate(preferred[1:]):  # Each volume begins at a pair of its own.
        own += order[COPIES * number :]
    with BackgroundTasks() as tasks:
        stores = [tasks.spawn(each, is_awaited=True) for each in map(store, all_of_them, shares, preferred)]
        return await asyncio.gather(*stores)


def _first_cause(failures: list[Error], goal: Separation) -> Error:
    for failure in failures:
        if isinstance(failure, OutOfSpaceError | DataLostError):
            return failure
    cause = failures[0] if failures else "too few answered"
    where = "in 2 zones" if goal.zones > 1 else f"on {goal.nodes or COPIES} nodes"
    return ClusterUnavailableError(f"could not store copies {where}: {cause}")


async def stream_part(
    pool: ConnectionPool,
    holder: NodeInfo,
    artifact: Artifact,
    digest: str,
    silence_s: float,
    keeps: bool = False,
) -> AsyncGenerator[bytes, None]:
    """Yield a part's bytes from one holder. After the last, raises `DataLostError` if they were wrong."""
    offset, chunk, hasher = 0, None, xxhash.xxh3_128()
    while chunk is None or len(chunk) == CHUNK_BYTES:
        request = ReadPart(artifact, digest, offset, CHUNK_BYTES, keeps)
        chunk = await pool.ask(holder.address, request, silence_s)
        offset += len(chunk)
        hasher.update(chunk)
        yield chunk
    if hasher.hexdigest() != digest:
        with contextlib.suppress(Error):
            await pool.ask(holder.address, CheckArtifact(artifact), silence_s)
        raise DataLostError(_DAMAGED)


def _attempts(holders: Sequence[NodeInfo]) -> list[tuple[NodeInfo, float]]:
    """Pass over a silent holder quickly, but before giving up allow for a slow disk."""
    return [(holder, silence_s) for silence_s in (READ_SILENCE_S, 5 * READ_SILENCE_S) for holder in holders]


def _no_copy(artifact: Artifact, problems: dict[str, Error]) -> DataLostError:
    why = "; ".join(f"{node}: {problem}" for node, problem in problems.items()) or "no holder is alive"
    is_silent = any(isinstance(problem, ConnectionLostError) for problem in problems.values())
    kind = OutOfReachError if is_silent else DataLostError
    return kind(f"no copy of {artifact.owner} at step {artifact.step} can be read ({why})")


@contextlib.contextmanager
def _trying(holder: NodeInfo, holders: list[NodeInfo], problems: dict[str, Error]) -> Iterator[None]:
    try:
        yield
    except Error as error:
        problems[holder.id] = error
        holders.sort(key=lambda each: each == holder)


async def read_part(pool: ConnectionPool, holders: list[NodeInfo], artifact: Artifact, digest: str) -> bytes:
    """Return the part from the first holder whose bytes match the digest, or raise `DataLostError`.

    A holder that fails goes to the end of `holders`, so a silent one is not waited for again at each part.
    """
    problems: dict[str, Error] = {}
    for holder, silence_s in _attempts(holders):
        with _trying(holder, holders, problems):
            chunks = stream_part(pool, holder, artifact, digest, silence_s, keeps=True)
            return b"".join([chunk async for chunk in chunks])
    raise _no_copy(artifact, problems)


def read_part_blocking(key: bytes, holders: list[NodeInfo], artifact: Artifact, digest: str) -> bytes:
    """`read_part` for a process that keeps no event loop."""
    problems: dict[str, Error] = {}
    for holder, silence_s in _attempts(holders):
        with _trying(holder, holders, problems):
            with contextlib.closing(Channel.open(holder.address, key, silence_s)) as channel:
                channel.sock.settimeout(silence_s)
                chunks: list[bytes] = []
                while not chunks or len(chunks[-1]) == CHUNK_BYTES:
                    chunks.append(
                        channel.call(ReadPart(artifact, digest, len(chunks) * CHUNK_BYTES, CHUNK_BYTES))
                    )
                if digest_of(data := b"".join(chunks)) == digest:
                    return data
                with contextlib.suppress(Error):
                    channel.call(CheckArtifact(artifact))
            raise DataLostError(_DAMAGED)
    raise _no_copy(artifact, problems)
