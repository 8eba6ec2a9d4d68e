"""Which nodes a gang would leave, and when it gives that up."""

import os
import random
import subprocess
import sys

import pytest

from drumline.protocol.move_messages import TOO_FEW_SLOTS
from drumline.system.linux import CoreWaits
from drumline.training.driver.replicas import messages as m
from drumline.training.driver.replicas.slow_teams import SlowTeams
from drumline.training.driver.replicas.state import ReplicasState
from drumline.training.driver.replicas.teams import Replica, Team
from drumline.training.driver.replicas.timing import Backoff, Times
from tests.support.waiting import wait_for

STEP_S = 0.06


class Gang:
    def __init__(self, size, has_hub=True):
        self.teams = [Team((rank,), Replica(rank), Backoff(0)) for rank in range(size)]
        self.slow, self.has_hub, self.next_id = SlowTeams(), has_hub, size

    def run(self, seconds, steps, step_s=STEP_S):
        """Each of `steps` is a team's `Times` for one. Returns the ranks that should then leave."""
        for _ in range(round(seconds / m.TICK_S)):
            for each, step in zip(self.teams, steps, strict=True):
                each.leader.times = each.leader.times.plus(Times(*(x * m.TICK_S / step_s for x in step)))
            self.slow.tick(self.teams, self.has_hub)
        return [each.ranks[0] for each in self.slow.due(self.teams)]

    def move(self, rank, **options):
        moved, self.next_id = self.teams[rank], self.next_id + 1
        moved.slowness = self.slow.due(self.teams)[moved].times
        self.slow.note_try(moved, **options)
        moved.leader = Replica(self.next_id)


def leaving(steps, has_hub=True):
    return Gang(len(steps), has_hub).run(180, steps)


def team(turn_s):
    return Times(1, turn_s - 0.002, 1, turn_s)


def test_a_team_stays_unless_it_is_far_slower_and_the_gang_loses_much_by_that():
    assert not leaving([*[team(0.03)] * 100, team(0.042)])
    assert not leaving([team(0.003), team(0.003), team(0.012)])


def test_teams_that_set_the_pace_do_not_hide_each_other_and_the_worst_goes_first():
    assert leaving([team(0.02), team(0.05), team(0.058)]) == [2, 1]


def test_only_the_far_team_moves_though_all_compute_alike():
    near, far = Times(1, 0.005, 1, 0.006), Times(1, 0.005, 1, 0.058)
    assert leaving([near, far, near]) == [1]
    assert not (pair := Gang(2)).run(3, [near, near]) and pair.run(7, [near, far]) == [1]


def test_the_others_are_not_blamed_for_a_slow_hub():
    assert leaving([team(0.04), Times(1, 0.005, 1, 0.02), Times(1, 0.005, 1, 0.058), team(0.007)]) == [0]


@pytest.mark.parametrize(("others_s", "moved"), [(0.005, [2]), (0.04, [])], ids=["alone", "all"])
def test_on_one_host_a_team_without_cores_is_slow_unless_all_lack_them(others_s, moved):
    assert leaving([Times(1, 0.005, queued_s=each) for each in (others_s, others_s, 0.055)], False) == moved


def test_a_team_that_is_less_slow_must_be_so_for_longer():
    gang, steps = Gang(2), [team(0.035), team(0.058)]
    assert not gang.run(10, steps) and gang.run(10, steps) == [1]


def test_short_spells_move_nobody():
    gang = Gang(2)
    for _ in range(100):
        assert not gang.run(3, [team(0.02), team(0.058)]) + gang.run(5, [team(0.02)] * 2)


@pytest.mark.parametrize(("by_restart", "tries"), [(False, 3), (True, 1)])
def test_it_gives_up_moving_ranks_whose_own_code_is_slow_until_they_become_far_slower(by_restart, tries):
    gang, count = Gang(3), 0
    for _ in range(400):
        for rank in gang.run(10, [team(0.01), team(0.01), team(0.03)], 0.03):
            gang.move(rank, is_last=by_restart)
            count += 1
    assert count == tries
    assert gang.run(10, [team(0.01), team(0.01), team(0.1)], 0.1) == [2]


def test_a_move_that_helped_does_not_delay_the_next():
    gang = Gang(2)
    assert gang.run(7, [team(0.02), team(0.058)]) == [1]
    gang.move(1, is_last=True)
    assert not gang.run(30, [team(0.02)] * 2) and gang.run(7, [team(0.02), team(0.058)]) == [1]


@pytest.mark.parametrize("spell_s", [4, 15, 60])
def test_moves_become_rare_among_machines_that_are_all_robbed_by_turns(spell_s):
    gang, draw, moves = Gang(32), random.Random(spell_s), 0
    for second in range(3600):
        if not second % spell_s:
            steps = [team(0.058 if draw.random() < 0.15 else 0.02) for _ in gang.teams]
        for rank in gang.run(1, steps)[:1]:
            gang.move(rank)
            steps[rank], moves = team(0.02), moves + 1
    assert 0 < moves <= 8


def test_a_team_without_room_asks_for_one_node_again_and_then_for_a_check_before_any_restart():
    slow = SlowTeams()
    state = ReplicasState([((0, 1), "n0"), ((2, 3), "n1")], None, False, None, slow)

    def refused(instructions):
        places = [each for each in instructions if isinstance(each, m.Place)]
        for place in places:
            state.handle(m.Refused(place.replica, TOO_FEW_SLOTS))
        return [(place.team, place.may_share) for place in places]

    def run(seconds):
        for _ in range(round(seconds / m.TICK_S)):
            state.handle(m.Stepped(0, 8, 0.02))
            state.handle(m.Stepped(1, 8, 0.24))
            yield from refused(state.handle(m.Ticked()))

    assert list(run(8)) == [(1, False)] and state.nodes_to_restart_without() == ["n1"]
    asked = [refused(state.handle(m.RoomWithout(["n1"]))) for _ in range(3)]
    assert asked == [[(1, False)], [(0, True)], []] and not state.restart
    slow.is_checked = True
    state.handle(m.RoomWithout(["n1"]))
    assert state.restart.slow_nodes == ["n1"]


def being_checked():
    slow = SlowTeams()
    state = ReplicasState([((0, 1), "n0"), ((2, 3), "n1"), ((4, 5), "n2")], None, False, None, slow)

    def refuse(instructions):
        for each in instructions:
            if isinstance(each, m.Place):
                state.handle(m.Refused(each.replica, TOO_FEW_SLOTS))

    def run(seconds, *own_s):
        for _ in range(round(seconds / m.TICK_S)):
            for id, each in enumerate(own_s):
                state.handle(m.Stepped(id, 8, each))
            refuse(state.handle(m.Ticked()))
            if nodes := state.nodes_to_restart_without():
                refuse(state.handle(m.RoomWithout(nodes)))

    run(10, 0.02, 0.24, 0.02)
    return state, slow, run


def test_it_stays_if_the_check_never_passes():
    state, _, run = being_checked()
    run(60, 0.02, 0.24, 0.02)
    assert not state.restart


def test_it_stays_if_the_node_recovers_during_the_check():
    state, slow, run = being_checked()
    run(3, 0.02, 0.02, 0.02)
    slow.is_checked = True
    run(60, 0.02, 0.02, 0.02)
    assert not state.restart


@pytest.mark.xfail(strict=True, reason="a node that has only just become slow is not yet avoided")
def test_it_does_not_move_to_a_node_that_has_become_slow_during_the_check():
    state, slow, run = being_checked()
    run(4, 0.02, 0.24, 0.24)
    slow.is_checked = True
    run(2, 0.02, 0.24, 0.24)
    assert not state.restart or "n2" in state.restart.slow_nodes


def test_a_gang_is_calm_again_a_while_after_its_last_trouble():
    state = ReplicasState([((0,), "n0"), ((1,), "n1")], None, False, obstacle="it cannot be copied")

    def is_calm_after(seconds):
        for _ in range(round(seconds / m.TICK_S)):
            state.handle(m.Stepped(0, 1, 0.1, 0))
            state.handle(m.Ticked())
        return state.is_calm

    state.handle(m.Leave("n0", "it is draining"))
    assert not is_calm_after(60)
    state.handle(m.Stay("n0"))
    assert not is_calm_after(5) and is_calm_after(15)


@pytest.mark.skipif(not os.path.exists("/proc/self/schedstat"), reason="this kernel does not count the waits")
def test_the_wait_for_a_shared_core_is_counted():
    waits, allowed, waited_s = CoreWaits(), os.sched_getaffinity(0), 0
    with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as busy:
        try:
            for pid in 0, busy.pid:
                os.sched_setaffinity(pid, {min(allowed)})
            for _ in range(1000):
                sum(range(10_000))
                waited_s += waits.take_s()
        finally:
            os.sched_setaffinity(0, allowed)
            busy.kill()
    assert waited_s > 0


def test_members_waits_for_a_core_reach_the_driver_which_names_their_node(make_cluster):
    """The kernel's count is made up, since on a busy host every node would lack cores."""
    c = make_cluster(nodes=4, slots=1)
    c.start("""
        import os, time, numpy as np, drumline as dl
        def fit(gang):
            from drumline.system.linux import CoreWaits
            CoreWaits.take_s = lambda _: 100.0 * os.path.exists(dl.runtime.context.current_worker().node.id)
            for epoch in gang.epochs(1000):
                for batch in epoch.batches(1):
                    time.sleep(0.005)
                    gang.all_reduce(np.ones(1))
        dl.train(fit, dl.range(400_000), workers=3)
    """)
    [gang] = c.wait_for_status(lambda now: [each for each in now["gangs"] if each["saved_step"]])
    (c.work / (node := gang["members"][0]["node"])).touch()
    wait_for(lambda: any(f"node {node} is slow" in each["text"] for each in c.json("events")), "a verdict")
