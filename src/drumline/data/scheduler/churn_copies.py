"""While machines keep being lost, a query's stages get second copies too. See journal/storm.md."""

import asyncio
import time
from collections.abc import Collection, Set

from drumline.data.scheduler.executors import Engine
from drumline.data.scheduler.second_copies import NO_ROOM_RETRY_S, SecondCopies
from drumline.data.scheduler.stage import NOWHERE, Stage
from drumline.protocol.types import NodeInfo
from drumline.rpc.retry import every

ROOM_SHARE = 0.5  # Of what is spare. The rest is for the stages that follow.
LOOK_S = 1.0


def covered(stages: Collection[Stage], before: Set[Stage]) -> set[Stage]:
    """Those of a query's stages of which all that will ever be made is stored twice. They are in their order.

    One stays covered while lost second copies are replaced, and until an output is lost altogether.
    """
    found: set[Stage] = set()
    is_planned = any(stage.is_urgent for stage in stages)

    def is_safe(reader: Stage, stage: Stage) -> bool:
        is_copied = len(reader.seconds) + reader.holders.count(NOWHERE) >= len(reader.needs)
        return reader in found or (not reader.missing and (is_copied or stage in before))

    for stage in reversed(list(stages)):
        readers = [each for each in stages if stage in each.inputs]
        is_read = readers and (is_planned or stage.is_spare or stage.is_lazy)
        if is_read and all(is_safe(each, stage) for each in readers):
            found.add(stage)
    return found


class ChurnCopies:
    """One lost map stops all of its readers. The next loss may come before that map has been made again."""

    def __init__(self, engine: Engine, all_stages: Collection[Stage]) -> None:
        self._engine, self._session, self._all_stages = engine, engine.session, all_stages
        self._covered: set[Stage] = set()
        self._looking: asyncio.Task[None] | None = None
        self._stages: dict[Stage, SecondCopies | None] = {}
        self._next_look: dict[Stage, float] = {}
        self._stop_watching_nodes = self._session.on_nodes(self._on_nodes)

    def add(self, stage: Stage) -> None:
        self._stages[stage] = None

    def on_change(self, stage: Stage, tasks: list[int]) -> None:
        if copies := self._stages.get(stage):
            copies.on_change(tasks)
        elif self._is_due() and any(stage.holders[task] for task in tasks):
            self._consider([stage])  # Even a spare one, since a recovery is making it again.

    def close(self) -> None:
        self._stop_watching_nodes()
        if self._looking:
            self._looking.cancel()
        while self._stages:
            if copies := self._stages.popitem()[1]:
                copies.close()

    def _on_nodes(self, joined: list[NodeInfo], died: list[NodeInfo]) -> None:
        if died and self._is_due():
            self._consider([stage for stage in self._stages if stage.recorded and not stage.is_spare])

    def _is_due(self) -> bool:
        return self._session.health.is_churning(time.monotonic())

    def _consider(self, stages: list[Stage]) -> None:
        now = time.monotonic()
        if stages := [
            each for each in stages if self._lacks_copies(each) and now >= self._next_look.get(each, 0)
        ]:
            self._next_look |= dict.fromkeys(stages, now + NO_ROOM_RETRY_S)
            self._session.spawn(self._begin(stages))

    def _lacks_copies(self, stage: Stage) -> bool:
        is_needless = stage.is_lazy or stage in self._covered
        return stage in self._stages and not self._stages[stage] and not is_needless

    async def _stop_needless_copies(self) -> None:
        async for _ in every(LOOK_S):
            self._covered = covered(self._all_stages, self._covered)
            for stage in self._covered:
                if copies := self._stages.get(stage):
                    copies.close()
                    self._stages[stage], self._next_look[stage] = None, 0
                if stage.seconds and not stage.is_broadcast and self._engine.is_short_of_room():
                    self._engine.scheduler.drop_seconds(stage, unless_held_by=self._session.drains.nodes)
                    self._engine.wake()

    async def _begin(self, stages: list[Stage]) -> None:
        room = ROOM_SHARE * await self._engine.stores.spare_bytes()
        for stage in filter(self._lacks_copies, reversed(stages)):
            if (size := stage.usual_bytes * (len(stage.needs) + len(stage.missing))) <= room:
                self._stages[stage], room = SecondCopies(self._engine, stage), room - size
                self._looking = self._looking or self._session.spawn(self._stop_needless_copies())
