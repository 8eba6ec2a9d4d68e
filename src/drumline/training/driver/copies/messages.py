"""The events and instructions of `CopiesState`. A copy is named by its relay's id."""

from msgspec import Struct

from drumline.training.collectives.relay.layout import Layout
from drumline.training.collectives.relay.reports import Report
from drumline.training.driver import generation_state
from drumline.training.relay_messages import Command
from drumline.training.repeats import Digests

TICK_S = 0.25


class Event(Struct, frozen=True):
    pass


class Ticked(Event, frozen=True):
    left_s: float | None = None  # Of the run.
    lacks_rows: bool = False
    rows_need_slots: bool = False  # Copies would take those that are making the gang's rows.
    # The epochs after this one, for which a node can keep rows. None if rows are read once, and 0 until made.
    epochs_left: int | None = None
    restart_s: float = 0  # What the last checkpoint and this generation's start took.


class RelaysStarted(Event, frozen=True):
    """Those of the first copies, which the members use or are about to. None if they could not start."""

    layout: Layout | None


class Stepped(Event, frozen=True):
    """From one member."""

    copy: int
    steps: int
    own_s: float
    rows_s: float = 0
    queued_s: float = 0


class Placed(Event, frozen=True):
    copy: int
    node: str


class Refused(Event, frozen=True):
    """There is no place for it."""

    copy: int
    reason: str


class Started(Event, frozen=True):
    """Its relay and its members wait to be launched."""

    copy: int
    address: str


class Reported(Event, frozen=True):
    copy: int
    report: Report


class StateTaken(Event, frozen=True):
    """Every member of this copy has answered the order to hand over."""

    copy: int
    obstacle: str | None


class Digested(Event, frozen=True):
    copy: int
    digests: Digests
    obstacle: str | None


class LoopEnded(Event, frozen=True):
    copy: int
    step: int


class Closing(Event, frozen=True):
    """The function has returned on every rank, or the controller has aborted the generation."""


class Lost(Event, frozen=True):
    """One of its processes has ended or failed. `cause` is for the generation, if no other copy can go on."""

    copy: int
    reason: str
    cause: generation_state.Event


class Leave(Event, frozen=True):
    """Replace every copy on this node, whether or not another is faster. It may be repeated."""

    node: str
    reason: str


class Stay(Event, frozen=True):
    """Undoes `Leave`."""

    node: str


class SlotsWanted(Event, frozen=True):
    pass


class Instruction(Struct, frozen=True):
    pass


class Place(Instruction, frozen=True):
    copy: int
    team: int
    shunned: list[str]


class StartRelays(Instruction, frozen=True):
    pass


class Start(Instruction, frozen=True):
    copy: int


class Arrange(Instruction, frozen=True):
    """Send it to every relay in it, and launch any that is new."""

    layout: Layout


class Order(Instruction, frozen=True):
    copy: int
    command: Command


class LaunchFrom(Instruction, frozen=True):
    """Launch a copy's members with the state that its twin has handed over."""

    copy: int
    twin: int


class TryAgain(Instruction, frozen=True):
    """Put new members, with this number, in the place of the copy's, and launch them with the same state."""

    copy: int
    number: int


class Lead(Instruction, frozen=True):
    """From now on, this copy speaks for its team."""

    copy: int


class Drop(Instruction, frozen=True):
    """End its processes and leases. Once they have ended, the team's leading copy may write files."""

    copy: int
    leader: int
    reason: str


class Note(Instruction, frozen=True):
    kind: str
    text: str
    slowness: dict[str, float] = {}


class SpreadOut(Instruction, frozen=True):
    """No one node has room for this slow team. Start the gang again without its node, if it would fit."""

    node: str
    ranks: tuple[int, ...]
    cause: str
    slowness: float
    turns_s: dict[str, float]  # Of this node, and of the others that are known to be no better.


class Escalate(Instruction, frozen=True):
    event: generation_state.Event
