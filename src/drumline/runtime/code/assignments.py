"""What a program has done to its environment, which its steps and stored calls get too."""

import hashlib
import os
import sys
import time
from collections.abc import Callable
from pathlib import Path
from types import FrameType
from typing import Any, NamedTuple

from drumline.protocol.types import SENT_VARIABLES
from drumline.runtime.code.ownership import is_users
from drumline.runtime.variables.s3_variables import CREDENTIALS


class Changes(NamedTuple):
    values: dict[str, str | None]  # None for a variable that was removed.
    of_imports: frozenset[str]  # Those that a library has set as it was imported.

    def assigned(self) -> dict[str, str | None]:
        return {name: value for name, value in self.values.items() if name not in self.of_imports}

    def differences(self, other: "Changes") -> set[str]:
        """For two of this process."""
        first, own, others = _first(), self.assigned(), other.assigned()
        return {name for name in own | others if (first | own).get(name) != (first | others).get(name)}


_is_of_import: dict[str, bool] = {}  # By each variable that has been assigned.


def start_noting() -> None:
    """An assignment that changes nothing here may do so on another node, or in a retry."""

    def noting(change: Callable[..., None]) -> Callable[..., None]:
        def note(name: Any, /, *value: Any) -> None:
            change(name, *value)
            frame: FrameType | None = sys._getframe()
            while frame and frame.f_code.co_name != "<module>":
                frame = frame.f_back
            module = str(frame.f_globals.get("__name__")) if frame else "__main__"
            _is_of_import[os.fsdecode(name)] = not is_users(module)

        return note

    os.putenv, os.unsetenv = noting(os.putenv), noting(os.unsetenv)


def _first() -> dict[str, str]:
    lines = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
    return {name: value for name, _, value in (line.partition("=") for line in lines if line)}


def changes() -> Changes:
    """Without Drumline's own variables and the temporary folder, which belong to one process."""
    first = _first()
    names = {name for name in (*os.environ, *first) if os.environ.get(name) != first.get(name)}
    names = {name for name in (*names, *_is_of_import) if not name.startswith("DRUMLINE_")} - {"TMPDIR"}
    return Changes(
        {name: os.environ.get(name) for name in names}, frozenset(filter(_is_of_import.get, names))
    )


def given() -> dict[str, str]:
    """A digest of each variable from `submit --env`, but for Drumline's own and the credentials of S3."""
    first = _first()
    names = (first.keys() & first.get(SENT_VARIABLES, "").split()) - {*CREDENTIALS}
    own = (name for name in names if not name.startswith("DRUMLINE_"))
    return {name: hashlib.sha256(os.fsencode(first[name])).hexdigest() for name in own}


def adopt(wanted: Changes) -> None:
    """It also undoes this process's other assignments."""
    first = _first()
    undone = {name: first.get(name) for name in changes().assigned()}
    for name, value in (undone | wanted.values).items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value
    _is_of_import.update({name: name in wanted.of_imports for name in wanted.values})
    time.tzset()
