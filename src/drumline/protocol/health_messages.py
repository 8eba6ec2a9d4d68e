"""What the leader is told about the health of nodes, apart from their heartbeats."""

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
    """A notice from a program, for the event log."""

    caller: Caller
    kind: Literal["node shunned", "node taken back"]
    node: str
    text: str
