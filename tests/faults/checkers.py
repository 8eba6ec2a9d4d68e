"""The six promises, each as a function from a record to the ways in which it was broken.

What the system says of itself is only ever a claim to check. The evidence is what members got, what lay on
the disks, and which processes ran.
"""

import math
from bisect import bisect
from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import cached_property
from itertools import islice, pairwise, product

import numpy as np

from tests.faults.record import (
    Began,
    Computed,
    Copied,
    Failed,
    Healed,
    Injected,
    Loaded,
    Record,
    Sampled,
    Shown,
    Stepped,
    Trained,
)

PARTIAL_HOLD_S = 10.0
RECOVERY_S = 20.0
LEADERLESS_S = 2.0  # The status is asked for ten times a second.
SLOT_BYTES = 150 * 2**20
MAX_LOSS = 0.08
SHOWN_PER_PROMISE = 5


@dataclass(frozen=True)
class Evidence:
    record: Record
    workers: int
    epochs: int
    slots: int  # Of each node, like the store.
    store_bytes: int
    row_ids: np.ndarray  # Sorted, from one Polars process.
    clean: dict[tuple[int, int], str] | None  # A clean run's digests, by rank and number of steps.

    @cached_property
    def steps(self):
        return {(entry.generation, entry.rank, entry.step): entry for entry in self.record[Stepped]}

    @cached_property
    def starts(self):
        """The step at which each generation began."""
        return dict(sorted((began.generation, began.state.step) for began in self.record[Began]))

    @cached_property
    def checkpoints(self):
        """Every state that came out of a checkpoint: where it was seen, its rank, and the state."""
        record = self.record
        return [
            *((f"the start of {began.generation}", began.rank, began.state) for began in record[Began]),
            *(("load_checkpoint", 0, loaded.state) for loaded in record[Loaded] if loaded.state),
            *(("the result", *each) for trained in record[Trained] for each in enumerate(trained.states)),
        ]

    @cached_property
    def claims(self):
        """Each answer about the saved step, with that step, or -1 for none."""
        shown = [(each, -1 if each.saved_step is None else each.saved_step) for each in self.record[Shown]]
        loaded = [(each, each.state.step if each.state else -1) for each in self.record[Loaded]]
        return sorted(shown + loaded, key=lambda claim: claim[0].at)


def _stretches(state):
    """The generations that made a state, each with its steps."""
    bounds = [first for _, first in state.lineage] + [state.step]
    return [(made[0], range(*steps)) for made, steps in zip(state.lineage, pairwise(bounds), strict=True)]


def exact_members(evidence):
    """1. Each all-reduce involves exactly one generation's members. Aborted work reaches no checkpoint."""
    tokens, sums = {}, {}
    for began in evidence.record[Began]:
        if (began.generation, began.rank) in tokens:
            yield f"two processes were rank {began.rank} of generation {began.generation}"
        tokens.setdefault((began.generation, began.rank), began.token)
    for copy in evidence.record[Copied]:
        twin = evidence.steps.get((copy.generation, copy.rank, copy.state.step - 1))
        if not twin or twin.digest != copy.state.digest:
            yield f"a copy of rank {copy.rank} began with a state that it never had: {copy.state}"
    for entry in evidence.record[Stepped]:
        what = f"step {entry.step} of generation {entry.generation} gave rank {entry.rank}"
        ranks = range(evidence.workers)
        if entry.tokens != (members := [tokens.get((entry.generation, rank)) for rank in ranks]):
            yield f"{what} the tokens {entry.tokens}, and its members' are {members}"
        elif entry.steps != [entry.step] * len(ranks):
            yield f"{what} contributions from the steps {entry.steps}"
        elif sums.setdefault((entry.generation, entry.step), entry.sums) != entry.sums:
            yield f"{what} other sums than its peers"
    for where, _, state in evidence.checkpoints:
        for generation, steps in _stretches(state):
            for later, start in evidence.starts.items():
                if later > generation and start < steps.stop:
                    yield (
                        f"{where} holds the work of generation {generation} up to step {steps.stop}, "
                        f"which was aborted: {later} began at step {start}"
                    )


def each_row_once(evidence):
    """2. In the steps that made the result, each epoch has every row exactly once."""
    for trained in evidence.record[Trained][-1:]:
        by_epoch = defaultdict(list)
        for last_rank, state in enumerate(trained.states):
            for generation, steps in _stretches(state):
                ranks = range(last_rank, evidence.workers, len(trained.states))
                for rank, step in product(ranks, steps):
                    if entry := evidence.steps.get((generation, rank, step)):
                        by_epoch[entry.epoch].append(entry.row_ids)
                    else:
                        yield f"rank {rank} of generation {generation} never took its step {step}"
        for epoch in sorted({*range(evidence.epochs), *by_epoch}):
            ids = np.sort(np.frombuffer(b"".join(by_epoch[epoch]), np.int64))
            if not np.array_equal(ids, expected := evidence.row_ids):
                yield (
                    f"epoch {epoch} lacks {np.setdiff1d(expected, ids).size} rows, repeats "
                    f"{np.sum(ids[1:] == ids[:-1])} and invents {np.setdiff1d(ids, expected).size}"
                )


def saved_for_good(evidence):
    """3. What is called saved is on two disks, is what was trained, and is never gone back on."""
    record = evidence.record
    first_taken = {entry.step + 1: entry.at for entry in reversed(record[Stepped])}
    highest = []  # Each new height that was claimed, and when.
    for claim, step in evidence.claims:
        before = max((height for at, height in highest if at < claim.asked_at), default=-1)
        if step < before:
            yield f"step {before} was called saved, and later step {step} was: {claim}"
        if not highest or step > highest[-1][1]:
            highest.append((claim.at, step))
        holders = {node for node, held in claim.on_disk.items() if held >= step}
        for fault in record[Injected]:
            if first_taken.get(step, math.inf) < fault.at < claim.at:
                holders.update(fault.lost_disks)
        if step >= 0 and len(holders) < 2:
            yield f"step {step} was called saved while the disks held {claim.on_disk}"

    saved_by = {shown.generation: shown.saved_step or 0 for shown in record[Shown]}
    floors = [*saved_by.items(), *evidence.starts.items()]
    for began in record[Began]:
        floor = max((step for generation, step in floors if generation < began.generation), default=0)
        if began.state.step < floor:
            yield f"generation {began.generation} began at step {began.state.step}, after {floor} was saved"
        if began.state.step != evidence.starts[began.generation]:
            yield f"the members of generation {began.generation} began at different steps"

    for where, rank, state in evidence.checkpoints:
        maker = state.lineage and state.lineage[-1][0]
        made = maker and evidence.steps.get((maker, rank, state.step - 1))
        if (state.step or state.lineage) and not (made and made.digest == state.digest):
            yield f"{where} gave rank {rank} a state that it never had after {state.step} steps"
    for trained in record[Trained][-1:]:
        loaded = [loaded.state for loaded in record[Loaded] if loaded.asked_at > trained.at]
        if not loaded or loaded[-1] != trained.states[0]:
            yield f"train returned {trained.states[0]}, and then load_checkpoint gave {loaded[-1:]}"


def all_or_nothing(evidence):
    """4. No gang holds a part of its slots for long: neither as processes, nor as a reservation."""
    yield from _members_without_the_rest(evidence)
    yield from _lasting_reservations(evidence.record)


def _whole_steps(evidence):
    """For each generation, the times of the steps that all of its ranks recorded."""
    steps, times = defaultdict(dict), defaultdict(list)
    for entry in sorted(evidence.record[Stepped], key=lambda entry: entry.at):
        steps[entry.generation, entry.step].setdefault(entry.rank, entry.at)
    for (generation, _), by_rank in steps.items():
        if len(by_rank) == evidence.workers:
            times[generation].append(min(by_rank.values()))
    return times


def _members_without_the_rest(evidence):
    """A rank is there while any of its copies is."""
    record, members, partial_s = evidence.record, defaultdict(dict), Counter()
    began_at = {}
    for began in record[Began] + record[Copied]:
        members[began.generation][began.pid] = began.rank
        began_at[began.generation, began.pid] = began.at
    totals = {trained.steps for trained in record[Trained]}
    done_at = {entry.generation: entry.at for entry in record[Stepped] if entry.step + 1 in totals}
    # A process may have been forked ahead of time, and holds no slot until its generation is admitted.
    admitted = record[Began] + [shown for shown in record[Shown] if shown.state == "running"]
    admitted_at = {entry.generation: entry.at for entry in sorted(admitted, key=lambda entry: -entry.at)}
    answers = [shown.at for shown in record[Shown]]
    # A leader that nothing has harmed has no excuse for its silence.
    harms = (fault.at for fault in record[Injected] if not all(id.startswith("n") for id in fault.machines))
    harmed_at = min(harms, default=math.inf)
    leaderless = [(a, b) for a, b in pairwise(answers) if b - a > LEADERLESS_S and b > harmed_at]
    whole_at = _whole_steps(evidence)
    seen_at = {}  # When each generation was last seen partial. On a crowded host a sample takes seconds.
    for sample in record[Sampled]:
        # Nobody can take back what a machine holds while it is out of reach.
        away = {*_out_of_reach(record, sample.at), *sample.stopped_nodes}
        running = {pid for pids in sample.running.values() for pid in pids}
        in_reach = running.difference(*(pids for node, pids in sample.running.items() if node in away))
        is_led = not any(start < sample.at < end for start, end in leaderless)
        for generation, rank_of in members.items():
            # Every sample may find a throttled member stopped, although it runs between them.
            steps = bisect(whole_at[generation], sample.at)
            if steps and (last := whole_at[generation][steps - 1]) > seen_at.get(generation, math.inf):
                partial_s[generation], seen_at[generation] = 0, last
            own = {pid for pid in rank_of if sample.born_at.get(pid, 0) <= began_at[generation, pid]}
            reached, working, alive = (
                {rank_of[pid] for pid in own & pids}
                for pids in (in_reach, running, running.union(sample.stopped))
            )
            # Only a leader can tell silence from slowness, or settle a final commit. A death needs none.
            has_died = alive != set(rank_of.values()) and sample.at < done_at.get(generation, math.inf)
            if not (held := len(reached)) or len(working) == evidence.workers:
                partial_s[generation] = 0
                seen_at.pop(generation, None)
            elif sample.at > admitted_at[generation]:
                if is_led or has_died:
                    partial_s[generation] += sample.at - seen_at.get(generation, sample.at)
                seen_at[generation] = sample.at
            if partial_s[generation] > PARTIAL_HOLD_S:
                yield f"{held} members of generation {generation} ran for {PARTIAL_HOLD_S} s without the rest"
                partial_s[generation] = 0


def _lasting_reservations(record):
    first = None
    for shown in record[Shown]:
        if shown.state == "running" or not shown.slots_held:
            first = None
        elif first is None or first.generation != shown.generation:
            first = shown
        elif shown.asked_at - first.at > PARTIAL_HOLD_S:
            yield f"a gang that was {shown.state} held {shown.slots_held} slots for {PARTIAL_HOLD_S} s"
            first = None


def _out_of_reach(record, at):
    def machines(entries):
        return Counter(machine for entry in entries if entry.at < at for machine in entry.machines)

    cuts = (fault for fault in record[Injected] if fault.kind.startswith("cut"))
    return machines(cuts) - machines(record[Healed])


def bounded_and_whole(evidence):
    """5. Memory stays within its bounds, and batch work loses nothing. Promise 2 counts the job's rows."""
    limit = evidence.store_bytes + evidence.slots * SLOT_BYTES
    for sample in evidence.record[Sampled]:
        for node, shared in sample.shared_bytes.items():
            if shared > evidence.store_bytes:
                yield f"the store of {node} took {shared:,} bytes, and may take {evidence.store_bytes:,}"
            if (whole := shared + sample.private_bytes[node]) > limit:
                yield f"{node} took {whole:,} bytes in all, and may take {limit:,}"
    for computed in evidence.record[Computed]:
        if computed.answer != computed.expected:
            yield f"the {computed.what} beside the job gave {computed.answer}, not {computed.expected}"


def same_bits(evidence):
    """6. After each step, in every generation and in the result, each rank has the clean run's bits."""
    if not (clean := evidence.clean):
        return
    for entry in evidence.record[Stepped]:
        if entry.digest != clean.get((entry.rank, entry.step + 1)):
            yield f"rank {entry.rank} of generation {entry.generation} differs after step {entry.step}"
    total = max(steps for _, steps in clean)
    for trained in evidence.record[Trained]:
        got = [trained.steps, *(state.digest for state in trained.states)]
        if got != (expected := [total, *(clean[rank, total] for rank in range(evidence.workers))]):
            yield f"the result is {got}, and the clean run's is {expected}"


def ends_well(evidence):
    """The promises allow a loud failure, but faults that the design tolerates must not cause one."""
    record = evidence.record
    if not record[Trained]:
        yield "train never returned"
        yield from (f"the driver got {each.error}" for each in record[Failed] if each.who == "driver")
    yield from (f"the {each.who} got {each.error}" for each in record[Failed] if each.who != "driver")
    yield from (f"the loss is {each.loss}" for each in record[Trained] if not each.loss < MAX_LOSS)


def recoveries_s(record):
    """From each repair that left every link whole to the next step, unless another fault came first.

    It is not among `CHECKERS`, since directed tests hold the job back. Only cuts have a known end.
    """
    harmed_at = min((f.at for f in record[Injected] if not f.kind.startswith("cut")), default=math.inf)
    ends = sorted(entry.at for kind in (Stepped, Trained, Injected) for entry in record[kind])
    over_at = min([harmed_at, *(trained.at for trained in record[Trained])])
    return [
        next((end for end in ends if end > healed.at), math.inf) - healed.at
        for healed in record[Healed]
        if healed.at < over_at and not _out_of_reach(record, math.nextafter(healed.at, math.inf))
    ]


CHECKERS = (
    exact_members,
    each_row_once,
    saved_for_good,
    all_or_nothing,
    bounded_and_whole,
    same_bits,
    ends_well,
)


def violations(evidence):
    """The first few of each checker that has any, by its name."""
    found = {checker.__name__: list(islice(checker(evidence), SHOWN_PER_PROMISE)) for checker in CHECKERS}
    return {name: complaints for name, complaints in found.items() if complaints}
