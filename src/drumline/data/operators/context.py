"""What an operator may use while its task runs."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar, cast

import polars as pl
from msgspec.structs import replace

from drumline.data.operators.work import Part, SharedObject, Task, part_key
from drumline.data.sources.source import Tally
from drumline.protocol.store_messages import Keep, UnreadableError, by_source
from drumline.storage.object_client import Buffer, Store

T = TypeVar("T")
Frames = Iterator[pl.DataFrame]


class Context:
    """One attempt at a task: its access to the store, and the `parts` that make up its output."""

    def __init__(
        self, store: Store, task: Task, cache: dict[str, Any], compresses: bool, has_function: bool = False
    ) -> None:
        self.has_function = has_function  # Of the user's. Its frames must then be `codec.aligned`.
        self.store = store
        self.task = task
        self.compresses = compresses  # Shuffle parcels. Parts stay the same, so attempts may differ in this.
        self.position = 0  # Of the partition in hand, within its branch.
        self.tally = Tally()
        self.parts: list[Part] = []
        self.stored_bytes = 0
        self.stashed: dict[str, Any] = {}  # By group: its locations, with the task's stash.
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
        found = self.store.read_buckets(
            group, by_source((at, key) for key, at in sources.items()), start, stop
        )
        return {key: each.parcels for key, each in found.items()}

    def emit(self, part: Part, buffers: Sequence[Buffer], keep: Keep) -> None:
        self.stored_bytes += self.store.put(self._next_name(part), buffers, keep).size

    def emit_buckets(
        self, part: Part, buckets: Mapping[int, Buffer | list[Buffer]], keep: Keep, item_bytes: int = 8
    ) -> None:
        name, kept = self._next_name(part), {at: each for at, each in buckets.items() if self.keeps(at)}
        self.stored_bytes += self.store.put_buckets(name, kept, keep, self.compresses, item_bytes).size

    def keeps(self, bucket: int) -> bool:
        return not self.task.trim or bucket in self.task.only

    def note(self, rows: int = 0, layout: bytes = b"") -> None:
        """Reports a count or a few bytes to the driver, as a part that has no object."""
        self.parts.append(Part(rows, 0, "", b"", layout=layout))

    def _next_name(self, part: Part) -> str:
        self.parts.append(part := replace(part, trim=self.task.trim))
        return f"{self.task.group}/{part_key(self.task.index, len(self.parts) - 1, part)}"

    def _fetch(self, location: SharedObject) -> memoryview:
        try:
            # The node keeps its copy, so that readers have a source if the node that made it is lost.
            # This is a copy, because a pin that outlives the task could block a small store for good.
            return memoryview(bytes(self.store.get(location.name, location.sources, Keep.RECOVERY)))
        except UnreadableError:
            raise UnreadableError(f"{location.sources[-1]} cannot give {location.name}") from None


# Reads a partition's input. It gives at least one frame, unless there are no rows and no schema.
Reader = Callable[[Context, Any], Frames]
Step = Callable[[Context, Frames], Frames]
# Gets only frames that have rows, and records what it makes in `context.parts`.
Sink = Callable[[Context, Frames], None]


@dataclass(frozen=True)
class StageProgram:
    """What all tasks of a stage do. It is sent once to each executor."""

    name: str
    branches: Sequence[tuple[Reader, Sequence[Step]]]
    sink: Sink
    version: int = 9  # Of its query's record.
