"""A term in etcd. One key, the head, names the leader, and every write replaces it if it is unchanged."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Mapping
from typing import Any, TypeVar

import msgspec
import xxhash
from msgspec import Struct
from msgspec.structs import replace

from drumline.control.machine import schema
from drumline.control.records.digests import DamagedError, Digests
from drumline.control.records.etcd.client import CALL_TIMEOUT_S, EtcdClient, EtcdError, KeyValue
from drumline.control.records.etcd.rejoin import History
from drumline.control.records.interface import RecordsError, TermLostError, check_size
from drumline.rpc.background import BackgroundTasks

T = TypeVar("T")

FORMAT_VERSION = 1
PREFIX = "drumline/"
HEAD_KEY, RECORD_PREFIX = f"{PREFIX}head", f"{PREFIX}records/"
QUORUM_TIMEOUT_S = 5.0  # Without a quorum, before a leader steps down. Outlasts an election in etcd.
RETRY_INTERVAL_S = 0.1
_BULKY = f"{schema.CallRecord.folder}/"


class Head(Struct, frozen=True):
    version: int = FORMAT_VERSION
    leader: str | None = None
    term: int = 0
    writes: int = 0  # In this term, so that a write can be recognised after its answer was lost.
    digest: str | None = None  # Of all records. 0.4.0 wrote none.
    history: History = History()
    # Nodes judge the records' age by it. etcd's own count is each member's, and no digest covers it.
    revision: int = 0

    @staticmethod
    def of(value: bytes | None) -> "Head":
        """Raises `DamagedError`. None stands for a key that is absent."""
        if value is None:
            return Head(digest=Digests({}).total)
        try:
            fields = msgspec.json.decode(value, type=dict[str, Any])
            if fields.pop("check", None) not in (None, _check_of(fields)):
                raise DamagedError("the records' head does not match its digest")
            if (version := fields["version"]) != FORMAT_VERSION:
                raise RecordsError(
                    f"the records have format {version}, and this Drumline reads {FORMAT_VERSION}"
                )
            return msgspec.convert(fields, Head)
        except (msgspec.DecodeError, UnicodeDecodeError, KeyError) as error:
            raise DamagedError(f"the records' head is garbled: {error}") from None

    @staticmethod
    def read(entry: KeyValue) -> "Head":
        return Head.of(entry.value if entry.revision else None)

    def encode(self) -> bytes:
        fields = msgspec.to_builtins(self)
        return msgspec.json.encode(fields | {"check": _check_of(fields)})


def _check_of(fields: dict[str, Any]) -> str:
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(fields, order="sorted"))


async def check_records(client: EtcdClient) -> None:
    """Raises `DamagedError` if this member's records are not those that its head describes."""
    found = {PREFIX + key: value for key, value in (await client.scan(PREFIX, f"records/{_BULKY}")).items()}
    records = {key.removeprefix(RECORD_PREFIX): found[key] for key in found if key.startswith(RECORD_PREFIX)}
    Digests(records, Head.of(found.get(HEAD_KEY)).digest)


async def check_not_behind(client: EtcdClient, other: EtcdClient) -> None:
    """Raises `DamagedError` if this member has skipped a write, after which it would take no other."""
    try:
        theirs = Head.read(await other.get(HEAD_KEY))
    except (EtcdError, DamagedError):
        return
    mine = Head.read(await client.get(HEAD_KEY))  # A later read can never be older.
    if (mine.term, mine.writes) < (theirs.term, theirs.writes) and not mine.history.differs_from(
        theirs.history
    ):
        raise DamagedError("it lacks writes that another member has")


async def begin_term(
    client: EtcdClient,
    leader: str,
    seen: KeyValue,
    restarts: frozenset[str],
    on_damage: Callable[[DamagedError], None],
) -> "EtcdTerm | None":
    """Take over, unless the records have changed since `seen`."""
    head = replace(last := Head.read(seen), leader=leader, term=last.term + 1, writes=0)
    head = replace(head, revision=(last.revision or seen.revision or 1) + 1)  # 0.4.0 went by etcd's count.
    try:
        now = await client.change_if(HEAD_KEY, seen.value, {HEAD_KEY: head.encode()}, CALL_TIMEOUT_S)
    except EtcdError:
        return None
    return EtcdTerm(client, head, now.revision, restarts, on_damage) if now.value == head.encode() else None


class EtcdTerm:
    def __init__(
        self,
        client: EtcdClient,
        head: Head,
        revision: int,
        restarts: frozenset[str],
        on_damage: Callable[[DamagedError], None],
    ) -> None:
        self.number, self.revision, self.restarts = head.term, head.revision, restarts
        self._changed_at = revision  # By this member's count.
        self.lost = asyncio.Event()
        self.unwritten: int | None = None  # The revision of a write that is under way, or has failed.
        self._client, self._head, self._on_damage = client, head, on_damage
        self._digests: Digests | None = None
        self._turn = asyncio.Lock()
        self._writes = BackgroundTasks()  # Each outlives a caller that gives up, and ends with the term.

    def is_superseded_by(self, seen: KeyValue) -> bool:
        return seen.revision > self._changed_at and msgspec.json.decode(seen.value).get("term") != self.number

    async def load(self) -> dict[str, bytes]:
        async with self._turn:
            return (await self._load())[0]

    async def _load(self) -> tuple[dict[str, bytes], Digests]:
        async def is_head_unmoved() -> bool | None:
            return (await self._client.get(HEAD_KEY)).value == self._head.encode() or None

        records = await self._client.scan(RECORD_PREFIX, _BULKY, self._until_answered)
        await self._until_answered(is_head_unmoved)  # Every write moves it, so these are this term's records.
        try:
            self._digests = Digests(records, self._head.digest)
        except DamagedError as error:
            self.lost.set()
            self._on_damage(error)
            raise TermLostError(f"term {self.number} is over: {error}") from None
        return records, self._digests

    async def write(self, changes: Mapping[str, bytes | None]) -> int:
        check_size(changes)
        writing = self._write(dict(changes))
        return await asyncio.shield(self._writes.spawn(writing, is_awaited=True))

    async def _write(self, records: dict[str, bytes | None]) -> int:
        async with self._turn:
            digests = self._digests or (await self._load())[1]
            digests.apply(records)
            head = replace(self._head, writes=self._head.writes + 1, digest=digests.total)
            head = replace(head, revision=head.revision + 1)
            for cluster in schema.load({k: v for k, v in records.items() if v}, schema.ClusterRecord):
                head = replace(head, history=History(cluster.id, cluster.stale is not None))
            changes = {RECORD_PREFIX + key: value for key, value in records.items()} | {
                HEAD_KEY: head.encode()
            }

            # Safe to repeat: only one attempt can find the old head, and the others find its result.
            async def attempt() -> int | None:
                now = await self._client.change_if(HEAD_KEY, self._head.encode(), changes)
                return now.revision if now.value == changes[HEAD_KEY] else None

            self.unwritten = head.revision
            self._changed_at = await self._until_answered(attempt)
            self._head, self.revision, self.unwritten = head, head.revision, None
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
