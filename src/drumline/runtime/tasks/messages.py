"""What passes between the driver, which keeps a job's records, and the job's workers."""

import functools
from typing import Literal

from msgspec import Struct

from drumline.protocol.needs import Need
from drumline.protocol.types import PLAIN, Lease, Preload
from drumline.rpc.failure import Failure
from drumline.rpc.frames import MAX_BODY_BYTES, Request

MAX_INLINE_BYTES = MAX_BODY_BYTES - 8 * 2**20  # Other calls may share its frame.

# A call with the role "exit" runs nothing. Its result says how its actor ended.
Role = Literal["task", "constructor", "method", "exit"]


class _Compact(Struct, array_like=True, omit_defaults=True, gc=False):
    """Small on the wire, and never part of a cycle, so the collector need not visit it."""


class Stored(_Compact):
    node: str
    source: str
    name: str
    size: int
    digest: str  # Empty if it cannot be recomputed.


class Value(_Compact):
    """What a ref stands for: a small object itself, the place of a large one, or an error."""

    data: bytes = b""
    refs: tuple[int, ...] = ()  # Inside the object, and kept for as long as it is.
    stored: Stored | None = None
    failure: Failure | None = None

    @property
    def size(self) -> int:
        """At most what it takes in a message."""
        error = 4 * len(self.failure.message) + len(self.failure.cause or b"") if self.failure else 0
        return 256 + len(self.data) + 9 * len(self.refs) + error


def failed(kind: type[Exception], message: str) -> Value:
    return Value(failure=Failure(kind.__name__, message))


class TaskSpec(_Compact, tag=1):
    id: int  # Also the ref of its first result; the others follow.
    function: str  # A definition's key, or for an actor that is already built a method's name.
    arguments: bytes | None  # None if they are large: they are then the last of `needs`.
    retries: int  # Negative for no limit.
    role: Role = "task"
    actor: int = 0
    refs: tuple[int, ...] = ()  # Passed as refs, and kept until the call ends.
    needs: tuple[int, ...] = ()  # Passed as values.
    inputs: list[Value] | None = None  # The values of `needs`, added by the driver unless they are bulky.
    returns: int = 1
    slots: int = 1
    retry_exceptions: bool = False
    parent: int = 0  # The call that made this one.
    depth: int = 0
    name: str = ""
    inline: bool = False  # Its result travels in a message, however large it is.
    setting: tuple[str, ...] = ()  # `SentSetting.keys`. A method needs none.
    place: tuple[int, ...] = ()  # Of the gang member from which it stems. See `place_of`.
    is_self_contained: bool = False  # It cannot reach the variables of the user's modules.
    memory: int = 0
    repeats: str = ""  # Why the code that made it may run again.
    renews: bool = False  # It is a method, and its `setting` is the definition of the code in its arguments.

    @property
    def need(self) -> Need:
        return _need(self.slots, self.memory)


_need = functools.lru_cache(Need)  # Making a named tuple takes longer.


class Definition(_Compact, tag=2, gc=True, weakref=True):
    id: int  # A ref, which the defining process holds for as long as it may call this.
    key: str
    name: str
    code: bytes
    parts: tuple[str, ...] = ()  # The keys of definitions that last as long, and that workers fetch.
    held: "tuple[Definition, ...]" = ()  # Those themselves, in the driver.


class Put(_Compact, tag=3):
    id: int
    value: Value


class Hold(_Compact, tag=4):
    id: int
    for_good: bool = False  # The user's own code pickled the ref, so it is kept until the job ends.


class Cancel(_Compact, tag=5):
    id: int
    force: bool
    recursive: bool


class Kill(_Compact, tag=6):
    actor: int
    no_restart: bool


class Outcome(_Compact):
    call: int
    values: list[Value]


class Report(_Compact, tag=7):
    lease: str
    outcomes: list[Outcome]  # All of one function.
    seconds: float  # That they took.
    unstarted: list[int]  # Tasks handed back, because one before them is slow.


class Wait(_Compact, tag=8):
    """Answered once `count` of the refs are ready, or on the timeout, with None for the others."""

    ticket: int
    ids: list[int]
    count: int
    timeout_s: float | None
    for_values: bool  # If so, the first error ends the wait too.


class ReadValue(_Compact, tag=9):
    """After a failed read. Answered with a chunk of its bytes, with its loss, or with None to ask again."""

    ticket: int
    id: int
    stored: Stored
    offset: int


class CreateActor(_Compact, tag=10):
    """With a name, it is answered: with nothing, or with a value if the name is taken."""

    ticket: int
    constructor: TaskSpec
    max_restarts: int
    name: str | None
    handle: bytes
    lease: Lease | None = None  # Without one, the actor gets leases of its own.
    preload: Preload = PLAIN
    is_users: bool = False


class FindActor(_Compact, tag=11):
    """Answered with a handle, whose ref the asker then holds, or with nothing."""

    ticket: int
    name: str


class WorkerWaiting(_Compact, tag=12):
    """A worker's own query or `train` call begins or ends a wait, during which these leases are lent."""

    leases: list[str]
    wait: str
    is_waiting: bool


class ModulesReloaded(_Compact, tag=13):
    """Later tasks must go to workers that have not imported the old source."""


class BeginEffect(_Compact, tag=14):
    """The call is about to write or train. Answered with whether it may, pickled."""

    ticket: int
    call: int


Drop = int  # The commonest order is just the ref's id.
Order = (
    Drop
    | TaskSpec
    | Definition
    | Put
    | Hold
    | Cancel
    | Kill
    | Report
    | Wait
    | ReadValue
    | CreateActor
    | FindActor
    | WorkerWaiting
    | ModulesReloaded
    | BeginEffect
)


class RegisterWorker(Request[int], id=901):
    """From a worker whose code uses tasks, actors or refs. Returns the first id that it may give out."""

    lease: Lease


class OrderBatch(Request[None], id=902):
    orders: list[Order]
    answers: int = 0  # How many its sender has got.


class Answer(Request[None], id=903):
    ticket: int
    values: list[Value | None]
    batches: int = 0  # How many its sender has got. With the ticket 0 it says only that.


class Define(Request[None], id=904):
    definition: Definition
    unused: list[str]  # Keys that the worker may forget.


class FetchPart(Request[bytes], id=907):
    """The code of a definition, or nothing if no call holds it."""

    key: str


class RunCalls(Request[None], id=905):
    calls: list[TaskSpec]
    reports: int = 0  # How many `Reported` its sender has got.


class Reported(Request[None], id=906):
    """A worker that has joined reports among its `OrderBatch` instead, behind its holds on refs."""

    report: Report


class Resume(Request[None], id=908):
    """The first message from each end of a new connection to an actor, after a reset of the last."""

    lease: str
    received: int  # How many messages its sender has got, after `Setup` and apart from these.


class RejoinWorker(Request[int], id=909):
    """After a reset of an actor's connection to the program. Returns how many batches that has got."""

    lease: str
    answers: int
