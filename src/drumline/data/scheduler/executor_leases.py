"""The executors' leases. Each has more slots while a stage needs the memory of several."""

import time
from collections.abc import Callable

from drumline.data.scheduler.stage import Stage, TaskId
from drumline.protocol.needs import Need
from drumline.protocol.types import Lease
from drumline.runtime.leases.leases import LeasePool
from drumline.runtime.session.session import Session

FEW_TASKS, FEW_SHARE = 3, 0.02
LINGER_S = 1.0  # After a task that asked for memory, since the next may too.


class ExecutorLeases:
    """All have one size at a time, so that any executor suits any task. Those of another finish and go."""

    def __init__(
        self, session: Session, on_grant: Callable[[Lease], None], on_revoke: Callable[[Lease], None]
    ) -> None:
        self._session, self._callbacks = session, (on_grant, on_revoke)
        self._pools: dict[Need, LeasePool] = {}
        self._size = Need(1)
        self._asking: set[TaskId] = set()  # Unfinished tasks whose functions ask for memory.
        self._memory, self._asked_at = 0, 0.0
        self._needs: dict[Stage, dict[int, int]] = {}  # The slots of each task that has lacked memory.
        self._waiting: set[TaskId] = set()  # Those that have not finished since.

    def widen(self, stage: Stage, task: int, slots: int) -> None:
        self._needs.setdefault(stage, {})[task] = slots
        self._waiting.add((stage, task))

    def require(self, lease: Lease, stage: Stage, tasks: list[int], memory: int) -> bool:
        """Whether the lease has that much memory. If not, the next ones will."""
        self._asking.update((stage, task) for task in tasks)
        self._memory = max(self._memory, memory)
        return any(pool.id == lease.pool and size.memory >= memory for size, pool in self._pools.items())

    def note_finished(self, stage: Stage, task: int) -> None:
        if (stage, task) in self._asking:
            self._asking.remove((stage, task))
            self._asked_at = time.monotonic()
        self._waiting.discard((stage, task))

    def forget(self, stage: Stage) -> None:
        self._asking = {each for each in self._asking if each[0] is not stage}
        self._waiting.difference_update((stage, task) for task in self._needs.pop(stage, ()))

    def want(self, count: int) -> None:
        if self._memory and not self._asking and time.monotonic() - self._asked_at > LINGER_S:
            self._memory = 0
        if (size := Need(self._slots_needed(), self._memory)) != self._size:
            before, self._size = self._pool(self._size), size
            before.want(0)
            before.revoke_all()
        self._pool(size).want(count)

    def release(self, lease: Lease) -> None:
        next(pool for pool in self._pools.values() if pool.id == lease.pool).release(lease)

    def _slots_needed(self) -> int:
        needs: list[int] = []
        for stage, tasks in self._needs.items():
            # A few large tasks must not slow the rest of their stage.
            is_usual = len(tasks) > max(FEW_TASKS, FEW_SHARE * len(stage.recorded)) and stage.unknown
            needs += [slots for task, slots in tasks.items() if is_usual or (stage, task) in self._waiting]
        return (
            min(max(needs), max([1, *(node.slots for node in self._session.nodes.values())])) if needs else 1
        )

    def _pool(self, size: Need) -> LeasePool:
        if size not in self._pools:
            self._pools[size] = self._session.lease_pools.add(
                *self._callbacks, size.slots, memory=size.memory
            )
        return self._pools[size]
