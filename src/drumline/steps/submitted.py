"""Makes a submitted job's next move. Each process of the job makes one, and then ends."""

import hashlib
import os
import pickle
import sys
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from types import ModuleType
from typing import Any, NoReturn

from drumline.errors import ResumeError
from drumline.protocol.libraries import from_variables
from drumline.protocol.types import ACCEPT_VARIABLE, NONCE_VARIABLE, REDO_VARIABLE
from drumline.runtime import stored
from drumline.runtime.context import is_submitted, job_release, last_end, program
from drumline.runtime.job_log import Entry, job_log
from drumline.steps import later
from drumline.steps import progress as moves
from drumline.steps.declaring import LEFT_EARLY, Stop, declared_steps
from drumline.steps.progress import PROGRAM, Progress, Try, redo_flags
from drumline.steps.running import (
    NEVER_RETURNED,
    call_step,
    ending_as_python_does,
    load_step,
    new_main,
    refusing_exit,
    say,
    store_steps,
)

FIRST_RELEASE_WITH_STEPS = 8


def make_next_move(script: str) -> None:
    main = new_main(script)
    with ending_as_python_does():
        _Process(main, Path(script)).move()


class _Process:
    def __init__(self, main: ModuleType, script: Path) -> None:
        self._main, self._script = main, script
        self._log = log = job_log()
        self._progress = Progress(log.entries, log.clean_ends)
        redo = frozenset(os.environ.get(REDO_VARIABLE, "").splitlines())
        is_old = (job_release() or 0) < FIRST_RELEASE_WITH_STEPS and log.caller.attempt > 0
        self._try = Try(last_end(), _digests_of_files(script.parent) | _versions_of_libraries(), redo, is_old)

    def move(self) -> None:
        move = self._progress.next_move(self._try)
        program.is_over = not isinstance(move, moves.RunProgram)
        if isinstance(move, moves.RunStep | moves.FinishCalls | moves.End):
            self._tell_kept_steps()
        match move:
            case moves.RunProgram(kept):
                self._check_redo(name for name in self._progress.steps if name not in kept)
                self._run_program(kept)
            case moves.Reopen(steps):
                self._check_redo(steps)
                self._log.add("redo", steps=steps, try_=self._try.id, exit_means="sequel")
            case moves.RunStep(name):
                with refusing_exit(name):
                    self._run_step(name)
            case moves.FinishCalls(name, call):
                with refusing_exit(name):
                    self._note_result(name, later.finish_calls(self._log, call))
            case moves.CutOff(name, since):
                self._stop_at(name, since)
            case moves.NeverReturned(name):
                sys.exit(f"drumline: {NEVER_RETURNED.format(name)}")
            case moves.Refuse(why):
                _give_up(why)
            case moves.End(code):
                if code:
                    self._log.add("stopped", exit_means="stop")
                sys.exit(code)

    def _tell_kept_steps(self) -> None:
        finished = [name for name, step in self._progress.steps.items() if step.result]
        if self._try.id and not self._log.find("retry", try_=self._try.id):
            self._log.add("retry", try_=self._try.id)
            say(f"keeps the finished steps: {', '.join(finished) or 'none'}")

    def _check_redo(self, steps: Iterable[str]) -> None:
        """The user may take a step for unfinished whose write is made, so the first `--redo` says so."""
        for name in steps:
            step = self._progress.steps[name]
            if step.result or not step.call or self._log.find("looked", call=step.call.index):
                continue
            program.is_over = True
            is_made = later.has_written(self._log, step.call)
            self._log.add("looked", call=step.call.index, exit_means="sequel")
            if is_made:
                _give_up(
                    f"step {name!r} has made its write. To keep that, submit again without "
                    f"{redo_flags([name])}. To write a second time, submit again with it"
                )
            sys.exit(0)  # What follows needs a process that has loaded nothing.

    def _run_program(self, kept: tuple[str, ...]) -> None:
        self._log.add("program", try_=self._try.id, files=self._try.files, pins=True)
        try:
            code = compile(self._script.read_bytes(), self._script, "exec", dont_inherit=True)
            exec(code, vars(self._main))
        except SystemExit as ending:
            if ending.code or not is_submitted():
                raise
            if program.has_steps:
                sys.exit(f"drumline: {LEFT_EARLY}")
        if not is_submitted():  # A fork has run to the script's end.
            return
        if program.has_steps:
            self._hand_over(kept)
        elif self._progress.steps:
            _give_up("the program has declared no step, though some had begun. They are left as they were")

    def _hand_over(self, kept: tuple[str, ...]) -> None:
        from drumline.steps.comparing import check_kept, digests_of  # It brings NumPy and Polars.

        steps, files = declared_steps(), self._try.files
        body = store_steps(steps)
        digests = digests_of(steps, {name: files[name] for name in files if name != self._script.name})
        if kept and (old := self._progress.plan):
            occasion = os.environ[NONCE_VARIABLE], old.index, files
            try:
                before = pickle.loads(self._log.body(old))[1]
                check_kept(kept, before, digests, os.environ.get(ACCEPT_VARIABLE, ""), occasion)
            except ResumeError as error:
                _give_up(str(error))
        repeatable = [name for name, step in steps.items() if step.is_repeatable]
        fields: dict[str, Any] = {
            "names": list(steps),
            "repeatable": repeatable,
            "kept": kept,
            "files": files,
        }
        self._log.add("steps", pickle.dumps((body, digests)), exit_means="sequel", **fields)

    def _run_step(self, name: str) -> None:
        assert self._progress.plan
        say(f"step {name}")
        step = load_step(pickle.loads(self._log.body(self._progress.plan))[0], name)
        finished: dict[str, Entry] = {key: e.result for key, e in self._progress.steps.items() if e.result}
        results = {each: partial(self._log.body, entry) for each, entry in finished.items()}
        self._log.add("begun", step=name, try_=self._try.id, pins=not step.is_repeatable, exit_means="sequel")
        returned = call_step(name, step, results)
        if is_submitted():  # Not in a fork that has returned too.
            self._note_result(name, later.make_calls(name, returned))

    def _note_result(self, name: str, result: Any) -> None:
        body = stored.store_value(result, f"the result of step {name!r}")
        stop = result.code if isinstance(result, Stop) else None
        self._log.add("returned", body, step=name, stop=stop, exit_means="sequel")

    def _stop_at(self, name: str, since: int) -> NoReturn:
        later.finish_runs(self._log, since)
        what = "the program" if name == PROGRAM else f"step {name!r}"
        later_steps = [each for each in self._progress.names if each not in self._progress.steps]
        not_run = f" These steps have not run: {', '.join(later_steps)}." if later_steps else ""
        _give_up(
            f"{what} began and did not finish, and is never started again unasked. "
            f"{later.describe_deeds(self._log, since)} The rest of it may not have run.{not_run} To run it "
            f"again from its first line, skipping nothing, submit its key with {redo_flags([name])}"
        )


def _digests_of_files(folder: Path) -> dict[str, str]:
    paths = sorted(path for path in folder.rglob("*") if path.is_file() and "__pycache__" not in path.parts)
    return {
        str(path.relative_to(folder)): hashlib.sha256(path.read_bytes()).hexdigest()[:16] for path in paths
    }


def _versions_of_libraries() -> dict[str, str]:
    """They count as files do, or a stored run would be trained in part under each of two versions."""
    if not (libraries := from_variables()):
        return {}
    from drumline.launch.locking import versions_in

    versions = {"Python": libraries.python} if libraries.python else versions_in(libraries)
    return {f"the version of {name}": version for name, version in versions.items()}


def _give_up(why: str) -> NoReturn:
    say(why)
    sys.exit(os.EX_TEMPFAIL)
