"""The environment variables that the user's set-up assigns, under names such as `os.environ.SEED`."""

import os
import sys
import traceback

from drumline.runtime.code.ownership import is_users

PREFIX = "os.environ."
_BETWEEN = "os", "collections.abc", "drumline.training.member.state.variables", __name__


class Assigned:
    """Make it before set-up. What a library assigns is that library's own state."""

    def __init__(self) -> None:
        self._names: set[str] = set()
        putenv = os.putenv

        def noting(name: str | bytes, value: str | bytes, /) -> None:
            putenv(name, value)
            modules = (frame.f_globals.get("__name__") for frame, _ in traceback.walk_stack(sys._getframe()))
            if is_users(next((each for each in modules if each not in _BETWEEN), None)):
                self._names.add(os.fsdecode(name))

        os.putenv = noting  # type: ignore[assignment]

    def read(self) -> dict[str, bytes]:
        """Drumline's own, such as a cluster's token, say how to run and not what."""
        names = (name for name in self._names & os.environ.keys() if not name.startswith("DRUMLINE_"))
        return {name: os.fsencode(os.environ[name]) for name in names}
