"""The controller's log of a submitted program's calls, by which a later attempt finds its own again."""

from typing import Literal

from msgspec import Struct

from drumline.protocol.types import Caller
from drumline.rpc.frames import Request


class LoggedCall(Struct, frozen=True):
    index: int
    note: bytes | None  # None for a run that release 0.1.0 or 0.2.0 opened.
    run: str | None = None
    name: str | None = None
    state: Literal["open", "finished", "failed"] | None = None


class NoteCall(Request[None], id=201):
    """Answers once the note is durable. Raises `FencedError` if the job has a later attempt.

    The controller does not read the note, and drops it when the job ends.
    """

    caller: Caller
    index: int
    note: bytes


class ListCalls(Request[list[LoggedCall]], id=202):
    """The calls of all attempts of the job, by index."""

    caller: Caller
