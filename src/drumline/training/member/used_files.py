"""The files that a training function reads or writes by itself, on which its run's result depends."""

import os
import sys
from typing import Any

from drumline.data.reruns.side_files import MOST_FILES
from drumline.training.member import own_files

_NOT_DATA = (
    "/proc/",
    "/sys/",
    "/dev/",
    *(os.path.join(each, "lib", "") for each in (sys.prefix, sys.base_prefix)),
)


def watch_files() -> tuple[list[str], list[str]]:
    """In a member: lists that get each path that Python reads, and each that it writes, from now on.

    A file that is only appended to is a log, and in neither. Reading back what was written makes it no input.
    """
    read: list[str] = []
    written: list[str] = []

    def add(paths: list[str], name: Any) -> None:
        if not isinstance(name, int) and len(paths) < MOST_FILES:
            # The program's folder is another on each node.
            path = os.fsdecode(name).removeprefix(os.path.join(folder, ""))
            is_data = not path.startswith(_NOT_DATA) and "__pycache__" not in path
            if is_data and path.isprintable() and path not in paths and path not in written:
                paths.append(path)

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and not arguments[2] & os.O_APPEND:
            caller = sys._getframe().f_back
            if not caller or caller.f_globals is not vars(own_files):  # It digests them for checkpoints.
                add(read if arguments[2] & os.O_ACCMODE == os.O_RDONLY else written, arguments[0])
        elif event == own_files.WRITTEN_EARLIER:
            add(written, arguments[0])
        elif event == "os.rename":
            add(written, arguments[1])

    folder = os.getcwd()
    sys.addaudithook(hook)
    return read, written
