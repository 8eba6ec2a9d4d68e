"""Reading a saved checkpoint from its holders."""

import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import AbstractContextManager
from dataclasses import dataclass
from functools import cached_property
from typing import TypeVar

from msgspec.structs import replace

from drumline.errors import DataLostError
from drumline.protocol.control_messages import NODE_RETURN_S, ListNodes, SavedCheckpoint
from drumline.rpc.retry import attempts_async
from drumline.runtime.session.session import Session
from drumline.storage.artifact_client import OutOfReachError, read_part
from drumline.training.checkpoints.format import (
    Manifest,
    Packed,
    Position,
    RankState,
    TablesByMoment,
    TableState,
    decode_manifest,
    digests_in,
)
from drumline.training.messages import InitialState, Resumption
from drumline.training.tables.layout import Layout

T = TypeVar("T")

READ_TIMEOUT_S = 30.0  # Unless a node that may have a copy is away or out of reach.
RETRY_INTERVAL_S = 0.25


@dataclass(frozen=True)
class CheckpointReader:
    """Its reads raise `DataLostError` if no holder has a good copy."""

    session: Session
    saved: SavedCheckpoint
    manifest: Manifest

    async def read(self, objects: Iterable[Packed]) -> dict[str, bytes]:
        digests = {digest for packed in objects for digest in packed.digests()}
        return {digest: await self.blob(digest) for digest in digests}

    async def records(self) -> dict[str, bytes]:
        records = self.manifest.records
        return {name: b"".join([await self.blob(digest) for digest in records[name]]) for name in records}

    async def verify(self) -> None:
        for digest in self.manifest.parts:
            await self.blob(digest)

    async def initial_state(self) -> InitialState:
        state = (ranks := self.manifest.ranks)[0]
        named = state.tracked.keys() & (state.tracked if state.per_rank is None else state.per_rank)
        apart = [
            name for name in named if any(each.tracked.get(name) != state.tracked[name] for each in ranks)
        ]
        own = [{name: each.tracked.get(name, state.tracked[name]) for name in apart} for each in ranks]
        shared = *state.tracked.values(), state.anchors, *filter(None, [state.set_up])
        blobs = await self.read([*shared, *(packed for each in own for packed in each.values())])
        initial = InitialState(
            self.saved.artifact.owner, state.tracked, state.anchors, blobs, state.set_up, state.codes
        )
        initial = replace(initial, lacks_constants=self.manifest.version < 6)
        return replace(
            initial, own=own, per_rank=state.per_rank or [], workers=len(ranks), tables=self.tables
        )

    @property
    def tables(self) -> dict[str, TableState]:
        return whole_tables(self.manifest.ranks).get("now", {})

    def position_for(self, workers: int) -> Position:
        """Where a gang of this size goes on."""
        position, ranks = self._start
        return (
            position if workers == len(ranks) else position.resized(len(ranks), sum(_rows(position, ranks)))
        )

    @cached_property
    def note_on_left_epoch(self) -> str | None:
        """What to tell the user, if the run had left an epoch that cannot be taken up exactly."""
        found = [rank.left_epoch for rank in self.manifest.ranks]
        if len({left and left.position for left in found}) < 2:
            return None
        why = "the ranks left it in different ways"
        if (position := self._start[0]).batch is None:
            return f"passes over any rows that epoch {position.epoch - 1} had left, because {why}"
        return (
            f"takes up epoch {position.epoch} at batch {position.batch}, with the state that its loop ended "
            f"with, so the epoch's own counts begin again, because {why}"
        )

    def resumption(self, rank: int, workers: int) -> Resumption:
        (position, ranks), inline = self._start, self.manifest.inline
        rows = _rows(position, ranks)
        if workers == len(ranks):
            share = Resumption(self.saved, position, ranks[rank], {}, rows[rank], sum(rows))
        else:
            other = ranks[-1] if rank == workers - 1 and len(ranks) > 1 else None
            share = Resumption(self.saved, self.position_for(workers), ranks[0], {}, 0, 0, True, other)
        tables = {
            moment: {
                name: each.within(Layout(each.rows).owned_by(rank, workers)) for name, each in named.items()
            }
            for moment, named in self._start_tables.items()
        }
        digests = share.digests() | digests_in(tables)
        return replace(
            share, inline={each: inline[each] for each in digests if each in inline}, tables=tables
        )

    @cached_property
    def _start_tables(self) -> TablesByMoment:
        return whole_tables(self._start[1])

    @cached_property
    def _start(self) -> tuple[Position, list[RankState]]:
        ranks = self.manifest.ranks
        found = [left for rank in ranks if (left := rank.left_epoch)]
        states = [left.state for left in found if left.state]
        if len(states) < len(ranks) or len({left.position for left in found}) != 1:
            return self.manifest.position, ranks
        return found[0].position, states

    async def blob(self, digest: str) -> bytes:
        if digest in self.manifest.inline:
            return self.manifest.inline[digest]
        return await read_part(self.session.pool, *self.saved.source_of(digest), digest)


def whole_tables(ranks: list[RankState]) -> TablesByMoment:
    return {
        moment: {
            name: first
            if first.blobs is None
            else replace(
                first, blobs=[each for rank in ranks for each in rank.tables[moment][name].blobs or ()]
            )
            for name, first in named.items()
        }
        for moment, named in ranks[0].tables.items()
    }


def _rows(position: Position, ranks: list[RankState]) -> list[int]:
    in_full_batches = (position.batch or 0) * (position.batch_size or 0)
    return [in_full_batches if rank.rows is None else rank.rows for rank in ranks]


async def open_checkpoint(session: Session, saved: SavedCheckpoint) -> CheckpointReader:
    if not saved.holders:
        raise DataLostError("no live node holds it")
    root = await read_part(session.pool, saved.holders, saved.artifact, saved.artifact.root)
    return CheckpointReader(session, saved, decode_manifest(root))


async def _is_a_node_away(session: Session) -> bool:
    call = session.leader.call
    return len(await call(ListNodes(with_absent=True))) > len(await call(ListNodes()))


async def read_with_retries(
    session: Session,
    find: Callable[[], Awaitable[SavedCheckpoint]],
    read: Callable[[CheckpointReader], Awaitable[T]],
) -> T:
    """Read the checkpoint that `find` names, waiting a while for a holder to return."""
    saved: SavedCheckpoint

    def waiting() -> AbstractContextManager[None]:
        return session.waiting_for(f"a copy of the checkpoint of step {saved.artifact.step}", "checkpoints")

    began, is_away = None, True  # The first try may have waited for a leader.
    async for _ in attempts_async(NODE_RETURN_S, RETRY_INTERVAL_S, waiting):
        saved = await find()
        try:
            return await read(await open_checkpoint(session, saved))
        except DataLostError as error:
            problem = error
        began = began or time.monotonic()
        if (waited_s := time.monotonic() - began) > READ_TIMEOUT_S:
            was_away, is_away = (
                is_away,
                isinstance(problem, OutOfReachError) or await _is_a_node_away(session),
            )
            if not (was_away or is_away):  # One that has just returned gets a try.
                break
    raise DataLostError(
        f"no copy of the newest saved checkpoint (step {saved.artifact.step} of run "
        f"{saved.artifact.owner}) could be read in {waited_s:.0f} s: {problem}. It can be "
        "resumed once a node that holds it is back. If the cluster has a backup, "
        f"`drumline checkpoints restore {saved.artifact.owner}` goes back to the older checkpoint there"
    )
