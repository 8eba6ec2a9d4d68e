"""While machines keep being lost, a query's stages get second copies too. See journal/storm.md."""

import time

from drumline.data.scheduler.executors import Engine
from drumline.data.scheduler.second_copies import NO_ROOM_RETRY_S, SecondCopies
from drumline.data.scheduler.stage import Stage
from drumline.protocol.types import NodeInfo

ROOM_SHARE = 0.5  # Of what is spare. The rest is for the stages that follow.


class ChurnCopies:
    """One lost map stops all of its readers. The next loss may come before that map has been made again."""

    def __init__(self, engine: Engine) -> None:
        self._engine, self._session = engine, engine.session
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
        return stage in self._stages and not self._stages[stage] and not stage.is_lazy

    async def _begin(self, stages: list[Stage]) -> None:
        room = ROOM_SHARE * await self._engine.stores.spare_bytes()
        for stage in filter(self._lacks_copies, reversed(stages)):
            if (size := stage.usual_bytes * (len(stage.needs) + len(stage.missing))) <= room:
                self._stages[stage], room = SecondCopies(self._engine, stage), room - size
