"""A thread that runs the user's code has state on its stack, which no checkpoint holds."""

import functools
import sys
import threading
import traceback
from collections.abc import Container
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any
from weakref import WeakKeyDictionary

from drumline.runtime.code.ownership import is_users
from drumline.system.garbage import current_frames

_submitted: WeakKeyDictionary[Future[Any], ThreadPoolExecutor] = WeakKeyDictionary()  # By the user's code.


@functools.cache
def watch_pools() -> None:
    """A pool's work may be a library's function, or may wait in its queue, and so shows on no stack."""
    submit: Any = ThreadPoolExecutor.submit

    @functools.wraps(submit)
    def noting(pool: ThreadPoolExecutor, /, *arguments: Any, **options: Any) -> Future[Any]:
        future: Future[Any] = submit(pool, *arguments, **options)
        callers = (
            str(frame.f_globals.get("__name__")) for frame, _ in traceback.walk_stack(sys._getframe(1))
        )
        if is_users(next((each for each in callers if not each.startswith("concurrent.")), None)):
            _submitted[future] = pool
        return future

    ThreadPoolExecutor.submit = noting  # type: ignore[method-assign, assignment]


def pending_work(declared: Container[object]) -> str | None:
    futures = [each for reference in _submitted.keyrefs() if (each := reference())]
    if any(not (each.done() or _submitted[each] in declared) for each in futures):
        return (
            "a thread pool has work left, which a restart would lose. Wait for its results in the step that "
            "submits them or, if they do not matter, call gang.declare_thread(pool)"
        )
    return None


def obstacle(declared: Container[object]) -> str | None:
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
