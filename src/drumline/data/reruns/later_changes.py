"""Refuses a restart in which what came after a finished write would be lost, or would reach its rows."""

import os

from drumline.data.io.receipts import is_within
from drumline.data.io.written_names import is_part, tag_in
from drumline.data.reruns.write_history import WriteHistory
from drumline.data.reruns.write_inputs import inputs_in
from drumline.data.reruns.write_rules import Situation, WriteNote
from drumline.errors import ResumeError
from drumline.runtime.reruns import clock, files, fresh, glances

_ADVICE = "Nothing was written. Put the write in dl.once. To go on now, take it out of the script, and retry"


def check_nothing_came_after(new: WriteNote, now: Situation) -> None:
    """For an overwrite that is to be made again. A retry is the user's own word for that."""
    for at, each in enumerate(now.history):
        old = each.note
        if (
            not each.is_ahead
            or (old.folder, old.place) != (new.folder, new.place)
            or not now.is_on_course(each)
        ):
            continue
        if at < now.last_foreign:
            raise ResumeError(
                f"write_parquet: this code is running again, and another write to {new.folder} has followed "
                f"its own. To make its own again would delete those rows. {_ADVICE}"
            )
        if each.is_whole and not each.is_of_caller and (name := _saved_below(old, new)):
            raise ResumeError(
                f"write_parquet: the program was started again, and {name} has changed since this call wrote "
                f"{new.folder}. The program may have saved it below the write, and would now give other "
                f"rows. {_ADVICE}"
            )


def _saved_below(old: WriteNote, new: WriteNote) -> str:
    """A file that may make the new write differ, and that changed between the old one and this attempt."""
    read = files.changed({name: each for name, each in inputs_in(old.uses).items() if "*" not in name})
    read += glances.read_files() if old.exact and old.exact != new.exact else []
    began_at = clock.of_host(fresh.began_at())
    return next((name for name in read if old.interval.end <= files.changed_at(name) < began_at), "")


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
