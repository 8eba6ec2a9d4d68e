"""What the leader and programs are told about the health of nodes, apart from heartbeats."""

from typing import Literal

from msgspec import Struct

from drumline.errors import Error
from drumline.protocol.control_messages import Ailments
from drumline.protocol.types import Caller
from drumline.rpc.frames import Request

LINK_TEST_S = 0.5
KERNEL_TICK_S = 0.01  # At most. A shorter time may be measured as none.

REJOINED_BY_S = 3.0  # A node that can reach a peer's leader has done so by then.


class StillAlive(Request[bool], id=650):
    """From a node that is too busy to send its heartbeat on time, on a connection of its own.

    The answer is whether the node still counts as alive.
    """

    node: str
    incarnation: int


class NoteHealth(Request[None], id=651):
    """A notice from a program, for the event log and the status."""

    caller: Caller
    kind: Literal["node shunned", "node taken back"]
    node: str
    text: str


class NodeIsFull(Request[None], id=652):
    """A notice from a node to a program, each time that one of its workers is refused room."""

    node: str
    size: int


class HasRoom(Request[bool], id=653):
    """To a node that was full: whether it could now take many objects of this size, or else a few."""

    size: int
    for_many: bool


class LinkIsBusy(Request[None], id=654):
    """A notice from a node to its programs, each second in which the network holds up its answers."""

    node: str
    bytes_per_s: float  # Of all its answers.


class LinkTime(Struct):
    bytes: int
    seconds: float  # Less than `LINK_TEST_S` only if all of the test's bytes were sent sooner.

    @property
    def bytes_per_s(self) -> float:
        return self.bytes / max(self.seconds, KERNEL_TICK_S)


class TimeLink(Request[LinkTime], id=655):
    """To a node: send to the store at this address for a moment."""

    store: str


class Swallow(Request[bool], id=656):
    """To a store address. So many bytes follow, which it reads and drops."""

    size: int


class GetAilments(Request[Ailments], id=657):
    """To a node, from a writer that it keeps waiting."""


class DiskError(Error):
    """A node's disk refuses writes or does not answer, though it may have room."""


class GetTimeWithLeader(Request[float], id=658):
    """From a node that has lost the leader to another: for how long it has had one without a break."""


class NodesQuiet(Request[None], id=670):
    """A notice from the leader to programs: all live nodes whose sign of life is late. It is no verdict."""

    nodes: list[str]
