"""When steps count as slow, which node the probes blame, and what two members' digests tell apart."""

import random

import numpy as np
import pytest

from drumline.training.driver.moves.diagnosis import diagnose
from drumline.training.driver.moves.slowdowns import Slowdown
from drumline.training.driver.moves.state import MoveState, ProbeMachines
from drumline.training.member.carried.baseline import Baseline
from drumline.training.member.carried.digests import StateDigests
from drumline.training.messages import MemberProgress, Sender
from drumline.training.move_messages import Probed

NODES = ["n0", "n1", "n2", "n3"]
SLOWDOWN = Slowdown(step_s=0.02, sound_step_s=0.01, lost_s=2, compute_s=0.005, suspects_cores=True)


def probed(rank, speed=100.0, share=1.0, **round_trips_ms):
    return Probed(
        Sender("r1", 0, rank), speed, share, {node: ms / 1e3 for node, ms in round_trips_ms.items()}
    )


class Run:
    """Ranks on sound machines, which answer every probe."""

    def __init__(self, steps_per_epoch=10**9, epochs=1, nodes=NODES):
        self.moves, self.step, self.probes = MoveState(), 0, 0
        self.steps_per_epoch, self.epochs = steps_per_epoch, epochs
        self.moves.begin(0, nodes)

    def train(self, seconds, computes_s, data_s=0.0):
        step_s = max(computes_s) + data_s + 0.001
        for _ in range(round(seconds / max(0.4, step_s))):
            self.step += (steps := max(round(0.4 / step_s), 1))
            for rank, compute_s in reversed(list(enumerate(computes_s))):
                times = data_s * steps, compute_s * steps, (step_s - compute_s - data_s) * steps
                place = self.step // self.steps_per_epoch, self.epochs, self.step
                for instruction in self.moves.handle(
                    MemberProgress(Sender("r1", 0, rank), *place, 0, *times, {})
                ):
                    assert isinstance(instruction, ProbeMachines)
                    self.probes += 1
                    assert not any(self.moves.handle(probed(each)) for each in range(len(computes_s)))
        return self


def test_a_rank_that_is_slow_by_its_own_code_is_probed_once_in_an_hour():
    assert Run().train(3600, [0.03, 0.01, 0.01, 0.01]).probes == 1


def test_an_hour_of_drifting_steps_costs_few_probes_and_no_move():
    run, rng = Run(), random.Random(0)
    for _ in range(720):
        run.train(5, [0.01 * rng.uniform(1, 1.5) for _ in NODES])
    assert run.probes < 36


@pytest.mark.parametrize(
    "spell", [(8, [8.0] * 4), (1.2, [0.03] * 4), (20, [0.01] * 4, 0.05)], ids=["pause", "brief", "no rows"]
)
def test_these_are_no_slowdown(spell):
    assert Run().train(5, [0.01] * 4).train(*spell).train(5, [0.01] * 4).probes == 0


@pytest.mark.parametrize(("epochs", "probes"), [(6, 0), (60, 1)])
def test_a_run_that_would_end_before_a_move_has_paid_is_left_alone(epochs, probes):
    assert Run(100, epochs).train(5, [0.01] * 4).train(4, [0.01, 0.01, 0.01, 0.03]).probes == probes


@pytest.mark.parametrize(("size", "probes"), [(4, 1), (256, 0)])
def test_a_large_gang_bears_a_slowdown_longer_since_it_takes_longer_to_start(size, probes):
    run, sound = Run(nodes=NODES * (size // 4)), [0.01] * size
    assert run.train(5, sound).train(8, [*sound[1:], 0.03]).probes == probes
    assert run.train(30, [*sound[1:], 0.03]).probes == 1


@pytest.mark.parametrize(
    ("nodes", "probes", "blamed"),
    [
        (NODES, [probed(0), probed(1, 33), probed(2, 70), probed(3)], ["n1"]),
        (NODES, [probed(rank, 33, 0.33) for rank in range(4)], []),
        (["n0", "n0"], [probed(0, 33, 0.33), probed(1, 33, 0.33)], ["n0"]),
        (NODES, [probed(0, x=6), probed(1, n0=6, x=1), probed(2, n0=6, x=1), probed(3, n0=6, x=1)], ["n0"]),
        (NODES[:2], [probed(0, x=1), probed(1, n0=6, x=6)], ["n1"]),
        (NODES, [probed(0, x=1), probed(1, n0=1, x=1), probed(2, n0=1, x=1), probed(3, n0=6, x=1)], ["n3"]),
        (NODES, [probed(0, x=9), probed(1, n0=1, x=9), probed(2, n0=2, x=9), probed(3, n0=1, x=9)], []),
    ],
    ids=["slow", "all busy", "only node", "far hub", "far of two", "one link", "far outsider"],
)
def test_the_probes_blame(nodes, probes, blamed):
    assert diagnose(nodes, probes, SLOWDOWN).nodes == blamed


def test_a_node_that_was_always_far_is_not_blamed_for_a_slight_slowdown():
    probes = [probed(0, x=1), probed(1, n0=6, x=6)]
    assert diagnose(NODES[:2], probes, SLOWDOWN._replace(step_s=0.0115)).nodes == []


def digests_of(at_set_up, change):
    baseline = Baseline()
    baseline.add(at_set_up)
    state = StateDigests(baseline, ())
    state.add(change(at_set_up))
    return state.digests


def test_digests_go_by_value_and_name_the_entry_that_differs():
    def member(started, words, last):
        def loop(variables):
            variables["stats"].update(words=set(words), last=np.array([last]))
            variables["stats"]["itself"] = variables["stats"]
            return variables

        return digests_of({"started": started, "stats": {"host": f"h{started}"}}, loop).items()

    old = member(1.5, [0, 8, 16], 0.0)
    assert member(2.5, [16, 8, 0], 0.0) == old
    assert {name for name, _ in member(1.5, [0, 8, 16], -0.0) ^ old} == {"stats.last"}


def test_a_file_that_is_read_counts_by_its_position_and_an_appended_one_is_flushed(tmp_path):
    (path := tmp_path / "lines").write_text("a\nb\n")
    with open(path) as fresh, open(path) as begun, open(path, "a") as log:
        begun.readline()
        assert digests_of({"file": fresh}, dict) != digests_of({"file": begun}, dict)
        log.write("c\n")
        digests_of({"log": log}, dict)
        assert path.read_text().endswith("c\n")
