"""Requests about the backup, from the leader's backup agent and from programs."""

from msgspec import Struct

from drumline.protocol.job_log_messages import LogOrder, LogOutcome
from drumline.protocol.metric_history import MetricHistory
from drumline.protocol.status_messages import GangProgress
from drumline.protocol.types import Artifact, NodeInfo, Params
from drumline.rpc.frames import Request

UNCLAIMED = "unclaimed"  # The id of a backup that has copies, but neither an id nor a claim.


class RunVersion(Struct, frozen=True, order=True):
    """How far a run had come. Only `has_ended` can fall, when a failed run is retried."""

    generation: int  # These two are its checkpoint's, or -1 before the first.
    step: int
    has_ended: bool


class RunCopy(Struct, frozen=True):
    """A folder of the backup, as its listing shows it."""

    folder: str
    run: int
    version: RunVersion
    claim: int  # Of the cluster that wrote it.
    was_completed: bool  # As far as the files that it has left show.
    is_whole: bool
    is_abandoned: bool = False  # It is marked as being written or deleted, and was not completed.
    ranked_at: float = 0  # Its run's new rank, if a retry has gone back to it.


class BackupListing(Struct, frozen=True):
    claims: list[tuple[int, str]]  # Numbers and clusters' ids, in order. The last cluster has the backup.
    copies: list[RunCopy]
    deleted: list[
        tuple[int, int]
    ] = []  # Runs that were deleted, each with a claim that is not below its copies'.
    keys: set[str] = set()  # Digests that stand for the keys of finished jobs.
    id: str = ""  # It moves with the backup. Empty if the place holds none.
    lacks_id_file: bool = False  # An earlier release began it, and its id is taken from its first claim.
    logs: dict[str, dict[str, int]] = {}  # The files of unfinished jobs, with their sizes, by key.
    last_logged_run: int = 0  # No log holds a higher id.
    exit_codes: dict[str, int] = {}  # Of the finished keys whose jobs did not exit with 0.
    series: dict[str, dict[str, str]] = {}  # Each one's keys, as in `SeriesPlace`.
    begun: dict[
        str, tuple[str, str]
    ] = {}  # For each key with a log: the cluster that wrote it, and its work.
    has_plain_keys: bool = False  # An empty file still counts as a finished key, as 0.8.0 wrote them.
    lacks_tokens: bool = False  # Of this cluster.


class RunOutcome(Struct, frozen=True):
    """What `status` shows of a run. It is stored as MessagePack, since JSON has no infinity."""

    params: Params
    progress: GangProgress
    error: str | None = None
    cancelled: bool = False


class RunDescription(Struct, frozen=True):
    """What a new cluster needs of a run. It is stored."""

    id: str
    name: str
    workers: int
    slots_per_worker: int
    terms: dict[str, str]
    generations: int
    processor: str | None
    has_raised: bool
    artifact: Artifact | None
    started_at: float | None
    copied_at: float
    ranked_at: float = 0  # Release 0.4.0 ordered a name's runs by their ids.
    ended_at: float | None = None  # 0.6.0 kept none.
    key: str = ""  # The digest of its job's key, if that was unfinished.
    params: Params = {}  # Only 0.8.0 kept them here.
    outcome: bytes = b""  # A `RunOutcome`. 0.8.0 kept none, so the agent makes it from the run's history.


class RunHistory(Struct, frozen=True):
    """Stored too."""

    metrics: MetricHistory
    summaries: bytes


class ClaimBackup(Struct, tag=True):
    number: int
    cluster: str


class WriteId(Struct, tag=True):
    id: str


class DescribeRuns(Struct, tag=True):
    folders: list[str]


class WriteCopy(Struct, tag=True):
    claim: tuple[int, str]
    version: RunVersion
    run: RunDescription
    history: RunHistory
    holders: list[NodeInfo]
    volumes: list[list[NodeInfo]] = []


class RestoreCopy(Struct, tag=True):
    folder: str
    nodes: list[NodeInfo]


class DeleteCopies(Struct, tag=True):
    folders: list[str]
    deleted: list[tuple[int, int]] = []  # To note first, for clusters that only read the backup.


class CheckCopy(Struct, tag=True):
    folder: str


class WriteKeys(Struct, tag=True):
    keys: dict[str, int]  # Each with its exit code.
    are_all: bool = False  # From then on, only sealed ones count.


class WriteTokens(Struct, tag=True):
    pass


class MarkLostLogs(Struct, tag=True):
    keys: dict[str, str]  # Each with its work.


class DeleteLogs(Struct, tag=True):
    files: list[tuple[str, str]]  # Each after its key.


class RankCopy(Struct, tag=True):
    folder: str
    ranked_at: float


BackupOrder = (
    WriteKeys
    | ClaimBackup
    | DescribeRuns
    | WriteCopy
    | RestoreCopy
    | DeleteCopies
    | CheckCopy
    | RankCopy
    | WriteId
    | DeleteLogs
    | WriteTokens
    | MarkLostLogs
)
WITHOUT_LISTING = WriteCopy, CheckCopy  # These may follow each other on one listing.


class NextBackupOrder(Request[BackupOrder | None], id=1501):
    """Brings a fresh listing, which is the only proof that a copy has been made. The last order is over.

    Without a listing, None means that it is time for one.
    """

    listing: BackupListing | None


class AwaitBackupWork(Request[None], id=1502):
    """Answers once it is worth listing the backup again."""


class AdoptRuns(Request[None], id=1503):
    """The answer to `DescribeRuns`."""

    runs: dict[str, RunDescription]  # By folder.
    is_last: bool = True  # Of the answer's pages.


class CopyRestored(Request[None], id=1504):
    artifact: Artifact
    holders: list[str]
    history: RunHistory
    volumes: list[list[str]] = []


class BackupProgress(Request[None], id=1505):
    """The last order is under way or, with a `problem`, it or the listing has failed."""

    problem: str | None = None
    is_damage: bool = False  # The copy was reached, and lacks a file or has wrong bytes.


class AwaitBackup(Request[None], id=1506):
    """Answers once the ended run of this call to `train` is in the backup, or at once if there is none.

    Raises `ClusterUnavailableError` if copying it has failed for too long.
    """

    job: str
    index: int


class BackupState(Struct, frozen=True):
    place: str
    runs: int | None  # None if it has not been read yet.
    notes: list[str]  # For the operator.
    left_out: list[str] = []  # Named runs of this cluster's jobs that it does not keep, for newer ones.


class CheckBackup(Request[BackupState | None], id=1507):
    """None if the cluster has no backup. Raises `ClusterUnavailableError` if it cannot be used."""


class GetBackupPlace(Request[str | None], id=1508):
    """The records have it, so a controller that was started without --backup goes on using it."""


class AwaitRemoval(Request[None], id=1509):
    """Answers once the backup is up to date after a deletion. Raises if that keeps failing."""

    run: str


class AwaitKeys(Request[None], id=1510):
    """Answers once the keys of finished jobs are in the backup. Raises if writing them keeps failing."""


class SyncBackup(Request[str | None], id=1511):
    """Answers with the backup's place, if there is one, once it has all that was saved before this request.

    Raises `ClusterUnavailableError` if it cannot be brought up to date.
    """

    holds_saves: bool  # The cluster is about to stop, so it confirms no newer checkpoint for a while.


class RestoreRun(Request[int], id=1521):
    """Give up a checkpoint that no live node holds for the backup's. Answers with its step, once saved."""

    run: str


class NextLogOrder(Request[LogOrder], id=1522):
    """Answers once there is one. The last is over."""


class LogOrderDone(Request[None], id=1523):
    outcome: LogOutcome


class GetLogPiece(Request[dict[str, bytes | None]], id=1524):
    """Of the `WriteLog` that is under way."""

    number: int


class NoteLogPiece(Request[None], id=1525):
    """Records that belong to the next `KeyFound`."""

    records: dict[str, bytes]
