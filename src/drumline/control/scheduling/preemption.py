"""Asks gangs to give up their slots to jobs of higher priority. Each first saves a checkpoint."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import chain

from drumline.control.machine.schema import number_of
from drumline.control.machine.state import ClusterState
from drumline.control.runs.generations import GangRun
from drumline.control.scheduling.pools import TURN_S
from drumline.control.scheduling.slots import HeldLease, Machine
from drumline.protocol.control_messages import YIELD_REPEAT_S, YieldWanted

PATIENCE_S = 60.0  # A gang that has not saved by then may never do so, and others are asked ahead of it.


class Preemption:
    """It ends no lease. A request is repeated while it stands, so a new leader need not know of it."""

    def __init__(self, state: ClusterState) -> None:
        self._outbox, self._events, self._generations = state.outbox, state.events, state.generations
        self._jobs, self._runs = state.jobs, state.runs
        self._queue, self._pools = state.allocator.queue, state.allocator.pools
        self._asked_at: dict[tuple[str, int], float] = {}  # When first, by run and generation.
        self._next_at = 0.0

    def review(self) -> None:
        """Call it as time passes."""
        if (now := self._outbox.now) < self._next_at:
            return
        self._next_at = now + YIELD_REPEAT_S
        if len({job.record.priority for job in self._jobs.running.values()}) < 2:
            return self._asked_at.clear()
        gangs = self._gangs()
        self._asked_at = {key: self._asked_at[key] for key in map(_key, gangs) if key in self._asked_at}
        for gang, job in (self._for_batch_work(gangs) | self._for_gang(gangs)).items():
            self._ask(gang, job)

    def make_room_to_spread(
        self, gang: GangRun, crowding_if: Callable[[Counter[Machine]], float], to_beat: float
    ) -> bool:
        """For a gang whose ranks share slots, each time that it asks. Returns whether lower gangs must go."""
        lower = [each for each in self._gangs() if self._priority(each) < self._priority(gang)]
        if not lower or (best := crowding_if(_slots_of(lower))) >= to_beat:
            return False
        for each in _fewest(lower, lambda freed: crowding_if(freed) <= best) or ():
            self._ask(each, gang.record.job)
        return True

    def _gangs(self) -> list[GangRun]:
        runs = (gang for job in self._jobs.running for gang in self._runs.of_job(job))
        # A plain group has no terms, and no checkpoint to go on from.
        return sorted((gang for gang in runs if gang.record.live and gang.record.terms), key=self._order)

    def _ask(self, gang: GangRun, job: str) -> None:
        if _key(gang) not in self._asked_at:
            self._asked_at[_key(gang)] = self._outbox.now
            self._events.add("slots wanted", gang.record.id, f"by job {job}, after a checkpoint")
        self._generations.tell_driver(gang, YieldWanted(*_key(gang), job))

    def _order(self, gang: GangRun) -> tuple[bool, int, int]:
        """The lowest goes first, and among equals the newest."""
        waited_s = self._outbox.now - self._asked_at.get(_key(gang), self._outbox.now)
        return waited_s > PATIENCE_S, self._priority(gang), -number_of(gang.record.id)

    def _priority(self, gang: GangRun) -> int:
        return self._jobs.priority_of(gang.record.job)

    def _for_gang(self, gangs: list[GangRun]) -> dict[GangRun, str]:
        """The slots of all replicas count as free, since `Moves` takes those once they are enough."""
        spares = [held for gang in gangs for held in gang.spares.values()]
        for ticket in self._queue.in_order():
            if ticket.machines:
                break
            lower = [gang for gang in gangs if self._priority(gang) < ticket.priority]
            if lower and not ticket.lacking:
                needed = _fewest(lower, partial(self._queue.would_fit, ticket), spares)
                if needed and spares:  # Or a lower gang would have its slots back before the replicas end.
                    self._queue.claim(ticket.run, ticket.priority)
                if needed is not None:
                    return dict.fromkeys(needed, ticket.request.caller.job)
        return {}

    def _for_batch_work(self, gangs: list[GangRun]) -> dict[GangRun, str]:
        """One at a time, until the work has all the slots that it asks for. It has lent slots already."""
        for want in self._pools.unserved_for(TURN_S):
            for gang in gangs:
                if self._priority(gang) < self._jobs.priority_of(want.caller.job) and any(
                    machine.firm + slots >= want.slots_on(machine.info) and machine.info.id not in want.avoid
                    for machine, slots in _slots_of([gang], with_lent=want.kind == "actor").items()
                ):
                    return {gang: want.caller.job}
        return {}


def _key(gang: GangRun) -> tuple[str, int]:
    return gang.record.id, gang.record.current


def _slots_of(
    gangs: list[GangRun], with_lent: bool = True, also: Iterable[HeldLease] = ()
) -> Counter[Machine]:
    slots: Counter[Machine] = Counter()
    for held in dict.fromkeys(chain(also, *(gang.leases for gang in gangs))):
        slots[held.machine] += held.slots if with_lent else held.occupied
    return +slots


def _fewest(
    gangs: list[GangRun], is_enough: Callable[[Counter[Machine]], bool], also: Sequence[HeldLease] = ()
) -> list[GangRun] | None:
    """Those whose slots are needed, sparing the later ones first. None if all of them would not do."""
    if not is_enough(_slots_of(gangs, also=also)):
        return None
    for spared in gangs[::-1]:
        if is_enough(_slots_of(others := [gang for gang in gangs if gang is not spared], also=also)):
            gangs = others
    return gangs
