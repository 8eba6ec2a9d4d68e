"""The user's modules that are first imported inside the loop, so that the baseline lacks them."""

import sys
from collections.abc import Callable, Hashable, Iterable
from types import ModuleType
from typing import Any

from drumline.runtime.code.ownership import is_users
from drumline.runtime.libraries.on_import import on_import
from drumline.training.member.carried.kinds import contents


class LateModules:
    """Notes what each one's import made, to tell an edit of a variable from the loop's change."""

    def __init__(self, digest: Callable[[object], Hashable]) -> None:
        self._digest = digest
        self.made: dict[str, dict[str, Hashable]] = {}
        # Is given the name of a variable that the loop has left alone, its saved value and its new one.
        self.takes_new: Callable[[str, Any, Any], bool] = lambda *_: False

    def expect(self, names: Iterable[str]) -> None:
        for name in names:
            if name not in sys.modules:
                on_import(name, self._note)

    def left_alone(self, module: ModuleType) -> list[str]:
        now, made = vars(module), self.made.get(module.__name__, {})
        return [name for name in made if name in now and self._digest(now[name]) == made[name]]

    def _note(self, module: ModuleType) -> None:
        if is_users(module.__name__):
            variables = contents(module, "attributes").items()
            self.made[module.__name__] = {name: self._digest(each) for name, each in variables}
