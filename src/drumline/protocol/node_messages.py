"""Requests to a node, from the controller and from programs."""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

from drumline.protocol.libraries import UseLibraries
from drumline.protocol.types import PLAIN, Artifact, Caller, Lease, NodeInfo, Preload, Program
from drumline.rpc.frames import Request

# From the controller, on the connection that the node opened. A lower term gets `FencedError`.


class DriverOrder(Struct, frozen=True):
    caller: Caller
    program: Program
    holders: list[NodeInfo]


class Assign(Request[None], id=501):
    """All that the node should be running. A lease that is left out ends at once, with its worker.

    A lease whose worker has not started within 10 s expires on the node's own clock.
    """

    term: int
    version: int  # Rises within a term; a late one is ignored.
    leases: list[Lease]
    drivers: list[DriverOrder]
    attempts: dict[str, int]  # Each running job's current attempt. Other jobs' objects are deleted.
    abort_reasons: dict[str, str] = {}  # By lease, for the members' leases that have just been left out.


class NoteCommit(Request[None], id=502):
    """Record durably that the artifact is saved, as of this revision of the controller's records."""

    term: int
    artifact: Artifact
    revision: int


class CopyArtifact(Request[None], id=503):
    """Fetch a saved artifact from its holders, check it, fsync it and note its commit."""

    term: int
    artifact: Artifact
    revision: int
    holders: list[NodeInfo]


class PruneArtifacts(Request[None], id=504):
    """Delete the owner's artifacts whose order is below `keep`'s, or all of them."""

    term: int
    owner: str
    keep: Artifact | None
    ended: bool = False  # The owner is over, so higher orders go too.
    spared: Artifact | None = None  # It is being copied to the backup.

    def select(self, artifacts: Iterable[Artifact]) -> list[Artifact]:
        """Those to delete. Volumes go with their whole."""
        keep = self.keep
        kept = {each for whole in (keep, self.spared) if whole for each in whole.with_volumes()}
        others = (each for each in artifacts if each.run == self.owner and each not in kept)
        return [each for each in others if self.ended or not keep or each.order < keep.order]


class UnnotedCopies(Request[None], id=505):
    """To the controller: these have had no commit note for a while. It notes or prunes what it can."""

    artifacts: list[Artifact]
    doubted: list[Artifact] = []  # These have failed a check. Their files are kept until it says otherwise.


class DropCopies(Request[None], id=530):
    """Delete those of these that are doubted or have no commit note. They are replaced, or never saved."""

    term: int
    artifacts: list[Artifact]


# From programs.


class WorkerInfo(Struct, frozen=True):
    address: str
    pid: int


class StartWorker(Request[WorkerInfo], id=506):
    """Fork the lease's worker, waiting briefly for the lease to arrive. Raises `FencedError` without it.

    The worker's output and its end are sent as notices on this connection. Its end ends the lease.
    If it is repeated on another connection, they go there, beginning with the recent output.
    """

    caller: Caller
    lease: str
    preload: Preload = PLAIN
    libraries: UseLibraries | None = None


class WarmUp(Request[None], id=507):
    """Prepare to fork workers of this kind, and stay prepared until the job ends."""

    caller: Caller
    preload: Preload
    libraries: UseLibraries | None = None


class StopWorker(Request[None], id=508):
    """Kill the worker and end its lease, whether or not a controller leads."""

    caller: Caller
    lease: str
    retires: bool = False  # Then the lease stays, without its slots, until the controller ends it.


class SignalWorker(Request[None], id=509):
    caller: Caller
    lease: str
    signal: int


class WorkerOutput(Request[None], id=510):
    lease: str
    stream: Literal["stdout", "stderr"]
    lines: list[str]
    lines_before: int  # In both streams.
    unfinished: str = ""  # Sent with no lines. It comes again once it is a line.


def as_shown(line: str) -> str:
    """On a terminal, where a progress bar writes over itself."""
    return line.rstrip("\r").rpartition("\r")[2]


# With "aborted", its gang's generation ended, and the detail says why.
# Only members and relays end with "reset", since other workers connect again.
EndCause = Literal["exited", "memory", "stopped", "lease ended", "aborted", "machine lost", "reset"]
RESET_EXIT_CODE = 104  # How they tell their node of it.
FITS_NOWHERE = "No node has more room for it"


class Overuse(Struct, frozen=True):
    """Why a node has ended a worker for lack of memory."""

    peak_bytes: int
    limit_bytes: int  # The node's, for its store and all its processes.
    slots: int  # With so many, its task would have fewer neighbours. 0 if it had none that could make way.
    is_past_share: bool  # Of its slots. If not, the node may be short of memory for other reasons.
    memory: int = 0  # The least that takes `slots` on this node. Other nodes work out their own.

    def __str__(self) -> str:
        peak, limit = (f"{size / 2**20:,.0f} MiB" for size in (self.peak_bytes, self.limit_bytes))
        return f"its process had grown to {peak} when its node, whose limit is {limit}, ran out of memory"

    def calls_for_slots(self, has_failed_before: bool) -> bool:
        return bool(self.slots) and (self.is_past_share or has_failed_before)

    def fits_nowhere(self, nodes: Iterable[NodeInfo]) -> bool:
        return not self.slots and all(0 < node.worker_bytes <= self.peak_bytes for node in nodes)


class WorkerEnded(Request[None], id=511):
    lease: str
    cause: EndCause
    detail: str
    overuse: Overuse | None = None


class Offer(Struct, frozen=True):
    """Where the writer of an artifact serves the parts that have no other source."""

    address: str
    topic: str


class ArtifactPart(Struct, frozen=True):
    """A part comes inline, or from an object in any of some stores, or is already held or on offer."""

    digest: str  # xxh3-128, in hex.
    size: int
    inline: bytes | None = None
    objects: list[tuple[str, str]] = []  # Store address and object name.
    offer: Offer | None = None  # If it is not that of the whole artifact.


class ReadOffered(Request[bytes], id=517):
    """From a node to that writer. Up to `length` bytes."""

    topic: str
    digest: str
    offset: int
    length: int


class HoldArtifact(Request[None], id=512):
    """Fetch and check every part that is not yet held, and answer once all of it is fsynced."""

    caller: Caller | None
    artifact: Artifact
    parts: list[ArtifactPart]
    offer: Offer | None = None
    # The writer has failed to commit all from this one up to `artifact`, so the node deletes those first.
    first_unsaved: Artifact | None = None


class ReadPart(Request[bytes], id=513):
    """Up to `length` bytes. The reader checks the digest. Raises `DataLostError` if it is not here."""

    artifact: Artifact
    digest: str
    offset: int
    length: int
    keeps: bool = False  # Newer checkpoints are not to take its place while the reader goes on.


class CheckArtifact(Request[None], id=518):
    """From a reader that got wrong bytes. The node hashes its copy, and stops offering it if that fails."""

    artifact: Artifact


class LogChunk(Struct, frozen=True):
    offset: int  # Past the one asked for, if that part is no longer kept.
    data: bytes  # Empty if there is no more yet.


class ReadLog(Request[LogChunk], id=514):
    """A submitted driver's output from `offset` on."""

    caller: Caller
    offset: int


class Echo(Request[bytes], id=516):
    """Returns the bytes. With `via`, they first go to the node at that address and back."""

    # A link with a wrong MTU passes small packets, so this fills even a jumbo frame.
    padding: bytes = bytes(9000)
    via: str | None = None


ECHO_TIMEOUT_S = 2.0  # For the node at `via`.


class ListParts(Request[list[ArtifactPart]], id=515):
    """The digest and size of each part of an artifact. Raises `DataLostError` if it is not here."""

    artifact: Artifact
