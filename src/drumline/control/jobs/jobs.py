"""Jobs, the attempts of submitted drivers, and the programs that are attached to them."""

import itertools
import os
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Literal

from msgspec.structs import replace

from drumline.control.jobs.standstill import Standstill
from drumline.control.machine.blame import Blame
from drumline.control.machine.clock import Clock
from drumline.control.machine.effects import RequestId
from drumline.control.machine.history import EventLog
from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import JobRecord, NodeRecord
from drumline.control.nodes.membership import MemberNode, Membership
from drumline.control.runs.copies import Copies
from drumline.errors import ClusterUnavailableError, Error
from drumline.protocol.call_messages import SeriesStuckError
from drumline.protocol.control_messages import (
    NODE_RETURN_S,
    Attach,
    DriverEnded,
    JobEnded,
    OpenJob,
    Submit,
    TooFewHoldersError,
)
from drumline.protocol.insight_messages import NoteStacks
from drumline.protocol.leader_link import LEADER_TIMEOUT_S
from drumline.protocol.node_messages import DriverOrder
from drumline.protocol.types import (
    LAST_END_VARIABLE,
    NONCE_VARIABLE,
    RELEASE,
    RELEASE_VARIABLE,
    Caller,
    Program,
)
from drumline.rpc.frames import FencedError, Request

ENDED_JOBS_KEPT = 200  # And as many again that have keys.
MAX_FRUITLESS_ATTEMPTS = 10
BUILDS_TRIED = 3
ATTACH_WAIT_S = 10.0
SUBMIT_WAIT_S = 300.0
MAX_UNSUBMITTED = 1000
LONGEST_START_PAUSE_S = 10.0
_LACKS_CALLS = "the controller's records are old, and may lack some of its calls"

EndState = Literal["finished", "failed", "cancelled", "ended"]


@dataclass(eq=False, slots=True)
class Job:
    record: JobRecord
    waiting_since: float  # For its driver to attach, or for a machine to run it on.
    pauses_until: float = 0.0  # After a start that failed.
    last_failed_start: int | None = None  # The attempt.
    failing_since: float = 0.0
    failed_builds: int = 0  # Of its libraries, since its program last ran.
    without_folder: set[str] = field(default_factory=set)  # Nodes that lack its steps' working folder.
    driver: int | None = None
    has_hung_up: bool = False  # On this leader.
    may_have_rows: bool = True  # Unless this leader has seen its attempt begin, or its session close.
    peers: dict[int, None] = field(default_factory=dict)
    waiting_for: str | None = None  # As its driver says.
    reported_at: float | None = None
    kept_out: set[str] = field(default_factory=set)  # Nodes with other versions, which keep asking.
    stacks: dict[str, str] = field(default_factory=dict)  # By process, from just before its timeout.
    stacks_asked_at: float = 0.0
    has_old_deadline: bool = False  # An earlier leader set it.
    standstill: Standstill = field(default_factory=Standstill)


def _last_homes(record: JobRecord) -> list[str]:
    """The nodes on which its program and its steps have ended cleanly, latest first."""
    return [node for at in reversed(record.clean_ends) for node in record.attempt_nodes[at : at + 1]]


class Jobs:
    """Owns the jobs' records. A job has one current attempt, and requests of earlier ones are refused."""

    def __init__(
        self,
        outbox: Outbox,
        events: EventLog,
        clock: Clock,
        membership: Membership,
        copies: Copies,
        records: list[JobRecord],
    ) -> None:
        self._outbox, self._events, self._membership, self._copies = outbox, events, membership, copies
        self._cluster, self._clock = outbox.cluster, clock
        self.on_attempt_over: Callable[[JobRecord, str], None] = lambda record, reason: None
        self.check_retry: Callable[[str], None] = lambda job: None
        self.on_retry: Callable[[str], None] = lambda job: None
        self.join_series: Callable[[JobRecord], None] = lambda job: None
        self.on_accept: Callable[[JobRecord, Submit], None] = lambda record, request: None
        self.on_forgotten: Callable[[JobRecord], None] = lambda job: None
        self.may_start: Callable[[str], bool] = lambda job: True
        self.starts_after: Callable[[JobRecord], float] = lambda job: (
            0
        )  # By then the old processes have ended.
        self.describe_standing: Callable[[Job], str] = lambda job: ""
        self.all = {record.id: Job(record, outbox.now, has_old_deadline=True) for record in records}
        self.running = {id: job for id, job in self.all.items() if job.record.state == "running"}
        ended = (record for record in records if record.id not in self.running)
        self._ended = [record.id for record in sorted(ended, key=lambda record: record.ended_at or 0)]
        self._by_key = {job.record.key: job for job in self.all.values()}
        copies.runner_of = lambda key: self._by_key[key].record.node if key in self._by_key else None
        self._by_peer: dict[int, Job] = {}
        self._unsubmitted: dict[str, float] = {}  # When each such program was first reported.
        # Nodes are told only these, which change once the records behind them are durable.
        self.attempts = {id: job.record.attempt for id, job in self.running.items()}
        self._drivers: dict[str, tuple[str, Caller, Program]] = {}
        self.attempts_changed = False
        self.outdated: dict[str, None] = {}
        for id, job in self.running.items():
            if program := job.record.program:
                copies.keep(program.artifact)
                if job.record.node:
                    self._drivers[id] = job.record.node, job.record.caller, program

    def current(self, caller: Caller) -> Job:
        """The one place where a request's attempt is checked."""
        if not (job := self.all.get(caller.job)):
            raise FencedError(f"this cluster has no job {caller.job}")
        if job.record.state != "running":
            raise FencedError(_describe_end(job.record))
        if job.record.attempt != caller.attempt:
            raise FencedError(f"job {caller.job} has been started again, as attempt {job.record.attempt}")
        return job

    def confirm(self, caller: Caller) -> None:
        self.current(caller)
        self._outbox.confirm_term()

    def with_key(self, key: str) -> Job | None:
        return next((job for job in self.all.values() if job.record.user_key == key), None)

    def open_in_series(self, series: str, before: JobRecord | None = None) -> list[JobRecord]:
        """The jobs that a later one of that series must not go past, oldest first."""
        found = [e.record for e in self.all.values() if e.record.series == series] if series else []
        ahead = (each for each in found if each.has_open_key and not (before and each.place >= before.place))
        return sorted(ahead, key=lambda each: each.place)

    def abandon(self, record: JobRecord) -> None:
        if job := self.running.get(record.id):
            self.end(job, "failed", "another cluster has closed its key")
        record.is_abandoned = True
        self._outbox.save(record)
        self.on_attempt_over(record, "it was abandoned")
        self._events.add("job abandoned", record.id, f"the series {record.series} goes on without it")

    def priority_of(self, job: str) -> int:
        return self.all[job].record.priority if job in self.all else 0

    def is_current(self, caller: Caller) -> bool:
        return caller.job in self.running and self.running[caller.job].record.attempt == caller.attempt

    def is_attached(self, job: str) -> bool:
        return job in self.running and self.running[job].driver is not None

    def lacks_program(self, record: JobRecord) -> bool:
        return bool(
            record.state == "running" and record.program and not self._copies.holders(record.program.artifact)
        )

    def is_abandoned(self, program_key: str, noted: bool) -> bool:
        """Whether a stored program is of no use. One that is not noted may be about to be submitted."""
        if job := self._by_key.get(program_key):
            return job.record.state != "running"
        if len(self._unsubmitted) > MAX_UNSUBMITTED:
            self._unsubmitted.clear()
        since = self._unsubmitted.setdefault(program_key, self._outbox.now)
        return noted or self._outbox.now - since > SUBMIT_WAIT_S

    def open(self, call: RequestId, request: OpenJob) -> None:
        if request.key not in self._by_key:
            if mismatch := self._mismatch(request.versions):
                raise ClusterUnavailableError(mismatch)
            record = JobRecord(self.new_id(), request.key, request.name, None, versions=request.versions)
            self._begin(record, "job started")
        self._outbox.reply(call, self._by_key[request.key].record.caller)

    def submit(self, call: RequestId, request: Submit) -> None:
        record = (self._by_key.get(request.program.artifact.owner) or self._accept(request)).record
        owner = record.key
        self.on_accept(record, request)
        self._outbox.confirm_term()
        self._outbox.when_durable(lambda: self._copies.reply_when_saved(owner, call, record.id))
        self._outbox.when_durable(self.place_drivers)

    def turn_away(self, request: Submit, error: SeriesStuckError) -> None:
        """A new key keeps its place. Its job ends at once, as if it had been waiting."""
        self.on_accept((job := self._accept(request)).record, request)
        self._fail_behind(job, error)

    def adopt(self, record: JobRecord) -> None:
        """Take in an ended job from the backup, in place of any ended one with its id."""
        if old := self.all.get(record.id):
            self._ended.remove(record.id)
            del self._by_key[old.record.key]
        self.all[record.id] = self._by_key[record.key] = Job(record, self._outbox.now)
        self._ended.append(record.id)
        if record.series:
            self.join_series(record)
        self._outbox.save(record)
        self._events.add("job adopted", record.id, f"{record.name}, from the backup")

    def attach(self, call: RequestId, request: Attach) -> None:
        job = self.current(request.caller)
        if request.is_driver and job.record.program:
            if mismatch := self._mismatch(request.versions):
                self.end(job, "failed", mismatch)
                raise ClusterUnavailableError(mismatch)
            job.record.versions = request.versions
            self._outbox.save(job.record)
        job.peers[call.peer] = None
        self._by_peer[call.peer] = job
        if request.is_driver:
            job.driver, job.may_have_rows, job.failed_builds = call.peer, True, 0
            self._outbox.confirm_term()
        self._outbox.reply(call, self._membership.infos())

    def check_newcomer(self, node: str, versions: dict[str, str]) -> None:
        """Keep out a node that would unpickle, hash or compute differently from a running job's others."""
        for job in self.running.values():
            record = job.record
            if not (listed := _differences(versions, record.versions, names=record.versions)):
                continue
            # A submitted job takes its versions from its node, and so outlasts an upgrade of them all.
            if record.program and all(_differences(record.versions, n.versions) for n in self._alive()):
                continue
            problem = f"node {node}'s versions differ from those of running job {record.id}: {listed}"
            if node not in job.kept_out:
                job.kept_out.add(node)
                self._events.add("node refused", node, problem)
            raise ClusterUnavailableError(problem)

    def detach(self, peer: int) -> None:
        if not (job := self._by_peer.pop(peer, None)):
            return
        job.peers.pop(peer, None)
        if job.driver == peer:
            job.driver, job.waiting_since, job.has_hung_up = None, self._outbox.now, True  # It may return.
            job.may_have_rows = False  # Once it has had time for that.

    def detach_driver(self, job: Job) -> None:
        """A program that ends its own job needs no notice of that."""
        if job.driver is not None:
            del job.peers[job.driver], self._by_peer[job.driver]
            job.driver = None

    def tell_all(self, notice: Request[Any]) -> None:
        for peer in self._by_peer:
            self._outbox.notify(peer, notice)

    def note_checkpoint(self, job: Job) -> None:
        job.standstill.end()
        if job.record.fruitless_attempts:
            job.record.fruitless_attempts = 0
            self._outbox.save(job.record)

    def note_stacks(self, note: NoteStacks) -> None:
        if self.is_current(note.caller):
            self.running[note.caller.job].stacks[note.title] = note.stacks

    def driver_ended(self, request: DriverEnded) -> None:
        if not self.is_current(request.caller):
            return
        job = self.running[request.caller.job]
        if request.problem and request.lacks_libraries:
            self._lacks_libraries(job, request.problem)
        elif request.problem:
            self._failed_to_start(job, request.problem)
        elif request.exit_code == 0 and job.record.exit_means == "sequel":
            job.record.clean_ends.append(job.record.attempt)
            job.record.fruitless_attempts = 0
            self._next_attempt(job, "one of its steps has ended")
            self._outbox.when_durable(self.place_drivers)
        elif request.exit_code == 0 and job.record.exit_means == "move":
            self._lacks_folder(job)
        elif request.exit_code is None:
            self.start_again(job, "its program was killed or stopped")
        elif request.exit_code == 0 and job.record.clean_ends and not job.record.exit_means:
            job.record.exit_code = 1  # The last process of a job with steps says that it is the last.
            self.end(job, "failed", "a process exited with code 0 before the job's steps had finished")
        else:
            job.record.exit_code = request.exit_code
            has_failed = request.exit_code and job.record.exit_means != "stop"
            state: EndState = "failed" if has_failed else "finished"
            self.end(job, state, f"its program exited with code {request.exit_code}")

    def _lacks_libraries(self, job: Job, problem: str) -> None:
        """The list is the likely cause, so the node is not held against other jobs."""
        job.failed_builds += 1
        if job.failed_builds >= min(BUILDS_TRIED, len(self._membership.live)):
            return self.end(job, "failed", problem)
        self.start_again(job, problem, is_charged=False)

    def _lacks_folder(self, job: Job) -> None:
        record = job.record
        job.without_folder.add(record.node or "")
        if job.without_folder >= self._membership.live.keys() or record.node in _last_homes(record)[:1]:
            record.exit_code = 1
            return self.end(job, "failed", "no node has the working folder of its step")
        self.start_again(job, f"node {record.node} lacks its working folder", is_loss=False)

    def _failed_to_start(self, job: Job, problem: str) -> None:
        """The program never ran, so no restart is spent. It waits as it would for a node."""
        now = self._outbox.now
        self._membership.note_trouble(job.record.node or "", problem)
        if job.last_failed_start != job.record.attempt - 1:
            job.failing_since = now
        job.last_failed_start = job.record.attempt
        if now - job.failing_since > NODE_RETURN_S:
            return self.end(job, "failed", f"{problem}, and no other could within {NODE_RETURN_S:g} s")
        job.pauses_until = now + min((now - job.failing_since) / 2, LONGEST_START_PAUSE_S)
        self.start_again(job, problem, is_charged=False)

    def node_died(self, node: str) -> None:
        for job in self.running.values():
            job.standstill.note_loss(self._outbox.now)
        for job in [job for job in self.running.values() if job.record.node == node]:
            self.start_again(job, f"its node {node} died")

    def orders_for(self, node: str) -> list[DriverOrder]:
        return [
            DriverOrder(caller, program, self._copies.holders(program.artifact))
            for where, caller, program in self._drivers.values()
            if where == node
        ]

    def place_drivers(self) -> None:
        for job in list(self.running.values()):
            record = job.record
            if not record.program or record.node or self._outbox.now < job.pauses_until:
                continue
            if not self.may_start(record.id) or self._membership.splits.may_be_at_work:
                continue
            if ahead := self.open_in_series(record.series, before=record):
                self._wait_behind(job, ahead)
            elif record.may_lack_calls:
                self.fail_for_lost_calls(record.id)
            elif self._outbox.now < self.starts_after(record) or self._is_overdue(record):
                continue
            elif self._copies.holders(record.program.artifact):
                with Blame(record.id):
                    self._place(record)
            elif self._outbox.now - job.waiting_since > NODE_RETURN_S:
                self.end(job, "failed", "no machine that holds its program has returned")

    def _wait_behind(self, job: Job, ahead: list[JobRecord]) -> None:
        job.waiting_since = self._outbox.now
        if stuck := [each.user_key or "" for each in ahead if each.may_go_on]:
            self._fail_behind(job, SeriesStuckError.behind(job.record.series, stuck))

    def _fail_behind(self, job: Job, error: SeriesStuckError) -> None:
        job.record.exit_code = os.EX_TEMPFAIL
        self.end(job, "failed", str(error))

    def doubt_calls(self) -> None:
        """Nothing says whose calls the records lack, so no unfinished job may start again from them."""
        for record in (job.record for job in self.all.values()):
            if record.program and record.state != "finished":
                record.may_lack_calls = True
                self._outbox.save(record)

    def fail_for_lost_calls(self, id: str) -> None:
        if job := self.all.get(id):
            job.record.may_lack_calls = True
            self._outbox.save(job.record)
            self.end(job, "failed", f"it cannot start again, since {_LACKS_CALLS}")

    def shift_deadlines(self, seconds: float, inherited_s: float) -> None:
        for job in self.running.values():
            if job.record.deadline is not None:
                job.record.deadline += inherited_s if job.has_old_deadline else seconds
                self._outbox.save(job.record)

    def _is_overdue(self, record: JobRecord) -> bool:
        return record.deadline is not None and self._events.wall_clock() >= record.deadline

    def end_overdue(
        self, since: float, silent_since: float | None, has_actors: Callable[[str], bool]
    ) -> None:
        """End those past their timeouts, and those whose programs went unseen or never attached."""
        for job in list(self.running.values()):
            waited_s = self._outbox.now - max(since, job.waiting_since)
            is_unseen = not job.has_hung_up  # Then it may only be busy. Actors end with their program.
            limit_s = LEADER_TIMEOUT_S if is_unseen and has_actors(job.record.id) else ATTACH_WAIT_S
            if not job.record.program and job.driver is None and waited_s > limit_s:
                how = "did not report to the controller" if is_unseen else "ended or lost its connection"
                if is_unseen and silent_since and (job.record.started_at or 0) <= silent_since:
                    job.record.last_heard_at = silent_since
                elif not is_unseen:
                    gone_s = self._outbox.now - job.waiting_since
                    job.record.last_heard_at = self._events.wall_clock() - gone_s
                self.end(job, "failed", f"its program {how}")
            elif self._is_overdue(job.record) and (self._clock.is_trusted or not job.has_old_deadline):
                job.record.timed_out = True
                self.end(job, "cancelled", "its timeout passed")

    def end(self, job: Job, state: EndState, reason: str) -> None:
        record = job.record
        if record.state != "running":
            return
        if state == "cancelled":
            record.traceback = record.traceback or self.describe_standing(job)
        record.state, record.error = state, None if state == "finished" else reason
        if record.program:
            libraries = record.program.libraries if record.may_go_on else None
            record.program = replace(record.program, variables={}, libraries=libraries)
        record.ended_at = self._events.wall_clock()
        del self.running[record.id]
        self._close_attempt(job, _describe_end(record))
        self._events.add(f"job {state}", record.id, reason)
        if record.program:
            self._outbox.when_durable(partial(self._copies.drop, record.key))
        self._ended.append(record.id)
        alike = [id for id in self._ended if bool(self.all[id].record.user_key) == bool(record.user_key)]
        for id in alike[:-ENDED_JOBS_KEPT]:
            if self.all[id].record.series and self.all[id].record.has_open_key:
                continue
            self._ended.remove(id)
            old = self.all.pop(id).record
            del self._by_key[old.key]
            self.on_forgotten(old)
            self._outbox.delete(JobRecord, old.id)

    def _alive(self) -> Iterator[NodeRecord]:
        """Includes nodes that have yet to report to this leader: they return without a check of versions."""
        return (node for node in self._membership.records.values() if node.state == "alive")

    def _mismatch(self, versions: dict[str, str]) -> str | None:
        for node in self._alive():
            if listed := _differences(versions, node.versions):
                return f"this program's versions differ from node {node.id}'s: {listed}"
        return None

    def check(self, request: Submit) -> None:
        """Raises `Error` if it is not for its key's job, or that cannot be retried."""
        program, key = request.program, request.key
        if (job := self.with_key(key) if key else None) and (old := job.record.program):
            if (old.script, old.arguments, old.series) != (program.script, program.arguments, program.series):
                raise Error(
                    f"the key {key!r} belongs to job {job.record.id}, which has another program, series or "
                    "arguments. Give other work another key"
                )
            if job.record.may_go_on and program.artifact.owner not in self._by_key:
                self.check_retry(job.record.id)

    def check_holders(self, request: Submit) -> None:
        job = self.with_key(request.key) if request.key else None
        if request.program.artifact.owner in self._by_key or (job and not job.record.may_go_on):
            return
        self._membership.note_full(request.full)
        if not self._copies.are_enough(request.holders, for_program=True):
            raise TooFewHoldersError("the program could not be stored on two live machines")

    def _accept(self, request: Submit) -> Job:
        program, key = request.program, request.key
        deadline = None if request.timeout_s is None else self._events.wall_clock() + request.timeout_s
        if job := self.with_key(key) if key else None:
            if job.record.state == "running" and deadline is not None:
                job.record.deadline, job.has_old_deadline = deadline, False
                self._outbox.save(job.record)
            if not job.record.may_go_on:
                return job
        if job:
            self.on_retry(job.record.id)
            self._ended.remove(job.record.id)
            del self._by_key[job.record.key]
            last_end = {LAST_END_VARIABLE: str(job.record.ended_at or 0)}
            program = replace(program, variables=program.variables | last_end)
        nonce = job.record.nonce if job else program.artifact.owner  # `submit` drew that at random.
        release = job.record.release if job else RELEASE
        given = {NONCE_VARIABLE: nonce} | ({RELEASE_VARIABLE: str(release)} if release else {})
        program = replace(program, variables=program.variables | given)
        record = JobRecord(
            job.record.id if job else self.new_id(), program.artifact.owner, program.script, program
        )
        record.user_key, record.priority, record.deadline = key, request.priority, deadline
        record.nonce, record.release, record.epoch = nonce, release, self._cluster.epoch
        if job:
            record.started_at, record.retried_at = job.record.started_at, self._events.wall_clock()
            record.follows, record.due_at = job.record.follows, job.record.due_at
            record.clean_ends = job.record.clean_ends
        # A retry is the job's next attempt, so it finds what the earlier ones have done.
        record.attempt_nodes = job.record.attempt_nodes if job else []
        record.attempt = record.first_attempt = len(record.attempt_nodes)
        self._outbox.when_durable(lambda: self._copies.keep(program.artifact, request.holders))
        return self._begin(record, "job retried" if job else "job started")

    def check_calls(self, record: JobRecord) -> None:
        """Once the backup has had its say."""
        if record.may_lack_calls:
            raise Error(
                f"job {record.id} cannot go on, since {_LACKS_CALLS}, and no backup has them. Take "
                "out what must not be done again, and give it another key"
            )

    def new_id(self) -> str:
        self._cluster.jobs += 1
        self._outbox.save(self._cluster)
        return f"j{self._cluster.jobs}"

    def _begin(self, record: JobRecord, event: str) -> Job:
        record.started_at = record.started_at or self._events.wall_clock()
        if record.series:
            self.join_series(record)
        job = Job(record, self._outbox.now, may_have_rows=False)
        self.all[record.id] = self.running[record.id] = self._by_key[record.key] = job
        self._save(record)
        self._events.add(event, record.id, record.name)
        return job

    def _place(self, record: JobRecord) -> None:
        taken = {job.record.node for job in self.running.values()}

        def sound() -> Iterator[MemberNode]:
            return (each for each in self._membership.rotate() if not self._membership.trouble(each.info.id))

        has_stable = any(member.info.is_stable for member in self._membership.live.values())
        lacking = job.without_folder if (job := self.running.get(record.id)) else set()
        homes = _last_homes(record) if lacking else []
        choices = itertools.chain(
            (each for each in sound() if each.info.id in homes) if homes else (),
            (each for each in sound() if each.info.is_stable and each.info.id not in taken)
            if has_stable
            else (),
            (each for each in sound() if each.info.is_stable) if has_stable else (),
            (each for each in sound() if each.info.id not in taken),
            sound(),
            self._membership.rotate(),
        )
        if not (node := next((each for each in choices if each.info.id not in lacking), None)):
            return  # All are draining.
        info = node.info
        record.attempt_nodes.append(info.id)
        record.incarnation = info.incarnation
        self._save(record)
        kind = "step started" if record.attempt - 1 in record.clean_ends else "driver started"
        self._events.add(kind, record.id, f"attempt {record.attempt}, on {info.id}")

    def start_again(self, job: Job, reason: str, is_loss: bool = True, is_charged: bool = True) -> None:
        record, is_charged = job.record, is_loss and is_charged
        if is_charged and record.fruitless_attempts >= MAX_FRUITLESS_ATTEMPTS:
            reason += f", after {MAX_FRUITLESS_ATTEMPTS} restarts with no progress"
            return self.end(job, "failed", reason)
        record.fruitless_attempts += is_charged
        self._next_attempt(job, f"job {record.id} is being started again: {reason}")
        self._events.add("driver lost" if is_loss else "driver moved", record.id, reason)

    def _next_attempt(self, job: Job, reason: str) -> None:
        record = job.record
        record.attempt, record.traceback = record.attempt + 1, ""
        record.is_pinned, record.exit_means = False, None
        record.incarnation, job.waiting_since, job.may_have_rows = None, self._outbox.now, False
        self._close_attempt(job, reason)

    def _close_attempt(self, job: Job, reason: str) -> None:
        self._save(job.record)
        for peer in job.peers:
            del self._by_peer[peer]
            self._outbox.notify(peer, JobEnded(reason))
        job.peers, job.driver, job.stacks = {}, None, {}
        self.on_attempt_over(job.record, reason)

    def _save(self, record: JobRecord) -> None:
        self._outbox.save(record)
        id, caller, program = record.id, record.caller, record.program
        running, node = record.state == "running", record.node

        def publish() -> None:
            if self.attempts.pop(id, None) != caller.attempt or not running:
                self.attempts_changed = True
            self._drivers.pop(id, None)
            if running:
                self.attempts[id] = caller.attempt
                if program and node:
                    self._drivers[id] = node, caller, program
                    self.outdated[node] = None
                    self._copies.note_runner(program.artifact.owner)

        self._outbox.when_durable(publish)


def _differences(here: dict[str, str], there: dict[str, str], names: Iterable[str] | None = None) -> str:
    return "; ".join(
        f"{name} is {here.get(name, 'missing')} here and {there.get(name, 'missing')} there"
        for name in (here if names is None else names)
        if here.get(name) != there.get(name)
    )


def _describe_end(record: JobRecord) -> str:
    verb = "was cancelled" if record.state == "cancelled" else f"has {record.state}"
    return f"job {record.id} {verb}" + (f": {record.error}" if record.state == "failed" else "")
