"""What the leader and programs are told about the health of nodes, apart from heartbeats."""

from typing import Literal

from drumline.protocol.types import Caller
from drumline.rpc.frames import Request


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
    """To a node that was full: whether it could now take many objects of this size."""

    size: int
