"""Lets `torch.compile` find the globals of functions that came by value, as the script's do.

It looks them up in the module that their `__name__` names, but on a worker they belong to no module.
"""

import functools
import inspect
import sys
from types import FunctionType, ModuleType
from typing import Any

from drumline.runtime.libraries.on_import import on_import

_read: dict[int, dict[str, Any]] = {}  # Such globals that compiled code rests on, by id.
_installed: set[tuple[str, str]] = set()  # The globals that it has added, each after its module's name.


def is_compilers(module: str, name: str) -> bool:
    """Whether `torch.compile` has put that global into the module, for a function that it compiled."""
    return (module, name) in _installed


def note_compilers_globals() -> None:
    on_import("torch._dynamo.convert_frame", _note_globals)


def _note_globals(module: Any) -> None:
    """Compiling runs none of the function's code, so whatever it adds to the globals is the compiler's."""
    if not (compile_frame := getattr(module, "_compile", None)):
        return

    @functools.wraps(compile_frame)
    def noting(code: object, space: dict[str, Any], *arguments: Any, **options: Any) -> Any:
        before = set(space)
        try:
            return compile_frame(code, space, *arguments, **options)
        finally:
            _installed.update((space.get("__name__", ""), name) for name in set(space) - before)

    module._compile = noting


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
