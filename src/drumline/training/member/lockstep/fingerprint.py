"""One digest of all that a helper would be sent. A fork that has the member's computes a piece as it does."""

import io
import os
import pickle
import sys
from collections.abc import Collection, Mapping
from contextlib import suppress
from contextvars import Context, copy_context
from itertools import chain, zip_longest
from typing import Any

import numpy as np
from xxhash import xxh3_64_intdigest

from drumline.training.member.carried.kinds import Kind, kind_of
from drumline.training.member.carried.marks import leaves_of
from drumline.training.member.lockstep.glance import Glance, behind_contents, behind_reader
from drumline.training.member.map_reduce import libraries, memory
from drumline.training.member.map_reduce.memory import Span, UnmirroredError
from drumline.training.member.map_reduce.mirror import TOO_MUCH, Mirror, _Pickler
from drumline.training.member.map_reduce.reach import are_same


class Fingerprint(Mirror):
    """Make it just before the fork. It leaves out the scratch space that each process's last piece filled."""

    def __init__(self, fn: Any, most_bytes: int, scratch: Collection[str]) -> None:
        leaves = [leaf for name, leaf in leaves_of({}, {"fn": fn}).items() if name in scratch]
        self._slots = [leaf.slot for leaf in leaves if leaf.slot]
        self._scratch_keys: dict[int, set[Any]] = {}  # By holder.
        self._glanced: dict[int, list[Any]] = {}  # Likewise.
        _refuse_lasting_caches()
        super().__init__(fn, most_bytes)
        self._choose_glanced()
        behind = [behind_reader(each) for each in self._fixed]
        # PyTorch's settings and tensors, and what is pickled, show only to the whole check.
        has_more = self._opaque or self._marks != [libraries.settings] or "torch" in sys.modules
        self._can_be_still = None not in behind and not has_more
        self._still_objects = [vars(os.environ)["_data"], *zip(self._typed), *chain(*filter(None, behind))]
        self._still: tuple[Glance, Context, str] | None = None
        scratch_arrays = [each for each, _ in leaves if _fills_its_span(each)]
        gaps = memory.merged(map(memory.span_of, scratch_arrays))
        # Not those that are views of another, and not by their addresses, since one may be resized.
        whole = {memory.span_of(each): each for each in scratch_arrays}
        gaps = [span for span in gaps if span in whole]
        self._scratch = [whole[span] for span in gaps]
        spans = [(start, start + len(data)) for start, data in self._regions.all]
        # Whether it reaches memory that others can change, and that no digest covers.
        reached = [span for span in map(memory.span_of, self._arrays) if span[1]]
        self.reaches_shared = any(self._regions.find(span) is None for span in reached)
        self._read = [memory.bytes_at(each) for each in _without(spans, gaps)]
        self._spare_bytes = most_bytes - self._entry_bytes - sum(map(len, self._read))
        if self._spare_bytes < 0:
            raise UnmirroredError(TOO_MUCH)
        self._of_the_loop = 0  # A digest of all that it has put into scratch space.
        self.leave_scratch()

    def leave_scratch(self) -> None:
        """Call after the function's last run in a call."""
        self._left = self._scratch_now()

    def take_up_scratch(self) -> None:
        """Call before its first. The function may read what the loop has put there, also in later calls."""
        if (now := self._scratch_now()) != self._left:
            changed = [each for each, then in zip_longest(now, self._left) if each != then]
            self._of_the_loop = xxh3_64_intdigest(repr(changed).encode(), self._of_the_loop)

    def digest(self, fn: Any, call: bytes) -> int:
        """Raises `UnmirroredError` for a change that it cannot show."""
        moved, changed = [] if self._is_still() else self._check_and_glance(), {}
        if not self._glance.is_same():
            self._choose_glanced()
        for index in self._unglanced:
            if (held := self._changed(index)) is not None:
                changed[index] = list(held.items())
        digest = xxh3_64_intdigest(call, self._of_the_loop)
        if changed or moved or fn is not self._fn:
            digest = xxh3_64_intdigest(self._pickled((fn, changed, moved)), digest)
        for data in self._read:
            digest = xxh3_64_intdigest(data, digest)  # type: ignore[arg-type]
        return digest

    def _scratch_now(self) -> list[object]:
        """What cannot be read equals nothing."""
        try:
            found: list[object] = list(map(_digest_of, self._scratch))
            for index, keys in self._scratch_keys.items():
                held, at_fork = self._holders[index].read(), self._holders[index].at_fork
                for key in keys:
                    is_same = key in held and held[key] is at_fork.get(key)
                    found.append(is_same or (key in held and self._pickled(held[key])))
            return found
        except UnmirroredError:
            return [os.urandom(8)]

    def _is_still(self) -> bool:
        """True only if the whole check would pass again. NumPy keeps its settings in the context."""
        if not self._still:
            return False
        glance, context, folder = self._still
        try:
            is_same = glance.is_same() and copy_context() == context and os.getcwd() == folder
        except Exception:  # A variable of the user's may be hard to compare.
            return False
        return is_same and self._memory_now() == self._memory

    def _check_and_glance(self) -> list[tuple[Any, Any]]:
        _refuse_lasting_caches()
        still = None
        if self._can_be_still:
            with suppress(OSError):  # The folder has gone.
                still = Glance(self._still_objects), copy_context(), os.getcwd()
        moved, self._still = self._check_unchanged(), still
        return moved

    def _pickled(self, changes: object) -> bytes:
        try:
            _ByValue(file := io.BytesIO(), self, self._spare_bytes).dump(changes)
        except (pickle.PicklingError, TypeError, AttributeError, ValueError, RecursionError) as error:
            raise UnmirroredError(TOO_MUCH) from error
        return file.getvalue()

    def _changed(self, index: int) -> dict[Any, Any] | None:
        """What that holder has now, unless it had that at the fork."""
        (read, _, then, parts), keys = self._holders[index], self._scratch_keys.get(index, ())
        if _holds(now := read(), parts):
            return None
        now, then = ({key: each[key] for key in each if key not in keys} for each in (now, then))
        return None if _holds(now, (*then, *then.values())) else now

    def _choose_glanced(self) -> None:
        """A holder that has once changed is read in full from then on."""
        holders, count = self._holders, -1
        while count != (count := len(self._glanced)):  # They are read last, in case a thread changes one.
            self._glance = Glance(chain.from_iterable(self._glanced.values()))
            same = (index for index in self._glanced if _holds(holders[index].read(), holders[index].parts))
            self._glanced = {index: self._glanced[index] for index in same}
        self._unglanced = [index for index in range(len(holders)) if index not in self._glanced]

    def _hold(self, obj: Any, kind: Kind) -> None:
        if keys := {key for holder, key in self._slots if holder is obj}:
            self._scratch_keys[len(self._holders)] = keys
        if objects := behind_contents(obj, kind):
            self._glanced[len(self._holders)] = objects
        super()._hold(obj, kind)


class _ByValue(_Pickler):
    """A new array has another address in each process."""

    def __init__(self, file: io.BytesIO, mirror: Mirror, most_bytes: int) -> None:
        super().__init__(file, mirror)
        self._left_bytes = most_bytes

    def reducer_override(self, obj: Any) -> Any:
        reduced = super().reducer_override(obj)
        if reduced is NotImplemented or reduced[0] is not Mirror._array:
            return reduced
        _, cls, span, layout = reduced[1]
        self._left_bytes -= span[1] - span[0]
        if self._left_bytes < 0:
            raise UnmirroredError(TOO_MUCH)
        data: Any = memory.bytes_at(span) if span[1] else b""
        return reduced[0], (cls, xxh3_64_intdigest(data), layout[:3]), *reduced[2:]


def _refuse_lasting_caches() -> None:
    """In these blocks PyTorch keeps a weight from its first use, whose step may differ between forks."""
    if not (torch := sys.modules.get("torch")):
        return
    depth = torch.autocast_increment_nesting() - 1
    torch.autocast_decrement_nesting()
    if depth or torch.nn.utils.parametrize._cache_enabled:
        raise UnmirroredError("a block of autocast, or of cached parametrizations")


def _digest_of(array: Any) -> int:
    is_simple = type(array) is np.ndarray and array.flags.c_contiguous and array.dtype.kind in "biuf"
    data: Any = array if is_simple else memory.bytes_at(memory.span_of(array))
    return xxh3_64_intdigest(data)


def _holds(held: Mapping[Any, Any], parts: tuple[Any, ...]) -> bool:
    return are_same((*held, *held.values()), parts)


def _fills_its_span(value: Any) -> bool:
    if kind_of(value) != "array" or not memory.is_plain(value) or 0 in value.shape:
        return False
    return bool(value.flags.forc if isinstance(value, np.ndarray) else value.is_contiguous())


def _without(spans: list[Span], gaps: list[Span]) -> list[Span]:
    """Both are in order."""
    left = []
    for start, end in spans:
        for first, last in gaps:
            if first < end and start < last:
                left.append((start, first))
                start = last
        left.append((start, end))
    return [(start, end) for start, end in left if start < end]
