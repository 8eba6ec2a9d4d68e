"""Checks that a function's result, and the program's, cannot depend on which member computed a piece."""

from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any, NoReturn

import numpy as np
from xxhash import xxh3_64_intdigest

from drumline.errors import GangFailedError
from drumline.training.collectives.exchange import Array
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.carried import arrays
from drumline.training.member.carried.kinds import contents, kind_of, put_back
from drumline.training.member.carried.marks import Leaf, Marks, is_flat, leaves_of, marks_below, marks_of
from drumline.training.member.map_reduce import memos
from drumline.training.member.map_reduce.constants import constants_of
from drumline.training.member.map_reduce.inputs import Inputs, read_among
from drumline.training.member.state.tracking import Tracker
from drumline.training.repeats import some_of

Rows = dict[str, Array]
# A NaN of our own. Arithmetic passes its bits on, and a program's own NaNs have others.
_POISON_BITS = 0x7FD5A000
POISON = np.uint32(_POISON_BITS).view(np.float32)


@dataclass
class Findings:
    """What the checks of one function have shown. A process that takes this one's place needs them too."""

    calls: int = 0
    step: int = -1  # Of the last call.
    epoch: int = -1  # Likewise.
    result_bytes: int = 0  # Likewise.
    scratch_constants: set[str] = field(default_factory=set)
    # What the first check changed alike for both pieces. Ranks agree on a cache, but not on a maximum.
    settled: list[str] = field(default_factory=list)
    inputs: Inputs = field(default_factory=Inputs)
    caches: set[str] = field(default_factory=set)  # Those that it has been seen to fill.
    overwritten: set[str] = field(default_factory=set)  # Scratch space of which it reads no earlier value.


class Purity:
    """All ranks run the function on the same two pieces in turn, twice.

    What then differs between the pieces is scratch space. What differs between the two turns is not, and a
    result that differs between ranks comes from a rank's own state.
    """

    def __init__(self, group: CollectiveGroup, tracker: Tracker, arithmetic: str) -> None:
        self.is_poisoned = False
        self._group, self._tracker, self._arithmetic = group, tracker, arithmetic
        self._scratch: list[str] = []
        self._undo: list[Callable[[], None]] = []

    def check(self, fn: Any, run: Callable[[Rows], Array], piece: Rows, found: Findings) -> dict[str, Any]:
        """A collective call. Returns the scratch space, for `poison`."""

        def digest_for(rows: Rows) -> int:
            return xxh3_64_intdigest(run({name: each.copy() for name, each in rows.items()}).tobytes())

        one = self._group.broadcast(piece)
        other = {name: column[np.arange(len(column)) // 2] for name, column in one.items()}
        tracked, at_first = self._tracked_marks(), marks_of(leaves := leaves_of({}, {"fn": fn}))
        misses = memos.misses_in(leaves)
        results, marks, constants, older = [], [], [], {}
        for turn, rows in enumerate((one, other, one, other)):
            results.append(digest_for(rows))
            marks.append(marks_of(leaves := leaves_of({}, {"fn": fn})))
            constants.append(constants_of(fn))
            if turn == 2:
                older = {
                    name: _copy_of_floats(leaves[name].value)
                    for name in _differing(*marks[1:]) & leaves.keys()
                }
                if self._group.size > 1:
                    unit = [((name,), leaves[name]) for name in sorted(older)]
                    read = read_among(
                        [each for each in unit if kind_of(each[1].value) == "array"],
                        lambda: digest_for(one) == results[0],
                    )
                    found.overwritten = (found.overwritten | older.keys()) - {path[0] for path in read}
        now = memos.misses_in(leaves)
        found.caches |= _differing(misses, now)
        entries = {name: memos.digest_unless_pure(leaves[name].value) for name in found.caches & now.keys()}
        pure = [name for name, digest in entries.items() if digest is None]
        at_first, *marks = (memos.without_entries(each, pure) for each in (at_first, *marks))
        if changed := _differing(tracked, self._tracked_marks()):
            raise _changes(changed, "which is tracked")
        if changed := _differing(marks[0], marks[2]) | _differing(marks[1], marks[3]):
            raise _changes(changed, "and builds on what an earlier piece left there")
        if results[:2] != results[2:]:
            raise GangFailedError(
                "map_reduce's function gave two results for the same rows. It may draw random numbers only "
                "from the global generators of Python, NumPy and PyTorch, and may not use the clock, or code "
                "that is compiled anew after its first calls"
            )
        if not found.calls:
            found.settled = sorted(_differing(at_first, marks[3]) - older.keys())
        found.scratch_constants |= _differing(*constants[2:])
        self._compare_caches({name: entries[name] for name in sorted(entries.keys() - pure)})
        self._compare_ranks([*results, *(marks[3].get(name, 0) for name in found.settled)], marks[3])
        # Members fill a cache with other entries, and scratch space with other pieces' numbers.
        changed = {*found.settled, *found.caches, *older} & leaves.keys()
        filled = tuple(
            f"{name}."
            for name in changed
            if name in found.caches or isinstance(leaves[name].value, dict | list)
        )
        if self._group.size > 1:
            found.inputs.find(
                self._group,
                self.roots(fn),
                lambda name: name in changed or name.startswith(filled),
                lambda: digest_for(one) == results[0],
            )
        return {name: (leaves[name], then) for name, then in older.items() if name in marks[3]}

    def compare_constants(self, constants: dict[str, Any]) -> None:
        """A collective call. Every call compares their digest too, but can name none."""
        digests = {name: xxh3_64_intdigest(repr(each).encode()) for name, each in constants.items()}
        for rank, theirs in enumerate(gathered := self._group.all_gather(digests)):
            if names := _differing(gathered[0], theirs):
                raise _depends_on_rank(0, rank, names)

    def poison(self, scratch: Mapping[str, tuple[Leaf, Any]]) -> None:
        """Until `cure`, the floats that differed between the pieces are NaN, which shows any use of them."""
        self._scratch = list(scratch)
        for (value, slot), then in scratch.values():
            if (now := _floats_of(value)) is not None and now.flags.writeable and np.shape(then) == now.shape:
                self._undo.append(_poison_array(now, now != then))
            elif isinstance(value, float | np.floating) and slot and kind_of(slot[0]) != "link":
                self._undo.append(_poison_variable(*slot))
        self.is_poisoned = bool(self._undo)

    def cure(self) -> None:
        while self._undo:
            self._undo.pop()()

    def check_step(self) -> None:
        """Call at the end of a step in which scratch was poisoned."""
        self.cure()
        self.is_poisoned = False
        if spread := [name for name, leaf in self._tracker.leaves().items() if _has_poison(leaf.value)]:
            raise self._scratch_was_read(some_of(spread))

    def check_reported(self, name: str, value: float) -> None:
        if _has_poison(value):
            raise self._scratch_was_read(f"the reported {name}")

    def roots(self, fn: Any) -> dict[str, Any]:
        """A library's object may hide the function's own way to a tracked array."""
        return {"fn": fn, "tracked": self._tracker.objects}

    def _scratch_was_read(self, what: str) -> GangFailedError:
        return GangFailedError(
            f"{what} came from what map_reduce's function left in {some_of(self._scratch)}. That is scratch "
            "space, and holds whichever piece this member computed last. Return the numbers with the sums"
        )

    def _tracked_marks(self) -> Marks:
        return marks_below(self._tracker.states())

    def _compare_caches(self, digests: Mapping[str, int | None]) -> None:
        firsts: dict[str, Mapping[str, int | None]] = {}
        for arithmetic, theirs in self._group.all_gather((self._arithmetic, digests)):
            if names := _differing(firsts.setdefault(arithmetic, theirs), theirs):
                raise GangFailedError(
                    f"map_reduce's function fills the cache of {some_of(names)}, which holds other results "
                    "than a new call gives. Any member may compute any piece, so a cached function may "
                    "depend only on its arguments, and its results may not be changed. Remove the cache"
                )

    def _compare_ranks(self, results: list[int], marks: Marks) -> None:
        firsts: dict[str, int] = {}
        offers = self._group.all_gather((self._arithmetic, results))
        for rank, offer in enumerate(offers):
            if offer != offers[first := firsts.setdefault(offer[0], rank)]:
                ours, theirs = (self._group.broadcast(marks, root) for root in (first, rank))
                raise _depends_on_rank(
                    first, rank, _differing(ours, theirs) or ["gang.rank or a library's state"]
                )


def refuse_in_piece(what: str) -> NoReturn:
    raise RuntimeError(f"map_reduce's function may not {what}, since any member may compute any rank's piece")


def _depends_on_rank(one: int, other: int, names: Collection[str]) -> GangFailedError:
    return GangFailedError(
        f"map_reduce's function depends on state that differs between ranks {one} and {other}, among: "
        f"{some_of(names)}. Any member may compute any piece, so it may use only its rows and what all ranks "
        "share, and no value such as the length of a rank's own batch. Put that into the batch as a column"
    )


def _changes(names: Collection[str], why: str) -> GangFailedError:
    return GangFailedError(
        f"map_reduce's function changes {some_of(names)}, {why}. Any member may compute any piece, so it may "
        "change only scratch space that it overwrites. Return the numbers with the sums, and update that "
        "state after the call. For batch normalisation, use all_reduce"
    )


def _differing(one: Mapping[str, Any], other: Mapping[str, Any]) -> set[str]:
    return {name for name in one.keys() | other.keys() if repr(one.get(name)) != repr(other.get(name))}


def _floats_of(value: Any) -> Array | None:
    """The memory of a dense array or tensor of float32 or float64."""
    if (
        kind_of(value) != "array"
        or not arrays.is_dense(value)
        or str(value.dtype)[-7:] not in ("float32", "float64")
    ):
        return None
    return np.asarray(arrays.data_of(value))


def _copy_of_floats(value: Any) -> Array | None:
    return None if (floats := _floats_of(value)) is None else floats.copy()


def _is_poison(floats: Any) -> Any:
    with np.errstate(all="ignore"):
        return np.asarray(floats).astype(np.float32).view(np.uint32) & 0x7FFFFFFF == _POISON_BITS


def _has_poison(value: Any) -> bool:
    return any(bool(_is_poison(each).any()) for each in _all_floats(value))


def _all_floats(value: Any) -> Iterator[Any]:
    if is_flat(value):
        yield [
            each for each in contents(value, kind_of(value)).values() if isinstance(each, float | np.floating)
        ]
    elif isinstance(value, float | np.floating):
        yield value
    elif (floats := _floats_of(value)) is not None:
        yield floats


def _poison_array(array: Array, mask: Any) -> Callable[[], None]:
    before = array.copy()
    np.copyto(array, POISON, where=mask)
    return lambda: np.copyto(array, before, where=_is_poison(array) & ~_is_poison(before))


def _poison_variable(holder: Any, key: Any) -> Callable[[], None]:
    def undo() -> None:
        if contents(holder, kind).get(key) is poison:
            put_back(holder, kind, contents(holder, kind) | {key: before})

    before = contents(holder, kind := kind_of(holder))[key]
    put_back(holder, kind, contents(holder, kind) | {key: (poison := type(before)(POISON))})
    return undo
