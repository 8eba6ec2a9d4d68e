"""One digest of all that a helper would be sent. A fork that has the member's computes a piece as it does."""

import io
import pickle
from collections.abc import Collection
from typing import Any

import numpy as np
from xxhash import xxh3_64_intdigest

from drumline.training.member.carried.kinds import Kind, kind_of
from drumline.training.member.carried.marks import leaves_of
from drumline.training.member.map_reduce import memory
from drumline.training.member.map_reduce.memory import Span, UnmirroredError
from drumline.training.member.map_reduce.mirror import TOO_MUCH, Mirror, _Pickler


class Fingerprint(Mirror):
    """Make it just before the fork. It leaves out scratch space, which holds each process's last piece."""

    def __init__(self, fn: Any, most_bytes: int, scratch: Collection[str]) -> None:
        leaves = [leaf for name, leaf in leaves_of({}, {"fn": fn}).items() if name in scratch]
        self._slots = [leaf.slot for leaf in leaves if leaf.slot]
        self._scratch_keys: dict[int, set[Any]] = {}  # By holder.
        super().__init__(fn, most_bytes)
        gaps = memory.merged(memory.span_of(each) for each, _ in leaves if _fills_its_span(each))
        spans = [(start, start + len(data)) for start, data in self._regions.all]
        self._read = [memory.bytes_at(each) for each in _without(spans, gaps)]
        self._spare_bytes = most_bytes - self._entry_bytes - sum(map(len, self._read))
        if self._spare_bytes < 0:
            raise UnmirroredError(TOO_MUCH)

    def digest(self, fn: Any, call: bytes) -> int:
        """Raises `UnmirroredError` for a change that it cannot show."""
        moved, changed = self._check_unchanged(), {}
        for index, held in self._changes():
            keys, at_fork = self._scratch_keys.get(index, ()), self._holders[index].at_fork
            now, then = ([each for each in both.items() if each[0] not in keys] for both in (held, at_fork))
            if len(now) != len(then) or any(a is not c or b is not d for (a, b), (c, d) in zip(now, then)):  # noqa: B905
                changed[index] = now
        digest = xxh3_64_intdigest(call)
        if changed or moved or fn is not self._fn:
            digest = xxh3_64_intdigest(self._pickled((fn, changed, moved)), digest)
        for data in self._read:
            digest = xxh3_64_intdigest(data, digest)  # type: ignore[arg-type]
        return digest

    def _pickled(self, changes: object) -> bytes:
        try:
            _ByValue(file := io.BytesIO(), self, self._spare_bytes).dump(changes)
        except (pickle.PicklingError, TypeError, AttributeError, ValueError, RecursionError) as error:
            raise UnmirroredError(TOO_MUCH) from error
        return file.getvalue()

    def _hold(self, obj: Any, kind: Kind) -> None:
        if keys := {key for holder, key in self._slots if holder is obj}:
            self._scratch_keys[len(self._holders)] = keys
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


def _fills_its_span(value: Any) -> bool:
    if kind_of(value) != "array" or not memory.is_plain(value):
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
