"""Parcels that are written or read without Arrow are the messages that Arrow reads and writes."""

import numpy as np
import polars as pl
import pyarrow as pa
import pytest
from polars.testing import assert_frame_equal

from drumline.data.operators import codec

n = pl.col("n")
COLUMNS = {
    "byte": (n % 100).cast(pl.Int8),
    "text": n.cast(pl.String).str.pad_start(n % 30, "é"),
    "short": n.cast(pl.UInt16),
    "single": (n / 7).cast(pl.Float32),
    "blank": pl.lit(""),
    "bytes": n.cast(pl.String).cast(pl.Binary),
    "money": n.cast(pl.Decimal(20, 2)),
    "day": n.cast(pl.Date),
    "moment": n.cast(pl.Datetime("ms", "Europe/Zurich")),
    "time": n.cast(pl.Time),
    "span": n.cast(pl.Duration("us")),
    "category": (n % 5).cast(pl.String).cast(pl.Categorical),
    "huge": n.cast(pl.Int128),
}


def table(rows, names):
    """A slice of two chunks, as operators pass on."""
    whole = pl.select(n=pl.int_range(rows + 3)).with_columns(**COLUMNS).select(names)
    return pl.concat([whole[:2], whole[2:]], rechunk=False)[3:]


def written(frame, targets):
    coder = codec.codec_for(frame)
    data, sizes = coder.flat.write(coder.portable(frame), targets)
    return [data[end - size : end] for end, size in zip(np.cumsum(sizes), sizes, strict=True)]


@pytest.mark.parametrize("names", [list(COLUMNS), ["byte"], ["text"], ["blank"]])
@pytest.mark.parametrize(("rows", "buckets"), [(1, 1), (40, 100), (3000, 37)])
def test_pieces_pass_between_arrow_and_the_native_loops(names, rows, buckets):
    frame, targets = table(rows, names), np.random.default_rng(rows).integers(buckets, size=rows)
    coder, ours, arrows = codec.codec_for(frame), written(frame, targets), []
    in_order = frame[np.argsort(targets, kind="stable")]
    batch = coder.batch(coder.portable(in_order))
    for bucket, parcel in enumerate(ours):
        assert_frame_equal(coder.decode([parcel]), frame.filter(targets == bucket))
        if parcel:
            pa.ipc.read_record_batch(pa.py_buffer(parcel), batch.schema).validate(full=True)
            own = batch.slice((targets < bucket).sum(), (targets == bucket).sum())
            arrows.append(memoryview(own.serialize()))
    for parcels in (list(filter(None, ours)), arrows):
        assert coder.flat.read(parcels).equals(batch)
        assert_frame_equal(coder.decode(parcels), in_order)


def test_the_bytes_do_not_depend_on_what_the_memory_held(monkeypatch):
    frame, targets = table(500, list(COLUMNS)), np.arange(500) % 23 * 2
    first = written(frame, targets)
    for filling in (0, -1):
        monkeypatch.setattr(np, "empty", lambda count, dtype, value=filling: np.full(count, value, dtype))
        assert written(frame, targets) == first


def test_pieces_with_nulls_are_left_to_arrow():
    frame = table(100, ["short", "text"]).with_columns(pl.when(pl.col("short") != 50).then("text"))
    coder = codec.codec_for(frame)
    parcels = [memoryview(coder.batch(part).serialize()) for part in frame.iter_slices(2)]
    assert_frame_equal(coder.decode(parcels), frame)


def test_a_piece_that_is_cut_short_is_refused():
    frame = table(100, ["short", "text"])
    *parcels, last = written(frame, np.arange(100) % 20)
    with pytest.raises(ValueError, match="do not match"):
        codec.codec_for(frame).decode([*parcels, last[:-9]])
