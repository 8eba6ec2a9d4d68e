"""The environment variables that the user's set-up reads. To change one is to edit the program."""

import os
import sys
from typing import Any, cast

from drumline.runtime.ownership import is_users
from drumline.training.member.set_up.own_values import is_credential

_PASS_IT_ON = ("os", "_collections_abc", "collections.abc")


class ReadVariables:
    """Make it before the training function runs."""

    def __init__(self) -> None:
        self._read: dict[str, str | None] = {}
        self._class = cast(Any, type(os.environ))
        self._plain = plain = self._class.__getitem__

        def noted(environ: Any, name: Any) -> Any:
            caller: Any = sys._getframe(1)
            while caller and caller.f_globals.get("__name__") in _PASS_IT_ON:
                caller = caller.f_back
            if caller and is_users(caller.f_globals.get("__name__")) and type(name) is str:
                self._read.setdefault(name, None)
                self._read[name] = plain(environ, name)
            return plain(environ, name)

        self._class.__getitem__ = noted

    def stop(self) -> list[tuple[str, str | None]]:
        self._class.__getitem__ = self._plain
        return sorted(each for each in self._read.items() if not is_credential(each[0], each[1] or ""))
