"""Leases for batch work and actors: shared evenly between jobs of one priority, and a job's pools."""

import math
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from drumline.control.machine.blame import Blame
from drumline.control.machine.effects import Notify
from drumline.control.machine.outbox import Outbox
from drumline.control.scheduling.slots import HeldLease, Machine, SlotTable
from drumline.protocol.control_messages import LeasesChanged, WantLeases
from drumline.protocol.types import Lease

SHARING_GRACE_S = 10.0
MAX_GRACE_DOUBLINGS = 10
LARGE_POOL = 64
UNCLAIMED_S = 10.0
TURN_S = 2.0  # With fewer slots than pools, a pool with none waits this long for a turn.


class ActorBar(NamedTuple):
    """While a gang waits for actors to end, new ones of other jobs below this priority wait so long."""

    run: str
    job: str
    below: int
    wait_s: float


@dataclass(eq=False, slots=True)
class JobShare:
    """One job's part of the slots, not counting its gangs."""

    priority: int
    pools: "dict[str, Pool]" = field(default_factory=dict)
    hungry: "dict[Pool, None]" = field(default_factory=dict)
    revocable: "dict[Pool, None]" = field(default_factory=dict)
    slots: int = 0
    cut_short: int = 0  # Leases taken by force since one was last given back.
    owed_s: float = 0  # How long a new gang lets its tasks run. It doubles whenever that was too short.
    cut_at: float = -1  # When it last doubled.


@dataclass(eq=False, slots=True)
class Pool:
    want: WantLeases
    share: JobShare
    peer: int | None  # None while its holder has not reported to this leader.
    served_at: float  # When it last held something, or began to ask.
    published_at: float = -1
    unclaimed_s: float = 0
    unserved_since: float | None = None  # Since then, it has lacked slots that nothing has been revoked for.
    leases: dict[str, HeldLease] = field(default_factory=dict)
    revocable: dict[str, HeldLease] = field(default_factory=dict)  # Would free a slot. Oldest first.
    claims: list[Machine] = field(default_factory=list)  # Room promised to it, once revoked leases end.
    memory_slots: int = 0  # The fewest that have its memory on any node.

    @property
    def slots(self) -> int:
        """Of a lease, for sharing evenly."""
        return max(self.want.slots, self.memory_slots)

    @property
    def missing(self) -> int:
        return self.want.count - len(self.leases)

    @property
    def is_at_work(self) -> bool:
        return any(held.occupied for held in self.leases.values())

    @property
    def rank(self) -> tuple[int, float]:
        # Lent leases count too. Otherwise tasks that wait for subtasks would get the subtasks' slots.
        return (len(self.leases) + len(self.claims)) * self.slots, self.served_at


class Pools:
    """Owns the lease pools. It serves the highest job first, then the poorest, and never ends an actor."""

    def __init__(self, outbox: Outbox, table: SlotTable) -> None:
        self._outbox, self._table = outbox, table
        self.priority_of: Callable[[str], int] = lambda job: 0
        self.trouble_of: Callable[[str], str | None] = lambda node: None
        self._shares: dict[str, JobShare] = {}
        self._by_peer: dict[int | None, dict[Pool, None]] = {}
        self._claims: dict[Machine, list[Pool]] = {}
        self._roomier: dict[Machine, None] = {}
        self._revoked: dict[str, HeldLease] = {}
        self._changed: dict[Pool, None] = {}
        self._bar: ActorBar | None = None
        self._may_grant = False  # Whether slots were freed or requested.

    def want(self, peer: int, request: WantLeases) -> None:
        pool = self._pool(request)
        if pool.missing <= 0:
            pool.served_at = self._outbox.now
        while pool.claims and request.slots != pool.want.slots:
            self._unclaim(pool, pool.claims[-1])
        pool.want, self._may_grant = request, True
        if request.memory and not pool.memory_slots:
            pool.memory_slots = min(
                (request.slots_on(m.info) for m in self._table.machines.values()), default=1
            )
        if pool.peer != peer:
            self._connect(pool, peer)
            self._changed[pool] = None
        self._review(pool)

    def adopt(self, lease: Lease) -> None:
        """Take over a lease that an earlier leader granted."""
        assert lease.kind != "gang"
        pool = self._pool(WantLeases(lease.caller, lease.pool, lease.kind, lease.slots, count=0))
        self._hold(pool, self._table.add(lease, self._outbox.now))

    def end(self, held: HeldLease, by_force: bool = False) -> None:
        pool = self._pool_of(held)
        if held.take_at is not None:
            share = pool.share
            share.cut_short = share.cut_short + 1 if by_force else 0
            if not by_force:
                share.owed_s = 0
            elif self._outbox.now - held.granted_at >= share.owed_s and share.cut_at < held.granted_at:
                share.owed_s, share.cut_at = max(2 * share.owed_s, TURN_S), self._outbox.now
        self._uncount(pool, held)
        del pool.leases[held.lease.id]
        self._revoked.pop(held.lease.id, None)
        self._table.remove(held)
        pool.served_at = self._outbox.now
        self._changed[pool], self._may_grant = None, True
        self._review(pool)

    def lend(self, held: HeldLease, lent: bool) -> None:
        pool = self._pool_of(held)
        self._uncount(pool, held)
        self._table.lend(held, lent)
        if lent and held.take_at is not None:  # Ending it would free nothing now.
            del self._revoked[held.lease.id]
            held.take_at, self._changed[pool] = None, None
        self._count(pool, held)

    def disown(self, peer: int) -> None:
        """Its pools get no more leases, and keep those that they have for when it connects again."""
        for pool in list(self._by_peer.get(peer, ())):
            self._connect(pool, None)
            pool.want, pool.unclaimed_s = replace(pool.want, count=0), 0
            self._review(pool)
        self._by_peer.pop(peer, None)

    def close_unclaimed(self, elapsed_s: float, is_attached: Callable[[str], bool]) -> None:
        """Time counts only while a job's program is attached. Until then, it may be busy or paused."""
        for pool in list(self._by_peer.get(None, ())):
            pool.unclaimed_s += elapsed_s * is_attached(pool.want.caller.job)
            if pool.unclaimed_s > UNCLAIMED_S:
                self._close(pool)

    def slots_wanted(self, job: str) -> int:
        pools = self._shares[job].pools.values() if job in self._shares else ()
        return sum(max(pool.want.count, len(pool.leases)) * pool.want.slots for pool in pools)

    def has_actors(self, job: str) -> bool:
        pools = self._shares[job].pools.values() if job in self._shares else ()
        return any(pool.leases and pool.want.kind == "actor" for pool in pools)

    def close_job(self, job: str) -> None:
        if job in self._shares:
            for pool in list(self._shares[job].pools.values()):
                self._close(pool)
            del self._shares[job]

    def note_room(self, machine: Machine) -> None:
        self._may_grant = True
        if machine in self._claims:
            self._roomier[machine] = None

    def drop_claims(self, machine: Machine) -> None:
        for pool in list(self._claims.get(machine, ())):
            self._unclaim(pool, machine)

    def is_clear(self, machine: Machine) -> bool:
        """Whether the machine's leases and its gang's reservation fit side by side."""
        return (
            machine.free + sum(pool.want.slots_on(machine.info) for pool in self._claims.get(machine, ()))
            >= 0
        )

    def make_room(self, machine: Machine, grace_s: float) -> None:
        """Revoke batch leases, the lowest job's newest first, until the machine is no longer overdrawn."""
        if machine.free >= 0:
            return
        self.drop_claims(machine)
        overdrawn = -machine.free
        batch = [held for held in machine.leases.values() if held.lease.kind == "batch" and held.occupied]
        batch.sort(
            key=lambda held: (held.take_at is None, self._pool_of(held).share.priority, -held.granted_at)
        )
        for held in batch:
            if overdrawn > 0:
                self._revoke(held, grace_s)
                overdrawn -= held.occupied

    def make_memory(self, machine: Machine) -> None:
        """Ends the newest batch leases that a new gang's ranks leave no memory for, before those grow."""
        batch = [held for held in machine.leases.values() if held.lease.kind == "batch" and held.occupied]
        for held in batch[::-1][: machine.workers_too_many()]:
            self._revoke(held, 0)

    def evict(self, machine: Machine) -> None:
        """Revoke all its batch leases, and let their running tasks end."""
        self.drop_claims(machine)
        self.ask_back(held for held in machine.leases.values() if held.lease.kind == "batch")

    def ask_back(self, leases: Iterable[HeldLease]) -> None:
        """Each is given back when its running task has ended."""
        for held in leases:
            self._revoke(held, math.inf)

    def owed_time(self, priority: int, waited_s: float, except_job: str | None) -> list[HeldLease]:
        """The batch leases that a new gang must still leave alone, so that every finite task ends."""
        return [
            held
            for job, share in self._shares.items()
            if share.priority == priority and share.owed_s > waited_s and job != except_job
            for pool in share.pools.values()
            for held in pool.leases.values()
            if held.lease.kind == "batch" and held.occupied
        ]

    def bar_actors(self, bar: ActorBar | None) -> None:
        self._may_grant |= bool(bar or self._bar)
        self._bar = bar

    def has_job_above(self, priority: int) -> bool:
        return any(share.priority > priority for share in self._shares.values())

    def held_above(self, priority: int) -> Counter[Machine]:
        """The slots of higher jobs' batch work, with those promised to it."""
        slots: Counter[Machine] = Counter()
        for share in (share for share in self._shares.values() if share.priority > priority):
            for pool in share.pools.values():
                for machine in pool.claims:
                    slots[machine] += pool.want.slots_on(machine.info)
                for held in pool.revocable.values():
                    slots[held.machine] += held.slots
        return slots

    def unserved_for(self, seconds: float) -> list[WantLeases]:
        """What has lacked slots for so long although batch leases were revoked for it, the highest first."""
        shares = sorted(self._shares.values(), key=lambda share: -share.priority)
        return [
            pool.want
            for pool in (pool for share in shares for pool in share.hungry)
            if pool.unserved_since is not None and self._outbox.now - pool.unserved_since > seconds
        ]

    def starved_s(self, priority: int) -> float:
        """The longest that a pool which could be served now has asked while its job ran no batch work."""
        shares = (share for share in self._shares.values() if share.priority >= priority)
        hungry = (pool for share in shares if not share.revocable for pool in share.hungry)
        waiting = [pool for pool in hungry if not (pool.claims or self._is_barred(pool))]
        return max((self._outbox.now - pool.served_at for pool in waiting if self._room_for(pool)), default=0)

    def is_busy(self) -> bool:
        return any(share.hungry or share.revocable for share in self._shares.values())

    def waiting_for(self, job: str) -> str | None:
        share = self._shares.get(job)
        if share and self._bar and any(map(self._is_barred, share.hungry)):
            return f"its turn for an actor's slots, behind run {self._bar.run}"
        return "free slots" if share and share.hungry and not share.slots else None

    def take_overdue(self) -> None:
        for held in list(self._revoked.values()):
            if held.take_at is not None and held.take_at <= self._outbox.now:
                self.end(held, by_force=True)

    def grant(self) -> None:
        while self._roomier:
            machine, _ = self._roomier.popitem()
            self._honour_claims(machine)
        if self._may_grant:
            self._serve_poorest(self._grant_one, fails_alike=_same_shape)
            self._may_grant = False

    def rebalance(self) -> None:
        self._serve_poorest(self._claim_one, fails_alike=_same_need)
        for pool in (pool for share in self._shares.values() for pool in share.hungry):
            if not pool.slots or pool.missing <= len(pool.claims) or self._is_barred(pool):
                pool.unserved_since = None
            elif pool.unserved_since is None:
                pool.unserved_since = self._outbox.now

    def publish(self) -> None:
        """Tell holders of changes. A notice lists the whole pool, so a large one gets one a tick at most."""
        now, changed, self._changed = self._outbox.now, self._changed, {}
        for pool in changed:
            if len(pool.leases) > LARGE_POOL and pool.published_at == now:
                self._changed[pool] = None
            elif pool.peer is not None:
                pool.published_at = now
                leases = [held.lease for held in pool.leases.values()]
                revoked = [id for id, held in pool.leases.items() if held.take_at is not None]
                self._outbox.at_once(Notify(pool.peer, LeasesChanged(pool.want.pool, leases, revoked)))

    def _serve_poorest(
        self, serve: Callable[[Pool], bool], fails_alike: Callable[[Pool, Pool], bool]
    ) -> None:
        """Serve the poorest pool of the highest, poorest job, again and again, until none can be."""
        pools = [
            pool for share in self._shares.values() for pool in share.hungry if not self._is_barred(pool)
        ]
        while pools:
            pool = min(pools, key=lambda pool: (-pool.share.priority, pool.share.slots, pool.rank))
            with Blame(pool.want.caller.job):
                is_served = serve(pool)
            if not is_served:
                pools = [other for other in pools if other is not pool and not fails_alike(pool, other)]
            elif pool.missing <= 0:
                pools.remove(pool)

    def _is_barred(self, pool: Pool) -> bool:
        bar, want = self._bar, pool.want
        if (
            not bar
            or want.kind != "actor"
            or not pool.slots
            or self._outbox.now - pool.served_at > bar.wait_s
        ):
            return False
        return pool.share.priority < bar.below and want.caller.job != bar.job

    def _grant_one(self, pool: Pool) -> bool:
        if machine := self._room_for(pool):
            self._grant_on(pool, machine)
        return machine is not None

    def _room_for(self, pool: Pool) -> Machine | None:
        slots = max(pool.want.slots, bool(pool.want.memory))
        machines = self._table.roomiest(slots) if slots else self._table.machines.values()
        troubled = full = None
        for machine in (machine for machine in machines if self._suits(pool, machine)):
            if pool.want.memory and machine.free < pool.want.slots_on(machine.info):
                continue
            if slots and machine.workers_too_many(1):
                full = full or machine
            elif not self.trouble_of(machine.info.id):
                return machine
            else:
                troubled = troubled or machine
        return troubled or full

    def _grant_on(self, pool: Pool, machine: Machine) -> None:
        want = pool.want
        id = self._table.new_lease_id()
        lease = Lease(id, want.caller, want.pool, machine.info.id, want.slots_on(machine.info), want.kind)
        self._hold(pool, self._table.add(lease, self._outbox.now))

    def _suits(self, pool: Pool, machine: Machine) -> bool:
        # An actor cannot be revoked, so it must not settle on slots that are only lent.
        room = machine.firm if pool.want.kind == "actor" else machine.info.slots
        return (
            room >= pool.want.slots_on(machine.info)
            and not machine.is_draining
            and machine.info.id not in pool.want.avoid
            # One task can always run, or ranks that fill all the memory would wait for their rows for ever.
            and not (machine.workers_too_many(1) and pool.is_at_work)
        )

    def _honour_claims(self, machine: Machine) -> None:
        while claimants := self._claims.get(machine):
            pool = claimants[0]
            if machine.free + sum(other.want.slots_on(machine.info) for other in claimants[1:]) < 0:
                return
            self._unclaim(pool, machine)
            if self._suits(pool, machine):
                self._grant_on(pool, machine)

    def _claim_one(self, pool: Pool) -> bool:
        if pool.missing <= len(pool.claims):
            return False
        tried = set()
        for victim in self._victims(pool):
            machine = victim.machine
            if machine in tried or not self._suits(pool, machine):
                continue
            tried.add(machine)
            chosen = [held for held in machine.leases.values() if held.take_at is not None]
            short = pool.want.slots_on(machine.info) - machine.free - sum(held.occupied for held in chosen)
            for held in [victim, *(held for held in machine.leases.values() if held is not victim)]:
                owner = self._pool_of(held) if held.lease.kind == "batch" else pool
                if short > 0 and owner is not pool and held.lease.id in owner.revocable:
                    if owner.share.priority > pool.share.priority:
                        continue
                    chosen.append(held)
                    short -= held.occupied
            if short <= 0:
                for held in chosen:
                    self._revoke(held, None)
                self._claim(pool, machine)
                return True
        return False

    def _victims(self, poor: Pool) -> Iterable[HeldLease]:
        """Leases that may be revoked for a pool, the lowest and richest holder's first."""
        now, slots = self._outbox.now, poor.slots
        starved = not poor.leases and not poor.claims and now - poor.served_at > TURN_S
        for share in sorted(self._shares.values(), key=lambda share: (share.priority, -share.slots)):
            if share.priority > poor.share.priority:
                return
            for rich in sorted(share.revocable, key=lambda pool: -len(pool.revocable)):
                if share is poor.share:
                    lead = len(rich.revocable) * rich.slots - poor.rank[0]
                else:
                    lead = share.slots - poor.share.slots
                if share.priority < poor.share.priority or lead >= slots + max(slots, rich.slots):
                    yield from reversed(rich.revocable.values())
                elif starved and lead >= 0:
                    yield from (held for held in rich.revocable.values() if now - held.granted_at > TURN_S)

    def _revoke(self, held: HeldLease, grace_s: float | None) -> None:
        pool = self._pool_of(held)
        if grace_s is None:  # The grace grows, so that taking turns cannot cut a long task short for ever.
            grace_s = SHARING_GRACE_S * 2 ** min(pool.share.cut_short, MAX_GRACE_DOUBLINGS)
        take_at = self._outbox.now + grace_s
        if held.take_at is None or take_at < held.take_at:
            self._uncount(pool, held)
            held.take_at = take_at
            self._revoked[held.lease.id] = held
            self._changed[pool] = None

    def _claim(self, pool: Pool, machine: Machine) -> None:
        pool.claims.append(machine)
        self._claims.setdefault(machine, []).append(pool)
        pool.share.slots += (slots := pool.want.slots_on(machine.info))
        self._table.take(machine, slots, firm=False)
        self._roomier[machine] = None

    def _unclaim(self, pool: Pool, machine: Machine) -> None:
        pool.claims.remove(machine)
        self._claims[machine].remove(pool)
        if not self._claims[machine]:
            del self._claims[machine]
        pool.share.slots -= (slots := pool.want.slots_on(machine.info))
        self._table.take(machine, -slots, firm=False)

    def _pool(self, want: WantLeases) -> Pool:
        share = self._shares.setdefault(want.caller.job, JobShare(self.priority_of(want.caller.job)))
        if want.pool not in share.pools:
            share.pools[want.pool] = Pool(want, share, None, self._outbox.now)
            self._connect(share.pools[want.pool], None)
        return share.pools[want.pool]

    def _pool_of(self, held: HeldLease) -> Pool:
        return self._shares[held.lease.caller.job].pools[held.lease.pool]

    def _connect(self, pool: Pool, peer: int | None) -> None:
        self._by_peer.get(pool.peer, {}).pop(pool, None)
        pool.peer = peer
        self._by_peer.setdefault(peer, {})[pool] = None

    def _hold(self, pool: Pool, held: HeldLease) -> None:
        pool.leases[held.lease.id] = held
        self._count(pool, held)
        self._changed[pool] = None
        self._review(pool)

    def _count(self, pool: Pool, held: HeldLease) -> None:
        if held.take_at is None and held.occupied:
            pool.share.slots += held.occupied
            if held.lease.kind == "batch":
                pool.revocable[held.lease.id] = held
                pool.share.revocable[pool] = None

    def _uncount(self, pool: Pool, held: HeldLease) -> None:
        if held.take_at is None:
            pool.share.slots -= held.occupied
        if pool.revocable.pop(held.lease.id, None) and not pool.revocable:
            del pool.share.revocable[pool]

    def _review(self, pool: Pool) -> None:
        while len(pool.claims) > max(pool.missing, 0):
            self._unclaim(pool, pool.claims[-1])
        if pool.missing > 0:
            pool.share.hungry[pool] = None
            return
        pool.share.hungry.pop(pool, None)
        pool.unserved_since = None
        if not pool.leases:  # A job may go through any number of pools.
            del pool.share.pools[pool.want.pool], self._by_peer[pool.peer][pool]

    def _close(self, pool: Pool) -> None:
        pool.want = replace(pool.want, count=0)
        self._review(pool)
        for held in list(pool.leases.values()):
            self.end(held)


def _same_shape(failed: Pool, other: Pool) -> bool:
    a, b = failed.want, other.want
    is_alike = a.kind == b.kind and a.slots == b.slots and a.memory == b.memory and a.avoid == b.avoid
    return is_alike and (other.is_at_work or not failed.is_at_work)  # A first task also fits on a full node.


def _same_need(failed: Pool, other: Pool) -> bool:
    """If no lease could be revoked for a pool, none can be for a richer, similar pool of its job."""
    return other.share is failed.share and failed.missing > len(failed.claims) and _same_shape(failed, other)
