"""A program that starts again repeats some stages and passes over others, so an early one can come last.

Whatever that one has taken from a later stage, its name or a file, is given back once the program is there.
"""

import contextlib
import functools
import os
import shutil
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Mapping

from drumline.protocol.call_messages import ReturnRun
from drumline.protocol.control_messages import FindCheckpoint
from drumline.runtime.reruns.job_log import JobLog, job_log_of
from drumline.runtime.session_calls import answering_session


class Stages:
    def __init__(self, log: JobLog) -> None:
        self._log = log
        self.overtaken: set[str] = set()  # Names whose newest run may be an earlier stage than others.
        self.worker_runs: list[tuple[str, str]] = []  # The names and ids of those that workers have finished.
        self._set_aside: dict[int, dict[str, str]] = defaultdict(dict)  # By run and path, a copy's path.

    def come_to(self, name: str, index: int, after: int) -> None:
        """`after` is the index of the run of that name to which the program had come last."""
        if after > index:
            self.overtaken.add(name)

    def give_name(self, name: str, run: str) -> None:
        session = self._log.session
        self.overtaken.add(name)
        if session.run(session.leader.call(FindCheckpoint(run, is_id=True))):
            session.run(session.leader.call(ReturnRun(session.caller, run)))

    def last_by_workers(self, since: int) -> dict[str, str]:
        """Of the `worker_runs` from that position on, those that are still the last of their names."""
        return {name: run for name, run in self.worker_runs[since:] if name in self._log.trained_by_workers}

    def pass_over(self, indices: Iterable[int], worker_runs: Mapping[str, str], noted_at: int) -> None:
        """For a recorded call of `once`, before the calls that it had made are claimed."""
        log, wanted = self._log, set(indices)
        calls = [call for call in log.unclaimed if call.index in wanted and call.state == "finished"]
        last = {call.name: (call.index, call.run) for call in calls if call.name and call.run}
        log.trained_by_workers -= last.keys()
        log.trained_by_workers |= worker_runs.keys()
        self.worker_runs += worker_runs.items()
        for name, (index, run) in (
            last | {name: (noted_at, run) for name, run in worker_runs.items()}
        ).items():
            self.come_to(name, index, log.last_run.get(name, -1))
            if name in self.overtaken:
                self.give_name(name, run)
        for index in wanted:
            self.put_back(index)

    def set_aside(self, path: str, index: int) -> None:
        """Keep a file that is about to be written over, until the program comes to the run that left it."""
        if path not in self._set_aside[index]:
            with tempfile.NamedTemporaryFile(prefix="drumline-", dir=_folder().name, delete=False) as copy:
                self._set_aside[index][path] = shutil.copy2(path, copy.name)

    def put_back(self, index: int) -> None:
        for path, copy in self._set_aside.pop(index, {}).items():
            with contextlib.suppress(FileNotFoundError):  # The program has removed its folder.
                shutil.copy2(copy, path)
            os.unlink(copy)


@functools.cache
def _folder() -> "tempfile.TemporaryDirectory[str]":
    return tempfile.TemporaryDirectory(prefix="drumline-")


@functools.cache
def stages_of(log: JobLog) -> Stages:
    return Stages(log)


def note_worker_run(name: str, run: str) -> None:
    """In the program, for a worker whose `train` has returned."""
    (log := job_log_of(answering_session.get())).returned[name] = run
    if log.is_kept:
        stages_of(log).overtaken.add(name)
        stages_of(log).worker_runs.append((name, run))
