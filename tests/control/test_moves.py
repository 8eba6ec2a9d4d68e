"""A generation on trial: what it holds, how it ends, and how it replaces the running one."""

import pytest

from drumline.protocol import control_messages as messages
from drumline.protocol.move_messages import BeginTrial, Diagnosis, FinishMove, MoveRefusedError
from drumline.rpc.frames import FencedError
from tests.control.harness import Bench


class Moving:
    """Four members on five nodes of two slots, of which rank 0's is slow."""

    def __init__(self, nodes=5):
        self.bench = Bench(nodes=nodes, slots=2)
        self.program = self.bench.program()
        self.run = self.program.open_run(4, "nightly")
        self.old = self.program.admit(self.run).result()
        self.slow = self.old.leases[0].node
        self.program.commit(self.run, 5).result()

    def begin(self):
        admission = messages.AdmitGang(self.program.caller, self.run.id, 0, None, lent=True)
        return self.program.call(BeginTrial(admission, Diagnosis(0.01, {self.slow: 3}), 10, "it is slow"))

    def finish(self):
        return self.program.send(FinishMove(self.program.caller, self.run.id, 1, "it is faster"))

    def generations(self, run=None):
        leases = [lease for node in self.bench.nodes.values() for lease in node.leases]
        return sorted(lease.generation for lease in leases if lease.pool == (run or self.run).id)

    def status(self):
        return self.bench.status().gangs[0]


def test_a_trial_takes_only_the_slots_that_the_gang_lacks_and_gives_the_old_ones_back():
    gang = Moving()
    trial = gang.begin()
    assert gang.begin() == trial
    assert gang.slow not in {lease.node for lease in trial.leases}
    assert (gang.status().generation, gang.status().slots_held) == (0, 5)
    with pytest.raises(FencedError):
        gang.program.commit(gang.run, 6, generation=1).result()
    gang.finish().result()
    gang.finish().result()
    assert (gang.generations(), gang.status().generation, gang.status().slots_held) == ([1] * 4, 1, 4)
    with pytest.raises(FencedError):
        gang.program.commit(gang.run, 6).result()
    gang.program.commit(gang.run, 9, generation=1, final=True).result()
    other = gang.bench.program()
    assert len(other.admit(other.open_run(10)).result().leases) == 10


@pytest.mark.parametrize("end", ["member", "time", "leader", "another gang"])
def test_the_running_generation_outlives_its_trial(end):
    gang = Moving()
    bench, trial = gang.bench, gang.begin()
    if end == "member":
        bench.end_lease(trial.leases[2])
    elif end == "leader":
        bench.restart_controller()
        gang.program.reconnect()
    elif end == "another gang":
        other = bench.program()
        admitted = other.admit(other.open_run(6))
    bench.wait(10.5 if end == "time" else 0.3)
    assert end != "another gang" or admitted.done
    assert gang.generations() == [0] * 4
    with pytest.raises(MoveRefusedError):
        gang.finish().result()
    gang.program.commit(gang.run, 6).result()
    assert gang.program.admit(gang.run, after=0).result().generation == 2


def test_the_old_members_stay_until_the_move_is_durable_and_a_new_leader_keeps_the_new_ones():
    gang = Moving()
    gang.begin()
    gang.bench.disk_is_stuck = True
    answer = gang.finish()
    gang.bench.wait(1)
    assert not answer.done and gang.generations() == [0] * 4 + [1] * 4
    gang.bench.unstick_disk()
    gang.bench.restart_controller()
    gang.program.reconnect()
    assert gang.generations() == [1] * 4
    gang.program.commit(gang.run, 9, generation=1).result()


def test_a_trial_cannot_take_over_once_a_later_step_is_saved():
    gang = Moving()
    gang.begin()
    gang.program.commit(gang.run, 50).result()
    with pytest.raises(MoveRefusedError):
        gang.finish().result()


def test_losing_an_old_member_ends_the_trial_too():
    gang = Moving()
    gang.begin()
    gang.bench.kill(gang.slow)
    assert gang.generations() == []


def test_a_gang_with_nowhere_to_go_holds_nothing_more():
    gang = Moving(nodes=2)
    with pytest.raises(MoveRefusedError, match="too few free slots"):
        gang.begin()
    assert gang.generations() == [0] * 4
