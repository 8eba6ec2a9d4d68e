"""Each host may read its own copy of the input. A stale copy must never pass for the program's."""

import contextlib
import os
from types import SimpleNamespace

import polars as pl
import pyarrow.parquet as pq
import pytest

import drumline as dl
from drumline.data.files import ledger, local
from tests.support.waiting import wait_for

# Workers are sent to another folder than the program's, so one path names two files.
PROGRAM = """
    import os, sys
    import drumline as dl
    from drumline.runtime.tasks.setting import folders

    format, nodes, program = sys.argv[1:]
    folders.present = lambda: nodes
    os.chdir(program)
    print(getattr(dl, f"read_{format}")(f"/proc/self/cwd/a.{format}").collect()["n"].sum())
"""


def run(cluster, folder, format, values_on_nodes, time_on_nodes):
    for name, values, time in ("program", [1, 2, 3], 1000.5), ("nodes", values_on_nodes, time_on_nodes):
        (folder / name).mkdir()
        getattr(pl.DataFrame({"n": values}), f"write_{format}")(path := folder / name / f"a.{format}")
        os.utime(path, (time, time))
    return cluster.run(PROGRAM, format, folder / "nodes", folder / "program", check=False)


@pytest.mark.parametrize("format", ["csv", "ndjson", "parquet"])
@pytest.mark.parametrize("time", [5, 1000, 1000.5, 2**32])
def test_an_equal_copy_is_read_whatever_its_time(shared_cluster, tmp_path, format, time):
    assert run(shared_cluster, tmp_path, format, [1, 2, 3], time).stdout == "6\n"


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


def test_a_large_parquet_copy_that_differs_in_one_value_is_refused(shared_cluster, tmp_path):
    for name, odd in ("program", 5), ("nodes", 6):
        rows = pl.select(n=pl.int_range(200_000)).with_columns(pl.col("n").replace(123_456, odd))
        (tmp_path / name).mkdir()
        pq.write_table(
            rows.to_arrow(),
            path := tmp_path / name / "a.parquet",
            compression="none",
            use_dictionary=False,
            write_statistics=False,
        )
        os.utime(path, (1000, 1000))
    result = shared_cluster.run(PROGRAM, "parquet", tmp_path / "nodes", tmp_path / "program", check=False)
    assert "differs from the program's" in result.stderr


IN_WORKERS = """
    import os, pathlib, sys
    import drumline as dl
    from drumline.runtime.tasks.setting import folders

    def total(name, rows):
        path = pathlib.Path("/proc/self/cwd", name)
        if name.startswith("written"):
            (path / "new.csv" if path.is_dir() else path).write_text("n\\n50\\n")
        if name.startswith("chmod"):
            path.chmod(0o755)
        if name.startswith("locked"):
            (path / ".lock").touch()
        if name.startswith("passed"):
            path.touch()
        if name.startswith("written_with_an_old_time"):
            os.utime(path, (1000, 1000))
        try:
            return (dl.read_csv(path) if rows is None else rows).collect()["n"].sum()
        except dl.DataLostError as error:
            return "refused" if name in str(error) and "differs from the program's" in str(error) else error

    @dl.remote
    class Reader:
        def total(self, name, rows):
            return total(name, rows)

    who, nodes, program, *names = sys.argv[1:]
    folders.present = lambda: nodes
    os.chdir(program)
    call = dl.remote(total) if who == "task" else Reader.remote().total
    passed = {name: dl.read_csv(f"/proc/self/cwd/{name}") for name in names if name.startswith("passed")}
    print(*(dl.get(call.remote(name, passed.get(name))) for name in names))
"""
# By what is read: the program's files, the nodes' files, and the result.
CASES = {
    "equal.csv": ({"": 1}, {"": 1}, "1"),
    "stale.csv": ({"": 1}, {"": 7}, "refused"),
    "longer.csv": ({"": 1}, {"": 77}, "refused"),
    "only_on_nodes.csv": ({}, {"": 2}, "2"),
    "written.csv": ({"": 10}, {}, "50"),
    "equal": ({"a.csv": 1, "b.csv": 2}, {"a.csv": 1, "b.csv": 2}, "3"),
    "lacking": ({"a.csv": 1, "b.csv": 2}, {"a.csv": 1}, "refused"),
    "lacking_a_day": ({"day=1/a.csv": 1, "day=2/a.csv": 2}, {"day=1/a.csv": 1}, "refused"),
    "extra": ({"a.csv": 1}, {"a.csv": 1, "b.csv": 2}, "refused"),
    "only_on_nodes": ({}, {"a.csv": 4}, "4"),
    "written": ({"a.csv": 1}, {"a.csv": 1}, "51"),
    "written_beside_a_stale_copy": ({"a.csv": 1, "b.csv": 2}, {"a.csv": 1}, "refused"),
    "written_scratch": ({"other.csv": 1}, {"new.csv": 1}, "50"),
    "written_with_an_old_time.csv": ({"": 10}, {}, "50"),
    "chmod.csv": ({"": 1}, {"": 7}, "refused"),
    "chmod": ({"a.csv": 1}, {"a.csv": 1, "b.csv": 2}, "refused"),
    "locked": ({"a.csv": 1, "b.csv": 2}, {"a.csv": 1}, "refused"),
    "passed.csv": ({"": 1}, {"": 7}, "refused"),
    "passed_equal.csv": ({"": 1}, {"": 1}, "1"),
}


@pytest.mark.parametrize("who", ["task", "actor"])
def test_a_query_that_a_worker_runs_is_held_to_the_programs_files(shared_cluster, tmp_path, who):
    for name, (*by_host, _) in CASES.items():
        for host, files in zip(["program", "nodes"], by_host, strict=True):
            for file, value in files.items():
                (path := tmp_path / host / name / file).parent.mkdir(parents=True, exist_ok=True)
                path.write_text(f"n\n{value}\n")
    printed = shared_cluster.run(IN_WORKERS, who, tmp_path / "nodes", tmp_path / "program", *CASES).stdout
    assert printed.split() == [result for *_, result in CASES.values()]


def test_a_workers_stale_copy_is_refused_after_another_has_touched_it(shared_cluster, tmp_path):
    for host, value in ("program", 1), ("nodes", 7):
        (tmp_path / host).mkdir()
        (tmp_path / host / "a.csv").write_text(f"n\n{value}\n")
    touch = "dl.get(dl.remote(lambda: 0).remote()), pathlib.Path(nodes, 'a.csv').touch()"
    program = IN_WORKERS.replace("os.chdir(program)", f"os.chdir(program), {touch}")
    result = shared_cluster.run(program, "task", tmp_path / "nodes", tmp_path / "program", "a.csv")
    assert result.stdout.strip() == "refused"


def test_a_report_that_comes_as_the_program_exits_prints_no_traceback(shared_cluster):
    program = """
        import asyncio, atexit, concurrent.futures.thread
        import drumline as dl
        from drumline.runtime.session.session_calls import CallInSession, answer_call

        async def call():
            await answer_call(None, None, CallInSession(b""))

        @atexit.register
        def late_call():
            try:
                asyncio.run(call())
            except dl.Error as error:  # Only other errors are logged.
                print(error)
    """
    assert shared_cluster.run(program).stdout == "the program is ending\n"


SIZE = 300_000


def overwrite(path, at=None):
    """In place, with its old size and time. With no place, only the ctime moves."""
    before = path.stat().st_ctime_ns
    if at is not None:
        with open(path, "r+b") as file:
            file.seek(at)
            file.write(b"x")
    wait_for(lambda: os.utime(path, (1000, 1000)) or path.stat().st_ctime_ns != before, "a new ctime")


@pytest.fixture
def hosts(tmp_path, monkeypatch):
    """Twenty listed files, a node with copies, the calls that it makes, and what the program digests."""
    storage, calls, digested = local.LocalStorage(), [], []
    for host in "node", "program":
        (tmp_path / host).mkdir()
        for index in range(20):
            (path := tmp_path / host / str(index)).write_bytes(bytes(SIZE))
            os.utime(path, (1000, 1000))
    monkeypatch.chdir(tmp_path / "node")

    def listed(name):
        with contextlib.chdir(tmp_path / "program"):
            return local.LocalStorage().find(str(name))

    def in_program(_, function, readings, *more):
        calls.append(readings)
        with contextlib.chdir(tmp_path / "program"):
            return function(readings, *more)

    def counted(file, ranges, real=ledger.digest_of):
        digested.append(file.name)
        return real(file, ranges)

    def read(file, start=0, count=-1):
        with storage.open(file) as stream:
            stream.seek(start)
            return stream.read(count)

    files = [listed(index) for index in range(20)]
    monkeypatch.setattr(ledger, "digest_of", counted)
    monkeypatch.setattr(local, "call_in_session", in_program)
    monkeypatch.setattr(local, "ask_driver", lambda *call: in_program(None, *call))
    monkeypatch.setattr(local, "in_worker", lambda: True)
    monkeypatch.setattr(local, "current_worker", lambda: SimpleNamespace(node=SimpleNamespace(id="n1")))
    return SimpleNamespace(
        storage=storage,
        listed=listed,
        read=read,
        read_all=lambda: [read(file) for file in files],
        calls=calls,
        digested=digested,
    )


def test_a_task_asks_for_all_files_together_and_the_program_reads_each_once(hosts):
    for _ in range(2):
        with local.checking_copies():
            hosts.read_all()
    assert list(map(len, hosts.calls)) == [20, 20, 20]  # The first asks again, since the program must read.
    assert len(hosts.digested) == 20


def test_the_program_reads_nothing_for_workers_that_share_its_disk(hosts):
    with contextlib.chdir("../program"):
        hosts.read_all()
    assert not hosts.digested


def test_the_program_reads_the_hard_links_of_a_file_once(hosts, tmp_path):
    for host in "node", "program":
        os.link(tmp_path / host / "0", tmp_path / host / "link")
    for name in "0", "link":
        hosts.read(hosts.listed(name))
    assert hosts.digested == ["0"]


@pytest.mark.parametrize("at", [0, 50_000, SIZE - 1])
@pytest.mark.parametrize(
    ("edited", "newer"), [(a, b) for a in ("node", "program") for b in ("node", "program")]
)
def test_a_copy_that_differs_in_any_byte_is_refused_whichever_is_newer(hosts, tmp_path, edited, newer, at):
    overwrite(tmp_path / edited / "13", at)
    overwrite(tmp_path / newer / "13")
    with pytest.raises(dl.DataLostError, match="copy of 13 on node n1 differs"):
        hosts.read(hosts.listed(13))


def test_a_stale_copy_is_reported_in_place_of_the_error_that_it_caused(hosts, tmp_path):
    overwrite(tmp_path / "node" / "13", 50_000)
    with pytest.raises(dl.DataLostError, match="copy of 13 on node n1 differs"), local.checking_copies():
        hosts.read_all()
        raise dl.InputError("a bad value")


def test_a_change_to_the_programs_file_during_the_task_is_noticed(hosts, tmp_path):
    with pytest.raises(dl.DataLostError, match="has changed since"), local.checking_copies():
        hosts.read_all()
        (tmp_path / "program" / "7").write_bytes(bytes(SIZE))


@pytest.mark.parametrize("host", ["node", "program"])
def test_a_new_ctime_between_two_reads_is_no_change(hosts, tmp_path, host):
    file = hosts.listed(0)
    with contextlib.chdir(tmp_path / host):
        hosts.read(file, 0, 100_000)
        overwrite(tmp_path / "program" / "0")
        assert len(hosts.read(file, 200_000)) == 100_000


@pytest.mark.parametrize("host", ["node", "program"])
def test_an_overwrite_between_two_reads_is_refused(hosts, tmp_path, host):
    file = hosts.listed(0)
    with contextlib.chdir(tmp_path / host):
        hosts.read(file, 0, 100_000)
        for each in "node", "program":
            overwrite(tmp_path / each / "0", 50_000)
        with pytest.raises(dl.DataLostError, match="replaced or overwritten"):
            hosts.read(file, 200_000)


@pytest.mark.parametrize("at", [None, 10], ids=["only its ctime", "a byte"])
def test_a_file_that_is_touched_while_it_is_read_is_refused_only_if_it_changed(hosts, tmp_path, at):
    refusal = pytest.raises(dl.DataLostError) if at else contextlib.nullcontext()
    with refusal, hosts.storage.open(hosts.listed(0)) as stream:
        stream.read(100_000)
        overwrite(tmp_path / "node" / "0", at)
        stream.read()


def test_a_chmod_on_a_shared_disk_makes_the_program_read_only_what_was_read_before(hosts, tmp_path):
    with contextlib.chdir("../program"):
        hosts.read(hosts.listed(0), 0, 100_000)
        for index in range(20):
            overwrite(tmp_path / "program" / str(index))
        hosts.read_all()
    assert hosts.digested == ["0"]


CUT_SHORT = """
    import os, sys
    import polars as pl
    import pyarrow.parquet as pq
    import drumline as dl

    def write(value, mode):
        rows = pl.select(n=pl.repeat(value, 3_000_000, dtype=pl.Int64)).to_arrow()
        with open(path, mode) as file:
            pq.write_table(rows, file, row_group_size=100_000, compression="none", use_dictionary=False)

    def overwrite_once(frame):
        if len(frame) > 1000 and not os.path.exists(path + ".done"):
            write(2, "r+b"), open(path + ".done", "w").close()
        return frame

    path = sys.argv[1]
    write(1, "wb")
    rows = dl.read_parquet(path).map_batches(overwrite_once, schema={"n": pl.Int64})
    print(rows.limit(1000).collect()["n"].unique().to_list())
"""


def test_an_overwrite_is_noticed_by_a_query_that_stops_reading_early(shared_cluster, tmp_path):
    result = shared_cluster.run(CUT_SHORT, tmp_path / "a.parquet", check=False)
    assert "DataLostError" in result.stderr and not result.stdout, result.output


def test_a_change_is_reported_though_the_reader_was_dropped(hosts, tmp_path):
    def read():
        with hosts.storage.open(hosts.listed(0)) as stream:
            yield stream.read(100_000)

    with pytest.raises(dl.DataLostError, match="replaced or overwritten"), local.checking_copies():
        next(reader := read())
        overwrite(tmp_path / "node" / "0", 10)
        del reader
