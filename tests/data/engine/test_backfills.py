"""Programs that keep their own marks, or mix writes to a table with writes to its partitions."""

import os

import polars as pl
import pytest

from tests.data.engine.test_stopped_programs import kept, run

DAYS = """
import shutil

def write_days(rows):
    rows.write_parquet(HERE / "out", partition_by="day", overwrite=True)

for day in "ab":
    write(read(f"in/{day}.parquet"), f"out/day={day}")
"""
OTHER_ROWS = "write_days(dl.range(1).select(v=c('id') + 7, day=pl.lit('a')))"
INBOX = """import tempfile
if not is_first("began"):
    pl.DataFrame(dict(v=[3])).write_parquet(HERE / "in/b.parquet")
new = sorted((HERE / "in").iterdir())
{}
point("written")
[each.unlink() for each in new]
point("taken")
"""


def arrive(folder, **days):
    for name, values in days.items():
        pl.DataFrame({"v": values}).write_parquet(folder / f"in/{name}.parquet", mkdir=True)


def rows_in(folder):
    return sorted(pl.read_parquet(folder / "out/**/*.parquet")["v"])


@pytest.mark.parametrize("way", ["loss", "retry"])
@pytest.mark.parametrize("stops", ["b-done", "b-written c-written"])
def test_a_backfill_from_files_skips_the_days_that_it_has_marked(shared_cluster, tmp_path, way, stops):
    arrive(tmp_path, a=[1], b=[2], c=[3])
    program = """
for day in [day for day in "abc" if not (HERE / f"done {day}").exists()]:
    append(read(f"in/{day}.parquet"), "out")
    point(f"{day}-written")
    (HERE / f"done {day}").touch()
    point(f"{day}-done")
"""
    job = run(shared_cluster, tmp_path, program, way, stops)
    assert not job.returncode, job.output
    assert rows_in(tmp_path) == [1, 2, 3]


def test_a_round_whose_number_is_the_programs_process_id_is_not_repeated(shared_cluster, tmp_path):
    program = """
for shard in dl.once("pid", os.getpid), 0:
    append(dl.range(1).select(v=c("id") + int(shard > 0)), "out")
    point("written")
"""
    job = run(shared_cluster, tmp_path, program, "loss", "written")
    assert not job.returncode, job.output
    assert rows_in(tmp_path) == [0, 1]


def run_on_inbox(cluster, folder, steps, stop):
    arrive(folder, a=[1, 2])
    pl.DataFrame({"v": [0]}).write_parquet(folder / "out/first.parquet", mkdir=True)
    return run(cluster, folder, INBOX.format(steps), "loss", stop)


@pytest.mark.parametrize("stop", ["written", "taken"])
@pytest.mark.parametrize(
    "steps",
    [
        "append(dl.read_parquet(new).unique(), 'out')",
        "append(dl.from_polars(pl.read_parquet(new)), 'out')",
        "write(dl.read_parquet(new), 'stage'); append(read('stage'), 'out')",
    ],
    ids=["files", "memory", "staged"],
)
def test_files_that_arrive_before_a_restart_are_not_taken_for_appended(shared_cluster, tmp_path, steps, stop):
    job = run_on_inbox(shared_cluster, tmp_path, steps, stop)
    assert "Nothing was written" in job.output and (tmp_path / "in/b.parquet").exists()
    assert rows_in(tmp_path) == [0, 1, 2]


@pytest.mark.parametrize("rows", ["dl.read_parquet(new)", "read('in').filter(c('v') > 0)"])
def test_an_append_by_row_adds_the_files_that_have_come_since(shared_cluster, tmp_path, rows):
    job = run_on_inbox(shared_cluster, tmp_path, f"append({rows}, 'out')", "written")
    assert not job.returncode and rows_in(tmp_path) == [0, 1, 2, 3], job.output


def test_an_append_from_two_readers_is_refused_if_one_has_grown(shared_cluster, tmp_path):
    steps = "append(dl.concat([read('in'), read('in/a.parquet')]), 'out')"
    job = run_on_inbox(shared_cluster, tmp_path, steps, "written")
    assert "Nothing was written" in job.output and rows_in(tmp_path) == [0, 1, 1, 2, 2], job.output


def test_an_append_by_row_whose_first_files_have_gone_is_refused(shared_cluster, tmp_path):
    job = run_on_inbox(shared_cluster, tmp_path, "append(dl.read_parquet(new), 'out')", "taken")
    assert "Nothing was written" in job.output and rows_in(tmp_path) == [0, 1, 2]


@pytest.mark.parametrize("files", [1, 63])
def test_a_folder_may_grow_before_each_restart(shared_cluster, tmp_path, files):
    arrive(tmp_path, **{f"f{at}": [0] for at in range(files)})
    program = """
for at in 1, 2:
    if (HERE / f"stopped {at}").exists() and is_first(f"came {at}"):
        pl.DataFrame(dict(v=[at])).write_parquet(HERE / f"in/{at}.parquet")
append(read("in").map_batches(lambda rows: rows), "out")
seen["all"] = values("out")
[point(each) for each in "123"]
"""
    job = run(shared_cluster, tmp_path, program, "loss", "1 2 3")
    assert not job.returncode and rows_in(tmp_path) == [*[0] * files, 1, 2], job.output


@pytest.mark.parametrize("has_row_between", [False, True])
@pytest.mark.parametrize("has_once", [False, True])
def test_a_cutoff_from_the_clock_needs_once(shared_cluster, tmp_path, has_row_between, has_once):
    pl.DataFrame({"v": [0]}).write_parquet(tmp_path / "out/first.parquet", mkdir=True)
    program = f"""
now = {kept("dt.datetime.now()", has_once)}
if is_first("began"):
    times = [now, now + dt.timedelta(milliseconds={has_row_between})]
    pl.DataFrame(dict(v=[1, 2], at=times)).write_parquet(HERE / "in/a.parquet", mkdir=True)
append(read("in").filter(c("at") <= now).select("v"), "out")
point("written")
"""
    job = run(shared_cluster, tmp_path, program, "loss", "written")
    assert bool(job.returncode) == ("brings other files or rows" in job.output) != has_once, job.output
    assert rows_in(tmp_path) == [0, 1, 2][: 3 - has_row_between]


def test_many_files_that_are_fetched_again_count_by_their_bytes(shared_cluster, tmp_path):
    program = """
rows = pl.DataFrame(dict(v=[1 if is_first("began") else 2]))
[rows.write_parquet(HERE / f"in/{at}.parquet", mkdir=True) for at in range(70)]
append(read("in"), "out")
point("written")
"""
    assert "brings other files" in run(shared_cluster, tmp_path, program, "loss", "written").output


def test_the_next_file_is_not_taken_for_the_last_though_their_names_are_times(shared_cluster, tmp_path):
    steps = """
new = [new[-1].rename(HERE / f"in/{dt.datetime.now():%Y-%m-%dT%H:%M:%S.%f}.parquet")]
append(dl.read_parquet(new), "out")
"""
    assert "Nothing was written" in run_on_inbox(shared_cluster, tmp_path, steps, "taken").output


@pytest.mark.parametrize(
    "steps",
    [
        "append(read('in').unique(), 'out')",
        "write(read('in'), stage := tempfile.mkdtemp(dir=HERE)); append(read(stage), 'out')",
        "append(dl.from_polars(pl.read_parquet(new).sum()), 'out')",
        "write(dl.from_polars(pl.read_parquet([*HERE.glob('out/*.parquet'), *new])), 'out')",
        "append(dl.from_polars(pl.read_parquet(new).sum() / 1).select(c('v').cast(int)), 'out')",
        "write(dl.from_polars(pl.read_parquet([*HERE.glob('out/*.parquet'), *new]).sum()), 'out')",
        "write(read('out').with_columns(c('v') + len(new)), 'out')",
    ],
    ids=[
        "whole folder",
        "staged folder",
        "as many rows",
        "table in memory",
        "other floats",
        "as many in all",
        "other query",
    ],
)
def test_a_file_that_the_program_marks_itself_is_not_lost(shared_cluster, tmp_path, steps):
    job = run_on_inbox(shared_cluster, tmp_path, steps, "written")
    assert "brings other files or rows" in job.output and (tmp_path / "in/b.parquet").exists()


UNEXPLAINED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it may have marked its first input"
)


@pytest.mark.parametrize(
    "edit", ["# Mended.\n", pytest.param("", marks=UNEXPLAINED)], ids=["edited", "unedited"]
)
def test_only_a_retry_writes_new_rows_from_memory_to_a_table_that_it_has_not_read(
    shared_cluster, tmp_path, edit
):
    steps = "write(dl.from_polars(pl.read_parquet(new).sum()), 'out')"
    job = run_on_inbox(shared_cluster, tmp_path, steps, "written")
    assert "Nothing was written" in job.output and rows_in(tmp_path) == [3], job.output
    job = run(shared_cluster, tmp_path, edit + INBOX.format(steps), "loss", "written")
    assert not job.returncode and rows_in(tmp_path) == [6], job.output


def test_a_replacement_of_the_same_size_is_noticed_among_many_files(shared_cluster, tmp_path):
    arrive(tmp_path, **{f"f{at}": [1] for at in range(70)})
    for each in (tmp_path / "in").iterdir():
        os.utime(each, (1, 1))
    program = """
is_first("began") or pl.DataFrame(dict(v=[2])).write_parquet(HERE / "in/f0.parquet")
append(read("in"), "out")
point("written")
"""
    assert "brings other files" in run(shared_cluster, tmp_path, program, "loss", "written").output


@pytest.mark.parametrize("files", ["[*HERE.glob('out/*.parquet'), *new]", "new"])
def test_new_rows_from_memory_are_not_lost_above_an_unfinished_run(shared_cluster, tmp_path, files):
    steps = f"""
write(dl.from_polars(pl.read_parquet({files})), "out")
PROGRAM = os.getpid()
dl.train(lambda gang: is_first("lost") and (os.kill(PROGRAM, signal.SIGKILL), wait("never")), workers=1)
"""
    job = run_on_inbox(shared_cluster, tmp_path, steps, "")
    assert "brings other files or rows" in job.output and (tmp_path / "in/b.parquet").exists()


def test_a_retry_that_gives_a_refused_append_a_key_does_not_repeat_it(shared_cluster, tmp_path):
    assert run_on_inbox(shared_cluster, tmp_path, "append(read('in').unique(), 'out')", "written").returncode
    edited = INBOX.format("dl.once('add', lambda: append(read('in').unique(), 'out'))")
    job = run(shared_cluster, tmp_path, edited, "loss", "written")
    assert rows_in(tmp_path) == [0, 1, 2] and "Nothing was written" in job.output, job.output


GROWN = """
def lose(gang):
    if is_first("lost"):
        os.kill(PROGRAM, signal.SIGKILL)
        wait("never")

PROGRAM = os.getpid()
is_first("began") or pl.DataFrame(dict(v=[3])).write_parquet(HERE / "in/b.parquet")
{}
append(read("in"), "out")
point("written")
dl.train(lose, workers=1)
{}
"""
STAGED = GROWN.replace("append(", "write(")
DATABASE = "import sqlite3; sqlite3.connect(HERE / 'marks.db').close()"


@pytest.mark.parametrize(
    "above, below, stop, refusal",
    [
        ("", "", "", ""),
        ("", "(HERE / 'in/b.parquet').unlink()", "", "was left in place"),
        ("new = os.listdir(HERE / 'in')", "seen['done'] = new", "", "has now listed that file"),
        ("", "os.system('true')", "", "in/b.parquet. The program would now have started a child"),
        (DATABASE, "", "", "opened a database"),
        (
            "import socket as s",
            "s.create_connection((own := s.create_server(('127.0.0.1', 0))).getsockname())",
            "",
            "made a connection",
        ),
        ("(HERE / 'mark').exists()", "(HERE / 'mark').write_text('now')", "", "after looking at it"),
        ("", "dl.range(1).map_batches(lambda rows: os.system('true') or rows).collect()", "", "a child"),
    ],
    ids=["no marks", "deleted", "listed", "child", "database", "connection", "file", "child of a worker"],
)
def test_a_file_that_a_write_leaves_out_is_not_marked(shared_cluster, tmp_path, above, below, stop, refusal):
    arrive(tmp_path, a=[1, 2])
    pl.DataFrame({"v": [0]}).write_parquet(tmp_path / "out/first.parquet", mkdir=True)
    job = run(shared_cluster, tmp_path, STAGED.format(above, below), "loss", stop)
    assert bool(job.returncode) == bool(refusal) and refusal in job.output, job.output
    is_refused_at_the_write = above == DATABASE or "listdir" in above
    assert ("leaves out files" in job.output) != is_refused_at_the_write and (
        tmp_path / "in/b.parquet"
    ).exists()
    assert rows_in(tmp_path) == [1, 2]


@pytest.mark.parametrize("call", ["{}", "dl.get(dl.remote(lambda: {}).remote())"], ids=["program", "task"])
@pytest.mark.parametrize("has_once", [False, True])
def test_no_append_above_an_unfinished_run_leaves_a_new_file_out(shared_cluster, tmp_path, call, has_once):
    arrive(tmp_path, a=[1, 2])
    pl.DataFrame({"v": [0]}).write_parquet(tmp_path / "out/first.parquet", mkdir=True)
    listing = "files = dl.once('input', lambda: sorted(HERE.glob('in/*')))" * has_once
    call = call.format('append(dl.read_parquet(files), "out")' if has_once else 'append(read("in"), "out")')
    program = GROWN.format(listing, DATABASE * has_once).replace('append(read("in"), "out")', call)
    job = run(shared_cluster, tmp_path, program, "loss", "")
    assert bool(job.returncode) == ("Nothing was written" in job.output) != has_once, job.output
    assert rows_in(tmp_path) == [0, 1, 2]


def test_no_child_gets_to_delete_a_left_out_file_and_the_advice_works(shared_cluster, tmp_path):
    arrive(tmp_path, a=[1, 2])
    pl.DataFrame({"v": [0]}).write_parquet(tmp_path / "out/first.parquet", mkdir=True)
    program = STAGED.format("", "os.system(f'rm {HERE}/in/*')")
    job = run(shared_cluster, tmp_path, program, "loss", "")
    assert job.returncode and "move the new files away" in job.output, job.output
    (tmp_path / "in/b.parquet").rename(tmp_path / "b.parquet")
    (tmp_path / "began").unlink()  # Or it would come again.
    job = run(shared_cluster, tmp_path, program, "loss", "")
    assert not job.returncode and rows_in(tmp_path) == [1, 2], job.output


@pytest.mark.parametrize(
    "how, gap_ms, has_once, rows",
    [
        ("append", 0, False, [0, 1, 2]),
        ("append", 1, False, [0, 1]),
        ("append", 1, True, [0, 1]),
        ("write", 1, False, [1, 2]),
        ("write", 1, True, [1]),
    ],
)
def test_a_later_cutoff_above_an_unfinished_run(shared_cluster, tmp_path, how, gap_ms, has_once, rows):
    refusal = "brings other files or rows" * (how == "append" and not has_once)
    pl.DataFrame({"v": [0]}).write_parquet(tmp_path / "out/first.parquet", mkdir=True)
    program = f"""
now, PROGRAM = {kept("dt.datetime.now()", has_once)}, os.getpid()
if is_first("began"):
    times = [now, now + dt.timedelta(milliseconds={gap_ms})]
    pl.DataFrame(dict(v=[1, 2], at=times)).write_parquet(HERE / "in/a.parquet", mkdir=True)
{how}(read("in").filter(c("at") <= now).select("v"), "out")
dl.train(lambda gang: is_first("lost") and (os.kill(PROGRAM, signal.SIGKILL), wait("never")), workers=1)
{DATABASE}
"""
    job = run(shared_cluster, tmp_path, program, "loss", "")
    assert bool(job.returncode) == bool(refusal) and refusal in job.output, job.output
    assert rows_in(tmp_path) == rows


@pytest.mark.parametrize(
    "steps",
    [
        "append(read('in'), 'out')",
        "write(read('in'), 'stage'); append(read('stage'), 'out')",
        "write(read('in'), stage := tempfile.mkdtemp(dir=HERE)); append(read(stage), 'out')",
        "append(dl.from_polars(timed), 'out')",
        "write(dl.from_polars(pl.concat([*map(pl.read_parquet, HERE.glob('out/part*')), timed])), 'out')",
    ],
)
@pytest.mark.parametrize("has_once", [False, True])
def test_an_append_stands_if_its_input_is_only_fetched_again(shared_cluster, tmp_path, steps, has_once):
    is_refused = "timed" in steps and not has_once
    program = f"""import tempfile
(rows := pl.DataFrame(dict(v=[1, 2]))).write_parquet(HERE / "in/a.parquet", mkdir=True)
timed = rows.with_columns(at=dt.datetime.now(), seconds=c("v") * dl.once("took", time.process_time))
{kept(f"({steps.replace(';', ',')})", has_once)}
point("written")
"""
    job = run(shared_cluster, tmp_path, program, "loss", "written")
    assert bool(job.returncode) == ("Nothing was written" in job.output) == is_refused, job.output
    assert rows_in(tmp_path) == [1, 2]


@pytest.mark.parametrize(
    "steps",
    [
        "append(read('in').filter(pl.lit(id) != ''), 'out')",
        "write(read('in'), stage := f'stage {id}'); append(read(stage), 'out')",
    ],
)
@pytest.mark.parametrize("has_once", [False, True])
def test_an_id_in_a_query_or_a_path_needs_once(shared_cluster, tmp_path, steps, has_once):
    steps = f"id = {kept('os.urandom(8).hex()', has_once)}; {steps}"
    arrive(tmp_path, a=[1, 2])
    pl.DataFrame({"v": [0]}).write_parquet(tmp_path / "out/first.parquet", mkdir=True)
    job = run(shared_cluster, tmp_path, f"{steps}; point('written')", "loss", "written")
    assert bool(job.returncode) == ("Nothing was written" in job.output) != has_once, job.output
    assert rows_in(tmp_path) == [0, 1, 2]


@pytest.mark.parametrize(
    "last, corrected, rows",
    [
        ("write_days(read('out').unique())", "a", [3, 5]),
        ("write_days(read('out').with_columns(c('v') * 10))", "ab", [30, 30, 30, 30]),
        ("write_days(read('out').with_columns(c('v') * 10))", "a", None),
        (OTHER_ROWS, "a", [7]),
    ],
    ids=["compaction", "rewrite of all", "rewrite of some", "other rows"],
)
def test_a_tables_write_covers_the_partitions_that_a_retry_has_corrected(
    shared_cluster, tmp_path, last, corrected, rows
):
    program = f"{DAYS}{last}; sys.exit(3)"
    arrive(tmp_path, a=[1, 1], b=[5, 5])
    assert run(shared_cluster, tmp_path, program, "retry", "").returncode == 3
    arrive(tmp_path, **{day: [3, 3] for day in corrected})
    for _ in range(2):
        job = run(shared_cluster, tmp_path, program, "retry", "")
        if rows:
            assert job.returncode == 3 and rows_in(tmp_path) == rows, job.output
        else:
            assert "only some have that change" in job.output


REFUSED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the day may have gone above the write"
)


@pytest.mark.parametrize(
    "last, rows",
    [
        (OTHER_ROWS, [7]),
        ("write_days(read('out').filter(c('day') != 'a'))", [2]),
        pytest.param(
            "write_days(read('out').select('day', c('v') * 2)); shutil.rmtree(HERE / 'out/day=a')",
            [4],
            marks=REFUSED,
        ),
    ],
    ids=["other rows", "filter", "deletion"],
)
def test_a_restart_does_not_bring_back_a_partition_that_has_gone(shared_cluster, tmp_path, last, rows):
    arrive(tmp_path, a=[1], b=[2])
    job = run(shared_cluster, tmp_path, f"{DAYS}{last}; point('end')", "loss", "end")
    assert not job.returncode and rows_in(tmp_path) == rows, job.output
