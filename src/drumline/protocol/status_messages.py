"""What programs report about themselves, and what the controller shows to people."""

from typing import Literal

from msgspec import Struct

from drumline.protocol.metric_history import MetricHistory
from drumline.protocol.timeline import SessionTimeline, Timeline
from drumline.protocol.types import Caller, Params
from drumline.rpc.frames import Request

GangState = Literal["queued", "reserving", "running", "finished", "failed", "cancelled"]
SlowCause = Literal["rows", "work", "snapshot", "move", "late message"]


class RunningTask(Struct):
    tasks: list[int]  # Short ones are sent to an executor together.
    node: str
    pid: int
    lease: str
    age_s: float
    output: str  # The last lines that its executor has printed since it began.
    is_extra: bool = False  # An older attempt is slow and still runs. The first to end counts.


class StageProgress(Struct):
    name: str
    tasks: int
    done: int = 0
    rows: int = 0
    input_bytes: int = 0
    redone_tasks: int = 0
    redone_input_bytes: int = 0
    seconds: float = 0
    ended: bool = False  # Its query has, perhaps without needing every task.
    running: int = 0  # Executors that are at work on it.
    oldest: list[RunningTask] = []  # A cancelled job keeps those that it had.
    line: str = ""  # Of the program, that waited for it.


class StepTimes(Struct, frozen=True, gc=False):
    """The mean seconds of a step, for one rank or over several."""

    rows_s: float  # Waiting for batches, and gathering them.
    work_s: float
    exchange_s: float  # In collectives, with the wait for the other ranks.

    @property
    def own_s(self) -> float:
        """What the other ranks may have to wait for."""
        return self.rows_s + self.work_s

    @property
    def total_s(self) -> float:
        return self.own_s + self.exchange_s


class NodeTimes(Struct):
    node: str
    recent: StepTimes | None  # None once the gang has left it.
    overall: StepTimes


class SlowStep(Struct):
    step: int  # As `gang.step` was during it.
    seconds: float
    rank: int | None = None  # That the others waited for, if it was one.
    node: str | None = None


class SlowSteps(Struct):
    """Those that took over three times the median, for one cause."""

    cause: SlowCause
    count: int = 0
    lost_s: float = 0
    longest: list[SlowStep] = []


class MemberStatus(Struct):
    rank: int
    node: str
    pid: int | None = None
    recent: StepTimes | None = None


class GangProgress(Struct):
    run: str
    name: str | None = None
    generation: int = 0
    epoch: int = 0
    epochs: int = 0
    step: int = 0
    saved_step: int | None = None
    rows: int = 0
    members: list[MemberStatus] = []
    metrics: dict[str, float] = {}
    move: str | None = None
    stall: str | None = None
    rows_per_s: float | None = None
    left_s: float | None = None
    idle_s: float | None = None  # This and the rest are as in `GangStatus`.
    recent: StepTimes | None = None
    overall: StepTimes | None = None
    nodes: list[NodeTimes] = []
    slow_steps: list[SlowSteps] = []


class Progress(Struct):
    waiting_for: str | None = None
    stages: list[StageProgress] = []
    gangs: list[GangProgress] = []
    measured: SessionTimeline | None = None
    slow_calls: list[StageProgress] = []  # Of remote functions. Each is shown as a stage with no total.


class ReportProgress(Request[None], id=401):
    caller: Caller
    progress: Progress


class RecordMetrics(Request[None], id=402):
    caller: Caller
    run: str
    change: MetricHistory


class ControllerStatus(Struct):
    id: str
    address: str
    pid: int
    dir: str
    leader: bool


class NodeStatus(Struct):
    id: str
    state: Literal["alive", "dead"]
    pid: int
    dir: str
    address: str
    slots: int
    slots_used: int
    store_capacity: int
    store_bytes: int
    spilled_bytes: int
    processor: str | None = None  # These three are None for a dead node.
    slowness: float | None = None  # Its time for some arithmetic, over the median machine's.
    round_trip_s: float | None = None  # The median, to a sample of the other machines.
    draining: bool = False
    trouble: str | None = None  # Why work goes to other nodes while they have room.
    spare_memory_bytes: int | None = None  # How much more its processes could take.
    zone: str | None = None
    spare: bool = False  # All such nodes could leave at no cost.
    free_disk_bytes: int | None = None  # Where its folder is.
    worker_memory_bytes: int | None = None


class JobStatus(Struct):
    id: str
    name: str
    state: Literal["running", "finished", "failed", "cancelled", "ended"]
    node: str | None  # None unless it was submitted.
    attempt: int
    attempt_nodes: list[str]  # Where each attempt ran, and so where its log is.
    exit_code: int | None
    waiting_for: str | None
    stages: list[StageProgress]
    error: str | None = None  # Why it failed or was cancelled, as the controller saw it.
    started_at: float | None = None  # Seconds since 1970. Releases up to 0.2.0 kept no times.
    ended_at: float | None = None
    key: str | None = None
    priority: int = 0
    timed_out: bool = False  # Why it was cancelled.
    first_attempt: int = 0  # Of its last retry.
    lacks_program: bool = False  # It is running, and no live node holds its program.
    retried_at: float | None = None  # When its last retry began. `started_at` is of its first try.
    is_submitted: bool = False
    series: str | None = None
    restarts: int = 0  # Its attempts that followed a loss or a failure. Each step has an attempt too.
    due_at: float | None = None
    projected_at: float | None = None  # While it runs, if it is due and anything is known of its pace.
    is_late: bool = False  # It has ended after it was due, or is going to.
    unsent_notices: int = 0
    silent_s: float | None = None  # Since its program last reported, if that is unusually long.


class GangStatus(Struct):
    run: str
    job: str
    name: str | None
    state: GangState
    generation: int
    epoch: int  # From 0, like `Epoch.index`.
    step: int
    saved_step: int | None
    saved_on: list[str]
    slots_needed: int
    slots_held: int
    members: list[MemberStatus]
    metrics: dict[str, float]
    move: str | None = None  # Why it last moved, is moving, or stays on a slow node.
    epochs: int = 0
    started_at: float | None = None
    ended_at: float | None = None
    error: str | None = None  # In one line.
    slowest_rank: int | None = None  # If one has clearly kept the others waiting in recent steps.
    overall: StepTimes | None = None  # The mean rank's, over the run.
    nodes: list[NodeTimes] = []  # The slowest first.
    slow_steps: list[SlowSteps] = []  # The dearest cause first.
    is_from_backup: bool = False  # The backup has it, so it needs no live node.
    is_deleted: bool = False
    ranked_at: float = 0  # Of a name's runs, the newest has the highest.
    saving_step: int | None = None  # Of a checkpoint that is recorded, and not yet confirmed.
    is_group: bool = False  # From `reserve`.
    params: Params = {}  # Only in a whole status.
    # The rest are set only while it runs.
    stall: str | None = None  # The ranks that seem to hang.
    rows_per_s: float | None = None
    left_s: float | None = None
    idle_s: float | None = None  # Since the last step, if that is unusually long.
    recent: StepTimes | None = None  # The mean rank's.
    silent_s: float | None = None  # Since its program last reported, if that is unusually long.

    @property
    def has_ended(self) -> bool:
        return self.state in ("finished", "failed", "cancelled")


class Status(Struct):
    controllers: list[ControllerStatus]
    nodes: list[NodeStatus]
    jobs: list[JobStatus]
    gangs: list[GangStatus]
    slots_wanted: int = 0  # By all jobs, including those that they hold.
    unlisted_nodes: int = 0  # Dead for longest.
    unlisted_gangs: int = 0  # The oldest, of jobs that have ended.


WANT_REPEAT_S = 0.5


class WantSlots(Request[None], id=430):
    """From a gang or a `submit` that waits for the cluster to grow. It lapses unless it is repeated."""

    id: str
    job: str | None
    slots: int


class GetStatus(Request[Status], id=403):
    is_whole: bool = False  # Else its size does not grow with the cluster's past.
    only_jobs: bool = False  # With the nodes. It lists no run, and no node as spare.


class Event(Struct):
    serial: int
    time: float
    kind: str  # Such as "node died", "generation started" or "checkpoint saved".
    subject: str  # A node's, job's or run's id.
    text: str
    silent_since: float | None = None  # For a leader that is new or was paused: when its outage began.


class GetEvents(Request[list[Event]], id=404):
    after: int = 0


class GetMetrics(Request[MetricHistory], id=405):
    run: str


class GetTraceback(Request[str], id=406):
    """The whole error that ended a run or job, or where a cancelled job stood. "" if none is kept."""

    id: str


class JobTimeline(Struct):
    id: str
    name: str
    started_at: float
    timeline: Timeline


class GetTimeline(Request[JobTimeline], id=407):
    job: str  # Its id, or else its key.


class GetWait(Request[str | None], id=408):
    """What a run's gang waits for, if it is queued."""

    run: str
