"""Whatever is done to a spill file, a read gives the bytes that were written, or fails."""

import os
import random

import pytest

from drumline.storage import spill_files
from drumline.storage.spill_files import CHUNK_BYTES

DATA = random.Random(0).randbytes(3 * CHUNK_BYTES + 5)


def written(path, data=DATA):
    views = [memoryview(data)[start:stop] for start, stop in [(0, 3), (3, 3), (3, 40_000), (40_000, None)]]
    spill_files.write(str(path), len(data), 0, views)
    return path


def read(path, start=0, stop=None):
    target = bytearray(len(DATA[start:stop]))
    spill_files.read_into(str(path), len(DATA), start, memoryview(target))
    return target


def test_any_range_reads_back(tmp_path):
    path = written(tmp_path / "1")
    edges = [0, 1, CHUNK_BYTES - 1, CHUNK_BYTES, CHUNK_BYTES + 1, 3 * CHUNK_BYTES, len(DATA)]
    assert all(read(path, start, stop) == DATA[start:stop] for start in edges for stop in edges)


def test_one_changed_bit_anywhere_is_noticed(tmp_path):
    whole = (path := written(tmp_path / "1")).read_bytes()
    for at in [*range(0, len(DATA), 997), *range(len(DATA) - 6, len(whole))]:
        path.write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
        with pytest.raises(OSError, match="checksums"):
            read(path)


def test_another_objects_file_does_not_pass(tmp_path):
    os.replace(written(tmp_path / "2", DATA[::-1]), written(tmp_path / "1"))
    with pytest.raises(OSError, match="checksums"):
        read(tmp_path / "1", 10, 20)


def test_a_folder_that_a_full_disk_refused_at_the_start_is_made_later(tmp_path):
    assert read(written(tmp_path / "spill" / "1")) == DATA
