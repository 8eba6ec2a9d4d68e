"""The files that a training function reads by itself, which tell equal calls of a submitted program apart."""

import os
import sys
from typing import Any

from drumline.data.reruns.side_files import MOST_FILES

_NOT_INPUT = (
    "/proc/",
    "/sys/",
    "/dev/",
    *(os.path.join(each, "lib", "") for each in (sys.prefix, sys.base_prefix)),
)


def watch_reads() -> list[str]:
    """In a member: a list that gets each path that Python opens for reading from now on."""
    paths: list[str] = []

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and len(paths) < MOST_FILES:
            name, _, flags = arguments
            if not isinstance(name, int) and flags & os.O_ACCMODE == os.O_RDONLY:
                # The program's folder is another on each node.
                path = os.fsdecode(name).removeprefix(os.path.join(folder, ""))
                is_input = not path.startswith(_NOT_INPUT) and not path.endswith(".pyc")
                if is_input and path.isprintable() and path not in paths:
                    paths.append(path)

    folder = os.getcwd()
    sys.addaudithook(hook)
    return paths
