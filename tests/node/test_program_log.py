import asyncio
import os
from unittest.mock import Mock

import pytest

from drumline.cli.follow import relay_output
from drumline.node.programs import program_log
from drumline.protocol.node_messages import LogChunk, ReadLog


@pytest.fixture(autouse=True)
def short_files(monkeypatch):
    monkeypatch.setattr(program_log, "FILE_BYTES", 10)


def record(path, data):
    ours, theirs = os.pipe()
    os.write(theirs, data)
    os.close(theirs)
    (recorder := program_log.Recorder(path)).record(ours)
    return recorder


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


def all_of(recorder):
    """With a dot for each byte that a reader is told is missing."""
    kept = b""
    while (chunk := program_log.read(recorder.path, len(kept), recorder.unwritten)).data:
        kept = kept.ljust(chunk.offset, b".") + chunk.data
    return kept


@pytest.mark.parametrize("refused", [3, 100], ids=["for a while", "to the end"])
@pytest.mark.parametrize(("bound", "expected"), [(100, b"123abcdefghi"), (4, b"123.....fghi")])
def test_the_newest_output_that_a_full_disk_refuses_is_read_and_written_later(
    tmp_path, monkeypatch, refused, bound, expected
):
    monkeypatch.setattr(program_log, "FILE_BYTES", 1000)
    monkeypatch.setattr(program_log, "CHUNK_BYTES", 3)
    monkeypatch.setattr(program_log, "MOST_UNWRITTEN_BYTES", bound)
    append, refusals = program_log._append, [OSError("no space")] * refused

    def fills_up(path, data):
        if refusals and data != b"123":
            path.touch()
            raise refusals.pop()
        return append(path, data)

    monkeypatch.setattr(program_log, "_append", fills_up)
    recorder = record(path := tmp_path / "j1.0.log", b"123abcdefghi")
    assert all_of(recorder) == expected
    assert program_log.read_newest(path, 0, 4, recorder.unwritten) == LogChunk(8, b"fghi")
    refusals.clear()
    assert recorder.flush() is None and all_of(program_log.Recorder(path)) == expected


def test_an_ended_log_is_on_the_disk_with_its_names(tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda fd: synced.append(os.readlink(f"/proc/self/fd/{fd}")))
    record(tmp_path / "j1.0.log", bytes(15))
    assert synced == [f"{tmp_path}/j1.0.log", f"{tmp_path}/j1.0.log.10", str(tmp_path)]


def test_the_controllers_copy_makes_up_for_what_a_power_cut_has_spoilt():
    async def ask_controller(request):
        if not isinstance(request, ReadLog):
            job = Mock(id="j1", state="failed", attempt=0, attempt_nodes=["n0"])
            return Mock(jobs=[job], nodes=[Mock(id="n0", state="alive")])
        return LogChunk(start := max(request.offset, 2), b"abcdef"[start:])

    async def ask_node(_, request, __):
        return LogChunk(request.offset, b"abc\0\0"[request.offset :])

    client, got = Mock(ask=ask_controller, nodes=Mock(ask=ask_node)), bytearray()
    asyncio.run(relay_output(client, "j1", lambda _, data: got.extend(data), follow=False))
    assert got == b"abcdef"


@pytest.mark.parametrize(("last", "expected"), [(b"j", b"123..cd..hij"), (b"jklmnop", b".....cd..hijklmnop")])
def test_gaps_delete_no_output_until_enough_has_followed_it(tmp_path, last, expected):
    recorder = program_log.Recorder(tmp_path / "j1.0.log")
    for chunk in LogChunk(0, b"123"), LogChunk(5, b"cd"), LogChunk(9, b"hi"), LogChunk(11, last):
        recorder.unwritten = chunk
        recorder.flush()
    assert all_of(recorder) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a log is synced only when its program ends")
def test_output_that_has_been_written_would_outlast_a_power_cut(tmp_path, monkeypatch):
    synced, recorder = [], program_log.Recorder(tmp_path / "j1.0.log")
    for name in "fsync", "fdatasync":
        monkeypatch.setattr(os, name, synced.append)
    recorder.unwritten = LogChunk(0, b"line\n")
    recorder.flush()
    assert synced
