"""The controller's log of what a submitted job has begun and ended."""

import re
import shlex
from typing import Literal

from msgspec import Struct

from drumline.errors import Error
from drumline.protocol.types import Caller
from drumline.rpc.frames import Request

# No new run may have such a name. Private clusters add their folder, since each counts from r1.
RUN_ID = re.compile(r"(?P<id>r\d+)(?:@(?P<folder>cluster-\w+))?")
LISTED_BYTES = 16 << 20
# After "sequel", an attempt's exit code 0 starts the next one. After "stop", any code finishes the job.
# After "move", the next one starts on another node, since this one lacks the job's working folder.
# Once a job has had a sequel, nothing else finishes it.
ExitMeaning = Literal["sequel", "stop", "move"]


class KeyFinishedError(Error):
    """Answers a `Submit` whose key's job finished long ago, or on the cluster that wrote the backup."""

    @classmethod
    def of(cls, key: str, exit_code: int) -> "KeyFinishedError":
        code = f". It was stopped with exit code {exit_code}" if exit_code else ""
        return cls(f"a job with the key {key!r} has finished, and its output is gone{code}")

    @property
    def exit_code(self) -> int:
        """Only an error's text crosses a connection."""
        return int(match[1]) if (match := re.search(r"exit code (-?\d+)$", str(self))) else 0


class SeriesStuckError(Error):
    """Answers a `Submit` that would go past an unfinished key of its series."""

    @classmethod
    def behind(cls, series: str, keys: list[str]) -> "SeriesStuckError":
        flags = " ".join(f"--abandon {shlex.quote(key)}" for key in keys)
        return cls(
            f"nothing was run, since the series {series!r} has not finished {', '.join(map(repr, keys))}. "
            f"First submit that again, or give it up for good by adding {flags}"
        )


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
    pins: bool | None = None  # Whether, from now on, the attempt does what no later one could take over.
    exit_means: ExitMeaning | None = None
    step: str = ""  # That it is about, for the job's timeline.
    runs_code: bool | None = None  # Likewise: whether the user's code begins with it, or has ended.


class ListCalls(Request[list[LoggedCall]], id=202):
    """The calls of all attempts of the job, by index. It stops once it has `LISTED_BYTES` of notes."""

    caller: Caller
    start: int = 0  # The lowest index.
    stop: int = 2**63  # Above the highest.


class GetCleanEnds(Request[list[int]], id=212):
    """The job's attempts that had a sequel, and exited with 0."""

    caller: Caller
