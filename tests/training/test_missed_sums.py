"""A copy or a hub that misses sums never leaves the gang waiting for them."""

import os
from types import SimpleNamespace
from unittest.mock import Mock

from drumline.training.collectives.connect import Listener
from drumline.training.collectives.relay.frames import NO_BYTES, Header, Kind
from drumline.training.collectives.relay.layout import Layout, RelayPeer
from drumline.training.collectives.relay.reports import LinkLost, RelayProgress
from drumline.training.collectives.relay.wires import Poller, Wires
from drumline.training.driver.copies import messages as m
from drumline.training.driver.copies.state import CopiesState
from drumline.training.driver.copies.teams import Copy, Stage
from drumline.training.driver.hubs.spares import SpareHubs, _Hub
from tests.support.waiting import wait_for

LAYOUT = Layout(((0,), (1,)), {0: RelayPeer("a", 0), 1: RelayPeer("b", 1)}, [[0], [1]])


def with_replica():
    """Copy 2 is the replica of copy 0."""
    state = CopiesState([((0,), "n0"), ((1,), "n1")], None, True)
    state.handle(m.RelaysStarted(LAYOUT))
    team = state._team_of[state.new_id()] = state.teams[0]
    team.second = Copy(2, "n2", Stage.COUNTING, "c")
    return state


def report_for(state, seconds, **calls):
    """Each copy waits at a call, and has every result before it."""
    instructions = []
    for _ in range(round(seconds / m.TICK_S)):
        instructions += state.handle(m.Ticked(None, False, True, None))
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
    assert drop.copy == 2


def test_a_gang_restarts_if_the_copy_that_took_over_had_missed_sums():
    state = with_replica()
    report_for(state, 0.25, c0=67, c1=67, c2=26)
    assert kinds(state.handle(m.Lost(0, "lost", None)), m.Lead)
    assert kinds(report_for(state, 10, c1=67, c2=26), m.Escalate)


def test_a_copy_that_is_known_to_have_missed_sums_does_not_take_over():
    state = with_replica()
    report_for(state, 2, c0=67, c1=67, c2=26)
    assert kinds(state.handle(m.Lost(0, "lost", None)), m.Lead, m.Escalate) == [m.Escalate(None)]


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
    wait_for(lambda: poller.run_once(0.01) or frames or reports)
    assert (len(frames), reports) == (1, [])
    team.close()
    hub.close()


def test_a_hub_that_reports_a_lost_link_is_dropped():
    run = SimpleNamespace(session=Mock(), spec=SimpleNamespace(replicas=2))
    hubs = SpareHubs(Mock(), run, "r1", None, Mock())
    hubs._hubs[5] = _Hub("n5", 60, address="c", is_serving=True)
    assert hubs.add_to(LAYOUT).spares == (5,)
    hubs.on_relay(Mock(), SimpleNamespace(relay=5, report=LinkLost(0, False)))
    assert hubs.add_to(LAYOUT).spares == ()
