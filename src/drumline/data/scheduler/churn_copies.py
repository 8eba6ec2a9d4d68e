"""While machines keep being lost, a query's stages get second copies too. See journal/storm.md."""

import time

from drumline.data.scheduler.executors import Engine
from drumline.data.scheduler.second_copies import SecondCopies
from drumline.data.scheduler.stage import Stage
from drumline.protocol.types import NodeInfo

ROOM_SHARE = 0.5  # Of what is spare. The rest is for the stages that follow.


class ChurnCopies:
    """One lost map stops all of its readers. The next loss may come before that map has been made again."""

    def __init__(self, engine: Engine) -> None:
        self._engine, self._session = engine, engine.session
        self._stages: dict[Stage, SecondCopies | None] = {}
        self._stop_watching_nodes = self._session.on_nodes(self._on_nodes)

    def add(self, stage: Stage) -> None:
        self._stages[stage] = None

    def on_change(self, stage: Stage, tasks: list[int]) -> None:
        if stage not in self._stages:
            return
        if (copies := self._stages[stage]) and stage.is_spare:
            copies.close()
            del self._stages[stage]
        elif copies:
            copies.on_change(tasks)
        elif len(stage.recorded) <= len(tasks):  # Its first outputs show its size.
            self._consider()

    def close(self) -> None:
        self._stop_watching_nodes()
        while self._stages:
            if copies := self._stages.popitem()[1]:
                copies.close()

    def _on_nodes(self, joined: list[NodeInfo], died: list[NodeInfo]) -> None:
        if died:
            self._consider()

    def _consider(self) -> None:
        if self._session.health.is_churning(time.monotonic()) and self._uncopied():
            self._session.spawn(self._begin())

    def _uncopied(self) -> list[Stage]:
        single = (stage for stage, copies in self._stages.items() if not copies)
        return [stage for stage in single if stage.recorded and not (stage.is_spare or stage.is_lazy)]

    async def _begin(self) -> None:
        room = ROOM_SHARE * await self._engine.stores.spare_bytes()
        for stage in self._uncopied():
            if (size := stage.usual_bytes * (len(stage.needs) + len(stage.missing))) <= room:
                self._stages[stage], room = SecondCopies(self._engine, stage), room - size
