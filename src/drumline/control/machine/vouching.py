"""What a leader may answer while it cannot tell whether its records are the newest.

Doubt holds back the answers that could go back on something saved, and nothing else. A program that has run
on through the restart is the witness of its own job, and a job that began under this leader has no past.
"""

from drumline.control.machine.schema import number_of
from drumline.control.machine.state import ClusterState
from drumline.control.runs import resuming
from drumline.control.runs.generations import GangRun
from drumline.protocol import control_messages as messages
from drumline.protocol.backup_messages import AwaitBackup, RestoreRun
from drumline.protocol.call_messages import GetCleanEnds, ListCalls, NoteCall
from drumline.protocol.kept_messages import BY_NAME
from drumline.protocol.types import Caller

_OF_OWN_JOB = messages.Commit, messages.FinishUnchanged, ListCalls, NoteCall, GetCleanEnds


class Vouching:
    def __init__(self, state: ClusterState) -> None:
        self._jobs, self._runs = state.jobs, state.runs
        self._copies, self._cluster = state.copies, state.cluster
        self._inherited_jobs, self._inherited_runs = state.cluster.jobs, state.cluster.runs
        running = (job.record for job in state.jobs.running.values())
        self._inherited_attempts = {each.caller for each in running if each.node or not each.program}
        self._witnesses: set[Caller] = set()

    def note(self, request: object) -> None:
        """Call it for each request of a program."""
        if isinstance(request, messages.Attach) and request.caller in self._inherited_attempts:
            self._witnesses.add(request.caller)

    def knows_job(self, id: str) -> bool:
        """Whether the job has no past that both the records and its current attempt may lack."""
        if not (job := self._jobs.all.get(id)):
            return False
        is_new = number_of(id) > self._inherited_jobs
        if is_new or job.record.caller in self._witnesses:
            return True
        may_lack_calls = bool(self._cluster.doubt and job.record.program)
        return not may_lack_calls and any(map(self._is_new, self._runs.of_job(id)))

    def knows_run(self, gang: GangRun | None) -> bool:
        """Whether the records have its newest checkpoint."""
        if not gang:
            return False
        return self._is_new(gang) or (gang.record.state == "finished" and self.knows_job(gang.record.job))

    def can_answer(self, request: object) -> bool:
        """Whether newer records would give the same answer, apart from the numbers of new jobs and runs."""
        if isinstance(request, BY_NAME):
            return False
        match request:
            case messages.Submit(key=str(key)):
                job = self._jobs.with_key(key)
                return bool(job and (not job.record.may_go_on or self.knows_job(job.record.id)))
            case messages.OpenRun() if self._is_resume(request):
                return self.knows_job(request.caller.job) and self.knows_run(self._run_meant(request))
            case messages.OpenRun():
                return self.knows_job(request.caller.job)
            case messages.FindCheckpoint(is_id=False):
                return self.knows_run(self._run_meant(request))
            case messages.FindCheckpoint(name=id) | messages.DeleteCheckpoint(id) | RestoreRun(id):
                gang = self._runs.all.get(id)
                return bool(gang and (gang.record.state == "finished" or self._is_new(gang)))
            case messages.GetRun(id):
                gang = self._runs.all.get(id)
                return bool(gang and (gang.record.state == "finished" or self.knows_job(gang.record.job)))
            case messages.AdmitGang():
                return self._may_restart(request)
            case AwaitBackup(job):
                return self.knows_job(job)
        return not isinstance(request, _OF_OWN_JOB) or self.knows_job(request.caller.job)

    def is_about_finished_work(self, request: object) -> bool:
        """Nothing counts as finished before it is in the backup, so a listing of that vouches for these."""
        match request:
            case messages.Submit(key=str(key)):
                return not self._jobs.with_key(key)
            case messages.OpenRun() if not self.knows_job(request.caller.job):
                return False
            case messages.OpenRun() | messages.FindCheckpoint():
                gang = self._run_meant(request)
                return not gang or gang.record.state == "finished"
        return False

    def _is_resume(self, request: messages.OpenRun) -> bool:
        return request.resume and not self._runs.of_call(request.caller.job, request.index)

    def _run_meant(self, request: messages.OpenRun | messages.FindCheckpoint) -> GangRun | None:
        if isinstance(request, messages.FindCheckpoint):
            return resuming.find(self._runs.all, request)
        return next(reversed(resuming.trained(self._runs.all, request.name)), None)

    def _may_restart(self, request: messages.AdmitGang) -> bool:
        if not (gang := self._runs.all.get(request.run)):
            return False
        recorded = gang.record.saved.step if gang.record.saved else -1
        has_seen_more = request.saved_step is not None and request.saved_step > recorded
        return self._is_new(gang) or (request.caller in self._witnesses and not has_seen_more)

    def _is_new(self, gang: GangRun) -> bool:
        """This leader has begun it, or has saved it."""
        return number_of(gang.record.id) > self._inherited_runs or self._copies.is_new(gang.record.id)
