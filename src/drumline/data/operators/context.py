"""What an operator may use while its task runs."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Protocol, TypeVar, cast

import polars as pl

from drumline.data.io.source import Tally
from drumline.data.operators.work import Part, SharedObject, Task, part_key
from drumline.data.versions import CURRENT, Version
from drumline.protocol.store_messages import Keep, UnreadableError
from drumline.storage.object_client import Buffer, Store

T = TypeVar("T")
Frames = Iterator[pl.DataFrame]


class Context:
    def __init__(
        self,
        store: Store,
        task: Task,
        cache: dict[str, Any],
        version: Version = CURRENT,
        compresses: bool = True,
    ) -> None:
        self.version = version
        self.store = store
        self.task = task
        self.compresses = compresses  # Its pieces. That changes no part, so attempts may differ in it.
        self.position = 0  # Of the partition in hand, within its branch.
        self.tally = Tally()
        self.parts: list[Part] = []
        self.cache = cache  # Lasts from one task of a stage to the next.

    def shared(self, group: str, load: Callable[[memoryview], T]) -> T:
        """A location table or a broadcast side, loaded once for each version."""
        location = self.task.shared[group]
        if group not in self.cache or self.cache[group][0] != location.name:
            self.cache[group] = location.name, load(self._fetch(location))
        return cast(T, self.cache[group][1])

    def read(
        self, group: str, sources: Mapping[str, str], start: int, stop: int
    ) -> dict[str, list[memoryview]]:
        """Buckets of the objects whose keys `sources` maps to their stores."""
        found = self.store.read_buckets(group, by_source(sources), start, stop)
        return {key: each.pieces for key, each in found.items()}

    def emit(self, part: Part, buffers: Sequence[Buffer], keep: Keep) -> None:
        self.store.put(self._next_name(part), buffers, keep)

    def emit_buckets(self, part: Part, buckets: Mapping[int, Buffer | list[Buffer]], keep: Keep) -> None:
        self.store.put_buckets(self._next_name(part), buckets, keep, self.compresses)

    def _next_name(self, part: Part) -> str:
        self.parts.append(part)
        return f"{self.task.group}/{part_key(self.task.index, len(self.parts) - 1, part)}"

    def _fetch(self, location: SharedObject) -> memoryview:
        try:
            # The node keeps its copy, so that readers have a source if the node that made it is lost.
            # This is a copy, because a pin that outlives the task could block a small store for good.
            return memoryview(bytes(self.store.get(location.name, location.sources, Keep.RECOVERY)))
        except UnreadableError:
            raise UnreadableError(f"{location.sources[-1]} cannot give {location.name}") from None


def by_source(sources: Mapping[str, str]) -> dict[str, list[str]]:
    keys: dict[str, list[str]] = {}
    for key, source in sources.items():
        keys.setdefault(source, []).append(key)
    return keys


class Reader(Protocol):
    def __call__(self, context: Context, input: Any, /) -> Frames:
        """At least one frame, unless there are no rows and no schema."""


class Step(Protocol):
    def __call__(self, context: Context, frames: Frames, /) -> Frames: ...


class Sink(Protocol):
    def __call__(self, context: Context, frames: Frames, /) -> None:
        """Gets only frames that have rows, and records what it makes in `context.parts`."""


@dataclass(frozen=True)
class StageProgram:
    """What all tasks of a stage do. It is sent once to each executor."""

    name: str
    branches: Sequence[tuple[Reader, Sequence[Step]]]
    sink: Sink
    version: Version
