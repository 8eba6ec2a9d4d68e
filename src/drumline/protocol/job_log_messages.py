"""The backup agent's work on the logs of keyed jobs. It has its own queue, so no log waits for a copy."""

import base64
import hmac
from collections.abc import Callable, Mapping
from typing import TypeVar

from msgspec import Struct

T = TypeVar("T")

PIECE_BYTES = 8 * 2**20


def in_pieces(records: Mapping[str, T], size_of: Callable[[T], int]) -> list[dict[str, T]]:
    """A log travels, and is stored, in pieces of about `PIECE_BYTES`. There is at least one."""
    pieces: list[dict[str, T]] = [{}]
    size = 0
    for name, record in records.items():
        if size >= PIECE_BYTES:
            pieces.append({})
            size = 0
        pieces[-1][name] = record
        size += len(name) + size_of(record)
    return pieces


def log_secret(token: bytes) -> bytes:
    """What a cluster with this token seals its jobs' logs with."""
    return base64.urlsafe_b64encode(hmac.digest(token, b"logs of jobs", "sha256"))


# Stands for a key's work among the finished keys, if it was given up.
ABANDONED = "0" * 24


class SeriesPlace(Struct):
    series: str  # A digest, as are those of the other keys.
    name: str  # Of its own key.
    passable: list[str] = []  # Those that it may follow although the backup has them as open.
    abandon: list[str] = []
    known: dict[str, str] = {}  # The open keys that the records have, in their order, with their names.


class CheckClaims(Struct, tag=True):
    """See whether another cluster has taken the backup over."""


class WriteSeries(Struct, tag=True):
    backup_id: str
    series: str
    known: dict[str, str]  # As in `SeriesPlace`.


class _LogOrder(Struct, tag=True):
    backup_id: str
    cluster: str
    key: str  # These two are digests, as in `KeyRecord`.
    work: str


class TakeKey(_LogOrder):
    """Stop any other cluster from adding to the key's log, and then read it."""

    old_secret: bytes = b""
    place: SeriesPlace | None = None


class CheckKey(_LogOrder):
    """See whether another cluster has claimed it."""

    follows: str = ""  # As in `WriteLog`.


class WriteLog(_LogOrder):
    term: int
    runs: int  # The cluster's count, so that no later one gives out an id that the log may hold.
    follows: str  # The `writer` of another cluster's log that the job has gone on from.
    files: dict[str, int]  # With sizes: those that the changes add to. Without any, they are the whole log.
    changes: dict[str, bytes | None]  # To the controller's records.
    place: SeriesPlace | None = None
    pieces: int = 1  # `changes` is the first, and `GetLogPiece` gives the others.


class KeyFound(Struct, tag=True):
    finished: list[str] = []  # Its names among the finished keys, and those of its series' keys.
    records: dict[str, bytes] = {}
    writer: str = ""  # Of the log, if there is one.
    is_own: bool = False
    problem: str | None = None  # Why no job can go on from that log.
    series: dict[str, str] = {}  # Its open keys, as in `SeriesPlace`.
    old_tokens: list[bytes] = []  # All that the backup and the agent have, if the backup has any more.
    is_behind: bool = False  # Some of those forbid it, so it only has its place.
    exit_codes: dict[str, int] = {}  # As in `BackupListing`.


class LogWritten(Struct, tag=True):
    files: dict[str, int]  # None of them if the log has lost a part, and must be written anew.


class KeyLost(Struct, tag=True):
    """Another cluster has taken it."""


class LogAhead(Struct, tag=True):
    """It has a call that the controller's records lack, and is left as it is."""


class ClaimsSeen(Struct, tag=True):
    claims: list[tuple[int, str]]


class KeyKept(Struct, tag=True):
    pass


class LogFailed(Struct, tag=True):
    problem: str


KeyOrder = TakeKey | CheckKey | WriteLog
LogOrder = KeyOrder | WriteSeries | CheckClaims
LogOutcome = KeyFound | ClaimsSeen | LogWritten | KeyLost | KeyKept | LogAhead | LogFailed
