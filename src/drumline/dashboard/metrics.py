"""The cluster's status as Prometheus metrics."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass

from prometheus_client import generate_latest
from prometheus_client.core import GaugeMetricFamily

from drumline.protocol.status_messages import Status

NODE_FIELDS = {
    "slots": "Slots of the node.",
    "slots_used": "Slots that are leased.",
    "store_capacity": "Bytes that the node's store may hold in memory.",
    "store_bytes": "Bytes in the store's memory.",
    "spilled_bytes": "Bytes of the store that are on disk.",
}
STAGE_FIELDS = {
    "tasks": "Tasks of the stage.",
    "done": "Tasks that have finished.",
    "rows": "Rows that the stage has made.",
    "redone_tasks": "Tasks that ran again after a loss.",
}
GANG_FIELDS = {
    "generation": "The current generation, from 0.",
    "step": "Steps finished.",
    "saved_step": "The step of the newest saved checkpoint.",
    "slots_held": "Slots that the gang holds.",
}


def _gauge(
    name: str, text: str, labels: list[str], samples: Iterable[tuple[list[str], float | None]]
) -> GaugeMetricFamily:
    family = GaugeMetricFamily(f"drumline_{name}", text, labels=labels)
    for values, number in samples:
        if number is not None:
            family.add_metric(values, number)
    return family


def _by_state(name: str, counts: Mapping[str, int]) -> GaugeMetricFamily:
    return _gauge(
        name, f"How many {name} are in each state.", ["state"], (([s], n) for s, n in counts.items())
    )


@dataclass
class _Snapshot:
    status: Status

    def collect(self) -> Iterator[GaugeMetricFamily]:
        status = self.status
        yield _by_state("nodes", {s: sum(n.state == s for n in status.nodes) for s in ("alive", "dead")})
        yield _by_state("jobs", Counter[str](job.state for job in status.jobs))
        yield _by_state("gangs", Counter[str](gang.state for gang in status.gangs))
        for field, text in NODE_FIELDS.items():
            yield _gauge(f"node_{field}", text, ["node"], (([n.id], getattr(n, field)) for n in status.nodes))

        # Only running work has series of its own, so that their number stays bounded.
        jobs = [job for job in status.jobs if job.state == "running"]
        stages = [([job.id, str(i), stage.name], stage) for job in jobs for i, stage in enumerate(job.stages)]
        for field, text in STAGE_FIELDS.items():
            yield _gauge(
                f"stage_{field}",
                text,
                ["job_id", "stage", "name"],
                ((k, getattr(s, field)) for k, s in stages),
            )
        labels = ["run", "name"]
        gangs = [([g.run, g.name or ""], g) for g in status.gangs if not g.has_ended]
        for field, text in GANG_FIELDS.items():
            yield _gauge(f"gang_{field}", text, labels, ((key, getattr(gang, field)) for key, gang in gangs))
        reported = (([*key, name], value) for key, gang in gangs for name, value in gang.metrics.items())
        yield _gauge("gang_reported", "The last value given to gang.report.", [*labels, "metric"], reported)
        phases = (
            ([*key, str(member.rank), phase], getattr(member, f"{phase}_s"))
            for key, gang in gangs
            for member in gang.members
            for phase in ("data", "compute", "all_reduce")
        )
        yield _gauge("rank_seconds", "A rank's time in this generation.", [*labels, "rank", "phase"], phases)


def render(status: Status) -> bytes:
    return generate_latest(_Snapshot(status))
