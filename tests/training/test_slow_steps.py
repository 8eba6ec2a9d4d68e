"""Each step that takes over three times the median is kept, with its cause."""

import pytest

from drumline.protocol.status_messages import GangProgress, MemberStatus
from drumline.training.driver.slow_steps import LONGEST_KEPT, SlowStepRecord
from drumline.training.member.step_clock import StepClock
from drumline.training.messages import MemberProgress, Sender


class Gang:
    """Three ranks whose steps take 10 ms: 1 for rows, 6 of work and 3 in the exchange."""

    def __init__(self):
        self.progress = GangProgress("r1", members=[MemberStatus(rank, f"n{rank}") for rank in range(3)])
        self.record, self.number = SlowStepRecord(self.progress), 0
        self.clocks = [StepClock(not rank) for rank in range(3)]
        self.totals = [(0, 0, 0, 0)] * 3
        for _ in range(40):
            self.step()

    def step(self, extra_s=0, ranks=range(3), culprit=None, on=None, calls=1):
        """The others among `ranks` spend the extra time in the exchange."""
        for rank, clock in enumerate(self.clocks):
            extra = {on if rank == culprit else "exchange": extra_s * (rank in ranks)}
            clock.chores |= {name: extra[name] for name in extra.keys() & {"snapshot", "move"}}
            spent = sum(extra.values()), extra.get("rows", 0), extra.get("exchange", 0), calls
            self.totals[rank] = list(
                map(sum, zip(self.totals[rank], (0.01, 0.001, 0.003, 0), spent, strict=True))
            )
            clock.end_step(self.number, *self.totals[rank])
            self.record.add(MemberProgress(Sender("r1", 0, rank), *[0] * 7, {}, slow_steps=clock.take()))
            if not rank:
                self.record.tick()  # Before the others have told of it.
        self.number += 1

    def found(self):
        self.record.tick(is_last=True)
        return [(each.cause, each.count, each.longest[0].rank) for each in self.progress.slow_steps]


@pytest.mark.parametrize("cause", ["rows", "work", "snapshot", "move"])
@pytest.mark.parametrize("rank", [0, 2])
def test_the_rank_that_lost_the_time_is_named(cause, rank):
    (gang := Gang()).step(0.019, culprit=rank, on=cause)
    assert not gang.found()
    gang.step(0.021, culprit=rank, on=cause)
    assert gang.found() == [(cause, 1, rank)]


def test_work_after_the_sum_explains_the_next_step():
    (gang := Gang()).step(1, [1], culprit=1, on="work")
    gang.step(1, [0, 2])
    assert gang.found() == [("work", 1, 1)]


@pytest.mark.parametrize(
    ("is_moving", "calls", "cause"), [(False, 1, "late message"), (True, 1, "move"), (False, 50, "work")]
)
def test_time_that_all_spent_in_the_exchange(is_moving, calls, cause):
    (gang := Gang()).record.is_moving = is_moving
    gang.step(0.2, calls=calls)
    assert gang.found() == [(cause, 1, None)]


def test_all_are_counted_and_the_longest_are_kept():
    gang = Gang()
    for seconds in range(1, 21):
        gang.step(seconds)
    assert gang.found() == [("late message", 20, None)]
    [steps] = gang.progress.slow_steps
    assert steps.lost_s == pytest.approx(210)
    assert [each.step for each in steps.longest] == list(range(59, 59 - LONGEST_KEPT, -1))


def test_status_shows_the_step_in_which_a_rank_dawdled(make_cluster):
    cluster = make_cluster(nodes=2, slots=1)
    job = cluster.start("""
        import os, time, drumline as dl
        def fit(gang):
            for epoch in gang.epochs(1):
                for batch in epoch.batches(1):
                    time.sleep(3 if (gang.rank, gang.step) == (1, 50) else 0.01)
                    if gang.broadcast(os.path.exists("end")):
                        return
        dl.train(fit, dl.range(50_000), workers=2)
    """)

    def dawdlers(status):
        causes = (each for gang in status["gangs"] for each in gang["slow_steps"] if each["cause"] == "work")
        return [slow["rank"] for each in causes for slow in each["longest"] if slow["step"] == 50]

    assert cluster.wait_for_status(dawdlers) == [1]
    assert "over three times the median" in " ".join(cluster.cli("status").stdout.split())
    (cluster.work / "end").touch()
    job.wait()
    assert dawdlers(cluster.status()) == [1]
