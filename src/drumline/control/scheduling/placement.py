"""Chooses a node for each rank of a gang, by the model of its step. Pure.

Each landmark is tried as the place of the hubs, and each power of two as the size of a node's team. For each
such pair, teams go one by one to whichever node would then finish its step first. So the work grows with the
nodes times the landmarks, and never with pairs of nodes.
"""

import heapq
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple, TypeVar

from drumline.control.scheduling.step_model import (
    TYPICAL_LOAD,
    Candidate,
    StepLoad,
    landmarks_of,
    round_trips_in_step,
    step_around_s,
)
from drumline.protocol.sum_tree import Tree, ranks_in, sum_tree

T = TypeVar("T")

TIE = 1.05  # The model cannot tell steps apart that differ by less.
STAYING = 0.9  # A node that had members may be this much worse than a new one, since it has their rows.
# A step waits for its slowest machine, which on more than these has cost what wider ranks gained.
# See journal/leaving-slow-machines.md.
MOST_HOSTS_FOR_WIDTH = 16


@dataclass(frozen=True)
class GangNeeds:
    workers: int
    load: StepLoad = TYPICAL_LOAD
    processor: str | None = None  # The kind that the run has trained on so far.
    previous: Collection[str] = ()  # The nodes of the last generation.
    avoid: Collection[str] = ()  # These two are used only as a last resort.
    avoid_pairs: Collection[tuple[str, str]] = ()
    replicas: int = 1
    troubled: Collection[str] = ()  # Likewise, but before another kind of processor.
    fewest: int | None = None  # If set, the ranks may share the room of so many.
    crashing: Collection[str] = ()  # This job's members keep dying on them. They count as troubled.
    most_slots: int = 0  # As in `AdmitGang`.


class _Option(NamedTuple):
    step_s: float
    members: Counter[Candidate]
    landmark: str


def place(needs: GangNeeds, candidates: Sequence[Candidate]) -> list[Candidate]:
    """A node for each rank, or none at all if the gang does not fit. Earlier candidates win ties.

    A node gets more ranks than it has room for only if the gang may share.
    """
    shunned = left_out(needs.avoid, needs.avoid_pairs, {node.id: node.room for node in candidates})
    reachable = [node for node in candidates if node.id not in shunned]
    troubled = {*needs.troubled, *needs.crashing}
    sound = [node for node in reachable if node.id not in troubled]
    own_kind = [node for node in reachable if node.processor == needs.processor]
    best = [node for node in sound if node.processor == needs.processor]
    fewest = needs.fewest or needs.workers
    first = sound if _room(best) >= needs.workers else []
    # A gang that needs shunned nodes anyway still keeps off the troubled ones, if it can.
    calm = [node for node in candidates if node.id not in troubled]
    if _room([node for node in calm if node.processor == needs.processor]) < needs.workers:
        calm = []
    elif any(node.id in needs.crashing for node in candidates):
        # A shunned node may cost time, but one that kills members ends the run.
        return place(needs, [node for node in candidates if node.id not in needs.crashing])
    for usable in first, own_kind, sound, reachable, calm, candidates:
        # Ranks rather share slots than round otherwise, or use a link that has failed.
        if fewest <= _room(usable) < needs.workers and usable is not sound:
            return _by_rank(_shared(needs, usable))
        if _room(usable) >= needs.workers:
            kinds = (_widest(needs, nodes) for nodes in _alike(needs, usable))
            options = [option for nodes in kinds for option in _options(needs, nodes)]
            if needs.replicas > 1:
                options = _with_most_twins(options, usable)
            limit_s = TIE * min(option.step_s for option in options)
            return _by_rank(min((option for option in options if option.step_s <= limit_s), key=_preference))
    return []


def crowding(ranks: Mapping[T, int], room: Mapping[T, int]) -> float:
    """The most ranks for each one that a node has room for. The step takes about so many times as long."""
    return max(1, *(count / max(1, room[node]) for node, count in ranks.items()))


def _shared(needs: GangNeeds, nodes: Sequence[Candidate]) -> _Option:
    """Each further rank goes where it crowds least, since the fullest node sets the pace."""
    members = Counter({node: node.room for node in nodes if node.room})

    def offer(index: int) -> tuple[float, int]:
        return nodes[index].slowness * (members[nodes[index]] + 1) / nodes[index].room, index

    heapq.heapify(offers := [offer(index) for index, node in enumerate(nodes) if node.room])
    for _ in range(needs.workers - members.total()):
        members[nodes[index := heapq.heappop(offers)[1]]] += 1
        heapq.heappush(offers, offer(index))
    steps_s = {each: step_around_s(needs.load, members, each) for each in landmarks_of(nodes)}
    landmark = min(steps_s, key=steps_s.__getitem__)
    return _Option(steps_s[landmark], members, landmark)


def _preference(option: _Option) -> tuple[int, int, float]:
    """Each further machine may prove slower than its samples. A host's logical nodes just share its work."""
    return len({node.host for node in option.members}), -len(option.members), option.step_s


def _with_most_twins(options: list[_Option], nodes: Sequence[Candidate]) -> list[_Option]:
    """Best on nodes of their own, since the model does not see twins crowd a node."""
    lacking = [
        (_without_twin(each, nodes), _without_twin(each, [node for node in nodes if not each.members[node]]))
        for each in options
    ]
    fewest = min(lacking)
    return [each for each, counts in zip(options, lacking, strict=True) if counts == fewest]


def _without_twin(option: _Option, nodes: Sequence[Candidate]) -> int:
    """How many members could have no replica. A team's twin is whole, and on another node."""
    free, lacking = {node: node.room - option.members[node] for node in nodes}, 0
    for node, count in option.members.most_common():
        others = (other for other in free if other is not node and other.processor == node.processor)
        if twin := next((other for other in others if free[other] >= count), None):
            free[twin] -= count
        else:
            lacking += count
    return lacking


def _room(nodes: Sequence[Candidate]) -> int:
    return sum(node.room for node in nodes)


def left_out(nodes: Collection[str], links: Collection[tuple[str, str]], room: Mapping[str, int]) -> set[str]:
    """The nodes, and one end of each link between those that have room."""
    # Members may find a machine silent before the controller does. That says nothing against their own.
    pairs = [pair for pair in links if pair[0] in room and pair[1] in room]
    # A node with a broken link tends to appear in many pairs, so it is the one to leave out.
    blame = Counter(node for pair in pairs for node in pair)
    shunned = set(nodes)
    for pair in pairs:
        if shunned.isdisjoint(pair):
            shunned.add(max(pair, key=lambda node: (blame[node], -room[node])))
    return shunned


def _alike(needs: GangNeeds, nodes: Sequence[Candidate]) -> list[Sequence[Candidate]]:
    """The sets of nodes to choose within. Processors of different kinds may round differently."""
    kinds: dict[str | None, list[Candidate]] = {}
    for node in nodes:
        kinds.setdefault(node.processor, []).append(node)
    if _room(kinds.get(needs.processor, [])) >= needs.workers:
        return [kinds[needs.processor]]
    enough: list[Sequence[Candidate]] = [kind for kind in kinds.values() if _room(kind) >= needs.workers]
    # With a node to spare, a loss does not force the gang onto another kind.
    spare = [kind for kind in enough if _room(kind) - max(node.room for node in kind) >= needs.workers]
    return spare or enough or [nodes]


def _widest(needs: GangNeeds, nodes: Sequence[Candidate]) -> Sequence[Candidate]:
    """The same nodes, as if each member took the most slots with which the gang fits on a few hosts."""
    for width in range(needs.most_slots * (needs.replicas == 1), nodes[0].slots_per_worker, -1):
        rooms = {node: room for node in nodes if (room := node.room * node.slots_per_worker // width)}
        by_host: Counter[str] = Counter()
        for node, room in rooms.items():
            by_host[node.host] += room
        if sum(room for _, room in by_host.most_common(MOST_HOSTS_FOR_WIDTH)) >= needs.workers:
            return [replace(node, room=room, slots_per_worker=width) for node, room in rooms.items()]
    return nodes


def _options(needs: GangNeeds, nodes: Sequence[Candidate]) -> Iterator[_Option]:
    largest = min(needs.workers, max(node.room for node in nodes))
    for team in (2**power for power in range((largest - 1).bit_length() + 1)):
        for landmark in landmarks_of(nodes):
            members = _fill(needs, nodes, team, landmark)
            yield _Option(step_around_s(needs.load, members, landmark), members, landmark)


def _fill(needs: GangNeeds, nodes: Sequence[Candidate], team: int, landmark: str) -> Counter[Candidate]:
    members: Counter[Candidate] = Counter()
    left, trips = needs.workers, round_trips_in_step(-(-needs.workers // team))

    def next_team(index: int) -> tuple[float, int, int]:
        node = nodes[index]
        # Priced as a whole team, or a nearly full node would seem the fastest.
        count = members[node] + min(team, needs.workers)
        end_s = node.work_s(needs.load, count) + trips * node.round_trip_s(landmark)
        return end_s * (STAYING if node.id in needs.previous else 1), count, index

    heapq.heapify(offers := list(map(next_team, range(len(nodes)))))
    while left:
        node = nodes[index := heapq.heappop(offers)[-1]]
        taken = min(team, left, node.room - members[node])
        members[node] += taken
        left -= taken
        if members[node] < node.room:
            heapq.heappush(offers, next_team(index))
    return members


def _by_rank(option: _Option) -> list[Candidate]:
    """The lowest ranks' nodes get the hubs, so the central and fast ones come first."""

    def order(node: Candidate) -> tuple[float, str, str]:
        return node.round_trip_s(option.landmark) + TYPICAL_LOAD.compute_s * node.slowness, node.host, node.id

    return _by_branch({node: option.members[node] for node in sorted(option.members, key=order)})


def _by_branch(members: Mapping[Candidate, int]) -> list[Candidate]:
    """Give each node whole branches of the tree of sums, to add up by itself."""
    left = dict(members)

    def assign(tree: Tree) -> list[Candidate]:
        size = len(ranks_in(tree))
        if node := next((node for node, count in left.items() if count >= size), None):
            left[node] -= size
            return [node] * size
        assert not isinstance(tree, int)
        return assign(tree[0]) + assign(tree[1])

    return assign(sum_tree(sum(members.values())))
