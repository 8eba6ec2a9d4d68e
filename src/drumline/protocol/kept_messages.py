"""Kept datasets. Each is an artifact whose root lists its blocks, which lie in its volumes."""

import secrets

from msgspec import Struct

from drumline.protocol.control_messages import SavedCheckpoint
from drumline.protocol.types import Artifact, Caller, NodeInfo
from drumline.rpc.frames import Request


def new_owner(writer: Caller) -> str:
    """It names the writer, so that the controller can tell an unfinished dataset from an abandoned one."""
    return f"kept-{writer.job}-{writer.attempt}-{secrets.token_hex(8)}"


def writer_of(owner: str) -> Caller | None:
    """None if this is not the owner of a kept dataset."""
    match owner.split("-"):
        case ["kept", job, attempt, _]:
            return Caller(job, int(attempt))
    return None


class KeptDataset(Struct, frozen=True):
    name: str
    rows: int
    bytes: int  # Of one copy.
    job: str
    kept_at: float
    expires_at: float
    copies: int  # On live nodes, of the rows that have the fewest.
    readers: list[str]
    is_deleted: bool  # It stays only for its readers.


class OpenKept(Request[SavedCheckpoint | None], id=260):
    """The dataset of this name, which then stays for as long as the job runs."""

    caller: Caller
    name: str
    days: float | None = None  # From `keep`: it is also to stay for that long.


class CommitKept(Request[None], id=261):
    """Gives the name to a stored artifact, unless another has it. Raises `TooFewHoldersError`."""

    caller: Caller
    name: str
    days: float
    artifact: Artifact
    rows: int
    bytes: int
    holders: list[dict[str, int]]  # Of the artifact and then of each volume: nodes, with their incarnations.


class AbandonKept(Request[None], id=262):
    """From a writer that has failed. Does nothing if the artifact was committed."""

    artifact: Artifact


class LocateKept(Request[list[NodeInfo]], id=263):
    """The live holders of a root or a volume. Raises `DataLostError` if none is alive or can return."""

    artifact: Artifact


class ListKept(Request[list[KeptDataset]], id=264):
    pass


class DeleteKept(Request[None], id=265):
    """`kept_at` tells it from a later one of that name, which a repeat of this request must spare."""

    name: str
    kept_at: float
