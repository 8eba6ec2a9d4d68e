"""A write leaves out new input only while the program has no unwatched means to mark that as done."""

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
from drumline.runtime.reruns import glances, native_listings
from drumline.runtime.reruns.job_log import JobLog, job_log_of
from drumline.runtime.reruns.retries import checks_at_end, last_end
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
    last_end: float | None = None  # Of its try. For a retry, the user may have moved those files away.


_left_out: dict[str, tuple[int, set[str]]] = {}  # By table, the index of its note and what it lacks.
_guarded: set[str] = set()  # The tables for which this attempt has left input out.
_gone_tests: dict[str, Callable[[], bool]] = {}  # By table, for files that are not local.
_means: set[str] = set()
_programs_lack = ""  # In a worker, what `_lacks` gives in the program.
_looked_at: set[str] = set()  # A mark in a file is of no use to a program that never looks at it.


def watch_marks() -> None:
    """Call it before the program runs."""
    _watch_events()
    if not int(os.environ.get("DRUMLINE_ATTEMPT", 0)):
        return
    with connect() as session:
        log = job_log_of(session)
    for call, note in log.notes(LeftOutNote):
        if note.names and note.last_end in (None, last_end()):
            _left_out[note.table] = call.index, set(note.names)
    if log.unfinished or _left_out:
        _watch_files()
        glances.watch_tests(_looked_at.add)
        watch_adders.append(_with_watch)
        checks_at_end.add(_check_end)


def note_left_out(
    log: JobLog, table: str, names: list[str], written: set[str], are_gone: Callable[[], bool] | None
) -> None:
    """`written` has the files that this write does bring to the table."""
    if names and (means := _used_means()):
        raise _refusal(f"{table} lacks {', '.join(_few(set(names)))}", f"has {min(means)}")
    _guarded.update([table] * bool(names))
    index, before = _left_out.get(table, (-1, set()))
    if (now := before - written | set(names)) != before:
        _left_out[table] = (index := log.new_index() if index < 0 else index), now
        log.note(index, LeftOutNote(table, _few(now), last_end()))
    if names and are_gone:
        _gone_tests[table] = are_gone


def running_child() -> str:
    """That means, if the program has started a child, and may not have seen its end."""
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return ""
    return _MEANS["os.fork"] if has_started_child() else ""


def has_started_child() -> bool:
    return _MEANS["os.fork"] in _used_means()


def _few(names: set[str]) -> list[str]:
    more = len(names) - _MOST_NAMED
    return sorted(names)[:_MOST_NAMED] + [f"{more} more files"] * (more > 0)


def _lacks() -> str:
    tables = ((table, names) for table, (_, names) in list(_left_out.items()) if names and table in _guarded)
    return "; ".join(f"{table} lacks {', '.join(_few(names))}" for table, names in tables) or _programs_lack


def _refusal(lacks: str, deed: str) -> ResumeError:
    return ResumeError(
        f"the program was started again above an unfinished run, which needs its first input, so {lacks}. "
        f"The program {deed}, and so might mark that as done. Nothing was written. List the input as in "
        'files = dl.once("input", lambda: sorted(glob.glob(...))), and read only those. To go on from the '
        "checkpoint now, move the new files away until a retry has ended"
    )


def _use(means: str) -> None:
    if lacks := _lacks():
        raise _refusal(lacks, f"would now have {means}")
    _means.add(means)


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
        "Take back any such mark, so that the next job reads that input. To avoid this, choose the input "
        "in dl.once"
    )


def _doubt(table: str) -> str:
    local = list(filter(os.path.isabs, _left_out[table][1]))
    if not all(map(os.path.exists, local)) or _gone_tests.get(table, bool)():
        return "some of it has gone"
    if any(map(native_listings.has_listed, set(map(os.path.dirname, local)))):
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


@functools.cache
def _watch_files() -> None:
    sys.addaudithook(_on_file_event)


def _on_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event in _MEANS and may_write(sys._getframe().f_back):
        _use(_MEANS[event])


def _on_file_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event in ("open", "os.rename"):
        if not (path := glances.users_path(arguments[event == "os.rename"], sys._getframe().f_back)):
            return
        mode = arguments[2] & os.O_ACCMODE if event == "open" else os.O_WRONLY
        if mode == os.O_RDONLY or (mode == os.O_RDWR and not arguments[2] & (os.O_TRUNC | os.O_EXCL)):
            _looked_at.add(path)
        if mode != os.O_RDONLY and path in _looked_at:
            _use(f"written {path} after looking at it")


def may_write(frame: FrameType | None, *harmless: str) -> bool:
    """Whether a means that this frame uses is the user's. PyTorch's compilers and loaders mark nothing."""
    if not glances.is_for_user(frame):
        return False
    while frame and not str(frame.f_globals.get("__name__")).startswith(("torch.", *harmless)):
        frame = frame.f_back
    return not frame


def _with_watch(other: bytes) -> bytes:
    return pickle.dumps(functools.partial(_watch_call, _lacks(), other)) if _left_out else other


def _watch_call(lacks: str, other: bytes) -> Callable[[], None]:
    """In a worker. The program hears of its means before it gets the call's result."""
    global _programs_lack
    _programs_lack = lacks
    _watch_events()
    _watch_files()
    end_other = pickle.loads(other)() if other else lambda: None

    def end() -> None:
        if means := _used_means():
            call_in_session(None, _note_means, means)
            _means.difference_update(means)
        end_other()

    return end


def _note_means(means: set[str]) -> None:
    _means.update(means)
