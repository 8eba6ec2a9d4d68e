"""The executors' leases. Each has more slots while a stage needs the memory of several."""

from collections.abc import Callable

from drumline.data.scheduler.stage import Stage, TaskId
from drumline.protocol.types import Lease
from drumline.runtime.leases import LeasePool
from drumline.runtime.session import Session

FEW_TASKS, FEW_SHARE = 3, 0.02


class ExecutorLeases:
    """All have one size at a time, so that any executor suits any task. Those of another finish and go."""

    def __init__(
        self, session: Session, on_grant: Callable[[Lease], None], on_revoke: Callable[[Lease], None]
    ) -> None:
        self._session, self._callbacks = session, (on_grant, on_revoke)
        self._pools: dict[int, LeasePool] = {}  # By slots.
        self._slots = 1
        self._needs: dict[Stage, dict[int, int]] = {}  # The slots of each task that has lacked memory.
        self._waiting: set[TaskId] = set()  # Those that have not finished since.

    def widen(self, stage: Stage, task: int, slots: int) -> None:
        self._needs.setdefault(stage, {})[task] = slots
        self._waiting.add((stage, task))

    def note_finished(self, stage: Stage, task: int) -> None:
        self._waiting.discard((stage, task))

    def forget(self, stage: Stage) -> None:
        self._waiting.difference_update((stage, task) for task in self._needs.pop(stage, ()))

    def want(self, count: int) -> None:
        if (slots := self._slots_needed()) != self._slots:
            before, self._slots = self._pool(self._slots), slots
            before.want(0)
            before.revoke_all()
        self._pool(slots).want(count)

    def release(self, lease: Lease) -> None:
        self._pool(lease.slots).release(lease)

    def _slots_needed(self) -> int:
        needs: list[int] = []
        for stage, tasks in self._needs.items():
            # A few large tasks must not slow the rest of their stage.
            is_usual = len(tasks) > max(FEW_TASKS, FEW_SHARE * len(stage.recorded)) and stage.unknown
            needs += [slots for task, slots in tasks.items() if is_usual or (stage, task) in self._waiting]
        return (
            min(max(needs), max([1, *(node.slots for node in self._session.nodes.values())])) if needs else 1
        )

    def _pool(self, slots: int) -> LeasePool:
        if slots not in self._pools:
            self._pools[slots] = self._session.lease_pools.add(*self._callbacks, slots)
        return self._pools[slots]
