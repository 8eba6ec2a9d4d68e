"""Refuses numbers that each rank has made of a column in a way of its own, such as its share's codes.

They follow the column without exception on each rank, and not on two ranks together. If a row's number did
not depend on its rank, each exception would as likely have fallen within a rank.
"""

from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np
import scipy.sparse  # type: ignore[import-untyped]

from drumline.errors import PlanError
from drumline.training.api import Gang

EXCEPTIONS = 40  # That many fall between two ranks by a chance of 2**-40.
MOST_FEATURES = 1000  # That are compared, of those which are no copy of a column.
GLANCE = 64  # So many rows rule out most pairs of a column and a feature.

Columns = dict[str, np.ndarray]
Picker = Callable[[np.ndarray], Mapping[str, Any]]  # Gives arrays or matrices of the rows with these indices.


def check_features(gang: Gang, count: int, features: Callable[[np.ndarray], Any], labels: np.ndarray) -> None:
    def pick(at: np.ndarray) -> dict[str, Any]:
        return {"feature": features(at)} | ({"the label": labels[at]} if len(labels) == count else {})

    advice = "Encode and scale before dl.train, as with dl.Vocabulary and dl.Scaler"
    _check(gang, count, pick, advice)


def checked(gang: Gang, count: int, objective: Callable[..., Any]) -> Callable[..., Any]:
    """For the first round, in which all rows have one prediction, so their gradients follow the label."""

    def call(*arguments: Any) -> Any:
        gradients, hessians = objective(*arguments)
        rows = np.asarray(gradients)
        advice = (
            "Let the objective look at each row alone, with figures from all ranks, as by gang.all_reduce"
        )
        _check(gang, count * (len(rows) == count), lambda at: {"the objective's gradient": rows[at]}, advice)
        return gradients, hessians

    return call


def _check(gang: Gang, count: int, pick: Picker, advice: str) -> None:
    """Each rank compares itself with rank 0. Rows in another order than the share's follow no column."""
    if gang.size == 1 or gang.step:
        return
    indices, sample = gang.adapter.sample_of_share
    kept = int(np.searchsorted(indices, count))
    sources = dict(_columns({f"the column {name!r}": each[:kept] for name, each in sample.items()}))
    made = dict(_columns(pick(indices[:kept]))) if kept else {}
    first_sources, first_made = gang.broadcast((sources, made) if gang.rank == 0 else ({}, {}))
    made = _both(first_made, made)
    if not gang.adapter.is_shuffled:  # Its shares may differ in any way, so only swapped codes show.
        sources = {name: each for name, each in sources.items() if each.dtype == object}
        made = {
            name: each for name, each in made.items() if 2 < len({*each[::2]} & {*each[1::2]}) > each.max()
        }
    found = _parted(_both(first_sources, sources), made) if gang.rank else None
    for rank, names in enumerate(gang.all_gather(found)):
        if names:
            raise PlanError(
                f"ranks 0 and {rank} have made {names[0]} from {names[1]} in different ways, as with codes "
                f"or a mean of their own shares. {advice}"
            )


def _columns(arrays: Mapping[str, Any]) -> Iterator[tuple[str, np.ndarray]]:
    for name, array in arrays.items():
        if scipy.sparse.issparse(array):
            matrix = scipy.sparse.csc_matrix(array)
            used = np.flatnonzero(matrix.getnnz(axis=0) >= EXCEPTIONS // 2)[:MOST_FEATURES]
            yield from zip((f"{name} {at}" for at in used), matrix[:, used].toarray().T, strict=True)
        elif array.ndim == 2 and array.shape[1] <= MOST_FEATURES:
            yield from _columns({f"{name} {at}": each for at, each in enumerate(np.asarray(array).T)})
        elif array.ndim == 1 and array.dtype.kind in "biufmM":
            yield name, array.view(np.int64) if array.dtype.kind in "mM" else array
        elif array.ndim == 1 and all(each is None or isinstance(each, str | bytes) for each in array):
            yield name, np.array([repr(each)[:200] for each in array], object)


def _both(first: Columns, own: Columns) -> Columns:
    """The two ranks' rows in turn, each as the place of its value among all. So NaNs are equal, and last."""
    joined = {}
    for name in (name for name in first if name in own):
        count = min(len(first[name]), len(own[name]))
        values = np.stack([first[name][:count], own[name][:count]], axis=1).ravel()
        joined[name] = np.unique(values, return_inverse=True)[1].astype(np.int32)
    return joined


def _parted(sources: Columns, made: Columns) -> tuple[str, str] | None:
    """What is in one column's order, or its reverse, is sound. What is constant on a rank shows nothing."""
    sound = {way.tobytes() for each in sources.values() for way in (each, each.max(initial=0) - each)}
    names = [
        name
        for name, each in made.items()
        if each.tobytes() not in sound and np.ptp(each[::2]) and np.ptp(each[1::2])
    ]
    numbers = np.array([made[name] for name in names]).T
    for source, keys in sources.items() if names else ():
        order = np.argsort(keys, kind="stable")
        first, second = order[order % 2 == 0], order[order % 2 == 1]
        glance = np.r_[first[:GLANCE], first[GLANCE :: GLANCE // 2]]
        left = np.flatnonzero(~_exceptions(keys, numbers, glance).all(axis=0))
        one, other, both = (_exceptions(keys, numbers[:, left], rows) for rows in (first, second, order))
        for at in left[((one + other == 0) & (both >= EXCEPTIONS)).any(axis=0)]:
            return names[at], source
    return None


def _exceptions(keys: np.ndarray, numbers: np.ndarray, order: np.ndarray) -> np.ndarray:
    """To each of three rules: equal keys have equal numbers, numbers rise with the keys, and they fall."""
    steps, is_tie = np.diff(numbers[order], axis=0), np.diff(keys[order]) == 0
    return np.array([(steps[is_tie] != 0).sum(axis=0), (steps < 0).sum(axis=0), (steps > 0).sum(axis=0)])
