"""Where a copy that the leader has ordered gets its parts from, and how far it has come."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import aclosing
from functools import partial
from typing import TypeVar

from drumline.errors import DataLostError, Error
from drumline.protocol.node_messages import ArtifactPart, ListParts
from drumline.protocol.types import Artifact, NodeInfo
from drumline.rpc.frames import ConnectionLostError
from drumline.rpc.pool import ConnectionPool
from drumline.storage.artifact_client import stream_part

T = TypeVar("T")

COPY_SILENCE_S = 10.0


class Repair:
    """A holder that fails goes last, so that a silent one is not waited for again at each part."""

    def __init__(self, pool: ConnectionPool, artifact: Artifact) -> None:
        self._pool, self.artifact = pool, artifact
        self.holders: list[NodeInfo] = []
        self.copied_bytes = 0
        self._waits: dict[asyncio.Timeout, NodeInfo] = {}

    def read_from(self, holders: list[NodeInfo]) -> None:
        """Any other holder is left at once."""
        self.holders = list(holders)
        for wait, holder in self._waits.items():
            if holder not in holders and not wait.expired():
                wait.reschedule(0)

    async def list_parts(self) -> list[ArtifactPart]:
        problem = f"no holder of {self.artifact.owner} at step {self.artifact.step} is alive"
        for holder in self._each_holder():
            try:
                listing = self._pool.ask(holder.address, ListParts(self.artifact), COPY_SILENCE_S)
                return await self._unless_left(holder, listing)
            except Error as error:
                problem = str(error)
        raise DataLostError(problem)

    def sources(self, digest: str) -> Iterator[Callable[[], AsyncIterator[bytes]]]:
        return (partial(self._stream, holder, digest) for holder in self._each_holder())

    def _each_holder(self) -> Iterator[NodeInfo]:
        """Whoever asks for the next says that the last has failed."""
        tried: list[NodeInfo] = []
        while holder := next((each for each in self.holders if each not in tried), None):
            yield holder
            tried.append(holder)
            self.holders.sort(key=holder.__eq__)

    async def _stream(self, holder: NodeInfo, digest: str) -> AsyncIterator[bytes]:
        async with aclosing(stream_part(self._pool, holder, self.artifact, digest, COPY_SILENCE_S)) as chunks:
            while (chunk := await self._unless_left(holder, anext(chunks, None))) is not None:
                self.copied_bytes += len(chunk)
                yield chunk

    async def _unless_left(self, holder: NodeInfo, answer: Awaitable[T]) -> T:
        try:
            async with asyncio.timeout(None if holder in self.holders else 0) as wait:
                self._waits[wait] = holder
                try:
                    return await answer
                finally:
                    del self._waits[wait]
        except TimeoutError:
            raise ConnectionLostError(f"holder {holder.id} has been lost") from None
