"""A term in etcd. One key, the head, names the leader, and every write replaces it if it is unchanged."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Mapping
from typing import TypeVar

import msgspec
from msgspec import Struct

from drumline.control.records.etcd.client import CALL_TIMEOUT_S, EtcdClient, EtcdError, KeyValue
from drumline.control.records.interface import RecordsError, TermLostError, check_size
from drumline.rpc.background import BackgroundTasks

T = TypeVar("T")

FORMAT_VERSION = 1
HEAD_KEY, RECORD_PREFIX = "drumline/head", "drumline/records/"
QUORUM_TIMEOUT_S = 5.0  # Without a quorum, before a leader steps down. Outlasts an election in etcd.
RETRY_INTERVAL_S = 0.1


class Head(Struct, frozen=True):
    version: int = FORMAT_VERSION
    leader: str | None = None
    term: int = 0
    writes: int = 0  # In this term, so that a write can be recognised after its answer was lost.

    @staticmethod
    def of(entry: KeyValue) -> "Head":
        if not entry.revision:
            return Head()
        if (version := msgspec.json.decode(entry.value)["version"]) != FORMAT_VERSION:
            raise RecordsError(f"the records have format {version}, and this Drumline reads {FORMAT_VERSION}")
        return msgspec.json.decode(entry.value, type=Head)


async def begin_term(
    client: EtcdClient, leader: str, seen: KeyValue, restarts: frozenset[str]
) -> "EtcdTerm | None":
    """Take over, unless the records have changed since `seen`."""
    head = Head(leader=leader, term=Head.of(seen).term + 1)
    changes = {HEAD_KEY: msgspec.json.encode(head)}
    try:
        now = await client.change_if(HEAD_KEY, seen.revision, changes, CALL_TIMEOUT_S)
    except EtcdError:
        return None
    return EtcdTerm(client, head, now.revision, restarts) if Head.of(now) == head else None


class EtcdTerm:
    def __init__(self, client: EtcdClient, head: Head, revision: int, restarts: frozenset[str]) -> None:
        self.number, self.revision, self.restarts = head.term, revision, restarts
        self.lost = asyncio.Event()
        self._client, self._head = client, head
        self._turn = asyncio.Lock()
        self._writes = BackgroundTasks()  # Each outlives a caller that gives up, and ends with the term.

    def is_superseded_by(self, seen: KeyValue) -> bool:
        return seen.revision > self.revision and msgspec.json.decode(seen.value).get("term") != self.number

    async def load(self) -> dict[str, bytes]:
        async def read() -> dict[str, bytes] | None:
            records = await self._client.scan(RECORD_PREFIX)
            # Every write moves the head, so if it has not moved these are this term's records.
            return records if (await self._client.get(HEAD_KEY)).revision == self.revision else None

        async with self._turn:
            return await self._until_answered(read)

    async def write(self, changes: Mapping[str, bytes | None]) -> int:
        check_size(changes)
        writing = self._write({RECORD_PREFIX + key: value for key, value in changes.items()})
        return await asyncio.shield(self._writes.spawn(writing, is_awaited=True))

    async def _write(self, changes: dict[str, bytes | None]) -> int:
        async with self._turn:
            head = msgspec.structs.replace(self._head, writes=self._head.writes + 1)
            changes[HEAD_KEY] = msgspec.json.encode(head)

            # Safe to repeat: only one attempt can find the old head, and the others find its result.
            async def attempt() -> int | None:
                now = await self._client.change_if(HEAD_KEY, self.revision, changes)
                return now.revision if now.value == changes[HEAD_KEY] else None

            self.revision, self._head = await self._until_answered(attempt), head
            return self.revision

    async def _until_answered(self, attempt: Callable[[], Awaitable[T | None]]) -> T:
        """Repeat an attempt until etcd answers. It returns None if the term has been superseded.

        Hanging up does not withdraw a proposal, so a slow attempt is never abandoned. But one that went to
        a dead Raft leader gets no answer for 7 s, so more are sent beside it, at growing intervals.
        """
        deadline, wait_s = time.monotonic() + QUORUM_TIMEOUT_S, CALL_TIMEOUT_S
        reason = "it was superseded, or had no quorum"
        attempts: set[asyncio.Task[T | EtcdError | None]] = set()
        with BackgroundTasks() as tasks:
            ending = tasks.spawn(self.lost.wait())
            while not self.lost.is_set():
                if not attempts or time.monotonic() < deadline:
                    attempts.add(tasks.spawn(_outcome_of(attempt), is_awaited=True))
                await asyncio.wait([*attempts, ending], timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
                if not (answered := next((each for each in attempts if each.done()), None)):
                    wait_s *= 2
                    continue
                attempts.remove(answered)
                if (outcome := answered.result()) is None:
                    self.lost.set()
                elif not isinstance(outcome, EtcdError):
                    return outcome
                elif attempts or time.monotonic() < deadline:
                    await asyncio.sleep(RETRY_INTERVAL_S)
                else:
                    reason = str(outcome)
                    self.lost.set()
        raise TermLostError(f"term {self.number} is over: {reason}")


async def _outcome_of(attempt: Callable[[], Awaitable[T]]) -> T | EtcdError:
    try:
        return await attempt()
    except EtcdError as error:
        return error
