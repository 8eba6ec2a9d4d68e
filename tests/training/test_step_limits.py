"""A run that stopped in mid-epoch, and is resumed with higher limits, ends as one that never stopped."""

import io
import itertools

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def train(fit, *limits, name=None, workers=2, **options):
    return dl.train(lambda gang: fit(gang, *limits), dl.range(100), workers=workers, name=name, **options)


def update(gang, weights, batch, rate=1.0):
    weights[:] = 0.9 * weights + rate * gang.all_reduce(np.array([batch["id"].sum() + np.random.random()]))


def returns_first(gang, epochs, limit):
    gang.track(weights=(weights := np.zeros(1)))
    lengths = []
    for number, epoch in enumerate(gang.epochs(epochs)):
        rate = 1 / (1 + gang.step)
        for i, batch in enumerate(epoch.batches(5)):
            if gang.step >= limit:
                return None
            update(gang, weights, batch, rate * (i + 1))
        lengths.append((number, i))
    return weights.item(), lengths


def breaks_twice(gang, epochs, limit):
    """It holds its batches, sets a flag, and finishes the epoch before it leaves."""
    gang.track(weights=(weights := np.zeros(1)), state=(state := {"rate": 1.0}))
    steps, is_done, history = 0, False, []
    for epoch in gang.epochs(epochs):
        batches = epoch.batches(5)
        for i, batch in enumerate(batches, 1):
            update(gang, weights, batch, state["rate"] * i / len(batches))
            steps += 1
            if steps >= limit:
                is_done = True
                print("the limit is reached")
                break
        state["rate"] /= 2
        history.append(weights.item())
        if is_done:
            break
    state["score"] = weights.item()
    return history, steps, gang.step


def counts_steps_of_a_generator(gang, epochs, limit):
    def steps():
        for epoch in gang.epochs(epochs):
            yield from epoch.batches(5)

    gang.track(weights=(weights := np.zeros(1)))
    for step, batch in enumerate(steps()):
        if step == limit:
            break
        update(gang, weights, batch, step)
    return weights.item()


def loops_in_a_generator(gang, epochs, limit):
    def steps():
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(5):
                yield epoch.index, batch

    gang.track(weights=(weights := np.zeros(1)))
    for step, (index, batch) in enumerate(steps(), 1):
        update(gang, weights, batch, step + index)
        if step == limit:
            break
    return weights.item()


def leaves_a_helper_with_a_bar(gang, epochs, limit):
    from tqdm import tqdm

    def run(epoch):
        total = 0
        for batch in tqdm(epoch.batches(5), file=io.StringIO()):
            if gang.all_reduce(np.array([gang.step]), "max")[0] >= limit:
                return None
            total += int(batch["id"].sum())
        return total

    totals = []
    for epoch in gang.epochs(epochs):
        totals.append(run(epoch))
        if totals[-1] is None:
            break
    return totals


def holds_a_bar(gang, epochs, limit):
    from tqdm import tqdm

    total = 0
    for epoch in gang.epochs(epochs):
        bar = tqdm(enumerate(epoch.batches(5)), file=io.StringIO())
        for i, batch in bar:
            total += i * sum(gang.all_gather(int(batch["id"].sum())))
            bar.set_description(str(total))
            if gang.step == limit:
                break
        if gang.step == limit:
            break
    return total


def unpacks(gang, epochs, limit):
    def pairs(epoch):
        for batch in epoch.batches(5):
            yield batch["id"], len(batch["id"])

    seen = []
    for ids in [np.arange(3)]:
        seen.append(int(ids.sum()))
    for epoch in gang.epochs(epochs):
        for ids, count in pairs(epoch):
            is_over = gang.broadcast(gang.step >= limit)
            if is_over:
                return None
            seen.append(int(ids.sum()) * count)
    return seen


def leaves_a_with_block(gang, epochs, limit):
    gang.track(weights=(weights := np.zeros(1)))
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(5):
            with np.errstate(all="ignore"):
                update(gang, weights, batch)
                if gang.step == limit:
                    return None
    return weights.item()


def makes_no_call(gang, epochs, limit):
    seen = []
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(5):
            seen.append(batch["id"].tolist())
            if len(seen) == limit:
                return None
    return seen


def accumulates(gang, epochs, limit):
    total, own = np.zeros(1), np.zeros(1)
    for epoch in gang.epochs(epochs):
        for i, batch in enumerate(epoch.batches(5)):
            own += batch["id"].sum() * i
            if i % 2:
                total += gang.all_reduce(own)
            if gang.step == limit:
                return None
    return total.item()


def returns_its_weights(gang, epochs, limit):
    def train_epoch(epoch, weights):
        for batch in epoch.batches(5):
            if gang.step >= limit:
                return weights
            weights = 0.9 * weights + gang.all_reduce(batch["id"].sum(keepdims=True))
        return weights

    gang.track(weights=(weights := np.zeros(1)))
    for epoch in gang.epochs(epochs):
        weights = train_epoch(epoch, weights)
        if gang.step >= limit:
            break
    return weights.item()


def caps_its_epochs(gang, epochs, limit):
    seen = []
    for epoch in gang.epochs(epochs):
        for i, batch in enumerate(epoch.batches(5)):
            crash_once_saved(gang, "caps_its_epochs 14", 4)
            seen += gang.all_gather(batch["id"].tolist())
            if i == 3:
                break
        if len(seen) >= limit:
            break
    return seen


def slices_its_epochs(gang, epochs, limit):
    seen = []
    for epoch in gang.epochs(epochs):
        for batch in itertools.islice(epoch.batches(5), 8):
            seen += gang.all_gather(batch["id"].tolist())
        if len(seen) >= limit:
            break
    return seen


@pytest.mark.parametrize(
    ("fit", "limit"),
    [
        *((each, 14) for each in (returns_first, breaks_twice, counts_steps_of_a_generator)),
        *((each, 14) for each in (leaves_a_helper_with_a_bar, makes_no_call, slices_its_epochs)),
        *(
            (each, 14)
            for each in (
                accumulates,
                returns_its_weights,
                holds_a_bar,
                leaves_a_with_block,
                unpacks,
                loops_in_a_generator,
            )
        ),
        *((each, 10) for each in (returns_first, breaks_twice)),
    ],
)
def test_a_resume_with_a_higher_limit_gives_the_result_of_one_run(fit, limit):
    name = f"{fit.__name__} {limit}"
    train(fit, 2, limit, name=name)
    assert train(fit, 4, 999, name=name, resume=True).values == train(fit, 4, 999).values


def test_an_epoch_that_was_cut_where_the_last_one_was_is_over_even_after_a_restart():
    name = "caps_its_epochs 14"
    assert train(caps_its_epochs, 3, 14, name=name, checkpoint_every=4).generations == 2
    resumed = train(caps_its_epochs, 4, 999, name=name, resume=True)
    assert [len(each) for each in resumed.values] == [32, 32]


def test_an_epoch_late_in_a_run_of_short_ones_is_taken_up_too():
    train(returns_first, 20, 154, name="short", checkpoint_every=10_000)
    assert (
        train(returns_first, 21, 999, name="short", resume=True).values
        == train(returns_first, 21, 999).values
    )


def counts_rows(gang, epochs, limit):
    gang.track(rows=(rows := np.zeros(1)))
    for epoch in gang.epochs(epochs):
        for batch in epoch.batches(5):
            if gang.step >= limit:
                break
            rows += gang.all_reduce(np.array([len(batch["id"])]))
        if gang.step >= limit:
            break
    rows += 1000
    return rows.item()


def test_another_size_gets_the_rest_of_the_rows_and_what_the_code_below_the_loop_changed():
    assert train(counts_rows, 1, 3, name="resized").values[0] == 1030
    assert (
        train(counts_rows, 2, 999, name="resized", resume=True, workers=3, changed=["workers"]).values[0]
        == 2200
    )


def test_an_epoch_that_cannot_be_taken_up_exactly_is_named(capfd):
    def fit(gang, epochs, limit):
        for epoch in gang.epochs(epochs):
            for _ in map(len, epoch.batches(5)):
                if gang.step == limit:
                    return

    train(fit, 1, 3, name="hidden")
    assert train(fit, 2, 999, name="hidden", resume=True).steps == 20
    assert "takes up epoch 0 at batch 3" in capfd.readouterr().err
