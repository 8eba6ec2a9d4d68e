"""One digest of all that a function can reach. Members whose digests are equal compute a piece alike."""

import pickle
import warnings
from collections.abc import Container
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
        self._layout = b""

    def digest(self, fn: Any, result_bytes: int) -> int:
        reader = Reader(MOST_BYTES + MOST_RESULTS * result_bytes)
        try:
            parts = self._parts_now(fn)
            if len(parts) != len(self._parts) or not all(map(is_, parts, self._parts)):
                self._walk(fn, reader)
            reader.write(self._layout)
            for obj, kind in self._opaque:
                reader.add_array(obj) if kind == "array" else reader.add_pickle(obj)
        except UnreadableError:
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
        return parts

    def _walk(self, fn: Any, reader: "Reader") -> None:
        self._holders, self._parts, self._values, self._opaque = [], [], [], []
        order: dict[int, int] = {}
        children: list[Any] = []
        for path, obj, kind, held, edges, _ in walk({"fn": fn}, partial(self._classify, reader)):
            reader.spend(OBJECT_BYTES)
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
        if len(path) > 1 and kind not in ("value", "fixed") and cls not in (tuple, np.ndarray):
            self._holders.append((obj, kind))
        self._values += path[-1], cls.__name__
        if kind == "value":
            self._values.append(repr(obj))
        elif cls is FunctionType:
            self._values += obj.__code__.co_qualname, obj.__code__.co_firstlineno, obj.__code__.co_linetable
        elif kind == "fixed" and cls.__module__.startswith(("polars", "pyarrow")):
            return "whole"
        elif issubclass(cls, type | ModuleType | BuiltinFunctionType):
            self._values.append(obj.__name__)
        elif kind in ("mapping", "sequence", "link") and is_flat(obj) and obj:
            reader.spend(ENTRY_BYTES * len(obj))
            return "whole"
        return kind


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
        if hasattr(type(obj), "estimated_size"):  # Polars would copy all of it before the first write.
            self.spend(obj.estimated_size())
        pickler = pickle.Pickler(self, 5, buffer_callback=lambda buffer: self.write(buffer.raw()))
        pickler.fast = is_tree  # It then does not show which equal strings are one object.
        try:
            with warnings.catch_warnings(action="ignore"):
                pickler.dump(obj)
        except Exception as error:  # A library's pickle may raise anything.
            raise UnreadableError from error


@lru_cache(256)
def _described(dtype: np.dtype[Any], shape: tuple[int, ...]) -> bytes:
    return f"{dtype.str}{shape}".encode()
