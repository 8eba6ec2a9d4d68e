"""A backfill, scoring and publishing end as without a fault, wherever their program is lost or fails."""

import json
import os

import polars as pl
import pytest

from tests.data.engine.test_replaced_writers import submit

# An attempt stops at the first of the named points at which none has stopped.
STEPS = """
import datetime as dt, json
import numpy as np

HERE, way, stops, c = pathlib.Path(sys.argv[2]), sys.argv[3], sys.argv[4].split(), pl.col
seen = {}

def point(name):
    if name in stops and is_first(f"stopped {name}"):
        sys.exit(3) if way == "retry" else os.kill(os.getpid(), signal.SIGKILL)

def read(name):
    return dl.read_parquet(HERE / name)

def write(rows, name):
    rows.write_parquet(HERE / name, overwrite=True)

def append(rows, name):
    write(dl.concat([read(name), rows]) if (HERE / name).exists() else rows, name)

def values(name):
    return sorted(read(name).collect()["v"])

def fit(gang):
    gang.track(w=(w := np.zeros(1)))
    for epoch in gang.epochs(1):
        w += RATE

def score(rows):
    return rows.with_columns(v=c("v") * int(dl.load_checkpoint(HERE.name).state["w"][0]))

RATE = 3
"""
END = """
(HERE / "seen").write_text(json.dumps(seen))
"""
PROGRAMS = {
    "backfill": (
        """
for day in (1, 2):
    write(dl.range(1).select(v=c("id") + day), "stage")
    point(f"{day}a")
    append(read("stage"), "out")
    point(f"{day}b")
    seen[day] = values("out")
""",
        {"1": [1], "2": [1, 2]},
        [1, 2],
    ),
    "backfill with marks": (
        """
for day in [day for day in (1, 2, 3) if not (HERE / f"done {day}").exists()]:
    append(dl.from_polars(pl.DataFrame({"v": [day]})), "out")
    point(f"{day}a")
    (HERE / f"done {day}").touch()
    point(f"{day}b")
seen["all"] = values("out")
""",
        {"all": [1, 2, 3]},
        [1, 2, 3],
    ),
    "scoring": (
        """
seen["before"] = values("out")
dl.train(fit, workers=1, name=HERE.name)
point("1a")
write(read("out").map_batches(score), "scores")
point("1b")
write(read("scores"), "out")
point("2a")
seen["after"] = values("out")
""",
        {"before": [1], "after": [3]},
        [3],
    ),
    "publishing": (
        """
seen["before"] = total = sum(values("out"))
row = pl.DataFrame({"v": [total + 1]}).with_columns(at=dl.once("now", dt.datetime.now))
write(dl.from_polars(row.with_columns(seconds=dl.once("took", time.process_time))), "metrics")
point("1a")
append(dl.from_polars(row), "history")
point("1b")
append(read("history").select("v"), "out")
point("2a")
seen["after"] = values("metrics"), values("history")
""",
        {"before": 1, "after": [[2], [2]]},
        [1, 2],
    ),
}
STOPS = ["1a 2b", "1b 2a"]
if os.environ.get("DRUMLINE_ALL_STOPS"):  # For a search, which takes minutes.
    STOPS += ["1a", "1b", "2a", "2b", "3a", "1b 3a"]


def run(cluster, folder, program, way, stops):
    for _ in range(len(stops.split()) + 1):
        options = [f"--key={folder.name}"]
        job = submit(cluster, STEPS + program + END, folder, way, stops, options=options, check=False)
        if job.returncode != 3:
            break
    return job


def retry(cluster, folder, program, stop, is_edited):
    for edit in "", "# Mended.\n" * is_edited:
        source, options = STEPS + edit + program + END, [f"--key={folder.name}"]
        job = submit(cluster, source, folder, "retry", stop, options=options, check=False)
    return job


def kept(value, has_once):
    return f"dl.once('value', lambda: {value})" if has_once else value


def begin(folder):
    (folder / "out").mkdir()
    pl.DataFrame({"v": [1]}).write_parquet(folder / "out/first.parquet")


@pytest.mark.parametrize("stops", STOPS)
@pytest.mark.parametrize("way", ["loss", "retry"])
@pytest.mark.parametrize("name", PROGRAMS)
def test_it_is_right_and_not_refused(shared_cluster, tmp_path, name, way, stops):
    program, seen, rows = PROGRAMS[name]
    if "backfill" not in name:
        begin(tmp_path)
    job = run(shared_cluster, tmp_path, program, way, stops)
    assert not job.returncode, job.output
    assert json.loads((tmp_path / "seen").read_text()) == seen
    assert sorted(pl.read_parquet(tmp_path / "out")["v"]) == rows


@pytest.mark.parametrize("way, stop, table", [("loss", "1a", "metrics"), ("retry", "1b", "history")])
def test_publishing_is_refused_if_it_reads_the_clock_outside_once(shared_cluster, tmp_path, way, stop, table):
    begin(tmp_path)
    program = PROGRAMS["publishing"][0].replace('dl.once("now", dt.datetime.now)', "dt.datetime.now()")
    assert "Nothing was written" in run(shared_cluster, tmp_path, program, way, stop).output
    assert [pl.read_parquet(tmp_path / each)["v"].to_list() for each in (table, "out")] == [[2], [1]]


def test_an_edited_retry_publishes_its_own_scores_from_memory(shared_cluster, tmp_path):
    program = """
RATE = {}
dl.train(fit, workers=1, name=HERE.name)
write(dl.from_polars(score(pl.DataFrame({{"v": [1]}}))), "out")
seen["out"] = values("out")
sys.exit(3)
"""
    for rate in 3, 4:
        assert run(shared_cluster, tmp_path, program.format(rate), "retry", "").returncode == 3
        assert pl.read_parquet(tmp_path / "out")["v"].to_list() == [rate]


def test_a_retry_does_not_apply_a_change_twice_that_goes_through_polars(shared_cluster, tmp_path):
    begin(tmp_path)
    program = "write(dl.from_polars(pl.read_parquet(HERE / 'out') * 2), 'out'); point('1a')"
    assert "Nothing was written" in retry(shared_cluster, tmp_path, program, "1a", is_edited=True).output
    assert pl.read_parquet(tmp_path / "out")["v"].to_list() == [2]


@pytest.mark.parametrize("source, is_refused, value", [("out", True, 2), ("in", False, 14)])
def test_a_retry_hears_what_a_task_on_another_host_reads(shared_cluster, tmp_path, source, is_refused, value):
    begin(tmp_path)
    program = f"""
from drumline.runtime.reruns import opened_folders
opened_folders.machine_name = lambda: "another host"
opened_folders.OpenedFolders._take = lambda *_: None

pl.select(v=6 if is_first("began") else 7).write_parquet(HERE / "in/a.parquet", mkdir=True)
write(dl.from_polars(dl.get(dl.remote(lambda: pl.read_parquet(HERE / "{source}") * 2).remote())), "out")
point("1a")
"""
    job = retry(shared_cluster, tmp_path, program, "1a", is_edited=True)
    assert pl.read_parquet(tmp_path / "out")["v"].to_list() == [value], job.output
    assert ("Nothing was written" in job.output) == is_refused


@pytest.mark.parametrize(
    "steps",
    [
        "write(read('out').join(read('factors'), on='v').select(v='by'), 'next'); write(read('next'), 'out')",
        "by = read('out').join(read('factors'), on='v').collect()['by'].item(); print(by); "
        "write(read('out').select(c('v') * 2), 'out')",
    ],
    ids=["write", "query"],
)
def test_a_retry_does_not_pass_over_a_corrected_input(shared_cluster, tmp_path, steps):
    begin(tmp_path)
    for factor, is_refused in (2, False), (5, True):
        pl.DataFrame({"v": [1], "by": [factor]}).write_parquet(tmp_path / "factors/a.parquet", mkdir=True)
        job = run(shared_cluster, tmp_path, f"{steps}; sys.exit(3)", "retry", "")
        assert ("above a write that had replaced" in job.output) == is_refused
        assert pl.read_parquet(tmp_path / "out")["v"].to_list() == [2]


@pytest.mark.parametrize("way", ["loss", "retry"])
def test_a_backfill_that_trains_on_one_staging_folder_goes_on(shared_cluster, tmp_path, way):
    program = """
def total(gang):
    return sum(int(batch["v"].sum()) for epoch in gang.epochs(1) for batch in epoch.batches(10))

for day in (1, 2):
    write(dl.range(1).select(v=c("id") + day), "stage")
    point(f"{day}a")
    result = dl.train(total, read("stage"), workers=1, name=HERE.name).values[0]
    append(dl.from_polars(pl.DataFrame({"v": [result]})), "out")
    point(f"{day}b")
"""
    job = run(shared_cluster, tmp_path, program, way, "1b 2a 2b")
    assert not job.returncode, job.output
    assert sorted(pl.read_parquet(tmp_path / "out")["v"]) == [1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rows may have been read from the folder")
def test_a_retry_publishes_other_rows_from_memory_after_reading_their_folder(shared_cluster, tmp_path):
    begin(tmp_path)
    program = """
print(pl.read_parquet(HERE / "out"))
write(dl.from_polars(pl.DataFrame({"v": [time.process_time()]})), "out")
point("1a")
"""
    assert not run(shared_cluster, tmp_path, program, "retry", "1a").returncode
