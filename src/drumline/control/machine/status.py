"""The status that the command line and the dashboard show."""

from collections.abc import Callable, Mapping
from itertools import islice
from statistics import median_high, median_low

from drumline.control.jobs.jobs import Job
from drumline.control.jobs.watches import Watches
from drumline.control.machine.effects import NotYet, RequestId
from drumline.control.machine.history import summary_of
from drumline.control.machine.schema import NodeRecord, RunRecord
from drumline.control.machine.state import ClusterState
from drumline.control.nodes.membership import NODES_NAMED
from drumline.control.runs.generations import GangRun
from drumline.control.scheduling.demand import Demand
from drumline.control.scheduling.step_model import Candidate
from drumline.errors import Error
from drumline.protocol.metric_history import MetricHistory
from drumline.protocol.status_messages import (
    ControllerStatus,
    GangState,
    GangStatus,
    GetMetrics,
    GetStatus,
    GetTimeline,
    GetTraceback,
    GetWait,
    JobStatus,
    JobTimeline,
    MemberStatus,
    NodeStatus,
    RecordMetrics,
    ReportProgress,
    Status,
)

SHORTAGES = {
    "disk": "disk space on node {node}, whose store is full",
    "store": "room in the store of node {node}, which is spilling",
}
# The slowest rank is named if its rows and work exceed the median rank's by this share of a step.
SLOWEST_MARGIN = 0.1
OLD_REPORT_S = 5.0  # A program reports four times a second.
DEAD_NODES_LISTED, JOBLESS_RUNS_LISTED, RUNS_LISTED = 1000, 200, 1000  # Apart from running jobs' runs.
RUNS_PER_TURN = 5000


class StatusBoard:
    """Builds the cluster's status from the other parts, and takes programs' progress reports."""

    def __init__(self, state: ClusterState, watches: Watches) -> None:
        self._watches, self._wall_clock = watches.all, state.events.wall_clock
        self._membership, self._allocator, self._copies = state.membership, state.allocator, state.copies
        self._jobs, self._runs, self._archive = state.jobs, state.runs, state.archive
        self._outbox, self._timelines, self.demand = state.outbox, state.timelines, Demand(state)
        self.controllers: Callable[[], list[ControllerStatus]] = list
        self.is_in_backup: Callable[[RunRecord], bool] = lambda _: False
        self._gathered: dict[RequestId, dict[str, GangStatus]] = {}  # For whole statuses, over several turns.

    def report(self, request: ReportProgress) -> None:
        job = self._jobs.current(request.caller)
        job.waiting_for, job.reported_at = request.progress.waiting_for, self._outbox.now
        is_training = any(
            gang.record.state == "open" and not gang.record.is_group
            for gang in self._runs.of_job(job.record.id)
        )
        job.standstill.note_report(request.progress, is_training)
        self._archive.note_stages(request.caller.job, request.progress.stages + request.progress.slow_calls)
        if request.progress.measured:
            self._timelines.note_session(job.record, request.progress.measured)
        for progress in request.progress.gangs:
            gang = self._runs.all.get(progress.run)
            if gang and gang.record.job == request.caller.job:
                self._archive.note_progress(progress, has_ended=gang.record.state != "open")

    def record_metrics(self, request: RecordMetrics) -> None:
        record = self._runs.checked(request.caller, request.run).record
        self._archive.note_metrics(record.id, request.change, has_ended=record.state != "open")

    def metrics(self, request: GetMetrics) -> MetricHistory:
        return self._archive.metrics(self._runs.get(request.run).record.id)

    def timeline(self, request: GetTimeline) -> JobTimeline:
        if not (job := self._jobs.all.get(request.job) or self._jobs.with_key(request.job)):
            raise Error(f"there is no job with the id or key {request.job!r}: `drumline jobs` lists them")
        record = job.record
        return JobTimeline(record.id, record.name, record.started_at or 0, self._timelines.of(record))

    def wait(self, request: GetWait) -> str | None:
        queue = self._allocator.queue
        return queue.waiting_for(ticket) if (ticket := queue.tickets.get(request.run)) else None

    def traceback(self, request: GetTraceback) -> str:
        if job := self._jobs.all.get(request.id):  # Not its last run's error, which it may have handled.
            return job.record.traceback
        return self._runs.get(request.id).record.error or ""

    def reply_status(
        self, call: RequestId, request: GetStatus, held_for: Callable[[str], str | None]
    ) -> None:
        gathered = self._gathered.pop(call, {})
        if request.is_whole:
            listed = self._listed_runs()
            left = [gang for id, gang in self._runs.all.items() if id not in listed and id not in gathered]
            gathered |= {gang.record.id: self._gang(gang, is_whole=True) for gang in left[:RUNS_PER_TURN]}
            if len(left) > RUNS_PER_TURN:
                self._gathered[call] = gathered
                raise NotYet
        self._outbox.reply(call, self.status(held_for, request, gathered))

    def forget(self, peer: int) -> None:
        self._gathered = {call: runs for call, runs in self._gathered.items() if call.peer != peer}

    def _listed_runs(self) -> set[str]:
        newest = [gang.record for gang in islice(reversed(self._runs.all.values()), RUNS_LISTED)]
        jobless = [each.id for each in newest if each.job not in self._jobs.all]
        running = (gang.record.id for job in self._jobs.running for gang in self._runs.of_job(job))
        return {*running, *(each.id for each in newest)} - set(jobless[JOBLESS_RUNS_LISTED:])

    def status(
        self,
        held_for: Callable[[str], str | None] | None,
        request: GetStatus | None = None,
        old_runs: Mapping[str, GangStatus] = {},
    ) -> Status:
        """`held_for` says for what the controller is holding back a job."""
        is_whole, only_jobs = (request.is_whole, request.only_jobs) if request else (False, False)
        lacking = self._shortages()
        whole = ((info, info.slots) for info in self._membership.infos())
        measured = {node.id: node for node in self._membership.candidates(whole, 1)}
        known = [record for record in self._membership.records.values() if record.state != "removed"]
        dead = sorted((each for each in known if each.state != "alive"), key=lambda each: each.last_told or 0)
        old_nodes = set() if is_whole else {record.id for record in dead[:-DEAD_NODES_LISTED]}
        listed, runs = (set(), {}) if only_jobs else (self._listed_runs(), self._runs.all)
        gangs = [
            self._gang(gang, is_whole) if id in listed else old_runs[id]
            for id, gang in runs.items()
            if id in listed or id in old_runs
        ]
        known = [record for record in known if record.id not in old_nodes]
        wanted = self.demand.slots_wanted()
        spare = set() if only_jobs else self.demand.spare_nodes(wanted)
        return Status(
            self.controllers(),
            [self._node(record, measured.get(record.id), record.id in spare) for record in known],
            [
                self._job(job, (held_for and held_for(id)) or lacking.get(id))
                for id, job in self._jobs.all.items()
            ],
            gangs,
            slots_wanted=wanted,
            unlisted_nodes=len(old_nodes),
            unlisted_gangs=len(self._runs.all) - len(gangs),
        )

    def waiting_for(self, job: Job, held_for: Callable[[str], str | None]) -> str | None:
        return held_for(job.record.id) or self._shortages().get(job.record.id) or self._waiting_for(job)

    def _shortages(self) -> dict[str, str]:
        return {
            job: SHORTAGES[shortage].format(node=id)
            for id, member in self._membership.live.items()
            for job, shortage in member.shortages.items()
        }

    def _node(self, record: NodeRecord, measured: Candidate | None, is_spare: bool) -> NodeStatus:
        info, member = record.info, self._membership.live.get(record.id)
        machine = self._allocator.table.machines.get(record.id)
        # While revoked leases run out their grace, a slot has two holders.
        used = min(info.slots, sum(held.occupied for held in machine.leases.values())) if machine else 0
        return NodeStatus(
            id=record.id,
            state="alive" if member else "dead",
            draining=bool(member and record.drain),
            trouble=self._shunning(record.id) or self._membership.trouble(record.id),
            spare=is_spare,
            pid=record.pid,
            dir=record.dir,
            address=info.address,
            zone=info.zone or None,
            slots=info.slots,
            slots_used=used,
            store_capacity=info.store_capacity,
            store_bytes=member.store_bytes if member else 0,
            spilled_bytes=member.spilled_bytes if member else 0,
            spare_memory_bytes=member.spare_memory_bytes if member else None,
            free_disk_bytes=member.free_disk_bytes if member else None,
            worker_memory_bytes=member.worker_memory_bytes if member else None,
            processor=measured.processor if measured else None,
            slowness=measured.slowness if measured else None,
            round_trip_s=median_high(map(measured.round_trip_s, measured.round_trips)) if measured else None,
        )

    def _shunning(self, node: str) -> str | None:
        member = self._membership.live.get(node)
        for caller, cause in member.health.shunned_by.items() if member else ():
            job = self._jobs.all.get(caller.job)
            if job and job.record.state == "running" and job.record.attempt == caller.attempt:
                return f"job {caller.job} shuns it: {cause}"
        return None

    def _job(self, job: Job, obstacle: str | None) -> JobStatus:
        record, watch = job.record, self._watches.get(job.record.id)
        due_at = watch.record.due_at if watch else None
        projected_at = watch.projected_at if watch and record.state == "running" else None
        return JobStatus(
            id=record.id,
            name=record.name,
            state=record.state,
            node=record.node,
            attempt=record.attempt,
            attempt_nodes=list(record.attempt_nodes),
            exit_code=record.exit_code,
            waiting_for=(obstacle or self._waiting_for(job)) if record.state == "running" else None,
            stages=self._archive.stages(record.id),
            error=record.error,
            started_at=record.started_at,
            ended_at=record.last_heard_at or record.ended_at,
            retried_at=record.retried_at,
            key=record.user_key,
            series=record.series or None,
            priority=record.priority,
            timed_out=record.timed_out,
            lacks_program=self._jobs.lacks_program(record),
            first_attempt=record.first_attempt,
            restarts=sum(each not in record.clean_ends for each in range(len(record.attempt_nodes) - 1)),
            is_submitted=record.program is not None,
            unsent_notices=len(watch.record.unsent) if watch else 0,
            silent_s=self._silence_s(job) or None,
            due_at=due_at,
            projected_at=projected_at,
            is_late=bool(due_at and max(projected_at or 0, record.ended_at or self._wall_clock()) > due_at),
        )

    def _waiting_for(self, job: Job) -> str | None:
        record = job.record
        if ahead := self._jobs.open_in_series(record.series, before=record):
            return f"job {ahead[-1].id}, which comes before it in the series {record.series}"
        if silent := (splits := self._membership.splits).may_be_at_work:
            return (
                f"silent nodes to end their work ({', '.join(sorted(silent)[:NODES_NAMED])}), "
                f"for up to {splits.longest_wait_s:g} s: so many are silent that the network may be split"
            )
        if record.program and not record.node and self._outbox.now < self._jobs.starts_after(record):
            return "the processes of an earlier attempt to end"
        if record.program and not record.node:
            return "a machine that holds its program"
        if silence_s := self._silence_s(job):
            return f"its program, which has not reported for {silence_s:.0f} s"
        for gang in self._runs.of_job(record.id):
            if wait := self.wait(GetWait(gang.record.id)):
                return wait
        wait = self._allocator.pools.waiting_for(record.id) or job.waiting_for
        return ", and for ".join(filter(None, [wait, job.standstill.cause(self._outbox.now)])) or None

    def _silence_s(self, job: Job) -> float:
        """0 while its reports are current, or it has no program that would send any."""
        is_expected = job.driver is not None or (job.record.state == "running" and not job.record.program)
        if not is_expected or job.reported_at is None:
            return 0
        return age_s if (age_s := self._outbox.now - job.reported_at) > OLD_REPORT_S else 0

    def _end_of(self, run: RunRecord) -> float | None:
        """The record has the latest time at which it may have run, which a resume goes by."""
        last_heard_at = job.record.last_heard_at if (job := self._jobs.all.get(run.job)) else None
        if run.ended_at and last_heard_at:
            return max(min(run.ended_at, last_heard_at), run.started_at or 0)
        return run.ended_at

    def _gang(self, gang: GangRun, is_whole: bool) -> GangStatus:
        record, queue = gang.record, self._allocator.queue
        generation, ticket = max(record.current, 0), queue.tickets.get(record.id)
        progress = self._archive.progress(record.id)
        is_fresh = progress.generation == generation
        reported = {member.rank: member for member in progress.members if is_fresh}
        members = [
            reported.get(rank, MemberStatus(rank, held.lease.node))
            for rank, held in sorted(gang.members.items())
        ]
        state: GangState
        if record.state != "open":
            state, members = "cancelled" if record.cancelled else record.state, list(reported.values())
        else:
            state = "running" if record.live else "reserving" if ticket and ticket.machines else "queued"
        artifact = record.saved and (self._copies.recorded(record.id) or self._copies.recorded(gang.resumed))
        # What stands when a job ends is its result, which is shown with the holders that it has.
        is_saving = record.is_unconfirmed if record.job in self._jobs.running else record.may_be_withdrawn
        saving = artifact if is_saving and artifact != record.confirmed else None
        if saving or (artifact and artifact.generation in record.withdrawn):
            artifact = record.confirmed if record.is_unconfirmed else record.saved
        holders = self._copies.nodes_of(artifact) if artifact else []
        if saving and artifact and artifact.owner == record.id:
            holders = self._copies.earlier_holders(record.id)
        if record.may_be_withdrawn and state == "finished":  # Its members have given their slots back.
            state, members = "running", []
        is_moving = state == "running" and is_fresh and not progress.stall
        silent_s = self._silence_s(self._jobs.all[record.job]) if record.state == "open" else 0
        is_moving = is_moving and not silent_s
        return GangStatus(
            run=record.id,
            job=record.job,
            name=record.name,
            state=state,
            generation=generation,
            epoch=progress.epoch,
            step=max(progress.step if is_fresh else 0, artifact.step if artifact else 0),
            saved_step=artifact.step if artifact else None,
            saved_on=holders,
            saving_step=saving.step if saving else None,
            is_from_backup=self.is_in_backup(record),
            is_deleted=record.deleted,
            ranked_at=record.ranked_at,
            is_group=record.is_group,
            params=record.params if is_whole else {},
            slots_needed=ticket.slots if ticket else record.size * record.slots_per_worker,
            slots_held=queue.reserved_slots(ticket) if ticket else gang.slots,
            members=members,
            metrics=progress.metrics,
            move=progress.move,
            epochs=progress.epochs,
            started_at=record.started_at,
            ended_at=self._end_of(record),
            error=record.error and summary_of(record.error),
            stall=progress.stall if state == "running" and is_fresh else None,
            rows_per_s=progress.rows_per_s if is_moving else None,
            left_s=progress.left_s if is_moving else None,
            idle_s=progress.idle_s if is_moving else None,
            recent=progress.recent if is_moving else None,
            silent_s=silent_s or None,
            overall=progress.overall,
            nodes=progress.nodes,
            slow_steps=progress.slow_steps,
            slowest_rank=None if progress.stall or progress.idle_s else slowest_rank(members),
        )


def slowest_rank(members: list[MemberStatus]) -> int | None:
    times = {member.rank: member.recent for member in members if member.recent}
    if not times:
        return None
    rank = max(times, key=lambda each: times[each].own_s)
    lead_s = times[rank].own_s - median_low(each.own_s for each in times.values())
    return rank if lead_s > SLOWEST_MARGIN * times[rank].total_s else None
