"""An all-reduce in at most one round trip, however many nodes take part. Pure.

The members of a node add up their vectors in shared memory. Their leader sends one slice of the sum to each
hub, which adds up all nodes' slices and answers. Every addition is one of `sum_tree`, so the bits are those
of pairwise exchanges. A node whose ranks are not one subtree of it sends a partial sum for each subtree.
"""

from collections import Counter
from collections.abc import Mapping, Sequence

from drumline.protocol.sum_tree import Tree, ranks_in, sum_tree
from drumline.training.collectives.connect import Peer
from drumline.training.collectives.schedule import Buffer, ByteSpan, Schedule

SEGMENT_BYTES = 4 * 2**20  # The longest vector for one schedule.
# Every leader has a link to every hub, so this keeps the links from growing with the square of the nodes.
# With more, long vectors also lost packets, and took longer.
MOST_HUBS = 24
HUBS_ON_FEW_HOSTS = 4
# From here on, waking a node's members once more costs less than leaving all additions to their leader.
SHARE_ADDITIONS_BYTES = 128 * 2**10


class Hubs:
    """Who leads each node, and which leaders can be hubs. All ranks work out the same from the peers."""

    def __init__(self, peers: Sequence[Peer]) -> None:
        leaders: dict[str, int] = {}
        self.leader_of = [leaders.setdefault(peer.node, rank) for rank, peer in enumerate(peers)]
        self.members: dict[int, list[int]] = {leader: [] for leader in leaders.values()}
        for rank, leader in enumerate(self.leader_of):
            self.members[leader].append(rank)
        # By leader, and then by each subtree's lowest rank, which stands for it in the tree between nodes.
        self.subtrees: dict[int, dict[int, Tree]] = {leader: {} for leader in self.members}
        self._between_nodes = self._cut_off_subtrees(sum_tree(len(peers)))
        # Placement gives the lowest ranks to the most central machines. Hubs on one host would share a link.
        seen: Counter[str] = Counter()
        turns = {}
        for leader in self.members:
            seen[peers[leader].host] += 1
            turns[leader] = seen[peers[leader].host]
        self.hubs = sorted(turns, key=turns.__getitem__)[: min(MOST_HUBS, max(len(seen), HUBS_ON_FEW_HOSTS))]

    def partners(self, rank: int) -> set[int]:
        if rank not in self.members:
            return {self.leader_of[rank]}
        return {*self.members[rank], *(self.members if rank in self.hubs else self.hubs)} - {rank}

    def shared_bytes(self, rank: int) -> int:
        """The result comes first, and then a slot for each member. Only what is used takes memory."""
        members = len(self.members[self.leader_of[rank]])
        return (members + 1) * SEGMENT_BYTES if members > 1 else 0

    def schedule(self, rank: int, size: int, width: int, hubs: int) -> Schedule:
        """With no hubs, each leader sends its whole sum to every other, so all of them must be linked.

        Empty frames say when shared memory may be read. A member fills its slot only after it has copied the
        previous result, and the result is written only after all slots are full. So nothing is overwritten
        while it is read.
        """
        schedule, leader = Schedule(), self.leader_of[rank]
        followers, target = self.members[leader][1:], ByteSpan(Buffer.TARGET, 0, size)
        result = ByteSpan(Buffer.SHARED, 0, size) if followers else target
        sums = self._add_inside_node(schedule, rank, result, width)
        if rank != leader:
            schedule.receive(leader)
            schedule.wait(is_long=len(self.members) > 1)
        elif len(self.members) > 1 and hubs:
            self._add_at_hubs(schedule, rank, sums, result, width, self.hubs[:hubs])
        elif len(self.members) > 1:
            for other in self._others(rank):
                schedule.send(other, *sums.values())
            self._add_nodes(schedule, rank, sums, result)
        if followers:
            if rank == leader:
                self._tell_followers(schedule, leader)
            schedule.copy(result, target)
        return schedule

    def _cut_off_subtrees(self, tree: Tree) -> Tree:
        ranks = ranks_in(tree)
        if isinstance(tree, int) or len({self.leader_of[rank] for rank in ranks}) == 1:
            self.subtrees[self.leader_of[ranks[0]]][ranks[0]] = tree
            return ranks[0]
        return self._cut_off_subtrees(tree[0]), self._cut_off_subtrees(tree[1])

    def _others(self, leader: int) -> list[int]:
        """Each leader begins with its successor, so that they do not all send to one node at once."""
        return sorted(self.members.keys() - {leader}, key=lambda other: (other < leader, other))

    def _add_inside_node(
        self, schedule: Schedule, rank: int, result: ByteSpan, width: int
    ) -> dict[int, ByteSpan]:
        """Return where the leader finds the sum of each of the node's subtrees."""
        leader, source = self.leader_of[rank], ByteSpan(Buffer.SOURCE, 0, result.size)
        members = self.members[leader]
        if len(members) == 1:
            return {rank: source}
        first_slot = ByteSpan(Buffer.SHARED, SEGMENT_BYTES, result.size)
        slots = {member: first_slot.repeated(index) for index, member in enumerate(members)}
        # The only node's only subtree is the whole sum.
        outs = slots if len(self.members) > 1 else slots | {leader: result}
        is_shared_out = result.size >= SHARE_ADDITIONS_BYTES
        if is_shared_out or rank != leader:
            schedule.copy(source, slots[rank])
        self._report_to_leader(schedule, rank)
        if not is_shared_out:
            inputs, trees = slots | {leader: source}, self.subtrees[leader].items() if rank == leader else ()
            return {first: _add_up(schedule, tree, inputs, slots, outs[first]) for first, tree in trees}
        if rank == leader:
            self._tell_followers(schedule, leader)
        else:
            schedule.receive(leader)
            schedule.wait()
        share = members.index(rank), len(members), width
        stripes = {member: slot.part(*share) for member, slot in slots.items()}
        for first, tree in self.subtrees[leader].items():
            _add_up(schedule, tree, stripes, stripes, outs[first].part(*share))
        self._report_to_leader(schedule, rank)
        return {first: slots[first] for first in self.subtrees[leader]}

    def _report_to_leader(self, schedule: Schedule, rank: int) -> None:
        if rank not in self.members:
            schedule.send(self.leader_of[rank])  # It leaves with the wait for the leader's answer.
            return
        for follower in self.members[rank][1:]:
            schedule.receive(follower)
        schedule.wait()

    def _tell_followers(self, schedule: Schedule, leader: int) -> None:
        for follower in self.members[leader][1:]:
            schedule.send(follower)
        schedule.wait()

    def _add_at_hubs(
        self,
        schedule: Schedule,
        rank: int,
        sums: dict[int, ByteSpan],
        result: ByteSpan,
        width: int,
        hubs: list[int],
    ) -> None:
        shares = {hub: (index, len(hubs), width) for index, hub in enumerate(hubs)}
        other_hubs = [other for other in self._others(rank) if other in shares]
        for hub in other_hubs:
            schedule.send(hub, *(each.part(*shares[hub]) for each in sums.values()))
        if share := shares.get(rank):
            slices = {first: each.part(*share) for first, each in sums.items()}
            self._add_nodes(schedule, rank, slices, result.part(*share))
            for other in self._others(rank):
                schedule.send(other, result.part(*share))
        for hub in other_hubs:
            schedule.receive(hub, result.part(*shares[hub]))
        schedule.wait(is_long=not share)

    def _add_nodes(self, schedule: Schedule, rank: int, own: dict[int, ByteSpan], out: ByteSpan) -> None:
        first_cell = ByteSpan(Buffer.SCRATCH, 0, out.size)
        cells = {
            first: first_cell.repeated(index) for index, first in enumerate(ranks_in(self._between_nodes))
        }
        for other in self._others(rank):
            schedule.receive(other, *(cells[first] for first in self.subtrees[other]))
        schedule.wait(is_long=True)
        _add_up(schedule, self._between_nodes, cells | own, cells, out)


def _add_up(
    schedule: Schedule,
    tree: Tree,
    inputs: Mapping[int, ByteSpan],
    cells: Mapping[int, ByteSpan],
    out: ByteSpan,
) -> ByteSpan:
    """Return where the sum is: in `out`, unless the tree is one leaf. `cells` may be overwritten."""
    if isinstance(tree, int):
        return inputs[tree]
    lower, upper = (_add_up(schedule, half, inputs, cells, cells[ranks_in(half)[0]]) for half in tree)
    schedule.combine(lower, upper, out)
    return out
