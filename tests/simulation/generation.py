"""Drives a generation's state machine with members that start, fail and report in any order."""

from drumline.protocol.control_messages import GenerationAborted
from drumline.protocol.types import Artifact
from drumline.runtime.api import ActorExit
from drumline.training.collectives.group import Peer
from drumline.training.driver import generation_state as state
from drumline.training.driver.stalls import HEARTBEAT_S, TICK_S
from drumline.training.failures import GenerationLostError
from drumline.training.messages import MemberCutOff, MemberFailed, MemberHeartbeat, MemberPresent, Sender
from tests.simulation.world import World, require

TRAINING_S, STEP_TIMEOUT_S, LONG_ENOUGH_S = 3.0, 8.0, state.START_TIMEOUT_S + 10
LINK_FAULTS = "silent link", "resetting link", "large packets"
FINAL = Artifact("r1", 0, 9, True, "root")


class Generation:
    """At most one thing goes wrong, and every process that notices it reports what it sees."""

    def __init__(self, seed):
        self.world = World(seed)
        self.random = self.world.random
        self.ranks = range(self.random.randint(2, 5))
        self.machine = state.GenerationState([f"n{rank}" for rank in self.ranks], STEP_TIMEOUT_S)
        self.ends, self.aborts = [], 0
        self.launched = self.has_final = False
        self.fault, self.victim = None, self.random.choice(self.ranks)

    def run(self):
        self.tick()
        for rank in self.ranks:
            self.world.after(self.random.random(), self.start, rank)
        fault = self.random.choice(["none", "crash", "machine", "raises", "hangs", *LINK_FAULTS])
        # Its connections may tell of a loss long before the lost member's node or the controller does.
        self.uses_library = self.random.random() < 0.5
        if fault != "none":
            self.world.after(self.random.uniform(0, TRAINING_S + 2), self.strike, fault)
        self.world.run_until(LONG_ENOUGH_S)
        self.check()

    def send(self, event, after_s=0.0):
        self.world.after(after_s + self.world.latency(), self.deliver, event)

    def deliver(self, event):
        for instruction in self.machine.handle(event):
            require(not self.ends, "one end", f"{instruction} came after the end")
            match instruction:
                case state.LaunchMembers(peers):
                    whole = [peer.address for peer in peers] == [f"a{rank}" for rank in self.ranks]
                    require(whole and not self.launched, "exact members", f"launched with {peers}")
                    self.launch()
                case state.CallRoll():
                    self.answer_roll_call()
                case state.SetTimer(after_s, later):
                    self.world.after(after_s, self.deliver, later)
                case state.AbortAtController():
                    self.aborts += 1
                case state.End(outcome):
                    self.ends.append(outcome)

    def start(self, rank):
        if not (self.fault and rank == self.victim):
            self.send(state.MemberStarted(rank, Peer(f"a{rank}", f"n{rank}", f"h{rank}")))

    def launch(self):
        self.launched = True
        self.beat()
        self.world.after(TRAINING_S, self.finish)

    def tick(self):
        if not self.ends:
            self.deliver(state.Ticked())
            self.world.after(TICK_S, self.tick)

    def beat(self):
        for rank in self.ranks if not self.ends else ():
            if (rank, self.fault) == (self.victim, "large packets"):
                continue
            activity = "step" if rank == self.victim else "peers"
            self.send(MemberHeartbeat(self.sender(rank), activity, "", has_advanced=not self.fault))
        if not self.ends:
            self.world.after(HEARTBEAT_S, self.beat)

    def answer_roll_call(self):
        """Lost members cannot answer, and nor can one that holds the interpreter's lock."""
        for rank in self.ranks:
            is_lost = rank == self.victim and self.fault in ("crash", "machine")
            if not is_lost and self.random.random() < 0.9:
                self.send(MemberPresent(self.sender(rank)))

    def finish(self):
        """The commit ends the members' leases, and their nodes may say so before the controller answers."""
        if not self.fault:
            self.has_final = True
            self.deliver(state.FinalSnapshotTaken())
            for rank in self.ranks:
                self.send(state.MemberExited(rank, ActorExit("lease ended", f"rank {rank}: its lease ended")))
            self.send(state.FinalCheckpointSaved(FINAL), after_s=self.random.choice([0, 0, 5]))

    def strike(self, fault):
        is_early = not self.launched
        if self.has_final or (is_early and fault not in ("crash", "machine", "large packets")):
            return
        self.fault, victim = fault, self.victim
        others = [rank for rank in self.ranks if rank != victim]
        if fault == "raises":
            self.send(MemberFailed(self.sender(victim), f"TaskError: rank {victim} on node n{victim} raised"))
        elif fault in ("silent link", "resetting link"):
            self.send(MemberCutOff(self.sender(others[0]), fault, victim, silent=fault == "silent link"))
        elif fault not in ("hangs", "large packets"):
            died = f"rank {victim} on node n{victim} died"
            has_library = self.uses_library and not is_early
            late_s = self.random.choice([0, 0.1, 3]) if has_library else 0
            exit = ActorExit("exited" if fault == "crash" else "machine lost", died)
            self.send(state.MemberExited(victim, exit), late_s)
            self.send(GenerationAborted("r1", 0, died), late_s)
            for rank in others:
                self.send(state.MemberExited(rank, ActorExit("aborted", died)), late_s + 0.002)
                if has_library:
                    self.send(MemberFailed(self.sender(rank), f"TaskError: rank {rank} raised: any text"))
                elif not is_early:  # A peer sees a reset, and may name the hub that passed it on.
                    self.send(MemberCutOff(self.sender(rank), "reset", self.random.choice(self.ranks)))

    def check(self):
        require(len(self.ends) == 1, "generation progress", f"{self.fault}: ends {self.ends}")
        [outcome] = self.ends
        if not self.fault:
            return require(outcome == FINAL, "saved end", f"a sound generation ended with {outcome!r}")
        is_lost = isinstance(outcome, GenerationLostError)
        require(is_lost == (self.fault != "raises"), "restart", f"{self.fault} ended with {outcome!r}")
        require(self.aborts == is_lost, "abort", f"the controller was told {self.aborts} times")
        if self.fault in ("silent link", "resetting link"):
            require(f"n{self.victim}" in (outcome.silent_pair or ()), "link named", repr(outcome))
        account = outcome.reason if is_lost else str(outcome)
        require(f"rank {self.victim} on node" in account, "first cause", f"{self.fault}: {account}")

    def sender(self, rank):
        return Sender("r1", 0, rank)
