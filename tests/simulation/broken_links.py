"""One long job, whose links fail in every way and are repaired. It must go on soon after each repair."""

import contextlib
import math
from types import SimpleNamespace

from msgspec.structs import replace

from drumline.protocol import control_messages as messages
from drumline.rpc.frames import FencedError
from drumline.runtime.leases.groups import admission
from drumline.runtime.nodes.health import NodeHealth
from drumline.training.failures import GenerationLostError, Restarts
from tests.simulation.cluster import Cluster
from tests.simulation.programs import Driver
from tests.simulation.resizing_cluster import ResizeCheckers

RECOVERY_S = 20.0
PROGRAM, LEADER = "program", "leader"
PROBE_S, MAX_RESTARTS, FLAPS = 1.0, 10, 4
# How long a program's probes or members take to notice each kind.
NOTICED_AFTER_S = {"both ways": 2.5, "one way": 2.5, "resetting": 0.0, "large packets": 10.0}


class ProbingDriver(Driver):
    """Keeps the production record of links and count of restarts, and asks as `groups.admit` does."""

    def __init__(self, *arguments):
        self.health, self._restarts = NodeHealth(), Restarts(MAX_RESTARTS)
        self.health.on_change.append(self._ask_again)
        super().__init__(*arguments)
        self._probe()

    def _probe(self):
        for node in self.cluster.nodes:
            self.health.set_reachable(node, not self.cluster.is_noticed((node, PROGRAM)))
        for pair in list(self.health.links_down):
            self.health.set_link_down(pair, pair in self.cluster.down)
        self.after(PROBE_S, self._probe)

    def _admission(self, run):
        session = SimpleNamespace(caller=self.caller, health=self.health)
        return replace(
            admission(session, run, self._newest, None, self.workload.lends), sizes=self.workload.sizes
        )

    def _ask_again(self):
        for id, (request, *rest) in self._calls.items():
            if type(request) is messages.AdmitGang:
                self._calls[id] = self._admission(request.run), *rest
                if self.greeted:
                    self._send(id, self._calls[id][0])

    def _run_generation(self, run, placement):
        self._ends = {PROGRAM, *(lease.node for lease in placement.leases)}
        with contextlib.suppress(FencedError):
            if (yield from super()._run_generation(run, placement)):
                return True
        yield messages.AbortGeneration(self.caller, run, placement.generation, "a member is lost")
        yield float(self._restarts.on_lost(GenerationLostError("a link failed")))
        return False

    def _save(self, artifact):
        """A gang stands still on a broken link, until that is noticed or repaired."""
        while used := [pair for pair in self.cluster.down if self._ends.issuperset(pair)]:
            if pair := next(filter(self.cluster.is_noticed, used), None):
                if PROGRAM not in pair:
                    self.health.note_broken_link(pair)
                    self.health.set_link_down(pair, True)
                raise FencedError(f"{pair} cannot talk")
            yield 0.25
        if is_saved := (yield from super()._save(artifact)):
            self._restarts.on_saved()
            self.cluster.saved_at = self.world.now
        return is_saved


class BrokenLinks(Cluster):
    driver_class, checkers_class = ProbingDriver, ResizeCheckers

    def __init__(self, seed, trace=False):
        self.down = {}  # When each broken link between nodes, or to the program, will have been noticed.
        self.saved_at = 0.0
        self._faults_left = None
        super().__init__(seed, trace)
        self.workloads = {"w0": self.workloads["w0"]}

    def is_noticed(self, pair):
        return self.down.get(pair, math.inf) <= self.world.now

    def _draw_workload(self, name, slots):
        workload = super()._draw_workload(name, slots)
        most = len(self.nodes) * (slots // workload.slots_per_worker)
        workload.workers, workload.steps = self.random.choice((most, self.random.randint(1, most))), 25
        workload.sizes = self.random.choice((1, workload.workers)), workload.workers
        return workload

    def _launch(self, workload):
        if workload.name in self.workloads:
            super()._launch(workload)

    def _inject(self):
        if self._faults_left is None:
            self._faults_left = self.random.randint(1, 2)
            self._strike()

    def _strike(self):
        random = self.random
        kind, seconds = (
            random.choice([*NOTICED_AFTER_S, "partial", "flapping"]),
            random.choice((1, 4, 12, 40)),
        )
        node, *others = random.sample(list(self.nodes), len(self.nodes))
        ends = others if kind == "partial" else [random.choice([*others[:2], PROGRAM, LEADER])]
        self.world.log("FAULT", kind, node, ends, seconds)
        if kind == "partial" and not self.lone and random.random() < 0.5:
            self._pause_leader(None, seconds)  # As a leader acts that is cut off from its peers.
        elif kind == "flapping":
            for flap in range(FLAPS):
                how, at = random.choice(list(NOTICED_AFTER_S)), flap * seconds / FLAPS
                self.world.after(
                    at, self._break, node, ends[0], how, random.uniform(0.3, 0.9) * seconds / FLAPS
                )
        else:
            for end in ends:
                self._break(node, end, kind, seconds)
        self.world.after(seconds, self._on_repaired, self.world.now + seconds)

    def _break(self, node, end, kind, seconds):
        if end != LEADER:
            pair = (node, end) if end == PROGRAM else tuple(sorted((node, end)))
            self.down[pair] = self.world.now + NOTICED_AFTER_S.get(kind, NOTICED_AFTER_S["both ways"])
            return self.world.after(seconds, self.down.pop, pair)
        self.checkers.disturbed.add(node)
        self._spoil_link(self.nodes[node], kind, self.world.now + seconds)

    def _spoil_link(self, node, kind, until):
        """Each connection that the node makes meanwhile too."""
        if self.world.now < until:
            self.checkers.restart_hold_clocks()
            if (link := node.link) and kind == "resetting":
                link.cut()
            elif link:
                for receiver in (node, link.server) if kind == "both ways" else (node,):
                    link.stall(receiver, until - self.world.now)
            self.world.after(0.25, self._spoil_link, node, kind, until)

    def _on_repaired(self, at):
        if self.saved_at > at or self.workloads["w0"].finished:
            self._faults_left -= 1
            if self._faults_left:
                self._strike()
        else:
            self.checkers.require(self.world.now < at + RECOVERY_S, "recovery", f"nothing since {at:.1f}")
            self.world.after(0.5, self._on_repaired, at)
