"""Gives a restarted or resumed program the snapshots that it had, whatever has been committed since."""

import functools
import sys
import threading
from collections import Counter
from collections.abc import Sequence

from msgspec import Struct

from drumline.data.io.files import FileSource
from drumline.data.io.source import Source
from drumline.data.lake.listing import described, listing_of, queried, source_of
from drumline.data.lake.snapshot import Table
from drumline.data.logical.plan import Plan, sources_of
from drumline.data.reruns.callers import quick_digest
from drumline.errors import ResumeError
from drumline.runtime.connecting import current_session
from drumline.runtime.context import is_submitted
from drumline.runtime.reruns.job_log import JobLog, job_log_of
from drumline.runtime.reruns.places import current_place


class SnapshotNote(Struct, frozen=True, tag="snapshot 1"):
    reading: str  # A digest of the table, and of where the program was.
    repeat: int
    state: str


class _Readings:
    def __init__(self, log: JobLog) -> None:
        self.earlier = {(note.reading, note.repeat): note.state for _, note in log.notes(SnapshotNote)}
        self.made, self.lock = Counter[str](), threading.Lock()


_readings_of = functools.cache(_Readings)


def state_for_job(table: Table) -> str:
    """The newest, unless an earlier attempt came to this call. It is noted before any row is read."""
    if not is_submitted() or not (log := job_log_of(current_session())).is_kept:
        return table.state
    readings, here = _readings_of(log), current_place()
    place = here.keys, here.calls, here.above, here.round.values, here.round.counts
    reading = quick_digest([table.id, table.location, place])
    with readings.lock:
        repeat = readings.made[reading] = readings.made[reading] + 1
    if (state := readings.earlier.get((reading, repeat))) is None:
        log.note(log.new_index(), SnapshotNote(reading, repeat, state := table.state))
    elif state != table.state:
        _say_kept(table, state)
    return state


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
