"""With `lists="offsets"`, lists and text come flat, and hold what the objects would."""

import os
import pickle
import random

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

import drumline as dl
from drumline.training.loader.batches import Loader
from tests.training.loader.test_delivery import rig, small_rules  # noqa: F401

SCHEMA = {"id": pl.Int64, "text": pl.String, "links": pl.List(pl.Int32), "bytes": pl.Binary}


def row(id):
    if 500 <= id < 700:  # Whole chunks without a byte of heap.
        return id, "", [], None
    return id, None if id % 7 == 0 else "é" * (id % 5), None if id % 11 == 0 else [id] * (id % 9), b"b"


def frame(ids, columns):
    return pl.DataFrame(map(row, ids), SCHEMA, orient="row")[columns]


def values_of(lists):
    assert lists.offsets[0] == 0 and lists.offsets[-1] == len(lists.values)
    assert lists.offsets.dtype == np.int64 and lists.values.flags.writeable
    is_text = lists.values.dtype == np.uint8
    rows = [bytes(each).decode() if is_text else each.tolist() for each in lists]
    return [None if is_null else each for each, is_null in zip(rows, lists.nulls, strict=True)]


@pytest.mark.parametrize("columns", [["id", "links"], ["text", "id", "links"], list(SCHEMA)], ids=len)
@pytest.mark.parametrize("size", [7, 300, 10**12])
@pytest.mark.parametrize("fewest_chunks", [1, 1000])
def test_every_row_comes_whole_in_the_usual_order(rig, columns, size, fewest_chunks):  # noqa: F811
    def read(is_flat, step=0):
        (loader := Loader(made.service.ticket, 1)).is_flat = is_flat
        batches = list(loader.batches(0, None, size, step))
        loader.close()
        return batches

    frames = [[frame(range(start, stop), columns)] for start, stop in [(0, 3000), (3000, 3010), (3010, 6000)]]
    rules = replace(small_rules(2), chunk_bytes=8192, buffer_bytes=9000, fewest_chunks=fewest_chunks)
    made = rig(frames, rules)
    flat, objects = read(True), read(False)
    assert [bool(made.stream.blocks[at][0].chunking) for at in range(3)] == [True, False, True]
    resumed = read(True, step := len(flat) // 2)
    for batch, usual in zip(flat + resumed, objects + objects[step:], strict=True):
        assert list(batch) == columns and batch["id"].tolist() == usual["id"].tolist()
        expected = frame(batch["id"].tolist(), columns)
        for name in {"text", "links"} & set(columns):
            as_objects = [each.tolist() if isinstance(each, np.ndarray) else each for each in usual[name]]
            assert values_of(batch[name]) == as_objects == expected[name].to_list()


def test_a_block_of_null_lists_has_their_type(rig):  # noqa: F811
    made = rig([[frame([11 * at, 11], list(SCHEMA))] for at in range(20)], small_rules(1))
    (loader := Loader(made.service.ticket, 0)).is_flat = True
    assert {batch["links"].values.dtype.name for batch in loader.batches(0, 1, 3, 0)} == {"int32"}
    loader.close()


def test_slices_and_pickles_keep_their_rows():
    lists = dl.Lists(np.arange(6), np.array([0, 1, 1, 4, 6]), np.array([False, True, False, False]))
    rows, rng = [[0], None, [1, 2, 3], [4, 5]], random.Random(0)
    for span in (slice(rng.randrange(-6, 6), rng.randrange(-6, 6)) for _ in range(100)):
        assert values_of(pickle.loads(pickle.dumps(lists[span]))) == rows[span]


def test_a_run_gets_them_for_a_functions_columns_that_begin_with_nulls(connected):
    def more(rows):
        if rows["id"][0] < 900:
            return rows.with_columns(text=None, links=None)
        return frame(rows["id"], ["id", "text", "links"])

    def fit(gang):
        total = np.zeros(2, np.int64)
        gang.track(total=total)
        for epoch in gang.epochs(2):
            for batch in epoch.batches(64, lists="offsets"):
                total += batch["links"].values.sum(), len(batch["text"].values)
                if (gang.generation, gang.step) == (0, 12):
                    os._exit(1)
        nulls = sum(batch["links"].nulls.sum() for batch in gang.validation(300, lists="offsets"))
        with pytest.raises(ValueError, match="offsets"):
            gang.validation(1, lists="flat")
        assert gang.share()["links"].dtype == object
        return [*total, nulls]

    rows, last = dl.range(1000, 10).map_batches(more), frame(range(900, 1000), list(SCHEMA))
    expected = last["links"].list.sum().sum(), last["text"].str.len_bytes().sum()
    found = dl.train(fit, rows, validation=rows, workers=2, checkpoint_every=3).values
    assert np.sum(found, axis=0).tolist() == [*np.multiply(2, expected), 900 + last["links"].null_count()]
