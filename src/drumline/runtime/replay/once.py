"""`once`: a function that a job begins at most once."""

import os
import threading
from collections.abc import Callable
from typing import TypeVar

from drumline.errors import Error, ResumeError
from drumline.runtime.code.serialization import dumps, loads
from drumline.runtime.context import in_worker, is_submitted, is_workers_child, parent_job
from drumline.runtime.replay import facts
from drumline.runtime.replay.job_log import job_log

T = TypeVar("T")

MAX_KEY_CHARACTERS = 1000

_results: dict[str, bytes] = {}
_begun: set[str] = set()
_locks: dict[str, threading.RLock] = {}


def once(key: str, fn: Callable[[], T]) -> T:
    """Return `fn()`. A later call with this key in this process gets a copy of that, without `fn`.

    A submitted job records only that the key has begun. Raises `ResumeError` if an earlier process of the
    job began it, whether or not that one finished it, or if `fn` has raised. For a result that outlasts a
    loss, use `step`.
    """
    if not isinstance(key, str) or not callable(fn):
        raise TypeError('once takes a string and a function with no arguments, as in once("id", uuid.uuid4)')
    if len(key) > MAX_KEY_CHARACTERS:
        raise ValueError(f"the key of once may have {MAX_KEY_CHARACTERS:,} characters, not {len(key):,}")
    if in_worker() or is_workers_child():
        raise Error("once is for the program itself, so a task, actor or rank cannot call it")
    with _locks.setdefault(key, threading.RLock()):
        if key not in _results:
            _begin(key)
            _results[key] = dumps(fn(), f"the result of once({key!r})")
    result: T = loads(_results[key])
    return result


def _begin(key: str) -> None:
    advice = "Take the call out if it is done, or give it another key to run it again"
    if key in _begun:
        raise ResumeError(f"once({key!r}) has begun, and has not returned. {advice}")
    if is_submitted() or parent_job():
        attempt = int(os.environ["DRUMLINE_ATTEMPT"])
        attempts = [each.value for each in facts.find("once", key, with_redone=True)]
        if is_submitted():
            if job_log().has_unread_notes:
                raise ResumeError(
                    f"release 0.7.0 or earlier began this job, and may have begun once({key!r}). Take the "
                    "call out, or call its function directly"
                )
            attempts += [each.attempt for each in job_log().find("once", key=key)]  # Of release 0.8.0.
        if set(attempts) - {attempt}:
            raise ResumeError(
                f"an earlier try or step of this job began once({key!r}), and its result is not kept. "
                f"{advice}. A dl.step keeps its result"
            )
        facts.note("once", key, attempt, pins=True)
    _begun.add(key)
