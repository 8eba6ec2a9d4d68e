"""A seed's cluster once more, with priorities, and a scheduler that retries each key until it finishes."""

from msgspec.structs import replace

from drumline.control.machine import schema
from drumline.errors import Error
from drumline.protocol import control_messages as messages
from drumline.protocol.call_messages import NoteCall
from drumline.protocol.types import Artifact, Program
from drumline.rpc.frames import FencedError
from tests.simulation.checkers import Checkers
from tests.simulation.cluster import Cluster
from tests.simulation.programs import Driver, store_on_two


class YieldingDriver(Driver):
    """It trains until all higher jobs have finished, so those get its slots only if it is asked for them."""

    repeats = (*Driver.repeats, NoteCall)
    _wanted = _yielded = None

    def obey(self, notice):
        if type(notice) is messages.YieldWanted:
            own, other = self.workload.priority, self.cluster.priority_of(notice.for_job)
            self.cluster.checkers.require(other > own, "priority", f"{notice} goes to priority {own}")
            self._wanted = notice.generation
        super().obey(notice)

    def _train(self):
        yield NoteCall(self.caller, 0, b"a call of train")
        yield from super()._train()

    def _terms(self):
        return {"seed": "0"}

    def _is_last(self, step):
        higher = (each for each in self.cluster.workloads.values() if each.priority > self.workload.priority)
        return super()._is_last(step) and all(each.finished for each in higher)

    def _admission(self, run):
        return replace(super()._admission(run), has_yielded=self._yielded == self._newest)

    def _after_checkpoint(self, run, placement):
        yield from ()
        if self._wanted == placement.generation:
            self._yielded = placement.generation
            raise FencedError("it gave up its slots")
        return placement


class KeyCheckers(Checkers):
    def __init__(self, cluster):
        super().__init__(cluster)
        self._jobs, self._runs, self._finished = {}, {}, set()

    def on_record(self, key, value):
        super().on_record(key, value)
        if value and key.startswith("job/"):
            (job,) = schema.load({key: value}, schema.JobRecord)
            is_only = self._jobs.setdefault(job.name, job.id) == job.id
            self.require(is_only, "one job", f"{job.id} has the key of another")
            is_again = job.id in self._finished and job.state != "finished"
            self.require(not is_again, "one job", f"{job.id} was started again after it had finished")
            if job.state == "finished":
                self._finished.add(job.id)
        elif value and key.startswith("run/"):
            (run,) = schema.load({key: value}, schema.RunRecord)
            is_only = self._runs.setdefault(run.name, run.id) == run.id
            self.require(is_only, "one job", f"{run.id} trains {run.name} a second time")


class SharedCluster(Cluster):
    driver_class, checkers_class = YieldingDriver, KeyCheckers

    def priority_of(self, job):
        jobs = (each for each in schema.load(self.disk.records, schema.JobRecord) if each.id == job)
        return next((each.priority for each in jobs), float("inf"))  # It may not be durable yet.

    def _draw_workload(self, name, slots):
        workload = super()._draw_workload(name, slots)
        workload.submitted, workload.priority = True, self.random.choice((0, 0, 1, 2))
        return workload

    def _launch(self, workload):
        self.operator.start(self._schedule(workload))

    def _schedule(self, workload):
        yield workload.priority * self.random.choice((0.0, 2.0))  # So that lower gangs are in its way.
        timeout_s = self.random.choice((None, None, 1.0, 4.0))
        for _ in range(self.random.choice((1, 2))):
            yield from self._submit(workload, timeout_s)
        while not self._has_finished(workload):
            yield self.random.choice((0.2, 3.0))
            yield from self._submit(workload, None)
        yield from self._submit(workload, None)

    def _submit(self, workload, timeout_s):
        artifact = Artifact(f"key{next(self.world.numbers)}", 0, 0, True, "zip")
        program, holders = Program(artifact, workload.name, [], ""), store_on_two(self, artifact)
        try:
            workload.job = yield messages.Submit(
                program, holders, workload.name, timeout_s, workload.priority
            )
        except Error as error:
            self.world.log("refused:", error)

    def _has_finished(self, workload):
        jobs = schema.load(self.disk.records, schema.JobRecord)
        return any((job.name, job.state) == (workload.name, "finished") for job in jobs)

    def _unfinished_business(self):
        """A cancelled job is no excuse here."""
        busy = [each.name for each in self.workloads.values() if not self._has_finished(each)]
        return f"{busy} have not finished" if busy else super()._unfinished_business()
