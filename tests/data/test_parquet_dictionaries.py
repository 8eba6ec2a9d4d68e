"""Dictionaries and columns that go through the disk. `test_parquet.py` reads its random files so too."""

import io
import tempfile

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from polars.testing import assert_frame_equal

import drumline as dl
from drumline.data.formats.parquet import arrow as parquet_arrow
from drumline.data.formats.parquet import dictionaries as parquet_dictionaries
from drumline.data.formats.parquet import pages as parquet_pages
from drumline.data.formats.parquet import reader as parquet
from drumline.data.formats.parquet.thrift import Struct, varint
from drumline.data.sources.source import Tally
from tests.data.reading import read, write


@pytest.fixture(autouse=True)
def small_limits(monkeypatch):
    for limit in ("SMALL_FILE_BYTES", "GROUP_BYTES"):
        monkeypatch.setattr(parquet, limit, 0)
    monkeypatch.setattr(parquet, "FRAME_BYTES", 300_000)
    monkeypatch.setattr(parquet_pages, "BLOCK_BYTES", 1 << 16)
    for limit in ("HELD_BYTES", "SMALL_BYTES", "WINDOW_BYTES"):
        monkeypatch.setattr(parquet_dictionaries, limit, 50_000)


def save(path, rows=60_000, **options):
    numbers = pl.Series(np.random.default_rng(0).integers(-5_000, 50_000, rows))
    number = pl.when(numbers >= 0).then(numbers)
    text = number.cast(pl.String).str.pad_start(number % 40, "é")
    frame = pl.select(number=number, text=text, lists=pl.concat_list(number, -number).list.head(number % 3))
    pq.write_table(frame.to_arrow(), path, **{"dictionary_pagesize_limit": 1 << 30} | options)
    return frame


def frames_of(path):
    source = dl.read_parquet(path).plan.source
    return list(source.for_executors().read(source.splits(source.pin(), 1 << 30), None, None, Tally()))


@pytest.mark.parametrize("compression", ["none", "snappy", "zstd", "lz4"])
@pytest.mark.parametrize("limit", [100_000, 1 << 30], ids=["then plain", "all indexed"])
def test_the_frames_are_those_that_arrow_makes_alone(tmp_path, monkeypatch, compression, limit):
    stored = save(path := tmp_path / "a.parquet", compression=compression, dictionary_pagesize_limit=limit)
    made, real = [], tempfile.TemporaryFile
    monkeypatch.setattr(tempfile, "TemporaryFile", lambda **options: made.append(1) or real(**options))
    from_disk = frames_of(path)
    monkeypatch.setattr(parquet_dictionaries, "HELD_BYTES", 1 << 30)
    assert list(map(len, from_disk)) == list(map(len, frames_of(path)))
    assert len(made) == 3
    assert_frame_equal(pl.concat(from_disk), stored)


def test_columns_that_are_decoded_in_sets_give_the_same_frames(tmp_path, monkeypatch):
    save(path := tmp_path / "a.parquet", use_dictionary=False)
    together = frames_of(path)
    monkeypatch.setattr(parquet_arrow, "DECODER_BYTES", 0)
    for one, other in zip(frames_of(path), together, strict=True):
        assert_frame_equal(one, other)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "missing"))
    with pytest.raises(dl.OutOfSpaceError):
        frames_of(path)


def test_batches_of_other_lengths_stay_aligned():
    batch = pa.record_batch({"a": range(9), "b": range(9)})
    a, b = batch.select(["a"]), batch.select(["b"])
    tables = list(parquet_arrow._side_by_side([iter([a[:4], a[4:]]), iter([b[:2], b[2:4], b[4:]])]))
    assert [table.to_batches()[0] for table in tables] == [batch[:2], batch[2:4], batch[4:]]


def blocks_of_snappy(stored, size):
    header = Struct({parquet_pages.STORED_BYTES: len(stored), parquet_pages.PLAIN_BYTES: size})
    return list(parquet_pages.plain_blocks(io.BytesIO(stored), header, 0, "snappy"))


def test_snappy_is_decompressed_in_blocks(monkeypatch):
    plain = np.arange(30_000).tobytes() + np.random.default_rng(0).bytes(100_000)
    sizes, real = [], pa.decompress
    monkeypatch.setattr(pa, "decompress", lambda *given, **how: sizes.append(given[1]) or real(*given, **how))
    assert b"".join(blocks_of_snappy(pa.compress(plain, "snappy", asbytes=True), len(plain))) == plain
    assert max(sizes) == 1 << 16


def test_snappy_that_refers_to_an_earlier_block_is_decompressed_whole():
    first = np.random.default_rng(0).bytes(1 << 16)
    literal, copy_of_four = b"\xf4\xff\xff" + first, b"\x0e\x08\x00"
    stored = varint(len(first) + 4) + literal + copy_of_four
    assert b"".join(blocks_of_snappy(stored, len(first) + 4)) == first + first[-8:-4]


def test_a_disk_that_fails_is_not_taken_for_a_damaged_file(tmp_path, monkeypatch):
    save(path := tmp_path / "a.parquet")
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "missing"))
    with pytest.raises(dl.OutOfSpaceError, match="on the node's disk"):
        read(dl.read_parquet(path))


@pytest.mark.parametrize("compression", ["none", "snappy", "zstd"])
def test_damage_is_reported_as_such(tmp_path, compression):
    stored = save(path := tmp_path / "a.parquet", 20_000, compression=compression, write_page_checksum=True)
    whole, chunk = path.read_bytes(), pq.read_metadata(path).row_group(0).column(0)
    refused = 0
    for at in [*range(4, 26), 1_000, *range(chunk.data_page_offset, chunk.data_page_offset + 24)]:
        write(path, whole[:at] + bytes([whole[at] ^ 0x15]) + whole[at + 1 :])
        try:
            assert_frame_equal(read(dl.read_parquet(path), columns=["number"]), stored[["number"]])
        except dl.InputError:
            refused += 1
    assert refused > 20
