"""By default each step is a fair sample of all rows, whatever the input's order."""

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.data.block_stream import BlockStream
from drumline.data.planner import sizes
from drumline.data.scheduler.executors import Engine
from drumline.data.scheduler.stores import Stores
from drumline.training.loader.blocks import encode, read_note

pytestmark = pytest.mark.usefixtures("connected")
c = pl.col
LABELS, EACH, BATCH = 100_000, 20, 1000


def labels_by_step(rows, epochs=1, **options):
    """Indexed by epoch, step and row."""

    def fit(gang):
        return [
            [batch["y"].astype(np.int32) for batch in epoch.batches(BATCH)] for epoch in gang.epochs(epochs)
        ]

    return np.concatenate(dl.train(fit, rows, workers=2, **options).values, axis=2)


def check_mixed(steps):
    assert (np.bincount(steps.ravel()) == EACH).all()
    # A fair sample of 2,000 rows has 1,981 labels, give or take 5, and 200 rows from each tenth of them.
    assert min(len(np.unique(step)) for step in steps) > 1950
    assert min(np.bincount(step * 10 // LABELS, minlength=10).min() for step in steps) > 130
    # Fifty of them have 64,200 labels. If a label's rows stayed near each other, they would have fewer.
    assert min(len(np.unique(run)) for run in np.split(steps, 20)) > 63_000


def sorted_labels():
    return dl.range(LABELS * EACH).with_columns(y=c("id") // EACH)


def one_block():
    return dl.range(LABELS * EACH, blocks=1).with_columns(y=c("id") // EACH)


def exploded():
    return dl.range(LABELS).select(y=c("id").repeat_by(EACH)).explode("y")


def grown_by_a_function():
    def grow(frame):
        for start in frame["id"]:
            yield pl.DataFrame({"y": np.arange(start * 1000, (start + 1) * 1000).repeat(EACH)})

    return dl.range(LABELS // 1000, blocks=1).map_batches(grow)


@pytest.mark.parametrize("rows", [sorted_labels, one_block, exploded, grown_by_a_function])
def test_every_step_is_a_fair_sample(rows):
    first, second = labels_by_step(rows(), epochs=2)
    check_mixed(first)
    check_mixed(second)
    assert not np.array_equal(first, second)


def test_input_that_is_sorted_by_thousands_of_labels_is_mixed():
    def fit(gang):
        labels = set()
        for epoch in gang.epochs(1, max_steps=10):
            for batch in epoch.batches(1000):
                labels.update(batch["label"].tolist())
        return len(labels)

    rows = dl.range(400_000, blocks=40).select(label=pl.col("id") // 100, text=pl.lit("x" * 400))
    assert dl.train(fit, rows, workers=1, seed=0).values[0] > 3000  # A full shuffle gives about 3,680.


def test_a_scatter_in_two_passes_mixes_as_well(monkeypatch):
    monkeypatch.setattr(sizes, "bucket_count", lambda *_: 1)
    check_mixed(labels_by_step(sorted_labels())[0])
    assert any("split buckets" in stage.name for stage in dl.connect().progress.stages)


def test_narrow_rows_that_are_mixed_in_parts_are_mixed_whatever_their_period():
    rows = dl.range(1_000_000).select(y=(c("id") % 4).cast(pl.Int8))
    [steps] = labels_by_step(rows)
    assert len(set(np.bincount(steps.ravel()))) == 1
    assert min(np.bincount(step, minlength=4).min() for step in steps) > 400


@pytest.mark.parametrize("other", [c("id"), c("id").cast(pl.String)], ids=["numbers", "text"])
def test_columns_keep_their_names(other):
    def fit(gang):
        return [list(batch) for epoch in gang.epochs(1) for batch in epoch.batches(100)]

    rows = dl.range(100).select(**{"": c("id"), "*": other})  # pandas saves its index with no name.
    assert dl.train(fit, rows, workers=1).values == [[["", "*"]]]


def test_the_order_follows_from_the_seed_and_not_from_the_values():
    ids = dl.range(100_000).with_columns(y=c("id"))
    [once], [other] = (labels_by_step(ids.with_columns(z=c("id") // 50_000), seed=seed) for seed in (1, 2))
    assert np.array_equal(once, labels_by_step(ids.with_columns(z=c("id") * 7919 % 1009), seed=1)[0])
    assert len(np.intersect1d(once[0], other[0])) < 100


def test_no_block_of_a_new_run_has_labels():
    assert read_note(encode(pl.DataFrame({"y": np.arange(5000) // 2000}))[1])[1] == ()


def test_without_room_for_a_second_copy_each_epoch_reads_the_scattered_one(monkeypatch):
    async def no_room(_):
        return 0

    with_room, kept = labels_by_step(sorted_labels(), epochs=2), []
    monkeypatch.setattr(Engine, "is_short_of_room", lambda _: True)
    monkeypatch.setattr(Stores, "spare_bytes", no_room)
    monkeypatch.setattr(BlockStream, "keep_all", kept.append)
    assert np.array_equal(labels_by_step(sorted_labels(), epochs=2), with_room)
    assert not kept


def test_a_resume_cannot_change_the_way_of_mixing():
    rows = dl.range(4000).select(y="id")
    labels_by_step(rows, name="mixed")
    with pytest.raises(dl.ResumeError, match="shuffle was True and is now blocks"):
        labels_by_step(rows, epochs=2, name="mixed", resume=True, shuffle="blocks")


def test_an_unknown_way_is_refused():
    with pytest.raises(ValueError, match="shuffle must be"):
        labels_by_step(dl.range(1), shuffle="block")


def test_buckets_are_counted_for_an_arrays_whole_width_or_a_second_pass_would_follow(monkeypatch):
    count, estimates = sizes.bucket_count, []
    monkeypatch.setattr(
        sizes, "bucket_count", lambda size, *rest: estimates.append(size) or count(size, *rest)
    )
    rows = dl.range(1000).select(x=pl.concat_arr([(c("id") + at).cast(pl.Float32) for at in range(64)]))
    dl.train(lambda gang: [0 for _ in gang.epochs(1)], rows, workers=1)
    assert estimates == [pytest.approx(1000 * 64 * 4, 0.1)]
