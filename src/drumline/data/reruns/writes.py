"""Decides whether a `write_parquet` call is made, passed over or refused when its program starts again."""

import time
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from drumline.data import publish
from drumline.data.io.written_names import tag_in
from drumline.data.logical.fingerprint import settings_of
from drumline.data.logical.pinning import Pinned, pin
from drumline.data.logical.plan import Plan, Scan
from drumline.data.operators.partitions import check_keys
from drumline.data.output_folder import Folder
from drumline.data.planner.query import run_query
from drumline.data.reruns import marks, opened_files, rewrites, side_files
from drumline.data.reruns.description import (
    describe,
    digest_of,
    have_functions,
    input_digests,
    is_same_version,
    nodes_of,
    parts_of,
    request_form,
    times_follow,
)
from drumline.data.reruns.loaded_models import loaded_models_of
from drumline.data.reruns.program_code import Code
from drumline.data.reruns.queries import queries_of, with_fixed_files
from drumline.data.reruns.task_writes import TaskWrite
from drumline.data.reruns.write_history import WriteNote, tag_of, write_history_of
from drumline.errors import Error, ResumeError
from drumline.runtime.reruns.job_log import JobLog, job_log_of
from drumline.runtime.reruns.retries import last_end, variable_digests
from drumline.runtime.session import Session
from drumline.runtime.tasks import runner
from drumline.runtime.tasks.notes import current_keys, scope_of

_PROGRAM = "\0"  # As the last key of a scope.


def write_once(
    session: Session,
    plan: Plan,
    name: str,
    overwrite: bool,
    options: Mapping[str, Any],
    keys: tuple[str, ...],
) -> None:
    if plan.schema is not None:
        check_keys(keys, plan.schema)
    log, folder = job_log_of(session), Folder(name, options, keys)
    publish.prepare(session, folder)
    if not log.is_kept:
        return _write_unlogged(log, plan, folder, overwrite)
    settled = queries_of(log).settle(plan)
    if any(rewrites.unread(rewrites.fixed_listings(settled), folder)):  # It has an earlier attempt's listing.
        settled = with_fixed_files(plan)
    call = _WriteCall(log, settled, folder)
    if (earlier := call.same() or call.unrepeatable()) and log.claim(earlier.index):
        log.last_write[folder.url] = earlier.index
        if not earlier.note.finished:  # Its files show that it is, but they may be replaced.
            log.note(earlier.index, replace(earlier.note, finished=True))
    else:
        call.make(overwrite)


def _write_unlogged(log: JobLog, plan: Plan, folder: Folder, overwrite: bool) -> None:
    tag, pinned = tag_of(log, log.new_index()), pin(plan)
    if not (call := runner.running):
        return _write(log, pinned, folder, _marks_for(pinned, folder, None) + tag, overwrite)
    write = TaskWrite(call, plan, pinned, folder, tag)
    if not write.is_made() and not write.pass_over_if_in_table():
        write.check_repeatable()
        _write(log, pinned, folder, write.tag, overwrite, write.own_tags)
        write.note_made()


def _marks_for(pinned: Pinned, folder: Folder, own: marks.Mark | None) -> str:
    read = (file.path for _, files in rewrites.pinned_listings(pinned) for file in files)
    return marks.passed_on(marks.marks_of(filter(folder.replaces, read)), own)


@dataclass(frozen=True)
class _Earlier:
    index: int
    note: WriteNote


class _WriteCall:
    """One call, and the earlier attempts' writes to its folder that it may be."""

    def __init__(self, log: JobLog, plan: Plan, folder: Folder) -> None:
        self._log, self._plan, self._folder, self._history = log, plan, folder, write_history_of(log)
        notes, described = self._history.notes, describe(request_form(plan))
        self._has_functions = have_functions([plan])
        self._writers = self._history.writers(nodes_of([plan]))
        listed, versions = input_digests([plan])
        self._texts = parts_of(
            [settings_of(each) for each in nodes_of([plan]) if not isinstance(each, Scan)]
        ).texts
        frames = rewrites.frame_digests(plan)
        variables = variable_digests(log.session.key)
        self._replaced = [] if rewrites.only_compacts(plan) else rewrites.replaced_input(plan, folder)
        # Its scope is not that of the program's tasks, whose writes the job's log does not have.
        self._mark = marks.Mark(scope_of((*current_keys.get(), _PROGRAM)), log.session.caller.attempt)
        newest = max(self._replaced, key=lambda file: file.modified_ns, default=None)
        self._note = WriteNote(
            folder.url,
            digest_of([described.digest, described.unstable]),
            readings=described.readings,
            interval=described.interval,
            inputs=self._history.inputs(self._writers),
            since_attempt=log.session.caller.attempt,
            keys=current_keys.get(),
            listed=listed,
            versions=versions,
            partition_by=folder.partition_by,
            frames=digest_of(frames) if frames else "",
            replaces=digest_of(newest[:3]) if newest else "",
            variables={name: variables[name] for name in self._texts & variables.keys()},
        )
        self._earlier = [
            _Earlier(index, note)
            for index, note in notes.items()
            if (note.folder, note.keys, note.workers_tag) == (folder.url, self._note.keys, "")
            and log.is_unclaimed(index)
            and index > log.last_write.get(folder.url, -1)
        ]
        # None stands for any file that the job did not write.
        self._present = set(map(self._history.writer_of, folder.files() if self._earlier else ()))

    def unrepeatable(self) -> _Earlier | None:
        """The committed write that this one is, if it or a later one has replaced this one's input."""
        log, history, folder = self._log, self._history, self._folder
        read = set(self._writers)
        if self._note.frames:  # They may hold the folder's rows, which any library can have read.
            present = {index for index in self._present if index is not None}
            read |= present if self._has_new_frames() else present & history.read_early
        last = max(filter(log.is_unclaimed, read), default=-1)
        committed = [each for each in self._earlier if each.index <= last and self._is_committed(each)]
        if not committed:
            self._check_not_hidden()
            return None
        if self._note.keys:
            return committed[0]
        # An equal call may be a loop's next round. But no program skips ahead of a run that has not ended.
        # Other rows in a retry may also come from an edit, which must not be passed over.
        if not self._has_run_ahead(committed[-1].index) or (last_end() and self._has_new_frames()):
            raise ResumeError(
                f"the program was started again, and its write to {folder.name} may be one that has already "
                "replaced its own input, or a new one. Nothing was written. Give each such write a key, as "
                'in dl.once(f"clean {day}", lambda: rows.write_parquet(...)), or a folder of its own'
            )
        found = next(filter(self._has_same_plan, committed), committed[0])
        if any(index >= found.index for index in history.read_early & read):
            history.misread_folder = folder.name
        return found

    def same(self) -> _Earlier | None:
        """An equal write whose files are there, or were replaced by rows that were made from them."""
        writers = [index for index in self._present if index is not None]
        alike = list(filter(self._has_same_inputs, filter(self._has_same_plan, self._earlier)))
        # A later round's write counts only if the program has skipped to it, so not beside this round's own.
        present = [each for each in alike if loaded_models_of(self._log).are_present(each.note.loads)]
        for each in present or alike:
            if self._holds(each):
                return each
            if any(index > each.index and self._history.stems_from(index, each.index) for index in writers):
                return each
        return None

    def make(self, overwrite: bool) -> None:
        log, note, index, began = self._log, self._note, self._log.new_index(), time.time()
        # What an earlier attempt of the call has left there is no reason to refuse it.
        unclaimed = filter(log.is_unclaimed, self._history.notes if self._earlier else ())
        own_tags = {tag_of(log, at) for at in unclaimed}
        log.note(index, note)
        self._history.add(index, note)
        with loaded_models_of(log).watching(index, self._has_functions) as loaded:
            pinned = pin(self._plan)
            tag = _marks_for(pinned, self._folder, self._mark if self._replaced else None) + tag_of(
                log, index
            )
            _write(log, pinned, self._folder, tag, overwrite, own_tags)
        log.last_write[note.folder] = index
        log.add_written(note.folder)
        opened = set(opened_files.read_by_queries) if self._has_functions else set()
        read = side_files.digests_of(side_files.named_by(self._texts) | opened, began)
        if side_files.have_changed(opened, began):
            read |= side_files.digests_of([side_files.UNSEEN], began)
        code = Code.used_so_far(log.session) if self._has_functions else None
        loads = loaded.all if self._has_functions else []
        log.note(index, replace(note, finished=True, side_files=read, code=code, loads=loads))

    def _check_not_hidden(self) -> None:
        """If an earlier rewrite's input is gone, others' files may hold its result, or new input."""
        began_ns = self._note.interval.start * 1e9  # The program may have put its input there itself.
        foreign = [each for each in self._replaced if self._history.writer_of(each.path) is None]
        is_marked = self._mark.follows_any(marks.marks_of(each.path for each in foreign))
        if not self._earlier or (not is_marked and all(each.modified_ns > began_ns for each in foreign)):
            return
        present = {"", *(digest_of(each[:3]) for each in self._replaced)}
        if any(each.note.replaces not in present for each in self._earlier):
            raise ResumeError(
                f"an earlier attempt wrote over its own input in {self._folder.name}, and others have "
                "replaced those files since. They may hold its result, or new input. Nothing was written. "
                "Check the rows, and submit what is left as a new job"
            )

    def _has_new_frames(self) -> bool:
        """Whether it has rows in memory that no earlier write to this folder had."""
        frames, earlier = self._note.frames, self._earlier
        return bool(frames) and not any(
            each.note.frames == frames or self._has_same_plan(each) for each in earlier
        )

    def _has_same_plan(self, earlier: _Earlier) -> bool:
        old, new = earlier.note, self._note
        if not old.listed:  # Release 0.3.0 kept no queries, so their times have not been put back.
            return old.digest == new.digest and times_follow(old, new, may_be_rounded=True)
        return (old.digest, old.readings, old.partition_by) == (new.digest, new.readings, new.partition_by)

    def _has_same_inputs(self, earlier: _Earlier) -> bool:
        old, new = earlier.note, self._note
        is_needed = self._has_run_ahead(earlier.index)
        if not old.listed:  # Release 0.3.0 made it. Equal writes may be rounds on other rows.
            return is_needed and sum(map(self._has_same_plan, self._earlier)) == 1
        is_alike = old.listed == new.listed and is_same_version(old.versions, new.versions, is_needed)
        sent = variable_digests(self._log.session.key)  # Release 0.4.0 noted more of them.
        is_edited = any(sent.get(name) != old.variables.get(name) for name in old.variables | new.variables)
        if not is_alike or is_edited or side_files.changes(old.side_files):
            return False
        if old.code and old.code.edit(self._log.session):
            return False
        is_retry = old.interval.end < last_end()
        if loaded_models_of(self._log).change(old.loads, earlier.index, old.since_attempt, is_retry):
            return False
        return is_needed or not (self._has_functions and self._may_read_other_things(old))

    def _may_read_other_things(self, old: WriteNote) -> bool:
        """Functions can read what nobody sees, such as a model that this attempt has made again."""
        log = self._log
        if log.has_begun_run or log.trained_by_workers:
            return True
        has_written = any(index >= log.first_index for index in log.last_write.values())
        is_unseen = not old.code or any(map(side_files.is_unseen, old.side_files))
        return old.interval.end < last_end() and (has_written or is_unseen)

    def _has_run_ahead(self, index: int) -> bool:
        """Whether the program is on its way back to a run that began after that call, and has not ended."""
        return any(run > index for run in self._log.runs_ahead())

    def _is_committed(self, earlier: _Earlier) -> bool:
        return earlier.note.finished or self._holds(earlier)

    def _holds(self, earlier: _Earlier) -> bool:
        tag = tag_of(self._log, earlier.index)
        return earlier.index in self._present and self._folder.holds_finished(tag, earlier.note.since_attempt)


def _write(
    log: JobLog, pinned: Pinned, folder: Folder, tag: str, overwrite: bool, own_tags: Collection[str] = ()
) -> None:
    history = write_history_of(log)
    for path in rewrites.unread(rewrites.pinned_listings(pinned), folder):
        if not history.is_own(path):
            raise Error(
                f"write_parquet: these rows were read from {folder.name} before {path} came or changed, and "
                "the write would delete that file. Nothing was written. Read the folder again."
            )
    history.written.add(tag_in(tag))
    run_query(
        log.session, pinned, lambda query: publish.write_parquet(query, folder, tag, overwrite, own_tags)
    )
