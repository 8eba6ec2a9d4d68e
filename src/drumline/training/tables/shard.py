"""The rows that one rank owns, with their optimiser's state."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cached_property

import numpy as np

from drumline.storage.artifact_client import digest_of
from drumline.training.checkpoints.format import RowBlob, TableState
from drumline.training.checkpoints.packing import BLOB_BYTES
from drumline.training.collectives.mesh.rows import Update
from drumline.training.tables.layout import Layout
from drumline.training.tables.optimisers import RowSGD

CACHED_FLOATS = 2**15  # Updated at a time, so that a row is still in the cache when it is written.
Init = float | Callable[[np.ndarray], np.ndarray]
Read = Callable[[Sequence[str]], Iterable[bytes]]  # Blobs, by their digests.


class Shard:
    """Its rows are made or read when they are first needed, so a restart pays only for those that it uses."""

    def __init__(
        self, layout: Layout, width: int, keys: range, optimiser: RowSGD | None, init: Init, seed: list[int]
    ) -> None:
        self.layout, self.width, self.keys, self.optimiser = layout, width, keys, optimiser
        self.kind = type(optimiser).__name__ if optimiser else "no optimiser"
        self._init, self._seed = init, seed
        self._source: tuple[TableState, Read] | None = None

    def start_from(self, saved: TableState, read: Read) -> None:
        self._source = saved, read
        vars(self).pop("arrays", None)

    @property
    def has_rows(self) -> bool:
        """False after a restart, if the checkpoint did not keep those of this moment."""
        return not self._source or self._source[0].blobs is not None

    @cached_property
    def arrays(self) -> list[np.ndarray]:
        """The values, and then the optimiser's state."""
        widths = self.width, *(self.optimiser._state_widths(self.width) if self.optimiser else ())
        arrays = [np.zeros((len(self.keys), width), np.float32) for width in widths]
        if not self._source or self._source[0].rows != self.layout.rows:
            self._make(arrays[0])
        if self._source:
            self._load(arrays, *self._source)
        return arrays

    def apply(self, rate: float, step: int, update: Update) -> np.ndarray:
        """Returns all values."""
        keys, sums, weight = update
        for part in _parts(len(keys), CACHED_FLOATS // self.width):
            assert self.optimiser
            at = keys[part].astype(np.intp) - self.keys.start
            values, *state = (array.take(at, 0) for array in self.arrays)
            gradient = sums[part] / np.float32(weight) if weight else sums[part]
            values -= self.optimiser._change(gradient, state, rate, step)
            for array, rows in zip(self.arrays, (values, *state), strict=True):
                array.view(whole := f"V{rows.strides[0]}").put(at, rows.view(whole))
        return self.arrays[0]

    def pack(self, blobs: dict[str, memoryview]) -> list[RowBlob]:
        """Adds views of the rows to `blobs`, so use them at once."""
        found = []
        for index, array in enumerate(self.arrays):
            for part in _parts(len(array), BLOB_BYTES // (4 * array.shape[1])):
                view = array[part].data.cast("B")
                blobs[digest := digest_of(view)] = view
                found.append(RowBlob(index, self.keys[part].start, self.keys[part].stop, digest))
        return found

    def _make(self, values: np.ndarray) -> None:
        """A row's first values depend only on the seed, the table's name and its id."""
        depth = self.layout.depth
        if not callable(self._init):
            for part in _parts(len(values), depth) if self._init else ():
                stripe = values[part]
                np.random.default_rng([self.keys[part.start] // depth, *self._seed]).random(
                    None, "f4", stripe
                )
                stripe -= np.float32(0.5)
                stripe *= np.float32(2 * self._init)
            return
        for part in _parts(len(values), BLOB_BYTES // (4 * self.width)):
            ids = self.layout.ids_of(self.keys[part])
            if len(ids := ids[is_real := ids < self.layout.rows]):
                if (rows := np.asarray(self._init(ids))).shape != (wanted := (len(ids), self.width)):
                    raise ValueError(f"a table's init must return the shape {wanted}, not {rows.shape}")
                values[part][is_real] = rows

    def _load(self, arrays: list[np.ndarray], saved: TableState, read: Read) -> None:
        """The saved table may have fewer rows, or another optimiser."""
        old, depth = Layout(saved.rows), self.layout.depth
        keys = range(self.keys.start // depth * old.depth, self.keys.stop // depth * old.depth)
        blobs = [each for each in saved.within(keys).blobs or () if not each.array or saved.kind == self.kind]
        for blob, data in zip(blobs, read([each.digest for each in blobs]), strict=True):
            array, own = arrays[blob.array], range(max(blob.start, keys.start), min(blob.stop, keys.stop))
            rows = np.frombuffer(data, np.float32).reshape(-1, array.shape[1])[own.start - blob.start :]
            if old == self.layout:
                array[own.start - keys.start :][: len(own)] = rows[: len(own)]
            else:
                is_real = (ids := old.ids_of(own)) < old.rows
                array[self.layout.keys_of(ids[is_real]) - self.keys.start] = rows[: len(own)][is_real]


def _parts(count: int, size: int) -> Iterator[slice]:
    return (slice(at, at + (size or 1)) for at in range(0, count, size or 1))
