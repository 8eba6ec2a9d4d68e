"""Programs: some batch tasks and actors, then a gang that commits checkpoints and may lend its slots."""

from dataclasses import dataclass

from drumline.errors import ClusterUnavailableError, Error
from drumline.protocol import control_messages as messages
from drumline.protocol.types import Artifact, Program
from drumline.rpc.frames import FencedError
from tests.simulation.leaders import Client

POLL_S = 0.25


@dataclass
class Workload:
    name: str
    submitted: bool
    tasks: int
    task_slots: int
    kind: str
    workers: int
    slots_per_worker: int
    steps: int
    lends: bool
    sizes: tuple[int, int] | None = None
    priority: int = 0
    job: str | None = None
    finished: bool = False
    excused: bool = False  # A fault or an operator has ended it, as the design allows.


def store_on_two(cluster, artifact):
    """As `store_artifact`: on one node only if no second one can be reached."""
    nodes = [node for node in cluster.nodes.values() if node.running]
    cluster.world.random.shuffle(nodes)
    nodes[1:] = sorted(
        nodes[1:],
        key=lambda node: (node.info.zone == nodes[0].info.zone, node.info.host == nodes[0].info.host),
    )
    for node in nodes[:2]:
        node.disk.copies.setdefault(artifact, None)
    return [node.info.id for node in nodes[:2]]


class Operator(Client):
    """The command line."""

    repeats = (messages.Submit,)

    def greet(self, leader):
        yield from ()

    def submit(self, workload):
        while not workload.job:
            artifact = Artifact(f"key{next(self.world.numbers)}", 0, 0, True, "zip")
            try:
                program = Program(artifact, workload.name, [], "")
                workload.job = yield messages.Submit(program, store_on_two(self.cluster, artifact))
            except Error:
                yield 1.0

    def ask(self, request):
        try:
            yield request
        except Error as error:
            self.world.log("refused:", error)
            return False
        return True


class Driver(Client):
    repeats = (
        messages.OpenJob,
        messages.OpenRun,
        messages.AdmitGang,
        messages.Commit,
        messages.AbortGeneration,
    )

    def __init__(self, cluster, workload, caller=None, node=None):
        super().__init__(cluster)
        self.workload, self.caller, self.node = workload, caller, node
        self._want = self._lend = None
        self._tasks_left = 0
        self._granted, self._revoked, self._busy = {}, [], set()
        self._aborted, self._newest, self._saved_step = set(), -1, None
        cluster.drivers.append(self)
        self.start(self._main())

    def greet(self, leader):
        try:
            if self.caller:
                yield messages.Attach(self.caller, True)
        except (FencedError, ClusterUnavailableError):
            return self._exit(1)
        for request in filter(None, (self._want, self._lend)):
            self.notify(request)

    def obey(self, notice):
        match notice:
            case messages.JobEnded():
                self._exit(1)
            case messages.GenerationAborted(_, generation):
                self._aborted.add(generation)
            case messages.LeasesChanged(_, leases, self._revoked):
                self._granted = {lease.id: lease for lease in leases}
                for lease in leases:
                    if lease.id not in self._busy:
                        self._busy.add(lease.id)
                        self.start(self._execute(lease))

    def _exit(self, code):
        if self.alive and self.node:
            self.node.do(self.node.driver_ended, self.caller, code)
        self.kill()

    def _main(self):
        workload = self.workload
        try:
            if not self.caller:
                self.caller = yield messages.OpenJob(workload.name, workload.name, {})
                workload.job = self.caller.job
                yield messages.Attach(self.caller, True)
            yield from self._run_tasks(workload.tasks, workload.task_slots, workload.kind, lambda: True)
            if workload.workers:
                yield from self._train()
            workload.finished = True
            if not self.node:
                yield messages.CloseJob(self.caller, "finished")
        except Error as error:
            self.world.log(workload.name, "failed:", repr(error))
        self._exit(0 if workload.finished else 1)

    def _is_held(self, lease):
        node = self.cluster.nodes[lease.node]
        return node.alive and lease.id in node.leases.held

    def _ask_for(self, count):
        self._want = messages.WantLeases(self.caller, self._pool, self._kind, self._slots, count)
        if self.greeted:
            self.notify(self._want)

    def _run_tasks(self, count, slots, kind, still_wanted):
        self._pool, self._kind, self._slots, self._tasks_left = f"{kind}{slots}", kind, slots, count
        self._ask_for(count)
        while self._tasks_left > 0 and still_wanted():
            yield POLL_S
        self._tasks_left = 0
        self._ask_for(0)

    def _execute(self, lease):
        yield 0.3  # For the lease to reach its node.
        while self._tasks_left > 0 and self._is_held(lease) and lease.id not in self._revoked:
            self.cluster.nodes[lease.node].leases.use(lease.id)
            yield self.world.random.choice((0.1, 0.1, 0.4, 1.6))
            if self._is_held(lease) and self._tasks_left > 0:
                self._tasks_left -= 1
                self._ask_for(self._tasks_left)
        node = self.cluster.nodes[lease.node]
        node.do(node.end_lease, lease.id)

    def _train(self):
        workload = self.workload
        shape = workload.workers, workload.slots_per_worker
        fewest = workload.sizes[0] if workload.sizes else None
        run = yield messages.OpenRun(
            self.caller, 0, workload.name, *shape, self._terms(), False, min_workers=fewest
        )
        self._newest, is_over = run.generations - 1, run.state == "finished"
        while not is_over:
            placement = yield self._admission(run.id)
            self._newest = placement.generation
            try:
                is_over = yield from self._run_generation(run.id, placement)
            except FencedError as error:
                self.world.log(workload.name, "restarts:", error)
            if not is_over and self.world.random.random() < 0.5:
                yield messages.AbortGeneration(self.caller, run.id, self._newest, "a member is lost")

    def _terms(self):
        return {}

    def _is_last(self, step):
        return step >= self.workload.steps

    def _admission(self, run):
        lends, sizes = self.workload.lends, self.workload.sizes
        return messages.AdmitGang(
            self.caller, run, self._newest, None, lent=lends, sizes=sizes, saved_step=self._saved_step
        )

    def _run_generation(self, run, placement):
        def is_whole():
            return placement.generation not in self._aborted and all(map(self._is_held, placement.leases))

        yield 0.3
        for lease in placement.leases:
            self.cluster.nodes[lease.node].leases.use(lease.id)
        if self.workload.lends and is_whole():
            ids = [lease.id for lease in placement.leases]
            self._set_lent(messages.Lend(self.caller, ids, True))
            yield from self._run_tasks(2, 1, "batch", is_whole)
            self._set_lent(messages.Lend(self.caller, ids, False))
        step = placement.saved.artifact.step if placement.saved else 0
        while is_whole():
            step += 1
            artifact = Artifact(run, placement.generation, step, self._is_last(step), f"{self.world.now}")
            # As in `Saver`: the next checkpoint takes a refused one's place, but the last is tried again.
            while not (yield from self._save(artifact)) and artifact.final:
                pass
            if artifact.final:
                return True
            placement = yield from self._after_checkpoint(run, placement)
        return False

    def _after_checkpoint(self, run, placement):
        """Return the placement to go on with."""
        yield from ()
        return placement

    def _save(self, artifact):
        holders = store_on_two(self.cluster, artifact)
        yield self.world.random.choice((0.01, 0.2, 0.6))  # Long enough to become a zombie.
        try:
            yield messages.Commit(self.caller, artifact, holders)
        except ClusterUnavailableError:  # A holder has gone.
            return False
        self._saved_step = artifact.step
        return True

    def _set_lent(self, request):
        self._lend = request
        self.cluster.checkers.on_lent(request.leases)
        if self.greeted:
            self.notify(request)
