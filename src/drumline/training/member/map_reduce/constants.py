"""The numbers and strings that a function names. The ranks compare them in every call, at almost no cost."""

from collections.abc import Mapping
from functools import partial
from types import CodeType, FunctionType, MethodType
from typing import Any

import numpy as np

from drumline.training.member.carried.bytecode import global_names
from drumline.training.member.carried.kinds import PLAIN, contents, kind_of


def code_of(fn: Any) -> CodeType | None:
    return getattr(_unwrapped(fn, {}), "__code__", None)


def constants_of(fn: Any) -> dict[str, Any]:
    """Its variables and bound arguments, and those of their attributes that its code mentions."""
    variables: dict[str, Any] = {}
    if not isinstance(function := _unwrapped(fn, variables), FunctionType):
        return {}
    code, namespace = function.__code__, function.__globals__
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        try:
            variables[name] = cell.cell_contents
        except ValueError:
            continue
    for name in global_names(code):
        variables[name] = namespace.get(name)
    for number, default in enumerate(function.__defaults__ or ()):
        variables[f"default {number}"] = default
    found = {}
    for name, value in (variables | (function.__kwdefaults__ or {})).items():
        if _is_single(value):
            found[name] = _plain(value)
        elif attributes := _attributes_of(value):
            for attribute in code.co_names:
                if attribute in attributes and _is_single(each := attributes[attribute]):
                    found[f"{name}.{attribute}"] = _plain(each)
    return found


def _is_single(value: Any) -> bool:
    """One number or string, of any width."""
    return (
        type(value) in PLAIN
        or isinstance(value, np.generic)
        or (kind_of(value) == "array" and not value.ndim)
    )


def _plain(value: Any) -> Any:
    return value if type(value) in PLAIN else value.item()


def _attributes_of(value: Any) -> Mapping[str, Any] | None:
    if isinstance(value, tuple):
        return dict(zip(getattr(value, "_fields", ()), value, strict=False))
    if hasattr(type(value), "__slots__") and kind_of(value) == "attributes":
        return contents(value, "attributes")
    return getattr(value, "__dict__", None)


def _unwrapped(fn: Any, variables: dict[str, Any]) -> Any:
    if isinstance(fn, partial):
        variables |= {f"argument {number}": each for number, each in enumerate(fn.args)} | fn.keywords
        return _unwrapped(fn.func, variables)
    if isinstance(fn, MethodType):
        variables["self"] = fn.__self__
        return fn.__func__
    if isinstance(fn, FunctionType):
        return _unwrapped(fn.__wrapped__, variables) if hasattr(fn, "__wrapped__") else fn
    variables["self"] = fn
    return type(fn).__call__
