"""The layout of a set's hash table, which no pickle holds. This file is specific to CPython.

The order of a set, now and after later changes, follows from its table's size, the slot of each member, the
slots of removed members (dummies), and where `pop` last stopped. See journal/set-order.md.
"""

import ctypes
import io
import pickle
from collections.abc import Iterable
from types import CodeType
from typing import Any

import numpy as np

AnySet = set[Any] | frozenset[Any]
Layout = tuple[int, int, bytes]  # Where `pop` goes on, the table's size, and a bit a slot: members, dummies.
Order = tuple[AnySet, list[Any], Layout]  # With the members as they iterate.

_SMALL = 8  # A table of this size lies in the set itself.
_DUMMY_HASH = -1
_OF_NEW_SET: Layout = (0, _SMALL, bytes(2))


class _Body(ctypes.Structure):
    """`PySetObject`, after its header. A slot is a member's address and its hash."""

    _fields_ = (
        *((name, ctypes.c_ssize_t) for name in ("fill", "used", "mask", "table", "hash", "finger")),
        ("small_table", ctypes.c_ssize_t * (2 * _SMALL)),
    )


_allocate = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_size_t)(("PyMem_Malloc", ctypes.pythonapi))
_free = ctypes.PYFUNCTYPE(None, ctypes.c_void_p)(("PyMem_Free", ctypes.pythonapi))


def layout_of(members: AnySet) -> Layout:
    body = _Body.from_address(id(members) + object.__basicsize__)
    if not (body.fill or body.finger) and body.mask == _SMALL - 1:  # Each PyTorch module has such a set.
        return _OF_NEW_SET
    table = _table_of(_body_of(members))
    is_dummy = table[:, 1] == _DUMMY_HASH
    return body.finger, len(table), np.packbits([(table[:, 0] != 0) & ~is_dummy, is_dummy]).tobytes()


def orders_of(sets: Iterable[AnySet]) -> list[Order]:
    """For those of the sets that unpickling may lay out in another way."""
    return [(each, _members_of(each), layout_of(each)) for each in sets if not _has_one_layout(each)]


def refill(target: set[Any], members: list[Any], layout: Layout) -> None:
    target.clear()
    target.update(members)
    arrange(target, members, layout)


def arrange(target: AnySet, members: list[Any], layout: Layout) -> None:
    """Move the members that `target` already has into their saved slots.

    It is left as it is if it has other members, or if their hashes no longer lead to those slots.
    """
    finger, size, bits = layout
    is_member, is_dummy = np.unpackbits(np.frombuffer(bits, np.uint8)).view(bool).reshape(2, size)
    places = {member: place for place, member in enumerate(_members_of(target))}
    order = [places.get(member, -1) for member in members]
    body = _body_of(target)
    if sorted(order) != list(range(body.used)) or is_member.sum() != body.used:
        return
    old, old_finger, table = _table_of(body), body.finger, np.zeros((size, 2), np.intp)
    table[is_member] = old[(old[:, 0] != 0) & (old[:, 1] != _DUMMY_HASH)][order]
    table[is_dummy] = _dummy_slot()
    _install(body, table, finger)
    if not all(_base_of(target).__contains__(target, member) for member in places):
        _install(body, old, old_finger)


def load_in_hash_order(data: bytes) -> Any:
    """Unpickle, and lay out each set as if its members had been added in the order of their hashes.

    A pickle lists a set as it iterated under the writer's hash seed, which is new in each run of a program.
    """
    loaded = (unpickler := pickle.Unpickler(io.BytesIO(data))).load()
    memo: dict[int, Any] = unpickler.memo.copy()
    for obj in memo.values():
        for each in obj.co_consts if type(obj) is CodeType else (obj,):
            if issubclass(type(each), set | frozenset) and not all(map(_is_numeric, each)):
                model = set(sorted(each, key=hash))  # noqa: C414  The order decides the slots.
                arrange(each, list(model), layout_of(model))
    return loaded


def _is_numeric(obj: object) -> bool:
    return all(map(_is_numeric, obj)) if isinstance(obj, tuple) else isinstance(obj, int | float)


def is_hashed_by_address(obj: Any) -> bool:
    """Such a member has another slot in each process. So has None before Python 3.12, but it has no state."""
    if isinstance(obj, tuple | frozenset):
        return any(map(is_hashed_by_address, obj))
    return obj is not None and hash(obj) in (id(obj), object.__hash__(obj))


def _base_of(members: AnySet) -> Any:
    return set if isinstance(members, set) else frozenset


def _members_of(members: AnySet) -> list[Any]:
    return list(_base_of(members).__iter__(members))  # A subclass may iterate in an order of its own.


def _has_one_layout(members: AnySet) -> bool:
    body = _body_of(members)
    return bool(body.fill == body.used <= 1 and body.mask < _SMALL and not body.finger)


def _body_of(members: AnySet) -> _Body:
    body = _Body.from_address(id(members) + object.__basicsize__)
    if body.used != _base_of(members).__len__(members) or (body.mask < _SMALL) != _is_small(body):
        raise RuntimeError("the order of a set cannot be saved on this build of Python")
    return body


def _is_small(body: _Body) -> bool:
    return bool(body.table == ctypes.addressof(body) + _Body.small_table.offset)


def _table_of(body: _Body) -> np.ndarray:
    data = ctypes.string_at(body.table, (body.mask + 1) * 2 * ctypes.sizeof(ctypes.c_ssize_t))
    return np.frombuffer(data, np.intp).reshape(-1, 2)


def _dummy_slot() -> Any:
    (emptied := {0}).remove(0)
    return _table_of(_body_of(emptied))[0]


def _install(body: _Body, table: np.ndarray, finger: int) -> None:
    """The table must have the set's own members, so that no reference count changes."""
    new, outgrown = _Body.from_buffer_copy(body), None if _is_small(body) else body.table
    new.fill, new.mask, new.finger = np.count_nonzero(table[:, 0]), len(table) - 1, finger
    if len(table) == _SMALL:
        new.table = ctypes.addressof(body) + _Body.small_table.offset
        new.small_table[:] = table.ravel().tolist()
    elif address := _allocate(table.nbytes):
        new.table = address
        ctypes.memmove(address, table.ctypes.data, table.nbytes)
    else:
        raise MemoryError
    # In one assignment, so that neither the collector nor another thread sees half of it.
    memoryview(body).cast("B")[:] = bytes(new)
    _free(outgrown)
