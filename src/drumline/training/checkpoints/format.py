"""The stored form of a checkpoint: a manifest, and blobs that are named by their content."""

import re
from collections.abc import Iterator
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from drumline.errors import ResumeError
from drumline.system.durable import Versioned
from drumline.training.loader.resizing import Resize, Resizes

VERSION = 8
OLDEST_RESUMED = 6  # A run that began in an earlier format can only be loaded, or started from.
# Smaller blobs travel in messages and lie in the manifest, which saves a file and an fsync for each.
MAX_INLINE_BYTES = 16 * 2**10
# These cannot be saved, but between two steps they hold nothing that set-up does not give them again.
STATELESS = ("(lock)", "(RLock)", "(Struct)")
# Nor are these worth a warning: other locks, log writers and progress bars.
_HARMLESS = re.compile(r"\((Condition|\w*Semaphore|\w*[Ww]riter|\w*Handler|TextIOWrapper|tqdm\w*)\)$")
# What ended a loop. It is "cut" if the epochs ran out, but the function had left the last one's batches.
EndedBy = Literal["limit", "cut", "own code"]


class Position(Struct, frozen=True):
    """Where the training loop goes on from."""

    epoch: int = 0
    batch: int | None = None  # Batches finished in the epoch; None before the epoch has begun.
    step: int = 0
    batch_size: int | None = None
    epochs: int | None = None  # How many the function asked for, if it called `epochs`.
    resizes: Resizes = ()  # Of this epoch.

    def resized(self, workers: int, rows: int) -> "Position":
        """The same place for another size, after `workers` finished `rows` since the epoch's last resize."""
        if not (self.batch and rows):
            return self
        return replace(self, resizes=(*self.resizes, Resize(workers, rows, self.batch)))


class Packed(Struct, frozen=True):
    """A pickled object. The pickle and each out-of-band buffer are lists of blobs' digests."""

    pickle: list[str]
    buffers: list[list[str]]

    def digests(self) -> Iterator[str]:
        for blobs in (self.pickle, *self.buffers):
            yield from blobs


class CarriedValue(Struct, frozen=True):
    """What has changed of one variable, or one tracked name, since the loop began."""

    changes: Packed
    arrays: Packed | None


class Carried(Struct, frozen=True):
    """What the function carries from step to step: see `gang.carried`."""

    values: dict[str, CarriedValue]  # By `function.variable`, or by tracked name.
    loop: Packed
    functions: list[str]  # The names of the frames, outermost first.
    rebound: list[str]  # Tracked names that no longer stand for the object that was tracked.
    unsaved: list[str]  # Live objects that were left out, such as open files.
    obstacle: str | None  # Why no process could go on from here.

    @property
    def lost(self) -> list[str]:
        """The unsaved objects whose state may matter."""
        return [each for each in self.unsaved if not (each.endswith(STATELESS) or _HARMLESS.search(each))]

    def packed(self) -> Iterator[Packed | None]:
        yield self.loop
        for value in self.values.values():
            yield from (value.changes, value.arrays)


class Origin(Struct, frozen=True):
    """The tracked state that `init_from` filled in. A run keeps it, since the other run's may be deleted."""

    run: str
    tracked: dict[str, Packed]
    anchors: Packed

    def digests(self) -> Iterator[str]:
        for packed in (*self.tracked.values(), self.anchors):
            yield from packed.digests()


class EpochStart(Struct, frozen=True):
    """What the code above the batch loop saw."""

    step: int
    state: "RankState"


class LeftEpoch(Struct, frozen=True):
    """Where a finished run goes on: where its loop ended."""

    position: Position
    state: "RankState | None"  # As a checkpoint there has it. Only format 4 may lack it.


class Touched(Struct, frozen=True):
    """What the last sum of some embedding tables' gradients held."""

    rows: list[int]  # Of each table, over all ranks.
    most: int  # The most that one rank had to name.


class RowBlob(Struct, frozen=True, array_like=True):
    """Float32 rows of a table, by their keys: see `tables.layout`."""

    array: int  # 0 for the values. The optimiser's state follows.
    start: int
    stop: int
    digest: str


class TableState(Struct, frozen=True):
    """A table, with some or all of its rows."""

    rows: int
    width: int
    kind: str  # Of its optimiser.
    optimiser: str  # With its settings, as set-up left them.
    updates: int
    optimiser_steps: int
    rate: float | None  # If the loop has changed it.
    # None if the code at that moment did not use the table.
    blobs: list[RowBlob] | None = msgspec.field(default=None, name="pieces")

    def within(self, keys: range) -> "TableState":
        blobs = self.blobs and [p for p in self.blobs if max(p.start, keys.start) < min(p.stop, keys.stop)]
        return replace(self, blobs=blobs)


Moment = Literal["origin", "start", "now"]  # As `init_from` gave it, as the epoch began, and at the snapshot.
TablesByMoment = dict[Moment, dict[str, TableState]]


def digests_in(tables: TablesByMoment) -> set[str]:
    return {blob.digest for named in tables.values() for each in named.values() for blob in each.blobs or ()}


class RankState(Struct, frozen=True):
    tracked: dict[str, Packed]
    anchors: Packed  # Which nested objects are restored in place: see `tracking`.
    generators: Packed
    value: Packed | None  # What the function returned, in a final checkpoint.
    carried: Carried | None = None  # None in format 1, and if the function had no loop.
    threads: int = 1  # In its BLAS and PyTorch. Releases that wrote format 1 gave every member one.
    rows: int | None = None  # Finished in this epoch since its last resize. Format 1 has only full batches.
    # The rest are new in format 3.
    fills_at_track: bool = True  # Set if the run has had no loop, or began in an earlier format.
    origin: Origin | None = None
    epoch_start: EpochStart | None = None  # In mid-epoch, unless the checkpoint is final.
    marks: Packed | None = None  # Of the values as they were before an epoch's first batch.
    shapes: Packed | None = None  # Of the tracked arrays, as set-up made them.
    batch_count: int | None = None  # The last answer to `len(batches)`.
    is_one_model: bool = False  # Whether the ranks have always rounded alike, and been compared.
    touched: dict[str, Touched] | None = None  # None if the run began by gathering its sparse gradients.
    # The rest are new in format 4.
    began_in: int = 3  # The format of the run's first checkpoint, or 3 for an earlier one.
    set_up: Packed | None = None  # The constants of tracked objects and schedulers, as the loop began.
    codes: dict[str, tuple[int, str]] = {}  # Of the training rows' vocabularies: see `data.codes`.
    left_epoch: LeftEpoch | None = None  # Only in a final checkpoint.
    # The rest are new in format 5.
    made: Packed | None = None  # What set-up made: see `member.set_up.check`.
    ended_by: EndedBy | None = None  # Only in a final checkpoint.

    per_rank: list[str] | None = None  # The names given to `track_per_rank`. New in format 5.
    series: int = 0  # Tells the run, and those that resume it, from all others. New in format 5.
    tables: TablesByMoment = {}  # With this rank's rows.
    folder: Packed | None = None  # `gang.folder`, unless it is empty. New in format 7.
    folder_origins: dict[str, tuple[str, str]] = {}  # Which file each of its names is. New in format 8.

    def digests(self) -> Iterator[str]:
        """Those of its tables are left out, since they are read only where they are needed."""
        carried = self.carried.packed() if self.carried else ()
        others = self.anchors, self.generators, self.value, self.marks, self.shapes, self.set_up, self.made
        for packed in (*self.tracked.values(), *others, self.folder, *carried):
            if packed:
                yield from packed.digests()
        states = (each.state for each in (self.epoch_start, self.left_epoch) if each)
        for earlier in (self.origin, *states):
            if earlier:
                yield from earlier.digests()


class Manifest(Struct, frozen=True):
    """An artifact's root part."""

    version: int
    position: Position
    resumable: bool  # False if it does not hold the function's state.
    ranks: list[RankState]
    records: dict[str, list[str]]  # By dataset: the blobs of its pins, counts and digests.
    inline: dict[str, bytes]
    parts: list[str]  # The blobs that are parts of the artifact, rather than inline.


def encode_manifest(manifest: Manifest) -> bytes:
    return msgspec.msgpack.encode(manifest)


def decode_manifest(data: bytes) -> Manifest:
    version = msgspec.msgpack.decode(data, type=Versioned).version
    if not 1 <= version <= VERSION:
        raise ResumeError(f"the checkpoint has format {version}, and this Drumline reads 1 to {VERSION}")
    return msgspec.msgpack.decode(data, type=Manifest)
