"""A seed's cluster, job and faults. No I/O: the same seed always draws the same."""

import random
from dataclasses import dataclass, replace

END, MOVE, REPLICAS = "end", "move", "replicas"
ROOMY, TIGHT = "256MB", "16MB"  # The feature rows take 41 MB, and each shuffle about as much.
THROTTLED_FROM_STEP = 50
NODES = ("n0", "n1", "n2", "n3")
# With their weights: too short to be noticed, about as long as it takes to notice, longer, and longer than
# a reservation, a silent link or a leader without a quorum may last.
DURATIONS_S = {(0, 1): 3, (1.5, 3): 3, (3, 6): 3, (8, 13): 1}

# By kind and target, with their weights.
ANYWHERE = {
    ("kill", "node"): 4,
    ("wipe", "node"): 4,
    ("old disk", "node"): 2,
    ("corrupt", "node"): 1,
    ("pause", "node"): 4,
    ("kill", "two nodes"): 1,
    ("kill", "controller"): 3,
    ("pause", "controller"): 3,
    ("kill process", "worker"): 3,
    ("stop process", "worker"): 2,
    ("kill process", "any"): 1,
    ("stop process", "any"): 2,
    ("kill process", "driver"): 2,
    ("stop process", "driver"): 2,
    ("power loss", "all"): 2,
}
# A lone controller's disk has no copy, so only one of three may be lost.
WITH_THREE = {("wipe", "controller"): 3, ("old disk", "controller"): 3, ("kill", "two controllers"): 1}
IN_NAMESPACES = {
    ("cut off", "node"): 8,
    ("cut off", "controller"): 5,
    ("cut off", "driver"): 3,
    ("cut both ways", "link"): 8,
    ("cut one way", "link"): 8,
}
# For `draw_with_links`. A partial cut parts a machine from all others of its kind, and from nothing else.
LINKS = {
    ("cut one way", "link"): 2,
    ("cut both ways", "link"): 1,
    ("cut partly", "node"): 2,
    ("cut flapping", "link"): 3,
    ("cut by resets", "link"): 3,
    ("cut for large packets", "link"): 3,
}
LINKS_WITH_THREE = {("cut partly", "controller"): 3, ("cut by resets", "two controllers"): 1}
# The last are long enough for TCP to back off, and for its keepalives to give up.
LINK_DURATIONS_S = (0.5, 3), (3, 12), (12, 20), (26, 36)
SICKNESSES = "short of memory", "stalled", "full disk", "slow link"
AILMENTS = "hung disk", "failed starts", "cancelled drain", "damaged file"


@dataclass(frozen=True)
class Fault:
    kind: str
    target: str
    point: int | str | None  # The step or the point from which `delay_s` counts. None: from the last fault.
    delay_s: float
    duration_s: float
    for_good: bool  # A wish, which is granted if the design tolerates it.
    pick: int  # Seeds the choice of a victim, which depends on who leads and holds what by then.


@dataclass(frozen=True)
class Schedule:
    controllers: int
    memory: str
    namespaces: bool
    submitted: bool
    load: bool
    checkpoint_every: int | None
    faults: tuple[Fault, ...]
    slots: int = 2  # Of each node.
    replicas: int = 1

    @property
    def holds(self):
        """END is always one, so that no fault before it comes too late."""
        points = {fault.point for fault in self.faults}
        return points - {None, MOVE, REPLICAS} | {END} | ({THROTTLED_FROM_STEP} if MOVE in points else set())


def draw(seed, steps, epochs):
    """The first fault counts from the call of `train`, unless it has a point."""
    rng = random.Random(seed)
    controllers, namespaces = rng.choice((1, 3)), rng.random() < 0.35
    weights = ANYWHERE | (WITH_THREE if controllers == 3 else {}) | (IN_NAMESPACES if namespaces else {})

    def fault(point, delay_s):
        [(kind, target)] = rng.choices(list(weights), list(weights.values()))
        duration_s = rng.uniform(*rng.choices(list(DURATIONS_S), list(DURATIONS_S.values()))[0])
        for_good = rng.random() < 0.25
        return Fault(
            kind, target, point, round(delay_s, 3), round(duration_s, 3), for_good, rng.getrandbits(32)
        )

    points = [None] * (rng.random() < 0.5) + [0] * (rng.random() < 0.15)
    anywhere = {rng.randrange(1, steps) for _ in range(rng.randint(1, 2))}
    if rng.random() < 0.25:  # An epoch's last step.
        anywhere.add(rng.randrange(1, epochs) * (steps // epochs) - 1)
    points += sorted(anywhere)
    points += [END] * (rng.random() < 0.3)
    faults = []
    for point in points:
        faults.append(fault(point, rng.uniform(0, {None: 1.5, END: 0.02}.get(point, 0.005))))
        while point != END and len(faults) < 8 and rng.random() < 0.35:
            # In the recovery from a death, which is seen at once, or from silence, which takes 2 s.
            faults.append(fault(None, rng.uniform(*rng.choice(((0, 0.1), (0, 0.7), (1.9, 2.7))))))
    return Schedule(
        controllers=controllers,
        memory=rng.choice((ROOMY, TIGHT)),
        namespaces=namespaces,
        submitted=rng.random() < 0.6,
        load=rng.random() < 0.7,
        checkpoint_every=rng.choice((None, None, 40, 262)),
        faults=tuple(faults),
    )


def draw_with_move(seed, steps, epochs):
    """The seed's cluster, and the first of its faults, which now count from the start of a new copy."""
    schedule, rng = draw(seed, steps, epochs), random.Random(f"move {seed}")
    faults = [
        replace(
            fault, point=None if index else MOVE, delay_s=round(rng.uniform(0, rng.choice((0.3, 1.5))), 3)
        )
        for index, fault in enumerate(schedule.faults[: rng.randint(1, 3)])
    ]
    return replace(schedule, faults=tuple(faults))


def draw_with_replicas(seed, steps, epochs):
    """The seed's cluster and faults. They begin as the first replicas start, or once those count."""
    schedule, rng = draw(seed, steps, epochs), random.Random(f"replicas {seed}")
    faults = [
        replace(
            fault, point=None if index else REPLICAS, delay_s=round(rng.uniform(0, rng.choice((1, 4))), 3)
        )
        for index, fault in enumerate(schedule.faults[:4])
    ]
    return replace(schedule, faults=tuple(faults), replicas=2)


def draw_with_links(seed, steps, epochs):
    """Only links fail, and all are repaired. With one slot a node, the gang needs every link."""
    schedule, rng = draw(seed, steps, epochs), random.Random(f"links {seed}")
    weights = LINKS | (LINKS_WITH_THREE if schedule.controllers == 3 else {})
    faults = []
    for fault in schedule.faults[:3]:
        [(kind, target)] = rng.choices(list(weights), list(weights.values()))
        duration_s = round(rng.uniform(*rng.choice(LINK_DURATIONS_S)), 3)
        faults.append(replace(fault, kind=kind, target=target, duration_s=duration_s, for_good=False))
    slots = 2 if schedule.load else rng.choice((1, 1, 2))
    return replace(schedule, namespaces=True, faults=tuple(faults), slots=slots)


def draw_with_sickness(seed, steps, epochs):
    """Nodes fall sick and get well, the first of them in preprocessing. The rows overflow the stores."""
    schedule, rng = draw(seed, steps, epochs), random.Random(f"sickness {seed}")
    first = replace(schedule.faults[0], point=None, delay_s=round(rng.uniform(0, 0.5), 3))
    faults = [
        replace(fault, kind=kind, target="node", duration_s=round(rng.uniform(3, 25), 3), for_good=False)
        for fault, kind in zip((first, *schedule.faults[1:3]), rng.sample(SICKNESSES, 3), strict=False)
    ]
    return replace(schedule, namespaces=True, memory=TIGHT, faults=tuple(faults))


def draw_with_resets(seed, steps, epochs):
    """Connections of every kind are reset, inside hosts too. The rows overflow the stores."""
    schedule, rng = draw(seed, steps, epochs), random.Random(f"resets {seed}")
    first = replace(schedule.faults[0], point=None, delay_s=round(rng.uniform(0, 0.5), 3))
    faults = [
        replace(fault, kind="resets", target="all", duration_s=round(rng.uniform(2, 8), 3), for_good=False)
        for fault in (first, *schedule.faults[1:3])
    ]
    return replace(schedule, namespaces=True, memory=TIGHT, load=True, faults=tuple(faults))


def draw_with_ailments(seed, steps, epochs):
    """Each of `AILMENTS` strikes once, and is cured. The rows overflow the stores."""
    schedule, rng = draw(seed, steps, epochs), random.Random(f"ailments {seed}")
    points = None, *sorted(rng.sample(range(1, steps), len(AILMENTS) - 1))
    faults = [
        Fault(
            kind,
            "node",
            point,
            0,
            round(rng.uniform(3, 45 if kind == "hung disk" else 12), 3),
            False,
            rng.getrandbits(32),
        )
        for kind, point in zip(rng.sample(AILMENTS, len(AILMENTS)), points, strict=True)
    ]
    return replace(schedule, namespaces=True, memory=TIGHT, faults=tuple(faults))
