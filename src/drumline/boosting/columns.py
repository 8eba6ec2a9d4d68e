"""Matrices that are made from named columns, with no code of the user's between the share and them."""

from collections.abc import Callable, Iterable, Sequence
from itertools import pairwise
from typing import Any, Literal, NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
from xxhash import xxh32_intdigest

from drumline.boosting.ranks import column_sums, require_same
from drumline.errors import PlanError
from drumline.training.api import Gang

ShareName = Literal["data", "validation"]
PARTS = "features", "labels", "weights"


class Columns(NamedTuple):
    features: np.ndarray
    label: np.ndarray
    weight: np.ndarray | None
    names: tuple[list[str], str, str | None]  # Of those three.
    places: list[str]  # The features' names, each with its width if it is an array.


class _Made(NamedTuple):
    features: list[str]
    others: tuple[str, str | None]  # The label and the weight.
    sums: dict[str, np.ndarray]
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

    def without_nulls(name: str) -> np.ndarray:
        """LightGBM would take them for zeros."""
        if np.isnan(values := column(name)).any():
            raise PlanError(
                f"the column {name!r} has a null or NaN, which cannot be a label or a weight. Before "
                f"dl.train, fill those in, or write .filter(pl.col({name!r}).is_not_nan())"
            )
        return values

    if not (parts := [column(name) for name in names]):
        raise ValueError("name at least one column of features")
    table = parts[0] if len(parts) == 1 and parts[0].ndim == 2 else np.column_stack(parts)
    weights = None if weight is None else without_nulls(weight)
    places = [
        name if part.ndim == 1 else f"{name}[{part.shape[1]}]"
        for name, part in zip(names, parts, strict=True)
    ]
    return Columns(table, without_nulls(label), weights, (names, label, weight), places)


def note_made(gang: Gang, matrix: object, columns: Columns, digest_of: Callable[[Any], object]) -> None:
    """The dataset's fingerprint shows an edit of the columns, and their names a choice of others."""
    sums = {}
    for part, values, names in zip(PARTS, columns[:3], columns.names, strict=True):
        of_names = xxh32_intdigest(repr(names).encode()) if gang.rank == 0 else 0
        sums[part] = np.append(column_sums(values), np.uint32(of_names))
    _made[matrix] = _Made(columns.places, columns.names[1:], sums, digest_of, digest_of(matrix))


def made_sums(matrix: object) -> dict[str, np.ndarray] | None:
    """The `column_sums` of its `PARTS`, or None if the user has made or changed it."""
    made = _made.get(matrix)
    return made.sums if made and made.digest_of(matrix) == made.digest else None


def made_features(matrix: object) -> list[str] | None:
    return made.features if (made := _made.get(matrix)) else None


def require_same_features(gang: Gang, matrices: Iterable[object]) -> None:
    """The libraries know a feature only by its place."""
    made = [_made[each] for each in matrices if each in _made]
    names = {
        "their features": [each.features for each in made],
        "their label or weight": [each.others for each in made],
    }
    require_same(gang, names, "name the same columns in the same order on every rank")
    for one, other in pairwise(each.features for each in made):
        if one != other:
            raise PlanError(
                f"one set of rows has the features {one}, and another {other}. Name the same columns in the "
                "same order"
            )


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
