"""The means by which the user's code can change data out of Drumline's sight."""

import os
import sys
from types import FrameType
from typing import Any

from drumline.runtime.reruns import glances

_STARTS = "os.system", "os.posix_spawn", "os.fork", "os.forkpty", "subprocess.Popen"
REACHING_OUT = dict.fromkeys(_STARTS, "started a child process") | {"socket.connect": "made a connection"}

_has_started_child = False


def watch_children() -> None:
    """Call it before the program runs."""

    def on_event(event: str, _: tuple[Any, ...]) -> None:
        global _has_started_child
        if event in _STARTS and may_write(sys._getframe().f_back):
            _has_started_child = True

    sys.addaudithook(on_event)


def running_child() -> str:
    """That means, if the program has started a child, and may not have seen its end."""
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return ""
    # A spawned process raises no event.
    has_spawned = any(f"multiprocessing.popen_{way}" in sys.modules for way in ("spawn_posix", "forkserver"))
    return REACHING_OUT["os.fork"] if _has_started_child or has_spawned else ""


def may_write(frame: FrameType | None, *harmless: str) -> bool:
    """Whether a means that this frame uses is the user's. PyTorch's compilers and loaders change nothing."""
    if not glances.is_for_user(frame):
        return False
    while frame and not str(frame.f_globals.get("__name__")).startswith(("torch.", *harmless)):
        frame = frame.f_back
    return not frame
