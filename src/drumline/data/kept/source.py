"""Reads a kept dataset from the nodes that hold it."""

import asyncio
import contextlib
import copy
import os
from collections.abc import Callable, Iterator, Sequence
from typing import Self

import polars as pl

from drumline.data.io.source import PLAIN_SCAN, ScanOptions, Split, Tally, narrow
from drumline.data.kept.format import Contents, decode_block
from drumline.data.operators import codec
from drumline.data.planner import sizes
from drumline.errors import DataLostError, ResumeError
from drumline.protocol.control_messages import NODE_RETURN_S
from drumline.protocol.kept_messages import LocateKept
from drumline.protocol.leader_link import LeaderLink
from drumline.protocol.types import Artifact, NodeInfo
from drumline.rpc.retry import attempts
from drumline.runtime.context import current_worker
from drumline.storage.artifact_client import read_part_blocking

RETRY_S = 0.5

# Where this process last knew each root and volume to be. A source lacks this, so that its digest is stable.
known_holders: dict[Artifact, list[NodeInfo]] = {}


class KeptSource:
    fixed_blocks = False
    is_columnar = False

    def __init__(self, name: str, artifact: Artifact, contents: Contents) -> None:
        self.schema = codec.codec_of(contents.schemas[0]).schema
        self.label = self.identity = f"kept({name})"
        self.notes = contents.notes
        self._name, self._artifact = name, artifact
        self._schemas, self._blocks = contents.schemas, contents.blocks

    def for_executors(self) -> Self:
        reader = copy.copy(self)
        del reader._blocks
        return reader

    def pin(self) -> bytes:
        return f"kept 1 {self._artifact.root}".encode()

    def splits(self, pinned: bytes, target_bytes: int) -> list[Split]:
        if pinned != self.pin():
            raise ResumeError(f"{self.label} was deleted and kept again since the run began.")
        holders = [known_holders.get(volume, []) for volume in self._artifact.with_volumes()[1:]]
        runs = sizes.runs([block.raw_bytes for block in self._blocks], target_bytes)
        return [
            Split(sum(each.raw_bytes for each in blocks), [(each, holders[each.volume]) for each in blocks])
            for blocks in [self._blocks[run.start : run.stop] for run in runs] or [[]]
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
            volume, first = self._artifact.volume(block.volume), os.getpid() % max(len(holders), 1)
            known_holders.setdefault(volume, holders[first:] + holders[:first])  # Readers spread out.
            data = fetch(self._name, current_worker().key, volume, block.digest, _locate)
            yield narrow(decode_block(data, block, self._schemas), columns, predicate)


def fetch(
    name: str, key: bytes, artifact: Artifact, digest: str, locate: Callable[[LocateKept], list[NodeInfo]]
) -> bytes:
    """A checked part. If its known holders fail, asks for others, and waits for nodes that may return."""
    problem: DataLostError
    for _ in attempts(NODE_RETURN_S, RETRY_S):
        try:
            return read_part_blocking(key, known_holders[artifact], artifact, digest)
        except DataLostError as error:
            problem = error
        try:
            known_holders[artifact] = locate(LocateKept(artifact))
        except DataLostError as error:
            problem = error
            break
    raise DataLostError(
        f"rows of the kept dataset {name!r} are lost: {problem}. "
        "Remove it with `drumline datasets delete`, and keep it again."
    )


def _locate(request: LocateKept) -> list[NodeInfo]:
    async def ask() -> list[NodeInfo]:
        with contextlib.closing(LeaderLink(current_worker().controllers, current_worker().key)) as leader:
            return await leader.call(request)

    return asyncio.run(ask())
