"""Which task goes to which leased worker, how many leases to hold, and what a worker's end means. No I/O."""

from collections import defaultdict, deque
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import NamedTuple

from drumline.runtime.nodes.health import NodeHealth, Setback, Trouble, is_patient
from drumline.runtime.tasks.references import TaskRecord

BATCH_S = 0.002
MAX_BATCH_CALLS = 1000
MAX_BATCH_BYTES = 4 * 2**20
IDLE_S = 0.5
MAX_TIMED_FUNCTIONS = 10_000
MAX_MACHINE_LOSSES = 10
MAX_FAILED_STARTS = 100
# A task waits so many times longer for a busy worker on a better node. But that may be waiting for the task.
WAITS_FOR_BUSY = 10


class Fault(Enum):
    CRASH = auto()  # The process died, perhaps of the task.
    MACHINE = auto()  # The machine died, or paused the process, or is cut off.


class Send(NamedTuple):
    lease: str
    tasks: list[TaskRecord]


class Want(NamedTuple):
    leases: int


class ReleaseLease(NamedTuple):
    lease: str


class Interrupt(NamedTuple):
    lease: str


class GiveUp(NamedTuple):
    task: TaskRecord
    why: str


Instruction = Send | Want | ReleaseLease | Interrupt | GiveUp | Trouble


@dataclass(eq=False)
class _WorkerState:
    node: str
    since: float = 0.0  # When it got its tasks.
    running: dict[int, TaskRecord] = field(default_factory=dict)
    revoked: bool = False
    interrupted: bool = False

    @property
    def retiring(self) -> bool:
        return self.revoked or self.interrupted


class Dispatcher:
    """For tasks that need one number of slots. Methods record events, and `decide` says what to do.

    A worker has one batch at a time: tasks that are expected to take `BATCH_S` together. If they take
    longer, it hands back those that it has not started.
    """

    def __init__(self, health: NodeHealth | None = None) -> None:
        self._health = health or NodeHealth()
        self.retries: list[TaskRecord] = []  # Those with setbacks. Not every node suits them.
        self._queues: defaultdict[int, deque[TaskRecord]] = defaultdict(deque)  # By depth.
        self._queued = 0
        self._workers: dict[str, _WorkerState] = {}
        self._idle_since: dict[str, float] = {}  # Longest idle first.
        self._busy = 0
        self._seconds: dict[str, float] = {}  # What each function took last time.
        self._cancelled: dict[TaskRecord, bool] = {}  # Whether by force.
        self._wanted = self._failed_starts = 0
        self._instructions: list[Instruction] = []

    @property
    def has_idle_workers(self) -> bool:
        return bool(self._idle_since)

    def worker_of(self, task: TaskRecord) -> str | None:
        return next((lease for lease, each in self._workers.items() if task.call.id in each.running), None)

    def begun_before(self, time: float) -> list[tuple[float, str, TaskRecord]]:
        """Since when, on which lease, and what. A worker hands back the rest of a batch that is slow."""
        slow = ((lease, each) for lease, each in self._workers.items() if each.running and each.since < time)
        return [(each.since, lease, next(iter(each.running.values()))) for lease, each in slow]

    def add(self, task: TaskRecord) -> None:
        self._queues[task.call.depth].append(task)
        self._queued += 1

    def granted(self, lease: str, node: str = "") -> None:
        self._workers[lease] = _WorkerState(node)

    def started(self, lease: str, now: float) -> None:
        self._failed_starts = 0
        if lease in self._workers:
            self._idle_since[lease] = now

    def failed_to_start(self, lease: str, why: str) -> None:
        self._workers.pop(lease, None)
        self._failed_starts += 1
        if self._failed_starts >= MAX_FAILED_STARTS and not self._busy:
            for queue in (*self._queues.values(), self.retries):
                self._instructions += [GiveUp(task, why) for task in queue]
            self._queues.clear()
            self.retries.clear()
            self._queued = self._failed_starts = 0

    def revoked(self, lease: str) -> None:
        if worker := self._workers.get(lease):
            worker.revoked = True
            if not worker.running:
                self._release(lease)

    def cancelled(self, task: TaskRecord, force: bool) -> None:
        self._cancelled[task] = force

    def insisted(self, ref: int) -> None:
        """A task that was cancelled, and may have ignored it, is now cancelled by force."""
        for worker in self._workers.values():
            self._cancelled |= {task: True for task in worker.running.values() if ref in task.results}

    def reported(
        self, lease: str, done: list[int], seconds: float, unstarted: list[int], now: float
    ) -> list[TaskRecord]:
        """Return the tasks of `done`, or nothing if the worker has been given up on."""
        worker = self._workers.get(lease)
        if worker is None or not worker.running:
            return []
        tasks = [worker.running.pop(call) for call in done]
        if len(self._seconds) > MAX_TIMED_FUNCTIONS:  # A program may make new ones for ever.
            self._seconds.clear()
        if tasks:
            self._seconds[tasks[0].call.function] = seconds / len(tasks)
            self._instructions += self._health.note_success(worker.node, tasks[0].setbacks)
            tasks[0].setbacks = ()
        self._requeue([worker.running.pop(call) for call in unstarted])
        if not worker.running:
            self._busy -= 1
            if worker.retiring:
                self._release(lease)
            else:
                self._idle_since[lease] = now
        return tasks

    def take_back(self, lease: str, should: Callable[[bool], bool]) -> TaskRecord | None:
        """Before `ended`: the worker's only task, if it may run again. `should` learns if it has failed."""
        running = self._workers[lease].running if lease in self._workers else {}
        match list(running.values()):
            case [task] if task.pending and task.call.retries and should(bool(task.setbacks)):
                self._busy, task.life = self._busy - 1, task.life + 1
                return running.pop(task.call.id)
        return None

    def give_up(self, lease: str, why: str) -> None:
        """Likewise, but that task could run nowhere."""
        if task := self.take_back(lease, lambda _: True):
            self._instructions.append(GiveUp(task, why))

    def ended(self, lease: str, fault: Fault, why: str, now: float = 0.0) -> None:
        self._idle_since.pop(lease, None)
        worker = self._workers.pop(lease, None)
        if worker is None or not worker.running:
            return
        self._busy -= 1
        tasks = [task for task in worker.running.values() if task.pending]
        if worker.revoked and fault is Fault.MACHINE:
            self._requeue([task for task in tasks if task.call.retries])
            tasks = [task for task in tasks if not task.call.retries]
        if fault is Fault.CRASH:
            self._health.note_setback(worker.node, worker.since, now)
        again = []
        for task in tasks:
            if fault is Fault.MACHINE:
                task.losses += 1
            elif len(worker.running) == 1:
                task.crashes += 1
                task.setbacks += (Setback(worker.node, why, now),)
            else:
                task.suspect = True
            retries = task.call.retries
            if retries == 0 or task.is_out_of_retries or (retries > 0 and task.losses > MAX_MACHINE_LOSSES):
                attempts = task.crashes + task.losses
                limit = "it had begun a write or a run" if task.has_effect else f"max_retries={retries}"
                self._instructions.append(GiveUp(task, f"{why} (attempts: {attempts}, {limit})"))
            else:
                again.append(task)
        self._requeue(again)

    def decide(self, now: float, capacity: int, nodes: Collection[str] = ()) -> list[Instruction]:
        """`capacity` is the most leases that the cluster could grant, and `nodes` could have one."""
        if self._cancelled:
            self._stop_cancelled()
        seeks_other_node = bool(self.retries) and self._retry(now, nodes)
        while self._queued and self._idle_since:
            if tasks := self._take_batch():
                lease, _ = self._idle_since.popitem()  # The most recently used, so that spare ones expire.
                self._send(lease, tasks, now)
        # If they were released, the next leases would be on the same nodes.
        unsuited = len(self._idle_since) if seeks_other_node else 0
        while len(self._idle_since) > unsuited:
            if now - self._idle_since[lease := next(iter(self._idle_since))] < IDLE_S:
                break
            self._release(lease)
        instructions, self._instructions = self._instructions, []
        needed = self._busy + unsuited + self._queued + len(self.retries)
        wanted = max(len(self._workers), min(needed, capacity))
        if wanted != self._wanted:
            self._wanted = wanted
            instructions.insert(0, Want(wanted))  # First, or a released lease would be granted again.
        return instructions

    def _send(self, lease: str, tasks: list[TaskRecord], now: float) -> None:
        worker = self._workers[lease]
        worker.running, worker.since = {task.call.id: task for task in tasks}, now
        self._busy += 1
        self._instructions.append(Send(lease, tasks))

    def _retry(self, now: float, nodes: Collection[str]) -> bool:
        """Returns whether a task still waits."""
        tasks, self.retries = self.retries, []
        for task in (task for task in tasks if task.pending):
            idle = {self._workers[lease].node: lease for lease in self._idle_since}
            at_work = set(idle)
            if idle and is_patient(task.setbacks, now, WAITS_FOR_BUSY):
                at_work |= {each.node for each in self._workers.values() if not each.retiring}
            if suited := idle and idle.keys() & self._health.next_for(task.setbacks, at_work, nodes, now):
                del self._idle_since[lease := idle[min(suited)]]
                self._send(lease, [task], now)
            else:
                self.retries.append(task)
        return bool(self.retries)

    def _take_batch(self) -> list[TaskRecord]:
        # Deepest first: their parents are waiting, each in a process of its own.
        queue = self._queues[depth := max(self._queues)]
        share = min(-(-self._queued // len(self._workers)), MAX_BATCH_CALLS)
        tasks: list[TaskRecord] = []
        seconds, size = 0.0, 0
        while queue and len(tasks) < share and seconds < BATCH_S and size < MAX_BATCH_BYTES:
            task = queue[0]
            # After a crash nobody knows which tasks of a batch ran, so these must go alone.
            alone = task.suspect or task.call.retries == 0
            expected_s = BATCH_S if alone else self._seconds.get(task.call.function, BATCH_S)
            if tasks and expected_s >= BATCH_S:
                break
            queue.popleft()
            self._queued -= 1
            if task.pending:
                tasks.append(task)
                seconds += expected_s
                size += task.bytes
        if not queue:
            del self._queues[depth]
        return tasks

    def _requeue(self, tasks: list[TaskRecord]) -> None:
        for task in reversed(tasks):
            task.life += 1
            if task.setbacks:
                self.retries.append(task)
            else:
                self._queues[task.call.depth].appendleft(task)
                self._queued += 1

    def _stop_cancelled(self) -> None:
        """A cancelled task is stopped once it is alone on its worker, so that no other is disturbed."""
        still_batched = {}
        for lease, worker in list(self._workers.items()):
            for task in worker.running.values():
                if task not in self._cancelled:
                    continue
                if len(worker.running) > 1:
                    still_batched[task] = self._cancelled[task]
                elif self._cancelled[task]:
                    self._busy -= 1
                    self._release(lease)
                else:
                    worker.interrupted = True
                    self._instructions.append(Interrupt(lease))
        self._cancelled = still_batched

    def _release(self, lease: str) -> None:
        self._idle_since.pop(lease, None)
        del self._workers[lease]
        self._instructions.append(ReleaseLease(lease))
