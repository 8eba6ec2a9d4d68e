"""Keeps a job with an older snapshot from having another process repeat its commit to that table.

No table's log says whom a commit served. So any may be the job's, if the program had a means to it.
"""

import functools
import os
import pickle
import sys
from collections.abc import Callable
from typing import Any

from msgspec import Struct

from drumline.data.lake.listing import described
from drumline.data.lake.snapshot import Table
from drumline.errors import ResumeError
from drumline.runtime.on_import import on_import
from drumline.runtime.reruns import own_marks
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.session_calls import call_in_session
from drumline.runtime.tasks.manager import watch_adders

# A request may use a connection from before the read.
_MEANS = own_marks.REACHING_OUT | {"http.client.send": own_marks.REACHING_OUT["socket.connect"]}
# They reach a table from native code, which raises no event.
_ENGINES = "pyspark", "duckdb", "pyodbc", "adbc_driver_manager", "jpype"


class MeansNote(Struct, frozen=True, tag="means 1"):
    """Stored before the program first uses a means to commit, after it has read these tables."""

    tables: set[str]  # Their ids.


class _Watch:
    def __init__(self, log: JobLog) -> None:
        self.log = log
        self.earlier = {table for _, note in log.notes(MeansNote) for table in note.tables}
        self.read: set[str] = set()
        self.doubt: Callable[[str], ResumeError] | None = None
        self._noted = set(self.earlier)

    def use(self, means: str) -> None:
        if self.doubt:
            raise self.doubt(means)
        if tables := self.read - self._noted:
            self.log.note(self.log.new_index(), MeansNote(tables))
            self._noted |= tables


_watch: _Watch | None = None


def watch_other_writers(log: JobLog, table: Table, state: str, was_watched: bool) -> None:
    """From now on, in this program and in the calls that it makes. `state` is the one that it reads."""
    global _watch
    _watch = watch = _watch or _Watch(log)
    watch.read.add(table.id)
    if state != table.state and (table.id in watch.earlier or not was_watched):
        watch.doubt = functools.partial(_refusal, table, state)
    _watch_program()
    if means := own_marks.running_child() or _loaded_engine():
        watch.use(means)


def _refusal(table: Table, state: str, means: str) -> ResumeError:
    return ResumeError(
        f"the program was started again, and {table.operator} kept {described(table, state)}, which may hide "
        f"a commit that another process made for this job. Once the program has {means}, that could be made "
        f"twice. Pass {table.option}=: the newest where the program checks what is missing, and elsewhere "
        "one that it chooses in dl.once. To go on from a checkpoint now, pass the kept one there, and retry"
    )


def _on_means(tell: Callable[[str], None]) -> None:
    process = os.getpid()

    def tell_here(means: str, _: object = None) -> None:
        if os.getpid() == process:
            tell(means)

    def on_event(event: str, arguments: tuple[Any, ...]) -> None:
        # What `pyiceberg` asks of its catalog has a guard of its own.
        if event in _MEANS and own_marks.may_write(sys._getframe().f_back, "pyiceberg."):
            tell_here(_MEANS[event])

    sys.addaudithook(on_event)
    for name in _ENGINES:
        on_import(name, functools.partial(tell_here, f"loaded {name}"))


def _loaded_engine() -> str:
    return next((f"loaded {name}" for name in _ENGINES if name in sys.modules), "")


@functools.cache
def _watch_program() -> None:
    watch_adders.append(lambda other: pickle.dumps(functools.partial(_begin_call, other)))
    _on_means(_use)


def _use(means: str) -> None:
    assert _watch
    _watch.use(means)


def _begin_call(other: bytes) -> Callable[[], None]:
    _ask_program.cache_clear()
    _watch_worker()
    end: Callable[[], None] = pickle.loads(other)() if other else lambda: None
    return end


@functools.cache
def _watch_worker() -> None:
    _on_means(_ask_program)


@functools.cache
def _ask_program(means: str) -> None:
    """Once in each call, before the means is used."""
    call_in_session(None, _use, means)
