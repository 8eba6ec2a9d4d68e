"""What a gang hands to the training function: an epoch and its batches."""

import sys
import weakref
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Literal, Protocol

from drumline.runtime.arguments import whole_number

if TYPE_CHECKING:
    from drumline.training.member.loop.rows import Rows

Batch = dict[str, Any]  # Each is an array, or `Lists`.
ListForm = Literal["objects", "offsets"]


def is_flat(lists: ListForm) -> bool:
    if lists not in ("objects", "offsets"):
        raise ValueError(f'lists must be "objects" or "offsets", not {lists!r}')
    return lists == "offsets"


@dataclass
class Reading:
    """How far an epoch's batches have been read, for a second `for` loop that takes them up."""

    batches: Iterator[tuple[Batch, int]] | None = None
    in_hand: tuple[int, int] | None = None  # The batch's rows, and the collective calls before it.
    is_over: bool = False
    limit: int | None = None  # The most batches that the epoch has.
    ahead: tuple[Batch, int] | None = None

    def peek(self) -> tuple[Batch, int] | None:
        self.ahead = self.ahead or next(self.batches or iter(()), None)
        return self.ahead


class Steps(Protocol):
    """The part of `StepController` that these classes call."""

    @property
    def rows(self) -> "Rows": ...
    def batches(self, epoch: "Epoch", size: int, reading: Reading) -> Iterator[Batch]: ...


class Epoch:
    """One pass over the rows. `index` counts from 0."""

    __slots__ = ("_batches", "_steps", "index")  # No checkpoint would hold an attribute that the loop added.

    def __init__(self, steps: Steps, index: int) -> None:
        self.index = index
        self._steps = steps
        self._batches: Callable[[], Iterator[Batch] | None] | None = None  # A weak reference.

    def batches(self, size: int, limit: int | None = None, *, lists: ListForm = "objects") -> "EpochBatches":
        """Yield this rank's remaining batches, as dicts of arrays by column that are the caller's to keep.

        Every rank gets the same number of batches. Each has at most `size` rows, and may have none.
        With `limit`, the epoch ends after that many batches, and its other rows are passed over.
        With `lists="offsets"`, a column of text or of lists of numbers is one `dl.Lists`.
        """
        if "data" not in self._steps.rows.loaders:
            raise RuntimeError("there are no batches, because dl.train was given no data")
        most = None if limit is None else whole_number(limit, "the limit of batches", 0)
        return EpochBatches(self, whole_number(size, "the batch size", 1), most, is_flat(lists))

    def _check_unread(self) -> None:
        if self._batches is not None:
            raise RuntimeError(
                "batches() may be called once in each epoch, apart from len(): a second pass is another epoch"
            )


class Epochs(Iterator[Epoch]):
    """The epochs that remain. Only a `for` loop holds its generator, so `break` closes that at once."""

    def __init__(self, begin: Callable[[], Generator[Epoch, None, None]]) -> None:
        self._begin = begin
        self.under_way: Callable[[], Generator[Epoch, None, None] | None] = lambda: None
        self._held: Iterator[Epoch] | None = None

    def __iter__(self) -> Iterator[Epoch]:
        if not (epochs := self.under_way()):
            self.under_way = weakref.ref(epochs := self._begin())
        return epochs

    def __next__(self) -> Epoch:
        self._held = iter(self)
        return next(self._held)

    def close(self) -> None:
        """End the loop, as `break` does where no variable holds its iterator."""
        if epochs := self.under_way():
            epochs.close()


class EpochBatches(Iterator[Batch]):
    """An epoch's batches. `len` counts those before a restart too, and waits until all rows are made."""

    def __init__(self, epoch: Epoch, size: int, limit: int | None, is_flat: bool) -> None:
        self._epoch, self._size, self._limit, self._is_flat = epoch, size, limit, is_flat
        self._reading: Reading | None = None
        self._held: Iterator[Batch] | None = None

    def __iter__(self) -> Iterator[Batch]:
        """Only a `for` loop holds the generator, so `break` closes that at once."""
        epoch = self._epoch
        if not self._reading:
            epoch._check_unread()
            epoch._steps.rows.loaders["data"].is_flat = self._is_flat
            self._reading = Reading(limit=self._limit)
        if not (batches := epoch._batches and epoch._batches()):
            epoch._batches = weakref.ref(batches := epoch._steps.batches(epoch, self._size, self._reading))
        return batches

    def __next__(self) -> Batch:
        self._held = iter(self)
        return next(self._held)

    def __len__(self) -> int:
        # A progress bar asks only for its total, which is not worth making every row before the first step.
        caller = sys._getframe(1)
        if (caller.f_globals.get("__name__"), caller.f_code.co_name) == ("tqdm.std", "__init__"):
            raise TypeError("the batches are not counted for a progress bar")
        count = self._epoch._steps.rows.count_batches(self._epoch.index, self._size)
        return count if self._limit is None else min(count, self._limit)

    def __bool__(self) -> bool:
        return True
