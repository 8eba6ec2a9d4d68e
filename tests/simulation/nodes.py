"""A node: the production lease table, with a model of its workers, drivers and checkpoint copies."""

import contextlib
import math
import zlib

from msgspec.structs import replace

from drumline.errors import ClusterUnavailableError
from drumline.node.leases import LeaseTable
from drumline.node.membership import Joins
from drumline.protocol.control_messages import (
    Ailments,
    CopyLost,
    DriverEnded,
    Heartbeat,
    HeldCopy,
    LeaseEnded,
    Register,
    SpeedSample,
    Witness,
)
from drumline.protocol.node_messages import (
    Assign,
    CopyArtifact,
    DropCopies,
    NoteCommit,
    PruneArtifacts,
    UnnotedCopies,
)
from drumline.rpc.frames import FencedError
from tests.simulation.leaders import Client

HEARTBEAT_S = 0.5
UNNOTED_REPORT_S = 2.0


class NodeDisk:
    def __init__(self):
        self.cluster, self.term, self.witness = None, 0, None
        self.copies = {}  # Each artifact's revision, or None until its commit is noted.


class Node(Client):
    repeats = (DriverEnded,)

    def __init__(self, cluster, info, disk):
        super().__init__(cluster)
        self.info, self.disk = info, disk
        self.leases, self._joins = LeaseTable(), Joins()
        self.drivers, self.ailments = {}, Ailments()
        self._is_beating, self._sample = False, None
        self._beat()
        self._report_unnoted()

    def kill(self, silently=False):
        super().kill(silently)
        for driver in self.drivers.values():
            driver.kill(silently)

    def greet(self, leader):
        disk, link = self.disk, self.link
        self._is_beating = False
        if probation_s := self._joins.probation_s(leader.term, self.world.now):
            yield probation_s
            if link is not self.link:
                yield math.inf  # This greeting's connection has closed.
        follows = disk.cluster in (None, leader.cluster) and leader.term >= disk.term
        if follows:
            disk.cluster, disk.term = leader.cluster, leader.term
        copies = [HeldCopy(artifact, revision) for artifact, revision in disk.copies.items()]
        leases = list(self.leases.held.values())
        report = Register(
            self.info, 0, "", {}, disk.cluster, disk.term, leases, list(self.drivers), copies, disk.witness
        )
        report.ailments = self.ailments
        try:
            incarnation = yield report
        except ClusterUnavailableError:
            if not report.ailments.is_stuck:
                raise
            link.cut()
            yield math.inf
        self._joins.note(leader.term, self.world.now)
        if not follows:
            self.link.cut()
        elif incarnation != self.info.incarnation:
            self.info = replace(self.info, incarnation=incarnation)
            self._assign([], [])

    def end_lease(self, id):
        if id in self.leases.held:
            self.leases.end(id)
            self.notify(LeaseEnded(id))

    def driver_ended(self, caller, exit_code):
        def report():
            with contextlib.suppress(FencedError):
                yield DriverEnded(caller, exit_code)

        self.start(report())

    def lose_copy(self, artifact):
        del self.disk.copies[artifact]
        self.notify(CopyLost(artifact))

    def _carry_out(self, link, order):
        if self.ailments.disk and type(order) is not Assign:
            return self.after(HEARTBEAT_S, self._carry_out, link, order)
        return super()._carry_out(link, order)

    def obey(self, order):
        if order.term < self.disk.term:
            return False
        copies = self.disk.copies
        match order:
            case Assign():
                self._assign(order.leases, order.drivers)
            case PruneArtifacts(_, owner, keep, ended):
                for artifact in [
                    artifact for artifact in copies if artifact.owner == owner and artifact != keep
                ]:
                    if ended or not keep or artifact.order < keep.order:
                        self.cluster.checkers.on_pruned(artifact)
                        del copies[artifact]
            case DropCopies(_, artifacts):
                for artifact in [each for each in artifacts if copies.get(each, 0) is None]:
                    self.cluster.checkers.on_pruned(artifact)
                    del copies[artifact]
            case NoteCommit(_, artifact, revision) | CopyArtifact(_, artifact, revision):
                sources = (
                    [self.cluster.nodes[h.id] for h in order.holders]
                    if type(order) is CopyArtifact
                    else [self]
                )
                if not any(source.running and artifact in source.disk.copies for source in sources):
                    return False
                copies[artifact] = revision
                self.cluster.checkers.on_noted(self.info, artifact)
        return True

    def _assign(self, leases, orders):
        for id in self.leases.assign(leases, self.world.now).already_ended:
            self.notify(LeaseEnded(id))
        wanted = {order.caller: order for order in orders}
        for caller in [caller for caller in self.drivers if caller not in wanted]:
            self.drivers.pop(caller).kill()
        for caller, order in wanted.items():
            if caller not in self.drivers:
                self.cluster.checkers.on_driver_started(caller)
                workload = self.cluster.workloads[order.program.script]
                self.drivers[caller] = self.cluster.driver_class(self.cluster, workload, caller, self)

    def _beat(self):
        for id in self.leases.expired(math.inf if self.ailments.workers else self.world.now):
            self.end_lease(id)
        if self.greeted and not self._is_beating:
            self._is_beating = True
            self.start(self._heartbeat(), once=True)
        self.after(HEARTBEAT_S, self._beat)

    def _heartbeat(self):
        try:
            heard = yield Heartbeat(0, 0, sample=self._sample, ailments=self.ailments)
            figure = (
                1 + zlib.crc32(f"{self.info.id} {self.world.now}".encode()) % 4
            )  # Draws no random number.
            self._sample = heard.wanted and SpeedSample(
                figure, dict.fromkeys(heard.wanted.landmarks, figure / 1000)
            )
            before = self.disk.witness.revision if self.disk.witness else 0
            self.disk.witness = Witness(self.info.id, max(heard.saved_revision, before))
            self._is_beating = False
        except FencedError:
            self.link.cut()

    def _report_unnoted(self):
        if self.greeted and (
            artifacts := [b for b, revision in self.disk.copies.items() if revision is None]
        ):
            self.notify(UnnotedCopies(artifacts))
        self.after(UNNOTED_REPORT_S, self._report_unnoted)
