"""Keeps each saved artifact on three machines, in three zones if it can, and has older ones pruned."""

import itertools
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from drumline.control.machine.effects import Notify, Order, Refuse, Reply, RequestId
from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import is_run_id
from drumline.control.nodes.membership import MemberNode, Membership
from drumline.control.scheduling.slots import SlotTable
from drumline.errors import DataLostError
from drumline.protocol.control_messages import HeldCopy, SavedCheckpoint
from drumline.protocol.kept_messages import is_kept
from drumline.protocol.node_messages import CopyArtifact, DropCopies, NoteCommit, PruneArtifacts
from drumline.protocol.separation import separation
from drumline.protocol.types import Artifact, NodeInfo
from drumline.rpc.frames import FencedError

COPIES_WANTED = 3
MAX_REPAIRS_AT_ONCE = 32
RETRY_S = 1.0
COPY_STALL_S = 60.0  # Its last step is an fsync of all of it.
SURVEY_S, SURVEYED_PER_TICK, LOOKED_AT_PER_TICK = 1.0, 50, 500
ACKNOWLEDGE_TIMEOUT_S = 120.0


@dataclass(eq=False, slots=True)
class CopySet:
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
    volumes: list["CopySet"] = field(default_factory=list)
    unnoted: int = 0  # A position in `volumes`.


@dataclass(slots=True)
class _Copying:
    target: MemberNode
    order: CopyArtifact
    moved_at: float
    copied_bytes: int = 0


def _is_program(artifact: Artifact) -> bool:
    return not (is_run_id(artifact.run) or is_kept(artifact))


class Copies:
    """Owns each owner's newest artifact and its copies. Older ones go only after it is acknowledged.

    Each volume has a set of copies of its own, for notes and repairs. The whole's confirms and prunes.
    """

    def __init__(self, outbox: Outbox, membership: Membership, table: SlotTable, term: int) -> None:
        # Records that an artifact has been noted by enough holders. False means that it is too late.
        self.confirm: Callable[[Artifact], bool] = lambda _: True
        self.runner_of: Callable[[str], str | None] = lambda owner: None  # The node that runs a program.
        self._machines = table.machines
        self._outbox, self._membership, self.term = outbox, membership, term
        self._copy_sets: dict[str, CopySet] = {}
        self._owners_on: dict[str, dict[str, None]] = {}
        self._unfinished: dict[str, None] = {}  # Owners that lack a copy or an acknowledgement.
        self._unsurveyed: list[str] = []  # The owners that this round of all has yet to look at.
        self._next_survey_at, self._looked_until = 0.0, 0
        self._copying: dict[str, _Copying] = {}  # By owner.
        self._may_prune = False
        self._spared: tuple[Artifact, list[str]] | None = None  # With the nodes that held it.

    def recorded(self, owner: str) -> Artifact | None:
        return self._copy_sets[owner].artifact if owner in self._copy_sets else None

    def is_new(self, owner: str) -> bool:
        return owner in self._copy_sets and self._copy_sets[owner].is_new

    def holders(self, artifact: Artifact) -> list[NodeInfo]:
        """There are none if one of its volumes has none."""
        own, *volumes = map(self._own_holders, artifact.with_volumes())
        return own if all(volumes) else []

    def located(self, artifact: Artifact) -> SavedCheckpoint:
        """A reader would wait for a quiet holder, so one is named only if there is no other."""
        found, quiet = list(map(self._own_holders, artifact.with_volumes())), self._membership.quiet()
        own, *volumes = ([node for node in nodes if node.id not in quiet] or nodes for nodes in found)
        return SavedCheckpoint(artifact, own if all(volumes) else [], volumes)

    def nodes_of(self, artifact: Artifact) -> list[str]:
        """Those that hold any of it, if together they hold all."""
        found = list(map(self._own_holders, artifact.with_volumes()))
        return list(dict.fromkeys(node.id for nodes in found for node in nodes)) if all(found) else []

    def _own_holders(self, artifact: Artifact) -> list[NodeInfo]:
        copy_set = self._copy_sets.get(artifact.owner)
        return (
            [member.info for member in copy_set.holders.values()]
            if copy_set and copy_set.artifact == artifact
            else []
        )

    def fewest(self, artifact: Artifact) -> int:
        return min(len(self._own_holders(each)) for each in artifact.with_volumes())

    def is_saved(self, artifact: Artifact) -> bool:
        return bool(self.holders(artifact)) and self._copy_sets[artifact.owner].acknowledged

    def earlier_holders(self, owner: str) -> list[str]:
        copy_set = self._copy_sets.get(owner)
        return (
            [node for node in copy_set.earlier_holders if node in self._membership.live] if copy_set else []
        )

    def age_s(self, owner: str) -> float:
        return self._outbox.now - self._copy_sets[owner].kept_at

    def is_being_copied(self, owner: str) -> bool:
        """Whether a copy that may yet confirm it is under way, or about to be tried again."""
        whole, now = self._copy_sets[owner], self._outbox.now
        return self.age_s(owner) < ACKNOWLEDGE_TIMEOUT_S and any(
            each.artifact.owner in self._copying or now < each.retry_at + RETRY_S
            for each in (whole, *whole.volumes)
        )

    def are_enough(self, nodes: Collection[str], for_program: bool = False) -> bool:
        live = self._membership.live
        return self._will_do({node: live[node].info for node in nodes if node in live}, for_program)

    def add_needed_holders(self, nodes: set[str], order: dict[str, int]) -> None:
        """Add the first holders that give every artifact enough copies on these nodes."""
        # Most artifacts have the holders of some other.
        alike = {(_is_program(each.artifact), *each.holders): each for each in self._copy_sets.values()}
        for copy_set in (each for each in alike.values() if not each.holders.keys() <= nodes):
            kept = {id: member.info for id, member in copy_set.holders.items() if id in nodes}
            for id in sorted(copy_set.holders.keys() - nodes, key=lambda id: order.get(id, 0)):
                if not self._will_do(kept, _is_program(copy_set.artifact)):
                    kept[id] = copy_set.holders[id].info
                    nodes.add(id)

    def depending_on(self, node: str) -> list[Artifact]:
        """The artifacts that would lack a copy without this draining node. Has those copied."""
        lacking = []
        for owner in self._owners_on.get(node, ()):
            copy_set = self._copy_sets[owner]
            staying = self._staying(copy_set)
            noted = {id: info for id, info in copy_set.noted.items() if id in staying}
            # A running gang's third copy may never catch up with its commits.
            if not (is_safe := self._will_do(noted, _is_program(copy_set.artifact))):
                lacking.append(copy_set.artifact)
            if len(staying) < COPIES_WANTED or not is_safe:
                self._unfinished[owner] = None
        return lacking

    def could_leave(self, node: str, takers: set[str]) -> bool:
        """Whether copies on these nodes could still free some artifact from its need of that one."""
        for copy_set in map(self._copy_sets.__getitem__, self._owners_on.get(node, ())):
            staying, for_program = self._staying(copy_set), _is_program(copy_set.artifact)
            is_safe = self.are_enough(staying & copy_set.noted.keys(), for_program)
            if not is_safe and self.are_enough(staying | takers, for_program):
                return True
        return False

    def keep(
        self, artifact: Artifact, holders: Collection[str] = (), volumes: Sequence[Collection[str]] = ()
    ) -> None:
        """The artifact's record is durable. It replaces the owner's last, whose waiters now wait for it."""
        copy_set = CopySet(artifact, self._outbox.revision, is_new=bool(holders), kept_at=self._outbox.now)
        if old := self._copy_sets.get(artifact.owner):
            self._forget(old)
            copy_set.waiters, copy_set.unpruned = old.waiters, old.unpruned | dict.fromkeys(old.holders)
            copy_set.third = next((node for node in [*old.holders, old.third] if node not in holders), None)
            copy_set.base = old.artifact if copy_set.third in old.holders else old.base
            copy_set.earlier_holders = dict.fromkeys(old.holders) if old.is_confirmed else old.earlier_holders
        copy_set.volumes = [CopySet(each, copy_set.revision) for each in artifact.with_volumes()[1:]]
        for each in copy_set, *copy_set.volumes:
            self._copy_sets[each.artifact.owner] = each
            self._unfinished[each.artifact.owner] = None
        for each, nodes in zip([copy_set, *copy_set.volumes], [holders, *volumes], strict=False):
            for node in nodes:
                # Skip a node that has just returned (see `_target`). Its registration will list its copy.
                if (member := self._membership.live.get(node)) and member.is_ready:
                    self._add_holder(each, member, noted=False)

    def go_back(self, lost: Artifact, before: Artifact | None, has_ended: bool, reason: str) -> None:
        """The record has durably gone back to the artifact before, which may be another owner's."""
        owner, holders = lost.owner, self.earlier_holders(lost.owner)
        self._forget(old := self._copy_sets.pop(owner))
        self._copying.pop(owner, None)
        for reply, _ in old.waiters:
            self._outbox.at_once(Refuse(reply.call, FencedError(reason)))
        if before and before.owner == owner:
            likely = dict.fromkeys(holders) | old.unpruned  # A node that lacks it will say so.
            self.keep(before, likely, [likely] * before.volumes)
            self._copy_sets[owner].is_new = old.is_new
        if has_ended:
            self.end(owner)

    def reply_when_saved(self, owner: str, call: RequestId, value: object = None) -> None:
        copy_set = self._copy_sets.get(owner)
        if copy_set is None or copy_set.acknowledged:
            self._outbox.at_once(Reply(call, value))
        else:
            copy_set.waiters.append((Reply(call, value), self._outbox.now + ACKNOWLEDGE_TIMEOUT_S))
            self._unfinished[owner] = None

    def end(self, owner: str) -> None:
        """No more will be committed, so what unfinished commits left on any node can go."""
        if copy_set := self._copy_sets.get(owner):
            copy_set.ended = True
            copy_set.unpruned |= dict.fromkeys(self._membership.live)
            self._prune(copy_set)
        else:
            self.drop(owner)

    def note_runner(self, owner: str) -> None:
        """A program's own node gets a copy too, so that one is left for as long as the program runs."""
        if owner in self._copy_sets:
            self._unfinished[owner] = None

    def reopen(self, owner: str) -> None:
        if copy_set := self._copy_sets.get(owner):
            copy_set.ended = False

    def spare(self, artifact: Artifact | None) -> None:
        """Keep one artifact while it is copied to the backup, and let the last such go."""
        last, self._spared = self._spared, None
        if artifact:
            self._spared = artifact, self.nodes_of(artifact)
        if last and (copy_set := self._copy_sets.get(last[0].owner)):
            copy_set.unpruned |= dict.fromkeys(last[1])
            self._prune(copy_set)

    def drop(self, owner: str) -> None:
        if copy_set := self._copy_sets.pop(owner, None):
            self._forget(copy_set)
            for reply, _ in copy_set.waiters:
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
        spare = [each for each in newest if self._are_apart(self._copy_sets[each.owner].noted)]
        self.drop_unsound(member, spare)
        return [each for each in artifacts if each not in newest]

    def start_pruning(self) -> None:
        """The records are known to be current."""
        self._may_prune = True
        for copy_set in self._copy_sets.values():
            self._prune(copy_set)

    def stop_pruning(self) -> None:
        self._may_prune = False

    def node_reported(self, member: MemberNode, copies: list[HeldCopy]) -> list[HeldCopy]:
        """These are all that the node has. Returns what `found` does."""
        self._forget_node(member.info.id)
        self._next_survey_at = 0
        return self.found(member, copies)

    def found(self, member: MemberNode, copies: list[HeldCopy]) -> list[HeldCopy]:
        """Count or prune copies on a node. Returns those whose owners have nothing saved."""
        for copy in copies:
            if self.recorded(owner := copy.artifact.owner) == copy.artifact:
                self._unfinished[owner] = None
                # Nothing is confirmed, pruned or drained on the strength of a copy that nobody has read.
                noted = copy.revision is not None and copy.is_checked
                self._add_holder(self._copy_sets[owner], member, noted, copy.revision)
            elif copy_set := self._copy_sets.get(copy.artifact.run):
                copy_set.unpruned[member.info.id] = copy_set.earlier_holders[member.info.id] = None
                self._prune(copy_set)
        return [copy for copy in copies if copy.artifact.run not in self._copy_sets]

    def node_died(self, node: str) -> None:
        """Copies that may be reading from it are told at once, or each would wait out its silence.

        None is told to leave its last source, which may only be cut off from the leader.
        """
        self._forget_node(node)
        for copying in self._copying.values():
            left = [each for each in copying.order.holders if each.id != node]
            if left and left != copying.order.holders:
                copying.order = replace(copying.order, holders=left)
                self._outbox.at_once(Order(copying.target.peer, copying.order))

    def _forget_node(self, node: str) -> None:
        if self._owners_on.get(node):  # Copies from it have failed through no fault of their targets.
            for member in self._membership.live.values():
                member.health.forget_failed_copies()
        for owner in self._owners_on.pop(node, ()):
            del self._copy_sets[owner].holders[node]
            self._copy_sets[owner].noted.pop(node, None)
            self._unfinished[owner] = None
        self._copying = {owner: each for owner, each in self._copying.items() if each.target.info.id != node}

    def copy_lost(self, node: str, artifact: Artifact) -> None:
        if (
            (copy_set := self._copy_sets.get(artifact.owner))
            and copy_set.artifact == artifact
            and copy_set.holders.pop(node, None)
        ):
            del self._owners_on[node][artifact.owner]
            copy_set.noted.pop(node, None)
            self._unfinished[artifact.owner] = None

    def answered(self, member: MemberNode, order: NoteCommit | CopyArtifact, succeeded: bool) -> None:
        owner = order.artifact.owner
        if (
            isinstance(order, CopyArtifact)
            and owner in self._copying
            and self._copying[owner].target is member
        ):
            del self._copying[owner]
        is_newest = self.recorded(owner) == order.artifact
        if not (copy_set := self._copy_sets.get(owner if is_newest else order.artifact.run)):
            self.drop_on(member, order.artifact.run)
        elif not is_newest:
            if succeeded and member.info.id == copy_set.third and owner == copy_set.artifact.owner:
                copy_set.base = max(
                    order.artifact, copy_set.base or order.artifact, key=lambda each: each.order
                )
            copy_set.unpruned[member.info.id] = None
            self._prune(copy_set)
        elif succeeded:
            member.health.forget_failed_copies()
            self._add_holder(copy_set, member, noted=True)
        else:
            copy_set.third = None
            if isinstance(order, NoteCommit) or all(each.id in copy_set.holders for each in order.holders):
                member.health.note_failed_copy(self._outbox.now)
            self.copy_lost(member.info.id, order.artifact)
            copy_set.retry_at = self._outbox.now + (RETRY_S if isinstance(order, CopyArtifact) else 0)
            if isinstance(order, CopyArtifact) and copy_set.holders:
                self._prune(self._copy_sets[order.artifact.run], makes_room=True)

    def repair(self) -> None:
        """Call it as time passes. Events only hasten it: every artifact is looked at again and again."""
        now = self._outbox.now
        self._give_up_stalled()
        if not self._unsurveyed and now >= self._next_survey_at:
            self._unsurveyed, self._next_survey_at = list(self._copy_sets), now + SURVEY_S
        self._unfinished |= {
            id: None for id in self._unsurveyed[-SURVEYED_PER_TICK:] if id in self._copy_sets
        }
        del self._unsurveyed[-SURVEYED_PER_TICK:]
        owners = list(self._unfinished)
        if len(owners) > 2 * LOOKED_AT_PER_TICK:  # The latest at once, and the others in turn.
            start = self._looked_until = (self._looked_until + LOOKED_AT_PER_TICK) % len(owners)
            owners = list(dict.fromkeys(owners[-LOOKED_AT_PER_TICK:] + owners[start:][:LOOKED_AT_PER_TICK]))
        for owner in owners:
            copy_set = self._copy_sets[owner]
            self._acknowledge(copy_set)
            while copy_set.waiters and copy_set.waiters[0][1] < now:
                error = DataLostError("it could not be saved on two machines: too few of them are alive")
                self._outbox.at_once(Refuse(copy_set.waiters.pop(0)[0].call, error))
            # Kept rows have many volumes, which must leave turns for checkpoints.
            most = MAX_REPAIRS_AT_ONCE // 2 if is_kept(copy_set.artifact) else MAX_REPAIRS_AT_ONCE
            if owner in self._copying or now < copy_set.retry_at or len(self._copying) >= most:
                continue
            if target := self._target(copy_set):
                sources = sorted(copy_set.holders.values(), key=lambda each: not each.health.can_be_read)
                order = CopyArtifact(
                    self.term, copy_set.artifact, copy_set.revision, [each.info for each in sources]
                )
                self._copying[owner] = _Copying(target, order, now)
                self._outbox.at_once(Order(target.peer, order))
            elif not copy_set.waiters:
                copy_set.third = None
                self._prune(copy_set)
                del self._unfinished[owner]

    def _give_up_stalled(self) -> None:
        """Such a copy still counts if it is finished after all."""
        now = self._outbox.now
        for owner, copying in list(self._copying.items()):
            if (copied := copying.target.copied_bytes.get(owner, 0)) != copying.copied_bytes:
                copying.copied_bytes, copying.moved_at = copied, now
            elif now - copying.moved_at > COPY_STALL_S or not copying.target.health.can_be_read:
                copying.target.health.note_failed_copy(now)
                del self._copying[owner]

    def _target(self, copy_set: CopySet) -> MemberNode | None:
        """Where the next copy should go, if one is wanted and can be made."""
        if not copy_set.holders:
            return None
        hosts, live, closed = self._hosts(copy_set), self._membership.live, self._membership.closed_to_copies
        needed_zones = self._lacking_zones(copy_set)
        is_short = len(self._staying(copy_set)) < COPIES_WANTED
        closed_on = Counter(live[id].info.host for id in closed)
        open_hosts = (host for host, nodes in self._membership.hosts.items() if nodes > closed_on[host])
        new_host = len(hosts) < COPIES_WANTED and any(host not in hosts for host in open_hosts)
        if not (is_short or (new_host and len(hosts) < 2) or needed_zones):
            return self._runner_without_copy(copy_set)
        new_zones = self._membership.zones - self._zones_of(copy_set)
        preferred = [live[copy_set.third]] if copy_set.third in live else []
        best = None
        for member in itertools.chain(preferred, self._membership.rotate()):
            id, host, zone, health = member.info.id, member.info.host, member.info.zone, member.health
            is_near = new_host and host in hosts and zone not in new_zones
            if needed_zones and not is_short:
                is_near = zone not in needed_zones
            # A node that learnt a revision before its return was durable could make the records seem old.
            if id in copy_set.holders or id in closed or is_near or not member.is_ready:
                continue
            shares_zone = bool(new_zones) and zone not in new_zones
            failed_at = health.copy_failed_at if health.has_failed_a_copy(self._outbox.now) else -1
            cost = failed_at, shares_zone, self._machines[id].has_members
            if cost == (-1, False, False):
                return member
            if not best or cost < best[0]:
                best = cost, member
        return best[1] if best else self._runner_without_copy(copy_set)

    def _runner_without_copy(self, copy_set: CopySet) -> MemberNode | None:
        member = self._membership.live.get(id := self.runner_of(copy_set.artifact.owner) or "")
        if not member or id in copy_set.holders or id in self._membership.closed_to_copies:
            return None
        return member if member.is_ready and not member.health.has_failed_a_copy(self._outbox.now) else None

    def _zones_of(self, copy_set: CopySet) -> set[str]:
        return {copy_set.holders[node].info.zone for node in self._staying(copy_set)}

    def _lacking_zones(self, copy_set: CopySet) -> set[str]:
        """One of these must get a copy, since the loss of one zone would take all that there are."""
        return self._membership.zones - zones if len(zones := self._zones_of(copy_set)) < 2 else set()

    def _hosts(self, copy_set: CopySet) -> set[str]:
        return {copy_set.holders[node].info.host for node in self._staying(copy_set)}

    def _staying(self, copy_set: CopySet) -> set[str]:
        """The holders that can be counted on."""
        readable = {id for id, member in copy_set.holders.items() if member.health.can_be_read}
        return readable - self._membership.draining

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

    def _add_holder(
        self, copy_set: CopySet, member: MemberNode, noted: bool, since: int | None = None
    ) -> None:
        node = member.info.id
        copy_set.holders[node] = member
        self._owners_on.setdefault(node, {})[copy_set.artifact.owner] = None
        if noted:
            copy_set.noted[node] = member.info
            self._acknowledge(copy_set)
        else:
            note = NoteCommit(self.term, copy_set.artifact, copy_set.revision if since is None else since)
            self._outbox.at_once(Order(member.peer, note))

    def _acknowledge(self, copy_set: CopySet) -> None:
        copy_set = self._copy_sets[copy_set.artifact.run]
        if not copy_set.is_confirmed and self._is_noted(copy_set):
            copy_set.is_confirmed = self.confirm(copy_set.artifact)
            if copy_set.is_confirmed:
                self._outbox.when_durable(lambda: self._answer_waiters(copy_set))

    def _is_noted(self, whole: CopySet) -> bool:
        for _ in range(len(whole.volumes)):  # From the last that lacked a note, since each note asks anew.
            if not self._will_do(whole.volumes[whole.unnoted].noted, for_program=False):
                return False
            whole.unnoted = (whole.unnoted + 1) % len(whole.volumes)
        return self._will_do(whole.noted, _is_program(whole.artifact))

    def _answer_waiters(self, copy_set: CopySet) -> None:
        owner = copy_set.artifact.owner
        if not self._is_noted(copy_set):  # A holder was lost meanwhile.
            copy_set.is_confirmed = False
        elif self._copy_sets.get(owner) is copy_set:
            copy_set.acknowledged = True
            for reply, _ in copy_set.waiters:
                self._outbox.at_once(reply)
            copy_set.waiters.clear()
            for each in copy_set, *copy_set.volumes:
                copy_set.unpruned |= dict.fromkeys(each.holders)
            self._prune(copy_set)

    def _prune(self, copy_set: CopySet, makes_room: bool = False) -> None:
        """If the newest has lost copies since it was saved, its repair comes first."""
        if not (copy_set.unpruned and (makes_room or self._is_noted(copy_set))):
            return
        if copy_set.acknowledged and (self._may_prune or copy_set.is_new):
            keep, spared = copy_set.artifact, self._spared[0] if self._spared else None
            for node in copy_set.unpruned:
                kept, ended = (copy_set.base, False) if node == copy_set.third else (keep, copy_set.ended)
                if kept and (member := self._membership.live.get(node)):
                    order = PruneArtifacts(self.term, keep.owner, kept, ended, spared)
                    self._outbox.at_once(Notify(member.peer, order))
            copy_set.unpruned = {node: None for node in copy_set.unpruned if node == copy_set.third}

    def _forget(self, copy_set: CopySet) -> None:
        for volume in copy_set.volumes:
            copy_set.unpruned |= dict.fromkeys(volume.holders)
            self._forget(self._copy_sets.pop(volume.artifact.owner))
        owner = copy_set.artifact.owner
        for node in copy_set.holders:
            del self._owners_on[node][owner]
        self._unfinished.pop(owner, None)
