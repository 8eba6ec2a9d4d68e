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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its twin may or may not have made that call")
def test_it_does_not_repeat_its_lost_twins_append():
    state = with_replica()
    report_for(state, m.TICK_S, c0=66, c1=66, c2=66)
    state.handle(m.Reported(2, ReplicaHeld("append to log", delivered=66)))
    assert not kinds(state.handle(m.Lost(0, "it died", NoBetterCause("it died"))), m.Lead)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="waiting longer would leave the run unsaved")
def test_no_checkpoint_goes_unchecked_after_a_replicas_loss():
    (state := with_replica()).handle(m.Lost(2, "it died", NoBetterCause("it died")))
    if not state.holds_checkpoints:
        pytest.fail("they do not wait at all")
    report_for(state, 31, c0=66, c1=66)
    assert state.holds_checkpoints
