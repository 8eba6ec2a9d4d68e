"""Keeps each saved artifact on three machines, in three zones if it can, and has older ones pruned."""

import itertools
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field

from drumline.control.effects import Notify, Order, Refuse, Reply, RequestId
from drumline.control.membership import MemberNode, Membership
from drumline.control.outbox import Outbox
from drumline.control.schema import is_run_id
from drumline.control.slots import SlotTable
from drumline.errors import DataLostError
from drumline.protocol.control_messages import Replica, SavedCheckpoint
from drumline.protocol.kept_messages import writer_of
from drumline.protocol.node_messages import CopyArtifact, DropCopies, NoteCommit, PruneArtifacts
from drumline.protocol.separation import separation
from drumline.protocol.types import Artifact, NodeInfo
from drumline.rpc.frames import FencedError

COPIES_WANTED = 3
MAX_REPAIRS_AT_ONCE = 32
RETRY_S = 1.0
SHUNNED_S = 60.0
COPY_TIMEOUT_S = 60.0
ACKNOWLEDGE_TIMEOUT_S = 120.0


@dataclass(eq=False, slots=True)
class ReplicaSet:
    """The newest durably recorded artifact of one owner."""

    artifact: Artifact
    revision: int
    holders: dict[str, MemberNode] = field(default_factory=dict)  # Live ones.
    noted: dict[str, NodeInfo] = field(default_factory=dict)  # The holders that have noted the commit.
    is_confirmed: bool = False
    acknowledged: bool = False  # The record of its confirmation is durable.
    waiters: list[tuple[Reply, float]] = field(default_factory=list)  # Each with the time to give up.
    unpruned: dict[str, None] = field(default_factory=dict)  # Nodes that may have older artifacts.
    # The last third holder keeps `base`, its newest, until it has this artifact, which may share its parts.
    third: str | None = None
    base: Artifact | None = None
    ended: bool = False  # No newer artifact will come.
    retry_at: float = 0
    kept_at: float = 0
    earlier_holders: dict[str, None] = field(default_factory=dict)  # Of the last confirmed one before it.
    is_new: bool = False  # This leader has recorded it, so no lost history has one that supersedes it.
    volumes: list["ReplicaSet"] = field(default_factory=list)


class Copies:
    """Owns each owner's newest artifact and its replicas. Older ones go only after it is acknowledged.

    Each volume has a replica set of its own, for notes and repairs. The whole's confirms and prunes.
    """

    def __init__(self, outbox: Outbox, membership: Membership, table: SlotTable, term: int) -> None:
        # Records that an artifact has been noted by enough holders. False means that it is too late.
        self.confirm: Callable[[Artifact], bool] = lambda _: True
        self.runner_of: Callable[[str], str | None] = lambda owner: None  # The node that runs a program.
        self._machines = table.machines
        self._outbox, self._membership, self.term = outbox, membership, term
        self._replica_sets: dict[str, ReplicaSet] = {}
        self._owners_on: dict[str, dict[str, None]] = {}
        self._unfinished: dict[str, None] = {}  # Owners that lack a copy or an acknowledgement.
        self._stranded: dict[str, None] = {}  # Owners for which nothing can be done until a node joins.
        self._copying: dict[str, tuple[MemberNode, float]] = {}  # By owner, with the time to try elsewhere.
        self._failed_at: dict[str, float] = {}  # By node: its last copy, if that failed.
        self._zones: set[str] = set()  # When a node last came or went.
        self._may_prune = False
        self._spared: tuple[Artifact, list[str]] | None = None  # With the nodes that held it.

    def recorded(self, owner: str) -> Artifact | None:
        return self._replica_sets[owner].artifact if owner in self._replica_sets else None

    def is_new(self, owner: str) -> bool:
        return owner in self._replica_sets and self._replica_sets[owner].is_new

    def holders(self, artifact: Artifact) -> list[NodeInfo]:
        """There are none if one of its volumes has none."""
        own, *volumes = map(self.own_holders, artifact.with_volumes())
        return own if all(volumes) else []

    def located(self, artifact: Artifact) -> SavedCheckpoint:
        volumes = list(map(self.own_holders, artifact.with_volumes()[1:]))
        return SavedCheckpoint(artifact, self.holders(artifact), volumes)

    def nodes_of(self, artifact: Artifact) -> list[str]:
        """Those that hold any of it, if together they hold all."""
        found = list(map(self.own_holders, artifact.with_volumes()))
        return list(dict.fromkeys(node.id for nodes in found for node in nodes)) if all(found) else []

    def own_holders(self, artifact: Artifact) -> list[NodeInfo]:
        replicas = self._replica_sets.get(artifact.owner)
        return (
            [member.info for member in replicas.holders.values()]
            if replicas and replicas.artifact == artifact
            else []
        )

    def is_saved(self, artifact: Artifact) -> bool:
        return bool(self.holders(artifact)) and self._replica_sets[artifact.owner].acknowledged

    def earlier_holders(self, owner: str) -> list[str]:
        replicas = self._replica_sets.get(owner)
        return (
            [node for node in replicas.earlier_holders if node in self._membership.live] if replicas else []
        )

    def age_s(self, owner: str) -> float:
        return self._outbox.now - self._replica_sets[owner].kept_at

    def are_enough(self, nodes: Collection[str], for_program: bool = False) -> bool:
        live = self._membership.live
        return self._will_do({node: live[node].info for node in nodes if node in live}, for_program)

    def add_needed_holders(self, nodes: set[str], order: dict[str, int]) -> None:
        """Add the first holders that give every artifact enough copies on these nodes."""
        for replicas in self._replica_sets.values():
            kept = {id: member.info for id, member in replicas.holders.items() if id in nodes}
            for id in sorted(replicas.holders.keys() - nodes, key=lambda id: order.get(id, 0)):
                if not self._will_do(kept, not is_run_id(replicas.artifact.run)):
                    kept[id] = replicas.holders[id].info
                    nodes.add(id)

    def depending_on(self, node: str) -> list[str]:
        """The owners whose artifacts would lack a copy without this draining node. Has those copied."""
        owners = []
        for owner in self._owners_on.get(node, ()):
            replicas = self._replica_sets[owner]
            staying = self._staying(replicas)
            noted = {id: info for id, info in replicas.noted.items() if id in staying}
            # A running gang's third copy may never catch up with its commits.
            if not (is_safe := self._will_do(noted, not is_run_id(replicas.artifact.run))):
                owners.append(replicas.artifact.run)
            if len(staying) < COPIES_WANTED or not is_safe:
                self._unfinished[owner] = None
        return owners

    def keep(
        self, artifact: Artifact, holders: Collection[str] = (), volumes: Sequence[Collection[str]] = ()
    ) -> None:
        """The artifact's record is durable. It replaces the owner's last, whose waiters now wait for it."""
        replicas = ReplicaSet(artifact, self._outbox.revision, is_new=bool(holders), kept_at=self._outbox.now)
        if old := self._replica_sets.get(artifact.owner):
            self._forget(old)
            replicas.waiters, replicas.unpruned = old.waiters, old.unpruned | dict.fromkeys(old.holders)
            replicas.third = next((node for node in [*old.holders, old.third] if node not in holders), None)
            replicas.base = old.artifact if replicas.third in old.holders else old.base
            replicas.earlier_holders = dict.fromkeys(old.holders) if old.is_confirmed else old.earlier_holders
        replicas.volumes = [ReplicaSet(each, replicas.revision) for each in artifact.with_volumes()[1:]]
        for each in replicas, *replicas.volumes:
            self._replica_sets[each.artifact.owner] = each
            self._unfinished[each.artifact.owner] = None
        for each, nodes in zip([replicas, *replicas.volumes], [holders, *volumes], strict=False):
            for node in nodes:
                # Skip a node that has just returned (see `_target`). Its registration will list its copy.
                if (member := self._membership.live.get(node)) and member.is_ready:
                    self._add_holder(each, member, noted=False)

    def go_back(self, lost: Artifact, before: Artifact | None, has_ended: bool, reason: str) -> None:
        """The record has durably gone back to the artifact before, which may be another owner's."""
        owner, holders = lost.owner, self.earlier_holders(lost.owner)
        self._forget(old := self._replica_sets.pop(owner))
        self._copying.pop(owner, None)
        for reply, _ in old.waiters:
            self._outbox.at_once(Refuse(reply.call, FencedError(reason)))
        if before and before.owner == owner:
            likely = dict.fromkeys(holders) | old.unpruned  # A node that lacks it will say so.
            self.keep(before, likely, [likely] * before.volumes)
            self._replica_sets[owner].is_new = old.is_new
        if has_ended:
            self.end(owner)

    def reply_when_saved(self, owner: str, call: RequestId, value: object = None) -> None:
        replicas = self._replica_sets.get(owner)
        if replicas is None or replicas.acknowledged:
            self._outbox.at_once(Reply(call, value))
        else:
            replicas.waiters.append((Reply(call, value), self._outbox.now + ACKNOWLEDGE_TIMEOUT_S))
            self._unfinished[owner] = None

    def end(self, owner: str) -> None:
        """No more will be committed, so what unfinished commits left on any node can go."""
        if replicas := self._replica_sets.get(owner):
            replicas.ended = True
            replicas.unpruned |= dict.fromkeys(self._membership.live)
            self._prune(replicas)
        else:
            self.drop(owner)

    def note_runner(self, owner: str) -> None:
        """A program's own node gets a copy too, so that one is left for as long as the program runs."""
        if owner in self._replica_sets:
            self._unfinished[owner] = None

    def reopen(self, owner: str) -> None:
        if replicas := self._replica_sets.get(owner):
            replicas.ended = False

    def spare(self, artifact: Artifact | None) -> None:
        """Keep one artifact while it is copied to the backup, and let the last such go."""
        last, self._spared = self._spared, None
        if artifact:
            self._spared = artifact, self.nodes_of(artifact)
        if last and (replicas := self._replica_sets.get(last[0].owner)):
            replicas.unpruned |= dict.fromkeys(last[1])
            self._prune(replicas)

    def drop(self, owner: str) -> None:
        if replicas := self._replica_sets.pop(owner, None):
            self._forget(replicas)
            for reply, _ in replicas.waiters:
                self._outbox.at_once(reply)
        for member in self._membership.live.values():
            self.drop_on(member, owner)

    def drop_on(self, member: MemberNode, owner: str) -> None:
        self._outbox.at_once(Notify(member.peer, PruneArtifacts(self.term, owner, None)))

    def drop_unsound(self, member: MemberNode, artifacts: list[Artifact]) -> None:
        if artifacts and self._may_prune:
            self._outbox.at_once(Notify(member.peer, DropCopies(self.term, artifacts)))

    def doubted(self, member: MemberNode, artifacts: list[Artifact]) -> list[Artifact]:
        """A copy that has failed a check goes once two sound ones exist. Returns all but the newest saved."""
        newest = [each for each in artifacts if self.recorded(each.owner) == each]
        for artifact in newest:
            self.copy_lost(member.info.id, artifact)
        spare = [each for each in newest if self._are_apart(self._replica_sets[each.owner].noted)]
        self.drop_unsound(member, spare)
        return [each for each in artifacts if each not in newest]

    def start_pruning(self) -> None:
        """The records are known to be current."""
        self._may_prune = True
        for replicas in self._replica_sets.values():
            self._prune(replicas)

    def stop_pruning(self) -> None:
        self._may_prune = False

    def node_reported(self, member: MemberNode, copies: list[Replica]) -> list[Replica]:
        """These are all that the node has. Returns what `found` does."""
        self.node_died(member.info.id)
        self._unfinished |= self._stranded
        self._stranded.clear()
        if (zones := self._membership.zones) != self._zones:
            self._zones = zones
            self._unfinished |= {
                id: None for id, each in self._replica_sets.items() if self._lacking_zones(each)
            }
        return self.found(member, copies)

    def found(self, member: MemberNode, copies: list[Replica]) -> list[Replica]:
        """Count or prune copies on a node. Returns those whose owners have nothing saved."""
        for copy in copies:
            if self.recorded(owner := copy.artifact.owner) == copy.artifact:
                self._unfinished[owner] = None
                self._add_holder(self._replica_sets[owner], member, noted=copy.revision is not None)
            elif replicas := self._replica_sets.get(copy.artifact.run):
                replicas.unpruned[member.info.id] = replicas.earlier_holders[member.info.id] = None
                self._prune(replicas)
        return [copy for copy in copies if copy.artifact.run not in self._replica_sets]

    def node_died(self, node: str) -> None:
        self._zones &= self._membership.zones
        if self._owners_on.get(node):  # Copies from it have failed through no fault of their targets.
            self._failed_at.clear()
        for owner in self._owners_on.pop(node, ()):
            del self._replica_sets[owner].holders[node]
            self._replica_sets[owner].noted.pop(node, None)
            self._unfinished[owner] = None
        self._copying = {owner: each for owner, each in self._copying.items() if each[0].info.id != node}

    def copy_lost(self, node: str, artifact: Artifact) -> None:
        if (
            (replicas := self._replica_sets.get(artifact.owner))
            and replicas.artifact == artifact
            and replicas.holders.pop(node, None)
        ):
            del self._owners_on[node][artifact.owner]
            replicas.noted.pop(node, None)
            self._unfinished[artifact.owner] = None

    def answered(self, member: MemberNode, order: NoteCommit | CopyArtifact, succeeded: bool) -> None:
        owner = order.artifact.owner
        if isinstance(order, CopyArtifact) and owner in self._copying and self._copying[owner][0] is member:
            del self._copying[owner]
        is_newest = self.recorded(owner) == order.artifact
        if not (replicas := self._replica_sets.get(owner if is_newest else order.artifact.run)):
            self.drop_on(member, order.artifact.run)
        elif not is_newest:
            if succeeded and member.info.id == replicas.third and owner == replicas.artifact.owner:
                replicas.base = max(
                    order.artifact, replicas.base or order.artifact, key=lambda each: each.order
                )
            replicas.unpruned[member.info.id] = None
            self._prune(replicas)
        elif succeeded:
            self._failed_at.pop(member.info.id, None)
            self._add_holder(replicas, member, noted=True)
        else:
            replicas.third = None
            if isinstance(order, NoteCommit) or all(each.id in replicas.holders for each in order.holders):
                self._failed_at[member.info.id] = self._outbox.now
            self.copy_lost(member.info.id, order.artifact)
            replicas.retry_at = self._outbox.now + (RETRY_S if isinstance(order, CopyArtifact) else 0)

    def repair(self) -> None:
        """Call it as time passes."""
        now = self._outbox.now
        self._copying = {owner: copying for owner, copying in self._copying.items() if copying[1] > now}
        for owner in list(self._unfinished):
            replicas = self._replica_sets[owner]
            self._acknowledge(replicas)
            while replicas.waiters and replicas.waiters[0][1] < now:
                error = DataLostError("it could not be saved on two machines: too few of them are alive")
                self._outbox.at_once(Refuse(replicas.waiters.pop(0)[0].call, error))
            # Kept datasets have many volumes, which must leave turns for checkpoints.
            most = MAX_REPAIRS_AT_ONCE // 2 if writer_of(replicas.artifact.run) else MAX_REPAIRS_AT_ONCE
            if owner in self._copying or now < replicas.retry_at or len(self._copying) >= most:
                continue
            if target := self._target(replicas):
                self._copying[owner] = target, now + COPY_TIMEOUT_S
                order = CopyArtifact(
                    self.term, replicas.artifact, replicas.revision, self.holders(replicas.artifact)
                )
                self._outbox.at_once(Order(target.peer, order))
            elif not replicas.waiters:
                replicas.third = None
                self._prune(replicas)
                del self._unfinished[owner]
                is_safe = len(replicas.holders) >= COPIES_WANTED and len(self._hosts(replicas)) >= 2
                is_confirmed = self._replica_sets[replicas.artifact.run].is_confirmed
                if not (is_confirmed and is_safe and not self._lacking_zones(replicas)):
                    self._stranded[owner] = None

    def _target(self, replicas: ReplicaSet) -> MemberNode | None:
        """Where the next copy should go, if one is wanted and can be made."""
        hosts, live, draining = self._hosts(replicas), self._membership.live, self._membership.draining
        all_hosts: Collection[str] = self._membership.hosts
        if draining:
            all_hosts = {member.info.host for id, member in live.items() if id not in draining}
        new_host = len(hosts) < min(COPIES_WANTED, len(all_hosts))
        is_short = len(self._staying(replicas)) < min(COPIES_WANTED, len(live) - len(draining))
        if not replicas.holders:
            return None
        if not (is_short or (new_host and len(hosts) < 2) or self._lacking_zones(replicas)):
            return self._runner_without_copy(replicas)
        new_zones = self._membership.zones - self._zones_of(replicas)
        needed_zones = self._lacking_zones(replicas)
        preferred = (
            [live[replicas.third]] if replicas.third in live and replicas.third not in draining else []
        )
        failed_at, best = self._failed_at, None
        for member in itertools.chain(preferred, self._membership.rotate()):
            id, host, zone = member.info.id, member.info.host, member.info.zone
            is_near = new_host and host in hosts and zone not in new_zones
            if needed_zones and not is_short:
                is_near = zone not in needed_zones
            # A node that learnt a revision before its return was durable could make the records seem old.
            if id in replicas.holders or is_near or not member.is_ready:
                continue
            shares_zone = bool(new_zones) and zone not in new_zones
            cost = failed_at[id] if self._has_failed(id) else -1, shares_zone, self._machines[id].has_members
            if cost == (-1, False, False):
                return member
            if not best or cost < best[0]:
                best = cost, member
        return best[1] if best else None

    def _has_failed(self, node: str) -> bool:
        return node in self._failed_at and self._outbox.now - self._failed_at[node] < SHUNNED_S

    def _runner_without_copy(self, replicas: ReplicaSet) -> MemberNode | None:
        member = self._membership.live.get(id := self.runner_of(replicas.artifact.owner) or "")
        is_spared = id in replicas.holders or id in self._membership.draining or self._has_failed(id)
        return member if member and member.is_ready and not is_spared else None

    def _zones_of(self, replicas: ReplicaSet) -> set[str]:
        return {replicas.holders[node].info.zone for node in self._staying(replicas)}

    def _lacking_zones(self, replicas: ReplicaSet) -> set[str]:
        """One of these must get a copy, since the loss of one zone would take all that there are."""
        return self._membership.zones - zones if len(zones := self._zones_of(replicas)) < 2 else set()

    def _hosts(self, replicas: ReplicaSet) -> set[str]:
        return {replicas.holders[node].info.host for node in self._staying(replicas)}

    def _staying(self, replicas: ReplicaSet) -> set[str]:
        return replicas.holders.keys() - self._membership.draining

    def _will_do(self, holders: dict[str, NodeInfo], for_program: bool) -> bool:
        """A program can be submitted again, so it does not wait for a host that is away."""
        if separation(holders.values()).zones < min(2, len(self._membership.zones_with_room)):
            return False
        if for_program and len(self._membership.hosts) < 2:
            return len(holders) >= self._membership.copies_required
        return self._are_apart(holders)

    def _are_apart(self, holders: dict[str, NodeInfo]) -> bool:
        if len(holders) < self._membership.copies_required:
            return False
        return separation(holders.values()).hosts > 1 or not self._membership.spans_hosts

    def _add_holder(self, replicas: ReplicaSet, member: MemberNode, noted: bool) -> None:
        node = member.info.id
        replicas.holders[node] = member
        self._owners_on.setdefault(node, {})[replicas.artifact.owner] = None
        if noted:
            replicas.noted[node] = member.info
            self._acknowledge(replicas)
        else:
            self._outbox.at_once(
                Order(member.peer, NoteCommit(self.term, replicas.artifact, replicas.revision))
            )

    def _acknowledge(self, replicas: ReplicaSet) -> None:
        replicas = self._replica_sets[replicas.artifact.run]
        if not replicas.is_confirmed and self._is_noted(replicas):
            replicas.is_confirmed = self.confirm(replicas.artifact)
            if replicas.is_confirmed:
                self._outbox.when_durable(lambda: self._answer_waiters(replicas))

    def _is_noted(self, whole: ReplicaSet) -> bool:
        for_program = not is_run_id(whole.artifact.owner)
        return all(self._will_do(each.noted, for_program) for each in (whole, *whole.volumes))

    def _answer_waiters(self, replicas: ReplicaSet) -> None:
        owner = replicas.artifact.owner
        if not self._is_noted(replicas):  # A holder was lost meanwhile.
            replicas.is_confirmed = False
        elif self._replica_sets.get(owner) is replicas:
            replicas.acknowledged = True
            for reply, _ in replicas.waiters:
                self._outbox.at_once(reply)
            replicas.waiters.clear()
            for each in replicas, *replicas.volumes:
                replicas.unpruned |= dict.fromkeys(each.holders)
            self._prune(replicas)

    def _prune(self, replicas: ReplicaSet) -> None:
        if replicas.acknowledged and (self._may_prune or replicas.is_new):
            keep, spared = replicas.artifact, self._spared[0] if self._spared else None
            for node in replicas.unpruned:
                kept, ended = (replicas.base, False) if node == replicas.third else (keep, replicas.ended)
                if kept and (member := self._membership.live.get(node)):
                    order = PruneArtifacts(self.term, keep.owner, kept, ended, spared)
                    self._outbox.at_once(Notify(member.peer, order))
            replicas.unpruned = {node: None for node in replicas.unpruned if node == replicas.third}

    def _forget(self, replicas: ReplicaSet) -> None:
        for volume in replicas.volumes:
            replicas.unpruned |= dict.fromkeys(volume.holders)
            self._forget(self._replica_sets.pop(volume.artifact.owner))
        owner = replicas.artifact.owner
        for node in replicas.holders:
            del self._owners_on[node][owner]
        self._unfinished.pop(owner, None)
        self._stranded.pop(owner, None)
