"""Brings all that a function reaches up to date in a forked process. See journal/helpers.md."""

import gc
import io
import mmap
import pickle
import sys
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from operator import attrgetter
from types import BuiltinFunctionType, CellType, FunctionType, MethodType, SimpleNamespace
from typing import Any, NamedTuple

import numpy as np

from drumline.training.member.carried import arrays, kinds
from drumline.training.member.carried.exempt import is_constant, is_exempt
from drumline.training.member.carried.kinds import CACHE, PLAIN, Kind, contents, kind_of, put_back
from drumline.training.member.carried.walk import is_unordered, walk
from drumline.training.member.map_reduce import libraries, memory
from drumline.training.member.map_reduce.memory import Regions, Span, UnmirroredError
from drumline.training.member.map_reduce.reach import ENTRY_BYTES, Reader, UnreadableError, are_same

ALIGNMENT = 64
TOO_MUCH = "too much state, or an object that cannot be pickled"
_GANG, _EPOCH = "drumline.training.member.handle.Gang", "drumline.training.member.loop.epoch.Epoch"
_LAYOUT = attrgetter("dtype", "shape", "strides")
_PICKLED_AS_THEY_ARE = OrderedDict, SimpleNamespace, partial, BuiltinFunctionType


class _Holder(NamedTuple):
    read: Callable[[], Mapping[Any, Any]]
    write: Callable[[Mapping[Any, Any]], object]
    at_fork: Mapping[Any, Any]
    parts: tuple[Any, ...]  # Its keys and values then.


class Mirror:
    """Make it just before the fork. Each object that it knows then has one id in both processes.

    A message is the whole difference from that moment, so none builds on an earlier one. It has every array's
    bytes, and the contents of each holder that has changed. Any other change raises `UnmirroredError`.
    """

    def __init__(self, fn: Any, most_bytes: int) -> None:
        libraries.refuse_newer_releases()
        self._fn, self._most_bytes = fn, most_bytes
        self._known: dict[int, Any] = {id(each): each for each in (self, MethodType, CellType)}
        self._functions: set[tuple[int, int]] = set()  # The code and globals whose variables are followed.
        self._holders: list[_Holder] = []
        self._empty: list[Any] = []  # Dicts, of which a PyTorch module has a dozen.
        self._arrays: list[Any] = []
        self._tensors: list[tuple[Any, Any, tuple[Any, ...]]] = []  # Each with its `data` and layout.
        self._opaque: list[Any] = []
        self._empty_caches: list[Any] = []
        self._typed: list[Any] = []
        self._shaped: list[Any] = []  # NumPy's arrays.
        # The results of the first must stay equal, and those of the second the same objects.
        self._marks: list[Callable[[], object]] = [libraries.settings]
        self._fixed: list[Callable[[], Iterable[Any]]] = []
        for _, obj, kind, held, edges, _ in walk({"fn": fn}, lambda _, obj: libraries.kind_in_fork(obj)):
            self._known[id(obj)] = obj
            self._follow(obj, kind)
            more = [*held, *(held.values() if is_unordered(obj) else ())]
            more += libraries.further(obj)
            more += [vars(obj)] if libraries.class_of(obj) == _GANG else []
            edges.update({("<more>", at): each for at, each in enumerate(more) if type(each) not in PLAIN})
        self._names = libraries.names_in(reached := list(self._known.values()))
        self._fixed += libraries.readers_of_names(reached)
        self._marks += libraries.readers_of_state(reached)
        for each in *self._shaped, *(tensor for tensor, _, _ in self._tensors):
            libraries.refuse_open_view(each, self._names)
        self._filled = len(self._holders)
        for each in self._empty:
            self._hold(each, "mapping")
        spans = memory.private_spans(self._arrays)
        self._regions, self._new = Regions((span[0], memory.bytes_at(span)) for span in spans), Regions(())
        self._entry_bytes = ENTRY_BYTES * sum(len(each.at_fork) for each in self._holders)
        self._marked, self._kept, self._memory = self._mark(), self._fixed_now(), self._memory_now()
        self._message = np.frombuffer(mmap.mmap(-1, most_bytes), np.uint8)
        self._own = np.frombuffer(mmap.mmap(-1, most_bytes, mmap.MAP_PRIVATE), np.uint8)

    def send(self, fn: Any, order: bytes) -> None:
        """In the member, while no helper reads."""
        moved, pickler = self._check_unchanged(), _Pickler(changes := io.BytesIO(), self)
        try:
            pickler.dump((fn, changed := dict(self._changes()), moved))
        except (pickle.PicklingError, TypeError, AttributeError, ValueError, RecursionError) as error:
            raise UnmirroredError(TOO_MUCH) from error
        at, places = ALIGNMENT, []
        for _, data in self._regions.all:
            at = self._write(at, data)
        for start, end in memory.merged(each for each in pickler.spans if self._regions.find(each) is None):
            places.append((start, at := at + (start - at) % ALIGNMENT, at + end - start))
            at = self._write(at, memory.bytes_at((start, end)))
        end = self._write(at, np.frombuffer(pickle.dumps((places, changes.getvalue(), order)), np.uint8))
        if end + self._entry_bytes + ENTRY_BYTES * sum(map(len, changed.values())) > self._most_bytes:
            raise UnmirroredError(TOO_MUCH)
        self._message[:8].view(np.int64)[0] = at

    def _check_unchanged(self) -> list[tuple[Any, Any]]:
        """Of all that cannot be sent. Returns the tensors that have other data."""
        is_same = self._memory_now() == self._memory and are_same(self._fixed_now(), self._kept)
        if not is_same or self._mark() != self._marked:
            raise UnmirroredError(
                "a set, a cache, a hook, or a library's object or setting that keeps changing"
            )
        return [(each, each.data) for each, _, layout in self._tensors if memory.layout_of(each) != layout]

    def receive(self) -> tuple[Any, bytes]:
        """In a helper. Returns what `send` was given."""
        at, message = ALIGNMENT, self._message
        for _, data in self._regions.all:
            data[:] = message[at : (at := at + len(data))]
        places, changes, order = pickle.loads(message[message[:8].view(np.int64)[0] :].data)
        for _, at, end in places:
            self._own[at:end] = message[at:end]
        self._new = Regions((start, self._own[at:end]) for start, at, end in places)
        fn, changed, moved = _Unpickler(changes, self._known).load()
        for tensor, data in moved:
            tensor.data = data
        for index, held in changed.items():
            self._holders[index].write(held)
        return fn, order

    def rewind(self) -> None:
        """In a helper, after a call. What the function has kept there may be of the old weights."""
        for tensor, data, layout in self._tensors:
            if memory.layout_of(tensor) != layout:
                tensor.data = data
        for index, _ in list(self._changes()):
            self._holders[index].write(self._holders[index].at_fork)
        for cache in self._empty_caches:
            cache.cache_clear()
        if torch := sys.modules.get("torch"):
            torch.clear_autocast_cache()
        # `receive` must not write to memory that a resized tensor has given back.
        assert all(data.data_ptr() == layout[-1] for _, data, layout in self._tensors)

    def _follow(self, obj: Any, kind: Kind) -> None:
        cls: Any = type(obj)
        if kinds.has_extras(cls):
            self._hold(obj, "attributes")
        if kind == "array" and memory.is_plain(obj):
            self._follow_array(obj)
        elif cls in (dict, OrderedDict) and not obj:
            self._empty.append(obj)
        elif issubclass(cls, set):  # Filling it anew could change its order.
            self._fixed.append(partial(list, obj))
        elif kind in kinds.CONTAINERS:
            self._hold(obj, kind)
            if cls is FunctionType:
                self._functions.add((id(obj.__code__), id(obj.__globals__)))
                self._known |= {id(each): each for each in (obj.__code__, obj.__globals__)}
                self._fixed.append(partial(attrgetter("__code__", "__defaults__", "__kwdefaults__"), obj))
                if libraries.further(obj):
                    self._fixed.append(partial(libraries.imports_of, obj))
            elif cls not in (CellType, kinds.Globals):
                self._typed.append(obj)
        elif cls is CACHE and kind == "link" and obj.cache_info().maxsize:
            self._fixed.append(lambda: sorted(gc.get_referents(obj), key=id))
            self._empty_caches += [] if obj.cache_info().currsize else [obj]
        elif (name := libraries.class_of(obj)) == _GANG:
            self._hold_named(obj._state, "step", "shown_step")
        elif kind == "fixed":
            self._opaque += [obj] if name != _EPOCH and name.startswith("drumline.") else []
        elif kind != "link" and not (is_exempt(obj) or is_constant(obj)):
            self._opaque.append(obj)

    def _follow_array(self, array: Any) -> None:
        if isinstance(array, np.ndarray):
            self._arrays.append(array)
            self._shaped.append(array)
            return
        self._arrays.append(data := array.data)
        self._tensors.append((array, data, memory.layout_of(array)))
        self._marks.append(partial(arrays.hooks_of, array))
        if array.is_leaf:
            self._hold_named(array, "requires_grad", "grad")

    def _hold(self, obj: Any, kind: Kind) -> None:
        self._holders.append(
            _holder(partial(contents, obj, kind), partial(put_back, obj, kind, natively=True))
        )

    def _hold_named(self, obj: Any, *names: str) -> None:
        def read() -> dict[str, Any]:
            return {name: getattr(obj, name) for name in names}

        self._holders.append(_holder(read, partial(_set_named, obj)))

    def _memory_now(self) -> list[object]:
        """While this stays equal, the regions can be read."""
        return [*map(_LAYOUT, self._shaped), *[data.data_ptr() for _, data, _ in self._tensors]]

    def _fixed_now(self) -> list[Any]:
        """Not their ids: each call of `id` runs a member's audit hooks."""
        found: list[Any] = list(map(type, self._typed))
        for read in self._fixed:
            found += read, *read()
        return found

    def _mark(self) -> list[object]:
        reader = Reader(self._most_bytes)
        try:
            for obj in self._opaque:
                reader.add_pickle(obj)
        except UnreadableError as error:
            raise UnmirroredError(TOO_MUCH) from error
        return [reader.digest.intdigest(), *[mark() for mark in self._marks]]

    def _changes(self) -> Iterator[tuple[int, Mapping[Any, Any]]]:
        holders = self._holders if any(self._empty) else self._holders[: self._filled]
        for index, (read, _, _, then) in enumerate(holders):
            if not are_same((*(now := read()), *now.values()), then):
                yield index, now

    def _write(self, at: int, data: Any) -> int:
        if (end := at + len(data)) > self._most_bytes:
            raise UnmirroredError(TOO_MUCH)
        self._message[at:end] = data
        return end

    def _array(self, cls: Any, span: Span, layout: tuple[Any, ...]) -> Any:
        data = self._regions.find(span)
        array = memory.array_in(self._new.find(span) if data is None else data, *layout)
        return array if type(array) in (cls, np.ndarray) else cls(array, requires_grad=False)


def _holder(read: Callable[[], Mapping[Any, Any]], write: Callable[[Mapping[Any, Any]], object]) -> _Holder:
    return _Holder(read, write, held := read(), (*held, *held.values()))


def can_be_mirrored(fn: Any, most_bytes: int) -> bool:
    try:
        return bool(Mirror(fn, most_bytes))
    except (UnmirroredError, OSError):
        return False


class _Pickler(pickle.Pickler):
    """Names the known objects, and takes only those new ones that it can make again exactly."""

    def __init__(self, file: io.BytesIO, mirror: Mirror) -> None:
        super().__init__(file, 5)
        self.spans: list[Span] = []  # Of the new arrays.
        self._mirror, self._known = mirror, mirror._known

    def persistent_id(self, obj: Any) -> int | None:
        if (number := id(obj)) in self._known:
            return number
        if type(obj) in (set, frozenset) and len(obj) > 1:
            raise UnmirroredError("a new set in many steps")
        return None

    def reducer_override(self, obj: Any) -> Any:
        cls: Any = type(obj)
        kind, in_fork = kind_of(obj), libraries.kind_in_fork(obj)
        if (
            in_fork == "value"
            or cls in _PICKLED_AS_THEY_ARE
            or (kind == "fixed" and isinstance(obj, type | FunctionType) and not libraries.further(obj))
        ):
            return NotImplemented
        if cls is MethodType:
            return cls, (obj.__func__, obj.__self__)
        if cls is CellType:
            return cls, (), contents(obj, kind), None, None, _set_named
        if cls is FunctionType and (id(obj.__code__), id(obj.__globals__)) in self._mirror._functions:
            parts = obj.__code__, obj.__globals__, obj.__name__, obj.__defaults__, obj.__closure__
            return (
                _function,
                parts,
                vars(obj) | {"__kwdefaults__": obj.__kwdefaults__},
                None,
                None,
                _set_named,
            )
        if kind == "array" and memory.is_plain(obj) and not (kinds.extras(obj) or arrays.hooks_of(obj)):
            role, requires_grad, grad = arrays.autograd_of(obj) or ("", False, None)
            if role != "result":
                libraries.refuse_open_view(obj, self._mirror._names)
                self.spans.append(span := memory.span_of(obj))
                state = (
                    {"requires_grad": requires_grad, "grad": grad}
                    if requires_grad or grad is not None
                    else None
                )
                return (
                    Mirror._array,
                    (self._mirror, cls, span, memory.layout_of(obj)),
                    state,
                    None,
                    None,
                    _set_named,
                )
        if kind == "attributes" and kinds.native_base(cls) is object:
            return _instance, (cls,), contents(obj, kind), None, None, _set_attributes
        if kind == "link" and issubclass(cls, tuple) and not kinds.extras(obj):
            return _instance, (cls, tuple(obj))
        raise UnmirroredError(f"a new {cls.__name__} in many steps")


class _Unpickler(pickle.Unpickler):
    def __init__(self, data: bytes, known: Mapping[int, Any]) -> None:
        super().__init__(io.BytesIO(data))
        self._known = known

    def persistent_load(self, id: int) -> Any:
        return self._known[id]


def _function(*parts: Any) -> Any:
    return FunctionType(*parts)


def _instance(cls: Any, *items: Any) -> Any:
    return kinds.native_base(cls).__new__(cls, *items)


def _set_attributes(obj: Any, values: Mapping[str, Any]) -> None:
    put_back(obj, "attributes", values)


def _set_named(obj: Any, values: Mapping[str, Any]) -> None:
    for name, value in values.items():
        setattr(obj, name, value)
