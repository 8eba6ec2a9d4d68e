"""The slot table: which leases each node has, and how much room is left on it."""

import itertools
from collections import Counter, OrderedDict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from drumline.protocol.sharing import most_workers
from drumline.protocol.types import Lease, NodeInfo


@dataclass(eq=False, slots=True)
class Machine:
    info: NodeInfo
    free: int  # Less what is promised. Negative until revoked leases have ended.
    firm: int  # What would be free if all batch work were revoked and all lent slots taken back.
    asked_at: float | None = None  # When it was asked to prove that it is alive.
    is_draining: bool = False  # It gets no new lease that takes work.
    leases: "dict[str, HeldLease]" = field(default_factory=dict)
    abort_reasons: dict[str, str] = field(default_factory=dict)  # By lease, until the node is told.

    @property
    def has_members(self) -> bool:
        return any(held.lease.kind == "gang" for held in self.leases.values())

    def workers_too_many(self, more: int = 0) -> int:
        """For its memory. Ranks that share slots can fill that, and so leave none to lend with the slots."""
        if len(self.leases) + more <= (most := int(most_workers(self.info))):
            return 0
        held = self.leases.values()
        count = sum(each.lease.rank >= 0 if each.lease.kind == "gang" else each.occupied > 0 for each in held)
        return max(count + more - most, 0)


@dataclass(eq=False, slots=True)
class HeldLease:
    lease: Lease
    machine: Machine
    granted_at: float
    visible: bool = True  # A gang's leases are not sent out until their generation is durable.
    lent: bool = False
    stands_in: bool = False  # It is lent only for a waiting rank that has no slots of its own.
    take_at: float | None = None  # Set once it is revoked.

    @property
    def slots(self) -> int:
        return self.lease.slots

    @property
    def occupied(self) -> int:
        return 0 if self.lent else self.slots


class SlotTable:
    """Owns the leases and slot counts. It indexes nodes by free slots, so finding room takes no scan."""

    def __init__(self, lease_prefix: str) -> None:
        self.machines: OrderedDict[str, Machine] = OrderedDict()  # The least recently given a lease first.
        self.leases: dict[str, HeldLease] = {}
        self.firm = 0  # Over all machines that are not draining.
        self.holders = Counter[str]()  # The slots that batch work cannot give back, by who has them.
        self.outdated: dict[str, None] = {}  # Nodes whose orders must be sent again.
        self.to_ask: set[str] = set()  # Those among them that must answer.
        self.version = 0  # Of the last orders that were sent.
        self.nodes_of: dict[str, set[str]] = {}  # By job: where its attempt has had leases.
        self.on_room: Callable[[Machine], None] = lambda machine: None
        self._by_free: dict[int, OrderedDict[str, Machine]] = {}
        self._lease_prefix = lease_prefix
        self._lease_numbers = itertools.count(1)

    def add_machine(self, info: NodeInfo) -> Machine:
        machine = self.machines[info.id] = Machine(info, info.slots, info.slots)
        self.firm += info.slots
        self._file(machine)
        self.on_room(machine)
        return machine

    def remove_machine(self, machine: Machine) -> None:
        del self.machines[machine.info.id]
        self.set_draining(machine, True)
        self._unfile(machine)

    def set_draining(self, machine: Machine, is_draining: bool) -> None:
        self.firm += machine.firm * (machine.is_draining - is_draining)
        machine.is_draining = is_draining
        if not is_draining:
            self.on_room(machine)

    def ask_for_sign_of_life(self, machine: Machine, now: float) -> None:
        if machine.asked_at is None:
            machine.asked_at = now
            self.ask(machine.info.id)

    def ask(self, node: str) -> None:
        """Have it answer its next orders."""
        self.outdated[node] = None
        self.to_ask.add(node)

    def roomiest(self, at_least: int) -> Iterator[Machine]:
        """Machines with the most free slots first, and among equals the one least recently changed."""
        for free in sorted(self._by_free, reverse=True):
            if free >= at_least:
                yield from self._by_free[free].values()

    def take(self, machine: Machine, slots: int, firm: bool) -> None:
        """Count slots as used, or with a negative number as given back."""
        self._unfile(machine)
        machine.free -= slots
        self._file(machine)
        if firm:
            machine.firm -= slots
            self.firm -= 0 if machine.is_draining else slots
        if slots < 0:
            self.on_room(machine)

    def new_lease_id(self) -> str:
        return f"{self._lease_prefix}-{next(self._lease_numbers)}"

    def add(self, lease: Lease, now: float) -> HeldLease:
        held = self.leases[lease.id] = HeldLease(lease, self.machines[lease.node], now)
        held.machine.leases[lease.id] = held
        self.machines.move_to_end(lease.node)
        self.nodes_of.setdefault(lease.caller.job, set()).add(lease.node)
        self._count(held, lease.slots)
        return held

    def remove(self, held: HeldLease) -> None:
        self.lend(held, False)
        del self.leases[held.lease.id], held.machine.leases[held.lease.id]
        self._count(held, -held.slots)

    def lend(self, held: HeldLease, lent: bool) -> None:
        if held.lent != lent:
            held.lent = lent
            self.take(held.machine, -held.slots if lent else held.slots, firm=False)

    def _count(self, held: HeldLease, slots: int) -> None:
        self.take(held.machine, slots, firm=held.lease.kind != "batch")
        self.outdated[held.lease.node] = None
        if (lease := held.lease).kind != "batch":
            who = f"{f'run {lease.pool}' if lease.kind == 'gang' else 'actors'} of job {lease.caller.job}"
            self.holders[who] += slots
            if not self.holders[who]:
                del self.holders[who]

    def _file(self, machine: Machine) -> None:
        self._by_free.setdefault(machine.free, OrderedDict())[machine.info.id] = machine

    def _unfile(self, machine: Machine) -> None:
        del self._by_free[machine.free][machine.info.id]
