import asyncio
import os
import random
from unittest.mock import Mock

import pytest

from drumline.cli.follow import relay_output
from drumline.node.programs import log_frames, program_log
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
    program_log.begin(path := tmp_path / "j1.0.out", set())
    record(path, whole := bytes(range(size)))
    assert program_log.read(path, 0).offset == first_kept
    kept, offset = b"", 0
    while (chunk := program_log.read(path, offset)).data:
        kept, offset = kept + chunk.data, chunk.offset + len(chunk.data)
    assert kept == whole[first_kept:]


def test_a_plain_log_of_an_earlier_release_is_read(tmp_path):
    (tmp_path / "j1.0.log").write_bytes(bytes(range(95)))
    assert program_log.read(tmp_path / "j1.0.out", 50) == LogChunk(50, bytes(range(50, 95)))


def test_only_ended_logs_make_room_for_a_new_one(tmp_path, monkeypatch):
    monkeypatch.setattr(program_log, "ENDED_JOBS_KEPT", 0)
    ended, running, new = (tmp_path / f"j{number}.0.out" for number in range(3))
    record(ended, bytes(25)), record(running, bytes(25))
    program_log.begin(new, {running, new})
    assert sorted(os.listdir(tmp_path)) == ["j1.0.out.10", "j1.0.out.20", "j2.0.out"]


def test_a_full_disk_is_reported_once_and_the_pipe_is_still_emptied(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(program_log, "CHUNK_BYTES", 4)
    (path := tmp_path / "j1.0.out").symlink_to("/dev/full")
    record(path, bytes(25))
    assert caplog.text.count("No space left") == 1


def all_of(recorder):
    """With a dot for each byte that a reader is told is missing."""
    kept = b""
    while (chunk := program_log.read(recorder.path, len(kept), recorder.refused)).data:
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
    append, refusals = log_frames.append, [OSError("no space")] * refused

    def fills_up(path, position, chunk):
        if refusals and chunk.data != b"123":
            path.touch()
            raise refusals.pop()
        return append(path, position, chunk)

    monkeypatch.setattr(log_frames, "append", fills_up)
    recorder = record(path := tmp_path / "j1.0.out", b"123abcdefghi")
    assert all_of(recorder) == expected
    assert program_log.read_newest(path, 0, 4, recorder.refused) == LogChunk(8, b"fghi")
    refusals.clear()
    assert recorder.flush() is None and all_of(program_log.Recorder(path)) == expected


def test_an_ended_log_is_on_the_disk_with_its_names(tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda fd: synced.append(os.readlink(f"/proc/self/fd/{fd}")))
    record(tmp_path / "j1.0.out", bytes(15))
    folder, first, last = str(tmp_path), f"{tmp_path}/j1.0.out", f"{tmp_path}/j1.0.out.10"
    assert synced == [folder, first, last, folder, last]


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
    recorder = program_log.Recorder(tmp_path / "j1.0.out")
    for chunk in LogChunk(0, b"123"), LogChunk(5, b"cd"), LogChunk(9, b"hi"), LogChunk(11, last):
        recorder.unwritten = chunk
        recorder.flush()
    assert all_of(recorder) == expected


def written(path, *pieces):
    """By a program that is still running."""
    recorder, offset = program_log.Recorder(path), 0
    for data in pieces:
        recorder.unwritten, offset = LogChunk(offset, data), offset + len(data)
        recorder.flush()
    return recorder


def test_output_that_has_been_shown_would_outlast_a_power_cut(tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda fd: synced.append(os.readlink(f"/proc/self/fd/{fd}")))
    recorder = written(path := tmp_path / "j1.0.out", b"line\n")
    assert not synced  # No print waits for the disk.
    assert all_of(recorder) == b"line\n" and synced == [str(path), str(tmp_path)]


def test_any_offset_of_a_long_log_is_found_and_the_file_shows_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr(program_log, "FILE_BYTES", 2**25)
    draws = random.Random(0)
    pieces = [b"secret" + draws.randbytes(draws.choice([0, 30, 3000, 40_000])) for _ in range(200)]
    whole, path = b"".join(pieces), written(tmp_path / "j1.0.out", *pieces).path
    for offset in 0, *draws.sample(range(len(whole)), 30), len(whole):
        assert program_log.read(path, offset) == LogChunk(offset, whole[offset:][: program_log.CHUNK_BYTES])
    assert b"secret" not in path.read_bytes()


@pytest.mark.parametrize("filler", [b"", b"\0"], ids=["cut short", "zeros"])
def test_a_log_that_is_cut_anywhere_gives_a_start_of_its_output_and_says_so(tmp_path, filler):
    (recorder := written(path := tmp_path / "j1.0.out", b"one\n", b"two")).finish()
    assert not program_log.cut_line(path, 7).data
    whole, seen = path.read_bytes(), set()
    for size in range(len(whole) - 4):
        path.write_bytes(whole[:size] + filler * (len(whole) - size))
        kept = all_of(recorder)
        seen.add(kept + program_log.cut_line(path, len(kept)).data)
    assert seen == {start + program_log.CUT_LINE for start in (b"", b"one\n", b"one\ntwo\n")}


def test_a_jobs_logs_count_as_one_however_many_steps_it_has(tmp_path, monkeypatch):
    monkeypatch.setattr(program_log, "ENDED_JOBS_KEPT", 1)
    for attempt in range(5):
        program_log.begin(path := tmp_path / f"j1.{attempt}.out", {path})
    assert len(os.listdir(tmp_path)) == 5
