"""Wrong results and leaks of saved state that are listed as known issues."""

import contextlib

import numpy as np
import polars as pl
import pytest

import drumline as dl
from tests.support.seccomp import skip_without_file_guard
from tests.training.programs import crash_once_saved
from tests.training.test_open_bugs import known, train

pytestmark = pytest.mark.usefixtures("connected")
OR_STOPPED = contextlib.suppress(dl.ResumeError, dl.GangFailedError)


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


@known("it is no multiple of the training rows, so it looks like a shared number")
def test_other_workers_keep_a_count_of_validation_rows():
    def fit(gang, epochs):
        rows = 0
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                pass
            rows += sum(len(batch["id"]) for batch in gang.validation(10))
        return sum(gang.all_gather(rows))

    options = {"validation": dl.range(14), "changed": ["workers"]}
    train(lambda gang: fit(gang, 1), "held out", **options)
    with OR_STOPPED:
        assert train(lambda gang: fit(gang, 2), "held out", 1, resume=True, **options) == [28]


@known("its pickle differs at every start, as a client's does")
def test_a_frame_that_set_up_drew_outlasts_a_restart():
    def fit(gang):
        frame, seen = pl.DataFrame({"x": np.random.default_rng().random(2**14)}), set()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "frame", 4)
                seen.add(frame["x"][0])
        return len(seen)

    with OR_STOPPED:
        assert train(fit, "frame", 1) == [1]


@known("only flat containers are compared")
def test_a_long_list_of_pairs_that_set_up_drew_outlasts_a_restart():
    def fit(gang):
        pairs, seen = list(map(tuple, np.random.default_rng().random((100_000, 2)).tolist())), set()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "pairs", 4)
                seen.add(pairs[19_999])
        return len(seen)

    with OR_STOPPED:
        assert train(fit, "pairs", 1) == [1]


def reading_natively(path, name, has_seccomp):
    def fit(gang):
        if not has_seccomp:
            gang._tracker.files._logs.native_reads.trail._watcher = None
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, name, 4, at=6)
                if gang.step == 5:
                    (pl.read_parquet(path) + int(not has_seccomp)).write_parquet(path)
        return pl.read_parquet(path).item()

    pl.DataFrame({"count": [0]}).write_parquet(path)
    return train(fit, name, 1)


@known("nothing reports native code's opens")
def test_a_native_file_of_lost_steps_is_noticed_without_seccomp(tmp_path):
    with OR_STOPPED:
        assert reading_natively(str(tmp_path / "count"), "unwatched", has_seccomp=False) == [1]


@known("what it held at the checkpoint is not known", raises=dl.GangFailedError)
def test_a_native_cache_that_lost_steps_wrote_alike_may_be_read(tmp_path):
    skip_without_file_guard()
    assert reading_natively(str(tmp_path / "cache"), "cache", has_seccomp=True) == [0]


@known("that checkpoint does not say what set-up had given them")
def test_a_warm_start_from_0_6_0_keeps_an_integer_constant():
    def fit(gang, window):
        gang.track(settings=(settings := {"window": window}))
        gang._tracker._given["settings"] = {}  # That release noted only floats.
        for _ in gang.epochs(1):
            pass
        return settings["window"]

    train(lambda gang: fit(gang, 7), "old", 1)
    with OR_STOPPED:
        assert train(lambda gang: fit(gang, 30), None, 1, init_from="old") == [30]


@known("a call may have kept the generation anywhere")
def test_a_text_that_rose_with_a_generation_that_was_passed_on_comes_back(tmp_path):
    def fit(gang):
        generation = gang.generation
        [].append(generation)
        (tmp_path / (version := f"v{len(list(tmp_path.iterdir()))}")).touch()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "version", 4)
        return version

    assert train(fit, "version", 1) == ["v0"]
