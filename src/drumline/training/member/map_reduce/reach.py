"""One digest of all that a function can reach. Members whose digests are equal compute a piece alike."""

import os
import pickle
import warnings
from collections.abc import Callable, Container, Sequence
from functools import lru_cache, partial
from operator import is_
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

import numpy as np
from xxhash import xxh3_64

from drumline.training.member.carried import arrays
from drumline.training.member.carried.digests import array_digest
from drumline.training.member.carried.kinds import CACHE, PLAIN, Kind, contents, extras, kind_of
from drumline.training.member.carried.marks import is_flat
from drumline.training.member.carried.walk import Path, walk
from drumline.training.member.map_reduce import libraries, memory
from drumline.training.member.map_reduce.inputs import dotted

UNKNOWN = 0  # It counts as equal to no digest.
# Reading more than this, and this many times the result's size, would cost more than sharing gains.
MOST_BYTES, MOST_RESULTS = 2**23, 16
OBJECT_BYTES, ENTRY_BYTES = 2**11, 2**8  # What the look at one counts as.


class UnreadableError(Exception):
    """There is too much, or something that cannot be pickled."""


class Reach:
    """That of one function, apart from its scratch space. It is walked again only once a name is rebound."""

    def __init__(self, scratch: Container[str]) -> None:
        self._scratch = scratch
        self._holders: list[tuple[Any, Kind]] = []  # Those below the function.
        self._parts: list[Any] = []  # What the function and they held in the last walk.
        self._values: list[Any] = []
        self._opaque: list[tuple[Any, Kind]] = []  # These can change while their holders show nothing.
        self._unwalked: list[Callable[[], object]] = []  # They read what libraries and the process hold.
        self._names = _LibraryNames()
        self._layout = b""

    def digest(self, fn: Any, result_bytes: int) -> int:
        reader = Reader(MOST_BYTES + MOST_RESULTS * result_bytes)
        try:
            if not are_same(self._parts_now(fn), self._parts):
                self._walk(fn, reader)
            reader.write(self._layout)
            for obj, kind in self._opaque:
                reader.add_array(obj) if kind == "array" else reader.add_pickle(obj)
            reader.write(repr([libraries.settings(False), *[read() for read in self._unwalked]]).encode())
        except (UnreadableError, memory.UnmirroredError):
            return UNKNOWN
        return reader.digest.intdigest()

    def _parts_now(self, fn: Any) -> list[Any]:
        parts = [fn if (kind := kind_of(fn)) in ("whole", "fixed") else None]
        for obj, each in (fn, kind), *self._holders:
            held = contents(obj, each)
            parts += type(obj), *held, *held.values()
            if more := extras(obj):
                parts += *more, *more.values()
            if type(obj) is FunctionType:
                parts += obj.__code__, obj.__defaults__, obj.__kwdefaults__, *(obj.__closure__ or ())
            elif each == "array":
                parts += arrays.autograd_of(obj) or ()
        return parts + self._names.values()

    def _walk(self, fn: Any, reader: "Reader") -> None:
        self._holders, self._parts, self._values, self._opaque = [], [], [], []
        order: dict[int, int] = {}
        children: list[Any] = []
        reached: list[Any] = []
        for path, obj, kind, held, edges, _ in walk({"fn": fn}, partial(self._classify, reader)):
            reader.spend(OBJECT_BYTES)
            reached.append(obj)
            if type(obj) is not CACHE:
                edges.update({("<more>", at): each for at, each in enumerate(libraries.further(obj))})
            if kind in ("array", "whole", "generator"):
                self._opaque.append((obj, kind))
                if kind == "array" and (autograd := arrays.autograd_of(obj)):
                    edges["grad"] = autograd[2]
            elif type(obj) is CACHE:  # The checks show that it does not matter which entries a member has.
                edges.pop(0, None), edges.pop(1, None)
            else:
                name = dotted(path)
                plain = (key for key, each in held.items() if type(each) in PLAIN)
                self._values.append([held[key] for key in plain if f"{name}.{key}" not in self._scratch])
                self._values.append([key if type(key) in PLAIN else None for key in held])
                edges.update({("<key>", at): key for at, key in enumerate(held) if type(key) not in PLAIN})
            order[id(obj)] = len(order)
            children += edges.values()
        names = libraries.names_in(reached)
        for each in (obj for obj, kind in self._opaque if kind == "array" and memory.is_plain(obj)):
            libraries.refuse_open_view(each, names)
        self._values.append(self._names.shown_for(reached))
        self._unwalked = libraries.readers_of_state(reached)
        self._unwalked += [_variables] if libraries.reads_variables(reached) else []
        # The walk yields an object once, so this shows which one each further name means.
        self._values.append([order.get(id(each)) for each in children])
        layout = Reader(MOST_BYTES)
        layout.add_pickle(self._values, is_tree=True)
        self._layout, self._parts = layout.digest.digest(), self._parts_now(fn)

    def _classify(self, reader: "Reader", path: Path, obj: Any) -> Kind:
        """It also notes what the walk passes over."""
        cls, kind = type(obj), kind_of(obj)
        if kind in ("array", "value") and dotted(path) in self._scratch:
            return "value"
        in_fork = libraries.kind_in_fork(obj)  # It refuses a library whose own state cannot be read.
        kind = in_fork if kind == "value" else kind
        if len(path) > 1 and kind not in ("value", "fixed") and cls not in (tuple, np.ndarray):
            self._holders.append((obj, kind))
        self._values += path[-1], cls.__name__
        if kind == "value":
            self._values.append(repr(obj))
        elif cls is FunctionType:
            self._values += obj.__code__.co_qualname, obj.__code__.co_firstlineno, obj.__code__.co_linetable
        elif issubclass(cls, type | ModuleType | BuiltinFunctionType):
            self._values.append(obj.__name__)
        elif kind in ("mapping", "sequence", "link") and is_flat(obj) and obj:
            reader.spend(ENTRY_BYTES * len(obj))
            return "whole"
        return kind


class _LibraryNames:
    """What is bound to those that a function uses. The slow search is repeated only for other code."""

    def __init__(self) -> None:
        self._readers: list[Callable[[], list[Any]]] = []
        self._found_for: list[Any] = []
        self._shown: list[Any] = []

    def values(self) -> list[Any]:
        return [each for read in self._readers for each in read()]

    def shown_for(self, reached: list[Any]) -> list[Any]:
        """In a form that is equal in every process."""
        code = list(map(_code_of, reached))
        if not are_same(code + self.values(), self._found_for):
            self._readers = libraries.readers_of_names(reached)
            self._found_for = code + (values := self.values())
            self._shown = [
                each if type(each) in PLAIN else getattr(each, "__name__", None) for each in values
            ]
        return self._shown


class Reader:
    def __init__(self, most_bytes: int) -> None:
        self.digest, self._left_bytes = xxh3_64(), most_bytes

    def spend(self, size: int) -> None:
        self._left_bytes -= size
        if self._left_bytes < 0:
            raise UnreadableError

    def write(self, data: Any) -> None:
        self.spend(memoryview(data).nbytes)
        self.digest.update(data)

    def add_array(self, array: Any) -> None:
        if isinstance(array, np.ndarray) and array.dtype.kind in "biufc":
            self.spend(array.nbytes)
            self.digest.update(_described(array.dtype, array.shape))
            self.digest.update(np.ascontiguousarray(array))  # type: ignore[arg-type]
        else:
            self.spend(array.nbytes if arrays.is_dense(array) else array.numel())
            self.digest.update(f"{array.dtype}{array_digest(array)}".encode())

    def add_pickle(self, obj: Any, is_tree: bool = False) -> None:
        pickler = pickle.Pickler(self, 5, buffer_callback=lambda buffer: self.write(buffer.raw()))
        pickler.fast = is_tree  # It then does not show which equal strings are one object.
        try:
            with warnings.catch_warnings(action="ignore"):
                pickler.dump(obj)
        except Exception as error:  # A library's pickle may raise anything.
            raise UnreadableError from error


def are_same(these: Sequence[Any], those: Sequence[Any]) -> bool:
    return len(these) == len(those) and all(map(is_, these, those))


def _code_of(obj: Any) -> Any:
    if (cls := type(obj)) is FunctionType:
        return obj.__code__
    return obj if issubclass(cls, type | ModuleType) else cls


def _variables() -> object:
    """Drumline's own differ between any two processes."""
    return sorted(each for each in os.environ.items() if not each[0].startswith("DRUMLINE_"))


@lru_cache(256)
def _described(dtype: np.dtype[Any], shape: tuple[int, ...]) -> bytes:
    return f"{dtype.str}{shape}".encode()
