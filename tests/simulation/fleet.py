"""Drives the measurements and the placement policy with machines that come and go, and noisy samples."""

import random
from collections import Counter
from typing import NamedTuple

from drumline.control.scheduling import placement
from drumline.control.scheduling.measurements import LANDMARKS_AT_ONCE, Measurements
from drumline.control.scheduling.step_model import StepLoad
from drumline.protocol.control_messages import Processor, SpeedSample
from drumline.protocol.types import NodeInfo
from tests.simulation.world import require

NEAR_S, FAR_S = 0.0005, 0.005
SLOW = 3
CHANGES, CALM_BEATS = 6, 5


class Machine(NamedTuple):
    info: NodeInfo
    zone: int
    slowness: float
    kind: str


class Fleet:
    """Knows the truth about each machine, which the policy sees only through samples."""

    def __init__(self, seed):
        self.random = draw = random.Random(seed)
        self.measurements, self.now, self.live = Measurements(), 0, {}
        slots, kinds = draw.choice((1, 2, 3, 4, 8)), draw.choice(("a", "a", "aab"))
        self.machines = {
            f"m{i}:1": Machine(
                NodeInfo(f"m{i}", 0, f"m{i}:1", "", f"m{i}", slots, 0, slots),
                draw.randrange(2),
                draw.choice((1, 1, 1, SLOW)),
                draw.choice(kinds),
            )
            for i in range(draw.choice((2, 3, 4, 6, 8, 8, 20)))
        }

    def run(self):
        for machine in self.machines.values():
            self.join_or_die(machine)
        for _ in range(self.random.randrange(CHANGES)):
            self.beat(loss=0.3)
            self.join_or_die(self.random.choice(list(self.machines.values())))
        self.place()  # On whatever is known so far.
        for _ in range(CALM_BEATS):
            self.beat(loss=0)
        self.check_choice(*self.place())

    def join_or_die(self, machine):
        if self.live.pop(machine.info.id, None):
            self.measurements.remove(machine.info)
        else:
            self.live[machine.info.id] = machine
            self.measurements.add(machine.info, Processor(machine.kind))

    def beat(self, loss):
        self.now += 2
        for machine in self.live.values():
            if order := self.measurements.next_sample(machine.info, self.now):
                require(len(order.landmarks) <= LANDMARKS_AT_ONCE, "few samples", order)
                if self.random.random() >= loss:
                    self.measurements.note_sample(machine.info, self.sample(machine, order.landmarks))

    def sample(self, machine, landmarks):
        noise = self.random.uniform(0.95, 1.05)
        trips = {
            at: noise * (NEAR_S if self.machines[at].zone == machine.zone else FAR_S) for at in landmarks
        }
        return SpeedSample(noise * machine.slowness, trips)

    def place(self):
        draw = self.random
        room = {id: draw.choice((m.info.slots, draw.randint(1, m.info.slots))) for id, m in self.live.items()}
        load = StepLoad(draw.choice((0.0001, 0.05)), 1000, 1000)
        needs = placement.GangNeeds(draw.randint(1, sum(room.values()) + 1), load)
        offered = [(self.live[id].info, slots) for id, slots in room.items()]
        ranks = placement.place(needs, self.measurements.candidates(offered, 1, self.now))
        members = Counter(node.id for node in ranks)
        fits = needs.workers <= sum(room.values())
        require(len(ranks) == (needs.workers if fits else 0), "whole gang", f"{needs} got {members}")
        require(all(count <= room[id] for id, count in members.items()), "room", f"{members} on {room}")
        return needs, room, [self.live[id] for id in members]

    def check_choice(self, needs, room, chosen):
        def could_be(trait):
            """The values of a trait whose machines could have held the gang alone."""
            slots = Counter()
            for id, machine in self.live.items():
                slots[getattr(machine, trait)] += room[id]
            return {value for value, count in slots.items() if count >= needs.workers}

        if could_be("kind"):
            require(len({m.kind for m in chosen}) == 1, "one processor", chosen)
        if len({m.kind for m in self.live.values()}) > 1:
            return
        if needs.load.compute_s > FAR_S and 1 in could_be("slowness"):
            require(all(m.slowness == 1 for m in chosen), "fast machines", chosen)
        if needs.load.compute_s < FAR_S and could_be("zone"):
            require(len({m.zone for m in chosen}) == 1, "near machines", chosen)
