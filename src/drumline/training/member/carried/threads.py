"""A thread that runs the user's code has state on its stack, which no checkpoint holds."""

import threading
import traceback
from collections.abc import Container

from drumline.runtime.code.ownership import is_users
from drumline.system.garbage import current_frames


def obstacle(declared: Container[threading.Thread]) -> str | None:
    """Call on the training function's own thread."""
    threads = {each.ident: each for each in threading.enumerate()}
    stacks = current_frames()
    # A frame that held itself would keep its callers' variables, and so the loop's iterators past `break`.
    del stacks[threading.get_ident()]
    for ident, innermost in stacks.items():
        if (thread := threads.get(ident)) and thread in declared:
            continue
        for frame, _ in reversed(list(traceback.walk_stack(innermost))):
            module = frame.f_globals.get("__name__") or "builtins"
            if module.startswith("drumline."):  # Its calls of the user's code are over before a snapshot.
                break
            if is_users(module) and not module.startswith("namedtuple_"):
                return (
                    f"another thread runs its function {frame.f_code.co_qualname}, whose state cannot be "
                    "saved. If that state is tracked or does not matter, call gang.declare_thread(thread)"
                )
    return None
