"""Which nodes are alive, and under which incarnation."""

from collections import Counter, OrderedDict
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial
from itertools import takewhile

from msgspec.structs import replace

from drumline.control.machine.history import EventLog
from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import NodeRecord
from drumline.control.nodes.health import Health
from drumline.control.nodes.peers import Peers
from drumline.control.nodes.splits import Splits
from drumline.control.nodes.ward_leases import LEASE_MARGIN_S, WardLeases
from drumline.control.scheduling.measurements import Measurements
from drumline.control.scheduling.step_model import Candidate
from drumline.protocol.control_messages import (
    MIN_WARD_LEASE_S,
    WARD_RENEWAL_S,
    Ailments,
    Heard,
    Heartbeat,
    Processor,
    Register,
    Shortage,
)
from drumline.protocol.drain_messages import DrainMode
from drumline.protocol.health_messages import REJOINED_BY_S, NoteHealth, StillAlive
from drumline.protocol.leader_link import PING_INTERVAL_S
from drumline.protocol.types import NodeInfo
from drumline.system import linux

SILENCE_S = 2.0
# Where workers hold leases, nothing replaces them before those end, so a stall is borne for nearly as long.
LEASED_SILENCE_S = MIN_WARD_LEASE_S - WARD_RENEWAL_S
# Logical nodes compete for their host's cores, so that a crowded one is slow to be heard.
SILENCE_PER_NEIGHBOUR_S = 0.01
REST_PER_NEIGHBOUR_S = 0.001  # Its nodes also send fewer heartbeats, to spare the host and the leader.
MAX_SILENCE_S = 30.0
HEARING_S = 0.25
QUIET_S = 2 * PING_INTERVAL_S  # A busy node's pulse has come by then.
NEWCOMER_S = 10.0
HELD_UP_S = 8.0  # More, for a node that the leader can see waiting for its host.
LATENESS_HALF_LIFE_S = 10.0
REPORT_WAIT_S = 3.0
HEARSAY_S = 1.1  # For a cut-off node to learn from its peers that a new leader has given up on it.
COPIES_REQUIRED = 2
NODES_NAMED = 10
LEFT_AFTER_S = 3600.0
_REACH = linux.signal_reach()


@dataclass(eq=False, slots=True)
class MemberNode:
    """A live node that this leader has heard from."""

    info: NodeInfo
    peer: int
    heard_at: float
    connected_at: float
    is_ready: bool = False  # Its `Register` has been answered, so it can take orders.
    excused_until: float = 0  # Time to be heard, after it was last seen held up.
    rest_s: float = 0  # Added to the wait for its next heartbeat.
    ward_leases_s: tuple[float, float] = (MIN_WARD_LEASE_S,) * 2  # The last two: one may not have arrived.
    peers: list[list[str]] | None = None  # The last that it was told.
    reported_at: float = 0  # What follows.
    store_bytes: int = 0
    spilled_bytes: int = 0
    spare_memory_bytes: int | None = None
    free_disk_bytes: int | None = None
    worker_memory_bytes: int | None = None
    shortages: dict[str, Shortage] = field(default_factory=dict)
    copied_bytes: dict[str, int] = field(default_factory=dict)
    health: Health = field(default_factory=Health)


class Membership:
    """Owns the nodes' records. A node that was declared dead returns only under a higher incarnation."""

    def __init__(self, outbox: Outbox, events: EventLog, records: list[NodeRecord], in_doubt: bool) -> None:
        self._outbox, self._events, self._in_doubt = outbox, events, in_doubt
        self.records = {record.id: record for record in records}
        self.live: dict[str, MemberNode] = {}
        self.by_peer: dict[int, MemberNode] = {}
        self._peers: Peers | None = None  # Until the live nodes change.
        self.measurements = Measurements()
        self.hosts = self.measurements.hosts
        self._zones: Counter[str] = Counter()  # Of live nodes.
        self._ailing: set[str] = set()  # Live nodes that may lack room, so that not all need a look.
        # Believed alive by the last leader, and still in time to report to this one.
        self.expected = {record.id: record for record in records if record.state == "alive"}
        # Dead nodes count too: they may have returned in a history that the records lack.
        awaited_states = ("unheard", "dead") if in_doubt else ("unheard",)
        self.unheard = {record.id for record in records if record.state in awaited_states}
        self._have_all_run_on = bool(self.expected)  # Through the change of leader.
        self._dead_since = {each.id: 0.0 for each in records if each.state == "dead" and not each.has_left}
        self._removed = {record.id for record in records if record.state == "removed"}
        self._draining = {record.id for record in records if record.drain}
        self._of_old_release = {record.id for record in records if not record.follows_reboots}
        self._rebooted = {record.id for record in records if record.rebooted_as} - self._removed
        self._by_last_heard: OrderedDict[str, MemberNode] = OrderedDict()
        self._rotation: OrderedDict[str, MemberNode] = OrderedDict()
        self.saved_revision = 0  # At the newest commit that this leader has made.
        self.first_revision = outbox.revision
        self.epoch = outbox.cluster.epoch  # As far as it is durable.
        self._deeds = outbox.cluster.deeds  # Likewise.
        self.ward_leases = WardLeases(outbox)
        self.splits = Splits(outbox, records)
        self._first_peers = Peers(each.info for each in self.expected.values())
        self.is_held_up: Callable[[int], bool] = lambda pid: False  # For a node on the leader's own host.
        self.crosses_link: Callable[[int], bool] = lambda peer: False  # As a container's connection does.
        self._longest_gap_s = 0.0
        crowds = Counter(record.info.host for record in self.expected.values()).values()
        self._report_wait_s = REPORT_WAIT_S + SILENCE_PER_NEIGHBOUR_S * max(crowds, default=0)
        self._report_by = self._report_wait_s

    @property
    def copies_required(self) -> int:
        """A dead node still counts: only a cluster that has just one node may keep just one copy."""
        return COPIES_REQUIRED if len(self.records) - len(self._removed) > 1 else 1

    @property
    def spans_hosts(self) -> bool:
        """A dead node's host still counts, as the node does."""
        return len(self.hosts) > 1 or len(self._known_hosts()) > 1

    @property
    def zones(self) -> set[str]:
        """Those that can take copies. A lost zone does not count, or its loss could stop all saving."""
        return set(self._zones - Counter(self.live[id].info.zone for id in self.draining))

    @property
    def zones_with_room(self) -> set[str]:
        """Those that saving waits for. The others get their copies once they can take them."""
        self._ailing = {id for id in self._ailing if self.live[id].health.lack_of_room(self._outbox.now)}
        return set(self._zones - Counter(self.live[id].info.zone for id in self.draining | self._ailing))

    @property
    def closed_to_copies(self) -> set[str]:
        return self.draining | {id for id in self._ailing if self.live[id].health.ailments.disk}

    def note_deed(self) -> None:
        """A job has recorded what must not be done twice. By the count, nodes expose records that lack it."""
        cluster = self._outbox.cluster
        cluster.deeds += 1
        self._outbox.save(cluster)
        self._outbox.when_durable(partial(setattr, self, "_deeds", cluster.deeds))

    def note_full(self, nodes: Iterable[str]) -> None:
        for id in self.live.keys() & nodes:
            self.live[id].health.refused_at = self._outbox.now
            self._ailing.add(id)

    def note_ailments(self, member: MemberNode, ailments: Ailments) -> None:
        if not member.health.ailments.is_stuck:
            member.health.unstuck_at = self._outbox.now
        member.health.ailments = ailments
        if ailments.disk:
            self._ailing.add(member.info.id)

    def with_hung_disks(self) -> list[str]:
        return sorted(id for id in self._ailing if not self.live[id].health.can_be_read)

    def stuck(self) -> list[str]:
        """The nodes to do without until their disks answer."""
        return [id for id in self.with_hung_disks() if self.does_without(id, self.live[id].health.ailments)]

    def does_without(self, id: str, ailments: Ailments) -> bool:
        """A stall of most disks, as of a server that they share, is waited out."""
        if not ailments.is_stuck:
            return False
        others = [
            each.health.can_be_read for other, each in self.live.items() if other != id and each.info.slots
        ]
        return 2 * sum(others) > len(others)

    def lacking_machine(self) -> str | None:
        """What must happen before a checkpoint can be saved, if anything."""
        if len(self.live) < self.copies_required:
            return "a dead node to return or be removed: a checkpoint needs two machines, and one is alive"
        if len(self.hosts) < 2 and self.spans_hosts:
            away = [each.id for each in self._kept() if self._host_of(each) not in self.hosts]
            return (
                f"dead nodes to return or be removed ({', '.join(sorted(away)[:NODES_NAMED])}): "
                "a checkpoint needs two machines, and all live nodes are on one host"
            )
        return None

    def unbroken(self, nodes: Iterable[str], incarnations: Mapping[str, int]) -> list[str]:
        """Those that are alive, and have not rejoined since they had these incarnations.

        A draining node may have been released already, so it counts only if the others are too few.
        """
        if leaving := self.draining:
            hosts = [member.info.host for id, member in self.live.items() if id not in leaving]
            if len(hosts) < COPIES_REQUIRED or (len(set(hosts)) < 2 and self.spans_hosts):
                leaving = set()
        infos = (self.live[id].info for id in nodes if id in self.live and id not in leaving)
        return [info.id for info in infos if incarnations.get(info.id, info.incarnation) == info.incarnation]

    @property
    def complete(self) -> bool:
        """Whether any saved checkpoint that the records lack would have been reported by now."""
        # Nodes that have run on would have heard of the return of one that had left.
        have_left = self._have_all_run_on and all(self.records[id].has_left for id in self.unheard)
        return not self.expected and (len(self.unheard) < self.copies_required or have_left)

    @property
    def has_waited_for_reports(self) -> bool:
        """Whether every running node has had the time to find this leader."""
        return self._outbox.now > self._report_by

    @property
    def draining(self) -> set[str]:
        return {id for id in self._draining if id in self.live}

    def set_drain(self, id: str, mode: DrainMode | None) -> None:
        self.records[id].drain, self.records[id].has_left = mode, self.records[id].has_left and bool(mode)
        self._outbox.save(self.records[id])
        (self._draining.add if mode else self._draining.discard)(id)

    def note_left(self, id: str) -> None:
        self.records[id].has_left = True
        self._outbox.save(self.records[id])

    def note_long_dead(self) -> None:
        """Call it as time passes, while the records are known to be current."""
        since = self._outbox.now - LEFT_AFTER_S
        for id in list(takewhile(lambda id: self._dead_since[id] < since, self._dead_since)):
            del self._dead_since[id]
            self.note_left(id)

    def infos(self) -> list[NodeInfo]:
        return [member.info for member in self.live.values()]

    def candidates(self, room: Iterable[tuple[NodeInfo, int]], slots_per_worker: int) -> list[Candidate]:
        return self.measurements.candidates(room, slots_per_worker, self._outbox.now)

    def note_trouble(self, node: str, why: str) -> None:
        if member := self.live.get(node):
            member.health.failed_at, member.health.failure = self._outbox.now, why

    def trouble(self, node: str) -> str | None:
        """Programs, gangs, tasks and actors all go to other nodes first."""
        member = self.live.get(node)
        return member.health.trouble(self._outbox.now) if member else None

    def could_return(self) -> list[NodeInfo]:
        """The live nodes, and the dead ones that nobody has given up on."""
        return [record.info for record in self._kept()]

    def is_continuing(self, node: NodeInfo) -> bool:
        record = self.records.get(node.id)
        return record is not None and record.state == "alive" and record.info == node

    def last_told(self, record: NodeRecord) -> int:
        """The newest revision that a node can have heard of. It is fixed when the node dies."""
        if record.id in self.expected:
            return self.first_revision
        return self._outbox.revision if record.last_told is None else record.last_told

    def rotate(self) -> Iterator[MemberNode]:
        """The live nodes that take work, beginning with the one that has gone longest without a turn."""
        for _ in range(len(self._rotation)):
            id, member = next(iter(self._rotation.items()))
            self._rotation.move_to_end(id)
            if id not in self._draining:
                yield member

    def former_id(self, request: Register) -> str | None:
        """Under which its folder was last here. A default id has an address, which a reboot can change."""
        record = self.records.get(request.witness.node) if request.witness else None
        if not record or record.state == "removed" or record.id in self.live:
            return None
        is_new = request.node.id not in self.records or request.node.id in self._removed
        return record.id if is_new else None

    def join(self, request: Register) -> NodeInfo:
        """Record a new incarnation. Any earlier one must have been declared dead."""
        id = request.node.id
        self.splits.forget(id)  # A node ends its work when it learns of its death.
        previous = self.records[id].info.incarnation if id in self.records else 0
        info = replace(request.node, incarnation=max(previous, request.node.incarnation) + 1)
        if previous:
            self._note_reboot(self.records[id], info)
        if former := self.former_id(request):
            self._note_reboot(self.records[former], info)
            self.remove(former, f"its folder has come back as {id}")
        if not self.live and len(known := self._known_hosts()) == 1:  # No two hosts have run together.
            self._rename_host(known.pop(), info.host)
        drain = self.records[id].drain if previous and request.node.incarnation else None
        self.records[id] = NodeRecord(id, info, request.pid, request.dir, request.versions, "alive")
        self.records[id].follows_reboots = True
        self.records[id].reach = request.reach
        self.set_drain(id, drain)
        self._events.add("node joined", id, f"incarnation {info.incarnation}, at {info.address}")
        self.unheard.discard(id)
        self._dead_since.pop(id, None)
        self._removed.discard(id)
        self._rebooted.discard(id)
        return info

    def connect(self, info: NodeInfo, peer: int, processor: Processor) -> MemberNode:
        self._forget(info.id)
        member = MemberNode(info, peer, self._outbox.now, self._outbox.now)
        member.ward_leases_s = (self.ward_leases.longest_s,) * 2  # It keeps its last until it hears another.
        self.live[info.id] = self.by_peer[peer] = member
        self._rotation[info.id] = member
        self.measurements.add(info, processor)
        self._zones[info.zone] += 1
        self._note_old_reboots(info)
        if self.hosts[info.host] == 1:  # Its host has not booted again after all.
            for id in sorted(id for id in self._rebooted if self.records[id].info.host == info.host):
                self._set_rebooted(self.records[id], None)
        if self._outbox.now <= self._report_by:  # Each report extends the wait for the others.
            self._report_by = min(self._outbox.now + self._report_wait_s, 2 * MAX_SILENCE_S)
        return member

    def mark_ready(self, member: MemberNode) -> None:
        """Its silence counts from now, since it sends nothing while it waits for its incarnation."""
        member.is_ready, member.heard_at = True, self._outbox.now
        self._by_last_heard[member.info.id] = member

    def hear(self, member: MemberNode, beat: Heartbeat) -> Heard:
        member.store_bytes, member.spilled_bytes = beat.store_bytes, beat.spilled_bytes
        member.shortages, member.spare_memory_bytes = beat.shortages, beat.spare_memory_bytes
        member.free_disk_bytes, member.worker_memory_bytes = beat.free_disk_bytes, beat.worker_memory_bytes
        member.copied_bytes, member.reported_at = beat.copied_bytes, self._outbox.now
        self.note_ailments(member, beat.ailments)
        self._note_alive(member)
        member.rest_s = REST_PER_NEIGHBOUR_S * (self.hosts[member.info.host] - 1)
        if beat.sample:
            self.measurements.note_sample(member.info, beat.sample)
        wanted = self.measurements.next_sample(member.info, self._outbox.now)
        # Longer than any silence that is put up with, so that it ends nothing on a node that counts as alive.
        lease_s = MIN_WARD_LEASE_S - SILENCE_S + self._silence_limit_s + self._allowance_s(member)
        lease_s = self.ward_leases.grant(lease_s)
        member.ward_leases_s = member.ward_leases_s[1], lease_s
        member.peers = self._peers_of(member)
        return Heard(
            member.rest_s,
            self.saved_revision,
            wanted,
            self.epoch,
            lease_s,
            self._is_afar(member.info.id),
            self._deeds,
            member.peers,
            bool(self.expected),
            self.splits.lone_host,
        )

    def _peers_of(self, member: MemberNode) -> list[list[str]]:
        self._peers = self._peers or Peers(self.infos())
        return self._peers.of(member.info)

    def doubt_silence(self, id: str, quiet_at: float) -> None:
        """Call it before the node is declared dead. On a lone host, the leader itself ends a node's work."""
        record, member = self.records[id], self.live.get(id)
        if self.spans_hosts or self.is_out_of_reach(id):
            peers = (member.peers or self._peers_of(member)) if member else self._first_peers.of(record.info)
            self.splits.add(record, peers, quiet_at)

    def heard_since(self, moment: float) -> Iterator[str]:
        """The addresses of the nodes that could have told a cut-off peer of this leader by then or later."""
        for each in self._by_last_heard.values():
            if each.heard_at >= max(moment, each.connected_at + REJOINED_BY_S):
                yield each.info.address

    def _is_afar(self, id: str) -> bool:
        """Whether its machine can stand still while others go on."""
        return len(self.hosts) > 1 or self.is_out_of_reach(id)

    def is_out_of_reach(self, id: str) -> bool:
        """Whether this leader cannot signal the node's processes."""
        return id in self.records and self.records[id].reach not in ("", _REACH)

    def hear_pulse(self, pulse: StillAlive) -> bool:
        """It never brings back a node that has been declared dead."""
        if (member := self.live.get(pulse.node)) and member.info.incarnation == pulse.incarnation:
            self._note_alive(member)
            return True
        return False

    def note_health(self, note: NoteHealth) -> None:
        self._events.add(note.kind, note.node, f"by job {note.caller.job}: {note.text}")
        if member := self.live.get(note.node):
            member.health.shunned_by.pop(note.caller, None)
            if note.kind == "node shunned":
                member.health.shunned_by[note.caller] = note.text

    def _note_alive(self, member: MemberNode) -> None:
        if member.is_ready:
            self._longest_gap_s = max(self._longest_gap_s, self._outbox.now - member.heard_at - member.rest_s)
            member.heard_at = self._outbox.now
            self._by_last_heard.move_to_end(member.info.id)

    def quiet_at(self, id: str) -> float:
        """By when a silent node's workers and programs have ended, if the node is paused or cut off."""
        if not (member := self.live.get(id)):  # It fell silent before this leader began.
            return max(self.ward_leases.inherited_until, self._outbox.now + HEARSAY_S)
        return member.heard_at + PING_INTERVAL_S + member.rest_s + max(member.ward_leases_s) + LEASE_MARGIN_S

    @property
    def _silence_limit_s(self) -> float:
        return min(max(SILENCE_S, 2 * self._longest_gap_s), MAX_SILENCE_S)

    def _allowance_s(self, member: MemberNode) -> float:
        return max(member.rest_s, SILENCE_PER_NEIGHBOUR_S * (self.hosts[member.info.host] - 1))

    def silent(self, elapsed_s: float) -> list[str]:
        """The nodes to declare dead. Late heartbeats from live nodes make the limit longer for a while."""
        self._longest_gap_s *= 0.5 ** (elapsed_s / LATENESS_HALF_LIFE_S)
        overdue = list(self.expected) if self.has_waited_for_reports else []
        for id, member in self._by_last_heard.items():
            excess_s = self._outbox.now - member.heard_at - self._silence_limit_s
            if excess_s <= 0:
                break
            if self._is_afar(id) or self.crosses_link(member.peer):  # A link's queue can delay it.
                excess_s -= max(LEASED_SILENCE_S - self._silence_limit_s, 0)
            if (excess_s := excess_s - self._allowance_s(member)) > 0 and not self._excuse(member, excess_s):
                overdue.append(id)
        return overdue

    def quiet(self) -> list[str]:
        """The nodes that are later than any live one has lately been. If most are, the trouble is here."""
        since = self._outbox.now - max(QUIET_S, self._longest_gap_s + HEARING_S)
        late = takewhile(lambda member: member.heard_at < since, self._by_last_heard.values())
        ids = sorted(member.info.id for member in late if member.heard_at + member.rest_s < since)
        return ids if 2 * len(ids) <= len(self.live) else []

    def newcomers(self) -> list[str]:
        return [id for id, each in self.live.items() if self._outbox.now - each.connected_at < NEWCOMER_S]

    def _excuse(self, member: MemberNode, excess_s: float) -> bool:
        """Load can keep even a node's pulse from running."""
        record = self.records[member.info.id]
        if excess_s < HELD_UP_S and record.reach == _REACH and self.is_held_up(record.pid):
            member.excused_until = self._outbox.now + HEARING_S
        return self._outbox.now < member.excused_until

    def declare_dead(self, id: str, cause: str, was_stopped: bool = False) -> None:
        record = self.records[id]
        record.state, record.last_told = "dead", self.last_told(record)
        self._dead_since[id] = self._outbox.now
        self._have_all_run_on &= id not in self.expected
        if self._in_doubt and id in self.expected:
            record.state = "unheard"
            self.unheard.add(id)
        self._outbox.save(record)
        self._events.add("node stopped" if was_stopped or record.drain else "node died", id, cause)
        self._forget(id)

    def stop_awaiting(self) -> None:
        """The records are known to be current, so a node that stayed silent has nothing to add."""
        while self.unheard:
            record = self.records[self.unheard.pop()]
            record.state = "dead"
            self._outbox.save(record)

    def remove(self, id: str, cause: str = "an operator gave up on it") -> None:
        # The record stays, so that incarnations still rise if the node does return.
        self.records[id].state = "removed"
        self.splits.forget(id)
        self._outbox.save(self.records[id])
        self._events.add("node removed", id, cause)
        self.unheard.discard(id)
        self._removed.add(id)
        self._rebooted.discard(id)

    def _kept(self) -> Iterator[NodeRecord]:
        return (record for record in self.records.values() if record.state != "removed")

    def _host_of(self, record: NodeRecord) -> str:
        return record.info.host if record.id in self.live else record.rebooted_as or record.info.host

    def _known_hosts(self) -> set[str]:
        return set(map(self._host_of, self._kept()))

    def _note_reboot(self, before: NodeRecord, now: NodeInfo) -> None:
        """A host's name changes when it boots. Its nodes that are still away do not make a second host."""
        old = self._host_of(before)
        if old == now.host or old in self.hosts:
            return
        # A node's address may move with it, so it is those of the nodes that are there already that tell.
        there = {_ip_of(each.info) for each in self._kept() if self._host_of(each) == now.host}
        if not there or _ip_of(before.info) in there:
            self._rename_host(old, now.host)

    def _rename_host(self, old: str, new: str) -> None:
        for record in (each for each in self._kept() if self._host_of(each) == old != new):
            self._set_rebooted(record, new)

    def _set_rebooted(self, record: NodeRecord, host: str | None) -> None:
        record.rebooted_as = host
        (self._rebooted.add if host else self._rebooted.discard)(record.id)
        self._outbox.save(record)

    def _note_old_reboots(self, now: NodeInfo) -> None:
        """For the boots that an earlier release saw, only the address is left to go by."""
        self._of_old_release.discard(now.id)
        for record in map(self.records.__getitem__, self._of_old_release):
            if self._host_of(record) not in self.hosts and _ip_of(record.info) == _ip_of(now):
                self._set_rebooted(record, now.host)

    def _forget(self, id: str) -> None:
        self.expected.pop(id, None)
        self._peers = None
        if member := self.live.pop(id, None):
            del self.by_peer[member.peer], self._rotation[id]
            self._by_last_heard.pop(id, None)
            self._ailing.discard(id)
            self.measurements.remove(member.info)
            self._zones -= Counter([member.info.zone])


def _ip_of(node: NodeInfo) -> str:
    return node.address.rpartition(":")[0]
