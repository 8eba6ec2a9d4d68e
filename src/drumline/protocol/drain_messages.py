"""Moving work off a node before it stops. Each request is safe to repeat."""

from typing import Literal

from msgspec import Struct

from drumline.rpc.frames import Request

# A node that is stopping goes whether or not its work has another place.
DrainMode = Literal["asked", "stopping"]


class Remainder(Struct, frozen=True):
    """Something that is still on a draining node."""

    node: str
    text: str
    is_stuck: bool = False  # It will not move unless something changes.


class Drain(Request[list[Remainder]], id=320):
    """Begin a drain or go on with it. The node can be stopped once nothing remains."""

    node: str
    mode: DrainMode | None  # None ends the drain.
    only_asks: bool = False  # About a drain that has begun. It is refused if that has been ended.


class Vacate(Request[None], id=321):
    """To programs as they attach, again and again during a drain, and once after it. See `Vacating`."""

    nodes: list[str]
    round: int
    hung: list[str] = []  # The nodes whose disks do not answer.


class Vacating(Request[None], id=322):
    round: int
    remainders: list[Remainder]  # Rows and values. The controller knows of the rest.
    staying: dict[str, str]  # By run: why its members cannot be replaced while it runs.


class EndProgram(Request[None], id=323):
    """To a submitted program that starts again elsewhere. It dies, since unwinding would delete its rows."""
