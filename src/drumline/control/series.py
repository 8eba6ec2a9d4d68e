"""Keeps the jobs of a series in order: none goes past a key that has neither finished nor been abandoned."""

from drumline.control.effects import RequestId
from drumline.control.jobs import Jobs
from drumline.control.keys import Keys
from drumline.control.schema import JobRecord
from drumline.errors import Error
from drumline.protocol.call_messages import SeriesStuckError
from drumline.protocol.control_messages import Submit


class Series:
    """Admits a key to its series. `Jobs` then has it wait for its turn."""

    def __init__(self, jobs: Jobs, keys: Keys) -> None:
        self._jobs, self._keys = jobs, keys

    def submit(self, call: RequestId, request: Submit) -> None:
        self.check(request)
        for record in self._jobs.open_in_series(request.program.series):
            if record.user_key in request.abandon:
                self._keys.abandon(record)
            if self._keys.is_closed(record):  # Maybe by another cluster, through the backup.
                self._jobs.abandon(record)
        self._jobs.submit(call, request)

    def check(self, request: Submit) -> None:
        """Raises `Error`, and changes nothing, if the key may not begin or go on."""
        series, key = request.program.series, request.key
        own = self._jobs.with_key(key) if key else None
        if key and own and own.record.is_abandoned:
            self._keys.check_new(key, request.program)
        if own and not own.record.has_open_key:
            return
        for record in self._jobs.open_in_series(series):
            if record.user_key in request.abandon and record.state == "running":
                raise Error(
                    f"the key {record.user_key!r} is running. First end it: drumline cancel {record.id}"
                )
        ahead = self._jobs.open_in_series(series, before=own.record if own else None)
        if stuck := [each.user_key or "" for each in ahead if self._is_stuck(each, request)]:
            raise SeriesStuckError.behind(series, stuck)

    def passable(self, series: str) -> list[str]:
        """The keys that this cluster is running or has closed, whatever the backup says of them."""
        records = (job.record for job in self._jobs.all.values() if job.record.series == series)
        return [each.user_key for each in records if each.user_key and not each.may_go_on]

    def _is_stuck(self, record: JobRecord, request: Submit) -> bool:
        return (
            record.may_go_on and record.user_key not in request.abandon and not self._keys.is_closed(record)
        )
