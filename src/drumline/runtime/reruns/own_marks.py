"""A job whose write has left out new input does not end well if it may have marked that input as done."""

import functools
import os
import pickle
import sys
from collections.abc import Callable
from types import FrameType
from typing import Any

from msgspec import Struct

from drumline.errors import ResumeError
from drumline.runtime.connecting import connect
from drumline.runtime.reruns import glances
from drumline.runtime.reruns.job_log import JobLog, job_log_of
from drumline.runtime.reruns.retries import checks_at_end
from drumline.runtime.session_calls import call_in_session
from drumline.runtime.tasks.manager import watch_adders

_MOST_NAMED = 20
_STARTS = "os.system", "os.posix_spawn", "os.fork", "os.forkpty", "subprocess.Popen"
REACHING_OUT = dict.fromkeys(_STARTS, "started a child process") | {"socket.connect": "made a connection"}
_MEANS = REACHING_OUT | {"sqlite3.connect": "opened a database"}


class LeftOutNote(Struct, frozen=True, tag="left out 1"):
    """For the next attempt, if this one is lost after its mark. It is emptied once the user has been told."""

    table: str
    names: list[str]


_left_out: dict[str, tuple[int, set[str]]] = {}  # By table, the index of its note and what it lacks.
_gone_tests: dict[str, Callable[[], bool]] = {}  # By table, for files that are not local.
_means: set[str] = set()
_looked_at: set[str] = set()  # A mark in a file is of no use to a program that never looks at it.


def watch_marks() -> None:
    """Call it before the program runs."""
    if not int(os.environ.get("DRUMLINE_ATTEMPT", 0)):
        return
    with connect() as session:
        log = job_log_of(session)
    _left_out.update({e.table: (call.index, set(e.names)) for call, e in log.notes(LeftOutNote) if e.names})
    _watch_events()
    if log.unfinished or _left_out:
        glances.watch_tests(_looked_at.add)
        watch_adders.append(_with_watch)
        checks_at_end.add(_check_end)


def note_left_out(
    log: JobLog, table: str, names: list[str], written: set[str], are_gone: Callable[[], bool] | None
) -> None:
    """`written` has the files that this write does bring to the table."""
    index, before = _left_out.get(table, (-1, set()))
    if (now := before - written | set(names)) != before:
        _left_out[table] = (index := log.new_index() if index < 0 else index), now
        log.note(index, LeftOutNote(table, _few(now)))
    if names and are_gone:
        _gone_tests[table] = are_gone


def running_child() -> str:
    """That means, if a restarted program has started a child, and may not have seen its end."""
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return ""
    return _MEANS["os.fork"] if _MEANS["os.fork"] in _used_means() else ""


def _few(names: set[str]) -> list[str]:
    more = len(names) - _MOST_NAMED
    return sorted(names)[:_MOST_NAMED] + [f"{more} more files"] * (more > 0)


def _check_end() -> None:
    doubts = {table: why for table, (_, names) in _left_out.items() if names and (why := _doubt(table))}
    if not doubts:
        return
    with connect() as session:
        for table in doubts:
            job_log_of(session).note(_left_out[table][0], LeftOutNote(table, []))
    lacks = "; ".join(f"{table} lacks {', '.join(_few(_left_out[table][1]))}" for table in doubts)
    raise ResumeError(
        f"the program was started again above an unfinished run, so its writes kept their first input: "
        f"{lacks}. It may have marked that as done, since {min(doubts.values())}. All else has finished. "
        "Take back any such mark, so that the next job reads that input. To avoid this, choose the input, "
        "and read the clock, in dl.once"
    )


def _doubt(table: str) -> str:
    local = list(filter(os.path.isabs, _left_out[table][1]))
    if not all(map(os.path.exists, local)) or _gone_tests.get(table, bool)():
        return "some of it has gone"
    if glances.listed() & {os.path.realpath(os.path.dirname(path)) for path in local}:
        return "it has listed those files"
    return f"it has {min(means)}" if (means := _used_means()) else ""


def _used_means() -> set[str]:
    """Native drivers and spawned processes raise no events, but each driver has the DB-API's `apilevel`."""
    means, modules = _means.copy(), sys.modules.copy()
    for name, module in modules.items():
        if name.partition(".")[0] != "sqlite3" and "apilevel" in getattr(module, "__dict__", ()):
            means.add(f"loaded the database driver {name}")
    if any(f"multiprocessing.popen_{way}" in modules for way in ("spawn_posix", "forkserver")):
        means.add(_MEANS["os.fork"])
    return means


@functools.cache
def _watch_events() -> None:
    sys.addaudithook(_on_event)


def _on_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event in _MEANS:
        if may_write(sys._getframe().f_back):
            _means.add(_MEANS[event])
    elif event in ("open", "os.rename"):
        if not (path := glances.users_path(arguments[event == "os.rename"], sys._getframe().f_back)):
            return
        mode = arguments[2] & os.O_ACCMODE if event == "open" else os.O_WRONLY
        if mode == os.O_RDONLY or (mode == os.O_RDWR and not arguments[2] & (os.O_TRUNC | os.O_EXCL)):
            _looked_at.add(path)
        if mode != os.O_RDONLY and path in _looked_at:
            _means.add(f"written {path} after looking at it")


def may_write(frame: FrameType | None, *harmless: str) -> bool:
    """Whether a means that this frame uses is the user's. PyTorch's compilers and loaders mark nothing."""
    if not glances.is_for_user(frame):
        return False
    while frame and not str(frame.f_globals.get("__name__")).startswith(("torch.", *harmless)):
        frame = frame.f_back
    return not frame


def _with_watch(other: bytes) -> bytes:
    return pickle.dumps(functools.partial(_watch_call, other)) if _left_out else other


def _watch_call(other: bytes) -> Callable[[], None]:
    """In a worker. The program hears of its means before it gets the call's result."""
    _watch_events()
    end_other = pickle.loads(other)() if other else lambda: None

    def end() -> None:
        if means := _used_means():
            call_in_session(None, _note_means, means)
            _means.difference_update(means)
        end_other()

    return end


def _note_means(means: set[str]) -> None:
    _means.update(means)
