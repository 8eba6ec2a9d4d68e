"""The parts of one term's state, which the controller's services share."""

from collections.abc import Callable, Mapping

from drumline.control.jobs.calls import CallNotes
from drumline.control.jobs.jobs import Jobs
from drumline.control.jobs.kept_logs import KeptLogs
from drumline.control.jobs.keys import Keys, digest_of
from drumline.control.jobs.series import Series
from drumline.control.jobs.timelines import TURNS, Timelines
from drumline.control.machine import schema
from drumline.control.machine.clock import Clock
from drumline.control.machine.history import EventLog
from drumline.control.machine.outbox import Outbox
from drumline.control.nodes.membership import Membership
from drumline.control.runs.archive import Archive
from drumline.control.runs.confirming import Confirming
from drumline.control.runs.copies import Copies
from drumline.control.runs.generations import Generations
from drumline.control.runs.kept_rows import KeptRows
from drumline.control.runs.old_holders import line_of_job
from drumline.control.runs.runs import Runs
from drumline.control.scheduling.allocator import Allocator

TERM_IDS_KEPT = 32


class ClusterState:
    """Builds each part from its stored records. `in_doubt` says that those may not be the newest."""

    def __init__(
        self,
        term: int,
        outbox: Outbox,
        stored: Mapping[str, bytes],
        in_doubt: bool,
        nonce: str,
        wall_clock: Callable[[], float],
    ) -> None:
        self.outbox, self.cluster = outbox, outbox.cluster
        self._store_term, self.term_id = term, nonce
        self.term = term = self._record_term()
        self.events = events = EventLog(outbox, schema.load(stored, schema.EventRecord), wall_clock)
        self.clock = clock = Clock(outbox, wall_clock() - events.last_loaded_at)
        self.membership = nodes = Membership(outbox, events, schema.load(stored, schema.NodeRecord), in_doubt)
        self.allocator = Allocator(outbox, nodes, lease_prefix=f"{term}.{nonce[:6]}")
        self.copies = copies = Copies(outbox, nodes, self.allocator.table, term)
        self.jobs = jobs = Jobs(outbox, events, clock, nodes, copies, schema.load(stored, schema.JobRecord))
        self.keys = Keys(outbox, schema.load(stored, schema.KeyRecord))
        for job in jobs.all.values():
            if job.record.state == "finished":  # Release 0.4.0 kept no key apart from its job.
                self.keys.keep(job.record)
        self.series = Series(outbox, jobs, self.keys, schema.load(stored, schema.SeriesRecord))
        self.archive = Archive(outbox, stored, wall_clock)
        self.timelines = Timelines(outbox, stored, wall_clock)
        events.on_add.append(self._on_event)
        self.logs = KeptLogs(outbox, schema.load(stored, schema.OutputRecord))
        self.generations = Generations(outbox, events, nodes, self.allocator, copies, jobs)
        runs = schema.load(stored, schema.RunRecord)
        forgotten = next(iter(schema.load(stored, schema.ForgottenRecord)), schema.ForgottenRecord("runs"))
        self.runs = Runs(outbox, events, nodes, self.generations, copies, jobs, self.archive, runs, forgotten)
        self.confirming = Confirming(outbox, events, nodes, self.generations, copies, self.archive, self.runs)
        copies.confirm = self.confirming.confirm
        self.calls = CallNotes(outbox, jobs, self.runs, schema.load(stored, schema.CallRecord))
        self.kept = KeptRows(
            outbox, events, clock, nodes, copies, jobs, schema.load(stored, schema.KeptRecord)
        )
        self.calls.on_note = nodes.note_deed
        self.calls.on_step = self.timelines.note_step
        jobs.on_attempt_over, jobs.on_forgotten = self._attempt_over, self._forget_job
        self.allocator.pools.priority_of = jobs.priority_of
        jobs.starts_after = lambda job: self.generations.old_holders.starts_after([line_of_job(job)])
        jobs.on_retry = self._prepare_retry
        jobs.check_retry = lambda job: self.runs.check_retry(job, self.calls.indices(job))

    def skip_term(self, seen: int) -> None:
        """Go on under a higher number than this one, once that is durable."""

        def rise() -> None:
            self.term = self.copies.term = term

        self.cluster.terms_skipped = max(self.cluster.terms_skipped, seen + 1 - self._store_term)
        term = self._record_term()
        self.outbox.when_durable(rise)

    def _record_term(self) -> int:
        term, cluster = self._store_term + self.cluster.terms_skipped, self.cluster
        cluster.term_ids = dict(sorted((cluster.term_ids | {term: self.term_id}).items())[-TERM_IDS_KEPT:])
        self.outbox.save(cluster)
        return term

    def _on_event(self, event: schema.EventRecord) -> None:
        if event.kind in TURNS and (job := self.jobs.all.get(event.subject)):
            self.timelines.note_event(job.record, event.kind, event.text)

    def _prepare_retry(self, job: str) -> None:
        self.runs.prepare_retry(job, self.calls.indices(job))
        self.archive.clear_running_tasks(job)

    def _attempt_over(self, job: schema.JobRecord, reason: str) -> None:
        self.allocator.pools.close_job(job.id)
        self.runs.attempt_over(job, reason)
        nodes = self.allocator.table.nodes_of.pop(job.id, set())
        if job.program:
            self.generations.old_holders.note_attempt_over(
                line_of_job(job), nodes | {*job.attempt_nodes[-1:]}
            )
        if job.state != "cancelled":
            self.archive.clear_running_tasks(job.id)
        if job.state != "running":
            if not job.may_go_on:
                self.keys.keep(job)
                self.calls.forget(job.id)
                self.series.learn(digest_of(job.series), {})
            self.archive.store_stages(job.id)
            if job.program:
                self.membership.note_deed()

    def _forget_job(self, job: schema.JobRecord) -> None:
        if not job.may_go_on or self.calls.indices(job.id):  # Else it had done nothing that is kept.
            self.keys.keep(job)
        self.calls.forget(job.id)
        self.runs.forget_job(job.id)
        self.logs.forget(job.id)
        self.timelines.forget(job.id)
