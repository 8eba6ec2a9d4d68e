"""What the driver knows of a stage: what each task needs, what it made, and where that is now."""

import itertools
from array import array
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import xxhash
from msgspec import msgpack
from msgspec.structs import replace

from drumline.data.operators.work import Output, Part, StashObject
from drumline.runtime.nodes.health import Setback

# The holder of an output that has no objects, and so cannot be lost.
NOWHERE = ""
_serials = itertools.count()


@dataclass(eq=False, slots=True)
class Site:
    """Tasks whose outputs are read together, or by each other. They suit the node that took the first."""

    node: str | None = None


class Span(NamedTuple):
    """The outputs of a run of a stage's tasks."""

    stage: "Stage"
    tasks: range

    def missing(self) -> Iterator[int]:
        """In order. After a loss every waiting task asks, so the stored outputs are passed over in C."""
        task = self.tasks.start - 1
        while (task := self.stage.is_missing.find(True, task + 1, self.tasks.stop)) >= 0:
            yield task


class Rest(NamedTuple):
    """The outputs of a span that a task's stash lacks."""

    stage: "Stage"
    tasks: frozenset[int]

    def missing(self) -> Iterator[int]:
        return iter(sorted(self.tasks & self.stage.missing))


class Stash(NamedTuple):
    """What has been fetched for a task that has yet to run, or to run again."""

    node: str
    rests: list[Rest]  # One for each of the task's `spans`.
    objects: list[StashObject]
    only_from: str | None = None  # For a reserve: the node that has the task's output.


class Buckets(NamedTuple):
    start: int
    stop: int
    size: int


@dataclass(frozen=True)
class Trim:
    """The buckets that a shuffle's maps keep when they are made again, since all of them did not fit."""

    buckets: frozenset[int] = frozenset()
    share: float = 0  # Of the maps' bytes.

    @cached_property
    def name(self) -> str:
        return "-" + xxhash.xxh3_64_hexdigest(msgpack.encode(sorted(self.buckets)))

    def covers(self, read: Buckets | None) -> bool:
        return read is not None and self.buckets.issuperset(range(read.start, read.stop))


class Needs(NamedTuple):
    whole: Sequence["Stage"] = ()  # Shuffles and broadcast sides.
    tasks: Sequence[tuple["Stage", int]] = ()
    site: Site | None = None
    spans: Sequence[Span] = ()  # For some of `whole`: the only outputs that can have the task's buckets.
    buckets: Buckets | None = None  # All that it reads of the `spans`, if those are measured shuffles.

    def all_spans(self) -> list[Span]:
        """One for each of `whole`."""
        known = {span.stage: span for span in self.spans}
        return [known.get(stage) or Span(stage, range(len(stage.needs))) for stage in self.whole]

    def buckets_of(self, maps: "Stage") -> Buckets | None:
        return self.buckets if any(span.stage is maps for span in self.spans) else None

    def lazy_spans(self) -> list[Span]:
        has_any = any(stage.is_lazy for stage in self.whole)
        return [span for span in self.all_spans() if span.stage.is_lazy] if has_any else []


class Stage:
    """The record of a stage's tasks, which is its lineage. It outlasts the objects that they made."""

    def __init__(self, group: str, name: str, needs: Sequence[Needs], is_broadcast: bool = False) -> None:
        self.group = group  # Of its objects. It changes with the version of any input.
        self.name = name
        self.needs = needs
        self.is_broadcast = is_broadcast
        self.outputs: list[Output | None] = [None] * len(needs)  # Their contents never change once set.
        self.unknown = len(needs)  # How many of them are None.
        self.recorded = array("q")  # The tasks of the others, in the order in which they were set.
        self.holders: list[str | None] = [None] * len(needs)
        self.missing = set(range(len(needs)))  # The tasks that have no holder.
        self.is_missing = bytearray([True]) * len(needs)  # The same, by task.
        self.bytes_on: Counter[str] = Counter()  # By holder.
        self.copies: list[str] = []  # Nodes that have fetched a broadcast side.
        self.seconds: dict[int, str] = {}  # By task: another node that has its objects.
        self.stashes: dict[int, Stash] = {}  # By task.
        self.losses = 0  # Of nodes that had the only copy of an output.
        self.lost: set[int] = set()  # Those of `missing` that went with a node.
        self.abandoned: dict[int, set[str]] = {}  # By task: nodes where an attempt at it was stopped.
        self.visited: set[str] = set()  # Nodes that may hold objects of the group.
        self.version = 0  # Rises whenever a holder changes.
        self.moved_at = array("q", [0]) * len(needs)  # By task: the version since which it has its holder.
        self.is_urgent = False  # A gang reads it, and cannot wait to see whether a lost node returns.
        self.is_lazy = False  # Its outputs are made when their readers are due, and deleted after those.
        # Of a measured map stage: the position of each task's first object, and then their count.
        self.object_bounds: Sequence[int] = ()
        self.failure: BaseException | None = None
        self.durations: deque[float] = deque(maxlen=31)
        # By task that has not finished since.
        self.setbacks: dict[int, list[Setback]] = {}
        self.runs_singly = False  # Since a setback, as a batch does not show which task is the culprit.
        self.writes_files = False  # A user's function in it has written something.
        self.used_up: set[int] = set()  # Tasks of whose outputs all that the last stage makes is stored.
        self.is_spare = False  # Its outputs are read again only if something is lost.
        self.is_passing = False  # The same holds for each of its blocks once the tasks that read it are done.
        self.trim: Trim | None = None
        self.serial = next(_serials)  # Higher than those of its inputs.
        self._measured = self._measured_as_stored = 1  # Bytes of outputs, before and after compression.
        # Summaries of the outputs. A pass over millions of parts would keep the cluster waiting for seconds.
        self.digest = self.rows = self.stored_rows = self.size = 0
        self.schemas: dict[bytes, bytes] = {}  # Each is its own value, so that the parts can share it.
        self.layouts: dict[bytes, bytes] = {}
        self._sizes = array("q", [0]) * len(needs)  # By task.

    @property
    def usual_bytes(self) -> int:
        return self.size // max(len(self.needs) - self.unknown, 1)

    def note_stored(self, outputs: Sequence[Output], stored_bytes: int) -> None:
        if not any(output.trim for output in outputs):
            self._measured += sum(output.size for output in outputs)
            self._measured_as_stored += stored_bytes

    def stored_bytes(self, task: int) -> float:
        """About what its output takes, or will take."""
        is_trimmed = self.trim and (task in self.missing or self.is_trimmed(task))
        return self.whole_bytes([task]) * (self.trim.share if self.trim and is_trimmed else 1)

    def whole_bytes(self, tasks: Iterable[int]) -> float:
        plain = sum(self._sizes[task] if self.outputs[task] else self.usual_bytes for task in tasks)
        return plain * self._measured_as_stored / self._measured

    def suits(self, output: Output) -> bool:
        """Whether it has all the buckets that readers will be sent for."""
        return not output.trim or (self.trim is not None and output.trim == self.trim.name)

    def is_named_alike(self, task: int, output: Output) -> bool:
        return (known := self.outputs[task]) is None or known.trim == output.trim

    def is_trimmed(self, task: int) -> bool:
        return bool(self.holders[task] and (output := self.outputs[task]) and output.trim)

    @property
    def parts(self) -> list[Part]:
        """Of the tasks that have run, in their order."""
        return [part for output in self.outputs if output for part in output.parts]

    @cached_property
    def inputs(self) -> set["Stage"]:
        return {stage for needs in self.needs for stage in (*needs.whole, *(each for each, _ in needs.tasks))}

    @cached_property
    def lazy_readers(self) -> dict[Span, list[int]]:
        """Its tasks, by what they read of lazy stages. A stage that reads only a sample of one has none."""
        readers: dict[Span, list[int]] = defaultdict(list)
        read: Counter[Stage] = Counter()
        for task, needs in enumerate(self.needs):
            for span in needs.lazy_spans():
                read[span.stage] += 0 if span in readers else len(span.tasks)
                readers[span].append(task)
        return {span: tasks for span, tasks in readers.items() if read[span.stage] >= len(span.stage.needs)}

    def unfetched(self, task: int) -> list[Span | Rest]:
        """What the task needs of each of its `whole` stages."""
        rests = {each.stage: each for each in self.stashes[task].rests} if task in self.stashes else {}
        return [rests.get(span.stage, span) for span in self.needs[task].all_spans()]

    def keep_in_runs(self, length: int) -> None:
        """Gives each run of tasks a site, unless their inputs have a place. Call it before any demand."""
        sites = [Site() for _ in range(0, len(self.needs), length)]
        self.needs = [
            Needs(whole, tasks, site if site or tasks else sites[at // length], spans, buckets)
            for at, (whole, tasks, site, spans, buckets) in enumerate(self.needs)
        ]

    def objects(self, tasks: Sequence[int] | None = None) -> Iterator[tuple[int, str, Part]]:
        """The task, key and part of each object that was made, whether or not it is stored now."""
        for task in range(len(self.needs)) if tasks is None else tasks:
            if output := self.outputs[task]:
                for key, part in output.objects(task):
                    yield task, key, part

    def record(self, task: int, output: Output) -> bool:
        """Whether the output is the task's first, or equal to its first."""
        if (first := self.outputs[task]) is None:
            self.unknown -= 1
            self.recorded.append(task)
            self._sizes[task] = output.size
            self.size += self._sizes[task]
            self.rows += output.rows
            self.stored_rows += sum([part.rows for part in output.parts if part.size])
            contents = task, [(part.digest, part.schema) for part in output.parts]
            self.digest ^= xxhash.xxh3_128_intdigest(msgpack.encode(contents))
        elif first != output and _contents(first) != _contents(output):
            return False
        self.outputs[task] = Output(tuple(map(self._share, output.parts)), output.bad_records)
        return True

    def _share(self, part: Part) -> Part:
        """Nearly all parts have the same schema and layout, which are most of their bytes."""
        schema = self.schemas.setdefault(part.schema, part.schema)
        return replace(part, schema=schema, layout=self.layouts.setdefault(part.layout, part.layout))

    def move(self, task: int, holder: str | None) -> None:
        if self.outputs[task]:
            self.bytes_on[self.holders[task] or NOWHERE] -= self._sizes[task]
            self.bytes_on[holder or NOWHERE] += self._sizes[task]
        self.holders[task], self.is_missing[task] = holder, holder is None
        self.version = self.moved_at[task] = self.version + 1
        if holder is None:
            self.missing.add(task)
        else:
            self.missing.discard(task)
            self.lost.discard(task)


def _contents(output: Output) -> Output:
    return replace(output, parts=tuple(replace(part, chunking=None, trim="") for part in output.parts))


TaskId = tuple[Stage, int]
