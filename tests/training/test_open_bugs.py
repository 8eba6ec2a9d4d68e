"""Wrong results and failures of the training loop that the README lists as known issues."""

import sys
import time

import numpy as np
import polars as pl
import pytest

import drumline as dl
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


@known("a log keeps lost lines if it was begun after the checkpoint, or if they differ when repeated")
@pytest.mark.parametrize("first", [0, 5])
def test_a_log_that_is_read_back_has_no_lines_of_lost_steps(tmp_path, first):
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, f"log {first}", 4, at=7)
                if gang.step >= first:
                    with open(tmp_path / "log", "a") as log:
                        log.write("." if first else str(gang.generation))
        return len((tmp_path / "log").read_text())

    assert train(fit, f"log {first}", workers=1) == [12 - first]


@known("a count of steps is taken for a schedule only if it is the run's length")
def test_a_warm_up_of_steps_covers_the_same_rows_after_a_resize():
    def fit(gang, epochs):
        warm_up, rows = 9, 0
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(10):
                rows += sum(gang.all_gather(len(batch["id"]))) * (gang.step < warm_up)
        return rows

    train(lambda gang: fit(gang, 1), "warm-up")
    or_refused(lambda: train(lambda gang: fit(gang, 2), "warm-up", 3, resume=True), 180)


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


@known("codes that each rank made from its own share are valid numbers")
def test_boosting_notices_codes_that_differ_by_rank():
    xgb, ours = pytest.importorskip("xgboost"), pytest.importorskip("drumline.xgboost")

    def fit(gang):
        labels = gang.share()["id"] % 2
        codes = (labels ^ gang.rank)[:, None]
        booster = ours.train(gang, {}, xgb.DMatrix(codes, labels), 20)
        return np.abs(booster.inplace_predict(codes) - labels).mean()

    assert train(fit)[0] < 0.1


@known("a float that each rank adds up for one epoch is taken for an estimate")
def test_an_epochs_sum_of_floats_survives_shrinking():
    def fit(gang, stops):
        for epoch in gang.epochs(1):
            total = 0.0
            for batch in epoch.batches(12 // gang.size):
                total += float(batch["id"].sum())
                if stops and gang.step == 9:  # The snapshot of step 8 has waited for that of step 4.
                    raise SystemError("interrupted")
        return sum(gang.all_gather(total))

    with pytest.raises(dl.TaskError):
        train(lambda gang: fit(gang, True), "floats", 3)
    or_refused(lambda: train(lambda gang: fit(gang, False), "floats", resume=True), 7140)


@known("only an integer that has moved just as the step has is taken back")
def test_any_number_from_set_ups_step_is_the_same_after_a_restart():
    def fit(gang):
        rate, total = 0.5**gang.step, 0
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "constant", 4)
                total += rate
        return total

    or_refused(lambda: train(fit, "constant"), 12)


def resumed_with_a_higher_limit(fit, form=""):
    train(lambda gang: fit(gang, 2, 3), name := fit.__name__ + form)
    resumed = lambda: train(lambda gang: fit(gang, 3, 99), name, resume=True)  # noqa: E731
    or_refused(resumed, train(lambda gang: fit(gang, 3, 99))[0])


@known("after a `break` that is not seen, the rest of the epoch is an epoch of its own")
def test_a_held_enumerate_counts_on_in_a_resume():
    def held(gang, epochs, limit):
        counts = []
        for epoch in gang.epochs(epochs):
            pairs = enumerate(epoch.batches(10))
            for i, _ in pairs:
                counts.append(i)
                if len(counts) >= limit:
                    break
            if len(counts) >= limit:
                break
        return counts

    resumed_with_a_higher_limit(held)


@known("a cap on each epoch's batches that ends the run's first epoch looks like its limit")
def test_a_capped_first_epoch_is_over_in_a_resume():
    def capped(gang, epochs, limit):
        seen = []
        for epoch in gang.epochs(epochs):
            for i, batch in enumerate(epoch.batches(10)):
                seen.append(batch["id"].tolist())
                if i >= 2:
                    break
            if len(seen) >= limit:
                break
        return seen

    resumed_with_a_higher_limit(capped)


@known("of what a step did before it tested its limit, only numbers in variables are taken back")
def test_a_count_in_a_dict_above_the_test_of_a_limit_is_not_advanced_twice():
    def counted(gang, epochs, limit):
        state = {"steps": 0}
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(10):
                state["steps"] += 1
                if state["steps"] > limit:
                    return None
                gang.all_gather(len(batch["id"]))
        return state

    resumed_with_a_higher_limit(counted)


@known("an epoch that was left is over when it ends, unless the same test then empties the next one")
@pytest.mark.parametrize("form", ["test last", "test at the top", "last epoch", "next"])
def test_a_limit_that_leaves_only_the_batch_loop_loses_no_rows_in_a_resume(form):
    def inner(gang, epochs, limit):
        seen, limit = [], limit + 6 * (form == "last epoch")
        for epoch in gang.epochs(epochs):
            if form == "test at the top" and gang.step >= limit:
                break
            for batch in epoch.batches(10):
                if form != "test last" and gang.step >= limit:
                    break
                seen += batch["id"].tolist()
                if form == "test last" and gang.step + 1 >= limit:
                    break
        return seen

    def by_next(gang, epochs, limit):
        seen = []
        for epoch in gang.epochs(epochs):
            batches = epoch.batches(10)
            while gang.step < limit and (batch := next(batches, None)):
                seen += batch["id"].tolist()
        return seen

    resumed_with_a_higher_limit(by_next if form == "next" else inner, form)


@known("only an array with exactly one place for each earlier code is taken for a table")
def test_a_warm_start_notices_other_codes_for_a_table_with_spare_rows():
    def night(cities, **options):
        rows = dl.from_polars(pl.DataFrame({"city": list(cities)}))
        coded = dl.Vocabulary.fit(rows, "city").transform(rows)
        dl.train(lambda gang: gang.track(table=np.zeros(100)), coded, workers=1, **options)
        return ["accepted"]

    night("OOR", name="cities")
    or_refused(lambda: night("RRO", init_from="cities"), "refused")


@known("a run that stopped by its loss in mid-epoch is taken up like one that met a limit")
def test_a_converged_run_takes_no_further_step_when_it_is_given_more_epochs():
    def converges(gang, epochs, _):
        steps = 0
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                steps += 1
                if abs(steps - 7.25) < 0.5:
                    return steps
        return steps

    resumed_with_a_higher_limit(converges)


@known("a float of one epoch, or one that is not a plain variable, is taken for an estimate")
def test_a_sum_of_floats_in_a_dict_survives_shrinking():
    def fit(gang, epochs):
        totals = {"ids": 0.0}
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(12 // gang.size):
                totals["ids"] += float(batch["id"].sum())
        return sum(gang.all_gather(totals["ids"]))

    train(lambda gang: fit(gang, 1), "held floats", 3)
    or_refused(lambda: train(lambda gang: fit(gang, 2), "held floats", resume=True), 2 * 7140)


@known("a copy of gang.step itself says where this generation began")
def test_a_warm_up_that_counts_from_set_ups_step_is_the_same_after_a_restart():
    def fit(gang):
        first, early = gang.step, 0
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "copy", 4)
                early += gang.step - first < 8
        return early

    or_refused(lambda: train(fit, "copy"), 8)


@known("whatever else set-up makes anew may have been made of that integer")
@pytest.mark.parametrize("other", ["copy", "clock"])
def test_an_integer_from_set_ups_step_is_taken_back_beside_another_new_value(other):
    def fit(gang):
        began, decay_from, early = gang.step if other == "copy" else time.time(), gang.step + 8, 0
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, f"beside a {other}", 4)
                early += gang.step < decay_from
        return early, began

    assert train(fit, f"beside a {other}")[0][0] == 8
