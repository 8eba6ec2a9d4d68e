"""The check of repeated steps covers all that was lost, and not only its first steps."""

import asyncio
import os
import sys
import time
from unittest.mock import Mock

import numpy as np
import pytest

import drumline as dl
from drumline.protocol.control_messages import YieldWanted
from drumline.training.checkpoints.format import Position
from drumline.training.driver.repeat_check import RepeatCheck
from drumline.training.driver.yielding import Yielding
from drumline.training.repeats import LastStep, StepRecord, StoredSummaries
from tests.training.programs import crash_once_saved


def train(name, in_step, tracks=dict):
    """It is saved at step 20, and lost in step 37."""

    def fit(gang):
        weights, more = np.zeros(1), tracks()
        gang.track(weights=weights, **more)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(1):
                crash_once_saved(gang, name, 20, at=37)
                weights += gang.all_reduce(np.ones(1))
                in_step(gang, weights, **more)
        return weights.item()

    return dl.train(fit, dl.range(80), workers=2, name=name, checkpoint_every=20)


def test_hidden_state_that_matters_only_in_a_late_step_stops_the_run(connected):
    def in_step(gang, weights):
        if gang.step % 10 == 9:
            sys.hidden = getattr(sys, "hidden", 0) + 1
            weights += sys.hidden

    with pytest.raises(dl.GangFailedError, match="ran again after a restart, and tracked 'weights'"):
        train("late", in_step)
    assert dl.load_checkpoint("late").step == 20


def test_a_timing_that_is_taken_in_a_late_step_is_passed_over(connected):
    def in_step(gang, _, times):
        if gang.step == 29:
            times[0] = time.time()

    assert train("timing", in_step, lambda: {"times": np.zeros(1)}).values == [80, 80]


@pytest.fixture
def lasting_requests(monkeypatch):
    monkeypatch.setattr("drumline.training.driver.yielding.monotonic", lambda: 1000.0)


def test_a_gang_gives_way_only_once_a_step_after_its_checkpoint_is_recorded(lasting_requests):
    async def give_way():
        ended, records = [], []
        yielding = Yielding(ended.append, lambda: bool(records), lambda: 4)
        yielding.on_wanted(YieldWanted("r1", 0, "j2"))
        yielding.on_saved(4)
        assert not ended
        records.append("step 5")
        yielding.end_if_ready()
        assert ended

    asyncio.run(give_way())


def test_a_gang_does_not_give_way_at_a_checkpoint_from_before_it_was_asked(lasting_requests):
    ended, steps = [], [157]
    yielding = Yielding(ended.append, lambda: True, lambda: steps[-1])
    yielding.on_wanted(YieldWanted("r1", 0, "j2"))
    yielding.on_saved(1)
    assert not ended
    steps.append(170)
    yielding.on_wanted(YieldWanted("r1", 0, "j2"))
    yielding.on_saved(158)
    assert ended


def test_a_comment_in_a_module_does_not_turn_the_check_off():
    def has_code(then, now):
        library = Mock(served={"helpers": ""}, digest=lambda _: None)
        check = RepeatCheck(Mock(modules=library), Mock())
        check._code, check.last = "code", LastStep(StepRecord(Position(step=9), "", {}, "", []))
        library.find.return_value.source = then
        stored = StoredSummaries.decode(check.to_store_with(Mock(step=5)))
        library.find.return_value.source = now
        return check._has_code_of(stored)

    assert has_code(b"RATE = 1", b"RATE = 1  # A comment.") and not has_code(b"RATE = 1", b"RATE = 2")


def test_no_rank_calls_the_users_state_dict_more_often_than_another(connected):
    class Counted:
        calls = 0

        def state_dict(self):
            self.calls += 1
            return {}

        def load_state_dict(self, state):
            pass

    def fit(gang):
        gang.track(counted=(counted := Counted()))
        for epoch in gang.epochs(1):
            for _ in epoch.batches(1):
                pass
        return counted.calls

    assert len(set(dl.train(fit, dl.range(80), workers=2, checkpoint_every=1000).values)) == 1


@pytest.mark.parametrize(("source", "first"), [("file", 12), ("file", 17), ("elsewhere", 17), ("hidden", 17)])
def test_a_resume_goes_on_after_a_setting_of_set_up_is_mended(connected, tmp_path, source, first):
    def read():
        return float((tmp_path / "rate").read_text() if source == "file" else os.readlink(tmp_path / "link"))

    def fit(gang):
        rate = None if source == "hidden" else read()
        gang.track(weights=(weights := np.zeros(1)))
        for epoch in gang.epochs(2):
            for _ in epoch.batches(5):
                if read() > 1:
                    crash_once_saved(gang, name, 12, at=22)
                weights += gang.all_reduce(np.array([(rate or read()) * (gang.step >= first)]))
        return weights.item()

    def attempt(rate, **options):
        (tmp_path / "rate").write_text(rate)
        (tmp_path / "link").unlink(missing_ok=True)
        (tmp_path / "link").symlink_to(rate)
        return dl.train(fit, dl.range(120), workers=2, name=name, checkpoint_every=12, **options).values[0]

    name = f"mended {source} {first}"
    with pytest.raises(dl.GangFailedError, match="restarts"):
        attempt("9", max_restarts=0)
    if source == "hidden":
        with pytest.raises(dl.GangFailedError, match="came out differently"):
            attempt("1", resume=True)
    else:
        assert attempt("1", resume=True, changed=["rate"]) == 2 * (24 - first)
