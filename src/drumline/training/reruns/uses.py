"""Notes what a run uses while it goes, since one that is cancelled or loses its program has no end."""

import contextlib
import itertools
import math
import os
import threading

from msgspec import Struct

from drumline.data.reruns import opened_files, side_files
from drumline.data.reruns.clock_readings import Interval
from drumline.data.reruns.loaded_models import Load, loaded_models_of
from drumline.data.reruns.program_code import Code
from drumline.data.reruns.side_files import was_cleared
from drumline.errors import Error
from drumline.runtime.reruns.job_log import JobLog
from drumline.training.messages import FilesUsed

POLL_S = 0.05
LOOKS_PER_SURVEY = 10


class UsesNote(Struct, frozen=True, tag="uses 1"):
    run: int  # The index of its call.
    code: Code
    files: dict[str, str]  # A digest of each that was read and not written, from when it was opened.
    outputs: list[str] = []  # The files that were written, and were there to stay.
    loads: list[Load] = []
    starts: list[str] = []  # As its members reported them. There are none if it has begun no loop.


def uses_of(log: JobLog, run: int) -> tuple[int | None, UsesNote | None]:
    """An earlier attempt's note, after its index."""
    return next(((call.index, note) for call, note in log.notes(UsesNote) if note.run == run), (None, None))


class UsesWatch:
    """A context manager. Its thread digests each file once a member or a query's function has opened it."""

    def __init__(self, log: JobLog, run: int, has_functions: bool) -> None:
        self.reports: list[FilesUsed] = []  # The members add to it.
        self._log, self._run, self._has_functions = log, run, has_functions
        index, self._note = uses_of(log, run)
        self._index = log.new_index() if index is None else index
        self._watching = loaded_models_of(log).watching(
            run, has_functions, self._note.loads if self._note else ()
        )
        self._by_tasks = opened_files.used_by_tasks[run] = opened_files.TaskFiles(set(), set())
        self._seen: set[str] = set()
        self._present: set[str] = set()  # Of the written files, at the last look.
        # Those that this attempt has cleared away, as a program does that empties a folder at its top.
        began_at = Interval.until_now().start
        self.cleared = [
            path for path in (self._note.outputs if self._note else ()) if was_cleared(path, began_at)
        ]
        self._is_over = threading.Event()
        self._thread = threading.Thread(target=self._poll, daemon=True)

    @property
    def read(self) -> set[str]:
        return {path for each in self.reports[:] for path in each.read}

    @property
    def written(self) -> set[str]:
        return {path for each in self.reports[:] for path in each.written}

    @property
    def results(self) -> set[str]:
        return {path for each in self.reports[:] for path in each.results}

    @property
    def read_for_it(self) -> set[str]:
        """By its tasks, and by the functions that make its rows."""
        for_rows = set(opened_files.read_by_queries) if self._has_functions else set()
        return (for_rows | set(self._by_tasks.read)) - set(self._by_tasks.written)

    def start(self) -> None:
        """Call it once the run is known to be this call's."""
        self._thread.start()

    def __enter__(self) -> "UsesWatch":
        self._loads = self._watching.__enter__()
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        self._watching.__exit__(None, None, None)
        self._is_over.set()
        # Ctrl-C does not wait for the last note, which needs a leader.
        if self._thread.is_alive() and (kind is None or issubclass(kind, Error)):
            self._thread.join()

    def _poll(self) -> None:
        count: list[int] = []
        with contextlib.suppress(Error):  # The attempt is over.
            for look in itertools.count():
                is_over, before = self._is_over.wait(POLL_S), count
                code = Code.used_so_far(self._log.session)
                watched = (
                    self.reports,
                    self.read_for_it,
                    self._by_tasks.written,
                    code.modules,
                    self._loads.made,
                )
                count = list(map(len, watched))
                if count != before or (look % LOOKS_PER_SURVEY == 0 and self.written):
                    self._update(code)
                if is_over:
                    return

    def _update(self, code: Code) -> None:
        old = self._note
        self._seen |= (new := (self.read | self.read_for_it) - self._seen)
        files = (old.files if old else {}) | side_files.digests_of(new, math.inf)
        if len(self._seen) > side_files.MOST_FILES:
            files = side_files.digests_of([side_files.UNSEEN], math.inf) | files
        written = side_files.names_of(self.written | self.results | set(self._by_tasks.written))
        kept = dict([each for each in files.items() if each[0] not in written][: side_files.MOST_FILES])
        modules = (old.code.modules if old else {}) | code.modules
        before, self._present = self._present, set(filter(os.path.isfile, self.written | self.results))
        earlier = (
            path for path in (old.outputs if old else ()) if path in self.cleared or os.path.isfile(path)
        )
        outputs = sorted({*earlier, *(before & self._present)})[: side_files.MOST_FILES]
        starts = {start for each in self.reports[:] for start in each.starts}.union(old.starts if old else ())
        note = UsesNote(
            self._run, Code(modules, code.included), kept, outputs, self._loads.all, sorted(starts)
        )
        if note != old:
            self._log.note(self._index, note)
            self._note = note
