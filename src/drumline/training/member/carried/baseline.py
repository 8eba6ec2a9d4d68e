"""The objects that set-up code made, which every generation makes again, and how they have changed since."""

import operator
import warnings
from collections import deque
from collections.abc import Collection, Hashable, Mapping
from dataclasses import dataclass, field
from types import GeneratorType
from typing import Any

import numpy as np
import polars as pl

from drumline.training.checkpoints.packing import pack
from drumline.training.checkpoints.set_layouts import Layout, is_hashed_by_address, layout_of
from drumline.training.member.carried import arrays
from drumline.training.member.carried.arrays import Path
from drumline.training.member.carried.frames import read_variables
from drumline.training.member.carried.kinds import PLAIN, Kind, are_plain, behind, contents, kind_of

# Arrays are copied so that single elements can be told apart. Past these sizes there is only a digest.
COPIED_ARRAY_BYTES, COPIED_BYTES = 8 * 2**20, 64 * 2**20
MOST_ENTRIES = 20_000  # A larger container, such as a vocabulary, is compared by its pickle.
MISSING: Any = type("Missing", (), {"__repr__": lambda _: "<a value that could not be saved>"})()


@dataclass(slots=True, eq=False)
class SeenObject:
    """An object as it was first seen."""

    obj: Any
    kind: Kind
    path: Path  # From a variable or a tracked name. It names the same object in every generation.
    held: dict[Any, Any]
    edges: dict[Hashable, Any] = field(default_factory=dict)
    digest: Hashable = None
    copy: Any = None  # Of a small array, or of a Polars table.
    layout: Layout | None = None  # Of a set.
    is_unordered: bool = False  # Whether it is a set whose members have other places in another process.


class Baseline:
    """Keeps each object that it has seen alive, so that its `id` stays its own."""

    def __init__(self) -> None:
        self.nodes: dict[int, SeenObject] = {}
        self.roots: dict[str, Any] = {}
        self._bytes_left = COPIED_BYTES

    def add(self, roots: Mapping[str, Any], saved_anyway: Collection[Hashable] = ()) -> None:
        """Note what the roots lead to. Arrays whose memory is `saved_anyway` need no digest."""
        self.roots.update(roots)
        queue: deque[tuple[Path, Any]] = deque(((name,), obj) for name, obj in roots.items())
        while queue:
            path, obj = queue.popleft()
            if id(obj) in self.nodes or (kind := kind_of(obj)) == "value":
                continue
            if isinstance(obj, dict | list | set | tuple) and len(obj) > MOST_ENTRIES:
                kind = "whole"
            node = self.nodes[id(obj)] = SeenObject(obj, kind, path, contents(obj, kind))
            if isinstance(obj, set | frozenset) and kind != "whole":
                node.layout, node.is_unordered = layout_of(obj), any(map(is_hashed_by_address, obj))
            if not (node.is_unordered or are_plain(node.held.values())):
                node.edges = {
                    key if type(key) in PLAIN else ("<entry>", index): child
                    for index, (key, child) in enumerate(node.held.items())
                    if type(child) not in PLAIN
                }
            node.edges |= behind(obj, kind)
            if kind == "array" and not (arrays.memory_of(obj) in saved_anyway or arrays.is_read_only(obj)):
                node.digest = arrays.digest_of(obj)
                if arrays.is_dense(obj) and obj.nbytes <= min(COPIED_ARRAY_BYTES, self._bytes_left):
                    node.copy = arrays.copy_of(obj)
                    self._bytes_left -= obj.nbytes
            elif isinstance(obj, pl.DataFrame | pl.Series):
                node.copy = obj.clone()  # It shares the memory until either changes.
            elif kind == "whole":
                node.digest = pickle_digest(obj) or progress_of(obj)
            queue.extend(((*path, key), child) for key, child in node.edges.items())

    def is_view(self, array: Any) -> bool:
        """Say whether restoring another of the baseline's arrays restores this one."""
        base = self.nodes.get(id(array.base)) if isinstance(array, np.ndarray) else None
        return base is not None and base.kind == "array" and not arrays.is_read_only(base.obj)

    def find(self, path: Path) -> Any:
        """Any path to an object will do, so an edit that adds another name for it does no harm."""
        obj = self.roots.get(str(path[0]), MISSING)
        for key in path[1:]:
            obj = node.edges.get(key, MISSING) if (node := self.nodes.get(id(obj))) else MISSING
        return obj


def is_same(now: Mapping[Any, Any], then: Mapping[Any, Any]) -> bool:
    return all(map(operator.is_, now.values(), then.values())) and has_keys_of(now, then)


def has_keys_of(now: Mapping[Any, Any], then: Mapping[Any, Any]) -> bool:
    return now.keys() == then.keys() and list(now) == list(then)


def pickle_digest(obj: object) -> tuple[str, ...] | None:
    """Returns None if the object cannot be pickled."""
    try:
        with warnings.catch_warnings(action="ignore"):
            return tuple(pack(obj, "an object", {}).digests())
    except TypeError:
        return None


def is_same_table(now: Any, then: Any) -> bool:
    now, then = (each.to_frame() if isinstance(each, pl.Series) else each for each in (now, then))
    return bool(now.schema == then.schema and now.equals(then))


def is_hash(obj: object) -> bool:
    return all(hasattr(type(obj), name) for name in ("update", "hexdigest", "digest_size"))


def progress_of(obj: Any) -> str | None:
    """Text that changes as a hash or a generator advances, unless only what that iterates over does."""
    if is_hash(obj):
        return str(obj.hexdigest() if obj.digest_size else obj.hexdigest(16))
    if not isinstance(obj, GeneratorType) or obj.gi_frame is None:
        return None
    variables = read_variables(obj.gi_frame).values()
    return repr([obj.gi_frame.f_lasti, [each if type(each) in PLAIN else id(each) for each in variables]])
