"""One seed: a small cluster and its jobs, a spell of faults, and then calm in which all must finish."""

from drumline.control.machine import schema
from drumline.protocol.control_messages import CancelJob, FindCheckpoint
from drumline.protocol.types import NodeInfo
from tests.simulation.checkers import Checkers
from tests.simulation.leaders import Disk, Leader
from tests.simulation.nodes import Node, NodeDisk
from tests.simulation.programs import Driver, Operator, Workload
from tests.simulation.world import World

FAULTS_BEGIN_S, FAULTS_END_S = 1.5, 9.0
CALM_LIMIT_S = 180.0


class Cluster:
    driver_class, checkers_class = Driver, Checkers

    def __init__(self, seed, trace=False):
        self.world = World(seed, trace)
        self.random = random = self.world.random
        self.lone = random.random() < 0.5
        self.checkers = self.checkers_class(self)
        self.disk = Disk()
        self.restarts = frozenset()  # One for each time that three controllers formed their quorum anew.
        self.leaders, self.drivers, self.nodes, self.workloads = [], [], {}, {}
        self._may_lose_a_disk = True  # Once: two copies promise no more.
        self._elect()
        slots, hosts = random.choice((1, 2, 4)), random.choice((1, 1, 2, 5))
        self._infos = {info.id: info for info in self._draw_nodes(slots, hosts)}
        for id, info in self._infos.items():
            self.nodes[id] = Node(self, info, NodeDisk())
        self.operator = Operator(self)
        for index in range(random.choice((1, 2, 2, 3, 5))):
            workload = self.workloads[f"w{index}"] = self._draw_workload(f"w{index}", slots)
            self.world.after(random.uniform(1.5, 2.5), self._launch, workload)
        for _ in range(random.choice((1, 2, 4, 6, 9, 14))):
            self.world.after(random.uniform(FAULTS_BEGIN_S, FAULTS_END_S), self._inject)

    def run(self):
        world = self.world
        while world.now <= FAULTS_END_S or self._unfinished_business():
            self.checkers.require(world.now < CALM_LIMIT_S, "progress", self._unfinished_business())
            if self.checkers.is_rolled_back and world.now > 3 * FAULTS_END_S:
                return
            world.run_until(world.now + 1)
            if self.leaders[-1].running:
                self.checkers.watch_holds(self.leaders[-1])
            self.operator.start(self.operator.ask(FindCheckpoint(self.random.choice(list(self.workloads)))))

    def _draw_nodes(self, slots, hosts):
        return [
            NodeInfo(f"n{i}", 0, f"host{i % hosts}:{i}", "", f"host{i % hosts}", slots, 0)
            for i in range(self.random.choice((1, 2, 3, 3, 4, 4, 5)))
        ]

    def _draw_workload(self, name, slots):
        random = self.random
        slots_per_worker = random.choice((1, 1, slots))
        most_workers = len(self.nodes) * (slots // slots_per_worker)
        return Workload(
            name,
            submitted=random.random() < 0.6,
            tasks=random.choice((0, 0, 2, 8)),
            task_slots=random.choice((1, 1, 1, slots, 0)),
            kind=random.choice(("batch", "batch", "actor")),
            workers=random.choice((0, most_workers, random.randint(1, most_workers), 1)),
            slots_per_worker=slots_per_worker,
            steps=random.randint(1, 12),
            lends=random.random() < 0.3,
        )

    def _launch(self, workload):
        if workload.submitted:
            self.operator.start(self.operator.submit(workload))
        else:
            self.driver_class(self, workload)

    def _unfinished_business(self):
        """What is still to happen, judged from the records and from the nodes themselves."""
        if busy := [w.name for w in self.workloads.values() if not w.finished and not w.excused]:
            return f"{busy} have not finished"
        for job in schema.load(self.disk.records, schema.JobRecord):
            workload = self.workloads[job.name]
            if job.state == "running" or (job.state != "finished" and job.program and not workload.excused):
                return f"job {job.id} is {job.state}"
        saved = {run.saved for run in schema.load(self.disk.records, schema.RunRecord)} - {None}
        for node in self.nodes.values():
            if not node.running or node.leases.held or node.drivers:
                return f"{node.info.id} is down or still runs something"
            if leftovers := [b for b in node.disk.copies if b.owner.startswith("r") and b not in saved]:
                return f"{node.info.id} still has {leftovers}"
        for artifact in saved:
            copies = sum(artifact in node.disk.copies for node in self.nodes.values())
            if copies < min(3, len(self.nodes)) and (
                copies or artifact in self.checkers.acknowledged.values()
            ):
                return f"{artifact} has {copies} copies"
        return None

    def _elect(self):
        self.leaders = [*(leader for leader in self.leaders if leader.alive), Leader(self)]
        self.checkers.restart_hold_clocks()

    def _inject(self):
        fault = self.random.choice(self._FAULTS)
        node, seconds = (
            self.random.choice(list(self.nodes.values())),
            self.random.choice((0.1, 1.0, 3.0, 5.0)),
        )
        self.world.log("FAULT", fault.__name__, node.info.id, seconds)
        self.checkers.restart_hold_clocks()
        fault(self, node, seconds)

    def _restart_node(self, node, seconds, silently=False, disk=None):
        def start():
            self.nodes[id] = Node(self, self._infos[id], disk or node.disk)

        id = node.info.id
        if node.alive:
            self.checkers.disturbed.add(id)
            node.kill(silently)
            self.world.after(seconds, start)

    def _cut_node_power(self, node, seconds):
        self._restart_node(node, seconds, silently=True)

    def _wipe_node(self, node, seconds):
        if self._may_lose_a_disk and len(self.nodes) > 1:
            self._may_lose_a_disk = False
            self._restart_node(node, seconds, disk=NodeDisk())

    def _corrupt_copy(self, node, seconds):
        if self._may_lose_a_disk and len(self.nodes) > 1 and node.running and node.disk.copies:
            self._may_lose_a_disk = False
            node.lose_copy(self.random.choice(list(node.disk.copies)))

    def _pause_node(self, node, seconds):
        self.checkers.disturbed.add(node.info.id)
        for process in [node, *node.drivers.values()]:
            process.pause(seconds)

    def _disturb_link(self, node, seconds):
        client = self.random.choice([node, *self.drivers])
        if link := client.link:
            self.checkers.disturbed.add(node.info.id)
            if self.random.random() < 0.5:
                return link.stall(self.random.choice((client, link.server)), seconds)
            if client is not node and not client.node:
                client.workload.excused = True
            link.cut(self.random.choice((0, seconds)))

    def _kill_worker(self, node, seconds):
        if node.leases.held:
            node.do(node.end_lease, self.random.choice(list(node.leases.held)))

    def _disturb_driver(self, node, seconds):
        if not (drivers := [driver for driver in self.drivers if driver.alive]):
            return
        driver = self.random.choice(drivers)
        if self.random.random() < 0.5:
            return driver.pause(seconds)
        driver.kill()
        if driver.node:
            driver.node.do(driver.node.driver_ended, driver.caller, None)
        else:
            driver.workload.excused = True

    def _cancel_job(self, node, seconds):
        workload = self.random.choice(list(self.workloads.values()))
        if workload.job and self.random.random() < 0.5:
            workload.excused = True
            self.operator.start(self.operator.ask(CancelJob(workload.job)))

    def _restart_leader(self, node, seconds):
        if self.leaders[-1].alive:
            self.leaders[-1].kill()
            self.world.after(seconds / 2, self._elect)

    def _pause_leader(self, node, seconds):
        leader = self.leaders[-1]
        leader.pause(seconds)
        if not self.lone and seconds > 2:  # It is replaced, and wakes without knowing.
            self.world.after(2, self._elect)
            self.world.after(seconds + 1, leader.kill)

    def _cut_all_power(self, node, seconds):
        for each in list(self.nodes.values()):
            self._restart_node(each, self.random.uniform(0.1, seconds), silently=True)
        self._restart_controllers(node, seconds)

    def _restart_controllers(self, node, seconds):
        self._restart_leader(node, seconds)
        if not self.lone:
            self.restarts |= {f"restart{len(self.restarts)}"}
            for replaced in self.leaders:
                replaced.kill()

    def _roll_back_leader(self, node, seconds):
        def put_back():
            if self.leaders[-1].alive:
                self._restart_controllers(node, 0.2)
                self.disk, self.checkers.is_rolled_back = old, True
                for each in list(self.nodes.values()) if self.random.random() < 0.6 else ():
                    self._restart_node(each, self.random.choice((0.1, 8.0, 8.0)))

        old = self.disk.copy()
        believed = [record.state for record in schema.load(old.records, schema.NodeRecord)]
        if self._may_lose_a_disk and self._may_roll_back_to(believed):
            self._may_lose_a_disk = False
            self.world.after(seconds, put_back)

    def _may_roll_back_to(self, node_states):
        """`test_rollbacks.py` has the disks that believe nodes dead."""
        return node_states == ["alive"] * len(self.nodes)

    _FAULTS = (
        _restart_node, _cut_node_power, _wipe_node, _corrupt_copy, _pause_node, _disturb_link, _disturb_link,
        _kill_worker, _disturb_driver, _cancel_job, _restart_leader, _restart_leader, _pause_leader,
        _pause_leader, _cut_all_power, _roll_back_leader,
    )  # fmt: skip
