"""Kept rows. Each version of a name is an artifact whose root lists its blocks, which lie in its volumes."""

import secrets
from typing import Literal

from msgspec import Struct

from drumline.protocol.control_messages import SavedCheckpoint
from drumline.protocol.types import Artifact, Caller
from drumline.rpc.frames import Request

Exists = Literal["error", "reuse", "replace"]


def new_owner(writer: Caller) -> str:
    """It names the writer, so that the controller can tell unfinished rows from abandoned ones."""
    return f"kept-{writer.job}-{writer.attempt}-{secrets.token_hex(8)}"


def is_kept(artifact: Artifact) -> bool:
    return artifact.owner.startswith("kept-")


def writer_of(artifact: Artifact) -> Caller:
    _, job, attempt, _ = artifact.owner.split("-")
    return Caller(job, int(attempt))


class KeepOrder(Struct, frozen=True):
    """One call of `keep`."""

    name: str
    days: float
    exists: Exists
    tag: str  # Random, and the same each time that this call is tried.
    replaces: str = ""  # The only version that it may replace.


def refusal(
    order: KeepOrder, job: str, advice: str = "Read it anew and call again, or --redo the step"
) -> str:
    """For a name that has this job's rows."""
    if order.exists == "error":
        return f'keep: job {job} has taken the name {order.name!r}. Pass exists="reuse" or exists="replace"'
    return (
        f"keep: job {job} has kept {order.name!r} since this call began or read that name, and replacing its "
        f"rows would undo that. Nothing was kept. {advice}"
    )


class StoredRows(Struct, frozen=True):
    artifact: Artifact
    rows: int
    size: int
    holders: list[list[str]]  # Of the artifact, and then of each volume.
    incarnations: dict[str, int]


class KeptVersion(Struct, frozen=True):
    name: str
    version: str
    rows: int
    bytes: int  # Of one copy.
    job: str
    tag: str
    kept_at: float
    expires_at: float | None  # None once it has lost its name, and stays only for its readers.
    copies: int  # On live nodes, of the rows that have the fewest.
    readers: list[str]


class OpenKept(Request[Artifact], id=260):
    """The version that has this name. It then stays for as long as the job runs or can be retried."""

    caller: Caller
    name: str


class KeepRows(Request[Artifact | None], id=261):
    """Opens the version that the call ends with. None asks for its rows. Raises `TooFewHoldersError`."""

    caller: Caller
    order: KeepOrder
    stored: StoredRows | None = None


class AbandonKept(Request[None], id=262):
    """From a writer that has ended. Does nothing if its artifact was recorded."""

    artifact: Artifact


class LocateKept(Request[SavedCheckpoint], id=263):
    """Opens a version, or one of its volumes. Raises `DataLostError` if no holder is alive or can return."""

    caller: Caller
    artifact: Artifact


class ListKept(Request[list[KeptVersion]], id=264):
    name: str | None = None


class DeleteKept(Request[None], id=265):
    """By version, so that a repeat of the request spares a later one of that name."""

    versions: list[str]


# Old records could answer these with a version that has been replaced, or take a name for free.
BY_NAME = OpenKept, KeepRows, AbandonKept, ListKept, DeleteKept
