"""Reads one version of kept rows from the nodes that hold it."""

import asyncio
import contextlib
import random
from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import Self

import polars as pl

from drumline.data.kept.format import Contents, decode_block, decode_contents
from drumline.data.operators import codec
from drumline.data.planner import sizes
from drumline.data.seen import Seen
from drumline.data.sources.source import PLAIN_SCAN, ScanOptions, Split, Tally, narrow
from drumline.errors import DataLostError, ResumeError
from drumline.protocol.control_messages import NODE_RETURN_S, SavedCheckpoint
from drumline.protocol.kept_messages import LocateKept
from drumline.protocol.leader_link import LeaderLink
from drumline.protocol.types import Artifact, NodeInfo
from drumline.rpc.retry import attempts
from drumline.runtime.context import current_worker, in_worker
from drumline.runtime.replay import effects
from drumline.runtime.session.connecting import current_session
from drumline.storage.artifact_client import read_part_blocking

RETRY_S = 0.5

_holders: dict[Artifact, list[NodeInfo]] = {}  # As this process last knew them, with those that failed last.


def seen_of(name: str) -> Seen:
    return Seen("kept", name)


class KeptSource:
    """It pickles small, since it has neither the list of blocks nor their places."""

    fixed_blocks = False
    is_columnar = False

    def __init__(self, name: str, artifact: Artifact) -> None:
        contents = _contents_of(name, artifact)
        self.name, self.artifact, self.notes = name, artifact, contents.notes
        self.schema = codec.codec_of(contents.schemas[0]).schema
        self.label = self.identity = f"kept({name})"
        self._schemas, self._digest = contents.schemas, contents.digest

    def for_executors(self) -> Self:
        return self

    def pin(self) -> bytes:
        return f"kept 1 {self._digest}".encode()

    def note_query(self, filters: object) -> None:
        seen_of(self.name).read(self.artifact.owner)

    def splits(self, pinned: bytes, target_bytes: int) -> list[Split]:
        if pinned != self.pin():
            raise ResumeError(f"{self.label} has other rows than it had when the run began.")
        holders = _locate(self.name, self.artifact).volumes
        blocks = _contents_of(self.name, self.artifact).blocks
        runs = sizes.runs([each.raw_bytes for each in blocks], target_bytes)
        return [
            Split(sum(each.raw_bytes for each in run), [(each, holders[each.volume]) for each in run])
            for run in [blocks[each.start : each.stop] for each in runs] or [[]]
        ]

    def read(
        self,
        splits: Sequence[Split],
        columns: Sequence[str] | None,
        predicate: pl.Expr | None,
        tally: Tally,
        options: ScanOptions = PLAIN_SCAN,
    ) -> Iterator[pl.DataFrame]:
        if not (places := [place for split in splits for place in split.place]):
            yield narrow(pl.DataFrame(schema=self.schema), columns, predicate)
        for block, holders in places:
            data = _fetch(self.name, self.artifact.volume(block.volume), block.digest, holders)
            yield narrow(decode_block(data, block, self._schemas), columns, predicate)


@lru_cache(maxsize=256)
def _contents_of(name: str, artifact: Artifact) -> Contents:
    return decode_contents(_fetch(name, artifact, artifact.root, _locate(name, artifact).holders))


def _fetch(name: str, artifact: Artifact, digest: str, holders: list[NodeInfo]) -> bytes:
    """A checked part. If its holders fail, it asks for others, and waits for nodes that may return."""
    key, problem = current_worker().key if in_worker() else current_session().key, ""
    _holders.setdefault(artifact, _nearest_first(holders))
    for _ in attempts(NODE_RETURN_S, RETRY_S):
        try:
            return read_part_blocking(key, _holders[artifact], artifact, digest)
        except DataLostError as error:
            problem = str(error)
        _holders[artifact] = _nearest_first(_locate(name, artifact).holders)
    raise _lost(name, problem)


def _nearest_first(holders: list[NodeInfo]) -> list[NodeInfo]:
    """The others are in any order, so that readers spread out."""
    here = current_worker().node.id if in_worker() else ""
    return sorted(holders, key=lambda node: (node.id != here, random.SystemRandom().random()))


def _locate(name: str, artifact: Artifact) -> SavedCheckpoint:
    async def ask() -> SavedCheckpoint:
        worker = current_worker()
        with contextlib.closing(LeaderLink(worker.controllers, worker.key)) as leader:
            return await leader.call(LocateKept(worker.caller, artifact))

    try:
        if effects.is_executor:  # It has no session.
            return asyncio.run(ask())
        session = current_session()
        return session.run(session.leader.call(LocateKept(session.caller, artifact)))
    except DataLostError as error:
        raise _lost(name, error) from None


def _lost(name: str, why: object) -> DataLostError:
    return DataLostError(
        f'the kept rows {name!r} are lost: {why}. Keep them again, with exists="replace" or by --redo'
    )
