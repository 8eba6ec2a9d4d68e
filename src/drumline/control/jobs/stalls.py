"""Notes where a job stood when it was cancelled, since its processes are gone when someone comes to look."""

from collections.abc import Callable, Iterator

from drumline.control.jobs.jobs import Job
from drumline.control.machine.effects import Notify
from drumline.control.machine.state import ClusterState
from drumline.protocol.insight_messages import TakeStacks
from drumline.protocol.status_messages import RunningTask

STACKS_AHEAD_S = (20.0, 3.0)  # Before the timeout. A busy node may be too late for the second.
TASKS_NAMED, WORKERS_ASKED = 3, 5
MAX_LINE_LENGTH, MAX_LENGTH = 1500, 48_000


class Stalls:
    def __init__(self, state: ClusterState, waiting_for: Callable[[Job], str | None]) -> None:
        self._state, self._waiting_for = state, waiting_for
        state.jobs.describe_standing = self._describe

    def ask_for_stacks(self) -> None:
        """Ahead of the timeout, so that the job's end waits for nothing."""
        for job in self._state.jobs.running.values():
            if (deadline := job.record.deadline) is None:
                continue
            now = self._state.events.wall_clock()
            if now < deadline - STACKS_AHEAD_S[0]:  # It may have been given more time.
                job.stacks.clear()
            elif any(job.stacks_asked_at < deadline - ahead_s <= now for ahead_s in STACKS_AHEAD_S):
                job.stacks_asked_at = now
                self._ask(job)

    def _ask(self, job: Job) -> None:
        earlier, job.stacks = job.stacks, {}
        for node, lease, what in self._suspects(job):
            title = f"{what} on node {node}"
            job.stacks[title] = earlier.get(title, "")
            if (member := self._state.membership.live.get(node)) and member.is_ready:
                order = TakeStacks(self._state.term, job.record.caller, lease, title)
                self._state.outbox.at_once(Notify(member.peer, order))

    def _suspects(self, job: Job) -> Iterator[tuple[str, str | None, str]]:
        """The program, the executors of the oldest tasks, and then the oldest workers."""
        if job.record.node:
            yield job.record.node, None, "the program"
        tasks = {task.lease: title for title, task in self._oldest_tasks(job)}
        leases = [held.lease for held in self._state.allocator.table.leases.values()]
        leases = [lease for lease in leases if lease.caller == job.record.caller and lease.rank >= 0]
        for lease in sorted(leases, key=lambda each: each.id not in tasks)[:WORKERS_ASKED]:
            title = f"rank {lease.rank} of {lease.pool}" if lease.kind == "gang" else f"worker {lease.id}"
            yield lease.node, lease.id, tasks.get(lease.id, title)

    def _oldest_tasks(self, job: Job) -> list[tuple[str, RunningTask]]:
        stages = self._state.archive.stages(job.record.id)
        tasks = [(f"task {task.tasks[0]} of the stage {s.name}", task) for s in stages for task in s.oldest]
        return sorted(tasks, key=lambda each: -each[1].age_s)[:TASKS_NAMED]

    def _describe(self, job: Job) -> str:
        facts = "\n".join(line[:MAX_LINE_LENGTH] for line in self._facts(job))
        stacks = [f"The stacks of {title}:\n{text}" for title, text in job.stacks.items() if text]
        return "\n\n".join(filter(None, [facts, *stacks]))[:MAX_LENGTH]

    def _facts(self, job: Job) -> Iterator[str]:
        if awaited := self._waiting_for(job):
            yield f"It was waiting for {awaited}."
        for title, task in self._oldest_tasks(job):
            printed = f" Its last output:\n{task.output}" if task.output else ""
            yield f"Node {task.node} had been running {title} for {task.age_s:,.0f} s.{printed}"
        for gang in self._state.runs.of_job(job.record.id):
            if gang.record.live:
                progress = self._state.archive.progress(gang.record.id)
                idle = f", and had ended no step for {progress.idle_s:,.0f} s" if progress.idle_s else ""
                yield f"Run {gang.record.name or gang.record.id} was at step {progress.step:,}{idle}."
