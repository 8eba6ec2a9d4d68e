"""The driver's record of where steps go, on made-up reports."""

import msgspec
import pytest
from msgspec.structs import astuple

from drumline.control.machine.status import slowest_rank
from drumline.protocol.metric_history import MetricHistory
from drumline.protocol.status_messages import GangProgress, MemberStatus
from drumline.training.driver.recorder import Speedometer
from drumline.training.driver.step_times import POINTS_KEPT, RECENT_S, StepTimesRecord
from drumline.training.messages import MemberProgress, Sender


def report_of(rank, step, times=(0, 0, 0), epoch=0):
    return MemberProgress(Sender("r1", 0, rank), epoch, 1, step, 0, *times, {}, step, 10)


def in_ms(times):
    return pytest.approx([1000 * each for each in astuple(times)])


class Gang:
    """Four ranks on two nodes. Each waits 1 ms for rows, and the sum takes 2 ms after the slowest."""

    def __init__(self):
        members = [MemberStatus(rank, f"n{rank // 2}") for rank in range(4)]
        self.progress, self.step = GangProgress("r1", members=members), 1
        self.record, self.history, self.copy = (
            StepTimesRecord(self.progress),
            MetricHistory(),
            MetricHistory(),
        )
        self.set_up()

    def set_up(self):
        for rank in range(4):
            self.record.add(report_of(rank, self.step, (0, 60, 0)))

    def train(self, seconds, works_ms):
        steps = 1100 // (max(works_ms) + 3)  # Each tick comes a little late.
        for _ in range(round(seconds)):
            self.step += steps
            for rank, work_ms in enumerate(works_ms):
                times = [steps * ms / 1000 for ms in (1, work_ms, max(works_ms) - work_ms + 2)]
                self.record.add(report_of(rank, self.step, times))
            self.copy.apply(self.history.since(self.record.summarise(self.history)))

    def slowest(self):
        return slowest_rank(self.progress.members)


def test_the_slowest_rank_is_from_recent_steps_however_long_the_run():
    gang = Gang()
    gang.train(600, [17, 7, 7, 7])
    assert gang.slowest() == 0
    gang.train(RECENT_S + 1, [7, 7, 7, 7])
    assert gang.slowest() is None
    gang.train(2, [7, 7, 7, 17])
    assert gang.slowest() == 3


def test_nodes_and_the_gang_have_a_mean_step_now_and_over_the_run_without_set_up():
    gang = Gang()
    gang.train(10, [7, 7, 7, 7])
    gang.train(20, [7, 7, 7, 17])
    progress = gang.progress
    assert (in_ms(progress.recent), in_ms(progress.overall)) == ([1, 9.5, 9.5], [1, 8.25, 5.75])
    assert [(node.node, in_ms(node.recent), in_ms(node.overall)) for node in progress.nodes] == [
        ("n1", [1, 12, 7], [1, 9.5, 4.5]),
        ("n0", [1, 7, 12], [1, 7, 7]),
    ]
    first, *_, last = gang.copy.mean_steps()
    assert list(first.values()) == pytest.approx([111, 0.001, 0.007, 0.002, 0.008])
    assert list(last.values()) == pytest.approx([2201, 0.001, 0.0095, 0.0095, 0.018])


def test_a_long_history_stays_small_and_loses_no_time():
    gang = Gang()
    gang.train(2000, [7] * 4)
    gang.train(1, [997] * 4)
    gang.train(2000, [7] * 4)
    spans = gang.copy.mean_steps()
    assert gang.copy == gang.history and POINTS_KEPT // 2 <= len(spans) <= POINTS_KEPT
    assert len(msgspec.msgpack.encode(gang.history)) < 16_000
    assert gang.history.last_times().work_s == pytest.approx(4000 * 0.77 + 0.997)
    assert sum(span["work_s"] > 0.0071 for span in spans) == 1


def test_a_restart_drops_the_undone_steps():
    gang = Gang()
    gang.train(10, [7] * 4)
    saved = gang.step
    gang.train(10, [47] * 4)
    gang.history.apply(MetricHistory(saved + 1))
    gang.record.begin_generation()
    gang.step = saved + 1
    gang.set_up()
    gang.train(1, [7] * 4)
    assert in_ms(gang.progress.recent) == [1, 7, 2] and in_ms(gang.progress.overall) == [1, 7, 2]


def test_a_rank_on_a_new_node_starts_afresh_and_the_old_node_keeps_its_record():
    gang = Gang()
    gang.train(10, [7, 7, 17, 17])
    gang.progress.members[2:] = MemberStatus(2, "n2"), MemberStatus(3, "n2")
    gang.train(2, [7] * 4)
    left = gang.progress.nodes[0]
    assert (gang.slowest(), left.node, left.recent, in_ms(left.overall)) == (None, "n1", None, [1, 17, 2])


def test_a_loop_without_batches_counts_epochs_and_a_report_between_them_joins_the_next():
    progress = GangProgress("r1", members=[MemberStatus(0, "n0")])
    record = StepTimesRecord(progress)
    for epoch in (1, 1, 1, 2):
        record.add(report_of(0, 0, (0, 10, 1), epoch))
    record.summarise(MetricHistory())
    assert astuple(progress.recent) == (0, 30, 3)


@pytest.mark.parametrize(("gap_s", "usual_s", "idle_s"), [(0.2, 1, 3), (10, 25, 40)])
def test_a_gang_that_ends_no_step_for_unusually_long_has_no_rate(gap_s, usual_s, idle_s):
    progress = GangProgress("r1", members=[MemberStatus(0, "n0")])
    times = [0, gap_s, gap_s + usual_s, gap_s + idle_s, 2 * idle_s]
    meter = Speedometer(iter(times).__next__)

    def step(number):
        progress.rows += 10
        meter.update(progress, report_of(0, number), 1000)

    step(1)
    step(2)
    meter.notice_idling(progress)
    assert (progress.idle_s, progress.rows_per_s) == (None, 10 / gap_s) and progress.left_s
    meter.notice_idling(progress)
    assert (progress.idle_s, progress.rows_per_s, progress.left_s) == (idle_s, 0, None)
    step(3)
    assert progress.idle_s is None and progress.rows_per_s and progress.left_s
