"""Makes a submitted job's next move. Each process of the job makes one, and then ends."""

import contextlib
import hashlib
import os
import pickle
import sys
from collections.abc import Collection
from functools import partial
from pathlib import Path
from types import ModuleType
from typing import Any, NoReturn

from drumline.errors import Error, ResumeError
from drumline.protocol.libraries import from_variables
from drumline.protocol.types import (
    ACCEPT_VARIABLE,
    ASKER_VARIABLE,
    NONCE_VARIABLE,
    REDO_VARIABLE,
    RELEASE_VARIABLE,
    REPEATABLE_VARIABLE,
)
from drumline.runtime.code import assignments
from drumline.runtime.code.stored import FolderError, modules_from_elsewhere
from drumline.runtime.context import is_submitted, last_end, program
from drumline.runtime.replay import effects, facts
from drumline.runtime.replay.job_log import Entry, job_log
from drumline.runtime.tasks import own_writes
from drumline.steps import cut_off, later
from drumline.steps import progress as moves
from drumline.steps.declaring import LEFT_EARLY, Stop, declared_steps
from drumline.steps.progress import PROGRAM, Progress, Try, redo_flags
from drumline.steps.running import (
    NEVER_RETURNED,
    call_step,
    ending_as_python_does,
    load_step,
    new_main,
    offer_definitions,
    refusing_exit,
    say,
    store_result,
    store_steps,
)
from drumline.system import linux

FIRST_RELEASE_WITH_STEPS = 8


def make_next_move(script: str) -> None:
    main = new_main(script)
    effects.set_repeats("")  # Its node may have inherited a reason.
    with ending_as_python_does():
        try:
            _Process(main, Path(script)).move()
        except FolderError as error:
            say(str(error))
            job_log().add("moved", exit_means="move")


class _Process:
    def __init__(self, main: ModuleType, script: Path) -> None:
        self._main, self._script = main, script
        self._log = log = job_log()
        self._first_disk = os.stat(".").st_dev
        self._progress = Progress(log.entries, log.clean_ends)
        redo = frozenset(os.environ.get(REDO_VARIABLE, "").splitlines())
        self._accepted = os.environ.get(ACCEPT_VARIABLE, "").splitlines()
        release = int(os.environ.get(RELEASE_VARIABLE, 0))
        is_old = release < FIRST_RELEASE_WITH_STEPS and log.caller.attempt > 0
        self._try = Try(last_end(), _digests_of_files(script.parent) | _versions_of_libraries(), redo, is_old)
        self._try = self._try._replace(asker=os.environ.get(ASKER_VARIABLE, ""))

    def move(self) -> None:
        move = self._progress.next_move(self._try, cut_off.redo_names(self._since(self._progress.steps)))
        self._check_variables(move)
        program.is_over = not isinstance(move, moves.RunProgram)
        if isinstance(move, moves.RunStep | moves.FinishCalls | moves.End):
            self._tell_kept_steps()
        match move:
            case moves.RunProgram(kept):
                self._check_redo(self._progress.steps.keys() - kept)
                with cut_off.noting_failure():
                    self._run_program(kept)
            case moves.Reopen(steps):
                self._check_redo(steps)
                self._log.add(
                    "redo", steps=steps, try_=self._try.id, asker=self._try.asker, exit_means="sequel"
                )
            case moves.RunStep(name):
                with refusing_exit(name), cut_off.noting_failure():
                    self._run_step(name)
            case moves.FinishCalls(name, call):
                self._serve(self._progress.steps[name].begun)
                offer_definitions(self._stored_steps())
                with refusing_exit(name):
                    result = later.make(call)
                    _note_modules(name)
                    self._note_result(name, result)
            case moves.CutOff(name, since):
                self._stop_at(name, since)
            case moves.NeverReturned(name):
                sys.exit(f"drumline: {NEVER_RETURNED.format(name)}")
            case moves.Refuse(why):
                _give_up(why)
            case moves.End(code):
                self._log.add("stopped", exit_means="stop")
                sys.exit(code)

    def _serve(self, start: Entry) -> None:
        """From now on, what the job learns counts for the program or the step that began so."""
        facts.begin_in_log(
            start.fields.get("step", PROGRAM), start.index, self._progress.starts_replaced_by(start)
        )

    def _tell_kept_steps(self) -> None:
        finished = [name for name, step in self._progress.steps.items() if step.result]
        if self._try.id and not self._log.find("retry", try_=self._try.id):
            self._log.add("retry", try_=self._try.id)
            say(f"keeps the finished steps: {', '.join(finished) or 'none'}")

    def _since(self, steps: Collection[str]) -> int:
        """The index at which the first of these steps began, or else an unfinished program."""
        begun = [step.begun for name, step in self._progress.steps.items() if name in steps]
        if not self._progress.plan and self._progress.program:
            begun.append(self._progress.program)
        return begun[0].index if begun else sys.maxsize

    def _unfinished_since(self) -> int:
        return self._since([name for name, step in self._progress.steps.items() if not step.result])

    def _check_redo(self, steps: Collection[str]) -> None:
        """`steps` are to run again. The user may not know what they have done."""
        idle = self._try.redo - {PROGRAM, *self._progress.names} - cut_off.redo_names(self._since(steps))
        for step in reversed(self._progress.steps) if idle else ():
            if named := idle & cut_off.redo_names(self._since([step])):
                _give_up(f"{min(named)} begins anew only with its step, so add {redo_flags([step])}")
        if harm := cut_off.harm_of_redo(self._since(steps), self._unfinished_since(), self._try.redo):
            _give_up(harm)

    def _check_variables(self, move: moves.Move) -> None:
        """A retry has its own `--env`, but no run may have steps under each of two values."""
        last = self._log.find("variables")[-1:]
        then, now = pickle.loads(self._log.body(last[0])) if last else {}, assignments.given()
        if then == now or isinstance(move, moves.Refuse):
            return
        changed = sorted({name for name, _ in then.items() ^ now.items()}.difference(self._accepted))
        if changed and (runs := cut_off.half_made_runs(self._unfinished_since(), self._try.redo)):
            flags = " ".join(f"--accept {name}" for name in changed)
            _give_up(
                f"{', '.join(runs)} has a checkpoint, and its --env has changed since: {', '.join(changed)}. "
                f"Submit it as before. If no result depends on that, as for a renewed password, add {flags}"
            )
        self._log.add("variables", pickle.dumps(now))

    def _run_program(self, kept: tuple[str, ...]) -> None:
        is_repeatable = bool(os.environ.get(REPEATABLE_VARIABLE))
        fields: dict[str, Any] = {"files": self._try.files, "kept": kept, "is_repeatable": is_repeatable}
        self._serve(
            self._log.add(
                "program", try_=self._try.id, asker=self._try.asker, pins=not is_repeatable, **fields
            )
        )
        effects.set_repeats("the script's top is repeatable" if is_repeatable else "")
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
        elif kept:
            _give_up(
                f"the program has run to its end and declared no step, though {', '.join(kept)} had begun. "
                f"Those are left as they were. To give them up and run it again, add {redo_flags(kept)}"
            )
        elif self._log.clean_ends:  # It had steps before this `--redo`.
            self._log.add("stopped", exit_means="stop")

    def _hand_over(self, kept: tuple[str, ...]) -> None:
        from drumline.steps.comparing import check_kept, digests_of  # It brings NumPy and Polars.

        steps, files = declared_steps(), self._try.files
        self._keep_files("the program")
        body = store_steps(steps)
        digests = digests_of(steps, {name: files[name] for name in files if name != self._script.name})
        if kept and (old := self._progress.plan):
            occasion = os.environ[NONCE_VARIABLE], old.index, files
            try:
                before = pickle.loads(self._log.body(old))[1]
                for name in self._edited_modules(kept):
                    before[""][f"the module {name}"] = None
                check_kept(kept, before, digests, self._accepted, occasion)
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

    def _edited_modules(self, kept: Collection[str]) -> set[str]:
        """Of those that only the steps have imported."""
        noted = (
            e
            for name in kept
            for e in self._log.find("modules", self._progress.steps[name].begun.index, step=name)
        )
        modules = (module for each in noted for module in each.fields["modules"])
        return {
            name
            for name, path, digest in modules
            if not os.path.exists(path) or _digest(Path(path).read_bytes()) != digest
        }

    def _stored_steps(self) -> bytes:
        assert self._progress.plan
        steps: bytes = pickle.loads(self._log.body(self._progress.plan))[0]
        return steps

    def _run_step(self, name: str) -> None:
        say(f"step {name}")
        for last in [each for each in self._progress.steps.values() if each.result][-1:]:
            if last.call:
                later.free(last.call)
        step = load_step(self._stored_steps(), name)
        finished: dict[str, Entry] = {key: e.result for key, e in self._progress.steps.items() if e.result}
        results = {each: partial(self._log.body, entry) for each, entry in finished.items()}
        pins = not step.is_repeatable
        self._serve(self._log.add("begun", step=name, try_=self._try.id, pins=pins, exit_means="sequel"))
        own_writes.listen()
        returned = call_step(name, step, results, self._script.parents[1])
        if not is_submitted():  # A fork has returned too.
            return
        self._keep_files(f"step {name!r}")
        _note_modules(name)
        if calls := later.returned_calls(returned, name):
            later.store(calls, name)
        else:
            self._note_result(name, returned)

    def _keep_files(self, who: str) -> None:
        """The node syncs the disk of the folder that this process began in, once it has ended."""
        now = _digests_of_files(self._script.parent)
        if saved := [name for name, digest in now.items() if self._try.files.get(name) != digest]:
            raise Error(
                f"{who} has saved {', '.join(saved[:5])} in its own copy of the program's folder, where no "
                "later step would find that. Give a path that all nodes have, or submit from such a folder"
            )
        synced, scratch = {self._first_disk}, self._script.parents[1].resolve()  # That goes with the job.
        written = set(map(os.path.dirname, own_writes.paths()))
        for folder in ".", *(each for each in written if not Path(each).is_relative_to(scratch)):
            with contextlib.suppress(FileNotFoundError, NotADirectoryError, PermissionError):
                if (disk := os.stat(folder).st_dev) not in synced:
                    linux.sync_disk(folder)
                    synced.add(disk)

    def _note_result(self, name: str, result: Any) -> None:
        body = store_result(result, name)
        stop = result.code if isinstance(result, Stop) else None
        self._log.add("returned", body, step=name, stop=stop, exit_means="sequel")

    def _stop_at(self, name: str, since: int) -> NoReturn:
        self._serve(next(each for each in self._log.entries if each.index == since))
        deeds = cut_off.go_on(since)
        what = "the program" if name == PROGRAM else f"step {name!r}"
        later_steps = [each for each in self._progress.names if each not in self._progress.steps]
        not_run = f" These steps have not run: {', '.join(later_steps)}." if later_steps else ""
        _give_up(
            f"{what} began and did not finish, and is never started again unasked. {deeds}"
            f"The rest of it may not have run.{not_run} To run it "
            f"again from its first line, skipping nothing, submit its key with {redo_flags([name])}"
        )


def _digests_of_files(folder: Path) -> dict[str, str]:
    paths = sorted(path for path in folder.rglob("*") if path.is_file() and "__pycache__" not in path.parts)
    return {str(path.relative_to(folder)): _digest(path.read_bytes()) for path in paths}


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]


def _note_modules(step: str) -> None:
    """Those that it or its workers have imported, and that were neither submitted nor stored."""
    if modules := [
        (name, each.path, _digest(each.source)) for name, each in modules_from_elsewhere().items()
    ]:
        job_log().add("modules", step=step, modules=modules)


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
