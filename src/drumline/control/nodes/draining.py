"""Moves work off draining nodes, and knows what remains on each. See journal/draining.md."""

from collections.abc import Iterator
from dataclasses import dataclass

from drumline.control.jobs.jobs import ATTACH_WAIT_S, Job
from drumline.control.machine.effects import RequestId
from drumline.control.machine.state import ClusterState
from drumline.control.nodes.membership import COPIES_REQUIRED
from drumline.control.runs.generations import GangRun
from drumline.control.scheduling.slots import Machine
from drumline.errors import Error
from drumline.protocol.control_messages import YIELD_REPEAT_S, YieldWanted
from drumline.protocol.drain_messages import Drain, EndProgram, Remainder, Vacate, Vacating
from drumline.protocol.kept_messages import is_kept
from drumline.protocol.leader_link import PING_TIMEOUT_S
from drumline.protocol.types import Artifact

STOPPING_PATIENCE_S = 10.0  # For rows to move and members to be replaced. Then a checkpoint matters more.


@dataclass(slots=True)
class _Progress:
    since: float
    busy_at: float
    busy_round: int  # Programs' reports up to this one may lack rows that were made on the node.
    remainders: list[Remainder] | None = None


class Draining:
    """Only the nodes' records are durable. The rest is repeated, so a new leader need not know of it."""

    def __init__(self, state: ClusterState) -> None:
        self._outbox, self._events, self._membership = state.outbox, state.events, state.membership
        self._jobs, self._runs, self._copies = state.jobs, state.runs, state.copies
        self._allocator, self._generations = state.allocator, state.generations
        self._machines = state.allocator.table.machines
        self._progress: dict[str, _Progress] = {}
        self._reports: dict[int, Vacating | None] = {}  # By the peers that have been told.
        self._saved_before: dict[str, Artifact | None] = {}  # By run, when its program was to move.
        self._round, self._next_at = 0, 0.0

    def drain(self, request: Drain) -> list[Remainder]:
        node, mode = request.node, request.mode
        if node not in self._membership.records:
            raise Error(f"this cluster has no node {node}: `drumline status` lists them")
        if node not in self._machines:
            raise Error(f"node {node} is not alive")
        record = self._membership.records[node]
        if request.only_asks and not record.drain:
            raise Error(f"the drain of node {node} has been cancelled")
        if record.drain not in (mode, "stopping"):
            self._membership.set_drain(node, mode)
            self._next_at = 0
            self._progress.pop(node, None)
            self._allocator.set_draining(self._machines[node], mode is not None)
            cause = "it is stopping" if mode == "stopping" else "an operator asked for it"
            self._events.add("drain started" if mode else "drain ended", node, cause)
        elif record.drain and not mode:
            raise Error(f"node {node} is stopping")
        if not mode:
            return []
        if (progress := self._progress.get(node)) and progress.remainders is not None:
            if not progress.remainders:
                self._outbox.confirm_term()
            return progress.remainders
        return [Remainder(node, "the first look at the node")]

    def report(self, call: RequestId, request: Vacating) -> None:
        if call.peer in self._reports:
            self._reports[call.peer] = request

    def review(self) -> None:
        """Call it as time passes."""
        now, nodes = self._outbox.now, sorted(self._membership.draining & self._machines.keys())
        if not (nodes or self._reports or self._progress):
            return
        peers = {peer for job in self._jobs.running.values() for peer in job.peers}
        if now < self._next_at and peers <= self._reports.keys():
            return
        self._next_at = now + YIELD_REPEAT_S
        self._reports = {peer: self._reports.get(peer) for peer in peers if nodes}
        self._progress = {id: self._progress.get(id) or _Progress(now, now, self._round) for id in nodes}
        saved_before, self._saved_before = self._saved_before, {}
        for node, progress in self._progress.items():
            remainders = list(dict.fromkeys(self._vacate(self._machines[node], saved_before)))
            if not remainders and progress.remainders != []:
                self._events.add("node drained", node, "it can be stopped")
                if (
                    len(self._machines) - len(nodes) >= COPIES_REQUIRED
                ):  # Not if the whole cluster is stopping.
                    self._membership.note_left(node)
            progress.remainders = remainders
        self._round += 1
        for peer in peers:
            self._outbox.notify(peer, Vacate(nodes, self._round, self._membership.with_hung_disks()))

    def _vacate(self, machine: Machine, saved_before: dict[str, Artifact | None]) -> Iterator[Remainder]:
        node = machine.info.id
        self._allocator.pools.evict(machine)
        by_pool = {(each.lease.caller.job, each.lease.pool): each.lease for each in machine.leases.values()}
        for (id, pool), lease in by_pool.items():
            if lease.kind == "batch":
                self._progress[node].busy_at, self._progress[node].busy_round = self._outbox.now, self._round
                yield Remainder(node, f"running tasks of job {id}")
            elif self._is_to_move(self._jobs.all[id], node):
                continue  # They end when the program starts again.
            elif lease.kind == "actor" or not self._runs.all[pool].record.terms:
                yield Remainder(node, f"an actor of job {id}, whose state cannot be moved", True)
            else:
                yield self._move_gang(self._runs.all[pool], node)
        for job in list(self._jobs.running.values()):
            held = list(self._held_by(job, node))
            if not self._is_to_move(job, node):
                yield from held
                if job.record.node == node:
                    yield Remainder(node, f"the end of work of job {job.record.id} that cannot run again")
            elif self._is_overdue(node) or all(each.is_stuck for each in held):
                yield self._move_program(job, node, saved_before)
            else:
                yield from (each for each in held if not each.is_stuck)
        if artifacts := self._copies.depending_on(node):
            others = {each.run: "kept rows" if is_kept(each) else "a submitted program" for each in artifacts}
            names = [f"run {id}" if id in self._runs.all else what for id, what in others.items()]
            text = f"checkpoint copies of {', '.join(list(dict.fromkeys(names))[:3])}"
            obstacle = self._obstacle_to_copies(node)
            yield Remainder(node, text + obstacle, bool(obstacle))

    def _is_to_move(self, job: Job, node: str) -> bool:
        """What cannot run again is left to end, unless its node is about to go anyway."""
        return job.record.node == node and (not job.record.is_pinned or self._is_overdue(node))

    def _obstacle_to_copies(self, node: str) -> str:
        live, now = self._membership.live, self._outbox.now
        if not self._copies.are_enough(others := live.keys() - self._membership.draining):
            return ", which need two other machines"
        sick = {id: why for id in sorted(others) if (why := live[id].health.obstacle_to_repair(now))}
        if not sick or self._copies.could_leave(node, others - sick.keys()):
            return ""
        named = "; ".join(f"{id}: {why}" for id, why in list(sick.items())[:3])
        return f", which too few other machines can take ({named})"

    def _held_by(self, job: Job, node: str) -> Iterator[Remainder]:
        silent = Remainder(node, f"word from job {job.record.id} about its rows")
        member = self._membership.live[node]
        is_empty = member.reported_at > self._progress[node].busy_at + PING_TIMEOUT_S and not (
            member.store_bytes or member.spilled_bytes
        )
        may_attach = self._outbox.now - job.waiting_since < ATTACH_WAIT_S and not is_empty
        if job.driver is None and job.record.versions and (job.may_have_rows or may_attach):
            yield silent
        for report in map(self._reports.get, job.peers):
            if report and report.round > max(self._progress[node].busy_round, self._round - 2):
                yield from (each for each in report.remainders if each.node == node)
            else:
                yield silent

    def _move_gang(self, gang: GangRun, node: str) -> Remainder:
        """Its driver replaces the members. If that fails, it restarts from a checkpoint that it saves now."""
        run, job = gang.record.id, self._jobs.running[gang.record.job]
        reports = filter(None, map(self._reports.get, job.peers))
        reason = next((report.staying[run] for report in reports if run in report.staying), None)
        if not (reason or self._is_overdue(node)):
            return Remainder(node, f"members of run {run}, which are being replaced")
        if lack := self._lack_of_room(gang, node):
            return lack
        gang.is_displaced = self._room_elsewhere(gang) < gang.record.size
        self._ask_to_yield(gang)
        because = f": {reason}" if reason else ""
        return Remainder(node, f"a checkpoint of run {run}, which will restart on other nodes{because}")

    def _move_program(self, job: Job, node: str, saved_before: dict[str, Artifact | None]) -> Remainder:
        id = job.record.id
        gangs = [gang for gang in self._runs.of_job(id) if gang.record.live and gang.record.terms]
        if lack := next(filter(None, (self._lack_of_room(gang, node) for gang in gangs)), None):
            return lack
        has_place = bool(self._membership.live.keys() - self._membership.draining)
        if has_place or self._is_stopping(node):
            before = {gang: saved_before.get(gang.record.id, gang.record.saved) for gang in gangs}
            self._saved_before |= {gang.record.id: saved for gang, saved in before.items()}
            unsaved = [gang for gang in gangs if gang.record.saved == before[gang] and job.peers]
            for gang in unsaved:
                self._ask_to_yield(gang)
            if unsaved:
                return Remainder(node, f"a checkpoint of job {id}, whose program will start on another node")
        if not has_place:
            return Remainder(node, f"the program of job {id}, for which there is no other node", True)
        for gang in gangs:
            self._generations.note_yield(gang)
        if job.driver is not None:
            self._outbox.confirm_term()  # So that the notice waits for the next attempt's record.
            self._outbox.notify(job.driver, EndProgram())
        self._jobs.start_again(job, f"its node {node} is draining", is_loss=False)
        return Remainder(node, f"the program of job {id}, which is starting on another node")

    def _room_elsewhere(self, gang: GangRun) -> int:
        record, measurements = gang.record, self._membership.measurements
        own, kind = gang.slots_by_machine(), measurements.kind_of(gang.nodes)
        return sum(
            max(machine.firm + own[machine], 0) // record.slots_per_worker
            for id, machine in self._machines.items()
            if not machine.is_draining and kind in (None, measurements.processors[id])
            if record.need.is_met_on(machine.info)
        )

    def _lack_of_room(self, gang: GangRun, node: str) -> Remainder | None:
        """On another kind of processor, the run would not have the same bits."""
        record, fitting = gang.record, self._room_elsewhere(gang)
        if fitting >= (record.fewest or record.size) or self._is_stopping(node):
            return None
        text = (
            f"run {record.id}, which has {record.size} members, while the other nodes have room for {fitting}"
        )
        return Remainder(node, text, True)

    def _ask_to_yield(self, gang: GangRun) -> None:
        self._generations.tell_driver(gang, YieldWanted(gang.record.id, gang.record.current, for_job=""))

    def _is_stopping(self, node: str) -> bool:
        return self._membership.records[node].drain == "stopping"

    def _is_overdue(self, node: str) -> bool:
        return self._is_stopping(node) and self._outbox.now - self._progress[node].since > STOPPING_PATIENCE_S
