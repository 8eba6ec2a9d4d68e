"""Decides whether a task's `write_parquet` is made, passed over or refused when the task runs again.

The program keeps notes of its tasks' writes, but they end with its attempt. So a write that changes its
own input also leaves a mark in its files' tag: the job's scope and the attempt.
"""

import pickle
import re
from typing import NamedTuple

from drumline.data.io.written_names import tag_in
from drumline.data.logical.pinning import Pinned
from drumline.data.output_folder import Folder
from drumline.data.reruns.description import frame_sources
from drumline.data.reruns.rewrites import only_compacts, pinned_listings
from drumline.errors import ResumeError
from drumline.runtime.context import current_worker
from drumline.runtime.tasks.client import worker_client
from drumline.runtime.tasks.messages import NoteForReruns, TaskSpec
from drumline.runtime.tasks.notes import Recalled

_TAG_DIGITS = 16  # Any mark comes before them.


class _Note(NamedTuple):
    folder: str
    tag: str
    frames: list[int]
    is_compaction: bool  # A second one changes no row.


class TaskWrite:
    """Make it after the folder and the plan's files are listed, so that it knows all of their writers."""

    def __init__(self, call: TaskSpec, pinned: Pinned, folder: Folder, tag: str) -> None:
        self._call, self._folder = call, folder
        paths = [file.path for _, files in pinned_listings(pinned) for file in files]
        self._read, self._replaced = set(map(tag_in, paths)), set(map(tag_in, filter(folder.replaces, paths)))
        self._in_folder = {tag_in(path) for path in folder.files() if path.endswith(".parquet")}
        frames = [source.unordered_digest() for source in frame_sources(pinned.plan)]
        self._note = _Note(folder.url, tag, frames, bool(self._replaced) and only_compacts(pinned.plan))
        [answer] = worker_client().ask(NoteForReruns(0, call.id, pickle.dumps(self._note)))
        assert answer
        self._recalled: Recalled = pickle.loads(answer.data)
        self._earlier: list[_Note] = list(map(pickle.loads, self._recalled.earlier))
        self._here = [each for each in self._earlier if each.folder == folder.url]
        self._mark = self._call.scope and f"{self._call.scope}{current_worker().caller.attempt:04x}"

    @property
    def tag(self) -> str:
        if self._note.is_compaction:
            return max(map(_mark_in, self._replaced)) + self._note.tag
        return self._mark + self._note.tag if self._replaced else self._note.tag

    @property
    def own_tags(self) -> set[str]:
        """Those in the folder that earlier runs left."""
        return _written_by(self._here, self._in_folder)

    def is_made(self) -> bool:
        """Whether the task is run only for its lost result. Others may have written to the folder since."""
        this_runs = _written_by(list(map(pickle.loads, self._recalled.present)), self._in_folder)
        return self._recalled.had_finished and bool(self._here and self._in_folder - this_runs)

    def check_repeatable(self) -> None:
        if self._reads_an_earlier_attempts_change():
            raise ResumeError(
                f"the program was started again, and a task's write to {self._folder.name} may be one that "
                "has already replaced its own input. Nothing was written. Give each such task a key, as in "
                'dl.once(f"clean {day}", lambda: dl.get(clean.remote(day))), or a folder of its own'
            )
        if self._reads_an_earlier_runs_change() or (self.own_tags and self._has_doubtful_frames()):
            raise ResumeError(
                f"the task is being run again, and its earlier write to {self._folder.name} has already "
                "replaced what may be its input. Nothing was written. Write to a folder that the task does "
                "not read, and empty it first if the rows differ in each run. Or write in the program"
            )

    def _reads_an_earlier_attempts_change(self) -> bool:
        marks = set(map(_mark_in, self._replaced)) - {self._mark}
        scope = self._call.scope
        return bool(scope) and not self._note.is_compaction and any(each.startswith(scope) for each in marks)

    def _reads_an_earlier_runs_change(self) -> bool:
        """From the first write that this one may repeat, or from any that came after it."""
        if not self._here or all(each.is_compaction for each in [self._note, *self._here]):
            return False
        return bool(_written_by(self._earlier[self._earlier.index(self._here[0]) :], self._read))

    def _has_doubtful_frames(self) -> bool:
        """Any library can have read them from the folder. But a retry after an error wants new rows."""
        frames, writers = self._note.frames, list(self._here)
        while not _written_by(
            writers[-1:], self._in_folder
        ):  # Those after the last made were refused or lost.
            writers.pop()
        is_new = bool(frames) and all(each.frames != frames for each in writers)
        return is_new and not self._recalled.had_raised


def _mark_in(tag: str) -> str:
    return tag[:-_TAG_DIGITS] if re.fullmatch("[0-9a-f]{32}", tag) else ""


def _written_by(notes: list[_Note], tags: set[str]) -> set[str]:
    own = {each.tag for each in notes}
    return {tag for tag in tags if tag[-_TAG_DIGITS:] in own}
