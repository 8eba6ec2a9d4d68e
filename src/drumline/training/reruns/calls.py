"""Makes a `train` call, which in a submitted program may get an earlier attempt's run."""

import asyncio
import contextlib
import contextvars
import math
import os
import pickle
import shutil
from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import replace
from pathlib import Path

from msgspec import structs

from drumline.data.reruns.answers import check_read
from drumline.data.reruns.callers import reads_of
from drumline.data.reruns.description import fixed_sources, have_functions, is_same_version, nodes_of
from drumline.data.reruns.forewarning import warn_of_new_values
from drumline.data.reruns.kept_work import drop_passed_work
from drumline.data.reruns.ledger import ledger_of
from drumline.data.reruns.queries import QueriesNote, queries_of
from drumline.data.reruns.write_rules import MOST_INPUTS, WriteNote
from drumline.errors import Error, ResumeError
from drumline.protocol.call_messages import RUN_ID, LoggedCall
from drumline.protocol.control_messages import FailRun, GetRun
from drumline.runtime.context import in_worker, parent_job
from drumline.runtime.reruns import advice, clock, files, sealing
from drumline.runtime.reruns.children import Parent
from drumline.runtime.reruns.file_watcher import MOST_KEPT_BYTES, Leftover, stamp_of
from drumline.runtime.reruns.job_log import JobLog, job_log_of, unlogged_index
from drumline.runtime.reruns.names import names_of
from drumline.runtime.reruns.retries import last_end
from drumline.runtime.reruns.shelf import shelf_of
from drumline.runtime.reruns.timeline import Entry
from drumline.runtime.reruns.uses import Watch, watching
from drumline.runtime.session import Session
from drumline.runtime.tasks.notes import run_digest
from drumline.runtime.variables.api import capture, dumps_function, using
from drumline.training.driver.coordinator import Coordinator, FinishedRun, OtherRunError
from drumline.training.driver.inputs import Inputs
from drumline.training.driver.run_state import TrainCall, TrainSpec
from drumline.training.repeats import SUMMARISED_STEPS, Differs, Same, StepRecord
from drumline.training.reruns import values
from drumline.training.reruns.leftovers import leftovers_of, removable, sparing
from drumline.training.reruns.matching import WITHOUT_THE_RUN, Match, Matcher
from drumline.training.reruns.notes import Call, CallNote, UsesNote
from drumline.training.reruns.running import coordinate
from drumline.training.reruns.stored import Stored, stored_runs_of
from drumline.training.reruns.task_runs import train_in_worker
from drumline.training.reruns.trials import FirstStepsNote, repeat_end, repeat_first_steps
from drumline.training.reruns.values import Difference


def run_call(session: Session, fn: Callable[..., object], spec: TrainSpec) -> FinishedRun:
    """Go on with this call's run if an earlier attempt began it, and otherwise begin one."""
    log = job_log_of(session)
    if log.is_kept:
        return _Call(log, fn, spec).run()
    _check_name(spec)
    if in_worker():
        return train_in_worker(session, fn, spec)
    if spec.name and parent_job():
        finished = _train_in_child(log, spec.name, spec)
    else:
        finished = session.run(coordinate(session, TrainCall(log.new_index()), spec))
    if spec.name:
        (entry := names_of(log).entry_for(spec.name)).state, entry.run = "finished", finished.artifact.owner
        with names_of(log).lock:
            names_of(log).timeline(spec.name).begin(entry)
        names_of(log).end(entry)
    return finished


def _train_in_child(log: JobLog, name: str, spec: TrainSpec) -> FinishedRun:
    parent = Parent(log.session)
    call = TrainCall(log.new_index(), command=parent.command_for(name))

    def watch(coordinator: Coordinator) -> None:
        coordinator.confirm = lambda _: asyncio.to_thread(parent.note, name, coordinator.run_id, call.command)

    return log.session.run(coordinate(log.session, call, spec, watch))


def _check_name(spec: TrainSpec) -> None:
    """Of a new run. Earlier releases allowed any name."""
    if spec.name and RUN_ID.fullmatch(spec.name) and not spec.resume:
        raise ValueError(
            f"the name {spec.name!r} looks like a run's id. Use another, such as 'run-{spec.name}'"
        )


def _is_small(path: str) -> bool:
    return (stamp := stamp_of(path)) is not None and stamp[0] <= MOST_KEPT_BYTES


def _is_cut(name: str, copy: str) -> bool:
    if not files.is_small(name):
        return not os.path.exists(files.path_of(name))
    return files.is_small(copy) and Path(copy).read_bytes().startswith(Path(files.path_of(name)).read_bytes())


def _text_of(path: str) -> str:
    return Path(path).read_bytes().decode(errors="surrogateescape")


def _undoing_of(write: WriteNote) -> str:
    return f"{write.folder} has been written anew, without the rows that the run had put there"


class _Call:
    def __init__(self, log: JobLog, fn: Callable[..., object], spec: TrainSpec) -> None:
        self._log, self._session, self._names = log, log.session, names_of(log)
        self._call, self._runs = Call(log, fn, spec), stored_runs_of(log)
        self._tried_at = math.inf  # When first steps last ran again, which may have left files.
        self._slot: float | None = None  # Of an earlier run of this call, if it begins another.
        warn_of_new_values(log, "train", spec.name, spec.plans.values())
        with self._names.lock:
            self._here = here = self._names.entry_for(spec.name)
            here.state, here.rows = "open", f"{self._call.parts.code} {self._call.present.exact}"
            here.values = self._call.parted.exact
            self._matcher = Matcher(log, self._call, here)

    def run(self) -> FinishedRun:
        self._log.queries_begun += 1
        drop_passed_work(self._log)
        self._matcher.check_twins()
        for match in self._matcher.matches():
            if match.stored.is_open and (loss := self._loss_of_saved_appends(match.stored)):
                self._matcher.reason = loss
            elif self._log.claim(match.stored.call.index):
                try:
                    return self._take(match)
                except OtherRunError:
                    self._log.release(match.stored.call)
                    self._matcher.note_difference(match)
        return self._begin(*self._make_room())

    # An earlier attempt's run.

    def _take(self, match: Match) -> FinishedRun:
        stored, entry = match.stored, self._matcher.entry_of(match.stored) or self._here
        if self._has_written_a_label(match, stored.call.run or ""):
            raise OtherRunError
        if stored.is_open:
            finished = self._go_on(match, entry)
        else:
            if match.difference:
                self._session.run(self._check_first_steps(match, match.form.spec, None))
            self._come_to(stored, entry)
            with self._ending(stored, entry):
                call = TrainCall(stored.call.index, ended_run=stored.call.run)
                finished = self._session.run(coordinate(self._session, call, match.form.spec))
            if not stored.note.ended_at:  # The attempt that saw its end was lost before it had noted that.
                self._note_end(stored, Watch(self._log, stored.uses))
        if self._has_written_a_label(match, finished.artifact.owner):
            self._matcher.note_difference(match)
        elif undone := ledger_of(self._log).undone_writes_of(run_digest(finished.artifact.owner)):
            self._matcher.reason = _undoing_of(undone[0])
        elif self._has_left_its_files(match, finished.artifact.owner):
            return finished
        if match.difference:
            self._matcher.check_is_not_built_on(stored)
        self._runs.present.remove(stored)
        with self._names.lock:
            self._matcher.line.give_up(entry)
        return self._begin(entry, stored)

    def _has_written_a_label(self, match: Match, run: str) -> bool:
        """Any value of a function that calls `write_parquet` may reach those rows."""
        return match.difference is Difference.FRESH and ledger_of(self._log).has_writes_of(run_digest(run))

    def _loss_of_saved_appends(self, stored: Stored) -> str:
        """An unfinished run may yet repeat an overwrite, so those are judged at its end."""
        run = stored.call.run or ""
        undone = [e for e in ledger_of(self._log).undone_writes_of(run_digest(run)) if e.kind != "plain"]
        if undone and (saved := self._session.run(self._session.leader.call(GetRun(run))).saved):
            for each in undone:
                if (at := each.place.step) and 0 <= at.step <= saved.artifact.step - at.is_in_batch:
                    return _undoing_of(each)
        return ""

    def _come_to(self, stored: Stored, entry: Entry) -> None:
        with self._names.lock:
            self._matcher.line.begin(entry)
            entry.run, entry.state = stored.call.run or "", stored.call.state or "open"
            self._runs.present.append(stored)
        if stored.precedes_retry or entry is self._here or not self._matcher.line.holds_slot(entry):
            if isinstance(stored.note, CallNote):  # From here on, a change is this retry's own and no edit.
                stored.note = structs.replace(stored.note, taken_at=clock.now())
            entry.place = entry.place and self._here.place
            self._names.note(entry)
            self._note_call(stored)
        shelf_of(self._log).put_back(stored.uses.outputs)

    def _go_on(self, match: Match, entry: Entry) -> FinishedRun:
        """With its stored values, so that no run mixes two attempts'."""
        stored, call, present = match.stored, self._call, match.form.spec
        old = call.stored_values(stored.note) if isinstance(stored.note, CallNote) else None
        present_variables = capture()
        with contextlib.ExitStack() as stack:
            spec = present
            if old and match.difference:
                with values.stored_function(call.fn, old, call.parted.values) as function:
                    if function is None:
                        raise OtherRunError
                    # In a context of its own, or it would be the copy that `train` has taken.
                    pickled, copy = (
                        dumps_function(function, "the training function"),
                        contextvars.Context().run(capture),
                    )
                stack.enter_context(using(copy))
                spec = replace(spec, member=structs.replace(spec.member, function=pickled))

            async def confirm(inputs: Inputs) -> None:
                if match.difference:
                    with using(present_variables):
                        await self._check_first_steps(match, present, inputs)
                await asyncio.to_thread(self._come_to, stored, entry)

            rows = stored.note.rows if isinstance(stored.note, CallNote) else stored.note
            is_copy = not is_same_version(rows.versions, match.form.versions, False)
            return self._train(stored, entry, spec, confirm, self._leftovers_in(entry, stored), is_copy)

    async def _check_first_steps(self, match: Match, spec: TrainSpec, inputs: Inputs | None) -> None:
        """A new time or id may be a label, or a seed that the program goes on to use with the model."""
        stored = match.stored
        first = {note.run: note for _, note in self._log.notes(FirstStepsNote)}.get(stored.call.index)
        self._tried_at, stack = clock.now() - files.TICK_S, contextlib.ExitStack()
        restoring = shelf_of(self._log).restoring(stored.uses.outputs, stored.uses.logs)
        await asyncio.to_thread(stack.enter_context, restoring)
        spared = await asyncio.to_thread(sparing, stored, 0, clock.now())
        call = TrainCall(0, watched_as=(index := unlogged_index()), leftovers=spared)
        try:
            with watching(self._log, Watch(self._log), False, index) as used:
                verdict = await repeat_first_steps(self._session, spec, first, call, inputs)
        finally:
            await asyncio.to_thread(stack.close)
        is_old = not isinstance(stored.note, CallNote)
        if isinstance(verdict, Differs) or not (is_old or isinstance(verdict, Same)):
            if used.spared and not stored.is_open:
                raise self._refusal_to_delete(match, used.spared)
            raise OtherRunError

    def _refusal_to_delete(self, match: Match, name: str) -> ResumeError:
        """A whole new run would delete what its trial could not."""
        self._matcher.note_difference(match)
        return ResumeError(
            f"the program was started again, and the function of the finished run {match.stored.call.run} "
            f"has to run again, but would delete or move {name}. That was left in place. "
            f"{advice.keep_values(*self._matcher.changed)}. {WITHOUT_THE_RUN}"
        )

    def _has_left_its_files(self, match: Match, run: str) -> bool:
        """The code below the loop runs with the present values if the program will look for what it leaves.

        False if that leaves the files of another model, or not all of them.
        """
        stored, call, log = match.stored, self._call, self._log
        pairs = call.pairs_with(stored.note) if isinstance(stored.note, CallNote) else []
        has_new_id = any(values.is_other_text(*pair) for pair in pairs)
        outputs = {
            name: digest
            for name, digest in stored.uses.outputs.items()
            if not ledger_of(log).has_appended_to(files.path_of(name))
        }
        names = {name: values.renamed(name, pairs) for name in outputs}
        shelf_of(log).outputs.update(names.values())
        changed = [name for name in files.changed(outputs) if names[name] == name]
        if not (has_new_id or changed or any(new != name for name, new in names.items())):
            return True
        for name, new in names.items():
            is_free = not 0 < files.changed_at(new) < self._tried_at
            if new != name and is_free and files.digest(name) != files.MISSING:
                os.makedirs(os.path.dirname(files.path_of(new)), exist_ok=True)
                shutil.copy2(files.path_of(name), files.path_of(new))
        stamps = {new: stamp_of(files.path_of(new)) for new in names.values()}
        intact = [name for name, new in names.items() if new == name and name not in changed]
        with shelf_of(log).keeping(filter(lambda name: self._is_a_later_steps(name, stored), changed)):
            is_same = self._repeat_end(match, run, intact)
        shelf_of(log).repeated |= {name: files.digest(name) for name in stamps}
        # One that got its earlier content back has a new stamp, even if only the loop writes it.
        first = {name: files.digest_of(content) for name, content in stored.contents(log).items()}
        lost = [
            new
            for name, new in names.items()
            if name in changed or not stamps[new]
            if stamp_of(files.path_of(new)) in (None, stamps[new]) or files.digest(new) == first.get(name)
            if not files.has(new, outputs[name])
        ]
        has_written = any(stamp_of(files.path_of(name)) != stamp for name, stamp in stamps.items())
        if lost or (has_written and not is_same):
            cause = f"does not write {lost[0]} again" if lost else "gives another model with the new values"
            self._matcher.reason = f"the code below its loop {cause}"
            return False
        return True

    def _repeat_end(self, match: Match, run: str, intact: list[str]) -> bool:
        """An `intact` file that it reads and writes stays as the run left it, unless only its ids differ.

        It would otherwise lack what the loop had written, or have the ending's part twice.
        """
        stored, log = match.stored, self._log
        pairs = self._call.pairs_with(stored.note) if isinstance(stored.note, CallNote) else []
        small = {name for name in intact if _is_small(files.path_of(name))}
        # Not those of other hosts, which could not be put back from here.
        leftovers: dict[str, Leftover] = {
            path: (*each[:3], None) for path, each in self._leftovers(stored).items() if each[1] is not None
        }
        leftovers |= sparing(stored, stored.note.ended_at - files.TICK_S, self._call.interval.start)
        kept = small | (stored.uses.updated & set(intact))
        with shelf_of(log).copying({*kept, *removable(stored)}) as copies:
            with watching(log, Watch(log, stored.uses), False, stored.call.index) as used:
                watched = TrainCall(0, watched_as=stored.call.index, leftovers=leftovers)
                is_same = self._session.run(repeat_end(self._session, match.form.spec, run, watched))
            if used.spared and not is_same:
                shelf_of(log).restore(copies)
                raise self._refusal_to_delete(match, used.spared)
            # Only the loop would write again what set-up has deleted or emptied.
            cut = {
                name
                for name in copies
                if name in (*intact, *stored.uses.logs) and _is_cut(name, copies[name])
            }
            shelf_of(log).restore({name: copies[name] for name in cut})
            for name in (used.uses().updated & kept) - cut:
                path = os.path.realpath(files.path_of(name))
                is_small = name in small and _is_small(path)
                if not (is_small and values.renamed(_text_of(copies[name]), pairs) == _text_of(path)):
                    shelf_of(log).restore({name: copies[name]})
        return is_same

    def _is_a_later_steps(self, name: str, stored: Stored) -> bool:
        """Whether an earlier attempt went on to change that file, other than by a run that was replaced."""
        until = (
            min(self._call.interval.start, last_end())
            if stored.note.ended_at < last_end()
            else self._call.interval.start
        )
        line = self._matcher.line
        rivals = [each for each in self._runs.earlier if files.has(name, each.uses.outputs.get(name))]
        entries = [entry for each in rivals if (entry := self._matcher.entry_of(each))]
        return 0 < files.changed_at(name) < until and all(map(line.holds_slot, entries))

    # A new run.

    def _make_room(self) -> tuple[Entry | None, Stored | None]:
        """Refuses what must not begin. Returns the run that it replaces, if any."""
        log, matcher, call = self._log, self._matcher, self._call
        if call.present.spec.resume:
            self._end_runs_to_resume()
        elif passed := next(filter(self._is_saved, matcher.unfinished()), None):
            raise self._refusal_to_pass(passed)
        else:
            matcher.check_is_not_built_on()
        matcher.check_inputs()
        check_read(log.session, call.present.spec.plans.values())
        with self._names.lock:
            found = matcher.forerunner()
        if not call.present.spec.resume:
            matcher.check_values()
        return found

    def _end_runs_to_resume(self) -> None:
        """A run steps only with its stored call, so another call goes on from its checkpoint as a new run."""
        session, call = self._session, self._call
        left = (each for each in self._runs.earlier if self._log.is_unclaimed(each.call.index))
        unfinished = [each for each in left if each.is_open and each.call.name == call.name]
        if loss := next(filter(None, map(self._loss_of_saved_appends, unfinished)), ""):
            raise ResumeError(
                f"cannot resume {call.name!r}: {loss}. The checkpoint is kept. To train it anew, retry "
                "without resume=True"
            )
        for each in unfinished:
            error = "GangFailedError: its program was started again, and resumed it with another call"
            session.run(session.leader.call(FailRun(session.caller, each.call.run or "", error, True)))

    def _is_saved(self, stored: Stored) -> bool:
        return self._session.run(self._session.leader.call(GetRun(stored.call.run or ""))).saved is not None

    def _refusal_to_pass(self, stored: Stored) -> ResumeError:
        name, matcher = stored.call.name, self._matcher
        other = "its name is" if name != self._call.name else "its data or options are"
        return ResumeError(
            f"the program was started again, and cannot go on with run {name or stored.call.run!r}: "
            f"{matcher.reason or f'{other} not the same'}. The checkpoint is kept. "
            f"{advice.keep_values(*matcher.changed)}. To go on from the checkpoint now, retry with the first "
            "name, values and files written into the script, or with resume=True if only a value of the "
            "training function differs. Any other retry trains it anew"
        )

    def _begin(self, replaced: Entry | None, forerunner: Stored | None) -> FinishedRun:
        log, call, entry, queries = self._log, self._call, self._here, queries_of(self._log)
        if replaced is entry:  # It stands for a run that had no entry.
            entry = self._names.entry_for(call.name)
        spec = call.present.spec
        if log.nonce:  # A job of release 0.4.0 may be half way through such names.
            _check_name(spec)
        kept_at, index = log.new_index(), log.new_index()
        stored = Stored(
            LoggedCall(index, None, name=call.name, state="open"), call.note(entry.keys, entry.round)
        )
        with self._names.lock:
            self._matcher.check_twins()  # Another thread may have come first.
            old = replaced or self._matcher.line.counterpart(entry)
            self._slot = old.slot if old and old.is_sure else None
            entry.slot, entry.state = replaced.slot if replaced else index, "open"
            self._matcher.line.begin(entry, replaced)
            self._runs.present.append(stored)
        if (
            reason := self._matcher.reason or (replaced and "its code, data or options are not the same")
        ) and not spec.resume:
            run = f"run {call.name}" if call.name else "a run with no name"
            self._session.print("stderr", f"drumline: {run} starts anew after the restart, because {reason}")
        log.has_begun_run = True
        log.unfinished.add(index)
        for plan in spec.plans.values():
            queries.remember(plan)
        read = reads_of([each.files() for each in fixed_sources(nodes_of(spec.plans.values()))]).tags
        if (kept := queries.note_for(index, sorted(ledger_of(log).own_tags(read))[:MOST_INPUTS])).queries:
            log.note(kept_at, kept)
        self._note_call(stored)

        async def confirm(_: Inputs) -> None:
            await asyncio.to_thread(self._names.note, entry)

        leftovers = self._leftovers(forerunner) if forerunner else self._leftovers_in(entry, stored)
        finished = self._train(stored, entry, spec, confirm, leftovers)
        shelf_of(log).outputs.update(stored.uses.outputs)
        if kept.queries:
            log.note(kept_at, QueriesNote(index))  # Or a long sweep would fill the controller.
        return finished

    def _leftovers_in(self, entry: Entry, stored: Stored) -> dict[str, Leftover]:
        """Of the runs that have held that slot. A resume goes on from an unfinished one, with its files."""
        earlier = {each.run for each in self._matcher.line.entries if each.slot == entry.slot}
        found: dict[str, Leftover] = {}
        earlier |= {each.call.run or "" for each in self._matcher.gone}
        for each in [*self._matcher.gone, *self._runs.earlier]:
            is_undone = each.call.state == "finished" or not self._call.present.spec.resume
            if each.call.run in earlier and each is not stored and is_undone:
                for path, left in self._leftovers(each).items():
                    if left[0] or path not in found or not found[path][0]:
                        found[path] = left
        return {path: each for path, each in found.items() if files.name_of(path) not in stored.uses.outputs}

    def _leftovers(self, old: Stored) -> dict[str, Leftover]:
        return leftovers_of(self._log, old, self._call.interval.start)

    # Either.

    def _train(
        self,
        stored: Stored,
        entry: Entry,
        spec: TrainSpec,
        confirm: Callable[[Inputs], Awaitable[None]],
        leftovers: dict[str, Leftover],
        has_other_inodes: bool = False,
    ) -> FinishedRun:
        """Its end is noted on the way out, before the program can act on it."""
        log, index, before = self._log, stored.call.index, stored.uses
        used = Watch(log, before, self._call.parts.texts)
        used.contents |= stored.contents(log)
        used.on_change = lambda: self._note_uses(stored, used, has_ended=False)
        steps_at, steps = log.new_index(), list[StepRecord]()

        def note_first_step(record: StepRecord, workers: int) -> None:
            """It is sent at once, and so reaches the controller ahead of any checkpoint of that step."""
            if record.position.step <= min(SUMMARISED_STEPS, len(steps) + 1):
                steps[record.position.step - 1 :] = [record]
                log.note_soon(steps_at, FirstStepsNote(index, workers, steps))

        def watch(coordinator: Coordinator) -> None:
            async def confirm_run(inputs: Inputs) -> None:
                entry.run = coordinator.run_id
                self._follow_forerunners(entry)
                await confirm(inputs)

            coordinator.check.on_record, coordinator.confirm = note_first_step, confirm_run

        call = TrainCall(index, watched_as=index, leftovers=leftovers, has_other_inodes=has_other_inodes)
        with self._ending(stored, entry), watching(log, used, have_functions(spec.plans.values()), index):
            try:
                finished = self._session.run(coordinate(self._session, call, spec, watch))
            except Error:
                self._note_end(stored, used)
                raise
            self._note_end(stored, used, [e for e in used.lost(before) if not ledger_of(log).has_written(e)])
        return finished

    def _follow_forerunners(self, entry: Entry) -> None:
        """Its writes are compared with theirs."""
        runs = {each.run for each in self._matcher.line.entries[:] if each.slot in (entry.slot, self._slot)}
        runs |= {each.call.run or "" for each in self._matcher.gone if entry.is_sure}
        self._log.successors |= dict.fromkeys(map(run_digest, runs - {entry.run}), run_digest(entry.run))

    @contextlib.contextmanager
    def _ending(self, stored: Stored, entry: Entry) -> Iterator[None]:
        try:
            yield
            entry.state = "finished"
        except OtherRunError:
            raise
        except BaseException:
            entry.state = "failed"
            if stored in self._runs.present:  # An equal call may try again.
                self._runs.present.remove(stored)
            self._names.end(entry)
            raise
        self._names.end(entry)

    def _note_call(self, stored: Stored) -> None:
        if isinstance(stored.note, CallNote):
            self._log.note(stored.call.index, stored.note)

    def _note_uses(self, stored: Stored, used: Watch, has_ended: bool, lost: Sequence[str] = ()) -> None:
        with used.lock:
            uses = used.uses(has_ended)
            uses = structs.replace(uses, outputs=uses.outputs | dict.fromkeys(lost, ""))
            if uses != stored.uses:
                contents = used.kept_contents()
                sealed = sealing.seal(self._log, pickle.dumps(contents), "") if contents else b""
                stored.uses_index = self._log.new_index() if stored.uses_index is None else stored.uses_index
                self._log.note(stored.uses_index, UsesNote(stored.call.index, uses, sealed))
                stored.uses, stored.sealed_contents = uses, sealed

    def _note_end(self, stored: Stored, used: Watch, lost: Sequence[str] = ()) -> None:
        call, note = self._call, stored.note
        self._log.unfinished.discard(stored.call.index)
        used.on_change, used.contents = lambda: None, stored.contents(self._log) | used.contents
        self._note_uses(stored, used, True, lost)
        if isinstance(note, CallNote):
            if call.parted.refs and note.attempt == self._session.caller.attempt:
                for position in list(call.parted.refs):
                    call.parted.wait_for(position, 0)
                note = structs.replace(note, values=call.sealed())
            stored.note = structs.replace(note, ended_at=clock.now())
            self._note_call(stored)
