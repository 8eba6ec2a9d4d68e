"""The cluster's status as Prometheus metrics."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from drumline.protocol.status_messages import JobStatus, Status, StepTimes

# Each is a metric's name, the field that it shows, and its help. A name that ends in _total is a counter's.
NODE_METRICS = [
    ("slots", "slots", "Slots of the node."),
    ("slots_used", "slots_used", "Slots that are leased."),
    ("store_capacity_bytes", "store_capacity", "Bytes that the node's store may hold in memory."),
    ("store_bytes", "store_bytes", "Bytes in the store's memory."),
    ("spilled_bytes", "spilled_bytes", "Bytes of the store that are on disk."),
    ("free_disk_bytes", "free_disk_bytes", "Bytes that are free on the disk of the node's folder."),
    ("worker_memory_bytes", "worker_memory_bytes", "Resident bytes of the node's workers."),
    ("draining", "draining", "1 while the node is draining, or has been drained."),
    ("spare", "spare", "1 for the nodes that could all leave at no cost."),
]
STAGE_METRICS = [
    ("tasks", "tasks", "Tasks of the stage."),
    ("done_tasks", "done", "Tasks that have finished."),
    ("running_tasks", "running", "Tasks that are running."),
    ("rows", "rows", "Rows that the stage has made."),
    ("redone_tasks_total", "redone_tasks", "Tasks that ran again after a loss."),
]
DUE_METRICS = [
    ("due_timestamp_seconds", "due_at", "When the job is due."),
    ("projected_end_timestamp_seconds", "projected_at", "When it should end."),
    ("late", "is_late", "1 if it will end after it is due."),
]
GANG_METRICS = [
    ("generation", "generation", "The current generation, from 0."),
    ("step", "step", "Steps finished. A restart goes back to the saved step."),
    ("saved_step", "saved_step", "The step of the newest saved checkpoint."),
    ("slots_held", "slots_held", "Slots that the gang holds."),
    ("remaining_seconds", "left_s", "The estimated time until the last step ends."),
]


def _family(
    name: str, text: str, labels: list[str], samples: Iterable[tuple[list[str], float | None]]
) -> Metric:
    kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = kind(f"drumline_{name}", text, labels=labels)
    for values, number in samples:
        if number is not None:
            family.add_metric(values, number)
    return family


def _of_fields(
    prefix: str,
    metrics: list[tuple[str, str, str]],
    labels: list[str],
    items: Sequence[tuple[list[str], object]],
) -> Iterator[Metric]:
    for name, field, text in metrics:
        yield _family(f"{prefix}_{name}", text, labels, ((key, getattr(item, field)) for key, item in items))


def _phases(
    name: str, text: str, labels: list[str], steps: Sequence[tuple[list[str], StepTimes | None]]
) -> Metric:
    samples = (
        ([*key, phase], getattr(times, f"{phase}_s"))
        for key, times in steps
        if times
        for phase in ("rows", "work", "exchange")
    )
    return _family(name, text, [*labels, "phase"], samples)


def _by_state(name: str, counts: Mapping[str, int]) -> Metric:
    return _family(
        name, f"How many {name} are in each state.", ["state"], (([s], n) for s, n in counts.items())
    )


def _last_success(of: str, label: str, ends: Iterable[tuple[str | None, float | None]]) -> Metric:
    last = dict(sorted((name, end) for name, end in ends if name and end))
    name, text = f"{of}_last_success_timestamp_seconds", f"When work of that {label} last finished."
    return _family(name, text, [label], (([each], end) for each, end in last.items()))


def _outcomes(status: Status) -> Iterator[Metric]:
    """These are as many as the jobs and runs that `status` lists."""

    def key_of(job: JobStatus) -> list[str]:
        return [job.id, job.name, job.key or "", job.series or ""]

    labels = ["job_id", "name", "key", "series"]
    due = [(key_of(job), job) for job in status.jobs if job.state == "running" and job.due_at]
    yield from _of_fields("job", DUE_METRICS, labels, due)
    failed = ((key_of(job), job.ended_at) for job in status.jobs if job.state == "failed" or job.timed_out)
    yield _family("job_failed_timestamp_seconds", "When it failed or timed out.", labels, failed)
    succeeded = (job for job in status.jobs if job.state == "finished" and not job.exit_code)
    yield _last_success("series", "series", ((job.series, job.ended_at) for job in succeeded))
    yield _last_success("run", "name", ((g.name, g.ended_at) for g in status.gangs if g.state == "finished"))


@dataclass
class _Collector:
    status: Status

    def collect(self) -> Iterator[Metric]:
        status = self.status
        alive = sum(node.state == "alive" for node in status.nodes)
        yield _by_state("nodes", {"alive": alive, "dead": len(status.nodes) + status.unlisted_nodes - alive})
        yield _by_state("jobs", Counter[str](job.state for job in status.jobs))
        yield _by_state("gangs", Counter[str](gang.state for gang in status.gangs))
        wanted = "Slots with which no job would wait, including those in use."
        yield _family("slots_wanted", wanted, [], [([], status.slots_wanted)])
        needed = sum(node.state == "alive" and not node.spare for node in status.nodes)
        yield _family("nodes_needed", "Live nodes that are not spare.", [], [([], needed)])
        yield from _of_fields("node", NODE_METRICS, ["node"], [([node.id], node) for node in status.nodes])
        yield from _outcomes(status)

        # Only running work has series of its own, so that their number stays bounded.
        jobs = [job for job in status.jobs if job.state == "running"]
        stages = [([job.id, str(i), stage.name], stage) for job in jobs for i, stage in enumerate(job.stages)]
        yield from _of_fields("stage", STAGE_METRICS, ["job_id", "stage", "name"], stages)
        labels = ["run", "name"]
        gangs = [([g.run, g.name or ""], g) for g in status.gangs if not g.has_ended]
        yield from _of_fields("gang", GANG_METRICS, labels, gangs)
        stalled = ((key, gang.stall is not None) for key, gang in gangs)
        yield _family("gang_stalled", "1 while a rank seems to hang.", labels, stalled)
        reported = (([*key, name], value) for key, gang in gangs for name, value in gang.metrics.items())
        yield _family("gang_reported", "The last value given to gang.report.", [*labels, "metric"], reported)
        of_gangs = [(key, gang.recent) for key, gang in gangs]
        yield _phases("gang_step_seconds", "The mean rank's recent step.", labels, of_gangs)
        of_nodes = [([*key, node.node], node.recent) for key, gang in gangs for node in gang.nodes]
        yield _phases("gang_node_step_seconds", "Likewise, on one node.", [*labels, "node"], of_nodes)
        of_ranks = [([*key, str(each.rank)], each.recent) for key, gang in gangs for each in gang.members]
        yield _phases("rank_step_seconds", "One rank's recent step.", [*labels, "rank"], of_ranks)


def render(status: Status) -> bytes:
    return generate_latest(_Collector(status))
