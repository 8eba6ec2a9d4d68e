"""The durable records. Each is a small MessagePack pair: the format's version, and its fields."""

import math
from collections.abc import Mapping
from typing import ClassVar, Literal, TypeVar

import msgspec
from msgspec import Struct

from drumline.control.records.interface import RecordsError
from drumline.protocol.backup_messages import RunVersion
from drumline.protocol.call_messages import ExitMeaning
from drumline.protocol.drain_messages import DrainMode
from drumline.protocol.kept_messages import KeepOrder
from drumline.protocol.metric_history import MetricHistory
from drumline.protocol.needs import Need
from drumline.protocol.notices import Notice, NoticeKind
from drumline.protocol.status_messages import GangProgress, StageProgress
from drumline.protocol.timeline import SessionTimeline, Timeline
from drumline.protocol.types import Artifact, Caller, NodeInfo, Params, Program

FORMAT_VERSION = 1


class Record(Struct):
    folder: ClassVar[str]
    id: str


class Doubt(Struct):
    """The records may lack a part of the cluster's history. It lasts until an operator confirms them."""

    reason: str
    # How far they reached when the doubt arose.
    revision: int
    runs: int
    epoch: int = 0  # The highest that a node has reported.


class ClusterRecord(Record):
    folder = "cluster"
    jobs: int = 0  # How many there have been, which numbers the next.
    runs: int = 0
    groups: int = 0  # Those of a cluster that only read its backup, whose owner numbers the runs.
    stale: str | None = None  # The proof that these records lack a commit, once a node has given one.
    checked_restarts: frozenset[str] = frozenset()  # Since each of these, the nodes have vouched for them.
    doubt: Doubt | None = None
    epoch: int = 0  # Rises with each confirmation, which gives up what nodes that are away know.
    # Added to the store's numbers, so that they are past any that nodes have seen in a lost history.
    terms_skipped: int = 0
    revisions_skipped: int = 0
    term_ids: dict[int, str] = {}  # Of the newest terms.
    longest_lease_s: int = 0  # That a node's warden may hold, if that is longer than usual.
    has_silent_lease: bool = False  # A node that was given up for its silence may still hold one.
    deeds: int = 0  # See `Membership.note_deed`.
    predecessors: list[str] = []  # Whose runs it has adopted, until an operator gives their nodes up.


class NodeRecord(Record):
    folder = "node"
    info: NodeInfo
    pid: int
    dir: str
    versions: dict[str, str]
    # Unheard: dead, and not seen since the records came into doubt. Removed: not expected to return.
    state: Literal["alive", "dead", "unheard", "removed"]
    last_told: int | None = None  # Once it is dead, the newest revision that it can have heard of.
    drain: DrainMode | None = None  # It lasts as long as the node's process.
    rebooted_as: str | None = None  # The name of its host, if that has booted again since.
    follows_reboots: bool = False  # Not if it last joined under 0.4.0 or earlier, which noted none.
    reach: str = ""  # Its `signal_reach`.
    peers: list[list[str]] | None = None  # Its last, while it is dead and may be at work. See `Splits`.
    has_left: bool = False  # It was drained, or has long been dead. See `Membership.complete`.


class JobRecord(Record):
    folder = "job"
    key: str  # Tells a repeated request from a new one.
    name: str
    program: Program | None  # None unless it was submitted.
    state: Literal["running", "finished", "failed", "cancelled", "ended"] = "running"
    attempt: int = 0
    attempt_nodes: list[str] = []
    incarnation: int | None = None  # Of the current attempt's node; None until it has one.
    fruitless_attempts: int = 0  # Lost since the last saved checkpoint.
    exit_code: int | None = None
    error: str | None = None
    versions: dict[str, str] = {}  # Its driver's, which its nodes must share.
    started_at: float | None = None
    ended_at: float | None = None
    traceback: str = ""  # Or where it stood, if it was cancelled.
    user_key: str | None = None  # From `submit --key`.
    priority: int = 0
    deadline: float | None = None  # Seconds since 1970.
    timed_out: bool = False
    first_attempt: int = 0  # Of its last retry.
    nonce: str = ""  # Random, and the same in all attempts. Only jobs submitted after release 0.4.0 have one.
    release: int = 0  # That began it, as 6 for 0.6.0. Earlier ones noted none.
    retried_at: float | None = None
    follows: str = ""  # Who wrote the log in the backup that it was adopted from.
    may_lack_calls: bool = False  # A node has heard of more than the records have.
    last_heard_at: float | None = None  # If its program's end was noticed only later.
    is_abandoned: bool = False  # Its series has gone on without it.
    is_pinned: bool = False  # As its attempt's last `NoteCall` said.
    exit_means: ExitMeaning | None = None  # Likewise.
    clean_ends: list[int] = []  # The attempts that had a sequel, which is no restart.
    place: int = 0  # In its series. See `SeriesRecord`.
    due_at: float | None = None  # As in its `WatchRecord`, for the backup.
    epoch: int = 0  # Of the records, when its key was last taken. A copy of the cluster has another.

    @property
    def series(self) -> str:
        return self.program.series if self.program else ""

    @property
    def has_open_key(self) -> bool:
        return bool(self.user_key) and self.state != "finished" and not self.is_abandoned

    @property
    def may_go_on(self) -> bool:
        """Whether it has ended, and a `submit` with its key would start it again."""
        return self.has_open_key and self.state in ("failed", "cancelled")

    @property
    def caller(self) -> Caller:
        return Caller(self.id, self.attempt)

    @property
    def node(self) -> str | None:
        return None if self.incarnation is None else self.attempt_nodes[-1]


class FaultRecord(Record):
    """An exception that ended a term. The next leader acts on it, and deletes it."""

    folder = "fault"
    text: str
    job: str | None
    request: str | None  # A digest.


class KeyRecord(Record):
    """Its id is a digest of a job's key."""

    folder = "key"
    work: str  # A digest of the script's name and its arguments.
    has_finished: bool
    exit_code: int = 0  # If it has finished. 0.8.0 kept none.
    is_elsewhere: bool = False  # Another cluster has left it unfinished, with a log in the backup.


class SeriesRecord(Record):
    """Its id is a digest of the series' name."""

    folder = "series"
    places: dict[str, tuple[int, str]]  # Of its open keys, by their digests: a rising number, and the name.


class Restored(Struct):
    """Where a run came from, if an earlier cluster left it in the backup."""

    folder: str
    copied_at: float
    was_fetched: bool = False  # Nodes have held its checkpoint.
    was_running: bool = False
    key: str = ""  # See `RunDescription`.


class RunRecord(Record):
    folder = "run"
    job: str
    index: int
    name: str | None
    workers: int
    slots_per_worker: int
    terms: dict[str, str]
    saved: Artifact | None  # Another run's, from a resume until the first commit.
    state: Literal["open", "finished", "failed"] = "open"
    generations: int = 0
    deleted: bool = False  # Its checkpoint.
    live: bool = False  # Whether the current generation may still commit.
    error: str | None = None
    ranked_at: float = 0  # When it was last opened, saved or returned. No two are equal, unless they are 0.
    returned_rank: float = (
        0  # What it got when a retry came back to it. Its copy in the backup may lack that.
    )
    may_reopen: bool = False  # It has failed, and goes on if a call of its job's retry comes back to it.
    opener: str | None = None  # The lease of the worker that drives it, unless the program does.
    parent: str | None = None  # The submitted job whose child process began it.
    processor: str | None = None  # The one kind that its checkpoint, or else its newest generation, had.
    running: int | None = None  # Set by 0.3.0, if the generations after this one were only on trial.
    started_at: float | None = None
    ended_at: float | None = None
    cancelled: bool = False  # Why it failed.
    cause: bytes | None = None  # A pickle of its function's exception, which only programs load.
    members: int | None = None  # Of the current generation, if that has other than `workers`.
    fewest: int | None = None  # The workers whose slots they may share, if that is fewer.
    restored: Restored | None = None
    # Why its last generation is over. Only after a loss does the next one go before other gangs.
    ended_by: Literal["loss", "yield", "retry"] = "loss"
    is_unconfirmed: bool = False  # Two machines are not yet known to have noted `saved`.
    confirmed: Artifact | None = None  # While that is so, the checkpoint before it.
    withdrawn: list[int] = []  # The generations whose last commits were lost, and no longer count.
    memory: int = 0  # For each member. It uses only nodes on which `slots_per_worker` have that much.
    slots_asked: int = 0  # For each member, before its memory is counted. 0.6.0 noted none.
    is_group: bool = False  # As in `OpenRun`.
    stands: bool = False  # `saved` is unconfirmed, but someone may have it, so it is never withdrawn.
    params: Params = {}

    @property
    def may_be_withdrawn(self) -> bool:
        return self.is_unconfirmed and not self.stands

    def settle_on(self, saved: Artifact | None) -> None:
        self.saved, self.confirmed, self.is_unconfirmed, self.stands = saved, None, False, False

    @property
    def need(self) -> Need:
        return Need(self.slots_per_worker, self.memory)

    @property
    def size(self) -> int:
        return self.members or self.workers

    @property
    def current(self) -> int:
        """The generation that runs, or ran last."""
        return self.generations - 1 if self.running is None else self.running


class ForgottenRecord(Record):
    """The numbers of the runs whose records were removed on purpose, each range with its first and last."""

    folder = "forgotten"
    ranges: list[tuple[int, int]] = []

    def has(self, number: int) -> bool:
        return any(first <= number <= last for first, last in self.ranges)

    def add(self, number: int) -> None:
        near = [each for each in self.ranges if each[0] - 1 <= number <= each[1] + 1]
        ends = [number, *(end for each in near for end in each)]
        self.ranges = sorted([*(each for each in self.ranges if each not in near), (min(ends), max(ends))])


class BackupRecord(Record):
    """It stands apart from the cluster's record, which an earlier release would rewrite without it."""

    folder = "backup"
    place: str
    epoch: int  # Of the records, when the claim was made.
    claim: int = 0  # Its number. It is recorded before it is written.
    was_claimed: bool = False  # A listing has shown a claim of this cluster.
    was_read: bool = False
    is_closed: bool = False  # The cluster may have runs of its own, so it adopts no more.
    adopted: dict[int, tuple[int, RunVersion]] = {}  # Of 0.8.0. Each is now an `AdoptedRecord`.
    unmarked: list[int] = []  # Runs that an operator has deleted, of which the backup does not say so yet.
    needs_listing: bool = False  # The records may be old, and have not been compared with the backup since.
    runs_listed: int | None = None  # The cluster's count of runs when that need arose.
    backup_id: str = ""  # Empty until it has been listed.
    has_moved: bool = False  # The place is another than at the last listing that was accepted.
    runs_when_left: int = 0  # The cluster's count of runs when it gave up the place, which is then empty.
    yielded: int = 0  # Its claim, if another cluster took the backup before this one had a run.


class AdoptedRecord(Record):
    """The copy in the backup from which the run with this id came."""

    folder = "adopted"
    claim: int
    version: RunVersion


class CallRecord(Record):
    folder = "call"
    job: str
    index: int
    note: bytes


class KeptRecord(Record):
    """One version of kept rows. Its id is its artifact's owner."""

    folder = "kept"
    order: KeepOrder
    artifact: Artifact
    rows: int
    size: int
    job: str
    kept_at: float
    expires_at: float | None  # None once it has lost its name.
    readers: list[str]  # Jobs.


class EventRecord(Record):
    folder = "event"
    time: float
    kind: str
    subject: str
    text: str
    silent_since: float | None = None


class OutputRecord(Record):
    """A stretch of a submitted program's log."""

    folder = "output"
    caller: Caller
    offset: int
    data: bytes

    @property
    def end(self) -> int:
        return self.offset + len(self.data)


class ProgressRecord(Record):
    """Where the run with this id stood."""

    folder = "progress"
    progress: GangProgress
    has_ended: bool
    time: float = 0  # When it was stored, in seconds since 1970.


class MetricsRecord(Record):
    """One of a run's changes, which apply in the order of their ids: r1.0, r1.1 and so on."""

    folder = "metrics"
    run: str
    change: MetricHistory


class SummariesRecord(Record):
    """Of the steps after the checkpoint that the run with this id saved."""

    folder = "summaries"
    summaries: bytes


class FileNotesRecord(Record):
    """A page of a run's notes on files. Their ids are r1.0, r1.1 and so on."""

    folder = "files"
    notes: bytes


class StagesRecord(Record):
    """Of the job with this id."""

    folder = "stages"
    stages: list[StageProgress]


class TimelineRecord(Record):
    """Of the job with this id."""

    folder = "timeline"
    closed: Timeline
    session: SessionTimeline | None = None  # What follows that.
    step: str = ""  # The last that has begun.
    is_placed: bool = False
    fault: str = ""  # Why it is not.
    code_from_s: float = math.inf  # When the user's code ran in the present process.
    code_until_s: float = math.inf


class WatchRecord(Record):
    """Of the job with this id. It stands apart from the job's record, so that no backup has the URL."""

    folder = "watch"
    due_at: float | None = None
    url: str = ""  # Until the job ends.
    told: list[NoticeKind] = []  # Of its being late.
    unsent: list[tuple[str, Notice]] = []  # Each with its URL.


R = TypeVar("R", bound=Record)


def number_of(id: str) -> int:
    """Jobs, runs and events are a letter and a count: j1, r1, e1."""
    return int(id[1:])


def is_run_id(owner: str) -> bool:
    return owner.startswith("r") and owner[1:].isdecimal()


def dump(record: Record) -> tuple[str, bytes]:
    """Its key and its value."""
    return f"{record.folder}/{record.id}", msgspec.msgpack.encode((FORMAT_VERSION, record))


def load(stored: Mapping[str, bytes], kind: type[R]) -> list[R]:
    """Decode the records of one kind, oldest first where their ids are counted."""
    records = []
    folder = f"{kind.folder}/"
    for key in sorted((key for key in stored if key.startswith(folder)), key=lambda key: (len(key), key)):
        try:
            version, fields = msgspec.msgpack.decode(stored[key], type=tuple[int, msgspec.Raw])
            if version != FORMAT_VERSION:
                raise RecordsError(
                    f"the controller's record {key} has format {version}, "
                    f"and this version of Drumline reads only format {FORMAT_VERSION}"
                )
            records.append(msgspec.msgpack.decode(fields, type=kind))
        except msgspec.DecodeError as error:
            raise RecordsError(f"the controller's record {key} is corrupt: {error}") from None
    return records
