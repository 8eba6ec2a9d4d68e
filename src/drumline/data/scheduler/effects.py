"""What the scheduler decides, for the engine to carry out."""

from collections.abc import Hashable
from typing import NamedTuple

from drumline.data.operators.work import Output, StashObject
from drumline.data.scheduler.stage import Stage
from drumline.runtime.nodes.health import Trouble


class RunTask(NamedTuple):
    """Several for one executor are a batch of one stage. They all finish together, or all fail."""

    executor: str
    stage: Stage
    task: int


class FillStash(NamedTuple):
    """Fetch what is stored now of the task's spans."""

    executor: str
    stage: Stage
    task: int
    only_from: str | None = None


class DiscardStash(NamedTuple):
    node: str
    objects: list[StashObject]


class Stop(NamedTuple):
    executor: str


class Discard(NamedTuple):
    node: str
    stage: Stage
    task: int
    output: Output


class Changed(NamedTuple):
    """These outputs were made, moved or lost, or they gained or lost a second copy."""

    stage: Stage
    tasks: list[int]


class GaveUp(NamedTuple):
    """The first of a shuffle's maps that were kept for a recovery have been deleted."""

    node: str
    stage: Stage


class Failed(NamedTuple):
    owner: Hashable
    error: BaseException


Effect = RunTask | FillStash | Stop | Discard | DiscardStash | Changed | GaveUp | Failed | Trouble
