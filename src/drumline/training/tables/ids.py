"""Ids as users give them, in arrays or in lists of any lengths, and the shape of their vectors."""

from typing import Any, Literal, NamedTuple

import numpy as np
import polars as pl

from drumline.training.collectives.mesh import _rows
from drumline.training.loader.lists import Texts

Pool = Literal["sum", "mean"] | None


class Ids(NamedTuple):
    flat: np.ndarray
    shape: tuple[int, ...]  # Of the result, without the width.
    lengths: np.ndarray | None = None  # Of the lists that are pooled.
    is_mean: bool = False

    def shaped(self, vectors: np.ndarray) -> np.ndarray:
        """The result, from a vector for each of `flat`."""
        if self.lengths is not None:
            vectors = sums_at(np.arange(len(self.lengths)).repeat(self.lengths), vectors, len(self.lengths))
        return self._divided(vectors).reshape(*self.shape, vectors.shape[1])

    def spread(self, gradients: np.ndarray) -> np.ndarray:
        """A gradient for each of `flat`, from the result's."""
        gradients = self._divided(gradients.reshape(-1, gradients.shape[-1]))
        return gradients if self.lengths is None else gradients.repeat(self.lengths, 0)

    def _divided(self, vectors: np.ndarray) -> np.ndarray:
        if self.lengths is None or not self.is_mean:
            return vectors
        return np.asarray(vectors / np.maximum(self.lengths, 1).astype(np.float32)[:, None])


def read_ids(given: Any, pool: Pool, rows: int, what: str) -> Ids:
    """`what` names the table and the column."""
    if pool not in (None, "sum", "mean"):
        raise ValueError(f"pool must be 'sum', 'mean' or None, not {pool!r}")
    if isinstance(given, Texts):
        raise TypeError(f"{what} needs ids that are whole numbers, not text. Cast it, or use a dl.Vocabulary")
    ids, lengths = flatten(given)
    if ids.size and ids.dtype.kind not in "iu":
        raise TypeError(f"{what} needs ids that are whole numbers with no nulls, not {ids.dtype}")
    if ids.size and not 0 <= ids.min() <= ids.max() < rows:
        wrong = ids[(ids < 0) | (ids >= rows)].flat[0]
        raise IndexError(f"{what} got the id {wrong}, and has rows only for 0 to {rows - 1:,}")
    if not pool:
        return Ids(ids.ravel(), ids.shape)
    if lengths is not None:
        return Ids(ids.ravel(), lengths.shape, lengths, pool == "mean")
    if ids.ndim < 2:
        raise ValueError(f"{what} can pool only lists of ids, and got an array of shape {ids.shape}")
    return Ids(ids.ravel(), ids.shape[:-1], np.full(ids.shape[:-1], ids.shape[-1]).ravel(), pool == "mean")


def flatten(given: Any) -> tuple[np.ndarray, np.ndarray | None]:
    """An array as it is, or the items of lists with their lengths. A null list is empty."""
    if isinstance(given, pl.Series):
        if given.dtype != pl.List:
            return given.to_numpy(), None
        lengths = given.list.len().fill_null(0).cast(pl.Int64)
        return given.filter(lengths > 0).explode(empty_as_null=False).to_numpy(), lengths.to_numpy()
    if hasattr(given, "offsets"):
        offsets = np.asarray(given.offsets)
        return np.asarray(given.values)[offsets[0] : offsets[-1]], np.diff(offsets)
    if (array := np.asarray(given)).dtype != object or array.ndim != 1:
        return array, None
    counts = np.fromiter((0 if each is None else np.size(each) for each in array), np.int64, len(array))
    lists = array[counts > 0].tolist()
    if not all(isinstance(each, np.ndarray | list | tuple) for each in lists):
        return array, None
    return np.concatenate(lists or [np.empty(0, np.int64)], axis=None), counts


def sums_at(places: np.ndarray, rows: np.ndarray, count: int) -> np.ndarray:
    """Onto zeros, in the rows' order."""
    sums = np.zeros((count, rows.shape[1]), np.float32)
    _rows.add_at(sums, places, np.ascontiguousarray(rows), rows.shape[1])
    return sums


def distinct(keys: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """As `np.unique` with the inverse, in two thirds of its time: NumPy sorts faster than it argsorts."""
    pairs = np.empty((len(keys), 2), "<u4")
    pairs[:, 0], pairs[:, 1] = np.arange(len(keys), dtype=np.uint32), keys
    pairs.view("<u8").ravel().sort()
    ordered, is_first = pairs[:, 1].copy(), np.ones(len(keys), bool)
    np.not_equal(ordered[1:], ordered[:-1], out=is_first[1:])
    (places := np.empty(len(keys), np.int64)).put(pairs[:, 0].astype(np.intp), is_first.cumsum() - 1)
    return ordered.compress(is_first), places
