"""Decides whether a task's `write_parquet` is made, passed over or refused when the task runs again.

The program keeps notes of its workers' writes, but they end with its attempt. Later attempts go by the
marks in the files' names.
"""

import contextlib
import itertools
import os
import pickle
from collections.abc import Iterator
from typing import Any, NamedTuple

from drumline.data.io.written_names import incomplete_writes, marks_in, tag_in
from drumline.data.logical.pinning import Pinned
from drumline.data.logical.plan import Plan
from drumline.data.output_folder import Folder
from drumline.data.reruns import marks
from drumline.data.reruns.description import describe, frame_sources, request_form
from drumline.data.reruns.rewrites import only_compacts, pinned_listings
from drumline.data.reruns.table_rewrites import digest_of_rewrite, stamps
from drumline.data.reruns.write_history import note_workers_write
from drumline.errors import ResumeError
from drumline.runtime.context import current_worker
from drumline.runtime.session_calls import call_in_session
from drumline.runtime.tasks.client import Question, worker_client
from drumline.runtime.tasks.messages import FindNotes, NoteForReruns, TaskSpec
from drumline.runtime.tasks.notes import Recalled, place_of


class _Source(NamedTuple):
    """A folder that a write's rows have come from, directly or by way of this attempt's other writes."""

    folder: str
    marks: str
    is_changed: bool  # On the way, by more than a compaction.


class _Table(NamedTuple):
    """A folder that has the files of one write. It is also noted after that write, if its process lives."""

    tag: str
    stamps: str


class _Note(NamedTuple):
    folder: str
    tag: str
    read: set[str]  # Tags.
    frames: list[int]
    is_compaction: bool  # A second one changes no row.
    sources: set[_Source]  # But for its own folder, which its marks stand for.
    generation: int
    turn: object  # In a gang, what a later generation's write has too if it repeats this one.
    place: list[int]
    rewrite: str  # A digest, if a gang makes it with rows from memory.
    table: _Table | None  # That it reads whole, and replaces.


class TaskWrite:
    """Make it after the folder and the plan's files are listed, so that it knows all of their writers."""

    def __init__(self, call: TaskSpec, plan: Plan, pinned: Pinned, folder: Folder, tag: str) -> None:
        self._folder, self._call = folder, call.id
        paths = [file.path for _, files in pinned_listings(pinned) for file in files]
        self._in_folder = {tag_in(path) for path in folder.files() if path.endswith(".parquet")}
        is_changing = not only_compacts(pinned.plan)
        sources = _sources_of(paths, is_changing)
        own = {each for each in sources if folder.replaces(f"{each.folder}/.parquet")}
        self._inherited = marks.split("".join(sorted({each.marks for each in own})))
        self._is_rewrite = any(each.is_changed for each in own)
        self._mark = marks.Mark(call.scope, current_worker().caller.attempt)

        frames = [source.unordered_digest() for source in frame_sources(pinned.plan)]
        generation, *place = place_of(call) or (0,)
        turn = (place, describe(request_form(plan)).digest) if place else None
        # A gang repeats its lost steps, so a write that brings their rows from memory is made again.
        self._changes_old_rows = self._is_rewrite and not (place and frames)
        is_compaction = not is_changing and any(map(folder.replaces, paths))
        rewrite = digest_of_rewrite(pinned, folder) if place and frames else ""
        table = None
        if rewrite and len(self._in_folder) == 1 and not incomplete_writes(folder.files()):
            table = _Table(min(self._in_folder), stamps(folder, folder.before))
        self._note = _Note(
            folder.url, tag, set(map(tag_in, paths)), frames, is_compaction, sources - own, generation, turn,
            place, rewrite, table,
        )  # fmt: skip
        self._recalled: Recalled = _ask(NoteForReruns(0, call.id, pickle.dumps(self._note), tag))
        self._earlier = _of_writes(self._recalled.earlier)
        self._present = _of_writes(self._recalled.present)
        self._here = [
            each
            for each in self._earlier
            if each.folder == folder.url and (each.generation == generation or each.turn == turn)
        ]

    @property
    def tag(self) -> str:
        return marks.passed_on(self._inherited, self._mark if self._is_rewrite else None) + self._note.tag

    @property
    def own_tags(self) -> set[str]:
        """Those in the folder that earlier runs left."""
        return _tags_of(self._here) & self._in_folder

    def is_made(self) -> bool:
        """Whether the task is run only for its lost result. Others may have written to the folder since."""
        return self._recalled.had_finished and bool(self._here and self._in_folder - _tags_of(self._present))

    def pass_over_if_in_table(self) -> bool:
        """Whether the table is just as a lost run of this very write left it."""
        note = self._note
        if not note.table:
            return False

        def is_twin(other: _Note) -> bool:
            return (other.folder, other.place, other.rewrite) == (note.folder, note.place, note.rewrite)

        last = itertools.takewhile(is_twin, self._last_writes())
        twins = [each for each in last if each.generation < note.generation][::-1]
        # A step may make the same write twice, and so may two ranks, so each takes a twin of its own.
        if (taken := sum(map(is_twin, self._present))) < len(twins):
            self._tell_the_program(twins[taken])
        return taken < len(twins)

    def check_repeatable(self) -> None:
        if self._changes_old_rows and self._mark.follows_any(self._inherited):
            raise ResumeError(
                f"the program was started again, and a task's write to {self._folder.name} may be one that "
                "has already replaced its own input. Nothing was written. Give each such task a key, as in "
                'dl.once(f"clean {day}", lambda: dl.get(clean.remote(day))), or a folder of its own'
            )
        if self._reads_an_earlier_runs_change() or (self.own_tags and self._has_doubtful_frames()):
            raise ResumeError(
                f"the task or step is being run again, and its earlier write to {self._folder.name} has "
                "already replaced what may be its input. Nothing was written. Write to a folder that it does "
                "not read, and empty it first if the rows differ in each run. Or write in the program"
            )

    def note_made(self) -> None:
        self._tell_the_program(self._note)
        if self._note.rewrite:
            with contextlib.suppress(OSError):  # The write has been made all the same.
                own = [each for each in self._folder.entries() if tag_in(each.path) == self._note.tag]
                left = _Table(self._note.tag, stamps(self._folder, own))
                _ask(NoteForReruns(0, self._call, pickle.dumps(left), ""))

    def _tell_the_program(self, note: _Note) -> None:
        """A later attempt must not undo that write, or undo another write by it."""
        if scope := self._mark.scope:
            call_in_session(None, note_workers_write, note.folder, note.tag, note.read, scope)

    def _last_writes(self) -> Iterator[_Note]:
        """Newest first, as far back as each read the whole table, just as the one before had left it."""
        by_tag = {each.tag: each for each in self._earlier + self._present if each.folder == self._folder.url}
        notes = map(pickle.loads, self._recalled.earlier + self._recalled.present)
        left = dict(each for each in notes if isinstance(each, _Table))
        table = self._note.table
        while table and (last := by_tag.pop(table.tag, None)):
            if left.get(table.tag, table.stamps) != table.stamps:
                return
            yield last
            table = last.table

    def _reads_an_earlier_runs_change(self) -> bool:
        """From the first write that this one may repeat, or from any that came after it."""
        generation = self._note.generation  # Lost steps' summaries of other folders are to be made again.
        here = [each for each in self._here if self._changes_old_rows or each.generation == generation]
        if not here or all(each.is_compaction for each in [self._note, *here]):
            return False
        read = set(self._note.read)
        for each in reversed(self._present):
            read |= each.read if each.tag in read else set()
        return bool(_tags_of(self._earlier[self._earlier.index(here[0]) :]) & read)

    def _has_doubtful_frames(self) -> bool:
        """Any library can have read them from the folder. But a retry after an error wants new rows."""
        frames, writers = self._note.frames, list(self._here)
        while writers[-1].tag not in self._in_folder:  # Those after the last made were refused or lost.
            writers.pop()
        is_new = bool(frames) and all(each.frames != frames for each in writers)
        return is_new and not self._recalled.had_raised


def _sources_of(paths: list[str], is_changing: bool) -> set[_Source]:
    sources = {_Source(os.path.dirname(path), marks_in(path), is_changing) for path in paths}
    notes: list[_Note] = list(map(pickle.loads, _ask(FindNotes(0, list(set(map(tag_in, paths)))))))
    further = (each for note in notes for each in note.sources)
    return sources | {each._replace(is_changed=each.is_changed or is_changing) for each in further}


def _of_writes(notes: list[bytes]) -> list[_Note]:
    return [note for note in map(pickle.loads, notes) if isinstance(note, _Note)]


def _ask(question: Question) -> Any:
    [answer] = worker_client().ask(question)
    assert answer
    return pickle.loads(answer.data)


def _tags_of(notes: list[_Note]) -> set[str]:
    return {each.tag for each in notes}
