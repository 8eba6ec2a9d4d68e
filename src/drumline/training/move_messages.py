"""What passes between the driver and the members of a gang that may move."""

from msgspec import Struct

from drumline.training.checkpoints.format import Position
from drumline.training.messages import FromMember


class Probe(Struct, frozen=True, tag=True):
    """Measure the machines and their links, with work that is the same on every rank."""

    addresses: dict[str, str]  # Of the gang's nodes, and of a few others to compare with.
    times_arithmetic: bool


class Compare(Struct, frozen=True, tag=True):
    """Take a snapshot, run this many steps, and pause."""

    steps: int


class AwaitOrder(FromMember[Probe | Compare], id=1101):
    """From rank 0, which passes the answer on between two steps."""


class Probed(FromMember[None], id=1102):
    speed: float | None  # In loops of the probe a second.
    core_share: float | None  # Of the time that the probe took, how much it ran.
    round_trips_s: dict[str, float]  # By node.


class Paused(FromMember[None], id=1103):
    """The member has run the steps that are compared, and waits for the answer to go on."""

    start: Position
    step_s: float
    digests: dict[str, str]  # By variable.
    obstacle: str | None  # Why a new process could not stand in for this one.
