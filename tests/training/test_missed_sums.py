"""A copy or a hub that misses sums never leaves the gang waiting for them."""

import os
import tracemalloc

import numpy as np
import pytest

from drumline.training.collectives.connect import Listener
from drumline.training.collectives.relay.flags import FlagAgreement
from drumline.training.collectives.relay.frames import NO_BYTES, Header, Kind
from drumline.training.collectives.relay.layout import Layout, RelayPeer
from drumline.training.collectives.relay.reports import LinkLost, RelayProgress
from drumline.training.collectives.relay.spill import Spill
from drumline.training.collectives.relay.team_end import TeamEnd
from drumline.training.collectives.relay.trees import Trees
from drumline.training.collectives.relay.wires import Poller, Wires
from drumline.training.driver.replicas import messages as m
from drumline.training.driver.replicas.state import ReplicasState
from drumline.training.driver.replicas.teams import Replica, Stage
from tests.support.waiting import wait_for

LAYOUT = Layout(((0,), (1,)), {0: RelayPeer("a", 0), 1: RelayPeer("b", 1)}, [[0], [1]])


def with_replica():
    """Replica 2 is the twin of replica 0."""
    state = ReplicasState([((0,), "n0"), ((1,), "n1")], None, True)
    state.handle(m.RelaysStarted(LAYOUT))
    team = state._team_of[state.new_id()] = state.teams[0]
    team.second = Replica(2, "n2", Stage.COUNTING, "c")
    return state


def report_for(state, seconds, **calls):
    """Each copy waits at a call, and has every result before it."""
    instructions = []
    for _ in range(round(seconds / m.TICK_S)):
        instructions += state.handle(m.Ticked(False, True, None))
        for name, call in calls.items():
            progress = RelayProgress(9, call, call, 0, 0, 0, {}, lacking=call)
            instructions += state.handle(m.Reported(int(name[1:]), progress))
    return instructions


def kinds(instructions, *wanted):
    return [each for each in instructions if isinstance(each, wanted)]


def test_of_the_ends_of_a_lost_link_the_one_that_missed_sums_goes():
    state = with_replica()
    report_for(state, 2.5, c0=67, c1=67, c2=26)
    [drop] = kinds(state.handle(m.Reported(2, LinkLost(0, True))), m.Drop, m.Escalate)
    assert drop.replica == 2


def test_a_gang_restarts_if_the_copy_that_took_over_had_missed_sums():
    state = with_replica()
    report_for(state, 0.25, c0=67, c1=67, c2=26)
    assert kinds(state.handle(m.Lost(0, "lost", None)), m.Lead)
    assert kinds(report_for(state, 10, c1=67, c2=26), m.Escalate)


def test_a_copy_that_is_known_to_have_missed_sums_does_not_take_over():
    state = with_replica()
    report_for(state, 2, c0=67, c1=67, c2=26)
    assert kinds(state.handle(m.Lost(0, "lost", None)), m.Lead, m.Escalate) == [m.Escalate(None)]


@pytest.mark.parametrize("led", [False, True])
def test_a_survivor_adds_no_flags_to_a_call_that_its_lost_twin_may_have_made(led):
    """One hub may have counted the twin's part, and another would count this one."""
    agreement = FlagAgreement(lambda *_: None)
    agreement.use({2}, leads=led)
    agreement.use(set(), leads=True)
    assert [agreement.flags_for(call, wanted=1, newest=call) for call in (7, 8, 9)] == [0, 0, 1]


def test_copies_that_wait_for_a_slow_rank_have_missed_nothing():
    assert not kinds(report_for(with_replica(), 60, c0=67, c1=67, c2=67), m.Drop, m.Escalate)


def test_a_relay_keeps_the_link_of_a_late_hub_that_it_has_not_heard_of():
    poller, key, frames, reports = Poller(), os.urandom(32), [], []
    listeners = {id: Listener(key, "127.0.0.1", None, b"token") for id in (0, 5)}
    team, hub = (
        Wires(id, listener, 0, poller, lambda *frame: frames.append(frame), None, reports.append)
        for id, listener in listeners.items()
    )
    addresses = {id: listener.address for id, listener in listeners.items()}
    team.use({0: addresses[0], 6: "a quicker hub"}, set())
    hub.use(addresses, {0})
    hub.send(0, Header(Kind.TURN, 1, 0), NO_BYTES)
    wait_for(lambda: poller.call_back(poller.epoll.poll(0.01)) or frames or reports)
    assert (len(frames), reports) == (1, [])
    team.close()
    hub.close()


def test_a_new_copys_relay_keeps_its_backlog_on_disk_and_gives_up_at_a_bound(tmp_path):
    layout = Layout(((0,),), {0: RelayPeer("a", 0), 1: RelayPeer("b", 0, "follows")}, [[0]])
    end = TeamEnd(1, layout, Trees(layout.teams), None, None, Spill(lambda: tmp_path))
    tracemalloc.start()
    try:
        with pytest.raises(MemoryError):
            for call in range(1200):
                payload = np.full(2**20, call % 251, np.uint8).data
                end.on_sum(0, Header(Kind.SUM, call, 0, slices=1, length=len(payload)), payload)
        assert tracemalloc.get_traced_memory()[1] < 100 * 2**20
        for call in 0, 100, 1100:
            kept = end._results[call][0][1]
            assert bytes(getattr(kept, "data", kept)) == bytes([call % 251]) * 2**20
    finally:
        tracemalloc.stop()
        end._results.clear()
        end.board.close()
        os.close(end.pieces_fd)


@pytest.mark.parametrize(("pace", "is_dropped"), [(1, False), (0.5, True)])
def test_a_new_replica_is_judged_by_the_same_calls_of_its_twin(pace, is_dropped):
    """It is 4 s behind, among steps of 30 ms. Its twin is in a later stretch of quick calls."""
    state, dropped = with_replica(), []
    copy = state.teams[0].second
    copy.stage = Stage.COMPARING
    for tick in range(1, 33):
        late = max(tick - 16, 0)
        if tick == 17:
            copy.stage = Stage.CATCHING_UP
            state._measure(state.teams[0])
        ahead, calls, own_calls = 8 * (tick - late) + 25 * late, 25 if late else 8, int(8 * pace)
        reports = (0, ahead, calls, 0.2), (1, ahead, calls, 0.2), (2, own_calls * late, own_calls, 0.24)
        for id, delivered, count, own_s in reports:
            state.handle(m.Reported(id, RelayProgress(9, ahead, delivered, 0, count, own_s, {})))
        dropped += kinds(state.handle(m.Ticked(False, True, None)), m.Drop)
    assert bool(dropped) == is_dropped


def test_a_replica_that_draws_level_while_the_gang_stands_still_is_not_behind():
    """Its last results are old, as when another team has been handing over its state."""
    state = with_replica()
    state.teams[0].second.stage = Stage.CATCHING_UP
    instructions = []
    for delivered in 10, 30, 50, 70, 85, 98:
        instructions += state.handle(m.Ticked(False, True, None))
        for id in 0, 1:
            instructions += state.handle(m.Reported(id, RelayProgress(9, 100, 100, 0, 0, 0, {})))
        instructions += state.handle(m.Reported(2, RelayProgress(9, 100, delivered, 0, 20, 0, {})))
    instructions += state.handle(m.Ticked(False, True, None))
    notes = [each.text for each in kinds(instructions, m.Note)]
    assert notes == ["has a replica of rank 0 on node n2"]


@pytest.mark.parametrize(("has_room", "kept_s"), [(True, 1), (False, 10)])
def test_a_replica_that_lags_is_kept_longer_if_a_new_one_would_find_no_place(has_room, kept_s):
    state = with_replica()
    report_for(state, m.TICK_S, c0=1, c1=1, c2=1)
    [place] = kinds(state.handle(m.Stepped(0, 1, 0.01)) + state.handle(m.Ticked()), m.Place)
    state.handle(m.Placed(place.replica, "n3") if has_room else m.Refused(place.replica, "there is no room"))
    for tick in range(1, 200):
        for id, calls in (0, 20), (1, 20), (2, 5):
            state.handle(m.Reported(id, RelayProgress(9, 20 * tick, calls * tick, 0, calls, 0.24, {})))
        if drops := kinds(state.handle(m.Ticked(False, True, None)), m.Drop):
            break
    assert drops[0].replica == 2 and kept_s < 0.75 * tick * m.TICK_S < kept_s + 1
