"""The report puts time down to the rank and the line that took it."""

import sys
from types import SimpleNamespace

import pytest

from drumline.protocol.metric_history import MetricHistory
from drumline.protocol.status_messages import GangProgress, MemberStatus
from drumline.runtime.session.sampler import Sampler, Share
from drumline.training.driver.run_clock import RunClock
from drumline.training.driver.step_times import StepTimesRecord

TWO_STEPS = """
def first():
    return where()

def second():
    return where()
"""


def parts_of_steps(slow_ranks):
    """Of eight ranks on two nodes, with steps of 0.16 s."""
    progress = GangProgress("r1", members=[MemberStatus(rank, f"n{rank // 4}") for rank in range(8)])
    times, clock = StepTimesRecord(progress), RunClock(progress)
    clock.begin_generation()
    for step in range(1, 20):
        for rank in range(8):
            own_s = 0.15 if rank in slow_ranks else 0.005
            report = SimpleNamespace(sender=SimpleNamespace(rank=rank), step=step, data_s=0, snapshot_s=0)
            report.compute_s, report.all_reduce_s = own_s, 0.16 - own_s
            times.add(report)
            clock.add(report)
    times.summarise(MetricHistory())
    return {share.part: share.seconds for share in clock.revise([Share("set-up", "", 100)])}


@pytest.mark.parametrize(
    ("slow_ranks", "name"), [([1], "waiting for rank 1 on node n0"), ([4, 5, 6, 7], "waiting for node n1")]
)
def test_the_wait_for_a_slow_rank_is_not_put_down_to_the_exchange(slow_ranks, name):
    parts = parts_of_steps(slow_ranks)
    assert parts["exchange"] == pytest.approx(100 * 0.01 / 0.16, rel=0.05)
    assert parts[name] == pytest.approx(100 - parts["exchange"] - parts["own work"])


def test_no_one_is_blamed_where_all_are_as_slow():
    assert set(parts_of_steps(range(8))) == {"waiting for rows", "own work", "snapshots", "exchange"}


def test_equal_lines_have_marks_of_their_own_that_outlast_a_move(tmp_path):
    def marks(folder, source):
        (tmp_path / folder).mkdir()
        (script := tmp_path / folder / "night.py").write_text(source)
        sampler = Sampler(str(script))
        names = {"where": lambda: sampler._line(sys._getframe(1)).mark}
        exec(compile(source, script, "exec"), names)
        return names["first"](), names["second"]()

    first, second = marks("monday", TWO_STEPS)
    assert first != second
    assert marks("tuesday", f"def added():\n    return where()\n{TWO_STEPS}") == (first, second)
