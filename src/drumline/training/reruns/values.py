"""The values in a training function that the next attempt may not have, and how to put the first back.

A function is a skeleton and a list of such values. A later call with the same skeleton brings the code, the
arrays and the refs, so storing the list is storing the call.
"""

import contextlib
import datetime as dt
import enum
import functools
import io
import os
import pickle
import re
import sys
import uuid
from collections.abc import Iterator
from pathlib import PurePath
from typing import Any, NamedTuple

from drumline.data.reruns.description import ValueDigester, digest_of
from drumline.errors import Error
from drumline.runtime.api import ActorHandle, ObjectRef, get
from drumline.runtime.reruns import fresh
from drumline.runtime.reruns.files import script
from drumline.runtime.serialization import CodePickler
from drumline.runtime.variables.api import data_variables

MOST_VALUES, LONGEST_TEXT = 2048, 1024  # Any more are data, which must be equal.
REF_WAIT_S = 1.0  # The task behind a ref may be waiting for the call that is being described.
_MOST_CHARACTERS = 100_000
_KINDS = str, int, float, dt.datetime, dt.date, dt.timedelta, uuid.UUID
_TEXTS = str, PurePath, uuid.UUID
_PROGRAM, _NONE = "<program>", object()


class Difference(enum.IntEnum):
    NONE = 0
    FRESH = 1  # A label: each attempt drew it, or read it from the clock.
    HELD = 2  # An actor, or a ref whose value had not come. No attempt can hand those to the next.
    OTHER = 3


class Held(NamedTuple):
    """Stands for what cannot be stored. The present one takes its place."""

    kind: str
    digest: str  # Empty if it is not known.


class Value(NamedTuple):
    value: Any
    fresh: list[str]


class Parted(ValueDigester):
    def __init__(self, function: object) -> None:
        super().__init__()
        self.values: list[Value] = []
        self.refs: dict[int, ObjectRef[Any]] = {}  # Those whose values have not come, by position.
        self._room = _MOST_CHARACTERS
        self.skeleton = self.digest(function)

    @property
    def exact(self) -> str:
        return digest_of([self.skeleton, [each.value for each in self.values]])

    def wait_for(self, position: int, timeout: float | None) -> None:
        with contextlib.suppress(Error):
            self.values[position] = Value(
                Held("ref", digest_of(get(self.refs[position], timeout=timeout))), []
            )
            del self.refs[position]

    def set_apart(self, value: Any) -> str | None:
        if held := _held(value):
            self.values.append(Value(held, []))
            if isinstance(value, ObjectRef):
                self.refs[position := len(self.values) - 1] = value
                self.wait_for(position, REF_WAIT_S)
            return held.kind
        if not _may_differ(value) or len(self.values) >= MOST_VALUES or self._room < 0:
            return None
        self._room -= len(value) if type(value) is str else 0
        value = _with_text(value, os.path.dirname(script()) or "\0", _PROGRAM)
        self.values.append(Value(value, fresh.parts_of(value, may_be_round=True)))
        return type(value).__name__


def difference(old: Value, new: Value) -> Difference:
    was, value = old.value, new.value
    if type(was) is not type(value):
        return Difference.OTHER
    if isinstance(value, Held):
        is_known = was.digest and value.digest
        if is_known and was == value:
            return Difference.NONE
        return Difference.OTHER if is_known else Difference.HELD
    if repr(was) == repr(value):
        return Difference.NONE
    # A part that was fresh then may have been kept, as `once` does.
    parts = re.compile("|".join(map(re.escape, sorted({*old.fresh, *new.fresh}, key=len)[::-1])) or "(?!)")
    is_text = isinstance(value, _TEXTS)
    masked = [parts.sub("\0", str(each)) for each in (was, value)]
    is_label = masked[0] == masked[1] if is_text else old.fresh and new.fresh
    return Difference.FRESH if is_label else Difference.OTHER


def is_other_text(old: Value, new: Value) -> bool:
    return isinstance(new.value, _TEXTS) and old.value != new.value


def renamed(text: str, pairs: list[tuple[Value, Value]]) -> str:
    """A path of the stored call, with the present call's ids and times."""
    for was, now in (pair for pair in pairs if repr(pair[0].value) != repr(pair[1].value)):
        first, second = (_spellings(each) for each in (was, now))
        gone = [part for part in first if part not in second]
        come = [part for part in second if part not in first]
        for before, after in zip(gone, come, strict=False):
            text = text.replace(before, after)
    return text


@contextlib.contextmanager
def stored_function(function: object, old: list[Value], new: list[Value]) -> Iterator[object | None]:
    """A copy of the function with its stored values, which its modules hold too meanwhile.

    None if one of them lies where it cannot be put back.
    """
    folder, swaps = os.path.dirname(script()), {}
    for was, now in zip(old, new, strict=True):
        if not isinstance(now.value, Held) and repr(was.value) != repr(now.value):
            swaps[repr(_with_text(now.value, _PROGRAM, folder))] = _with_text(was.value, _PROGRAM, folder)
    with contextlib.ExitStack() as stack:
        shared: dict[int, Any] = {}  # By the id of a module's object, that or the one that now has its place.
        for variable in data_variables()[0] if swaps else ():
            *above, name = variable.path
            if (swapped := _swapped(variable.value, swaps, shared, True)) is not variable.value:
                holder = functools.reduce(getattr, above, sys.modules[variable.module])
                setattr(holder, name, swapped)
                stack.callback(setattr, holder, name, variable.value)
            shared[id(variable.value)] = swapped
        copies = (_swapped(function, swaps, shared, keeps_classes) for keeps_classes in (True, False))
        yield next((each for each in copies if _has_values(each, old)), None)


def _has_values(function: object, stored: list[Value]) -> bool:
    found = Parted(function).values
    pairs = (pair for pair in zip(stored, found, strict=False) if not isinstance(pair[0].value, Held))
    return len(found) == len(stored) and all(repr(one.value) == repr(other.value) for one, other in pairs)


def _spellings(value: Value) -> list[str]:
    if isinstance(found := value.value, uuid.UUID):
        return [str(found), found.hex]
    if isinstance(found, _TEXTS):
        return value.fresh
    return (
        [str(found), str(int(found))]
        if value.fresh and isinstance(found, int | float) and found > 1e9
        else []
    )


def _swapped(value: Any, swaps: dict[str, Any], shared: dict[int, Any], keeps_classes: bool) -> Any:
    """A copy with those values in place of the present ones, or itself if it has none of them."""
    found: list[tuple[Any, Any]] = []

    class Pickler(CodePickler):
        def persistent_id(self, each: Any) -> Any:
            if _may_differ(each):
                other = swaps.get(repr(each), _NONE)
            elif isinstance(each, type):
                other = each if keeps_classes and each.__module__ == "__main__" else _NONE
            else:
                other = shared.get(id(each), _NONE)
            if other is _NONE:
                return None
            found.append((each, other))
            return b"%d" % (len(found) - 1)

    class Unpickler(pickle.Unpickler):
        def persistent_load(self, position: bytes) -> Any:
            return found[int(position)][1]

        def find_class(self, module: str, name: str) -> Any:
            """Given a class's id, cloudpickle would fill the program's own class with the copy's contents."""
            make = super().find_class(module, name)
            if module.startswith("cloudpickle") and name.startswith("_make_skeleton_"):
                return lambda *arguments: make(*arguments[:-2], None, arguments[-1])
            return make

    try:
        Pickler(file := io.BytesIO(), protocol=5).dump(value)
        has_any = any(each is not other for each, other in found)
        return Unpickler(io.BytesIO(file.getvalue())).load() if has_any else value
    except Exception:  # It stays with its process, as a connection does.
        return value


def _held(value: Any) -> Held | None:
    if isinstance(value, ObjectRef | ActorHandle):
        return Held("ref" if isinstance(value, ObjectRef) else "actor", "")
    if (torch := sys.modules.get("torch")) and type(value) is torch.nn.Parameter and value.requires_grad:
        return Held(f"parameter {tuple(value.shape)} {value.dtype}", digest_of(value))
    return None


def _may_differ(value: Any) -> bool:
    """Each attempt must decide this alike, whatever its value is."""
    return isinstance(value, PurePath) or (
        type(value) in _KINDS and not (type(value) is str and len(value) > LONGEST_TEXT)
    )


def _with_text(value: Any, old: str, new: str) -> Any:
    has_it = isinstance(value, str | PurePath) and old in str(value)
    return type(value)(str(value).replace(old, new)) if has_it else value
