"""Messages that show what a job's processes are doing, and keep what they printed."""

from drumline.protocol.node_messages import LogChunk
from drumline.protocol.types import Caller
from drumline.rpc.frames import Request

PROFILER_WAIT_S = 30.0  # Beyond the time for which it samples.


class Profile(Request[str], id=570):
    """To a node. Returns a process's stacks, or with `seconds` a flame graph in SVG."""

    process: int | Caller  # A worker's pid, or a submitted program.
    seconds: int = 0


class TakeStacks(Request[None], id=571):
    """From the controller, shortly before a job's timeout. The node answers with `NoteStacks`."""

    term: int
    caller: Caller
    lease: str | None  # None for the program.
    title: str


class NoteStacks(Request[None], id=572):
    caller: Caller
    title: str
    stacks: str


class NoteOutput(Request[None], id=573):
    """To the controller, which keeps it and answers `ReadLog` once the node is gone."""

    caller: Caller
    chunk: LogChunk
