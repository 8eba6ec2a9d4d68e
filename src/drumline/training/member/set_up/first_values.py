"""Gives this process's objects the values that an earlier set-up made."""

import contextlib
import functools
import io
import sys
from collections.abc import Hashable, Iterable
from typing import Any

import numpy as np

from drumline.pickled import StoredUnpickler
from drumline.training.member.carried import arrays, buffers, mappings
from drumline.training.member.carried.kinds import CONTAINERS, contents, kind_of, native_base, put_back
from drumline.training.member.set_up.record import (
    ENTRY,
    KEY,
    REQUIRES_GRAD,
    Node,
    Pair,
    Record,
    class_name,
    is_frame,
)


class _NotKeptError(Exception):
    pass


class FirstValues:
    """Objects are changed in place wherever they can be, so that they keep their other names."""

    def __init__(self, first: Record, now: Record, partners: dict[int, int]) -> None:
        self._first, self._now, self._partners = first, now, partners
        self._objects = {index: now.objects[partner] for index, partner in partners.items()}
        # By a holder's node: where it is, and its contents by step as they are to be.
        self._wanted: dict[int, tuple[Pair, dict[Hashable, Any]]] = {}

    def put_back(self, pairs: Iterable[Pair]) -> None:
        """What cannot be put back is passed over, so compare again afterwards."""
        for pair in pairs:
            with contextlib.suppress(_NotKeptError):
                self._mend(pair)
        while self._wanted:  # A tuple is replaced in its own holder, so the deepest go first.
            pair, wanted = self._wanted.pop(max(self._wanted, key=lambda at: len(self._wanted[at][0].path)))
            with contextlib.suppress(_NotKeptError):
                self._refill(pair, wanted)

    def _mend(self, pair: Pair) -> None:
        if pair.first is None:
            self._contents(pair.above, pair.path[-1]).pop(pair.path[-1])
            return
        if pair.now is None or self._partners.get(pair.first) != pair.now:
            self._assign(pair, self._object(pair.first))
            return
        node, obj = self._first.nodes[pair.first], self._now.objects[pair.now]
        if node.kind == "array":
            if mappings.writable_file_of(obj):  # A copy in its place would take the loop's writes.
                raise _NotKeptError
            if not (isinstance(node.kept, bytes) and _fill(obj, _loaded(node))):
                if not isinstance(node.kept, bytes) and (str(obj.dtype), tuple(obj.shape)) == node.kept:
                    raise _NotKeptError
                self._assign(pair, self._made(pair.first))
        elif node.kind == self._now.nodes[pair.now].kind:
            if node.kind == "mapping":  # Its order differs.
                self._contents(pair)
            elif type(obj) in buffers.CLASSES:
                buffers.set_state(obj, buffers.state_of(_loaded(node)))
            elif is_frame(obj):
                vars(obj).update(each for each in vars(_loaded(node)).items() if each[0] in vars(obj))
            elif kind_of(obj) in CONTAINERS and node.kind == "whole":
                put_back(obj, kind_of(obj), contents(_loaded(node), kind_of(obj)), natively=True)
        elif kind_of(obj) in CONTAINERS:  # Only one of the two is so long that its entries have no nodes.
            made = contents(self._made(pair.first), kind_of(obj))
            self._objects[pair.first] = obj
            put_back(obj, kind_of(obj), made, natively=True)

    def _assign(self, pair: Pair, value: Any) -> None:
        holder = pair.above and pair.above.now is not None and self._now.nodes[pair.above.now]
        if holder and holder.kind == "array" and pair.path[-1] == REQUIRES_GRAD:
            assert pair.above and pair.above.now is not None
            self._now.objects[pair.above.now].requires_grad_(value)
        else:
            self._contents(pair.above, pair.path[-1])[pair.path[-1]] = value

    def _contents(self, pair: Pair | None, step: Hashable = None) -> dict[Hashable, Any]:
        """`step` must be among the contents, or the keys, in one of the two records."""
        assert pair and pair.first is not None and pair.now is not None
        nodes = self._first.nodes[pair.first], self._now.nodes[pair.now]
        if pair.now not in self._wanted:
            self._wanted[pair.now] = (
                pair,
                {each: self._now.objects[at] for each, at in _held(nodes[1]).items()},
            )
        wanted = self._wanted[pair.now][1]
        if step is not None and step not in wanted and step not in _held(nodes[0]):
            raise _NotKeptError
        return wanted

    def _refill(self, pair: Pair, wanted: dict[Hashable, Any]) -> None:
        assert pair.first is not None and pair.now is not None
        node, obj = self._first.nodes[pair.first], self._now.objects[pair.now]
        wanted = {step: wanted[step] for step in node.edges if step in wanted} | wanted
        if not pair.now:
            put_back(obj, "mapping", wanted)
        elif node.kind == "whole":
            plain = _held(self._now.nodes[pair.now])
            rest = {name: each for name, each in contents(obj, "attributes").items() if name not in plain}
            order = dict.fromkeys(name for name in contents(obj, "attributes") if name in wanted | rest)
            put_back(obj, "attributes", order | rest | wanted)
        elif node.kind == "mapping":
            put_back(obj, "mapping", _by_key(wanted, list(contents(obj, "mapping"))), natively=True)
        elif node.kind == "attributes":  # It may have some that no record holds.
            recorded = self._now.nodes[pair.now].edges
            own = {name: each for name, each in contents(obj, "attributes").items() if name not in recorded}
            put_back(obj, "attributes", own | wanted)
        elif node.kind == "sequence":
            put_back(obj, kind_of(obj), wanted, natively=True)
        elif isinstance(obj, tuple):
            self._assign(pair, tuple.__new__(type(obj), wanted.values()))

    def _object(self, index: int) -> Any:
        return self._objects[index] if index in self._objects else self._made(index)

    def _made(self, index: int) -> Any:
        try:
            self._objects[index] = made = self._make(index)
        except Exception:  # Any object's own code may raise.
            self._objects.pop(index, None)
            raise _NotKeptError from None
        return made

    def _make(self, index: int) -> Any:
        node = self._first.nodes[index]
        if isinstance(node.kept, list):
            return node.kept[0]
        if node.kind == "array":
            array = _loaded(node) if isinstance(node.kept, bytes) else _blank(*node.kept)
            if isinstance(array, np.ndarray):
                return array
            if node.cls.endswith(":Parameter"):
                array = sys.modules["torch"].nn.Parameter(array, requires_grad=False)
            return array.requires_grad_(self._object(node.edges[REQUIRES_GRAD]))
        if node.kept:
            return _loaded(node)
        if node.kind == "fixed" and (same := self._fixed.get((node.cls, node.summary))):
            return same
        cls = self._class(node.cls)
        if node.kind == "link" and issubclass(cls, tuple):
            return tuple.__new__(cls, map(self._object, _held(node).values()))
        if node.kind not in CONTAINERS:
            raise _NotKeptError
        self._objects[index] = made = native_base(cls).__new__(cls)
        held = {step: self._object(at) for step, at in _held(node).items()}
        put_back(made, kind_of(made), _by_key(held, []) if node.kind == "mapping" else held, natively=True)
        return made

    @functools.cached_property
    def _fixed(self) -> dict[tuple[str, str], Any]:
        found = zip(self._now.nodes, self._now.objects, strict=True)
        return {(node.cls, node.summary): obj for node, obj in found if node.kind == "fixed"}

    @functools.cached_property
    def _classes(self) -> dict[str, type]:
        """A class of the main program has no module that would find it."""
        found = {each if issubclass(type(each), type) else type(each) for each in self._now.objects}
        return {class_name(each): each for each in found}

    def _class(self, name: str) -> Any:
        module, _, inner = name.partition(":")
        return self._classes.get(name) or functools.reduce(getattr, inner.split("."), sys.modules[module])


def value_of(node: Node) -> Any:
    """None if it was not kept."""
    with contextlib.suppress(_NotKeptError):
        return node.kept[0] if isinstance(node.kept, list) else _loaded(node)
    return None


def _held(node: Node) -> dict[Hashable, int]:
    """Its edges to its contents, and to those of its keys that are objects."""
    return {
        step: at
        for place, (step, at) in enumerate(node.edges.items())
        if place < node.held or (type(step) is tuple and step[0] == KEY)
    }


def _by_key(by_step: dict[Hashable, Any], own_keys: list[Any]) -> dict[Any, Any]:
    found = {}
    for step, value in by_step.items():
        if type(step) is not tuple:
            found[step] = value
        elif step[0] == ENTRY:
            if (KEY, step[1]) not in by_step and step[1] >= len(own_keys):
                raise _NotKeptError
            found[by_step[KEY, step[1]] if (KEY, step[1]) in by_step else own_keys[step[1]]] = value
    return found


def _loaded(node: Node) -> Any:
    if not isinstance(node.kept, bytes):
        raise _NotKeptError
    try:
        return StoredUnpickler(io.BytesIO(node.kept)).load()
    except Exception:  # Any object's own code may raise.
        raise _NotKeptError from None


def _fill(array: Any, data: Any) -> bool:
    return not arrays.is_read_only(array) and arrays.fill(array, data)


def _blank(dtype: str, shape: tuple[int, ...]) -> Any:
    """For the checkpoint to fill."""
    if not dtype.startswith("torch."):
        return np.zeros(shape, dtype)
    torch = sys.modules["torch"]
    return torch.zeros(shape, dtype=getattr(torch, dtype.removeprefix("torch.")))
