"""A job with an older snapshot does not end well if another process may have committed to that table for it.

No table's log says whom a commit served. So a commit counts if it came while the program had a means to it.
"""

import contextlib
import functools
import os
import pickle
import subprocess
import sys
import weakref
from collections.abc import Callable
from types import FrameType
from typing import Any

from drumline.data.lake.listing import described
from drumline.data.lake.snapshot import Table
from drumline.errors import ResumeError
from drumline.runtime.on_import import on_import
from drumline.runtime.reruns import own_marks
from drumline.runtime.reruns.job_log import is_main_thread
from drumline.runtime.reruns.retries import checks_at_end
from drumline.runtime.session_calls import call_in_session
from drumline.runtime.tasks.manager import watch_adders

Newest = Callable[[], str | None]  # Asks for a table's state. None if there is no telling.

# A request may use a connection from before the read.
_MEANS = own_marks.REACHING_OUT | {"http.client.send": own_marks.REACHING_OUT["socket.connect"]}
# They reach a table from native code, which raises no event.
_ENGINES = "pyspark", "duckdb", "pyodbc", "adbc_driver_manager", "jpype"
_MOST_CHILDREN = 20  # Each costs two looks at the table, so any more count as running to the end.


class _KeptTable:
    def __init__(self, table: Table, state: str, newest: Newest) -> None:
        self._table, self._kept, self._newest = table, state, newest
        self._clear: str | None = table.state  # The commits from the read up to this one were others'.
        self._open: dict[object, str] = {}  # The means in use. Only a child's end can be seen.
        self._ended: set[object] = set()
        self._found = ""
        self._earlier_child = own_marks.running_child()

    def begin(self, key: object, means: str) -> None:
        if not self._open and is_main_thread():  # The table's library may itself wait for another thread.
            self._clear = self._look()
        self._open[key] = means

    def end(self, key: object) -> None:
        if key in self._open and len(self._ended) < _MOST_CHILDREN:
            self._ended.add(key)
            ended = list(self._ended)
            if own_marks.running_child():  # The program adopts whatever its children leave behind.
                return
            if not self._is_at(self._clear):
                self._found = self._open.get(key, self._found)
            for each in ended:
                self._open.pop(each, None)

    def check(self) -> None:
        table = self._table
        # Nobody looked at the table when these began, so they count from the read.
        always = self._earlier_child or _loaded_engine() or min(_workers_means, default="")
        means, clear = (
            (always, table.state) if always else (min(self._open.values(), default=""), self._clear)
        )
        if self._found or (means and not self._is_at(clear)):
            raise ResumeError(
                f"the program was started again, and {table.operator} kept {described(table, self._kept)}, "
                f"which may have hidden the job's own commit. The table changed again once the program had "
                f"{self._found or means}, so that commit may have been made twice. Look at the commits after "
                f"{described(table, table.state)}, and take back any repeat. To avoid this, pass "
                f"{table.option}=: the newest where the program checks what is missing, and elsewhere one "
                "that it chooses in dl.once"
            )

    def _is_at(self, state: str | None) -> bool:
        return state is not None and self._look() == state

    def _look(self) -> str | None:
        with contextlib.suppress(Exception):  # It must not come out of the user's unrelated call.
            return self._newest()
        return None


_kept: dict[str, _KeptTable] = {}  # By the table's id.
_workers_means: set[str] = set()


def watch_other_writers(table: Table, state: str, newest: Newest) -> None:
    """From now on, in this program and in the calls that it makes."""
    _kept.setdefault(table.id, _KeptTable(table, state, newest))
    checks_at_end.add(_kept[table.id].check)
    _watch_program()


def check_other_writers(table: Table) -> None:
    """Call it before the program gets the newest rows, which would include a repeat."""
    if table.id in _kept:
        _kept[table.id].check()


def _on_means(tell: Callable[[str, FrameType | None], None]) -> None:
    def on_event(event: str, arguments: tuple[Any, ...]) -> None:
        # What `pyiceberg` asks of its catalog has a guard of its own.
        if event in _MEANS and own_marks.may_write(frame := sys._getframe().f_back, "pyiceberg."):
            tell(_MEANS[event], frame)

    sys.addaudithook(on_event)


def _loaded_engine() -> str:
    return next((f"loaded {name}" for name in _ENGINES if name in sys.modules), "")


@functools.cache
def _watch_program() -> None:
    program, wait = os.getpid(), subprocess.Popen.wait

    def tables() -> list[_KeptTable]:
        return list(_kept.values()) if os.getpid() == program else []

    def begin(means: str, frame: FrameType | None) -> None:
        caller = frame and frame.f_globals is vars(subprocess) and frame.f_locals.get("self")
        for each in tables():
            each.begin(weakref.ref(caller) if caller else means, means)

    @functools.wraps(wait)
    def wait_and_end(self: Any, timeout: float | None = None) -> int:
        code = wait(self, timeout)
        for each in tables():
            each.end(weakref.ref(self))
        return code

    _on_means(begin)
    subprocess.Popen.wait = wait_and_end  # type: ignore[method-assign]
    watch_adders.append(lambda other: pickle.dumps(functools.partial(_begin_call, other)))


def _begin_call(other: bytes) -> Callable[[], None]:
    _watch_worker()
    end: Callable[[], None] = pickle.loads(other)() if other else lambda: None
    return end


@functools.cache
def _watch_worker() -> None:
    """The program hears of the first means before it is used, since a rank's call never returns."""
    worker = os.getpid()

    def tell(means: str, _: object) -> None:
        if not _workers_means and os.getpid() == worker:
            call_in_session(None, _note_means, means)
            _note_means(means)

    _on_means(tell)
    for name in _ENGINES:
        on_import(name, functools.partial(tell, f"loaded {name}"))


def _note_means(means: str) -> None:
    _workers_means.add(means)
