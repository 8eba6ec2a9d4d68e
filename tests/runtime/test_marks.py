"""How a later attempt tells that a file or a library has changed."""

import os

import pytest
from drumline.runtime.reruns import files
from drumline.runtime.reruns.node_builds import has_changed

from tests.support.waiting import wait_for

SIZE = files.SMALL_BYTES + 1


def write(path, end):
    """With the same size, inode and time of modification."""

    def has_moved():
        os.utime(path, ns=(1, 1))
        return path.stat().st_ctime_ns != before

    before = path.stat().st_ctime_ns if path.exists() else 0
    with path.open("wb") as file:
        file.seek(SIZE - len(end))
        file.write(end)
    wait_for(has_moved)
    return str(path)


@pytest.mark.parametrize("lag_s", [-1, float("inf")], ids=["remembered", "just changed"])
def test_a_large_file_counts_by_its_content(tmp_path, monkeypatch, lag_s):
    monkeypatch.setattr(files, "CLOCK_LAG_S", lag_s)
    mark, room = files.mark(write(tmp_path / "side", b"old"), SIZE + 5)
    assert room == 5
    assert not files.has(write(tmp_path / "side", b"new"), mark)
    os.utime(copy := write(tmp_path / "copy", b"old"))
    assert files.has(copy, mark)


def test_a_large_file_that_has_no_room_counts_as_changed_by_any_write(tmp_path):
    mark, room = files.mark(name := write(tmp_path / "side", b"old"), 5)
    assert room == 5 and files.has(name, mark)
    assert not files.has(write(tmp_path / "side", b"new"), mark)


def test_an_earlier_release_noted_only_a_large_files_size_and_time(tmp_path):
    name = write(tmp_path / "side", b"old")
    assert files.has(name, f"{SIZE} 1")
    os.utime(name, ns=(10, 10))
    assert not files.has(name, f"{SIZE} 1")


@pytest.mark.parametrize(
    ("used", "present", "expected"),
    [
        ("a", [("a", 1), ("", 0)], False),
        ("a", [("a", 9)], False),
        ("ab", [("a", 1), ("b", 1)], False),
        ("a", [("a", 1), ("b", 1)], False),
        ("a", [("a", 1), ("b", 9)], True),
        ("a", [("b", 1)], True),
        ("a", [("", 0)], True),
    ],
    ids=[
        "one lacks it",
        "reinstalled",
        "two builds",
        "one unused",
        "on some nodes",
        "rolled back",
        "gone",
    ],
)
def test_a_library_has_changed_if_a_build_has_gone_or_come(used, present, expected):
    assert has_changed(set(used), set(present), since=5) == expected
