"""Each host may read its own copy of the input. A stale copy must never pass for the program's."""

import contextlib
import os
from time import sleep
from types import SimpleNamespace

import polars as pl
import pytest

import drumline as dl
from drumline.data.io import local

# Workers are sent to another folder than the program's, so one path names two files.
PROGRAM = """
    import os, sys
    import drumline as dl
    from drumline.runtime.imports.following import Setting, follower

    format, nodes, program = sys.argv[1:]
    follower.setting = lambda: Setting(nodes, {})
    os.chdir(program)
    print(getattr(dl, f"read_{format}")(f"/proc/self/cwd/a.{format}").collect()["n"].sum())
"""
ADVICE = "have different times"


def run(cluster, folder, format, values_on_nodes, time_on_nodes):
    for name, values, time in ("program", [1, 2, 3], 1000.5), ("nodes", values_on_nodes, time_on_nodes):
        (folder / name).mkdir()
        getattr(pl.DataFrame({"n": values}), f"write_{format}")(path := folder / name / f"a.{format}")
        os.utime(path, (time, time))
    return cluster.run(PROGRAM, format, folder / "nodes", folder / "program", check=False)


@pytest.mark.parametrize("format", ["csv", "ndjson", "parquet"])
@pytest.mark.parametrize("time", [5, 2**32])
def test_a_copy_with_another_time_is_compared_and_read(shared_cluster, tmp_path, format, time):
    result = run(shared_cluster, tmp_path, format, [1, 2, 3], time)
    assert result.stdout == "6\n"
    assert result.stderr.count(ADVICE) == 1


@pytest.mark.parametrize("time", [1000.5, 1000])
def test_a_copy_that_kept_its_time_needs_no_comparison(shared_cluster, tmp_path, time):
    result = run(shared_cluster, tmp_path, "csv", [1, 2, 3], time)
    assert result.stdout == "6\n"
    assert ADVICE not in result.stderr


def test_a_small_stale_copy_with_the_right_size_and_time_is_refused(shared_cluster, tmp_path):
    result = run(shared_cluster, tmp_path, "csv", [1, 7, 3], 1000.5)
    assert "differs from the program's" in result.stderr


@pytest.mark.parametrize("values", [[1, 7, 3], [1, 2]], ids=["same size", "shorter"])
def test_a_stale_copy_is_refused_by_name(shared_cluster, tmp_path, values):
    result = run(shared_cluster, tmp_path, "csv", values, 5)
    assert result.returncode
    assert "DataLostError" in result.stderr
    assert "a.csv" in result.stderr
    assert "rsync" in result.stderr


def changed_later(path, listed):
    """Moves the file's ctime well past the listed one's, whatever a loaded host adds to a call."""
    while path.stat().st_ctime_ns < listed.version.changed_ns + 10**9:
        sleep(0.1)
        os.utime(path, (1000, 1000))


@pytest.mark.parametrize(
    ("input_bytes", "changed_at", "most_read"),
    [(1 << 20, 50_000, 1 << 20), (1 << 40, -1, 32 << 10), (1 << 40, None, 32 << 10)],
    ids=["any byte of a small input", "a sample of a large input", "an equal copy"],
)
def test_an_old_copy_with_the_right_size_and_time_is_compared(
    tmp_path, monkeypatch, input_bytes, changed_at, most_read
):
    storage, data, read = local.LocalStorage(None, input_bytes), bytearray(1 << 20), []
    for host in "program", "node":
        (tmp_path / host).mkdir()
        (path := tmp_path / host / "a").write_bytes(data)
        os.utime(path, (1000, 1000))
        if changed_at:
            data[changed_at] = 1
    monkeypatch.chdir(tmp_path / "program")
    listed = storage.find("a")
    changed_later(tmp_path / "node" / "a", listed)
    monkeypatch.chdir(tmp_path / "node")

    def counted(*given, real=local.read_ranges):
        read.append(len((found := real(*given))[0]))
        return found

    def in_program(_, function, *arguments):
        with contextlib.chdir(tmp_path / "program"), monkeypatch.context() as patch:
            patch.setattr(local, "read_ranges", counted)
            return function(*arguments)

    monkeypatch.setattr(local, "call_in_session", in_program)
    monkeypatch.setattr(local, "in_worker", lambda: True)
    monkeypatch.setattr(local, "current_worker", lambda: SimpleNamespace(node=SimpleNamespace(id="n1")))
    monkeypatch.setattr(local, "_SECOND_NS", -(10**15))  # As if the copy had been there for days.
    refusal = pytest.raises(dl.DataLostError, match="on node n1 differs")
    with refusal if changed_at else contextlib.nullcontext(), storage.open(listed) as stream:
        stream.read()
    assert sum(read) == most_read


@pytest.fixture
def hosts(tmp_path, monkeypatch):
    """Twenty listed files of a large input, a node with copies of them, and the calls that it makes."""
    storage, calls = local.LocalStorage(None, 1 << 40), []
    for host in "node", "program":
        (tmp_path / host).mkdir()
        for index in range(20):
            (path := tmp_path / host / str(index)).write_bytes(bytes(300_000))
            os.utime(path, (1000, 1000))
    monkeypatch.chdir(tmp_path / "program")
    files = [storage.find(str(index)) for index in range(20)]
    monkeypatch.chdir(tmp_path / "node")

    def in_program(_, function, claims):
        calls.append(claims)
        with contextlib.chdir(tmp_path / "program"):
            return function(claims)

    def read_all():
        for file in files:
            with storage.open(file) as stream:
                stream.read()

    monkeypatch.setattr(local, "call_in_session", in_program)
    monkeypatch.setattr(local, "in_worker", lambda: True)
    monkeypatch.setattr(local, "current_worker", lambda: SimpleNamespace(node=SimpleNamespace(id="n1")))
    return SimpleNamespace(read_all=read_all, calls=calls)


def test_a_task_asks_the_program_once_for_its_clock_and_once_for_all_files(hosts):
    for _ in range(2):
        with local.checking_copies():
            hosts.read_all()
    assert list(map(len, hosts.calls)) == [0, 20, 20]


def test_a_stale_copy_is_reported_in_place_of_the_error_that_it_caused(hosts, tmp_path):
    (path := tmp_path / "node" / "13").write_bytes(bytes(50_000) + b"x" + bytes(249_999))
    os.utime(path, (1000, 1000))  # Between the samples, but this copy is newer than the listing.
    with pytest.raises(dl.DataLostError, match="copy of 13 on node n1 differs"), local.checking_copies():
        hosts.read_all()
        raise dl.InputError("a bad value")


def test_a_copy_from_before_a_correction_that_kept_the_size_and_time_is_refused(hosts, tmp_path, monkeypatch):
    monkeypatch.setattr(local, "_SECOND_NS", -(10**15))  # As if the copy had been there for days.
    storage, corrected = local.LocalStorage(None, 1 << 40), tmp_path / "program" / "13"
    corrected.write_bytes(bytes(50_000) + b"x" + bytes(249_999))  # Between the samples.
    changed_later(corrected, storage.find("13"))
    with contextlib.chdir("../program"):
        listed = storage.find("13")
    with (
        pytest.raises(dl.DataLostError, match="copy of 13 on node n1 differs"),
        storage.open(listed) as stream,
    ):
        stream.read()


def test_a_change_to_the_programs_file_during_the_task_is_noticed(hosts, tmp_path):
    with pytest.raises(dl.DataLostError, match="has changed since"), local.checking_copies():
        hosts.read_all()
        (tmp_path / "program" / "7").write_bytes(bytes(300_000))


@pytest.mark.parametrize("ahead_s", [-3600, 3600])
def test_a_copy_that_is_newer_than_the_listing_is_compared_whole_whatever_the_clocks(
    hosts, tmp_path, monkeypatch, ahead_s
):
    first_false, shift_ns = local._first_false, ahead_s * 10**9

    def shifted(file, by_ns):
        number, changed_ns, links, seen_ns, _ = file.version
        return file._replace(version=local.Inode(number, changed_ns + by_ns, links, seen_ns + by_ns))

    def by_another_clock(claims):
        differing, now_ns = first_false(
            [each._replace(listed=shifted(each.listed, -shift_ns)) for each in claims]
        )
        return differing, now_ns + shift_ns

    monkeypatch.setattr(local, "_first_false", by_another_clock)
    storage = local.LocalStorage(None, 1 << 40)
    with contextlib.chdir("../program"):
        listed = storage.find("0")
    changed_later(tmp_path / "node" / "0", listed)
    with storage.open(shifted(listed, shift_ns)) as stream:
        stream.read()
    assert (hosts.calls[-1][0].ranges, hosts.calls[-1][0].doubt) == ([(0, 300_000)], None)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a newer copy is compared by samples")
def test_a_newer_copy_that_differs_only_between_the_samples_is_refused(hosts, tmp_path, monkeypatch):
    storage, copy = local.LocalStorage(None, 1 << 40), tmp_path / "node" / "13"
    monkeypatch.setattr(local, "_SECOND_NS", -(10**15))  # As if the copy had been there for days.
    copy.write_bytes(bytes(50_000) + b"x" + bytes(249_999))
    with contextlib.chdir("../program"):
        changed_later(copy, storage.find("13"))
        listed = storage.find("13")
    with pytest.raises(dl.DataLostError, match="differs"), storage.open(listed) as stream:
        stream.read()
