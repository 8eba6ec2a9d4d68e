"""Refuses a restart in which what came after a finished write would be lost, or would reach its rows."""

import os

from drumline.data.io.receipts import is_within
from drumline.data.io.written_names import is_part, tag_in
from drumline.data.reruns.write_history import WriteHistory
from drumline.data.reruns.write_inputs import inputs_in
from drumline.data.reruns.write_rules import Earlier, Situation, WriteNote
from drumline.errors import ResumeError
from drumline.runtime.reruns import clock, files, fresh, glances
from drumline.runtime.reruns.children import ChildNote
from drumline.runtime.reruns.job_log import JobLog, calls_of, notes_among
from drumline.runtime.reruns.once import recorded_after
from drumline.runtime.reruns.retries import last_end
from drumline.runtime.reruns.tries import end_after
from drumline.runtime.reruns.uses import is_sent

_ADVICE = (
    "Nothing was written. To go on now, take the write out of the script, and retry. A retry that still has "
    "it, even in dl.once, may replace those rows. For later jobs, make it in the program, in dl.once with "
    "what it depends on"
)


def check_nothing_came_after(
    new: WriteNote, now: Situation, log: JobLog, read: set[str], tags: list[str]
) -> None:
    """For an overwrite that comes again. `read` has the tags of writes read early, `tags` of receipts."""
    for at, each in enumerate(now.history):
        old = each.note
        if not each.is_ahead or (old.folder, old.place) != (new.folder, new.place):
            continue
        later = (e.note for e in now.history[at + 1 :] if not e.is_ahead and e.note.kind == "rewrite")
        is_built_on = each.is_of_caller and any(old in now.origins(note) for note in later)
        is_followed = at < now.last_foreign and now.is_on_course(each)  # A retry may mend that table.
        if is_built_on or (is_followed and not _is_followed_only_by_children(each, now, log, tags)):
            raise ResumeError(
                f"write_parquet: this code is running again, and another write to {new.folder} has followed "
                f"its own. To make its own again would delete those rows. {_ADVICE}"
            )
        has_other_values = (old.steps, old.rows) != (new.steps, new.rows)
        if old.tag in read and old.exact and old.above == new.above and has_other_values:
            raise ResumeError(
                f"write_parquet: this code is running again, and has read the rows that this call wrote to "
                f"{new.folder}. It would now give other rows, which may stem from those. {_ADVICE}"
            )
        is_explained = each.is_of_caller or old.above != new.above or log.has_begun_run
        if each.is_whole and not is_explained and (name := _saved_below(old, new, log)):
            raise ResumeError(
                f"write_parquet: the program was started again, and {name} has changed since this call wrote "
                f"{new.folder}. The program may have saved it below the write, and would now give other "
                f"rows. {_ADVICE}"
            )


def _is_followed_only_by_children(write: Earlier, now: Situation, log: JobLog, tags: list[str]) -> bool:
    """The program starts those again, unless `once` has a record."""
    calls = calls_of(log.session, log.session.caller) if log.is_kept else []
    children = {note.id for _, note in notes_among(calls, ChildNote)}
    others = set(tags[tags.index(write.note.tag) :]) - {each.note.tag for each in now.history}
    return others <= children and not (write.is_of_caller or recorded_after(log, write.number))


def _saved_below(old: WriteNote, new: WriteNote, log: JobLog) -> str:
    """A file that may make the new write differ, and that changed after the old one while its try lasted."""
    read = files.changed({name: each for name, each in inputs_in(old.uses).items() if "*" not in name})
    has_only_grown = old.steps == new.steps and old.outside < new.outside
    read += glances.read_files() if old.exact not in ("", new.exact) and not has_only_grown else []
    written_at = old.interval.end
    until = end_after(log, written_at).at if written_at < last_end() else clock.of_host(fresh.began_at())
    return next(
        (name for name in read if written_at <= files.changed_at(name) < until and not is_sent(name)), ""
    )


def check_has_its_tables(old: WriteNote, history: WriteHistory) -> None:
    """For an append that is passed over. Its functions may have read a table that now has other rows."""
    if not old.uses or not history.log.is_unclaimed(history.notes[old.tag][0]):
        return
    paths = (os.path.realpath(files.path_of(name)) for name in inputs_in(old.uses))
    read = {tag_in(path) for path in paths if is_part(path) and not os.path.exists(path)}
    made = {(note := history.notes[tag][1]).folder: note for tag in history.makers}
    for first in (history.notes[tag][1] for tag in read & history.notes.keys()):
        last = made.get(first.folder)
        if last and last.content != first.content and not is_within(first.folder, old.folder):
            raise ResumeError(
                f"write_parquet: this code is running again, and has written {first.folder} anew, which a "
                f"function of its finished write to {old.folder} had read. Nothing was written. Put both "
                "writes in dl.once. To go on now, take the finished one out of the script, and retry"
            )
