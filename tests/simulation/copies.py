"""Drives the decisions about copies with a model of a gang, whose machines, code and state misbehave."""

from collections import defaultdict
from types import SimpleNamespace

from drumline.errors import GangFailedError
from drumline.training.collectives.relay import reports
from drumline.training.collectives.relay.layout import Layout, RelayPeer
from drumline.training.driver.generation_state import DriverFailed, NoBetterCause
from drumline.training.driver.replicas import messages as m
from drumline.training.driver.replicas.slow_teams import SlowTeams
from drumline.training.driver.replicas.snapshots import RankSnapshots
from drumline.training.driver.replicas.state import ReplicasState
from drumline.training.repeats import Judge
from tests.simulation.world import World, require

REPORT_S, TROUBLE_AT_S, RUN_S = 0.2, 5.0, 36.0
WORK_S, SLOWNESS, FAR_S, HOP_S = 0.04, 3, 0.05, 0.002
SNAPSHOT_EVERY, COMPARED_CALLS, DIVERGES_AT = 8, 4, 300
BACK_WITHIN_S, LONGEST_PAUSE_S, MOST_ATTEMPTS = 22.0, 1.2, 4
TROUBLES = "slow", "slow", "far", "none", "own code", "brief", "drained"
STATES = "plain", "plain", "clock", "clock", "hidden", "hidden and clock", "unsaved"
FAULTS = None, None, "second", "second", "leader", "both", "paused", "slots wanted"


class Crew:
    """One copy: a relay and members that take one call in each step."""

    def __init__(self, gang, id, team, node, call=None):
        self.gang, self.id, self.team, self.node = gang, id, team, node
        self.call = call  # The next one. None until it has members.
        self.layout = self.compared_at = None
        self.tries = self.received = self.calls = 0
        self.own_s = self.clear_at = self.heard_at = 0.0
        self.is_alive, self.is_waiting, self.hands_over = True, False, False
        self.is_new, self.is_accepted = call is None, call is not None

    @property
    def standing(self):
        return self.layout.relays[self.id].standing

    def use(self, layout):
        if not self.layout:
            self.tick()
        self.layout = layout
        self.report()
        self.offer()

    def tick(self):
        if self.is_alive:
            self.gang.world.after(REPORT_S, self.tick)
            if self.layout:
                self.report()

    def report(self):
        arrivals = self.gang.take_arrivals() if self.id == self.layout.hubs[0][0] else {}
        counts = self.received, self.call or 0, 0, self.calls, self.own_s
        self.tell(m.Reported(self.id, reports.RelayProgress(self.layout.version, *counts, arrivals)))
        self.calls, self.own_s = 0, 0.0

    def tell(self, event):
        if self.is_alive:
            self.heard_at = max(self.heard_at, self.gang.world.now + self.gang.world.latency() / 4) + 1e-9
            self.gang.world.after(self.heard_at - self.gang.world.now, self.gang.deliver, event)

    def begin(self, call, compared_at):
        self.call, self.compared_at, self.tries = call, compared_at, self.tries + 1
        self.work()

    def work(self):
        self.is_waiting, work_s = False, self.gang.work_s(self)
        self.gang.world.after(work_s + 2 * self.gang.hop_s(self), self.worked, self.tries, work_s)

    def worked(self, tries, work_s):
        if self.is_alive and tries == self.tries:
            self.is_waiting, self.calls, self.own_s = True, self.calls + 1, self.own_s + work_s
            self.gang.time_turn(self)
            self.offer()

    def value(self):
        """What it adds to this call. A faulty core shows only long after the comparison."""
        return self.id if self.is_new and self.gang.diverges and self.call >= DIVERGES_AT else 0

    def offer(self):
        if self.is_alive and self.is_waiting:
            if self.standing != "follows":
                self.gang.on_part(self)
            self.advance()

    def advance(self):
        gang = self.gang
        if not (self.is_alive and self.is_waiting and self.call < self.received):
            return
        self.is_waiting = False
        if gang.results[self.call][self.team] != self.value():
            return self.tell(m.Reported(self.id, reports.ReplicaDiffers(f"made call {self.call}")))
        self.call += 1
        if self.call == self.compared_at:
            self.tell(m.Digested(self.id, [gang.digests(self)], None))
        if self.call % SNAPSHOT_EVERY == 0:
            gang.world.after(0.001, gang.on_snapshot, self, self.call)
        if self.hands_over:
            self.hands_over, self.compared_at = False, self.call + COMPARED_CALLS
            gang.handed[self.id] = self.call, self.compared_at
            self.tell(m.StateTaken(self.id, "a thread" if gang.state == "unsaved" else None))
        self.work()


class Copies:
    """One trouble strikes one node or team, and one fault strikes at any moment of a copy's life."""

    def __init__(self, seed):
        self.world = World(seed)
        self.random = random = self.world.random
        self.has_replicas = random.random() < 0.4
        self.trouble, self.state, self.fault = (random.choice(each) for each in (TROUBLES, STATES, FAULTS))
        self.diverges = self.has_replicas and not self.fault and random.random() < 0.5
        self.size = size = random.randint(2, 4)
        self.victim = random.randrange(self.trouble == "far", size)  # The first hub cannot time its own way.
        self.crews = {id: Crew(self, id, id, f"n{id}", 0) for id in range(size)}
        self.dropped, self.handed, self.results, self.parts = set(), {}, [], {}
        self.answered_at, self.arrivals = [], defaultdict(reports.Arrivals)
        self.snapshots, self.saved = [RankSnapshots() for _ in range(size)], [0] * size
        teams = [((id,), f"n{id}") for id in range(size)]
        self.machine = ReplicasState(teams, Judge(), self.has_replicas, None, SlowTeams())
        self.attempts, self.struck_at, self.end = 0, None, None
        self.leaders, self.left_at, self.excused_at = list(range(size)), None, 0

    def run(self):
        relays = {id: RelayPeer("first", id) for id in self.crews}
        self.layout = Layout(tuple((id,) for id in relays), relays, [[id] for id in relays])
        self.deliver(m.RelaysStarted(self.layout))
        for crew in self.crews.values():
            crew.use(self.layout)
            crew.work()
        self.deliver(m.Stepped(0, 1, WORK_S))
        if self.trouble == "drained":
            self.world.after(TROUBLE_AT_S, self.deliver, m.Leave(f"n{self.victim}", "it is drained"))
        while self.world.now < RUN_S and not self.end:
            self.world.run_until(self.world.now + m.TICK_S)
            self.deliver(m.Ticked())
            limit_s = LONGEST_PAUSE_S + 4 * (self.struck_at is not None)
            if self.fault == "paused" and len(self.able_teams()) < self.size:  # It has to be waited for.
                self.excused_at = self.world.now
            still_s = self.world.now - max(self.excused_at, *self.answered_at[-1:], 0)
            require(self.end or still_s < limit_s, "copy pause", f"no call has ended for {still_s:.1f} s")
        if not self.end:
            self.check_progress()

    def check_progress(self):
        can_copy = self.state in ("plain", "clock")
        if can_copy and self.trouble in ("drained", *("slow", "far") * (not self.has_replicas)):
            limit_s = RUN_S if self.fault else TROUBLE_AT_S + BACK_WITHIN_S
            require(self.left_at and self.left_at < limit_s, "move progress", f"left at {self.left_at}")
        if can_copy and self.has_replicas and not self.diverges:
            counted = sum(peer.standing != "follows" for peer in self.layout.relays.values())
            require(counted >= 2 * self.size - 1, "replica progress", self.layout)
        behind = len(self.results) // SNAPSHOT_EVERY - min(self.saved)
        require(behind < 10, "checkpoint progress", f"{behind} snapshots were never passed on")

    # The model.

    def able_teams(self):
        kept = (crew for crew in self.crews.values() if crew.id not in self.dropped)
        return {crew.team for crew in kept if crew.is_alive and crew.is_accepted}

    def is_troubled(self, *kinds):
        ends_s = TROUBLE_AT_S + 0.6 if self.trouble == "brief" else RUN_S * 2
        return self.trouble in kinds and TROUBLE_AT_S < self.world.now < ends_s

    def work_s(self, crew):
        is_slow = crew.node == f"n{self.victim}" and self.is_troubled("slow", "brief")
        is_slow |= crew.team == self.victim and self.is_troubled("own code")
        return WORK_S * (SLOWNESS if is_slow else 1) * self.random.uniform(0.99, 1.01)

    def hop_s(self, crew):
        return HOP_S + FAR_S * (crew.node == f"n{self.victim}" and self.is_troubled("far"))

    def digests(self, crew):
        clock = str(self.random.random()) if "clock" in self.state else "same"
        is_lost = "hidden" in self.state and crew.is_new
        return {"weights": "same", "began": clock, "total": "lost" if is_lost else "kept"}

    def time_turn(self, crew):
        if 0 < crew.call <= len(self.results) < crew.call + 4:
            self.arrivals[crew.id].count += 1
            self.arrivals[crew.id].turn_s += self.world.now - self.answered_at[crew.call - 1]

    def take_arrivals(self):
        taken, self.arrivals = dict(self.arrivals), defaultdict(reports.Arrivals)
        return taken

    def on_part(self, crew):
        if crew.id not in self.layout.relays or crew.call != len(self.results):
            return
        is_sound = not crew.is_new or self.state in ("plain", "clock")
        require(is_sound, "same result", f"a copy contributed, with state that is {self.state}")
        self.parts.setdefault(crew.team, crew.value())
        if len(self.parts) == self.size:
            self.results.append(self.parts)
            self.parts = {}
            self.answered_at.append(self.world.now)
            for each in [
                each for each in self.crews.values() if each.is_alive and each.id in self.layout.relays
            ]:
                each.received = len(self.results)
                each.advance()

    def on_snapshot(self, crew, call):
        if crew.id not in self.dropped:
            state, position = SimpleNamespace(value=None), SimpleNamespace(step=call)
            taken = SimpleNamespace(serial=call // SNAPSHOT_EVERY, state=state, position=position)
            self.snapshots[crew.team].add(crew.id, taken)
            self.pass_snapshots(crew.team)

    def pass_snapshots(self, team):
        for taken in self.snapshots[team].take(*self.machine.teams[team].witnesses)[0]:
            require(taken.serial == self.saved[team] + 1, "checkpoint progress", f"{taken} is out of turn")
            self.saved[team] = taken.serial
            for id in self.layout.replicas_of(team):
                if self.layout.relays[id].standing != "follows" and self.has_replicas:
                    is_compared = self.crews[id].call >= taken.position.step
                    require(is_compared, "compared first", f"{taken} is ahead of copy {id}")

    # The faults.

    def strike(self, second):
        if self.end or second.id in self.dropped:
            return
        self.struck_at, copies = self.world.now, self.machine.teams[second.team].replicas
        leader, other = (self.crews.get(each.id) for each in (copies[0], copies[-1]))
        if self.fault == "slots wanted":
            return self.deliver(m.SlotsWanted())
        if self.fault == "paused":  # It is dropped for its silence. Then it wakes, and goes on as it was.
            other.is_alive = False
            return self.world.after(self.random.uniform(0.5, 6), self.wake, other)
        victims = {"second": [other], "leader": [leader], "both": [leader, other]}[self.fault]
        for crew in victims:
            crew.is_alive = False
            for _ in range(2):  # Its relay's end and a member's.
                lost = m.Lost(crew.id, "it was killed", NoBetterCause("it was killed"))
                self.world.after(self.random.uniform(0, 0.3), self.deliver, lost)

    def wake(self, crew):
        crew.is_alive = True
        if crew.layout:
            crew.received = len(self.results) if crew.id in self.layout.relays else crew.received
            crew.tick()
        if crew.call is not None:
            crew.tries += 1
            crew.work()

    # The instructions.

    def order(self, crew, action, *arguments):
        crew.clear_at = max(crew.clear_at, self.world.now + self.world.latency() / 4) + 1e-9
        self.world.after(crew.clear_at - self.world.now, action, *arguments)

    def deliver(self, event):
        must_end = False
        if isinstance(event, m.Reported) and isinstance(event.report, reports.ReplicaDiffers):
            copies = self.layout.replicas_of(self.crews[event.replica].team)
            must_end = event.replica in copies and any(
                self.layout.relays[id].standing == "counts" for id in copies
            )
        for instruction in [] if self.end else self.machine.handle(event):
            self.perform(instruction)
        require(self.end or not must_end, "difference", "the run went on after its replicas had differed")
        if not isinstance(event, m.Reported | m.Ticked) or self.dropped:
            for team in range(self.size):
                self.pass_snapshots(team)

    def perform(self, instruction):
        crew = self.crews.get(getattr(instruction, "replica", None))
        match instruction:
            case m.Place(id, team):
                self.place(id, team, f"spare{id}")
            case m.Start(id):
                self.world.after(0.1, self.deliver, m.Started(id, f"relay {id}"))
            case m.Arrange(layout):
                self.layout = layout
                for team in range(self.size):
                    standings = [layout.relays[id].standing for id in layout.replicas_of(team)]
                    is_alone = self.has_replicas or "counts" not in standings
                    require(standings.count("leads") <= 1 and is_alone, "one leader", layout)
                for id in layout.relays:
                    self.order(self.crews[id], self.crews[id].use, layout)
            case m.Order(_, "hand over"):
                self.order(crew, setattr, crew, "hands_over", True)
            case m.Order(_, "accept"):
                crew.is_accepted = True
            case m.LaunchFrom(_, twin):
                crew.given = self.handed.pop(twin)
                self.world.after(self.random.choice((0.1, 1.5)), crew.begin, *crew.given)
            case m.TryAgain():
                crew.tries, crew.is_waiting = crew.tries + 1, False
                self.world.after(0.2, crew.begin, *crew.given)
            case m.Lead(id):
                self.leaders[crew.team] = id
            case m.Drop(id, leader, _):
                self.drop(crew, leader)
            case m.Escalate(cause):
                self.escalate(cause)

    def place(self, id, team, node):
        self.crews[id] = crew = Crew(self, id, team, node)
        self.world.after(self.world.latency(), self.deliver, m.Placed(id, crew.node))
        if self.fault and self.struck_at is None and (team == self.victim or not self.has_replicas):
            self.world.after(self.random.uniform(0.3, 8 if self.has_replicas else 5), self.strike_once, crew)
        if not self.has_replicas:
            self.attempts += 1
            is_needed = team == self.victim and self.trouble not in ("none", "brief")
            require(is_needed or self.struck_at, "needless move", f"{self.trouble}: team {team}")
            require(self.attempts <= MOST_ATTEMPTS, "flapping", f"attempt {self.attempts}")

    def strike_once(self, crew):
        if self.struck_at is None:
            self.strike(crew)

    def drop(self, crew, leader):
        self.dropped.add(crew.id)
        is_out = crew.id not in self.layout.relays and self.leaders[crew.team] == leader != crew.id
        require(is_out, "fencing", f"copy {crew.id} is dropped from {self.layout}")
        if self.fault != "paused":
            self.world.after(self.world.latency(), setattr, crew, "is_alive", False)
        if crew.node == f"n{self.victim}":
            self.left_at = self.world.now
        if not (crew.is_new or self.has_replicas or self.struck_at):
            require(self.trouble != "own code", "needless move", "the new node is no faster")

    def escalate(self, cause):
        self.end = cause
        if isinstance(cause, DriverFailed):
            require(self.diverges and isinstance(cause.error, GangFailedError), "needless restart", cause)
        else:
            is_lost = len(self.able_teams()) < self.size and self.fault != "paused"
            require(is_lost, "needless restart", f"{self.fault}: {cause}")
