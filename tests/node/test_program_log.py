import os

import pytest

from drumline.node.programs import program_log
from drumline.protocol.node_messages import LogChunk


@pytest.fixture(autouse=True)
def short_files(monkeypatch):
    monkeypatch.setattr(program_log, "FILE_BYTES", 10)


def record(path, data):
    ours, theirs = os.pipe()
    os.write(theirs, data)
    os.close(theirs)
    program_log.record(ours, path)


@pytest.mark.parametrize(("size", "first_kept"), [(0, 0), (10, 0), (20, 0), (21, 10), (30, 10), (95, 80)])
def test_the_newest_two_files_are_kept(tmp_path, size, first_kept):
    program_log.begin(path := tmp_path / "j1.0.log", set())
    record(path, whole := bytes(range(size)))
    assert program_log.read(path, 0).offset == first_kept
    kept, offset = b"", 0
    while (chunk := program_log.read(path, offset)).data:
        kept, offset = kept + chunk.data, chunk.offset + len(chunk.data)
    assert kept == whole[first_kept:]


def test_a_long_log_in_one_file_is_read_whole(tmp_path):
    (path := tmp_path / "j1.0.log").write_bytes(bytes(range(95)))
    assert program_log.read(path, 50) == LogChunk(50, bytes(range(50, 95)))


def test_only_ended_logs_make_room_for_a_new_one(tmp_path, monkeypatch):
    monkeypatch.setattr(program_log, "ENDED_FILES_KEPT", 0)
    ended, running, new = (tmp_path / f"j{number}.0.log" for number in range(3))
    record(ended, bytes(25)), record(running, bytes(25))
    program_log.begin(new, {running, new})
    assert sorted(os.listdir(tmp_path)) == ["j1.0.log.10", "j1.0.log.20", "j2.0.log"]


def test_a_full_disk_is_reported_once_and_the_pipe_is_still_emptied(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(program_log, "CHUNK_BYTES", 4)
    (path := tmp_path / "j1.0.log").symlink_to("/dev/full")
    record(path, bytes(25))
    assert caplog.text.count("No space left") == 1


@pytest.mark.parametrize(
    ("bound", "expected"), [(100, b"abcdefghi"), (4, b"abcdef\ndrumline: 3 bytes of output")]
)
def test_output_that_a_full_disk_refuses_is_written_later_or_counted(tmp_path, monkeypatch, bound, expected):
    monkeypatch.setattr(program_log, "FILE_BYTES", 1000)
    monkeypatch.setattr(program_log, "CHUNK_BYTES", 3)
    monkeypatch.setattr(program_log, "MOST_UNWRITTEN_BYTES", bound)
    append, refusals = program_log._append, [OSError("no space")] * 3

    def full_at_first(*arguments):
        if refusals:
            raise refusals.pop()
        return append(*arguments)

    monkeypatch.setattr(program_log, "_append", full_at_first)
    record(path := tmp_path / "j1.0.log", b"abcdefghi")
    assert path.read_bytes().startswith(expected)
