"""Matrices that are made from named columns, with no code of the user's between the share and them."""

from collections.abc import Callable, Iterable, Sequence
from typing import Any, Literal, NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
from xxhash import xxh32_intdigest

from drumline.boosting.ranks import column_sums
from drumline.errors import PlanError
from drumline.training.api import Gang

ShareName = Literal["data", "validation"]


class Columns(NamedTuple):
    features: np.ndarray
    label: np.ndarray
    weight: np.ndarray | None
    names: list[str]  # Of the features.


class _Made(NamedTuple):
    feature_sums: np.ndarray
    digest_of: Callable[[Any], object]  # Of what the library lets the user change afterwards.
    digest: object


_made: WeakKeyDictionary[Any, _Made] = WeakKeyDictionary()


def read_columns(
    gang: Gang, share: ShareName, features: str | Sequence[str], label: str, weight: str | None
) -> Columns:
    rows, names = gang.share(share), [features] if isinstance(features, str) else list(features)

    def column(name: str) -> np.ndarray:
        if not isinstance(name, str):
            raise TypeError(f"give the name of a column, not a {type(name).__name__}")
        if name not in rows:
            raise PlanError(f"the rows have no column {name!r}, only {', '.join(rows)}")
        if rows[name].dtype.kind not in "biuf":
            raise PlanError(
                f"the column {name!r} holds neither numbers nor arrays of them. Encode it before dl.train, "
                "as with dl.Vocabulary"
            )
        return np.asarray(rows[name])

    if not (parts := [column(name) for name in names]):
        raise ValueError("name at least one column of features")
    table = parts[0] if len(parts) == 1 and parts[0].ndim == 2 else np.column_stack(parts)
    return Columns(table, column(label), None if weight is None else column(weight), names)


def note_made(gang: Gang, matrix: object, columns: Columns, digest_of: Callable[[Any], object]) -> None:
    """The dataset's fingerprint shows an edit of the columns, and their names a choice of others."""
    of_names = np.uint32(xxh32_intdigest(repr(columns.names).encode()) * (gang.rank == 0))
    _made[matrix] = _Made(np.append(column_sums(columns.features), of_names), digest_of, digest_of(matrix))


def made_sums(matrix: object) -> np.ndarray | None:
    """The `column_sums` of its features, or None if the user has made or changed it."""
    made = _made.get(matrix)
    return made.feature_sums if made and made.digest_of(matrix) == made.digest else None


def refuse_own(gang: Gang, matrices: Iterable[object], has_objective: bool, maker: str) -> None:
    """Nothing can tell whether the user's code has looked at other rows of the rank's share."""
    if gang.size == 1:
        return
    promise = "pass row_by_row=True, if no row's numbers depend on the rank's other rows"
    if any(made_sums(each) is None for each in matrices):
        raise PlanError(
            "a matrix that you have made or changed may have codes or scales that differ between the ranks. "
            f"Make it from columns, with {maker}(gang, features, label), or {promise}"
        )
    if has_objective:
        raise PlanError(f"your objective sees only one rank's rows. Use workers=1, or {promise}")
