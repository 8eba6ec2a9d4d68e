"""What is known of each machine's speed and distance. Nothing here is durable.

Nodes take small samples when a heartbeat's answer asks for them. Distances are measured only to a few
landmarks, so their number grows with the machines, and not with pairs of them.
"""

import heapq
import zlib
from collections import Counter, deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from statistics import fmean, median, median_low
from typing import NamedTuple

from drumline.control.scheduling.step_model import Candidate
from drumline.protocol.control_messages import Processor, SpeedSample, TakeSpeedSample
from drumline.protocol.types import NodeInfo
from drumline.rpc.sockets import split_address

LANDMARKS = 16
LANDMARKS_AT_ONCE = 4  # While some are still unmeasured.
FIRST_SAMPLES_INTERVAL_S, SAMPLE_INTERVAL_S = 0.4, 2.0
SPEED_SAMPLES, TRIP_SAMPLES = 16, 3  # How many are kept.
REPORT_HALF_LIFE_S = 300.0


@dataclass(slots=True)
class _Site:
    """The nodes at one network address, of which one samples for all."""

    addresses: dict[str, str] = field(default_factory=dict)  # By node.
    round_trips: dict[str, deque[float]] = field(default_factory=dict)  # By landmark, the stalest first.
    due_at: float = 0

    def round_trips_s(self) -> dict[str, float]:
        """Differences under 0.1 ms are noise."""
        return {landmark: round(median_low(trips), 4) for landmark, trips in self.round_trips.items()}


class _Report(NamedTuple):
    """How a node's members really fared."""

    slowness: float
    at: float


def _site_of(node: NodeInfo) -> str:
    return split_address(node.address)[0] if node.address else ""


def _hash(site: str) -> int:
    """Landmarks are chosen by hash, since the order of joining tends to follow racks."""
    return zlib.crc32(site.encode())


class Measurements:
    """Owns the samples of live nodes, decides which to ask for next, and describes nodes for placement."""

    def __init__(self) -> None:
        self.hosts: Counter[str] = Counter()  # Of live nodes.
        self.processors: dict[str, str] = {}  # By node.
        self._hyperthreaded: set[str] = set()  # Nodes.
        self._sites: dict[str, _Site] = {}
        self._landmarks: list[str] = []
        self._work_s: dict[str, deque[float]] = {}  # By host.
        self._reports: dict[str, _Report] = {}  # By node.

    def add(self, node: NodeInfo, processor: Processor) -> None:
        self.hosts[node.host] += 1
        self.processors[node.id] = processor.kind
        if processor.has_hyperthreads:
            self._hyperthreaded.add(node.id)
        self._sites.setdefault(site := _site_of(node), _Site()).addresses[node.id] = node.address
        self._landmarks = heapq.nsmallest(LANDMARKS, dict.fromkeys([*self._landmarks, site]), key=_hash)

    def kind_of(self, nodes: Iterable[str]) -> str | None:
        """Their kind of processor, if all of the live ones have the same."""
        kinds = {self.processors[node] for node in nodes if node in self.processors}
        return kinds.pop() if len(kinds) == 1 else None

    def remove(self, node: NodeInfo) -> None:
        del self.processors[node.id], self._sites[site := _site_of(node)].addresses[node.id]
        self._hyperthreaded.discard(node.id)
        self._reports.pop(node.id, None)
        self.hosts[node.host] -= 1
        if not self.hosts[node.host]:
            del self.hosts[node.host]
            self._work_s.pop(node.host, None)
        if not self._sites[site].addresses:
            del self._sites[site]
            if site in self._landmarks:
                self._landmarks = heapq.nsmallest(LANDMARKS, self._sites, key=_hash)

    def next_sample(self, node: NodeInfo, now: float) -> TakeSpeedSample | None:
        """What the node should measure before its next heartbeat, if anything."""
        site = self._sites[name := _site_of(node)]
        if len(self._sites) == 1 or now < site.due_at:  # One machine has none to be compared with.
            return None
        others = [landmark for landmark in self._landmarks if landmark != name]
        site.round_trips = known = {each: trips for each, trips in site.round_trips.items() if each in others}
        # Twice at first, since a machine that is just starting is busy.
        new = [each for samples in (0, 1) for each in others if len(known.get(each, ())) == samples]
        chosen = new[:LANDMARKS_AT_ONCE] or list(known)[:1]
        site.due_at = now + (FIRST_SAMPLES_INTERVAL_S if new else SAMPLE_INTERVAL_S)
        return TakeSpeedSample([next(iter(self._sites[landmark].addresses.values())) for landmark in chosen])

    def note_sample(self, node: NodeInfo, sample: SpeedSample) -> None:
        self._work_s.setdefault(node.host, deque(maxlen=SPEED_SAMPLES)).append(sample.work_s)
        known = self._sites[_site_of(node)].round_trips
        for address, round_trip_s in sample.round_trips.items():
            landmark = split_address(address)[0]
            known[landmark] = known.pop(landmark, deque(maxlen=TRIP_SAMPLES))
            known[landmark].append(round_trip_s)

    def note_members(self, slowness: Mapping[str, float], now: float) -> None:
        """What a gang has seen, by node: its turns against those of the other nodes.

        This outweighs the samples at first, and then fades, so that a machine gets another chance.
        """
        for id in slowness.keys() & self.processors.keys():
            self._reports[id] = _Report(slowness[id], now)

    def candidates(
        self, room: Iterable[tuple[NodeInfo, int]], slots_per_worker: int, now: float
    ) -> list[Candidate]:
        """Describe nodes that have so many slots to give. What is not measured yet is taken to be usual."""
        # Times jump as a core's hyperthread is used or not, so take the mean, without the worst sample.
        # A host steals time in spells, so two bad samples in a row count at once.
        work_s = {
            host: max(fmean(sorted(samples)[:-1] or samples), min(list(samples)[-2:]))
            for host, samples in self._work_s.items()
        }
        usual_work_s = median(work_s.values() or [1])
        trips = {name: site.round_trips_s() for name, site in self._sites.items()}
        usual_trips = {
            landmark: median_low([known[landmark] for known in trips.values() if landmark in known] or [0])
            for landmark in self._landmarks
        }

        def describe(node: NodeInfo, slots: int) -> Candidate:
            slowness = work_s.get(node.host, usual_work_s) / usual_work_s
            report = self._reports.get(node.id, _Report(slowness, now))
            weight = 0.5 ** ((now - report.at) / REPORT_HALF_LIFE_S)
            known = trips[site := _site_of(node)] | {site: 0}
            return Candidate(
                node.id,
                node.host,
                room=slots // slots_per_worker,
                slots_per_worker=slots_per_worker,
                cores=node.cores / self.hosts[node.host],
                taken=node.slots - slots,
                processor=self.processors[node.id],
                has_hyperthreads=node.id in self._hyperthreaded,
                slowness=slowness + weight * (report.slowness - slowness),
                round_trips={landmark: known.get(landmark, usual) for landmark, usual in usual_trips.items()},
            )

        return [describe(node, slots) for node, slots in room]
