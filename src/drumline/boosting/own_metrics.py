"""A user's metric, with the value that it has for all ranks' rows. See journal/boosting.md.

It is given all ranks' predictions and labels, unless it combines the ranks' parts itself, with a collective.
"""

import contextlib
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np

from drumline.boosting.rounds import Saved
from drumline.training.api import Gang

MOST_ROWS = 50_000_000  # Every rank holds them.
Results = list[tuple[Any, ...]]  # Each is a name, a value and, in LightGBM, whether higher is better.


@dataclass(frozen=True)
class Share:
    """This rank's part of a set that is evaluated."""

    name: str
    counts: list[int]  # Each rank's rows.
    predictions: np.ndarray
    matrix: Any  # The library's object.
    weight: float
    whole: Callable[[], Mapping[str, object]]  # A collective: the attributes with which it shows all rows.


class _NeedsOwnRows(BaseException):
    """Ends a call on all rows at its first collective, which would count each row once for every rank."""


class OwnMetrics:
    def __init__(self, gang: Gang, saved: Saved, collectives: Sequence[tuple[object, str]] = ()) -> None:
        """`collectives` are the library's, each as an owner and an attribute."""
        self._gang, self._saved = gang, saved
        self._collectives = [(gang.adapter.calls, "collective"), *collectives]

    def results(self, metric: Callable[..., Any], share: Share, index: int = 0) -> Results:
        """The same on every rank. `index` tells several metrics apart."""
        if self._gang.size == 1:
            return _called(metric, share.predictions, share.matrix)
        return self._of_all_ranks(metric, share, index)

    def _of_all_ranks(self, metric: Callable[..., Any], share: Share, index: int) -> Results:
        # A metric may have state, so a restart must not try again the way that failed.
        key, combining = f"{share.name}-{index}", self._saved.combining_metrics
        if key in combining:
            if (found := self._on_own_rows(metric, share)) is not None:
                return found
            combining.remove(key)  # The program was edited.
        if isinstance(outcome := self._on_all_rows(metric, share), list):
            return outcome
        if (found := self._on_own_rows(metric, share)) is not None:
            combining.append(key)
            return found
        raise ValueError(
            f"the metric {getattr(metric, '__name__', metric)} has no value for all rows of {share.name}, "
            f"since {outcome}. Take the labels and weights from its second argument, or add up its parts "
            "with gang.all_reduce inside it, so that every rank returns the value of all rows"
        ) from outcome.__cause__

    def _on_all_rows(self, metric: Callable[..., Any], share: Share) -> Results | Exception:
        if sum(share.counts) > MOST_ROWS:
            return ValueError(f"no more than {MOST_ROWS:,} rows are gathered for it")
        predictions = joined(self._gang, share.counts, lambda: share.predictions)
        found, cause = None, ValueError("the ranks get different values when each is given all rows")

        def interrupt() -> None:
            raise _NeedsOwnRows

        whole = share.whole()
        try:
            with _replaced(share.matrix, whole), self._before_collectives(interrupt):
                found = _called(metric, predictions, share.matrix)
        except _NeedsOwnRows:
            cause = ValueError("it calls a collective, but the ranks return different values")
        except Exception as error:
            cause = ValueError(f"it fails when it is given them all, with {error!r}")
            cause.__cause__ = error
        agreed = _agreed(self._gang.all_gather(found))
        return cause if agreed is None else agreed

    def _on_own_rows(self, metric: Callable[..., Any], share: Share) -> Results | None:
        calls: list[None] = []
        with self._before_collectives(lambda: calls.append(None)):
            found = self._called_with(metric, share)
        ranks = self._gang.all_gather(found if calls else None)
        return _agreed([each for each, count in zip(ranks, share.counts, strict=True) if count])

    def _called_with(self, metric: Callable[..., Any], share: Share) -> Results:
        if share.counts[self._gang.rank]:
            return _called(metric, share.predictions, share.matrix)
        # It may take part in a collective. Its result is not used, and many fail on no rows.
        with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
            metric(share.predictions, share.matrix)
        return []

    @contextlib.contextmanager
    def _before_collectives(self, notice: Callable[[], None]) -> Iterator[None]:
        def noticed(call: Callable[..., Any], /, *arguments: Any, **keywords: Any) -> Any:
            notice()
            return call(*arguments, **keywords)

        with contextlib.ExitStack() as stack:
            for owner, name in self._collectives:
                stack.enter_context(_replaced(owner, {name: partial(noticed, getattr(owner, name))}))
            yield


def joined(gang: Gang, counts: list[int], own: Callable[[], Any]) -> np.ndarray:
    """All ranks' arrays, end to end. A rank without rows is not asked for one."""
    parts = gang.all_gather(own() if counts[gang.rank] else None)
    return np.concatenate([each for each in parts if each is not None])


def _called(metric: Callable[..., Any], predictions: np.ndarray, matrix: object) -> Results:
    found = metric(predictions, matrix)
    return [
        (name, float(value), *rest) for name, value, *rest in (found if isinstance(found, list) else [found])
    ]


def _agreed(ranks: Sequence[Results | None]) -> Results | None:
    """The first rank's results, if the others have the same, up to rounding."""
    first = ranks[0]
    for each in ranks:
        if first is None or each is None or [name for name, *_ in each] != [name for name, *_ in first]:
            return None
        if not np.allclose([own[1] for own in each], [own[1] for own in first], 1e-6, 0, equal_nan=True):
            return None
    return first


@contextlib.contextmanager
def _replaced(owner: object, attributes: Mapping[str, object]) -> Iterator[None]:
    """The object stays the same one, since a metric may ask which set it has been given."""
    own = vars(owner)
    earlier = {name: own[name] for name in attributes if name in own}
    own.update(attributes)
    try:
        yield
    finally:
        for name in attributes:
            del own[name]
        own.update(earlier)
