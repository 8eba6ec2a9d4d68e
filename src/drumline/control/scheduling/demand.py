"""What an autoscaler must know: how many slots are wanted, and which nodes are not needed."""

from drumline.control.machine.state import ClusterState
from drumline.protocol.status_messages import WANT_REPEAT_S, WantSlots

WISH_KEPT_S = 10 * WANT_REPEAT_S


class Demand:
    """Nothing here is durable: whoever waits for nodes keeps saying so."""

    def __init__(self, state: ClusterState) -> None:
        self._state = state
        self._wishes: dict[str, tuple[WantSlots, float]] = {}

    def note(self, request: WantSlots) -> None:
        self._forget_old_wishes()
        self._wishes[request.id] = request, self._state.outbox.now

    def slots_wanted(self) -> int:
        """With so many, nothing would wait or share. A job that asks for none still needs a node."""
        state = self._state
        by_job = {id: state.allocator.pools.slots_wanted(id) for id in state.jobs.running}
        for id in by_job:
            for gang in state.runs.of_job(id):
                if (run := gang.record).state == "open":
                    by_job[id] += max(gang.slots, run.size * run.slots_per_worker)
        self._forget_old_wishes()
        for wish, _ in self._wishes.values():
            if wish.job in by_job:
                by_job[wish.job] += wish.slots
            elif wish.job is None and wish.slots:
                by_job[wish.id] = wish.slots
        return sum(max(slots, 1) for slots in by_job.values())

    def spare_nodes(self, slots_wanted: int) -> set[str]:
        """All of these could leave together, and nothing would be lost, redone or kept waiting."""
        state, live = self._state, self._state.membership.live
        needed = {id for id, member in live.items() if member.store_bytes or member.spilled_bytes}
        needed |= {id for id, machine in state.allocator.table.machines.items() if machine.leases}
        needed |= {job.record.node for job in state.jobs.running.values() if job.record.node in live}
        draining = state.membership.draining
        # Autoscalers remove the highest numbers first, so the lowest are kept.
        order = sorted(live, key=lambda id: (id in draining, len(id), id))
        state.copies.add_needed_holders(needed, {id: place for place, id in enumerate(order)})
        slots = sum(live[id].info.slots for id in needed - draining)
        for id in (id for id in order if id not in needed):
            if slots >= slots_wanted and (not slots_wanted or state.copies.are_enough(needed)):
                break
            needed.add(id)
            slots += live[id].info.slots
        return live.keys() - needed

    def _forget_old_wishes(self) -> None:
        oldest = self._state.outbox.now - WISH_KEPT_S
        self._wishes = {id: wish for id, wish in self._wishes.items() if wish[1] >= oldest}
