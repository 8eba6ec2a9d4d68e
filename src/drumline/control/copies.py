"""Keeps each saved artifact on three machines, and has older ones pruned once it is acknowledged."""

import itertools
from collections.abc import Collection
from dataclasses import dataclass, field

from drumline.control.effects import Call, Notify, Order, Refuse, Reply
from drumline.control.membership import MemberNode, Membership
from drumline.control.outbox import Outbox
from drumline.errors import DataLostError
from drumline.protocol.control_messages import Copy
from drumline.protocol.node_messages import CopyArtifact, NoteCommit, PruneArtifacts
from drumline.protocol.types import Artifact, NodeInfo

COPIES_WANTED = 3
MAX_REPAIRS_AT_ONCE = 32
RETRY_S = 1.0
COPY_PATIENCE_S = 60.0
ACKNOWLEDGE_PATIENCE_S = 120.0


@dataclass(eq=False, slots=True)
class Kept:
    """The newest durably recorded artifact of one owner."""

    artifact: Artifact
    revision: int
    holders: dict[str, MemberNode] = field(default_factory=dict)  # Live ones.
    noted: dict[str, str] = field(default_factory=dict)  # The host of each node that has noted the commit.
    acknowledged: bool = False
    waiters: list[tuple[Reply, float]] = field(default_factory=list)  # Each with the time to give up.
    unpruned: dict[str, None] = field(default_factory=dict)  # Nodes that may have older artifacts.
    # The last third holder is not pruned until it has the new artifact, which may share parts with the old.
    heir: str | None = None
    ended: bool = False  # No newer artifact will come.
    retry_at: float = 0


class Copies:
    def __init__(self, outbox: Outbox, membership: Membership, term: int) -> None:
        self._outbox, self._membership, self._term = outbox, membership, term
        self._kept: dict[str, Kept] = {}
        self._owners_on: dict[str, dict[str, None]] = {}
        self._unfinished: dict[str, None] = {}  # Owners that lack a copy or an acknowledgement.
        self._stranded: dict[str, None] = {}  # Owners for which nothing can be done until a node joins.
        self._copying: dict[str, tuple[MemberNode, float]] = {}  # By owner, with the time to try elsewhere.
        self._may_prune = False

    def recorded(self, owner: str) -> Artifact | None:
        return self._kept[owner].artifact if owner in self._kept else None

    def holders(self, artifact: Artifact) -> list[NodeInfo]:
        kept = self._kept.get(artifact.owner)
        return [member.info for member in kept.holders.values()] if kept and kept.artifact == artifact else []

    def are_enough(self, nodes: Collection[str]) -> bool:
        live = self._membership.live
        return self._are_apart({node: live[node].info.host for node in nodes if node in live})

    def keep(self, artifact: Artifact, holders: Collection[str] = ()) -> None:
        """The artifact's record is durable. It replaces the owner's last, whose waiters now wait for it."""
        kept = Kept(artifact, self._outbox.revision)
        if old := self._kept.get(artifact.owner):
            kept.waiters, kept.unpruned = old.waiters, old.unpruned | dict.fromkeys(old.holders)
            kept.heir = next((node for node in [*old.holders, old.heir] if node not in holders), None)
            self._forget(old)
        self._kept[artifact.owner] = kept
        self._unfinished[artifact.owner] = None
        for node in holders:
            # One that has just returned must learn no revision yet (see `_target`). Its report has its copy.
            if (member := self._membership.live.get(node)) and member.is_ready:
                self._add_holder(kept, member, noted=False)

    def reply_when_saved(self, owner: str, call: Call, value: object = None) -> None:
        kept = self._kept.get(owner)
        if kept is None or kept.acknowledged:
            self._outbox.at_once(Reply(call, value))
        else:
            kept.waiters.append((Reply(call, value), self._outbox.now + ACKNOWLEDGE_PATIENCE_S))
            self._unfinished[owner] = None

    def end(self, owner: str) -> None:
        """No more will be committed, so what unfinished commits left on any node can go."""
        if kept := self._kept.get(owner):
            kept.ended = True
            kept.unpruned |= dict.fromkeys(self._membership.live)
            self._prune(kept)
        else:
            self.drop(owner)

    def drop(self, owner: str) -> None:
        if kept := self._kept.pop(owner, None):
            self._forget(kept)
            for reply, _ in kept.waiters:
                self._outbox.at_once(reply)
        for member in self._membership.live.values():
            self.drop_on(member, owner)

    def drop_on(self, member: MemberNode, owner: str) -> None:
        self._outbox.at_once(Notify(member.peer, PruneArtifacts(self._term, owner, None)))

    def start_pruning(self) -> None:
        """The records are known to be current."""
        self._may_prune = True
        for kept in self._kept.values():
            self._prune(kept)

    def node_reported(self, member: MemberNode, copies: list[Copy]) -> list[Copy]:
        """These are all that the node has. Returns what `found` does."""
        self.node_died(member.info.id)
        self._unfinished |= self._stranded
        self._stranded.clear()
        return self.found(member, copies)

    def found(self, member: MemberNode, copies: list[Copy]) -> list[Copy]:
        """Count or prune copies on a node. Returns those whose owners have nothing saved."""
        for copy in copies:
            if not (kept := self._kept.get(copy.artifact.owner)):
                continue
            if copy.artifact == kept.artifact:
                self._add_holder(kept, member, noted=copy.revision is not None)
            else:
                kept.unpruned[member.info.id] = None
                self._prune(kept)
        return [copy for copy in copies if copy.artifact.owner not in self._kept]

    def node_died(self, node: str) -> None:
        for owner in self._owners_on.pop(node, ()):
            del self._kept[owner].holders[node]
            self._unfinished[owner] = None
        self._copying = {
            owner: copying for owner, copying in self._copying.items() if copying[0].info.id != node
        }

    def copy_lost(self, node: str, artifact: Artifact) -> None:
        if (
            (kept := self._kept.get(artifact.owner))
            and kept.artifact == artifact
            and kept.holders.pop(node, None)
        ):
            del self._owners_on[node][artifact.owner]
            kept.noted.pop(node, None)
            self._unfinished[artifact.owner] = None

    def answered(self, member: MemberNode, order: NoteCommit | CopyArtifact, succeeded: bool) -> None:
        owner = order.artifact.owner
        if isinstance(order, CopyArtifact) and owner in self._copying and self._copying[owner][0] is member:
            del self._copying[owner]
        if not (kept := self._kept.get(owner)):
            self.drop_on(member, owner)
        elif kept.artifact != order.artifact:
            kept.unpruned[member.info.id] = None
            self._prune(kept)
        elif succeeded:
            self._add_holder(kept, member, noted=True)
        else:
            kept.heir = None
            self.copy_lost(member.info.id, order.artifact)
            kept.retry_at = self._outbox.now + (RETRY_S if isinstance(order, CopyArtifact) else 0)

    def repair(self) -> None:
        """Call it as time passes."""
        now = self._outbox.now
        self._copying = {owner: copying for owner, copying in self._copying.items() if copying[1] > now}
        for owner in list(self._unfinished):
            kept = self._kept[owner]
            self._acknowledge(kept)
            while kept.waiters and kept.waiters[0][1] < now:
                error = DataLostError("it could not be saved on two machines: too few of them are alive")
                self._outbox.at_once(Refuse(kept.waiters.pop(0)[0].call, error))
            if owner in self._copying or now < kept.retry_at or len(self._copying) >= MAX_REPAIRS_AT_ONCE:
                continue
            if target := self._target(kept):
                self._copying[owner] = target, now + COPY_PATIENCE_S
                order = CopyArtifact(self._term, kept.artifact, kept.revision, self.holders(kept.artifact))
                self._outbox.at_once(Order(target.peer, order))
            elif not kept.waiters:
                kept.heir = None
                self._prune(kept)
                del self._unfinished[owner]
                if not kept.acknowledged or len(kept.holders) < COPIES_WANTED or len(self._hosts(kept)) < 2:
                    self._stranded[owner] = None

    def _target(self, kept: Kept) -> MemberNode | None:
        """Where the next copy should go, if one is wanted and can be made."""
        hosts, live = self._hosts(kept), self._membership.live
        new_host = len(hosts) < min(COPIES_WANTED, len(self._membership.hosts))
        wanted = len(kept.holders) < min(COPIES_WANTED, len(live)) or (new_host and len(hosts) < 2)
        if not kept.holders or not wanted:
            return None
        heirs = [live[kept.heir]] if kept.heir in live else []
        for member in itertools.chain(heirs, self._membership.rotate()):
            is_wanted = member.info.id not in kept.holders and not (new_host and member.info.host in hosts)
            # Until its return is durable, a revision that it learnt would pass for proof of an old disk.
            if is_wanted and member.is_ready:
                return member
        return None

    def _hosts(self, kept: Kept) -> set[str]:
        return {member.info.host for member in kept.holders.values()}

    def _are_apart(self, host_by_node: dict[str, str]) -> bool:
        required = self._membership.copies_required
        hosts = min(required, len(self._membership.hosts))
        return len(host_by_node) >= required and len(set(host_by_node.values())) >= hosts

    def _add_holder(self, kept: Kept, member: MemberNode, noted: bool) -> None:
        node = member.info.id
        kept.holders[node] = member
        self._owners_on.setdefault(node, {})[kept.artifact.owner] = None
        if noted:
            kept.noted[node] = member.info.host
            self._acknowledge(kept)
        else:
            self._outbox.at_once(Order(member.peer, NoteCommit(self._term, kept.artifact, kept.revision)))

    def _acknowledge(self, kept: Kept) -> None:
        if not kept.acknowledged and self._are_apart(kept.noted):
            kept.acknowledged = True
            for reply, _ in kept.waiters:
                self._outbox.at_once(reply)
            kept.waiters.clear()
            kept.unpruned |= dict.fromkeys(kept.holders)
            self._prune(kept)

    def _prune(self, kept: Kept) -> None:
        if kept.acknowledged and self._may_prune:
            order = PruneArtifacts(self._term, kept.artifact.owner, kept.artifact, kept.ended)
            for node in kept.unpruned:
                if node != kept.heir and (member := self._membership.live.get(node)):
                    self._outbox.at_once(Notify(member.peer, order))
            kept.unpruned = {node: None for node in kept.unpruned if node == kept.heir}

    def _forget(self, kept: Kept) -> None:
        owner = kept.artifact.owner
        for node in kept.holders:
            del self._owners_on[node][owner]
        self._unfinished.pop(owner, None)
        self._stranded.pop(owner, None)
