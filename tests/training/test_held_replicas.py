"""A replica that is held at a write stays until its twin is past that write."""

import pytest

from drumline.training.collectives.relay.reports import ReplicaHeld
from drumline.training.driver.generation_state import NoBetterCause
from drumline.training.driver.replicas import messages as m
from tests.training.test_missed_sums import kinds, report_for, with_replica


def test_it_stays_though_its_twins_report_of_the_same_sum_comes_first():
    state = with_replica()
    report_for(state, m.TICK_S, c0=66, c1=66, c2=66)
    state.handle(m.Reported(2, ReplicaHeld("overwrite model", delivered=67)))
    assert not kinds(report_for(state, 2 * m.TICK_S, c0=67, c1=67), m.Drop)
    [drop] = kinds(report_for(state, 2 * m.TICK_S, c0=68, c1=68, c2=67), m.Drop)
    assert drop.replica == 2


LOST = m.Lost(0, "it died", NoBetterCause("it died"))


def test_it_does_not_repeat_its_lost_twins_append():
    state = with_replica()
    report_for(state, m.TICK_S, c0=66, c1=66, c2=66)
    state.handle(m.Reported(2, ReplicaHeld("append to log", delivered=66)))
    assert kinds(state.handle(LOST), m.Lead, m.Escalate) == [m.Escalate(LOST.cause)]


@pytest.mark.parametrize(("harm", "restarts"), [("append to log", True), ("overwrite model", False)])
def test_nor_does_one_that_lagged_and_comes_to_it_later(harm, restarts):
    state = with_replica()
    report_for(state, m.TICK_S, c0=66, c1=66, c2=60)
    assert kinds(state.handle(LOST), m.Lead)
    assert not kinds(report_for(state, 4 * m.TICK_S, c1=70, c2=65), m.Order)
    assert bool(kinds(state.handle(m.Reported(2, ReplicaHeld(harm, delivered=70))), m.Escalate)) == restarts


def test_it_may_append_once_it_is_past_the_last_call_that_its_twin_can_have_made():
    state = with_replica()
    report_for(state, m.TICK_S, c0=66, c1=66, c2=60)
    state.handle(LOST)
    assert not kinds(report_for(state, m.TICK_S, c1=70, c2=65) + report_for(state, m.TICK_S, c2=71), m.Order)
    assert kinds(report_for(state, 2 * m.TICK_S, c1=72, c2=72), m.Order) == [m.Order(2, "let append")]
    assert not kinds(state.handle(m.Reported(2, ReplicaHeld("append to log", delivered=72))), m.Escalate)


def test_checkpoints_wait_30_s_for_a_new_replica():
    (state := with_replica()).handle(m.Lost(2, "it died", NoBetterCause("it died")))
    assert state.checkpoint_holds
    report_for(state, 31, c0=66, c1=66)
    assert not state.checkpoint_holds
