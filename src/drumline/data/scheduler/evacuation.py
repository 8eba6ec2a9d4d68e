"""Gives each output on a draining node a second copy, which takes its place when the node stops."""

import asyncio
import itertools

from drumline.data.scheduler.scheduler import Scheduler
from drumline.data.scheduler.stage import TaskId
from drumline.data.scheduler.stores import Stores
from drumline.errors import Error, OutOfSpaceError
from drumline.protocol.drain_messages import Remainder, Vacating
from drumline.runtime.session.session import Session

COPIES_AT_ONCE = 4
YIELD_S = 0.02


class Evacuation:
    def __init__(self, session: Session, scheduler: Scheduler, stores: Stores) -> None:
        self._session, self._scheduler, self._stores = session, scheduler, stores
        self._lines: dict[str, list[TaskId]] = {}  # By node that has a pass under way. The last goes first.
        self._full: dict[str, set[str]] = {}  # By draining node: those that had no room in its last pass.
        self._turns = itertools.count()

    def vacate(self, report: Vacating) -> None:
        session = self._session
        for node in session.drains.nodes:
            self._stores.drop_seconds(node)
        self._full = {node: full for node, full in self._full.items() if node in session.drains.nodes}
        for node in session.drains.nodes:
            seconds = {
                (stage, task): stage.seconds.get(task) for stage, task in self._scheduler.held_by(node)
            }
            unsafe = None, *session.drains.nodes
            if not (tasks := [each for each, second in seconds.items() if second in unsafe]):
                continue
            text = f"rows of job {session.caller.job}"
            is_stuck = self._full.get(node, set()).issuperset(self._targets())
            text += ", for which no other node has room" if is_stuck else ""
            needed = {node} | session.drains.nodes.intersection(seconds.values())
            report.remainders += [Remainder(each, text, is_stuck) for each in needed]
            if node not in self._lines:
                session.spawn(self._copy_all(node))
            self._lines[node] = self._scheduler.by_worth(tasks)  # It may go before all has moved.

    def _targets(self) -> list[str]:
        return [node.id for node in self._session.drains.targets() if self._stores.is_in_use(node.id)]

    async def _copy_all(self, node: str) -> None:
        """One pass. The next tries again whatever this one fails to copy."""
        full: set[str] = set()
        tried: set[TaskId] = set()

        async def work() -> None:
            while self._lines[node] and node in self._session.drains.nodes:
                if node in self._session.drains.with_values:  # Those cannot be made again.
                    await asyncio.sleep(YIELD_S)
                    continue
                if not (targets := [each for each in self._targets() if each not in full]):
                    return
                if (output := self._lines[node].pop()) in tried:
                    continue
                tried.add(output)
                try:
                    await self._stores.copy(
                        *output, node, target := targets[next(self._turns) % len(targets)]
                    )
                except Error as error:
                    if isinstance(error, OutOfSpaceError):
                        full.add(target)

        await asyncio.gather(*(work() for _ in range(COPIES_AT_ONCE)))
        self._full[node] = full
        del self._lines[node]
