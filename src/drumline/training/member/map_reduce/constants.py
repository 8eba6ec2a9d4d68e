"""The numbers and strings that a function names. The ranks compare them in every call, at almost no cost."""

from functools import partial
from types import CodeType, FunctionType, MethodType
from typing import Any

from drumline.training.member.carried.bytecode import global_names
from drumline.training.member.carried.kinds import PLAIN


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
        if type(value) in PLAIN:
            found[name] = value
        elif attributes := getattr(value, "__dict__", None):
            for attribute in code.co_names:
                if attribute in attributes and type(each := attributes[attribute]) in PLAIN:
                    found[f"{name}.{attribute}"] = each
    return found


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
