"""Stops a run that takes a finished one's place from starting on that one's result.

A file does not say whether it is a model or a history, so a retry may read neither. After a lost machine,
and for files at places that the function does not name, the tracked arrays at the loop's start decide.
"""

import fnmatch
import os
from collections.abc import Callable

from drumline.data.reruns.side_files import was_written
from drumline.errors import ResumeError
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.carried.digests import ArrayDigests, digest_of_parts, numbers_in
from drumline.training.member.tracking import Tracker
from drumline.training.messages import Forerunner


def own_result_error(path: str) -> ResumeError:
    return ResumeError(
        f"the program was started again, and an earlier run of this call has replaced {path}, which this one "
        "reads. It may build on that result. Put the earlier file back, or remove it, or take that run's "
        "lines out of it, and retry. To go on from it, use a new key. A history that is only appended to, "
        'with open(path, "a"), needs none of this'
    )


class StartCheck:
    def __init__(
        self,
        earlier: Forerunner,
        tracker: Tracker,
        group: CollectiveGroup,
        is_at_step_0: bool,
        halt_for: Callable[[ResumeError], object],
    ) -> None:
        self._starts, self._files = earlier.starts, set(earlier.files if is_at_step_0 else ())
        self._tracker, self._group, self._is_at_step_0, self._halt_for = (
            tracker,
            group,
            is_at_step_0,
            halt_for,
        )
        self._earlier = earlier
        self._read = ""  # The first of those files that set-up has read.
        self._calls_at_start: int | None = None

    def on_write(self, path: str) -> None:
        self._files.discard(os.path.abspath(path))

    def on_read(self, path: str) -> None:
        if (self._earlier.barred or self._earlier.times) and (left := self._barred(path)):
            self._halt_for(own_result_error(left))
        if not self._files or self._read or self._calls_at_start not in (None, self._group.calls):
            return
        path = os.path.abspath(path)  # A native reader may be given a glob.
        self._read = min(self._files & {path} or fnmatch.filter(self._files, path), default="")
        if (
            self._read and self._calls_at_start is not None
        ):  # Nothing has been trained, and it is too late to compare.
            self._halt_for(own_result_error(self._read))

    def _barred(self, path: str) -> str:
        """The file, if it is still as that run left it. Any rank may have written it since."""
        barred, path = self._earlier.barred, os.path.abspath(path)  # A native reader may be given a glob.
        for each in barred.keys() & {path} or fnmatch.filter(barred, path):
            if was_written(each, [(barred[each], barred[each])]):
                return each
        return path if was_written(path, self._earlier.times) else ""

    def on_loop(self) -> str:
        """Returns a digest of the arrays with which the run starts, or nothing if they are not known."""
        self._calls_at_start, digest = self._group.calls, ArrayDigests().of
        states = self._tracker.states() if self._is_at_step_0 and not self._tracker.watch else {}
        parts = [digest(array) for state in states.values() for _, array in numbers_in(state)]
        start = digest_of_parts(parts) if parts else ""
        if self._read and not (start and start in self._starts):
            self._halt_for(own_result_error(self._read))
        self._read = ""
        return start
