"""Materialized rows end with their program, which may have deleted their files before it saved them."""

import functools
import itertools

from msgspec import Struct

from drumline.data.logical.pinning import Pinned
from drumline.data.reruns.callers import current_caller, listings_of, s3_of
from drumline.data.reruns.ledger import ledger_of
from drumline.data.reruns.read_files import MOST_MARKS, ReadFiles
from drumline.data.reruns.write_rules import Place, WriteNote
from drumline.errors import ResumeError
from drumline.runtime.reruns import fresh
from drumline.runtime.reruns.job_log import JobLog, job_log_of
from drumline.runtime.reruns.retries import last_end
from drumline.runtime.session import Session


class HeldNote(Struct, frozen=True, tag="held rows 1"):
    place: Place
    number: int  # Later calls have a higher index.
    last_end: float  # Of its try. For a retry, the user may have taken a bad file away.
    read: ReadFiles


def hold(session: Session, pinned: Pinned) -> None:
    """Refuses a restart that would go on with what is left of the input."""
    if not (log := job_log_of(session)).is_kept:
        return
    place, listings = current_caller().place, listings_of(pinned)
    files = [file for _, own in listings for file in own]
    earlier = (each for _, each in log.notes(HeldNote) if (each.place, each.last_end) == (place, last_end()))
    for old in earlier:
        if old.number > _last_saved(log) and old.read.fate(files, s3_of(pinned)) == "gone":
            raise ResumeError(
                "materialize: the program was started again, and a file that this call had read from "
                f"{', '.join(old.read.folders[:3])} is gone, though no write or run had ended since. Put it "
                "back, unless its rows may go, and retry. Delete input only once its rows are saved"
            )
    has_written = ledger_of(log).has_written
    lasting = (each for each in files if not (has_written(each.path) or fresh.is_new(each.path)))
    if (read := ReadFiles.of(list(itertools.islice(lasting, MOST_MARKS)))).marks:
        log.note(_index_of(log, place.lines), HeldNote(place, log.new_index(), last_end(), read))


@functools.cache
def _last_saved(log: JobLog) -> int:
    writes = (call.index for call, note in log.notes(WriteNote) if note.finished)
    return max([*writes, *(call.index for call in log.earlier if call.state == "finished")], default=-1)


@functools.cache
def _index_of(log: JobLog, lines: str) -> int:
    """A loop keeps only the note of its last round."""
    return log.new_index()
