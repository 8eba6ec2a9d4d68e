"""Copies only the rows that a gang reads next, so that lost ones are made again while it trains on.

See journal/next-rows.md.
"""

import statistics
import time
from collections import deque
from collections.abc import Sequence
from functools import cache

from drumline.data.scheduler.capacity import ample_room, spared_for_gangs
from drumline.data.scheduler.executors import Engine
from drumline.data.scheduler.second_copies import SecondCopies
from drumline.data.scheduler.stage import Stage

SLOW_REPAIR_S = 4.0  # A quicker one costs less than it takes to notice the loss.
MARGIN = 4  # A repair waits for each stage's slowest task, and for its executors to start.
DEEPEST = 16  # Lineage can be deeper than Python's stack.
ROOM_SHARE = 1 / 2  # Of the stores' ample room.


def repair_s(last: Stage) -> float:
    """A usual task's time in each stage of the longest chain that a lost output calls for."""

    @cache
    def chain_s(stage: Stage, depth: int) -> float:
        inputs = (each for each in stage.inputs if depth and not each.is_broadcast)
        before_s = max((chain_s(each, depth - 1) for each in inputs), default=0.0)
        return before_s + statistics.median(stage.durations or [0])

    return chain_s(last, DEEPEST)


class Stretch:
    """What a gang has read lately, to which a restart goes back, and as much ahead of it. No I/O."""

    def __init__(self) -> None:
        self._passed: deque[tuple[float, int]] = deque()
        self._ahead: list[int] = []

    def move(
        self,
        wanted: Sequence[int],
        window: int,
        seconds: float,
        most: int,
        now: float,
        behind: Sequence[int] = (),
    ) -> list[int]:
        """The most urgent first. `wanted` begins with the window being read, which follows `behind`."""
        for partition in self._ahead:
            if partition in wanted[:1]:
                break
            self._passed.append((now, partition))
        while self._passed and self._passed[0][0] < now - seconds:
            self._passed.popleft()
        self._ahead = list(wanted[: min(2 * window + len(self._passed), most)])
        passed = (partition for _, partition in reversed(self._passed))
        return list(dict.fromkeys([*self._ahead, *reversed(behind), *passed]))[:most]


class NextRowCopies:
    """Every row then crosses the network once more, so a run without losses needs machines to spare."""

    def __init__(self, engine: Engine, stage: Stage) -> None:
        self._engine, self._stage, self._stretch = engine, stage, Stretch()
        self._copies: SecondCopies | None = None

    def follow(self, wanted: Sequence[int], window: int, behind: Sequence[int], has_lost_node: bool) -> None:
        session, stage = self._engine.session, self._stage
        room, seconds = ROOM_SHARE * ample_room(session.nodes.values()), repair_s(stage)
        most = int(room // max(stage.usual_bytes, 1))
        if not self._copies:
            has_spare = spared_for_gangs(session.nodes, session.health.gang_nodes.values(), room)
            machines = {(node.zone, node.host) for node in session.nodes.values()}
            if (
                seconds < SLOW_REPAIR_S
                or window > most
                or len(machines) < 2
                or not (has_lost_node or has_spare)
            ):
                return
            self._copies = SecondCopies(self._engine, stage, only=())
        stretch = self._stretch.move(wanted, window, MARGIN * seconds, most, time.monotonic(), behind)
        self._copies.only = kept = dict.fromkeys(stretch)
        self._copies.on_change(kept)
        self._engine.scheduler.drop_seconds(stage, session.drains.nodes, kept)
        self._engine.wake()

    def close(self) -> None:
        if self._copies:
            self._copies.close()
