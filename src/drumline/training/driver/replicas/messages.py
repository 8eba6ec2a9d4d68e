"""The events and instructions of `ReplicasState`. A replica is named by its relay's id."""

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
    lacks_rows: bool = False
    rows_need_slots: bool = False  # Replicas would take those that are making the gang's rows.
    # The epochs after this one, for which a node can keep rows. None if rows are read once, and 0 until made.
    epochs_left: int | None = None


class RelaysStarted(Event, frozen=True):
    """Those of the first replicas, which the members use or are about to. None if they could not start."""

    layout: Layout | None


class Stepped(Event, frozen=True):
    """From one member."""

    replica: int
    steps: int
    own_s: float
    rows_s: float = 0
    queued_s: float = 0


class Placed(Event, frozen=True):
    replica: int
    node: str


class Refused(Event, frozen=True):
    """There is no place for it."""

    replica: int
    reason: str


class Started(Event, frozen=True):
    """Its relay and its members wait to be launched."""

    replica: int
    address: str


class Reported(Event, frozen=True):
    replica: int
    report: Report


class StateTaken(Event, frozen=True):
    """Every member of this replica has answered the order to hand over."""

    replica: int
    obstacle: str | None


class Digested(Event, frozen=True):
    replica: int
    digests: Digests
    obstacle: str | None


class LoopEnded(Event, frozen=True):
    replica: int
    step: int


class Closing(Event, frozen=True):
    """The function has returned on every rank, or the controller has aborted the generation."""


class Lost(Event, frozen=True):
    """One of its processes has ended or failed. `cause` is for the generation, if no twin can go on."""

    replica: int
    reason: str
    cause: generation_state.Event


class Leave(Event, frozen=True):
    """Replace every replica on this node, whether or not another is faster. It may be repeated."""

    node: str
    reason: str


class Stay(Event, frozen=True):
    """Undoes `Leave`."""

    node: str


class RoomWithout(Event, frozen=True):
    """The gang would fit without these nodes, if it started again."""

    nodes: list[str]


class SlotsWanted(Event, frozen=True):
    pass


class Instruction(Struct, frozen=True):
    pass


class Place(Instruction, frozen=True):
    replica: int
    team: int
    shunned: list[str]
    may_share: bool = False


class StartRelays(Instruction, frozen=True):
    pass


class Start(Instruction, frozen=True):
    replica: int


class Arrange(Instruction, frozen=True):
    """Send it to every relay in it, and launch any that is new."""

    layout: Layout


class Order(Instruction, frozen=True):
    replica: int
    command: Command


class LaunchFrom(Instruction, frozen=True):
    """Launch a replica's members with the state that its twin has handed over."""

    replica: int
    twin: int


class TryAgain(Instruction, frozen=True):
    """Put new members, with this number, in place of the replica's, and launch them with the same state."""

    replica: int
    number: int


class Lead(Instruction, frozen=True):
    """From now on, this replica speaks for its team."""

    replica: int


class Drop(Instruction, frozen=True):
    """End its processes and leases. Once they have ended, the team's leading replica may write files."""

    replica: int
    leader: int
    reason: str


class Note(Instruction, frozen=True):
    kind: str
    text: str
    slowness: dict[str, float] = {}


class Escalate(Instruction, frozen=True):
    event: generation_state.Event
