"""Tells a program when paths last changed on this host."""

import contextlib
import os
import stat
import time
from pathlib import PurePath

from drumline.protocol.node_messages import PathState


def states_of(paths: tuple[str, ...]) -> list[PathState]:
    return [_state_of(PurePath(path)) for path in paths]


def _state_of(path: PurePath) -> PathState:
    for each in path, *path.parents:
        with contextlib.suppress(OSError):
            at = max((found := os.stat(each)).st_ctime, os.lstat(each).st_ctime)
            if each != path:
                return PathState("missing", at, time.time())
            return PathState("folder" if stat.S_ISDIR(found.st_mode) else "file", at, time.time())
    return PathState("missing", 0, time.time())
