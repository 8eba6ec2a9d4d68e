"""A replica that is held at a write stays until its twin is past that write."""

from drumline.training.collectives.relay.reports import ReplicaHeld
from drumline.training.driver.replicas import messages as m
from tests.training.test_missed_sums import kinds, report_for, with_replica


def test_it_stays_though_its_twins_report_of_the_same_sum_comes_first():
    state = with_replica()
    report_for(state, m.TICK_S, c0=66, c1=66, c2=66)
    state.handle(m.Reported(2, ReplicaHeld("overwrite model", delivered=67)))
    assert not kinds(report_for(state, 2 * m.TICK_S, c0=67, c1=67), m.Drop)
    [drop] = kinds(report_for(state, 2 * m.TICK_S, c0=68, c1=68, c2=67), m.Drop)
    assert drop.replica == 2
