"""Lets `torch.compile` find the globals of functions that came by value, as the script's do.

It looks them up in the module that their `__name__` names, but on a worker they belong to no module.
"""

import sys
from types import ModuleType
from typing import Any

from drumline.runtime.on_import import on_import


def show_globals_to_compiler() -> None:
    on_import("torch._dynamo.symbolic_convert", _adapt)


def _adapt(module: ModuleType) -> None:
    translator: Any = getattr(module, "InliningInstructionTranslator", None)
    if not (find := getattr(translator, "get_globals_source_and_value", None)):
        return

    def find_own(self: Any, name: str) -> Any:
        space = self.f_globals
        if getattr(sys.modules.get(space.get("__name__")), "__dict__", space) is space:
            return find(self, name)
        home = space.pop("__name__")  # Without a name, it uses the globals themselves.
        try:
            return find(self, name)
        finally:
            space["__name__"] = home

    translator.get_globals_source_and_value = find_own
