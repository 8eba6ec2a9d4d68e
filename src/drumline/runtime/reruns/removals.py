"""The files that this attempt of a submitted program has removed."""

import contextlib
import os
import sys
from typing import Any

MOST_REMOVALS = 100_000
_removed: set[str] = set()


def record_removals() -> None:
    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        if event in ("os.remove", "os.rename") and len(_removed) < MOST_REMOVALS:
            folder = arguments[1 if event == "os.remove" else 2]
            with contextlib.suppress(OSError, ValueError):  # The call itself says what is wrong.
                path = os.path.join(
                    f"/proc/self/fd/{folder}" if folder >= 0 else "", os.fsdecode(arguments[0])
                )
                if os.path.isfile(path):
                    _removed.add(os.path.realpath(path))

    sys.addaudithook(hook)


def was_removed(path: str) -> bool:
    return os.path.realpath(path) in _removed
