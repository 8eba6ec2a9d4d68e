"""Decides whether a task's `write_parquet` is made, passed over or refused when the task runs again."""

import pickle
from typing import NamedTuple

from drumline.data.io.written_names import tag_in
from drumline.data.logical.plan import Plan
from drumline.data.output_folder import Folder
from drumline.data.reruns.description import fixed_sources, frames_digest, nodes_of
from drumline.errors import ResumeError
from drumline.runtime.tasks.client import worker_client
from drumline.runtime.tasks.messages import NoteForReruns, TaskSpec
from drumline.runtime.tasks.notes import Recalled


class _Note(NamedTuple):
    folder: str
    tag: str
    frames: str


class TaskWrite:
    """Make it after the folder and the plan's files are listed, so that it knows all of their writers."""

    def __init__(self, call: TaskSpec, plan: Plan, folder: Folder, tag: str) -> None:
        self._call, self._plan, self._folder = call, plan, folder
        self._note = _Note(folder.url, tag, frames_digest(plan))
        [answer] = worker_client().ask(NoteForReruns(0, call.id, pickle.dumps(self._note)))
        assert answer
        self._recalled: Recalled = pickle.loads(answer.data)
        earlier: list[_Note] = list(map(pickle.loads, self._recalled.earlier))
        self._here = [each for each in earlier if each.folder == folder.url]
        self.own_tags = {each.tag for each in self._here}
        # The first write that this one may repeat, and all that came after it.
        self._since = {each.tag for each in earlier[earlier.index(self._here[0]) :]} if self._here else set()
        self._in_folder = {tag_in(path) for path in folder.files() if path.endswith(".parquet")}

    def is_made(self) -> bool:
        """Whether the task is run only for its lost result. Others may have written to the folder since."""
        this_runs = {pickle.loads(each).tag for each in self._recalled.present}
        return self._recalled.had_finished and bool(self._here and self._in_folder - this_runs)

    def check_repeatable(self) -> None:
        sources = fixed_sources(nodes_of([self._plan])) if self._here else []
        read = {tag_in(file.path) for source in sources for file in source.files()}
        if read & self._since or (self.own_tags & self._in_folder and self._has_doubtful_frames()):
            raise ResumeError(
                f"the task is being run again, and its earlier write to {self._folder.name} has already "
                "replaced what may be its input. Nothing was written. Write to a folder that the task does "
                "not read, and empty it first if the rows differ in each run. Or write in the program"
            )

    def _has_doubtful_frames(self) -> bool:
        """Any library can have read them from the folder. But `retry_exceptions` asks for new rows."""
        frames = self._note.frames
        is_new = bool(frames) and all(each.frames != frames for each in self._here)
        return is_new and not self._call.retry_exceptions
