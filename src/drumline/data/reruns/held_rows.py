"""Materialized rows end with their program, which may have deleted their files before it saved them."""

import functools
import itertools
import os
from collections import defaultdict

from msgspec import Struct
from msgspec.structs import replace

from drumline.data.io.receipts import receipt_at
from drumline.data.io.storage import File, Storage
from drumline.data.io.written_names import PART, is_part, shortfalls, tag_in
from drumline.data.logical.pinning import Pinned
from drumline.data.reruns.callers import current_caller, listings_of, reads_of, s3_of
from drumline.data.reruns.ledger import ledger_of
from drumline.data.reruns.read_files import MOST_MARKS, ReadFiles
from drumline.data.reruns.remote_reads import table_of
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


def hold(session: Session, pinned: Pinned) -> set[str]:
    """Refuses a restart that would go on with what is left of the input. Returns the rows' `held_early`."""
    if not (log := job_log_of(session)).is_kept:
        return set()
    place, listings = current_caller().place, listings_of(pinned)
    files = [file for _, own in listings for file in own]
    earlier = (each for _, each in log.notes(HeldNote) if (each.place, each.last_end) == (place, last_end()))
    for old in earlier:
        if old.number > _last_saved(log) and _has_gone(old.read, files, s3_of(pinned)):
            raise ResumeError(
                "materialize: the program was started again, and a file that this call had read from "
                f"{', '.join(old.read.folders[:3])} is gone, though no write or run had ended since. Put it "
                "back, unless its rows may go, and retry. Delete input only once its rows are saved"
            )
    has_written = ledger_of(log).has_written
    foreign = _by_write([each for each in files if not has_written(each.path)])
    lasting = (each for each in foreign if not fresh.is_new(each.path))
    if (read := ReadFiles.of(list(itertools.islice(lasting, MOST_MARKS)))).marks:
        log.note(_index_of(log, place.lines), HeldNote(place, log.new_index(), last_end(), read))
    reads = reads_of([own for _, own in listings], [pinned.plan]) if log.earlier else None
    return ledger_of(log).writes_below(current_caller(), reads) if reads else set()


def _has_gone(read: ReadFiles, listed: list[File], s3: Storage | None) -> bool:
    """A write whose receipt lies beside a later one was overwritten, and not deleted."""
    if read.fate_among(_by_write(listed)) != "gone":
        return False
    with_tables = replace(read, folders=[*{*read.folders, *map(table_of, read.folders)}])
    present = [*{each.path: each for each in [*listed, *with_tables.present(s3)]}.values()]
    tags = defaultdict[str, list[str]](list)  # By folder, oldest first.
    for receipt in sorted(filter(None, (receipt_at(each.path) for each in present))):
        tags[receipt.folder].append(receipt.write.tag)
    folders = {*read.folders, *(os.path.dirname(each.path) for each in present)}
    replaced = [_write_in(e, tag) for e in folders for home in {e, table_of(e)} for tag in tags[home][:-1]]
    return read.fate_among([*present, *_by_write(present), *replaced]) == "gone"


def _by_write(files: list[File]) -> list[File]:
    """With one entry in place of a write's files in a folder, if all of them are there."""
    writes = defaultdict[File, list[File]](list)
    for file in (each for each in files if is_part(each.path)):
        writes[_write_in(os.path.dirname(file.path), tag_in(file.path))].append(file)
    found = [each for each in files if not is_part(each.path)]
    for write, own in writes.items():
        found += own if any(shortfalls({each.path for each in own}, lambda _: False)) else [write]
    return found


def _write_in(folder: str, tag: str) -> File:
    return File(f"{folder}/{PART}{tag}", 0, 0)


@functools.cache
def _last_saved(log: JobLog) -> int:
    writes = (call.index for call, note in log.notes(WriteNote) if note.finished)
    return max([*writes, *(call.index for call in log.earlier if call.state == "finished")], default=-1)


@functools.cache
def _index_of(log: JobLog, lines: str) -> int:
    """A loop keeps only the note of its last round."""
    return log.new_index()
