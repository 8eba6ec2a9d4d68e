"""A resume with a higher limit of steps trains on every row once, however the loop reads and stops."""

import itertools
import time
import types

import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def train(fit, *limits, name=None, workers=2, **options):
    return dl.train(lambda gang: fit(gang, *limits), dl.range(120), workers=workers, name=name, **options)


def ids_of(gang, batch):
    return [each for ids in gang.all_gather(batch["id"].tolist()) for each in ids]


def reading(wrap, tests_first):
    def first(gang, epochs, limit):
        seen, numbers = [], set()
        for number, epoch in enumerate(gang.epochs(epochs)):
            numbers.add((number, epoch.index))
            held = wrap(epoch.batches(10))
            for _, batch in held:
                if gang.step >= limit:
                    break
                seen += ids_of(gang, batch)
            if gang.broadcast(gang.step >= limit):
                break
        return seen, numbers

    def last(gang, epochs, limit):
        seen, steps = [], 0
        for epoch in gang.epochs(epochs):
            held = wrap(epoch.batches(10))
            for _, batch in held:
                seen += ids_of(gang, batch)
                steps += 1
                if steps >= limit:
                    break
            if steps >= limit:
                break
        return seen

    return first if tests_first else last


def takes_next_and_tests(gang, epochs, limit):
    seen, is_done = [], False
    for epoch in gang.epochs(epochs):
        batches = epoch.batches(10)
        while True:
            batch = next(batches, None)
            if batch is None:
                break
            if gang.broadcast(gang.step >= limit):
                is_done = True
                break
            seen += ids_of(gang, batch)
        if is_done:
            break
    return seen


def checks_and_takes_next(gang, epochs, limit):
    seen, steps = [], 0
    for epoch in gang.epochs(epochs):
        batches = iter(epoch.batches(10))
        while steps < limit and (batch := next(batches, None)):
            seen += batch["id"].tolist()
            steps += 1
        if steps >= limit:
            break
    return seen


def zips_the_steps_that_remain(gang, epochs, limit):
    seen, steps = [], 0
    for epoch in gang.epochs(epochs):
        for step, batch in zip(range(steps, limit), epoch.batches(10), strict=False):
            seen.append((step, ids_of(gang, batch)))
            steps += 1
        if steps >= limit:
            break
    return seen


def maps(gang, epochs, limit):
    seen = []
    for epoch in gang.epochs(epochs):
        for batch in map(dict, epoch.batches(10)):
            seen += ids_of(gang, batch)
            if gang.step + 1 >= limit:
                return seen
    return seen


def returns_from_a_held_enumerate(gang, epochs, limit):
    seen = []
    for epoch in gang.epochs(epochs):
        pairs = enumerate(epoch.batches(10))
        for _, batch in pairs:
            if gang.step >= limit:
                return seen
            seen += ids_of(gang, batch)
    return seen


def notes_why(gang, epochs, limit):
    seen, why, is_running, state, job = [], None, True, {"is_done": False}, types.SimpleNamespace(stop=0)
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(10):
            seen += ids_of(gang, batch)
            if gang.step + 1 >= limit:
                why, is_running = "limit", False
                state["is_done"] = True
                job.stop = 1
                if not gang.rank:
                    print("the limit is reached")
                break
        if why or not is_running or state["is_done"] or job.stop:
            break
    return seen


def never_reads_its_batch(gang, epochs, limit):
    total, why, is_done = 0, None, False
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(10):
            total += sum(gang.all_gather(1))
            if gang.step + 1 >= limit:
                why, is_done = "limit", True
                break
        if why or is_done:
            break
    return total


def changes_phase_below_a_while(gang, epochs, limit):
    seen, phase = [], "frozen"
    for epoch in gang.epochs(epochs):
        batches = epoch.batches(10)
        while batch := next(batches, None):
            if gang.step >= limit:
                return seen
            seen.append((phase, ids_of(gang, batch)))
        phase = "whole"
    return seen


def notes_its_step(gang, epochs, limit):
    def advance(state):
        state["step"] += 1
        state["is_done"] = state["step"] > 6  # Its warm-up.

    state, summary, seen = {"step": 0, "is_done": False}, {"step": 0}, []
    for epoch in gang.epochs(epochs):
        is_done = False
        for batch in epoch.batches(10):
            seen.append((*state.values(), ids_of(gang, batch)))
            advance(state)
            if state["step"] >= limit:
                summary["step"] = state["step"]
                is_done = True
                break
        if is_done:
            break
    return seen


def counts_first(gang, epochs, limit):
    steps, seen = 0, []
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(10):
            steps += 1
            if steps > limit:
                return seen
            seen.append((steps, ids_of(gang, batch)))
    return seen


def limits_its_rows(gang, epochs, limit):
    options, seen = types.SimpleNamespace(most_rows=20 * limit), []
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(10):
            seen += ids_of(gang, batch)
            if len(seen) >= options.most_rows:
                return seen
    return seen


def stops_between_epochs(gang, epochs, limit):
    seen = []
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(10):
            seen += ids_of(gang, batch)
        if gang.step >= limit:
            break
    return seen


def zipped(batches):
    return zip(itertools.repeat(0), batches)


FORMS = {
    f"{wrap.__name__} {tests_first}": reading(wrap, tests_first)
    for wrap in (enumerate, zipped)
    for tests_first in (False, True)
} | {
    each.__name__: each
    for each in (
        *(
            takes_next_and_tests,
            checks_and_takes_next,
            zips_the_steps_that_remain,
            maps,
            never_reads_its_batch,
        ),
        *(changes_phase_below_a_while, notes_its_step),
        *(returns_from_a_held_enumerate, notes_why, counts_first, limits_its_rows, stops_between_epochs),
    )
}


@pytest.mark.parametrize("form", FORMS)
def test_a_higher_limit_alone_gives_the_rows_of_one_longer_run(form):
    fit = FORMS[form]
    train(fit, 9, 8, name=form)
    longer = train(fit, 9, 21).values
    assert all(longer) and train(fit, 9, 21, name=form, resume=True).values == longer


def test_a_resume_after_a_return_from_a_held_enumerate_trains_on_every_row():
    train(returns_from_a_held_enumerate, 1, 3, name="held")
    resumed = train(returns_from_a_held_enumerate, 2, 99, name="held", resume=True)
    assert sorted(resumed.values[0]) == sorted([*range(120)] * 2)


def test_a_count_above_the_test_of_a_limit_is_not_advanced_twice():
    def fit(gang, epochs, limit):
        steps = 0
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(10):
                steps += 1
                if steps > limit:
                    return None
                gang.all_gather(len(batch["id"]))
        return steps

    train(fit, 1, 3, name="counted", checkpoint_every=4)
    assert train(fit, 2, 99, name="counted", checkpoint_every=4, resume=True).values == [12, 12]


def test_a_higher_limit_that_is_a_literal_is_reached():
    def fit(gang, limit):
        source = f"""def loop(gang):
            for epoch in gang.epochs(9):
                for _ in epoch.batches(10):
                    if gang.step >= {limit}:
                        return gang.step"""
        exec(source, space := {})
        return space["loop"](gang)

    train(fit, 8, name="literal")
    assert train(fit, 21, name="literal", resume=True).values == [21, 21]


def test_the_same_limit_returns_the_saved_result_after_another_edit():
    def fit(gang, day):
        steps, began_at = 0, gang.step
        for epoch in gang.epochs(9):
            for _ in epoch.batches(10):
                steps += 1
                if gang.step - began_at == 7:
                    return steps, day

    train(fit, 20270106, name="same")
    assert train(fit, 20270107, name="same", resume=True).values[0] == (8, 20270106)


def test_a_higher_limit_may_equal_the_saved_step():
    def fit(gang, limit):
        updates = 0
        for epoch in gang.epochs(9):
            for i, _ in enumerate(epoch.batches(10)):
                updates += i % 2
                if updates >= limit:
                    return updates

    train(fit, 4, name="doubled")
    assert train(fit, 8, name="doubled", resume=True).values == [8, 8]


def test_a_limit_that_was_not_reached_does_not_undo_an_early_stop():
    def fit(gang, deadline, max_steps):
        for epoch in gang.epochs(9):
            for _ in epoch.batches(10):
                loss = 1 / (1 + gang.step)
            if loss == 1 / 12 or gang.step >= max_steps or time.time() > deadline:
                break

    train(fit, 2**40, 100, name="converged")
    assert train(fit, 2**41, 200, name="converged", resume=True).steps == 12


def test_more_epochs_clear_the_flag_of_a_time_budget_but_not_that_of_a_converged_run():
    def converges(gang, epochs):
        has_converged = False
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                loss = abs(gang.step - 7.25)
                if loss < 0.5:
                    has_converged = True
                    break
            if has_converged:
                break
        return has_converged, epoch.index

    def runs_out_of_time(gang, epochs, deadline):
        is_late = False
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                gang.barrier()
                if time.time() > deadline:
                    is_late = True
                    break
            if is_late:
                break
        return is_late, epoch.index

    train(converges, 4, name="flagged")
    assert train(converges, 4, name="flagged", resume=True).values[0] == (True, 1)
    with pytest.raises(dl.ResumeError, match=r"after epoch 1, with converges\.has_converged still"):
        train(converges, 9, name="flagged", resume=True)
    train(runs_out_of_time, 4, 0.0, name="late")
    assert train(runs_out_of_time, 9, 1e12, name="late", resume=True).values[0] == (False, 8)


def test_a_countdown_that_stopped_the_run_is_no_limit():
    def fit(gang):
        patience = 2
        for epoch in gang.epochs(9):
            for _ in epoch.batches(10):
                pass
            patience -= 1
            if patience == 0:
                break

    train(fit, name="countdown")
    assert train(fit, name="countdown", resume=True).steps == 12


def test_an_epoch_that_was_left_after_its_last_batch_is_over():
    def fit(gang, limit):
        means, is_done = [], False
        for epoch in gang.epochs(9):
            pairs, sums = enumerate(epoch.batches(10)), []
            for _, batch in pairs:
                sums.append(sum(ids_of(gang, batch)))
                if gang.step + 1 >= limit:
                    is_done = True
                    break
            means.append(sum(sums) / len(sums))
            if is_done:
                break
        return means

    train(fit, 6, name="last")
    assert train(fit, 18, name="last", resume=True).values[0] == [1190] * 3


def test_the_rest_of_an_epoch_survives_a_resize_and_a_restart():
    def fit(gang, limit):
        seen, state = [], {"is_done": False}
        for epoch in gang.epochs(2):
            pairs = enumerate(epoch.batches(5))
            for _, batch in pairs:
                crash_once_saved(gang, "rest", 6)
                seen += ids_of(gang, batch)
                if gang.step + 1 >= limit:
                    state["is_done"] = True
                    break
            if state["is_done"]:
                break
        return sorted(seen)

    train(fit, 3, name="rest")
    resumed = train(fit, 99, name="rest", resume=True, workers=3, changed=["workers"], checkpoint_every=2)
    assert resumed.generations == 2 and resumed.values[0] == sorted([*range(120)] * 2)


def test_a_flag_that_another_function_set_is_named_and_the_checkpoint_is_kept():
    class Stopper:
        is_done = False

        def note(self, step, limit):
            self.is_done |= step >= limit

    def fit(gang, limit):
        stopper = Stopper()
        for epoch in gang.epochs(9):
            for _ in epoch.batches(10):
                stopper.note(gang.step, limit)
                if stopper.is_done:
                    return

    train(fit, 8, name="stopper")
    with pytest.raises(dl.ResumeError, match=r"stopper\.is_done"):
        train(fit, 21, name="stopper", resume=True)
    assert dl.load_checkpoint("stopper").step == 8
