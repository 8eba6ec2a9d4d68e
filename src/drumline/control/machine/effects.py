"""What goes into the controller's state machine, and what comes out."""

from typing import Any

from msgspec import Struct

from drumline.errors import Error
from drumline.protocol.notices import Notice
from drumline.rpc.frames import Request


class RequestId(Struct, frozen=True):
    peer: int  # One connection. Its number is never reused.
    id: int  # 0 for a notice, which gets no answer.


class Received(Struct):
    call: RequestId
    request: Request[Any]


class Answered(Struct):
    """A node has carried out an order, or failed to."""

    peer: int
    order: Request[Any]
    succeeded: bool


class Disconnected(Struct):
    peer: int
    may_run: bool = False  # It is a node, and nothing shows that it has ended.


class Written(Struct):
    """The last `Write` is durable."""

    revision: int


class TimePassed(Struct):
    elapsed_s: float


class ClockSet(Struct):
    """The wall clock has jumped."""

    forward_s: float


class Posted(Struct):
    job: str
    problem: str | None


Input = Received | Answered | Disconnected | Written | TimePassed | ClockSet | Posted


class Reply(Struct):
    call: RequestId
    value: object


class Refuse(Struct):
    call: RequestId
    error: Error


class Notify(Struct):
    peer: int
    request: Request[Any]


class Order(Struct):
    """Call a node, and report the outcome as `Answered`."""

    peer: int
    request: Request[Any]


class HangUp(Struct):
    peer: int


class EndProcesses(Struct):
    """Kill all that a dead node has started, if it is on this host."""

    dir: str
    pid: int


class Write(Struct):
    """Store these records atomically, and report `Written`. What depends on them is held back until then."""

    changes: dict[str, bytes | None]


class Post(Struct):
    """Send a job's notice, and report the outcome as `Posted`."""

    job: str
    url: str
    notice: Notice


Effect = Reply | Refuse | Notify | Order | HangUp | EndProcesses | Write | Post


class NotYet(Exception):
    """The request cannot be decided until more is known. It is tried again, having changed nothing.

    With a topic, that is when the topic is woken, and now and then. Without one, it is at every tick.
    """

    def __init__(self, topic: str = "") -> None:
        self.topic = topic
