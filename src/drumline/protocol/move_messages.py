"""What a driver asks of the controller to give ranks a replica. Each request is safe to repeat."""

from msgspec import field

from drumline.errors import Error
from drumline.protocol.control_messages import AdmitGang, generation_topic
from drumline.protocol.types import Caller, Lease
from drumline.rpc.frames import Request

TOO_FEW_SLOTS = "the other nodes have too few free slots"


class MoveRefusedError(Error):
    """There is no place for the replica, and the message says why."""


class LeaseRelays(Request[list[Lease]], id=305):
    """A lease without slots for each relay, in order. There are none if the generation or a node is gone."""

    caller: Caller
    run: str
    generation: int
    nodes: dict[int, str]  # By the relay's id. Its lease has the rank -1 - id.


class LeaseReplica(Request[list[Lease]], id=306):
    """Spare leases for these ranks on one other node, at once or not at all. Raises `MoveRefusedError`.

    Their slots begin as lent, so batch work leaves them only when the driver says so.
    """

    admission: AdmitGang  # Its `after` is the running generation.
    replica: int = field(name="copy")  # Above 0, and higher for each further one.
    ranks: tuple[int, ...]
    shunned: list[str]  # Nodes.
    in_place_of: int | None = None  # A spare replica, which ends and leaves its node to this one.
    may_share: bool = False  # Where no node has the room, some get leases without slots.


class EndReplica(Request[None], id=307):
    """End the leases of that number and these others. If a rank is left with none, the generation ends."""

    caller: Caller
    run: str
    generation: int
    replica: int | None = field(name="copy")
    leases: list[str]
    reason: str


class NoteMove(Request[None], id=308):
    """Record an event. New gangs avoid the nodes in `slowness` for a while."""

    caller: Caller
    run: str
    kind: str
    text: str
    slowness: dict[str, float] = {}  # How many times as long as elsewhere a turn took.


class CouldSpread(Request[bool], id=319):
    """Whether a gang that shares slots would step faster if it started again now."""

    admission: AdmitGang  # Its `after` is the running generation.


class FitsWithout(Request[bool], id=332):
    """Whether a running gang would have all its slots on other sound nodes, if it started again now."""

    admission: AdmitGang  # Its `after` is the running generation.
    nodes: list[str]


class IdleSlots(Request[dict[str, int]], id=331):
    """The run's share, on each of these nodes, of the slots that no gang, actor or other job has."""

    caller: Caller
    run: str
    nodes: list[str]


class SparesWanted(Request[None], id=309):
    """To the driver: a gang is waiting for the slots of its spare replicas, and will soon be given them."""

    run: str
    generation: int

    @property
    def topic(self) -> str:
        return generation_topic(self.run, self.generation)
