"""The results of `once` that go to the backup, so that a keyed job can go on with them on a new cluster."""

from collections.abc import Iterable

from drumline.control.jobs import Jobs
from drumline.control.keys import name_in_backup
from drumline.control.outbox import Outbox
from drumline.control.schema import JobRecord, OnceRecord
from drumline.protocol.backup_messages import FindOnce, KeepOnce


class OnceResults:
    """Each is named after its job's key and work, and then its own key. They stay while the job can go on."""

    def __init__(self, outbox: Outbox, jobs: Jobs, records: list[OnceRecord]) -> None:
        self._outbox, self._jobs = outbox, jobs
        self.all = {record.id: record.result for record in records}

    def find(self, request: FindOnce) -> bytes | None:
        return self.all.get(self._name(request))

    def keep(self, request: KeepOnce) -> None:
        if name := self._name(request):
            self.add(name, request.result)

    def add(self, name: str, result: bytes) -> None:
        self.all[name] = result
        self._outbox.save(OnceRecord(name, result))

    def forget(self, job: JobRecord) -> None:
        if job.user_key and job.program:
            for name in of_jobs(self.all, {name_in_backup(job.user_key, job.program)}):
                del self.all[name]
                self._outbox.delete(OnceRecord, name)

    def _name(self, request: FindOnce | KeepOnce) -> str:
        job = self._jobs.current(request.caller).record
        return name_in_backup(job.user_key, job.program, request.key) if job.user_key and job.program else ""


def of_jobs(names: Iterable[str], jobs: set[str]) -> list[str]:
    return sorted(name for name in names if name.rpartition("-")[0] in jobs)
