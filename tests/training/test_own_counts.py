"""What each rank adds up for itself is never lost or counted twice in a resize."""

import collections
import time

import numpy as np
import pytest

import drumline as dl

pytestmark = pytest.mark.usefixtures("connected")


def resized(fit, name, before, after):
    dl.train(lambda gang: fit(gang, 1), dl.range(120), workers=before, name=name)
    return dl.train(lambda gang: fit(gang, 2), dl.range(120), workers=after, name=name, resume=True).values


def test_a_total_of_floats_that_is_summed_over_the_ranks_is_refused():
    def fit(gang, epochs):
        total = 0.0
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(12 // gang.size):
                total += float(batch["id"].sum())
                gang.report(mean=gang.all_reduce(np.ones(1))[0] / gang.size)
        return gang.all_reduce(np.array([total]))

    with pytest.raises(dl.ResumeError, match=r"their own fit\.total"):
        resized(fit, "floats", 3, 2)


def test_floats_that_are_averaged_or_only_shown_stay_estimates():
    def fit(gang, epochs):
        loss, seconds, scaled = 0.0, 0.0, 0.0
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(12 // gang.size):
                loss += float(batch["id"].mean())
                seconds += gang.rank + 0.5
                scaled += float(batch["id"].mean())
        means = gang.all_reduce(np.array([loss]), "mean"), gang.all_reduce(np.array([scaled / gang.size]))
        return len((means, gang.all_gather(seconds), print(gang.all_reduce(np.ones(1)), seconds)))

    assert resized(fit, "estimates", 3, 2) == [3, 3]


@pytest.mark.parametrize("adds", [True, False])
def test_a_single_ranks_count_that_changes_between_epochs_is_not_copied(adds):
    def fit(gang, epochs):
        total, finished = 0, 0
        for epoch in gang.epochs(epochs):
            own = 0
            for batch in epoch.batches(12 // gang.size):
                own += int(batch["id"].sum())
            total, finished = total * adds + own, finished + 1
        return sum(gang.all_gather(total)), finished

    if adds:
        with pytest.raises(dl.ResumeError, match=r"each rank adds to its own fit\.total"):
            resized(fit, "added", 1, 2)
    else:
        assert resized(fit, "replaced", 1, 2)[0] == (7140, 2)


@pytest.mark.parametrize("zeroes_at", [0, 1])
def test_a_single_ranks_buffer_lets_the_gang_grow_if_it_is_zeroed_before_it_is_read(zeroes_at):
    def fit(gang, epochs):
        buffer, total = np.zeros(2), np.zeros(2)
        for epoch in gang.epochs(epochs):
            for i, batch in enumerate(epoch.batches(12 // gang.size)):
                if i % 2 == zeroes_at:
                    buffer[:] = 0
                buffer += batch["id"].sum()
                if i % 2 != zeroes_at:
                    total += gang.all_reduce(buffer)
        return total[0]

    if zeroes_at:
        with pytest.raises(dl.ResumeError, match=r"each rank has its own fit\.buffer"):
            resized(fit, "half full", 1, 2)
    else:
        assert resized(fit, "zeroed", 1, 2) == [2 * 7140] * 2


@pytest.mark.parametrize("before", [1, 3])
def test_a_reading_of_the_clock_is_no_count_and_a_mean_is_no_total(before):
    def fit(gang, epochs):
        last, loss = time.perf_counter_ns() if before == 1 else 0, 0.0
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(12 // gang.size):
                loss += float(batch["id"].mean())
            gang.report(loss=gang.all_reduce(np.array([loss]))[0] / gang.size, last=last)
            summed = gang.all_reduce(np.array([loss]))
            gang.report(again=summed[0] / gang.size)
            last = last and time.perf_counter_ns()
        return gang.step

    assert resized(fit, f"clock {before}", before, 2) == [20, 20]


def test_a_code_that_equals_the_runs_length_is_no_schedule():
    def fit(gang, epochs):
        codes, ids, found = {str(code): code for code in range(200)}, [[0, 120]], 0
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(1):
                found = len(codes) + len(ids)
        return found

    assert resized(fit, "codes", 2, 3) == [201] * 3


def test_an_epochs_loss_in_a_dict_that_is_cleared_stays_an_estimate():
    def fit(gang, stops):
        sums, means = collections.defaultdict(float), []
        for epoch in gang.epochs(1):
            sums.clear()
            for batch in epoch.batches(12 // gang.size):
                sums["loss"] += float(batch["id"].mean())
                sums["steps"] += 1.0
                if stops and gang.step == 9:
                    raise SystemError("interrupted")
            loss, steps = gang.all_reduce(np.array([sums["loss"], sums["steps"]]))
            means.append(loss / steps)
        return len(means)

    options = {"name": "cleared", "checkpoint_every": 4}
    with pytest.raises(dl.TaskError, match="interrupted"):
        dl.train(lambda gang: fit(gang, True), dl.range(120), workers=3, **options)
    resumed = dl.train(lambda gang: fit(gang, False), dl.range(120), workers=2, resume=True, **options)
    assert resumed.values == [1, 1]
