"""Keeps the jobs of a series in order: none goes past a key that has neither finished nor been abandoned."""

from collections.abc import Callable

from drumline.control.jobs.jobs import Jobs
from drumline.control.jobs.keys import Keys
from drumline.control.machine.effects import RequestId
from drumline.control.machine.schema import JobRecord
from drumline.errors import Error
from drumline.protocol.call_messages import SeriesStuckError
from drumline.protocol.control_messages import Submit


class Series:
    """Admits a key to its series. `Jobs` then has it wait for its turn."""

    def __init__(self, jobs: Jobs, keys: Keys) -> None:
        self._jobs, self._keys = jobs, keys
        self.on_stuck: Callable[[JobRecord, Submit], None] = lambda record, request: None  # At a retry.

    def submit(self, call: RequestId, request: Submit) -> None:
        self.check(request)
        for record in self._jobs.open_in_series(request.program.series):
            if record.user_key in request.abandon:
                self._keys.abandon(record)
            if self._keys.is_closed(record):  # Maybe by another cluster, through the backup.
                self._jobs.abandon(record)
        own = self._jobs.with_key(request.key) if request.key else None
        ahead = self._jobs.open_in_series(request.program.series, before=own.record if own else None)
        stuck = [each.user_key or "" for each in ahead if each.may_go_on]
        if stuck and (not own or own.record.has_open_key):
            if not own:  # Or a later night could be submitted again first, and overtake it.
                self._jobs.keep_place(request, ahead)
            else:
                self.on_stuck(own.record, request)
            raise SeriesStuckError.behind(request.program.series, stuck)
        self._jobs.submit(call, request)

    def check(self, request: Submit) -> None:
        """Raises `Error`, and changes nothing, if the key is abandoned or would abandon a running one."""
        own = self._jobs.with_key(request.key) if request.key else None
        if request.key and own and own.record.is_abandoned:
            self._keys.check_new(request.key, request.program)
        for record in self._jobs.open_in_series(request.program.series):
            if record.user_key in request.abandon and record.state == "running":
                raise Error(
                    f"the key {record.user_key!r} is running. First end it: drumline cancel {record.id}"
                )

    def passable(self, series: str) -> list[str]:
        """The keys that this cluster is running or has closed, whatever the backup says of them."""
        records = (job.record for job in self._jobs.all.values() if job.record.series == series)
        return [each.user_key for each in records if each.user_key and not each.may_go_on]
