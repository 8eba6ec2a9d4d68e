"""A run that Drumline's limit ended goes on as one longer run. One that its own code ended is over."""

import io
import itertools
import types

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def train(fit, *limits, name=None, workers=2, **options):
    return dl.train(lambda gang: fit(gang, *limits), dl.range(100), workers=workers, name=name, **options)


def update(gang, weights, batch, rate=1.0):
    weights[:] = 0.9 * weights + rate * gang.all_reduce(np.array([batch["id"].sum() + np.random.random()]))


def counts_and_decays(gang, epochs, limit):
    gang.track(weights=(weights := np.zeros(1)), state=(state := {"rate": 1.0}))
    job, history = types.SimpleNamespace(steps=0), []
    for number, epoch in enumerate(gang.epochs(epochs, max_steps=limit)):
        batches, first = epoch.batches(5), gang.step
        for i, batch in enumerate(batches, 1):
            job.steps += 1
            update(gang, weights, batch, state["rate"] * i / len(batches))
        state["rate"] /= 2
        history.append((number, first, i, weights.item()))
    weights *= 60
    return history, job.steps, weights.item()


def counts_steps_of_a_generator(gang, epochs, limit):
    def steps():
        for epoch in gang.epochs(epochs, max_steps=limit):
            yield from epoch.batches(5)

    gang.track(weights=(weights := np.zeros(1)))
    for step, batch in enumerate(steps()):
        update(gang, weights, batch, step)
    return weights.item()


def holds_bars(gang, epochs, limit):
    tqdm, total = pytest.importorskip("tqdm").tqdm, 0
    for epoch in tqdm(gang.epochs(epochs, max_steps=limit), total=epochs, file=io.StringIO()):
        bar = tqdm(enumerate(epoch.batches(5)), file=io.StringIO())
        for i, batch in bar:
            total += i * sum(gang.all_gather(int(batch["id"].sum())))
            bar.set_description(str(total))
    return total


def takes_next(gang, epochs, limit):
    counts = []
    for epoch in gang.epochs(epochs, max_steps=limit):
        count, batches = 0, epoch.batches(5)
        while batch := next(batches, None):
            counts.append((count := count + 1, batch["id"].tolist()))
    return counts


def returns_its_weights(gang, epochs, limit):
    def train_epoch(epoch, weights):
        for batch in epoch.batches(5):
            weights = 0.9 * weights + gang.all_reduce(batch["id"].sum(keepdims=True))
        return weights

    gang.track(weights=(weights := np.zeros(1)))
    log = []
    for epoch in gang.epochs(epochs, max_steps=limit):
        log.append((weights := train_epoch(epoch, weights)).item())
    return log


def caps_its_epochs(gang, epochs, limit):
    seen = []
    for epoch in gang.epochs(epochs, max_steps=limit):
        for batch in (batches := epoch.batches(5, limit=4)):
            seen.append((epoch.index, len(batches), batch["id"].tolist()))
    return seen


def stops_early_on_its_short_epoch(gang, epochs, limit):
    counts = []
    for epoch in gang.epochs(epochs, max_steps=limit):
        count = 0
        for _ in epoch.batches(5):
            count += 1
        counts.append(count)
        if count < 10:
            break
    return counts


@pytest.mark.parametrize(
    ("fit", "limit"),
    [
        *((each, 14) for each in (counts_and_decays, counts_steps_of_a_generator, holds_bars, takes_next)),
        *((each, 14) for each in (returns_its_weights, caps_its_epochs, stops_early_on_its_short_epoch)),
        *((each, 20) for each in (counts_and_decays, counts_steps_of_a_generator, caps_its_epochs)),
        (counts_and_decays, 0),
    ],
)
def test_a_higher_limit_gives_the_result_of_one_run(fit, limit):
    name = f"{fit.__name__} {limit}"
    assert train(fit, 9, limit, name=name).steps == limit
    assert train(fit, 9, 23, name=name, resume=True).steps == 23
    assert train(fit, 7, None, name=name, resume=True).values == train(fit, 7, None).values


def test_the_limit_of_an_epoch_passes_over_its_other_rows():
    seen = train(caps_its_epochs, 2, None).values[0]
    assert [each[:2] for each in seen] == [(0, 4)] * 4 + [(1, 4)] * 4


def test_the_same_limit_returns_the_saved_result():
    first = train(counts_and_decays, 9, 14, name="same")
    for epochs, limit in (9, 14), (12, 14), (9, 3):
        assert train(counts_and_decays, epochs, limit, name="same", resume=True).values == first.values


def test_an_epoch_late_in_a_run_of_short_ones_is_taken_up_too():
    train(counts_and_decays, 20, 154, name="short", checkpoint_every=10_000)
    resumed = train(counts_and_decays, 20, 167, name="short", resume=True)
    assert resumed.values == train(counts_and_decays, 20, 167).values


def test_a_restart_at_the_limit_can_still_be_given_a_higher_one():
    def fit(gang, limit):
        counts = []
        for epoch in gang.epochs(3, max_steps=limit):
            count = 0
            for _ in epoch.batches(5):
                count += 1
            crash_once_saved(gang, "at the limit", 14)
            counts.append(count)
        return counts

    limited = train(fit, 14, name="at the limit", checkpoint_every=7)
    assert (limited.generations, limited.values[0]) == (2, [10, 4])
    assert train(fit, 25, name="at the limit", resume=True).values[0] == [10, 10, 5]


def test_another_size_gets_the_rest_of_the_rows():
    def fit(gang, limit):
        seen = []
        for epoch in gang.epochs(2, max_steps=limit):
            for batch in epoch.batches(5):
                seen += itertools.chain(*gang.all_gather(batch["id"].tolist()))
        return sorted(seen)

    train(fit, 3, name="resized")
    resumed = train(
        fit, None, name="resized", resume=True, workers=3, changed=["workers", "seen", "schedule"]
    )
    assert resumed.values[0] == sorted([*range(100)] * 2)


def test_a_limit_in_an_epoch_whose_progress_is_hidden_is_named_at_once(capfd):
    def fit(gang, limit):
        total = 0
        for epoch in gang.epochs(3, max_steps=limit):
            for i, _ in zip(itertools.count(), epoch.batches(5)):
                total += i
        return total

    train(fit, 10, name="hidden")
    assert train(fit, 13, name="hidden", resume=True).values[0] == 48
    assert "cannot be given a higher limit than its 13 steps" in capfd.readouterr().err
    assert train(fit, 13, name="hidden", resume=True).values[0] == 48
    with pytest.raises(dl.ResumeError, match=r"zip\(\), whose progress is hidden"):
        train(fit, 20, name="hidden", resume=True)


def returns(gang, epochs, limit):
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(5):
            if gang.step >= limit:
                return gang.step


def sets_a_flag(gang, epochs, limit):
    stopper = types.SimpleNamespace(budget=limit / 10, is_done=False)
    for epoch in gang.epochs(epochs):
        if stopper.is_done:
            break
        for _ in epoch.batches(5):
            stopper.is_done |= gang.step / 10 >= stopper.budget
    return gang.step


def holds_its_iterator(gang, epochs, limit):
    def steps():
        for epoch in gang.epochs(epochs):
            yield from epoch.batches(5)

    batches, count = steps(), 0
    while count < limit:
        next(batches)
        count += 1
    return gang.step


@pytest.mark.parametrize("fit", [returns, sets_a_flag, holds_its_iterator])
def test_a_run_that_its_own_code_ended_is_over(fit):
    first = train(fit, 3, 7, name=fit.__name__)
    options = {"name": fit.__name__, "resume": True}
    for limits, changed in ((4, 7), []), ((3, 25), []), ((3, 25), ["limit", "budget"]):
        with pytest.raises(dl.ResumeError, match=r"the run is over.*max_steps"):
            train(fit, *limits, changed=changed, **options)
    assert train(fit, 3, 7, **options).values == first.values


def test_a_loop_that_left_only_its_batches_takes_more_epochs_but_no_other_limit():
    def fit(gang, epochs, limit):
        seen = []
        for epoch in gang.epochs(epochs):
            for i, batch in enumerate(epoch.batches(5)):
                if i >= limit:
                    break
                seen.append(batch["id"].tolist())
        return seen

    train(fit, 1, 3, name="cut")
    assert train(fit, 3, 3, name="cut", resume=True).values == train(fit, 3, 3).values
    with pytest.raises(dl.ResumeError, match=r"(?s)fit\.limit was 3, and is now 9.*the run is over"):
        train(fit, 4, 9, name="cut", resume=True, changed=["limit"])


def test_a_restart_near_an_epochs_end_leaves_the_next_epoch_its_checkpoints():
    def fit(gang):
        is_kept = []
        for epoch in gang.epochs(2):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "near the end", 9)
                if gang.generation:  # Then no snapshot is due within so short a time as that epoch's rest.
                    gang._parts.snapshots.every_steps, gang._parts.snapshots.start_cost_s = None, 60
            is_kept.append(gang._parts.snapshots.start is not None)
        return is_kept

    assert train(fit, name="near the end", checkpoint_every=9).values[0] == [True, True]


@pytest.mark.parametrize(("argument", "value"), [("max_steps", -1), ("max_steps", 1.5), ("limit", "3")])
def test_a_limit_must_be_a_whole_number(argument, value):
    def fit(gang):
        for epoch in gang.epochs(1, max_steps=value if argument == "max_steps" else None):
            epoch.batches(5, limit=value)

    with pytest.raises(dl.TaskError, match=f"{argument}.* must be"):
        train(fit)
