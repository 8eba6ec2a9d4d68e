"""Joins the slot table, the lease pools and the gang queue."""

import math

from drumline.control.machine.outbox import Outbox
from drumline.control.nodes.membership import Membership
from drumline.control.scheduling.gang_queue import GANG_GRACE_S, GangQueue
from drumline.control.scheduling.pools import UNCLAIMED_S, Pools
from drumline.control.scheduling.slots import HeldLease, Machine, SlotTable


class Allocator:
    """Nothing here is durable: a new leader learns it again from nodes and programs."""

    def __init__(self, outbox: Outbox, membership: Membership, lease_prefix: str) -> None:
        self.table = SlotTable(lease_prefix)
        self.pools = Pools(outbox, self.table)
        self.pools.trouble_of = membership.trouble
        self.queue = GangQueue(outbox, membership, self.table, self.pools)
        self.table.on_room = self.pools.note_room
        self._awaits_loans = True

    def lend(self, held: HeldLease, lent: bool) -> None:
        if held.lease.kind == "gang":
            self._lend_member(held, lent)
        else:
            self.pools.lend(held, lent)
        self.fit(held.machine)

    def _lend_member(self, held: HeldLease, lent: bool) -> None:
        """A rank without slots lends a neighbour's. Its task could not run otherwise, on a full cluster."""
        held.stands_in = False
        self.table.lend(held, lent)
        own = (each for each in held.machine.leases.values() if each.lease.pool == held.lease.pool)
        team = [each for each in own if each.lease.kind == "gang" and each.lease.rank >= 0]
        waiting = sum(each.lent for each in team if not each.slots)
        for number, each in enumerate(e for e in team if e.slots and (e.stands_in or not e.lent)):
            each.stands_in = number < waiting
            self.table.lend(each, each.stands_in)

    def fit(self, machine: Machine) -> None:
        """Revoke leases on an overdrawn machine. Running tasks are cut short only for a gang."""
        if not self.pools.is_clear(machine):
            for_gang = self.queue.is_reserving(machine) or any(
                held.lease.kind == "gang" and not held.lent for held in machine.leases.values()
            )
            self.pools.make_room(machine, GANG_GRACE_S if for_gang else math.inf)

    def fit_adopted(self, waited_s: float) -> None:
        """Once programs have had time to say which of an earlier term's leases are lent."""
        if self._awaits_loans and waited_s > UNCLAIMED_S:
            self._awaits_loans = False
            for machine in self.table.machines.values():
                self.fit(machine)

    def set_draining(self, machine: Machine, is_draining: bool) -> None:
        self.queue.note_nodes_changed(dying=machine if is_draining else None)
        self.table.set_draining(machine, is_draining)

    def remove_machine(self, machine: Machine) -> None:
        """Its leases must have ended."""
        self.queue.note_nodes_changed(dying=machine)
        self.pools.drop_claims(machine)
        self.table.remove_machine(machine)
