"""Wrong results and leaks of saved state that are listed as known issues."""

import contextlib

import pytest

import drumline as dl
from tests.training.programs import crash_once_saved
from tests.training.test_open_bugs import known, train

pytestmark = pytest.mark.usefixtures("connected")
OR_STOPPED = contextlib.suppress(dl.ResumeError, dl.GangFailedError)


@known("a test of a path is not seen, and a cache of lost steps looks the same")
def test_a_marker_of_a_lost_step_does_not_skip_its_work(tmp_path):
    def fit(gang):
        done = 0
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "marker", 4, at=6)
                if gang.step == 5 and not (tmp_path / "done").exists():
                    done += 1
                    (tmp_path / "done").touch()
        return done

    with OR_STOPPED:
        assert train(fit, "marker", 1) == [1]


@known("a count that is equal on all ranks looks like a shared one")
def test_other_workers_keep_a_sum_of_equal_counts():
    def fit(gang, epochs):
        rows = 0
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(10):
                rows += len(batch["id"])
        return sum(gang.all_gather(rows))

    train(lambda gang: fit(gang, 1), "counts")
    with OR_STOPPED:
        assert train(lambda gang: fit(gang, 2), "counts", 1, resume=True, changed=["workers"]) == [240]


@known("it looks like the name of a log of this generation")
def test_a_text_whose_number_rose_with_a_copy_of_the_generation_comes_back(tmp_path):
    def fit(gang):
        generation = gang.generation
        print(generation)
        (tmp_path / (version := f"v{len(list(tmp_path.iterdir()))}")).touch()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "version", 4)
        return version

    with OR_STOPPED:
        assert train(fit, "version", 1) == ["v0"]


@known("only PyTorch's schedulers are known to count steps")
def test_a_schedule_by_hand_ends_with_a_resized_run():
    def fit(gang, epochs):
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                rate = 1 - (gang.step + 1) / 12
        return rate

    train(lambda gang: fit(gang, 1), "by hand")
    with OR_STOPPED:
        assert train(lambda gang: fit(gang, 2), "by hand", 1, resume=True, changed=["workers"]) == [0]


@known("an epoch with no batch would report the saved one", raises=dl.ResumeError)
def test_other_workers_are_not_refused_for_the_last_loss():
    def fit(gang, epochs):
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(10):
                loss = float(batch["id"].sum()) + gang.rank / 2
            gang.report(loss=loss)
        return gang.step

    train(lambda gang: fit(gang, 1), "loss")
    assert train(lambda gang: fit(gang, 2), "loss", 1, resume=True, changed=["workers"]) == [18]
