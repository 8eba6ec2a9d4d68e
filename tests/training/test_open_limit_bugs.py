"""Resumes of a loop that stopped early, which the README lists as known issues."""

import itertools
import types

import pytest

import drumline as dl

pytestmark = pytest.mark.usefixtures("connected")


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


def check_resume(fit, name, first=(2, 3), second=(3, 99)):
    """It must give the result of one longer run, or be refused."""

    def train(arguments, **options):
        return dl.train(lambda gang: fit(gang, *arguments), dl.range(120), workers=2, **options).values

    train(first, name=name)
    try:
        resumed = train(second, name=name, resume=True)
    except dl.ResumeError:
        return
    assert resumed == train(second)


@known("the rest of an epoch whose progress was hidden is an epoch of its own")
@pytest.mark.parametrize("way", ["next", "zip", "map"])
def test_an_epochs_own_count_goes_on_however_its_batches_are_read(way):
    def by_next(gang, epochs, limit):
        counts = []
        for epoch in gang.epochs(epochs):
            count, batches = 0, epoch.batches(10)
            while len(counts) < limit and next(batches, None):
                counts.append(count := count + 1)
            if len(counts) >= limit:
                break
        return counts

    def wrap(batches):
        return zip(itertools.repeat(0), batches) if way == "zip" else map(len, batches)

    def wrapped(gang, epochs, limit):
        counts = []
        for epoch in gang.epochs(epochs):
            count = 0
            for _ in wrap(epoch.batches(10)):
                counts.append(count := count + 1)
                if len(counts) >= limit:
                    return counts
        return counts

    check_resume(by_next if way == "next" else wrapped, way)


@known("of what a step did before it tested its limit, only numbers in variables are taken back")
def test_a_count_in_an_attribute_above_the_test_of_a_limit_is_not_advanced_twice():
    def fit(gang, epochs, limit):
        state = types.SimpleNamespace(steps=0)
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(10):
                state.steps += 1
                if state.steps > limit:
                    return None
                gang.all_gather(len(batch["id"]))
        return state.steps

    check_resume(fit, "attribute")


@known("only an integer that the finished run had noted is seen to be higher")
@pytest.mark.parametrize("kind", ["float", "in a helper", "saved by 0.4.0"])
def test_any_higher_limit_is_followed_with_the_same_epochs(kind):
    def fit(gang, epochs, limit):
        if kind == "saved by 0.4.0" and limit == 3:
            gang._steps._limits.on_stop = lambda *_: None
        rows, most = 0, {"float": 20.0 * limit}.get(kind, 20 * limit)
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                rows += 20
                if rows >= most:
                    return rows

    def in_a_helper(gang, epochs, limit):
        rows, is_over = 0, (20 * limit).__le__
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                if is_over(rows := rows + 20):
                    return rows

    check_resume(in_a_helper if kind == "in a helper" else fit, kind, second=(2, 9))


@known("a flag that stops the run at once may be that of a run that had converged")
@pytest.mark.parametrize("place", ["in a method", "at the top"])
def test_any_stop_flag_is_cleared_or_named(place):
    class Stopper:
        def __init__(self, budget):
            self.budget, self.is_done = budget, False

        def note(self, spent):
            self.is_done |= spent >= self.budget

    def in_a_method(gang, epochs, budget):
        stopper = Stopper(budget)
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                stopper.note(gang.step / 10)
                if stopper.is_done:
                    return gang.step

    def at_the_top(gang, epochs, budget):
        is_done = False
        for epoch in gang.epochs(epochs):
            if is_done:
                break
            for _ in epoch.batches(10):
                if gang.step / 10 >= budget:
                    is_done = True
                    break
        return gang.step

    check_resume(in_a_method if place == "in a method" else at_the_top, place, (2, 0.3), (3, 1.5))


@known("a run that stopped by its loss in mid-epoch trains until its test holds again")
def test_a_converged_run_with_a_flag_takes_no_further_step_when_it_is_given_more_epochs():
    def fit(gang, epochs, _):
        steps, has_converged = 0, False
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                steps += 1
                if 1 / steps < 0.15:
                    has_converged = True
                    break
            if has_converged:
                break
        return steps

    check_resume(fit, "converged")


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

    check_resume(held, "held")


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

    check_resume(capped, "capped")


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

    check_resume(counted, "counted")


@known("an epoch whose batches were left counts as finished once it ends")
@pytest.mark.parametrize("form", ["test first", "test last", "test at the top", "last epoch", "next", "map"])
def test_a_limit_that_leaves_only_the_batch_loop_loses_no_rows_in_a_resume(form):
    def inner(gang, epochs, limit):
        seen, limit = [], limit + 6 * (form == "last epoch")
        for epoch in gang.epochs(epochs):
            if form == "test at the top" and gang.step >= limit:
                break
            batches = epoch.batches(10)
            for batch in map(dict, batches) if form == "map" else batches:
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

    check_resume(by_next if form == "next" else inner, f"inner {form}")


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

    check_resume(converges, "converges")


@known("a flag that was set with no `break` from the batches looks like an early stop")
def test_a_flag_that_lets_its_epoch_finish_is_cleared_or_named():
    def fit(gang, epochs, limit):
        is_done = False
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                if gang.step >= limit:
                    is_done = True
            if is_done:
                break
        return gang.step

    check_resume(fit, "no inner break")
