"""Which attempts at a task of a user's function overlap. See journal/bugs/slow-copy-spoilt-a-file.md."""

import asyncio
import contextlib
from dataclasses import dataclass, field

LONGEST_WAIT_S = 6.0  # If nothing was written. Only a leader can vouch for the end of a lost node's attempt.


@dataclass(eq=False)
class Runner:
    tasks: list[int]
    is_raced: bool = False  # Another may have written beside it.
    is_over: asyncio.Event = field(default_factory=asyncio.Event)  # It can write nothing more.


class Rivals:
    """Of one stage."""

    def __init__(self) -> None:
        self._by_task: dict[int, list[Runner]] = {}

    def begin(self, tasks: list[int]) -> Runner:
        for other in self.of(runner := Runner(tasks)):
            runner.is_raced = other.is_raced = True
        for task in tasks:
            self._by_task.setdefault(task, []).append(runner)
        return runner

    def of(self, runner: Runner) -> set[Runner]:
        return {each for task in runner.tasks for each in self._by_task.get(task, ())} - {runner}

    async def outlast(self, winner: Runner, has_written: bool) -> None:
        """The caller has the others stopped."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None if has_written else LONGEST_WAIT_S):
                for loser in self.of(winner):
                    await loser.is_over.wait()
        winner.is_raced = False

    def end(self, runner: Runner) -> None:
        runner.is_over.set()
        for task in runner.tasks:
            self._by_task[task].remove(runner)
            if not self._by_task[task]:
                del self._by_task[task]
