"""What the ranks' shares must have in common for their trees to be those of all rows."""

from collections.abc import Mapping
from typing import Any, TypeVar

import numpy as np

from drumline.storage.artifact_client import digest_of
from drumline.training.api import Gang

T = TypeVar("T")

SAME_COLUMNS = "give every rank the same columns, and encode them before dl.train, as with dl.Vocabulary"
SAME_VALUE = "compute it before dl.train, or from all ranks' rows with gang.all_reduce"


def gathered(gang: Gang, own: T) -> list[T]:
    return gang.all_gather(own) if gang.size > 1 else [own]


def first_difference(gang: Gang, values: Mapping[str, object]) -> str | None:
    """Says which value is not the same on all ranks. Values are compared by their `repr`."""
    with np.printoptions(threshold=2**62, floatmode="unique"):
        first, *others = gathered(
            gang, {name: digest_of(repr(each).encode()) for name, each in values.items()}
        )
    for rank, other in enumerate(others, 1):
        for name in first | other:
            if first.get(name) != other.get(name):
                return f"ranks 0 and {rank} differ in {name}"
    return None


def require_same(gang: Gang, values: Mapping[str, object], advice: str) -> None:
    if difference := first_difference(gang, values):
        raise ValueError(f"{difference}: {advice}")


def column_sums(rows: Any) -> np.ndarray:
    """Of the numbers' bits. Added up over the ranks, they do not depend on how the rows are dealt."""
    if hasattr(rows, "tocsr"):
        matrix, sums = rows.tocsr(), np.zeros(rows.shape[1], np.uint32)
        np.add.at(sums, matrix.indices, _bits(matrix.data))
        return sums
    table = np.asarray(() if rows is None else rows)
    parts = np.array_split(table, 1 + table.size // 2**20)
    return np.atleast_1d(np.sum([_bits(each).sum(axis=0, dtype=np.uint32) for each in parts], 0, np.uint32))


def _bits(numbers: np.ndarray) -> np.ndarray:
    with np.errstate(over="ignore"):
        return np.nan_to_num(numbers.astype(np.float32), copy=False).view(np.uint32)


def count_rows(gang: Gang, own: int, name: str) -> list[int]:
    """Each rank's rows of one set, which some rank must have."""
    if not any(counts := gathered(gang, own)):
        raise ValueError(f"no rank has any rows of {name}")
    return counts


def check_queries(gang: Gang, count: int) -> None:
    """The libraries take each run of adjacent rows for a query, and cannot tell if it is none."""
    if gang.size > 1:
        raise ValueError(
            "the rows of one query may be on several ranks, so ranking needs workers=1 and shuffle=False"
        )
    if count > 1 and gang.adapter.is_shuffled:
        raise ValueError("the rows of each query must stay together, so pass shuffle=False to dl.train")


def mean_of_ranks(gang: Gang, value: float, weight: float) -> float:
    """A rank without weight is left out, since its own mean is not a number."""
    total, total_weight = gang.all_reduce(np.array([value * weight if weight else 0, weight], np.float64))
    return float(total / total_weight)
