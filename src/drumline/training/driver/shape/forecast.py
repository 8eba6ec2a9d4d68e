"""Predicts a gang's step in other shapes, from one spell of its own. Pure.

A node's turn is its members' work, and the way to the hubs and back. A step waits for the last turn, which
among many nodes is another one each time. So it is taken to be a norm of the mean turns, whose power is
fitted to the measured step.
"""

import math
from bisect import bisect_right
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import starmap
from statistics import median
from typing import NamedTuple

from drumline.protocol.move_messages import Offer

MACHINE_S = 100e-6  # What the hubs spend on each. See journal/placement.md.
SOFTEST = 0.25  # The inverse of the norm's lowest power.
BETTER = 0.9  # A new node must promise this share of an old one's turn, since it lacks the rows.
FAR_BETTER = 2.5  # The usual node is as good as the best one, or as it once was, if that is so much better.
TURNS_GROW = 1.12  # From the limit of one layout's turns to the next one's.
MOST_SWAPS = 16


class Pace(NamedTuple):
    work_s: float
    far_s: float  # The rest of a turn.


class Seat(NamedTuple):
    """A team: ranks that move together."""

    node: str
    ranks: int


@dataclass(frozen=True)
class Limits:
    least: int = 1  # Slots for a rank.
    most: int = 1
    fewest: int = 0  # If set, the ranks may share the slots of so many workers.
    sharing: int = 1  # The most ranks in one worker's slots.
    helped: float = 0.85  # A rank on k slots is k to this power times as fast.

    def width(self, ranks: int, slots: int) -> int:
        return max(self.least, min(self.most, slots // ranks))

    def load(self, ranks: int, slots: int) -> float:
        """The time of their work, over that of a rank with one slot of its own."""
        return max(1, ranks / max(slots // self.least, 1)) / float(self.width(ranks, slots) ** self.helped)

    @lru_cache(64)  # noqa: B019
    def sizes(self, slots: int, workers: int) -> list[int]:
        """A node adds up whole branches of the tree of sums by itself, so powers of two are preferred."""
        room = slots // self.least
        sizes = {2**power for power in range(room.bit_length())} | {room}
        sizes |= {slots // width for width in range(self.least, self.most + 1)}
        if self.fewest:
            sizes |= {room * halves // 2 for halves in range(3, 2 * self.sharing + 1)}
        return sorted({min(size, workers) for size in sizes} - {0})


def movable_size(largest: int, workers: int, spare_rooms: Collection[int]) -> int:
    """A team moves whole. So it is halved if the spare nodes could then take an eighth of the ranks."""
    for size in largest, -(-largest // 2):
        if sum(room // size * size for room in spare_rooms) >= max(size, workers / 8):
            return size
    return largest


def usual_of(values: Collection[float]) -> float:
    """What an untried node is hoped to give."""
    ordered = sorted(values)
    usual = ordered[(len(ordered) - 1) // 3]
    return ordered[0] if FAR_BETTER * ordered[0] < usual else usual


class Forecast:
    def __init__(
        self,
        shape: Mapping[str, int],
        measured: Mapping[str, Pace],
        step_s: float,
        offers: Mapping[str, Offer],
        limits: Limits,
        known: Mapping[str, Pace],
        past: Pace,
    ) -> None:
        """`shape` has each node's ranks. The work of the `known` nodes is a multiple of the usual."""
        self.shape, self.limits, self._known = shape, limits, known
        self._offers = {node: Offer(node, "", ranks * limits.least) for node, ranks in shape.items()}
        self._offers |= offers
        self._usable = list(offers)
        self._turns: dict[tuple[str, int], float] = {}
        self._paces = {
            node: Pace(max(pace.work_s, 1e-6) / self._load(node, shape[node]), pace.far_s)
            for node, pace in measured.items()
        }
        self.present = Pace._make(map(usual_of, zip(*self._paces.values(), strict=True)))
        self.usual = Pace._make(
            then if FAR_BETTER * then < now else now for now, then in zip(self.present, past, strict=True)
        )
        self._usual_sample = usual_of([self._offers[node].slowness for node in shape])
        self._usual_trip_s = usual_of([self._offers[node].round_trip_s for node in shape])
        self.spans_hosts = len({self._offers[node].host for node in shape} - {""}) > 1
        turns_s = list(starmap(self.turn_s, shape.items()))
        self._softness = self._machine_s = 0.0  # One host's nodes are late together.
        if self.spans_hosts:
            self._machine_s = min(MACHINE_S, max(step_s - max(turns_s), 0) / 2 / len(shape))
            self._softness = _fit(turns_s, step_s - self._machine_s * len(shape))
        self._rest_s = max(step_s - (now_s := self._waits_s(turns_s)), 0)
        self._step_s = now_s + self._rest_s

    def standing(self, node: str) -> Pace:
        """As in `known`."""
        pace = self._pace(node)
        return Pace(pace.work_s / self.usual.work_s, pace.far_s)

    def turn_s(self, node: str, ranks: int) -> float:
        if (node, ranks) not in self._turns:
            pace = self._pace(node)
            self._turns[node, ranks] = pace.work_s * self._load(node, ranks) + pace.far_s
        return self._turns[node, ranks]

    def moved(self, seat: Seat, node: str) -> Pace:
        """The standing that a node would have if the team were just as fast there as it is now."""
        loads = (
            self._load(seat.node, self.shape[seat.node]),
            self._load(node, self.shape.get(node, 0) + seat.ranks),
        )
        standing = self.standing(seat.node)
        return Pace(standing.work_s * loads[0] / loads[1], standing.far_s)

    def usual_turn_s(self, node: str) -> float:
        """What the usual node would take in its place."""
        return self.usual.work_s * self._load(node, self.shape[node]) + self.usual.far_s

    def ratio(self, shape: Mapping[str, int]) -> float:
        """The step in that shape, over the present one."""
        return self._ratio(list(starmap(self.turn_s, shape.items())))

    def ratio_if_mended(self, nodes: Collection[str]) -> float:
        return self._ratio(
            [self.usual_turn_s(n) if n in nodes else self.turn_s(n, r) for n, r in self.shape.items()]
        )

    def width(self, shape: Mapping[str, int], limits: Limits | None = None) -> int:
        return max((limits or self.limits).width(ranks, self._slots(node)) for node, ranks in shape.items())

    def helped_since(self, before: "Forecast") -> float:
        """The power for which a node's work on one slot comes out the same at both widths."""
        powers = [
            self.limits.helped - math.log(self._pace(node).work_s / before._pace(node).work_s, widening)
            for node, ranks in self.shape.items()
            if (widening := self.width({node: ranks}) / before.width({node: ranks})) != 1
        ]
        return median(powers or [self.limits.helped])

    def learn(self, node: str, standing: Pace) -> None:
        self._paces[node] = Pace(standing.work_s * self.usual.work_s, standing.far_s)
        self._turns.clear()

    def free_for(self, seat: Seat, shape: Mapping[str, int]) -> list[str]:
        """The other nodes that have room for that team."""
        room = (node for node in self._usable if node != seat.node)
        return [n for n in room if (shape.get(n, 0) + seat.ranks) * self.limits.least <= self._slots(n)]

    def swaps(self, seats: Mapping[int, Seat]) -> tuple[dict[int, str], Counter[str]]:
        """The best free node for each of the worst teams, and the shape once all of those have moved."""
        shape, swaps = Counter(self.shape), {}
        worst = sorted(seats, key=lambda team: -self.turn_s(seats[team].node, shape[seats[team].node]))
        spares = self.free_for(Seat("", min((each.ranks for each in seats.values()), default=0)), shape)
        spares = sorted(spares, key=lambda node: self.turn_s(node, shape[node] + 1))[: 2 * MOST_SWAPS]
        for team in worst[:MOST_SWAPS]:
            old, ranks = seats[team]
            turns_s = {
                node: self.turn_s(node, shape[node] + ranks)
                for node in spares
                if node != old and (shape[node] + ranks) * self.limits.least <= self._slots(node)
            }
            new = min(turns_s, key=lambda node: (turns_s[node], shape[node]), default=None)
            if new and turns_s[new] < BETTER * self.turn_s(old, shape[old]):
                shape.update({old: -ranks, new: ranks})
                swaps[team] = new
            elif new:
                break
        return swaps, +shape

    def layouts(self) -> Iterator[dict[str, int]]:
        """The best nodes come first in each, and get the hubs."""
        workers = sum(self.shape.values())
        for shares in self._shares(workers):
            shape, left = {}, workers
            for size, _, node in sorted(shares, key=lambda each: (-each[0], each[1])):
                if left:
                    shape[node] = min(size, left)
                    left -= shape[node]
            # Twice as many machines show whether more help, and at less risk.
            is_near = len(shape) <= 2 * len(self.shape) or not self.spans_hosts
            if not left and is_near and sum(self.rooms(shape)) >= (self.limits.fewest or workers):
                yield dict(sorted(shape.items(), key=lambda each: self.turn_s(*each)))

    def _shares(self, workers: int) -> Iterator[list[tuple[int, float, str]]]:
        """Each node's ranks and turn: first with as many on each, and then the most within some turn."""
        limits, options = self.limits, {}
        for node in self._usable:
            if sizes := limits.sizes(self._slots(node), workers):
                bonus = BETTER if node in self.shape else 1
                options[node] = sizes, [bonus * self.turn_s(node, size) for size in sizes]
        for size in sorted({size for sizes, _ in options.values() for size in sizes}):
            yield [
                (size, s[sizes.index(size)], node) for node, (sizes, s) in options.items() if size in sizes
            ]
        limit_s = min((turns_s[0] for _, turns_s in options.values()), default=math.inf)
        limit_s = max(limit_s, self._step_s / 100)
        while limit_s < 2 * self._step_s:
            yield [
                (sizes[count - 1], turns_s[count - 1], node)
                for node, (sizes, turns_s) in options.items()
                if (count := bisect_right(turns_s, limit_s))
            ]
            limit_s *= TURNS_GROW

    def rooms(self, shape: Mapping[str, int]) -> list[int]:
        """For how many workers each of its nodes gives slots."""
        return [min(ranks, self._slots(node) // self.limits.least) for node, ranks in shape.items()]

    def _pace(self, node: str) -> Pace:
        if node not in self._paces:
            offer = self._offers.get(node) or Offer(node, "", 0)
            far_s = max(self.usual.far_s + offer.round_trip_s - self._usual_trip_s, 0)
            slowness, far_s = self._known.get(node, (offer.slowness / self._usual_sample, far_s))
            self._paces[node] = Pace(slowness * self.usual.work_s, far_s)
        return self._paces[node]

    def _slots(self, node: str) -> int:
        return self._offers[node].slots if node in self._offers else 0

    def _load(self, node: str, ranks: int) -> float:
        return self.limits.load(ranks, self._slots(node))

    def _ratio(self, turns_s: Sequence[float]) -> float:
        return (self._waits_s(turns_s) + self._rest_s) / self._step_s

    def _waits_s(self, turns_s: Sequence[float]) -> float:
        return _norm(turns_s, self._softness) + self._machine_s * len(turns_s)


def _norm(turns_s: Sequence[float], softness: float) -> float:
    longest_s = max(turns_s)
    if not softness:
        return longest_s
    return longest_s * float(sum((each / longest_s) ** (1 / softness) for each in turns_s) ** softness)


def _fit(turns_s: Sequence[float], step_s: float) -> float:
    softness, change = 0.0, SOFTEST
    for _ in range(7):
        change /= 2
        softness += change * (_norm(turns_s, softness + change) <= step_s)
    return softness
