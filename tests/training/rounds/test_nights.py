"""Seeded nights of ordinary parts lose no row, double none and mix no values, wherever they are stopped.

DRUMLINE_NIGHTS=300 runs that many histories.
"""

import json
import os
import random
import re

import polars as pl
import pytest

from tests.data.engine.test_stopped_programs import run

HEAD = """import shutil, tempfile, threading, uuid
def step(key, fn):
    return dl.once(key, fn) if key in KEPT else fn()

def unmarked():
    marks = (HERE / "marks").read_text().split()
    return [str(each) for each in sorted((HERE / "in").iterdir()) if each.name not in marks]

def with_table(rows):
    return dl.concat([read("out"), rows]) if (HERE / "out").exists() else rows

def count(gang):
    gang.track(times=(times := np.zeros(100)))
    for epoch in gang.epochs(1):
        for batch in epoch.batches(1):
            while gang.step == 3 and (HERE / "hold").exists():
                time.sleep(0.02)
            times[batch["v"]] += 1
    return gang._steps._start.step, np.repeat(range(100), times.astype(int)).tolist()

def stop_once_saved(name):
    while True:
        try:
            dl.load_checkpoint(name, running=True)
            break
        except dl.ResumeError:
            time.sleep(0.02)
    is_first("stopped training"), os._exit(3) if way == "retry" else os.kill(os.getpid(), signal.SIGKILL)

def train(rows, name):
    if is_held := "training" in stops and os.environ["DRUMLINE_ATTEMPT"] == "0":
        threading.Thread(target=stop_once_saved, args=[name], daemon=True).start()
    (HERE / "hold").touch() if is_held else (HERE / "hold").unlink(missing_ok=True)
    return dl.train(count, rows, workers=1, name=name, checkpoint_every=2).values[0]

if os.environ["DRUMLINE_ATTEMPT"] == "1" and COMES:
    os.rename(HERE / "late.parquet", HERE / "in/3.parquet")
"""
STAMPS = "'night7'", "uuid.uuid4().hex", "dt.datetime.now().strftime('%Y%m%d-%H%M%S.%f')"
READS = "dl.read_parquet(files)", "dl.from_polars(pl.read_parquet(files))", "read('in')"
STAGED = "write(with_table(new), at := {}); point('staged'); write(read(at), 'out'); point('copied')"
LOADS = (
    "append(new, 'out')",
    "new.write_parquet(HERE / 'out/day=7')",
    "write(new, f'out/day={stamp}')",
    "write(new, at := tempfile.mkdtemp(dir=HERE)); point('staged'); append(read(at), 'out')",
    STAGED.format("'stage'"),
    STAGED.format("step('stage', lambda: tempfile.mkdtemp(dir=HERE))"),
    "write(with_table(new).unique('v', keep='last'), 'out'); point('merged'); "
    "write(read('out').filter((c('v') < 10) | (c('stamp') == stamp)), 'out')",
)
MARKS = (
    "",
    "[pathlib.Path(each).unlink(missing_ok=True) for each in files]",
    "print(*map(os.path.basename, files), file=open(HERE / 'marks', 'a'), flush=True)",
)
NIGHT = """
seen["stamp"] = stamp = step("stamp", lambda: {stamp})
seen["files"] = files = step("files", unmarked) or sys.exit("no input")
point("listed")

def load():
    new = {read}.with_columns(stamp=pl.lit(stamp))
    {load}
    point("written")

step("load", load)
point("loaded")
{early_mark}
point("marked")
training, held_out = read("out").select("v").split([0.8, 0.2], by="v", name=stamp)
seen["start"], seen["trained"] = train(training, {name})
point("trained")
write(held_out.with_columns(stamp=pl.lit(stamp)), "scores")
point("scored")
{late_mark}
point("ended")
"""
ALL_KEYS = ["stamp", "files", "stage", "load"]


def ids_in(*paths):
    return sorted(each for path in paths for each in pl.read_parquet(path, hive_partitioning=False)["v"])


def check_nothing_is_lost_or_doubled(folder, given):
    table, marks = ids_in(*folder.glob("out/**/*.parquet")), (folder / "marks").read_text().split()
    waiting = (each for each in [*folder.glob("in/*"), *folder.glob("late*")] if each.name not in marks)
    assert len(table) == len(set(table)) and {*table, *ids_in(*waiting)} == given


def check_one_attempt_could_have_given_it(folder):
    seen = json.loads((folder / "seen").read_text())
    table = pl.read_parquet(folder / "out/**/*.parquet", hive_partitioning=False)
    scores, tonight = pl.read_parquet(folder / "scores/*.parquet"), table.filter(pl.col("v") >= 10)
    assert {*tonight["stamp"], *scores["stamp"]} == {seen["stamp"]}
    listed = {*map(os.path.basename, seen["files"]), *(folder / "marks").read_text().split()}
    assert {f"{each // 20}.parquet" for each in tonight["v"]} == listed
    assert sorted([*seen["trained"], *scores["v"]]) == sorted(table["v"])
    return seen


@pytest.mark.parametrize("seed", range(int(os.environ.get("DRUMLINE_NIGHTS", 24))))
def test_a_night_is_right_or_refused(shared_cluster, tmp_path, seed):
    choice, follows_manual = random.Random(seed).choice, seed % 3 == 0
    kept = [key for key in ALL_KEYS if follows_manual or choice([True, False, False])]
    # A step in `once` must take its values from there too.
    kept = ALL_KEYS if "load" in kept else kept
    marks, load = [choice(MARKS), ""][:: choice([1, -1])], choice(LOADS)
    night = NIGHT.format(
        stamp=choice(STAMPS),
        read=choice(READS[:2] if "files" in kept else READS),
        load=load,
        early_mark=marks[0],
        late_mark=marks[1],
        name=choice(["HERE.name", "HERE.name + stamp"]),
    )
    stop = choice([*re.findall(r"point\(.(\w+)", night), "training", "training"])
    way, first = choice(["loss", "loss", "retry"]), "out/day=6" if "day=" in load else "out"
    for number, name in enumerate(["in/1", "in/2", "late"], 1):
        rows = pl.DataFrame({"v": range(20 * number, 20 * number + 20)})
        rows.write_parquet(tmp_path / f"{name}.parquet", mkdir=True)
    if choice([True, True, False]):
        pl.DataFrame({"v": range(10), "stamp": "old"}).write_parquet(
            tmp_path / first / "0.parquet", mkdir=True
        )
    (tmp_path / "marks").touch()
    given = set(ids_in(*tmp_path.rglob("*.parquet")))
    program = f"KEPT, COMES = {kept}, {choice([True, False])}\n{HEAD}{night}"
    print(program.replace(HEAD, ""), way, "at", stop)

    for is_retry in False, True:  # A refusal is followed by an unedited retry, as from cron.
        print((job := run(shared_cluster, tmp_path, program, way, stop)).output)
        assert (tmp_path / f"stopped {stop}").exists()
        check_nothing_is_lost_or_doubled(tmp_path, given)
        if not job.returncode:
            seen = check_one_attempt_could_have_given_it(tmp_path)
            must_go_on = stop == "training" and (kept == ALL_KEYS or (way == "loss" and not is_retry))
            assert seen["start"] == 2 or not must_go_on
            break
        assert kept != ALL_KEYS
        if not re.search("ResumeError|^no input$", job.output, re.MULTILINE):
            # No reader can open a recorded listing whose files the program has deleted.
            assert "files" in kept and MARKS[1] in marks and not (tmp_path / "in/1.parquet").exists()
            error = "FileNotFoundError" if READS[1] in night else "drumline.errors.InputError"
            assert re.search(f"^{error}: .*/in/1.parquet", job.output, re.MULTILINE)
