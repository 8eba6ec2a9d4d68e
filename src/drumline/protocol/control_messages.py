"""Requests to the leading controller, from nodes and programs. Each is safe to repeat."""

from typing import Literal

from msgspec import Struct

from drumline.errors import ClusterUnavailableError, Error, ResumeError
from drumline.protocol.needs import Need
from drumline.protocol.types import Artifact, Caller, Lease, Libraries, NodeInfo, Params, Program
from drumline.rpc.frames import Request


class NotLeaderError(Error):
    """This controller stands by, or has lost its term."""


class OtherLeaderError(NotLeaderError):
    """This controller stands by, and hears one that leads. Only its own build is told so."""


# Every release must be able to read these two, so that it can refuse other builds. 0.1.0 sends no build.
FIRST_BUILD = "0.1.0"


class Leader(Struct, frozen=True, omit_defaults=True):
    cluster: str  # Made with the first record, so it tells an empty disk from a new cluster.
    term: int
    build: str = FIRST_BUILD
    term_id: str = ""  # Random, since old records give out a term's number again.
    is_lone: bool = False


class FindLeader(Request[Leader], id=2046540883, omit_defaults=True):  # As every release has it.
    """The first request on a connection, and its ping.

    Raises `NotLeaderError`, or from a leader of another build `ClusterUnavailableError`.
    """

    build: str = FIRST_BUILD
    node: str = ""  # From a node that looks for a leader.


# From nodes.


class HeldCopy(Struct, frozen=True):
    artifact: Artifact
    revision: int | None  # None until its commit is noted.
    is_checked: bool = True  # Against its digests. If not, a `NoteCommit` has that done.


class Witness(Struct, frozen=True):
    """What a node last heard of saved checkpoints, whether or not it holds them."""

    node: str  # Its id at the time.
    revision: int  # Of the records, at the newest commit.
    epoch: int = 0  # Of the records. It rises when an operator confirms them.
    deeds: int = 0  # How many the records had. See `Membership.note_deed`.


class Processor(Struct, frozen=True):
    kind: str = ""  # As far as it decides how numbers are rounded.
    has_hyperthreads: bool = False


DiskAilment = Literal["is full", "refuses writes", "does not answer"]


class Ailments(Struct, frozen=True, array_like=True):
    """What a node knows to be wrong with it. Being busy is not."""

    disk: DiskAilment | None = None
    workers: str | None = None  # Why its last worker could not start, if that was lately.
    is_stuck: bool = (
        False  # A write of its store, or a process, has long waited for a disk that does not answer.
    )


class Register(Request[int], id=101):
    """Returns the node's incarnation. If that is not `node.incarnation`, the node was dead: it ends its
    workers and drivers, and keeps its objects and copies. A new process presents incarnation 0.

    Raises `ClusterUnavailableError` while a job runs whose versions differ from a joining node's.
    """

    node: NodeInfo
    pid: int
    dir: str
    versions: dict[str, str]
    cluster: str | None  # As last seen, and kept on the node's disk, like the term.
    highest_term: int
    leases: list[Lease]
    drivers: list[Caller]
    copies: list[HeldCopy]
    witness: Witness | None = None
    processor: Processor = Processor()
    was_stopped: bool = False  # The node's last process was told to end, and did not crash.
    term_id: str = ""  # Of `highest_term`.
    reach: str = ""  # Its `signal_reach`.
    ailments: Ailments = Ailments()


# What a producer waits for: a disk that takes its object, or spills that are making room in the store.
Shortage = Literal["disk", "store"]


class TakeSpeedSample(Struct, array_like=True):
    landmarks: list[str]  # Addresses of nodes.


class SpeedSample(Struct, array_like=True):
    work_s: float  # For a fixed piece of arithmetic.
    round_trips: dict[str, float]  # In seconds, by landmark.


# A node that stands still for its lease loses its gang members and submitted programs. See node/warden.py.
MIN_WARD_LEASE_S, WARD_RENEWAL_S = 4.0, 0.25
NODE_RETURN_S = 300.0  # How long work waits for a machine that it cannot do without.


class Heard(Struct, array_like=True):
    rest_s: float  # To add to the usual wait before the next heartbeat.
    saved_revision: int  # For the node's `Witness`. It is 0 until this leader has made a commit.
    wanted: TakeSpeedSample | None = None  # To come with a later heartbeat.
    epoch: int = 0  # For the `Witness` too.
    ward_lease_s: float = MIN_WARD_LEASE_S
    has_other_hosts: bool = False  # Or containers. Then the node's may stand still while others go on.
    deeds: int = 0  # For the `Witness`.
    peers: list[list[str]] = []  # By host: the nodes to ask if the leader falls silent.
    awaits_nodes: bool = False  # The leader is new, and some have yet to report.
    lone_host: str = ""  # The leader's, if it is the only controller.


class Heartbeat(Request[Heard], id=102):
    """Raises `FencedError` if the node has been declared dead: it then registers again."""

    store_bytes: int
    spilled_bytes: int
    shortages: dict[str, Shortage] = {}  # By job.
    sample: SpeedSample | None = None
    spare_memory_bytes: int | None = None
    free_disk_bytes: int | None = None
    worker_memory_bytes: int | None = None
    ailments: Ailments = Ailments()
    copied_bytes: dict[str, int] = {}  # So far, by the owner of each artifact that it was ordered to copy.


class LeaseEnded(Request[None], id=103):
    """Its worker is gone, or never started in time."""

    lease: str
    ailments: Ailments | None = None  # If any. Its slots may be granted before the next heartbeat.


class DriverEnded(Request[None], id=104):
    caller: Caller
    exit_code: int | None  # None if it was killed or stopped from outside: it starts again.
    problem: str | None = None  # Why its node could not start it.
    lacks_libraries: bool = False  # That is the problem.


class CopyLost(Request[None], id=105):
    artifact: Artifact


# From programs.


class OpenJob(Request[Caller], id=106):
    """Start a job for a program that was not submitted."""

    key: str  # Random, so that a repeat opens no second job.
    name: str
    versions: dict[str, str]  # A mismatch with any node's raises `ClusterUnavailableError`.


class Attach(Request[list[NodeInfo]], id=107):
    """Sent on each new connection. Returns the live nodes; `NodesChanged` notices follow.

    A job that was not submitted ends when its driver's connection closes.
    """

    caller: Caller
    is_driver: bool  # Workers that start tasks attach too.
    versions: dict[str, str] = {}  # A submitted driver's. A mismatch with any node's fails the job.


class ConfirmAttempt(Request[None], id=108):
    """Raises `FencedError` if the caller's job has ended, or has a later attempt.

    A worker adds its lease and its node's incarnation, and is refused if either is over.
    """

    caller: Caller
    lease: Lease | None = None
    incarnation: int = 0


class CloseJob(Request[None], id=109):
    caller: Caller
    state: Literal["finished", "failed", "cancelled", "ended"]  # The last if the outcome is unknown.
    why: str = ""
    traceback: str = ""


class NodesChanged(Request[None], id=110):
    joined: list[NodeInfo]
    died: list[str]


class JobEnded(Request[None], id=111):
    """To a program whose job was cancelled, or whose attempt was superseded."""

    reason: str


class WantLeases(Request[None], id=112):
    """How many leases the pool should hold in all. Sent on each change and each new connection.

    Lowering it takes nothing back: the holder ends a lease with `StopWorker`. The pool's leases end
    when its process is gone.
    """

    caller: Caller
    pool: str  # Unique in the job.
    kind: Literal["batch", "actor"]
    slots: int  # For each lease. May be 0.
    count: int
    avoid: list[str] = []  # Nodes.
    memory: int = 0  # A lease has more slots if it needs them for this.

    def slots_on(self, node: NodeInfo) -> int:
        return Need(self.slots, self.memory).slots_on(node) if self.memory else self.slots


class LeasesChanged(Request[None], id=113):
    """All that the pool holds now. A revoked lease is taken after a short grace."""

    pool: str
    leases: list[Lease]
    revoked: list[str]


class Lend(Request[None], id=114):
    """Let batch work use these leases' slots while their workers wait, or take them back."""

    caller: Caller
    leases: list[str]
    lent: bool


class GiveUpLease(Request[bool], id=141):
    """End a pool's lease whose node the program cannot reach.

    False until that node has reported, or until its workers have ended if it is paused.
    """

    caller: Caller
    lease: Lease


# Runs.

# A job's next attempt reads the files that its checkpoint pinned, so only a resume compares this term.
FILES_TERM = "data with its files"
DATA_TERM = "data"
FINGERPRINT_TERM = "fingerprint"  # The version of those two. Runs of releases 0.1.0 and 0.2.0 lack it.
# A query that runs before `train` cannot know that an older run will be resumed on its result.
OLD_RUN = (
    "a release before 0.7.0 began it, or it was planned as in one, and this release cannot give its bits. "
    "Its checkpoint is kept. Start from its model with init_from={!r}, or finish it with Drumline 0.7.0"
)


class OtherDataError(ResumeError):
    """The data or its files differ. The message ends with the saved run, as in "(run r7)"."""

    @property
    def run(self) -> str:
        return str(self).rpartition(" ")[2].removesuffix(")")


def has_raised(error: str | None) -> bool:
    """Whether a run's error is an exception from the user's code."""
    return error is not None and error.startswith("TaskError: ")


class SavedCheckpoint(Struct, frozen=True):
    artifact: Artifact
    holders: list[NodeInfo]  # The live ones, which may be none.
    volumes: list[list[NodeInfo]] = []  # Likewise, of each of its volumes.

    def source_of(self, digest: str) -> tuple[list[NodeInfo], Artifact]:
        """The holders of the artifact or the volume that has this part, and that itself."""
        if home := self.artifact.home_of(digest):
            return self.volumes[home - 1], self.artifact.volume(home - 1)
        return self.holders, self.artifact


class Run(Struct, frozen=True):
    id: str
    name: str | None
    state: Literal["open", "finished", "failed"]
    generations: int  # How many have been granted.
    saved: SavedCheckpoint | None
    error: str | None = None
    backed_up_at: float | None = None  # Set if `saved` has come from the backup.
    cause: bytes | None = None  # As in `FailRun`.
    # When it, or another run, may have trained past `saved`. An end that is not known is None.
    lives: tuple[tuple[float, float | None], ...] = ()


class OpenRun(Request[Run], id=115):
    """The job's `train` call with that `index`. A later attempt of the job gets the same run back.

    With `resume`, the run starts from the newest checkpoint of that name. Raises `ResumeError` if there
    is none, if its run is still going, or if `terms` differ from its own. Raises `GangRefusedError` if its
    gang can never fit.
    """

    caller: Caller
    index: int
    name: str | None
    workers: int
    slots_per_worker: int
    terms: dict[str, str]
    resume: bool
    min_workers: int | None = None
    opener: str | None = None  # The lease of the task or actor that asks. The run does not outlast it.
    parent: str | None = None  # The submitted job whose child process asks.
    memory: int = 0  # For each worker.
    is_group: bool = False  # From `reserve`. It holds actors, and ends with the program's attempt.
    params: Params = {}


class Placement(Struct, frozen=True):
    generation: int
    leases: list[Lease]  # By rank. Neighbouring ranks share a node, and the most central nodes come first.
    saved: SavedCheckpoint | None  # Where this generation starts.
    is_early: bool = False  # Old members may still run, so its own must do nothing but prepare.


class AdmitGang(Request[Placement], id=116):
    """Wait for all of the slots. Raises `GangRefusedError` if they can never fit, or on the timeout."""

    caller: Caller
    run: str
    after: int  # Generations up to this one are aborted first; -1 at the start.
    queue_timeout_s: float | None
    avoid_pairs: list[tuple[str, str]] = []  # Nodes that once could not talk to each other.
    avoid: list[str] = []  # Nodes that have given trouble. Both are used only as a last resort.
    lent: bool = False  # Start with the slots lent, so that batch work in them need not end first.
    sizes: tuple[int, int] | None = None  # The fewest workers whose slots its ranks may share, and the ranks.
    # These two are never used. The driver asks again when they change.
    unreachable: list[str] = []
    links_down: list[tuple[str, str]] = []
    has_yielded: bool = False  # It lost nothing, so it has no claim to go first.
    replicas: int = 1  # It is placed so that each node's members fit this many times.
    crashing: list[str] = []  # Nodes on which its job's members keep dying.
    blocks_job: bool = False  # Nothing else in its job is running, so nothing can release what that holds.
    saved_step: int | None = None  # The newest that its driver knows of, which old records would lack.
    may_be_early: bool = False  # Its driver runs none of the user's code in an early one before `AwaitStart`.
    most_slots: int = 0  # It is placed so that each rank has up to so many idle ones in all.


class AwaitStart(Request[None], id=191):
    """Wait until no member of an earlier generation can run.

    Raises `FencedError` if this one is over, or its checkpoint is not the newest.
    """

    caller: Caller
    run: str
    generation: int
    saved: Artifact | None


class AbortGeneration(Request[None], id=117):
    caller: Caller
    run: str
    generation: int
    reason: str
    has_yielded: bool = False  # To a higher job or a drain.


class GenerationAborted(Request[None], id=118):
    """To the driver, when a member's lease or node has gone."""

    run: str
    generation: int
    reason: str

    @property
    def topic(self) -> str:
        return generation_topic(self.run, self.generation)


YIELD_REPEAT_S = 0.5


class YieldWanted(Request[None], id=140):
    """To the driver: save a checkpoint, and then end the generation. It is repeated while it stands."""

    run: str
    generation: int
    for_job: str  # Empty if it is for a drain.

    @property
    def topic(self) -> str:
        return generation_topic(self.run, self.generation)


def generation_topic(run: str, generation: int) -> str:
    return f"generation {generation} of run {run}"


class NotRecordedError(ClusterUnavailableError):
    """The commit has not been recorded, by this leader or an earlier one."""


class Commit(Request[None], id=119):
    """Answers once the checkpoint is saved. Raises `FencedError` if its generation is over.

    With too few live holders it raises `NotRecordedError`, and changes nothing.
    A final artifact finishes the run and frees its slots.
    """

    caller: Caller
    artifact: Artifact
    holders: list[str]
    summaries: bytes = b""  # As in `StoreSummaries`. They replace those of the last checkpoint.
    incarnations: dict[str, int] = {}  # Of the holders. One that has rejoined since may have an empty disk.
    full: list[str] = []  # The nodes that had no room for it.
    volumes: list[list[str]] = []  # The holders of each of its volumes.


class StoreSummaries(Request[None], id=130):
    """Of the steps after a run's saved checkpoint. The controller keeps them with it, unread."""

    caller: Caller
    run: str
    artifact: Artifact
    summaries: bytes


class GetSummaries(Request[bytes], id=131):
    """Those that are kept with the checkpoint that this run saved. Empty if there are none."""

    owner: str


class StoreFileNotes(Request[None], id=132):
    """A page of the changes to files that a run's steps have made since its checkpoint. It is kept unread."""

    caller: Caller
    run: str
    page: int
    notes: bytes  # Empty to drop the page.


class GetFileNotes(Request[tuple[list[bytes], list[bytes]]], id=133):
    """The run's own pages, and those of the others that saved or resumed the checkpoint it resumes."""

    run: str


class FailRun(Request[None], id=120):
    caller: Caller
    run: str
    error: str
    cancelled: bool = False
    cause: bytes | None = None  # The function's own exception, for a program that starts again.


class FinishUnchanged(Request[None], id=121):
    """Finish a run that has saved nothing. If it resumed a finished one, that checkpoint is its result."""

    caller: Caller
    run: str


class GetRun(Request[Run], id=122):
    run: str


class FindCheckpoint(Request[SavedCheckpoint | None], id=123):
    """The newest saved checkpoint of a name, or of a run's id."""

    name: str
    prefers_finished: bool = False  # Also to a newer run that is still going.
    is_id: bool = False  # Then it is never taken for a name.
    parent: str | None = None  # With `is_id`: a newer run of its name from this job's child takes its place.


# From the command line.


class TooFewHoldersError(ClusterUnavailableError):
    """A holder has died, or the cluster lacks a second machine."""


class Submit(Request[str], id=124):
    """Returns the job's id. The program's artifact is already on `holders`.

    If a job has that `key`, it is the answer. If it failed or was cancelled, it first starts again.
    """

    program: Program
    holders: list[str]
    key: str | None = None
    timeout_s: float | None = None
    priority: int = 0
    full: list[str] = []  # The nodes that had no room for the program.
    old_secret: bytes = b""  # One for each old token, between spaces, for its key's log. It is not stored.
    abandon: list[str] = []  # Unfinished keys of its series.
    due_at: float | None = None  # Seconds since 1970.
    notify: str = ""  # A URL, and a secret.


class KeepPlace(Request[None], id=192):
    """From a `submit` in a series, twice a second while it waits. If it gives up, the key is stuck."""

    submit: Submit


class EarlierKeyWaitsError(Error):
    """Answers a `Submit` behind a key for which `KeepPlace` is being repeated."""


class GetLibraries(Request[Libraries | None], id=160):
    """Those of the job that has this key, unless it has finished."""

    key: str


class CancelJob(Request[None], id=125):
    job: str


class DeleteCheckpoint(Request[None], id=126):
    """Refused while another run has that checkpoint for its own."""

    run: str


class NextRank(Request[float], id=190):
    """Answers with a rank above this one and those of all runs. Runs that are saved later rank higher."""

    above: float


class RemoveNode(Request[None], id=127):
    """Stop waiting for a node that will not return."""

    node: str


class ConfirmRecords(Request[bool], id=128):
    """An operator confirms going on from records that are in doubt. Returns whether they were."""


class ListNodes(Request[list[NodeInfo]], id=129):
    """The live nodes."""

    with_absent: bool = False  # Also the dead ones that nobody has given up on.
