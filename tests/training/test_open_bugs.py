"""Wrong results and failures of the training loop that the README lists as known issues."""

import os
import sys
import time

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.training.collectives.pieces import cut
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, reason=reason, raises=raises)


def train(fit, name=None, workers=2, **options):
    return dl.train(fit, dl.range(120), workers=workers, name=name, checkpoint_every=4, **options).values


def or_refused(call, expected):
    try:
        assert call()[0] == expected
    except dl.ResumeError:
        return


@known("set-up computes another constant from gang.step after a restart")
def test_a_constant_from_the_step_is_the_same_after_a_restart():
    def fit(gang):
        decay_from, early = gang.step + 8, 0
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "constant", 4)
                early += gang.step < decay_from
        return early

    or_refused(lambda: train(fit, "constant"), 8)


@known("hidden state that first matters after the last lost step, or after a move, leaves nothing to compare")
def test_hidden_state_that_matters_only_later_is_noticed():
    def fit(gang):
        gang.track(weights=(weights := np.zeros(1)))
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "hidden", 4, at=6)
                sys.hidden = getattr(sys, "hidden", 0) + 1
                weights += sys.hidden * (gang.step == 11)
        return weights.item()

    assert train(fit, "hidden")[0] == 12


@known("a log is not checked below the loop, nor if it was first written after the checkpoint")
@pytest.mark.parametrize("first", [0, 5])
def test_a_log_that_is_read_back_has_no_lines_of_lost_steps(tmp_path, first):
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, f"log {first}", 4, at=7)
                if gang.step >= first:
                    with open(tmp_path / "log", "a") as log:
                        log.write(".")
        return len((tmp_path / "log").read_text())

    assert train(fit, f"log {first}", workers=1) == [12 - first]


def adding_up(kind, in_steps=True):
    def fit(gang, epochs):
        total = kind(0)
        for epoch in gang.epochs(epochs):
            own = 0
            for batch in epoch.batches(12 // gang.size):
                own += int(batch["id"].sum())
                total += kind(batch["id"].sum()) * in_steps
            total += own * (not in_steps)
        return sum(gang.all_gather(total))

    return fit


@known("a float that differs by rank is taken for an estimate, and the ranks that leave take theirs along")
def test_a_sum_of_floats_over_the_ranks_survives_shrinking():
    train(lambda gang: adding_up(float)(gang, 1), "floats", 3)
    or_refused(lambda: train(lambda gang: adding_up(float)(gang, 2), "floats", resume=True), 2 * 7140)


@known("ranks that join a single one are compared only after their first step")
def test_a_single_ranks_count_that_changes_between_epochs_is_not_copied():
    fit = adding_up(int, in_steps=False)
    train(lambda gang: fit(gang, 1), "grown", 1)
    or_refused(lambda: train(lambda gang: fit(gang, 2), "grown", resume=True), 2 * 7140)


@known("only a tracked vocabulary is compared with the other run's")
def test_a_warm_start_notices_an_untracked_vocabulary_with_other_codes():
    def night(cities, **options):
        rows = dl.range(3).select(city=pl.col("id").replace_strict(dict(enumerate(cities))))
        coded = dl.Vocabulary.fit(rows, "city").transform(rows)
        dl.train(lambda gang: gang.track(table=np.zeros(3)), coded, workers=1, **options)
        return ["accepted"]

    night(["Oslo", "Oslo", "Rome"], name="cities")
    or_refused(lambda: night(["Rome", "Rome", "Oslo"], init_from="cities"), "refused")


@known("a tracked name does not follow the variable of a function that the loop calls")
def test_a_checkpoint_in_mid_epoch_has_the_weights_that_a_helper_holds():
    def train_epoch(gang, epoch, weights):
        for _ in epoch.batches(5):
            crash_once_saved(gang, "helper", 4)
            weights = weights + 1
        return weights

    def fit(gang):
        gang.track(weights=(weights := np.zeros(1)))
        for epoch in gang.epochs(1):
            weights = train_epoch(gang, epoch, weights)

    with pytest.raises(dl.GangFailedError):
        train(fit, "helper", max_restarts=0)
    assert dl.load_checkpoint("helper").state["weights"] == 4


@known("a variable of set-up that the loop deleted comes back")
def test_a_deleted_variable_stays_deleted():
    def fit(gang):
        warm_up = True
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "deleted", 4)
                if gang.step == 1:
                    del warm_up
        return "warm_up" in locals()

    assert not train(fit, "deleted")[0]


@known("map_reduce compares arrays only in its checks")
def test_map_reduce_notices_an_array_that_comes_to_differ_in_mid_epoch():
    def fit(gang):
        weights = np.ones(1)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(5):
                gang.map_reduce(lambda rows: weights * len(rows["id"]), batch)
                weights[0] += gang.rank * (gang.step > 5)

    with pytest.raises(dl.GangFailedError):
        train(fit)
        raise AssertionError("it was not noticed")


@known("a file that the loop opened is left out, and nothing opens it again", dl.TaskError)
def test_a_log_that_the_first_epoch_opened_is_open_after_a_restart():
    def fit(gang):
        log = None
        for epoch in gang.epochs(2):
            if not epoch.index:
                log = open(os.devnull, "a")  # noqa: SIM115
            for _ in epoch.batches(20):
                crash_once_saved(gang, "opened", 4)
                log.write(".")

    train(fit, "opened")


@known("with nothing tracked, the largest sum stands for the model", dl.GangFailedError)
def test_a_timing_in_the_only_sum_does_not_stop_a_restart():
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "timed", 4, at=7)
                gang.all_reduce(np.array([1, time.perf_counter()]))

    train(fit, "timed")


@known("the number of pieces is not computed again from their length")
def test_no_piece_of_a_batch_is_empty():
    count, length = cut(17, 1)
    assert (count - 1) * length < 17


@known("setting NumPy's bit generator forgets a normal draw that was kept for later")
def test_map_reduce_leaves_the_members_own_normal_draws_alone():
    def fit(gang):
        draws = []
        for calls in range(2):
            np.random.seed(0)
            np.random.randn()
            if calls:
                gang.map_reduce(lambda rows: np.ones(1), {"id": np.ones(1)})
            draws.append(np.random.randn())
        return draws

    first, second = train(fit)[0]
    assert first == second


@known("a batch is matched with its shelf by its arrays, and not by their names", dl.TaskError)
def test_map_reduce_takes_a_batch_whose_last_column_was_renamed():
    def fit(gang):
        for epoch in gang.epochs(1):
            for batch in epoch.batches(5):
                batch["label"] = batch.pop("id")
                gang.map_reduce(lambda rows: np.ones(1) * len(rows["label"]), batch)

    train(fit)


@known("there is no batch to take the columns from", dl.TaskError)
def test_the_share_of_an_empty_dataset_is_empty():
    dl.train(lambda gang: gang.share(), dl.range(10).filter(pl.col("id") < 0), workers=2)


@known("the end of a loop whose generator is held is not noticed, so the replica does not wait")
def test_the_driver_hears_of_a_break_from_a_held_enumerate():
    def fit(gang):
        pairs = enumerate(gang.epochs(2))
        for _ in pairs:
            break
        return gang._steps._stage

    assert train(fit)[0] == "left"


@known("a change to a file that the function reads is not taken for an edit", dl.GangFailedError)
def test_a_resume_goes_on_after_a_settings_file_is_mended(tmp_path):
    def fit(gang):
        rate = float((tmp_path / "rate").read_text())
        gang.track(weights=(weights := np.zeros(1)))
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                if rate > 1:
                    crash_once_saved(gang, "mended", 4, at=7)
                weights += gang.all_reduce(np.array([rate]))

    (tmp_path / "rate").write_text("9")
    with pytest.raises(dl.GangFailedError, match="restarts"):
        train(fit, "mended", max_restarts=0)
    (tmp_path / "rate").write_text("1")
    train(fit, "mended", resume=True)


@known("an edit to the function of a LambdaLR is not seen until the scheduler's next step")
def test_a_longer_lambda_schedule_does_not_begin_at_a_rate_of_zero():
    torch = pytest.importorskip("torch")

    def fit(gang, epochs):
        optimiser, rates = torch.optim.SGD([torch.zeros(1, requires_grad=True)], lr=1.0), []
        scheduler = torch.optim.lr_scheduler.LambdaLR(optimiser, lambda epoch: 1 - epoch / epochs)
        for _ in gang.epochs(epochs):
            rates.append(optimiser.param_groups[0]["lr"])
            optimiser.step()
            scheduler.step()
        return rates

    train(lambda gang: fit(gang, 1), "lambda")
    or_refused(lambda: train(lambda gang: fit(gang, 2), "lambda", resume=True), [1, 0.5])


@known("codes that each rank made from its own share are valid numbers")
def test_boosting_notices_codes_that_differ_by_rank():
    xgb, ours = pytest.importorskip("xgboost"), pytest.importorskip("drumline.xgboost")

    def fit(gang):
        labels = gang.share()["id"] % 2
        codes = (labels ^ gang.rank)[:, None]
        booster = ours.train(gang, {}, xgb.DMatrix(codes, labels), 20)
        return np.abs(booster.inplace_predict(codes) - labels).mean()

    assert train(fit)[0] < 0.1


@known("what the code above the batch loop now chooses is copied into the object that it chose before")
def test_choosing_another_array_in_mid_epoch_leaves_the_first_as_it_is():
    def fit(gang, is_edited):
        low, high = np.array([1]), np.array([2])
        for epoch in gang.epochs(1):
            chosen = high if is_edited else low
            for _ in epoch.batches(5):
                if not is_edited:
                    crash_once_saved(gang, "chosen", 4)
                used = chosen.item(), low.item(), high.item()
        return used

    with pytest.raises(dl.GangFailedError):
        train(lambda gang: fit(gang, False), "chosen", max_restarts=0)
    or_refused(lambda: train(lambda gang: fit(gang, True), "chosen", resume=True), (2, 1, 2))
