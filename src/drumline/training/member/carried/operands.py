"""What an expression has already computed while it waits for a call, as `log` in `log.append(train(epoch))`.

Such operands lie on the frame's value stack, and are carried as variables without a name. This file is
specific to CPython.
"""

import ctypes
import functools
import sys
from collections.abc import Mapping
from types import BuiltinMethodType, FrameType, MethodDescriptorType, MethodType, WrapperDescriptorType
from typing import Any

from drumline.training.member.carried.bytecode import site_at
from drumline.training.member.carried.exempt import is_exempt

PREFIX = "<operand "
_WORD = ctypes.sizeof(ctypes.c_void_p)
_TAGS = 0b11  # From Python 3.14, a slot's lowest bits say who owns the reference.


def read(frame: FrameType) -> dict[str, Any]:
    """The frame must be on the caller's stack. Native methods and those of files need no saving."""
    slots = _slots(frame).items()
    return {name: each for name, slot in slots if not _is_made_again(each := _object_in(slot))}


def _object_in(slot: ctypes.c_size_t) -> Any:
    return ctypes.cast(slot.value & ~_TAGS, ctypes.py_object).value


def _stack_slot(frame: FrameType, place: int) -> ctypes.c_size_t:
    code = frame.f_code
    variables = len({*code.co_varnames, *code.co_cellvars}) + len(code.co_freevars)
    return _word_of(frame, _first_variable() + variables + place)


def _is_made_again(value: Any) -> bool:
    if type(value) in (MethodType, BuiltinMethodType):
        return is_exempt(value.__self__)
    return type(value) in (MethodDescriptorType, WrapperDescriptorType)


def write(frame: FrameType, values: Mapping[str, Any]) -> None:
    """The old operand is never freed, since the frame may only have borrowed it."""
    for name, slot in _slots(frame).items():
        if name in values and id(values[name]) != slot.value & ~_TAGS:
            ctypes.pythonapi.Py_IncRef(ctypes.py_object(values[name]))
            slot.value = id(values[name])


def unbind(frame: FrameType, name: str) -> None:
    """As `del`, which no view of a frame's variables offers on every Python. The value is never freed."""
    _word_of(frame, _first_variable() + frame.f_code.co_varnames.index(name)).value = _unbound()


@functools.cache
def _unbound() -> int:
    def probe(marker: object) -> int:
        del marker
        return _word_of(sys._getframe(), _first_variable()).value

    return probe(object())


def _slots(frame: FrameType) -> dict[str, ctypes.c_size_t]:
    """A name says which expression waits, so that an edited one never gets another's operands."""
    code = frame.f_code
    if not (site := site_at(code, frame.f_lasti)).operands:
        return {}
    slots = [_stack_slot(frame, place) for place in site.operands]
    filled = {at: slot for at, slot in enumerate(slots) if slot.value & ~_TAGS}  # A call leaves one empty.
    return {f"{PREFIX}{at} of {len(filled)} in {site.expression}>": slot for at, slot in filled.items()}


def _word_of(frame: FrameType, index: int) -> ctypes.c_size_t:
    """A frame object begins with `f_back`, and then the address of the interpreter's frame."""
    inner = ctypes.c_size_t.from_address(id(frame) + object.__basicsize__ + _WORD).value
    return ctypes.c_size_t.from_address(inner + index * _WORD)


@functools.cache
def _first_variable() -> int:
    """The word of an interpreter's frame at which its variables begin. Its value stack follows them."""

    def probe(marker: object) -> int:
        for index in range(16):
            if _word_of(sys._getframe(), index).value & ~_TAGS == id(marker):
                return index
        raise RuntimeError("the operands of a waiting call cannot be saved on this build of Python")

    return probe(object())
