"""Keeps the jobs of a series in order: none goes past a key that has neither finished nor been abandoned."""

from collections.abc import Callable, Mapping
from itertools import takewhile

from drumline.control.jobs.jobs import Jobs
from drumline.control.jobs.keys import Keys, digest_of
from drumline.control.machine.effects import RequestId
from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import JobRecord, SeriesRecord
from drumline.errors import Error
from drumline.protocol.call_messages import SeriesStuckError
from drumline.protocol.control_messages import EarlierKeyWaitsError, KeepPlace, Submit
from drumline.protocol.job_log_messages import SeriesPlace

WAITING_S = 10.0  # After a `KeepPlace`.


class Series:
    """Owns the place of each open key, whichever cluster took it. The backup has a copy of those.

    It admits a key to its series, and `Jobs` then has it wait for its turn.
    """

    def __init__(self, outbox: Outbox, jobs: Jobs, keys: Keys, records: list[SeriesRecord]) -> None:
        self._outbox, self._jobs, self._keys = outbox, jobs, keys
        self._records = {record.id: record for record in records}
        self.on_stuck: Callable[[JobRecord, Submit, Error], None] = lambda record, request, error: None
        # By the key's digest. One without a job may have been waiting under the last leader.
        known = {*keys.elsewhere, *(digest_of(job.record.user_key) for job in jobs.all.values())}
        self._waiting_until = {key: WAITING_S for each in records for key in each.places.keys() - known}
        jobs.join_series = self._join
        for record in (job.record for job in jobs.all.values()):
            if record.series and record.has_open_key and not record.place:  # 0.8.0 went by the jobs' ids.
                self._join(record)
                outbox.save(record)

    def keep_place(self, request: KeepPlace) -> None:
        self._check_key(submit := request.submit)
        now, key = self._outbox.now, digest_of(submit.key)
        self._waiting_until = {each: until for each, until in self._waiting_until.items() if until > now}
        self._waiting_until[key] = now + WAITING_S
        self.learn(digest_of(submit.program.series), {key: submit.key or ""})

    def check(self, request: Submit) -> None:
        """Raises `Error` if it cannot be accepted. It changes nothing, and comes before all that does."""
        self._check_key(request)
        self._jobs.check_holders(request)
        if (own := self._jobs.with_key(request.key or "")) and not own.record.may_go_on:
            return
        for key, name in self._stuck(request).items():
            if self._outbox.now < self._waiting_until.get(key, 0):
                raise EarlierKeyWaitsError(f"the key {name!r} comes first in its series, and is waiting too")

    def _check_key(self, request: Submit) -> None:
        for record in self._jobs.open_in_series(request.program.series):
            if record.user_key in request.abandon and record.state == "running":
                raise Error(
                    f"the key {record.user_key!r} is running. First end it: drumline cancel {record.id}"
                )
        if (key := request.key) and not ((own := self._jobs.with_key(key)) and not own.record.is_abandoned):
            self._keys.check_new(key, request.program)
        self._jobs.check(request)

    def submit(self, call: RequestId, request: Submit) -> None:
        self.check(request)
        self._waiting_until.pop(digest_of(request.key), None)
        series, key = request.program.series, request.key or ""
        own = self._jobs.with_key(key) if key else None
        for record in filter(self._keys.is_closed, self._jobs.open_in_series(series)):
            self._jobs.abandon(record)  # Another cluster has closed it.
        if own and not own.record.has_open_key:
            return self._jobs.submit(call, request)
        if stuck := self._stuck(request):
            error = SeriesStuckError.behind(series, list(stuck.values()))
            if not own:  # Or a later night could be submitted again first, and overtake it.
                self._jobs.turn_away(request, error)
            else:
                self.on_stuck(own.record, request, error)
            raise error
        if key and (not own or own.record.may_go_on):
            self._keys.check_not_elsewhere(key)
        if own and own.record.may_go_on:
            self._jobs.check_calls(own.record)
        for digest in self.open_keys(digest_of(series)).keys() & map(digest_of, request.abandon):
            self._keys.abandon(digest)
        for record in filter(self._keys.is_closed, self._jobs.open_in_series(series)):
            self._jobs.abandon(record)
        self._jobs.submit(call, request)

    def ids(self) -> list[str]:
        return list(self._records)

    def open_keys(self, series: str) -> dict[str, str]:
        """Their names by their digests, the oldest first. The series is given by its digest too."""
        places = self._records[series].places.items() if series in self._records else ()
        return {key: name for key, (_, name) in places if not self._keys.has_closed(key)}

    def learn(self, series: str, names: Mapping[str, str]) -> None:
        """Keys that the records lack have come after those that they have. Closed ones leave them."""
        record = self._records.get(series) or SeriesRecord(series, {})
        places = {key: record.places[key] for key in self.open_keys(series)}
        last = max((number for number, _ in places.values()), default=0)
        for key, name in names.items():
            if key not in places and not self._keys.has_closed(key):
                places[key] = (last := last + 1), name
        if places and places != record.places:
            record.places, self._records[series] = places, record
            self._outbox.save(record)
        elif not places and series in self._records:
            del self._records[series]
            self._outbox.delete(SeriesRecord, series)

    def place_of(self, key: str, series: str, abandon: list[str] | None = None) -> SeriesPlace | None:
        """For the backup."""
        if not series:
            return None
        known = self.open_keys(digest := digest_of(series))
        return SeriesPlace(digest, key, self._passable(series), list(map(digest_of, abandon or ())), known)

    def _join(self, record: JobRecord) -> None:
        series, key = digest_of(record.series), digest_of(record.user_key)
        self.learn(series, {key: record.user_key or ""})
        if not self._keys.has_closed(key):
            record.place = self._records[series].places[key][0]

    def _stuck(self, request: Submit) -> dict[str, str]:
        """The keys before it that are not running here, and that it does not give up."""
        own, series = digest_of(request.key), request.program.series
        passable = {*self._passable(series), *map(digest_of, request.abandon)}
        ahead = takewhile(lambda each: each[0] != own, self.open_keys(digest_of(series)).items())
        return {key: name for key, name in ahead if key not in passable}

    def _passable(self, series: str) -> list[str]:
        """The keys that this cluster is running or has closed, whatever the backup says of them."""
        records = (job.record for job in self._jobs.all.values() if job.record.series == series)
        return [digest_of(each.user_key) for each in records if each.user_key and not each.may_go_on]
