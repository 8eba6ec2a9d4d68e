"""The arrays and floats that a function reads, which must be equal on all ranks in every call.

A check finds them by changing them for a moment, since a function may reach timings that it never reads.
Each call then adds them to running digests, which the ranks compare before a snapshot is saved.
"""

import contextlib
from collections.abc import Callable, Collection, Iterator, Mapping
from functools import partial
from types import CellType, FunctionType
from typing import Any

import numpy as np
from xxhash import xxh3_64_intdigest

from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.carried import arrays
from drumline.training.member.carried.digests import array_digest
from drumline.training.member.carried.kinds import behind, contents, kind_of
from drumline.training.member.carried.marks import Leaf, is_flat, put_in_slot
from drumline.training.member.carried.walk import Path, walk

# A call digests this much, or as much as its result has. Snapshots digest the rest.
DIGESTED_BYTES = 2**18
MOST_TRIALS = 48  # In one check. The next goes on with the rest.
Unit = list[tuple[Path, Leaf]]  # Found to be read or not as a whole.


class Inputs:
    """Those of one function. A process that takes this one's place needs them too."""

    def __init__(self) -> None:
        self.running: dict[Path, int] = {}
        # The steps to them, each from the result of an earlier one, and which of those each path ends with.
        self._way: list[tuple[int, Any]] = []
        self._ends: list[int] = []
        self._large: dict[Path, Any] = {}  # As the last call had them, until they have been compared.

    def forget_large(self) -> None:
        self._large = {}

    def find(
        self,
        group: CollectiveGroup,
        roots: Mapping[str, Any],
        is_scratch: Callable[[str], bool],
        has_usual_result: Callable[[], bool],
    ) -> None:
        """A collective call, once the ranks have had equal results. So what differs now is not read."""
        found = dict(_numbers_in(roots))
        own = {path: _digest(leaf.value, 0) for path, leaf in found.items() if path not in self.running}
        own |= dict.fromkeys(self.running, 0)
        first = group.broadcast(own)
        unfit = [own.get(path) != digest or is_scratch(dotted(path)) for path, digest in first.items()]
        fit = [path for path, is_unfit in zip(first, _any(group, unfit), strict=True) if not is_unfit]
        read = set(
            read_among([(path, found[path]) for path in fit if path not in self.running], has_usual_result)
        )
        is_read = _any(group, [path in read or path in self.running for path in fit])
        self.running = {
            path: self.running.get(path, 0) for path, each in zip(fit, is_read, strict=True) if each
        }
        starts = dict.fromkeys(
            [(), *(path[:end] for path in self.running for end in range(1, len(path) + 1))]
        )
        numbers = {path: number for number, path in enumerate(starts)}
        self._way = [(numbers[path[:-1]], path[-1]) for path in starts if path]
        self._ends = [numbers[path] for path in self.running]

    def note_call(self, roots: Mapping[str, Any], result_bytes: int) -> None:
        left, running, self._large = max(DIGESTED_BYTES, result_bytes), self.running, {}
        found: list[Any] = [roots]
        for holder, step in self._way:
            found.append(_behind(found[holder], step))
        for (path, digest), at in zip(running.items(), self._ends, strict=True):
            value = found[at]
            if (size := value.nbytes if _is_numbers(value) else 0) > left:
                self._large[path] = value
            else:
                running[path], left = _digest(value, digest), left - size

    def digests(self, with_large: bool) -> Iterator[tuple[str, str]]:
        for path, digest in self.running.items():
            yield _shown(path), str(digest)
        for path, each in self._large.items() if with_large else ():
            if not arrays.is_read_only(each):
                yield f"all of {_shown(path)}", array_digest(each)
        self.forget_large()


def _any(group: CollectiveGroup, flags: Collection[bool]) -> list[int]:
    return list(group.all_reduce(np.array([*flags, 0], np.int64), "max", None).tolist()[:-1])


def _numbers_in(roots: Mapping[str, Any]) -> Iterator[tuple[Path, Leaf]]:
    """By the function's own way to them if it has one, which stays right when a name is bound anew."""
    seen = set()
    for name, root in roots.items():
        for found in walk({name: root}, lambda _, obj: "whole" if is_flat(obj) else kind_of(obj), True):
            if isinstance(found.obj, float | np.floating) or (
                _is_numbers(found.obj) and id(found.obj) not in seen
            ):
                seen.add(id(found.obj))
                yield found.path, Leaf(found.obj, found.slot)


def _is_numbers(value: Any) -> bool:
    if type(value) is np.ndarray:
        return value.dtype.kind in "biufc"
    return kind_of(value) == "array" and arrays.is_dense(value)


def read_among(numbers: Unit, has_usual_result: Callable[[], bool]) -> Iterator[Path]:
    """Changes many at once, and halves those that matter. What cannot be changed counts as read."""
    changeable = {path for path, leaf in numbers if _can_change(leaf)}
    yield from (path for path, leaf in numbers if path not in changeable and _is_numbers(leaf.value))
    parameters = [
        each for each in numbers if each[0] in changeable and getattr(each[1].value, "requires_grad", False)
    ]
    others = changeable - {path for path, _ in parameters}
    units = [parameters] * bool(parameters) + [[each] for each in numbers if each[0] in others]
    untried = [units] if units else []
    for _ in range(MOST_TRIALS):
        if not untried:
            return
        units = untried.pop()
        leaves = [each for unit in units for each in unit]
        with contextlib.ExitStack() as changes, np.errstate(all="ignore"):
            for number, (_, leaf) in enumerate(leaves):
                changes.enter_context(_changed(leaf, 1 + number % 61 / 64))  # Equal changes could cancel.
            with contextlib.suppress(Exception):  # The function may assert something about its state.
                if has_usual_result():
                    continue
        if len(units) == 1:
            yield from (path for path, _ in leaves)
        else:
            untried += units[len(units) // 2 :], units[: len(units) // 2]


def _can_change(leaf: Leaf) -> bool:
    """Not memory that a file or another process has too."""
    if not _is_numbers(value := leaf.value):
        return bool(leaf.slot)
    if not isinstance(value, np.ndarray):
        return not (value.is_shared() or value.is_quantized or value.is_inference() or 0 in value.stride())
    owner = value
    while isinstance(owner.base, np.ndarray):
        owner = owner.base
    return value.flags.writeable and owner.base is None


@contextlib.contextmanager
def _changed(leaf: Leaf, by: float) -> Iterator[None]:
    """Integers become zeros, or ones if they were that, since native code may trust them as indexes."""
    if not _is_numbers(leaf.value):
        is_put = put_in_slot(leaf, other := leaf.value + by)
        yield
        if is_put:
            put_in_slot(Leaf(other, leaf.slot), leaf.value)
        return
    data = leaf.value if isinstance(leaf.value, np.ndarray) else leaf.value.data
    before = arrays.copy_of(data)
    data[...] = before + by if "float" in str(data.dtype) else not before.any()
    yield
    data[...] = before


def _digest(value: Any, seed: int) -> int:
    if type(value) is np.ndarray and value.dtype.char in "?bBhHiIlLqQefd":
        return xxh3_64_intdigest(np.ascontiguousarray(value), seed)  # type: ignore[arg-type]
    text = array_digest(value) if _is_numbers(value) else repr(value) if kind_of(value) == "value" else ""
    return xxh3_64_intdigest(text.encode(errors="replace"), seed)


def _behind(obj: Any, step: Any) -> Any:
    """None if the step leads nowhere now. It runs in every call, so the usual ones come first."""
    try:
        if type(step) is tuple:
            return list(contents(obj, kind_of(obj)).values())[step[1]]
        if (cls := type(obj)) is tuple or cls is list or cls is dict:
            return obj[step]
        if cls is CellType:
            return obj.cell_contents
        if cls is FunctionType and step in (names := obj.__code__.co_freevars):
            return obj.__closure__[names.index(step)]
        if cls is partial and step in ("args", "func", "keywords"):
            return getattr(obj, step)
        if step in (held := getattr(obj, "__dict__", ())) and not isinstance(obj, dict):
            return held[step]
        held = contents(obj, kind := kind_of(obj))
        return held[step] if step in held else behind(obj, kind)[step]
    except (LookupError, TypeError, ValueError):
        return None


def dotted(path: Path) -> str:
    """As `leaves_of` names it."""
    return ".".join(str(step[1] if type(step) is tuple else step) for step in path)


def _shown(path: Path) -> str:
    return dotted(
        tuple(step for step in path if step not in ("cell_contents", "<globals>", "__wrapped__"))
    ).removeprefix("fn.")
