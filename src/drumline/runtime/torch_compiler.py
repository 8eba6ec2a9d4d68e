"""Lets `torch.compile` find the globals of functions that came by value, as the script's do.

It looks them up in the module that their `__name__` names, but on a worker they belong to no module.
"""

import inspect
import re
import sys
from types import FunctionType, ModuleType
from typing import Any

from drumline.runtime.on_import import on_import

_read: dict[int, dict[str, Any]] = {}  # Such globals that compiled code rests on, by id.
_INSTALLED = re.compile(
    r"__(builtins_dict|compiled_fn|resume_at|import|gen_rand_values|warnings_warn_wrapper|subclass)_"
    r"|\w*_\d{6,}_c\d"  # Named by an object's id and the compilation's number.
)


def is_compilers(name: str) -> bool:
    """Whether `torch.compile` puts a global of that name into the module of a function that it compiles."""
    return bool(_INSTALLED.match(name))


def show_globals_to_compiler() -> None:
    on_import("torch._dynamo.symbolic_convert", _adapt)


def forget_compiled(cls: type) -> None:
    """Its methods are about to be replaced by ones with other globals, unnoticed by the compiler."""
    for member in vars(cls).values() if _read else ():
        if isinstance(member, FunctionType | staticmethod | classmethod | property):
            function = inspect.unwrap(getattr(member, "fget", member))  # type: ignore[arg-type]
            if id(getattr(function, "__globals__", None)) in _read:
                _read.clear()
                sys.modules["torch"].compiler.reset()


def _adapt(module: ModuleType) -> None:
    translator: Any = getattr(module, "InliningInstructionTranslator", None)
    if not (find := getattr(translator, "get_globals_source_and_value", None)):
        return

    def find_own(self: Any, name: str) -> Any:
        space = self.f_globals
        if getattr(sys.modules.get(space.get("__name__")), "__dict__", space) is space:
            return find(self, name)
        _read[id(space)] = space
        home = space.pop("__name__")  # Without a name, it uses the globals themselves.
        try:
            return find(self, name)
        finally:
            space["__name__"] = home

    translator.get_globals_source_and_value = find_own
