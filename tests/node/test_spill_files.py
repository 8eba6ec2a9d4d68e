"""Whatever is done to a spill file, a read gives the bytes that were written, or fails."""

import os
import random
from pathlib import Path

import pytest

from drumline.storage import spill_files
from drumline.system.encryption import CHUNK_BYTES, ScratchFile

DATA = random.Random(0).randbytes(3 * CHUNK_BYTES + 5)
KEY = b"made up"


def written(path, data=DATA):
    views = [memoryview(data)[start:stop] for start, stop in [(0, 3), (3, 3), (3, 40_000), (40_000, None)]]
    spill_files.write(str(path), KEY, 0, views)
    return path


def read(path, start=0, stop=None):
    target = bytearray(len(DATA[start:stop]))
    spill_files.read_into(str(path), KEY, len(DATA), start, memoryview(target))
    return target


def test_any_range_reads_back(tmp_path):
    path = written(tmp_path / "1")
    edges = [0, 1, CHUNK_BYTES - 1, CHUNK_BYTES, CHUNK_BYTES + 1, 3 * CHUNK_BYTES, len(DATA)]
    assert all(read(path, start, stop) == DATA[start:stop] for start in edges for stop in edges)


def test_one_changed_bit_anywhere_is_noticed(tmp_path):
    whole = (path := written(tmp_path / "1")).read_bytes()
    for at in [*range(0, len(DATA), 997), *range(len(DATA) - 6, len(whole))]:
        path.write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
        with pytest.raises(OSError, match="seal"):
            read(path)


def test_another_objects_file_does_not_pass(tmp_path):
    os.replace(written(tmp_path / "2", DATA[::-1]), written(tmp_path / "1"))
    with pytest.raises(OSError, match="seal"):
        read(tmp_path / "1", 10, 20)


def test_a_folder_that_a_full_disk_refused_at_the_start_is_made_later(tmp_path):
    assert read(written(tmp_path / "spill" / "1")) == DATA


def test_a_file_shows_nothing_and_needs_its_key(tmp_path):
    first = written(tmp_path / "1", bytes(len(DATA))).read_bytes()
    again = written(tmp_path / "1", bytes(len(DATA))).read_bytes()
    assert bytes(8) not in first and first[100:116] not in again + first[116:]
    with pytest.raises(OSError, match="seal"):
        spill_files.read_into(str(tmp_path / "1"), b"another", len(DATA), 0, memoryview(bytearray(1)))


@pytest.mark.parametrize("harm", ["swap", "cut"])
def test_chunks_that_were_swapped_or_cut_off_are_noticed(tmp_path, harm):
    whole, size = (path := written(tmp_path / "1")).read_bytes(), CHUNK_BYTES + 28
    swapped = whole[size : 2 * size] + whole[:size] + whole[2 * size :]
    path.write_bytes(swapped if harm == "swap" else whole[: 3 * size])
    with pytest.raises(OSError, match="seal"):
        read(path)


def test_a_scratch_file_gives_any_range_at_any_time_and_shows_nothing(tmp_path):
    file, draws, whole = ScratchFile(tmp_path), random.Random(1), b""
    for size in 0, 5, CHUNK_BYTES - 5, 1, 40 * CHUNK_BYTES, CHUNK_BYTES, 7:
        file.append(data := (draws.randbytes(9) + b"a secret") * (size // 17) + bytes(size % 17))
        whole += data
        for _ in range(30):
            start, stop = sorted(draws.choice([draws.randint(0, file.size), file.size]) for _ in "ab")
            assert file.read(start, stop) == whole[start:stop]
    [link] = (each for each in Path("/proc/self/fd").iterdir() if each.resolve().parent == tmp_path)
    assert b"a secret" not in link.read_bytes() and link.stat().st_size > 42 * CHUNK_BYTES
