"""The folders that `tempfile` has made in this process, whose names are others in the next."""

import os
import sys
from functools import cache
from typing import Any

_names: list[str] = []


@cache
def watch() -> None:
    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "tempfile.mkdtemp":
            _names.append(os.path.basename(os.fsdecode(arguments[0])))

    sys.addaudithook(hook)


def names_in(text: str) -> list[str]:
    return [name for name in _names if name in text]
