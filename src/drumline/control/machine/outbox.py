"""Orders the controller's effects, so that nothing is said before the records behind it are durable."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from drumline.control.machine.effects import Effect, Notify, Refuse, Reply, RequestId, Write
from drumline.control.machine.schema import ClusterRecord, Record, RunRecord, dump
from drumline.control.records.interface import MAX_BYTES_PER_WRITE, MAX_KEYS_PER_WRITE
from drumline.control.records.sealed import ADDED_BYTES
from drumline.errors import Error
from drumline.rpc.frames import Request


@dataclass
class _Batch:
    changes: dict[str, bytes | None] = field(default_factory=dict)
    size: int = 0
    followers: list[Callable[[], object]] = field(default_factory=list)


class Outbox:
    """Owns the unwritten changes, and the effects that wait for them.

    The disk always holds a prefix of the changes. If a write fails, the term's whole state is thrown away.
    """

    def __init__(self, revision: int, cluster: ClusterRecord) -> None:
        self._skipped = cluster.revisions_skipped  # As far as that is durable.
        self.revision, self.cluster = revision + self._skipped, cluster
        self.now = 0.0  # Seconds for which this leader has been running, not counting its own pauses.
        self._effects: list[Effect] = []
        self._batches: deque[_Batch] = deque()
        self._writing = False
        self.on_run: Callable[[RunRecord], None] = lambda record: None  # As it is saved.

    @property
    def is_idle(self) -> bool:
        return not self._batches

    def save(self, record: Record) -> None:
        self.store(*dump(record))
        if isinstance(record, RunRecord):
            self.on_run(record)

    def delete(self, kind: type[Record], id: str) -> None:
        self.store(f"{kind.folder}/{id}", None)

    def confirm_term(self) -> None:
        """Make the next answers wait for a write. Only a write proves that this controller still leads."""
        self.save(self.cluster)

    def skip_to(self, revision: int) -> None:
        """Make later revisions higher than this one."""

        def skip() -> None:
            self.revision, self._skipped = self.revision + skipped - self._skipped, skipped

        if revision > self.revision:
            skipped = max(self.cluster.revisions_skipped, self._skipped + revision - self.revision)
            self.cluster.revisions_skipped = skipped
            self.save(self.cluster)
            self.when_durable(skip)

    def store(self, key: str, value: bytes | None) -> None:
        size = len(key) + len(value or b"") + ADDED_BYTES
        if size > MAX_BYTES_PER_WRITE:  # Here it is known whose work that is, and the store would not know.
            raise ValueError(f"the record {key} takes {size:,} bytes, of at most {MAX_BYTES_PER_WRITE:,}")
        batches = self._batches
        if (
            len(batches) <= self._writing
            or len(batches[-1].changes) >= MAX_KEYS_PER_WRITE
            or batches[-1].size + size > MAX_BYTES_PER_WRITE
        ):
            batches.append(_Batch())
        batches[-1].changes[key] = value
        batches[-1].size += size

    def when_durable(self, action: Callable[[], object]) -> None:
        """Act once every change so far is on disk. Actions keep their order."""
        if self._batches:
            self._batches[-1].followers.append(action)
        else:
            action()

    def at_once(self, effect: Effect) -> None:
        """For effects that tell nothing about the records."""
        self._effects.append(effect)

    def reply(self, call: RequestId, value: object = None) -> None:
        self._after_writes(Reply(call, value))

    def answering(self, decide: Callable[[Any], object]) -> Callable[[RequestId, Any], None]:
        """A handler that replies to each request with what `decide` returns for it."""
        return lambda call, request: self.reply(call, decide(request))

    def refuse(self, call: RequestId, error: Error) -> None:
        self._after_writes(Refuse(call, error))

    def notify(self, peer: int, request: Request[Any]) -> None:
        self._after_writes(Notify(peer, request))

    def written(self, revision: int) -> None:
        self.revision = revision + self._skipped
        # The batch stays queued meanwhile, so that what its followers add goes behind them.
        for action in self._batches[0].followers:
            action()
        self._batches.popleft()
        self._writing = False

    def drain(self) -> list[Effect]:
        if self._batches and not self._writing:
            self._writing = True
            self._effects.append(Write(self._batches[0].changes))
        effects, self._effects = self._effects, []
        return effects

    def _after_writes(self, effect: Effect) -> None:
        self.when_durable(lambda: self._effects.append(effect))
