"""Drives the decisions about moving with a model of a gang, whose machines, code and state misbehave."""

from drumline.training.checkpoints.format import Position
from drumline.training.driver.moves import state
from drumline.training.messages import MemberProgress, Sender
from drumline.training.move_messages import Paused, Probed
from tests.simulation.world import World, require

REPORT_S, TROUBLE_AT_S, RUN_S = 0.4, 4.0, 50.0
BACK_WITHIN_S, LONGEST_PAUSE_S, MOST_ATTEMPTS = 15.0, 25.0, 4
ROUND_TRIP_S = 0.001
OF_MACHINES = ("slow", "far", "every node slows")  # The last follows the gang wherever it goes.
TROUBLES = (*OF_MACHINES, "slow", "none", "own code", "brief", "no better")


class Moves:
    """One trouble strikes one node or rank. A trial may be refused, lose a member, or hang."""

    def __init__(self, seed):
        self.world = World(seed)
        self.random = random = self.world.random
        self.trouble = random.choice(TROUBLES)
        self.state = random.choice(
            ("plain", "plain", "clock", "clock", "hidden", "hidden and clock", "unsaved")
        )
        self.mishap = random.choice((None, None, None, "refused", "lost", "hangs", "lost in the switch"))
        self.nodes = [f"n{rank}" for rank in range(random.randint(2, 3))]
        self.victim = random.randrange(len(self.nodes))
        self.compute_s = random.choice((0.001, 0.01, 0.04))
        self.bad_nodes, self.had_mishap = {self.nodes[self.victim]}, False
        self.machine = state.MoveState()
        self.generation = self.newest = self.step = 0
        self.paused_at = self.trial = None
        self.moved_at, self.attempts = [], 0

    def run(self):
        self.machine.begin(self.generation, self.nodes)
        while self.world.now < RUN_S:
            self.world.run_until(self.world.now + REPORT_S)
            if self.paused_at is None:
                self.report()
            else:
                require(
                    self.world.now - self.paused_at < LONGEST_PAUSE_S, "move pause", "the gang still waits"
                )
        can_move = self.trouble in ("slow", "far") and self.state in ("plain", "clock")
        if can_move and self.sound_step_s() * 1.2 < self.step_s(self.struck_nodes()):
            limit_s = TROUBLE_AT_S + BACK_WITHIN_S + LONGEST_PAUSE_S * self.had_mishap
            require(
                self.moved_at and self.moved_at[0] < limit_s, "move progress", f"moved at {self.moved_at}"
            )

    # The model.

    def is_troubled(self, *kinds):
        ends_s = TROUBLE_AT_S + 1.2 if self.trouble == "brief" else RUN_S * 2
        return self.trouble in kinds and TROUBLE_AT_S < self.world.now < ends_s

    def slowness(self, node):
        return (
            3
            if node in self.bad_nodes and self.is_troubled("slow", "brief", "no better", OF_MACHINES[2])
            else 1
        )

    def round_trip_s(self, *ends):
        return ROUND_TRIP_S + 0.005 * (self.is_troubled("far") and not self.bad_nodes.isdisjoint(ends))

    def computes_s(self, nodes):
        own = [3 if rank == self.victim and self.is_troubled("own code") else 1 for rank in range(len(nodes))]
        return [self.compute_s * times * self.slowness(node) for times, node in zip(own, nodes, strict=True)]

    def step_s(self, nodes):
        return max(self.computes_s(nodes)) + self.round_trip_s(*nodes)

    def sound_step_s(self):
        return self.compute_s + ROUND_TRIP_S

    def struck_nodes(self):
        return [f"n{rank}" for rank in range(len(self.nodes))]

    def noisy(self, seconds):
        return seconds * self.random.uniform(0.97, 1.03)

    def digests(self, generation):
        clock = str(self.random.random()) if "clock" in self.state else "same"
        is_lost = "hidden" in self.state and generation != self.generation
        return {"weights": "same", "began": clock, "total": "lost" if is_lost else "kept"}

    def report(self):
        step_s = self.noisy(self.step_s(self.nodes))
        steps = max(round(REPORT_S / step_s), 1)
        self.step += steps
        for rank, compute_s in reversed(list(enumerate(self.computes_s(self.nodes)))):
            times = 0, steps * compute_s, steps * max(step_s - compute_s, 0)
            self.deliver(MemberProgress(self.sender(rank), 0, 1, self.step, 0, *times, {}))

    def sender(self, rank, generation=None):
        return Sender("r1", self.generation if generation is None else generation, rank)

    # The instructions.

    def send(self, event, after_s=0.0):
        self.world.after(after_s + self.world.latency(), self.deliver, event)

    def deliver(self, event):
        for instruction in self.machine.handle(event):
            match instruction:
                case state.ProbeMachines(times_arithmetic):
                    self.probe(times_arithmetic)
                case state.CheckForRoom(diagnosis):
                    self.plan(diagnosis)
                case state.CompareSteps(steps):
                    self.world.after(steps * self.step_s(self.nodes), self.pause)
                case state.StartTrial():
                    self.start_trial(instruction)
                case state.EndTrial():
                    self.trial = None
                case state.Switch():
                    self.world.after(self.world.latency(), self.switch)
                case state.GoOn():
                    require(not self.trial, "one gang", "the members went on beside a trial")
                    self.paused_at = None

    def probe(self, times_arithmetic):
        for rank, node in enumerate(self.nodes):
            speed = self.noisy(1000 / self.slowness(node)) if times_arithmetic else None
            trips = {
                other: self.noisy(self.round_trip_s(node, other)) for other in (*self.nodes[:rank], "spare")
            }
            self.send(Probed(self.sender(rank), speed, speed and 1 / self.slowness(node), trips), 0.2)

    def plan(self, diagnosis):
        self.attempts += 1
        is_needed = self.trouble in (*OF_MACHINES, "no better") and diagnosis.nodes == [
            self.nodes[self.victim]
        ]
        require(is_needed, "needless move", f"{self.trouble}: {diagnosis}")
        require(
            self.attempts <= MOST_ATTEMPTS, "flapping", f"attempt {self.attempts} at {self.world.now:.0f} s"
        )
        self.send(state.MoveFailed("no room") if self.meets("refused") else state.Planned())

    def meets(self, mishap):
        """Each run has its mishap once."""
        if meets := self.mishap == mishap and not self.had_mishap:
            self.had_mishap = True
        return meets

    def pause(self):
        self.paused_at = self.world.now
        self.send_paused(self.generation, self.nodes, 0, "a thread" if self.state == "unsaved" else None)

    def send_paused(self, generation, nodes, after_s, obstacle=None):
        for rank in range(len(nodes)):
            outcome = (
                Position(step=self.step),
                self.noisy(self.step_s(nodes)),
                self.digests(generation),
                obstacle,
            )
            self.send(Paused(self.sender(rank, generation), *outcome), after_s)

    def start_trial(self, order):
        require(
            self.paused_at is not None and not self.trial, "one gang", "a trial began beside other members"
        )
        self.newest += 1
        nodes = [f"new{self.newest}" if node in order.diagnosis.nodes else node for node in self.nodes]
        if self.trouble == "no better":
            self.bad_nodes.add(nodes[self.victim])
        self.trial = trial = state.TrialBegan(self.newest, nodes)
        self.deliver(trial)
        takes_s = 0.2 + order.steps * self.step_s(nodes)
        if self.meets("hangs"):
            return self.world.after(order.limit_s, self.fail, trial)
        if self.meets("lost"):
            self.world.after(self.random.uniform(0, takes_s), self.fail, trial)
        self.send_paused(trial.generation, nodes, takes_s)  # They may come after the trial's end.

    def fail(self, trial):
        if self.trial is trial:
            self.deliver(state.MoveFailed("a member was lost"))

    def switch(self):
        if self.meets("lost in the switch"):
            return self.fail(self.trial)
        require(self.state in ("plain", "clock"), "same result", f"it moved with state that is {self.state}")
        gain = self.step_s(self.nodes) / self.step_s(self.trial.nodes)
        require(gain > 1, "needless move", f"{self.trouble}: the new nodes are no faster")
        self.generation, self.nodes, self.trial = self.trial.generation, self.trial.nodes, None
        self.moved_at.append(self.world.now)
        if self.trouble == OF_MACHINES[2]:
            self.bad_nodes.add(self.nodes[self.victim])
        self.deliver(state.Switched())
