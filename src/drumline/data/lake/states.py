"""Gives a restarted or resumed program the snapshots that it had, whatever has been committed since."""

import functools
import sys
import threading
from collections import Counter
from collections.abc import Sequence

from msgspec import Struct

from drumline.data.io.files import FileSource
from drumline.data.io.source import Source
from drumline.data.lake.commits import refuse_commits
from drumline.data.lake.listing import described, listing_of, queried, source_of
from drumline.data.lake.other_writers import watch_other_writers
from drumline.data.lake.snapshot import Table
from drumline.data.logical.plan import Plan, sources_of
from drumline.data.reruns.callers import quick_digest
from drumline.data.reruns.write_rules import WriteNote
from drumline.errors import ResumeError
from drumline.runtime.connecting import current_session
from drumline.runtime.context import is_submitted
from drumline.runtime.reruns.job_log import JobLog, job_log_of
from drumline.runtime.reruns.places import current_place
from drumline.runtime.reruns.retries import last_end


class SnapshotNote(Struct, frozen=True, tag="snapshot 1"):
    reading: str  # A digest of the table, and of where the program was.
    repeat: int
    state: str
    last_end: float = 0  # Tells the job's tries apart.
    is_watched: bool = False  # Release 0.6.0 did not note the means that the program went on to use.


class _Readings:
    def __init__(self, log: JobLog) -> None:
        self.earlier = {(note.reading, note.repeat): note for _, note in log.notes(SnapshotNote)}
        self.made, self.lock = Counter[str](), threading.Lock()


_readings_of = functools.cache(_Readings)


def state_for_job(table: Table) -> str:
    """The newest, unless an earlier attempt came to this call. It is noted before any row is read."""
    if not is_submitted() or not (log := job_log_of(current_session())).is_kept:
        return table.state
    readings, here = _readings_of(log), current_place()
    if here.round.values and not here.round.is_named:
        return table.state  # The loop may have skipped the rounds whose states were noted.
    place = here.keys, here.calls, here.above, here.round.values, here.round.counts
    reading = quick_digest([table.id, table.location, place])
    with readings.lock:
        repeat = readings.made[reading] = readings.made[reading] + 1
    old = readings.earlier.get((reading, repeat))
    # A retry reads anew, as it does a folder, since the table may be what the user has mended.
    state = old.state if old and (old.last_end == last_end() or _has_work_ahead(log)) else table.state
    is_watched = not old or old.is_watched
    if (note := SnapshotNote(reading, repeat, state, last_end(), is_watched)) != old:
        log.note(log.new_index(), note)
    watch_other_writers(log, table, state, is_watched)
    if state != table.state:
        _say_kept(table, state)
        refuse_commits(
            table.id,
            f"the program was started again, and {table.operator} kept {described(table, state)}. The table "
            "has newer commits, which may include the one that this job is about to make, so that was not "
            f"made. Pass {table.option}= to each {table.operator} of that table above the commit: the "
            "newest, where the program checks what is missing",
        )
    return state


def _has_work_ahead(log: JobLog) -> bool:
    """Newer rows would lose an unfinished run, and a write over its own input would refuse them."""
    rewrites = (call.index for call, note in log.notes(WriteNote) if note.kind == "rewrite" and note.finished)
    return bool(log.runs_ahead()) or any(map(log.is_unclaimed, rewrites))


def as_pinned(plan: Plan, pins: Sequence[bytes]) -> dict[Source, FileSource]:
    """For each table that has changed since a run saved these pins, the source that the run had."""
    earlier = {}
    for source, pinned in zip(sources_of(plan), pins, strict=False):
        if not (listing := listing_of(source)) or (state := listing.state_in(pinned)) in (
            None,
            listing.state,
        ):
            continue
        assert state
        if listing.is_stated or (listing.table.id, listing.state) in queried:
            # What was fitted on the newer rows would be mixed with the run's own.
            raise ResumeError(
                f"the run began with {described(listing.table, state)}, and this program has used another "
                f"snapshot. To resume, pass the run's to {listing.table.operator}"
            )
        earlier[source] = source_of(listing.table, state, False)
        _say_kept(listing.table, state)
    return earlier


def _say_kept(table: Table, state: str) -> None:
    print(
        f"{table.operator}: going on with {described(table, state)}, which is not the newest", file=sys.stderr
    )
