"""A restarted gang does not add its lost steps' rows from memory to a table again."""

import pytest

from tests.data.engine.test_replaced_writers import HEAD, column, submit

LOST_WITH_THE_GANG = """
import threading
if not (HERE / "died").exists():
    threading.Thread(target=lambda: (wait("died"), os.kill(os.getpid(), signal.SIGKILL)), daemon=True).start()
"""
PROGRAM = """
TABLE = HERE / "table"

def rows(*values):
    return dl.from_polars(pl.DataFrame({{"value": values}}))

def add(new, change=lambda old: old, how="vertical", then=lambda both: both, by=None):
    parts = [change(dl.read_parquet(TABLE)), new] if TABLE.exists() else [new]
    then(dl.concat(parts, how=how)).write_parquet(TABLE, partition_by=by, overwrite=True)

def keep(predicate):
    return lambda old: old.filter(predicate)

def rewrite(change):
    if TABLE.exists():
        change(dl.read_parquet(TABLE)).write_parquet(TABLE, overwrite=True)

def scale(factor, path=None):
    factors = dl.read_parquet(path) if path else rows(factor)
    factors = rows(0).select(key="value").join(factors.select(key=pl.col("value") * 0, by="value"), on="key")
    rewrite(lambda old: old.with_columns(key=pl.col("value") * 0).join(factors, on="key").select(
        value=pl.col("value") * pl.col("by")
    ))

def has_died():
    return (HERE / "died").exists()

def fit(gang):
    value = pl.col("value")
    {set_up}
    for epoch in gang.epochs(4):
        at = epoch.index
        {each_epoch}
        if at == 2 and gang.rank == 0:
            die_once()

dl.train(fit, workers={workers}, checkpoint_every=1000)
"""
ALL = [0, 1, 2, 3]


def run(cluster, folder, each_epoch, set_up="pass", workers=1):
    cluster.run(HEAD + PROGRAM.format(set_up=set_up, each_epoch=each_epoch, workers=workers), folder)
    assert (folder / "died").exists()
    return column(folder / "table", "value")


FIRST = "has_died() or rows(-1).write_parquet(TABLE)"


@pytest.mark.parametrize(
    "each_epoch, values",
    [
        ("add(rows(at))", [2]),
        ("add(rows(at), keep(value < 5), then=lambda both: both.sort('value'))", [2]),
        ("add(rows(*[at, 9][:: -1 if has_died() else 1]))", [2, 9]),
        ("dl.get(dl.remote(lambda at: add(rows(at))).remote(at))", [2]),
        ("add(rows(at)), die_once(), add(rows(at))", [2, 2]),
    ],
)
def test_the_tables_last_append_is_not_repeated(shared_cluster, tmp_path, each_epoch, values):
    assert run(shared_cluster, tmp_path, f"at == 2 and ({each_epoch})", FIRST) == [-1, *values]


def test_an_append_that_is_killed_in_its_commit_happens_once(shared_cluster, tmp_path):
    set_up = (
        f"{FIRST}; move = Destination.move; Destination.move = lambda *given: "
        "(move(*given), 'part-' in given[-1] and die_once())[0]"
    )
    assert run(shared_cluster, tmp_path, "add(rows(at))", set_up) == [-1, *ALL]


def test_ranks_that_take_turns_each_append_once(shared_cluster, tmp_path):
    steps = "[(at == 2 and gang.rank == turn and add(rows(at)), gang.barrier()) for turn in (0, 1)]"
    assert run(shared_cluster, tmp_path, steps, f"gang.rank or {FIRST}", workers=2) == [-1, 2, 2]


def test_a_repeated_step_reads_back_its_own_row_as_the_last(shared_cluster, tmp_path):
    steps = "add(rows(at)); assert dl.read_parquet(TABLE).collect()['value'][-1] == at"
    assert run(shared_cluster, tmp_path, steps) == ALL


@pytest.mark.parametrize(
    "set_up, each_epoch, values",
    [
        ("pass", "add(rows(at), keep(value != at))", ALL),
        ("pass", "add(rows(at), keep(value < at)); assert dl.read_parquet(TABLE).count() == at + 1", ALL),
        ("pass", "add(rows(at), then=lambda both: both.unique())", ALL),
        ("rewrite(keep(value < 0))", "add(rows(at))", ALL),
        ("add(rows(-1), keep(value < -1))", "add(rows(at))", [-1, *ALL]),
        ("rows(-1).write_parquet(TABLE, overwrite=True)", "add(rows(at))", [-1, *ALL]),
        ("import shutil; shutil.rmtree(TABLE, True)", "add(rows(at))", ALL),
        ("pass", "rows(at).write_parquet(TABLE, overwrite=True)", [3]),
    ],
)
def test_a_program_that_drops_those_rows_itself_appends_them_again(
    shared_cluster, tmp_path, set_up, each_epoch, values
):
    assert run(shared_cluster, tmp_path, each_epoch, set_up) == values


@pytest.mark.parametrize(
    "change",
    [
        "[pl.read_parquet(f).clear().write_parquet(f) for f in TABLE.glob('*.parquet')]",
        "[f.unlink() for f in TABLE.glob('*.parquet')], TABLE.exists() and pl.select(value=9).cast(pl.Int64)"
        ".write_parquet(TABLE / 'new.parquet')",
    ],
)
def test_lost_appends_to_files_that_were_changed_by_hand_are_refused(shared_cluster, tmp_path, change):
    program = PROGRAM.format(set_up=change, each_epoch="add(rows(at))", workers=1)
    assert "changed by other means" in shared_cluster.run(HEAD + program, tmp_path, check=False).output


def test_a_step_whose_repeat_gives_the_same_floats_appends_once(shared_cluster, tmp_path):
    assert run(shared_cluster, tmp_path, "add(rows(at + 0.5))") == [0.5, 1.5, 2.5, 3.5]


@pytest.mark.parametrize(
    "each_epoch, values",
    [
        ("add(rows(at + 10 * has_died()))", [-1, 0, 1, 2]),
        ("at == 2 and scale(2 + has_died())", [-2]),
        ("at == 2 and scale(0, by)", [-2]),
        ("at == 2 and add(rows(2.0 + has_died()).select(value.cast(int)))", [-1, 2]),
        ("at == 2 and add(rows(at).filter(value < time.time_ns()))", [-1, 2]),
    ],
)
def test_a_repeated_step_that_brings_other_input_is_refused(shared_cluster, tmp_path, each_epoch, values):
    set_up = f"import tempfile; {FIRST}; rows(2 + has_died()).write_parquet(by := tempfile.mkdtemp(dir=HERE))"
    program = HEAD + PROGRAM.format(set_up=set_up, each_epoch=each_epoch, workers=1)
    assert "brings other files or rows" in shared_cluster.run(program, tmp_path, check=False).output
    assert column(tmp_path / "table", "value") == values


@pytest.mark.parametrize(
    "each_epoch, values",
    [("add(rows(at))", ALL), ("at == 2 and add(rows(at).filter(value < 18 * 10**17))", [2])],
)
def test_several_lost_appends_or_one_with_a_time_are_not_repeated(
    shared_cluster, tmp_path, each_epoch, values
):
    assert run(shared_cluster, tmp_path, each_epoch, FIRST) == [-1, *values]


def test_a_step_may_stage_its_rows_in_a_scratch_folder(shared_cluster, tmp_path):
    steps = "rows(at).write_parquet(stage := tempfile.mkdtemp(dir=HERE)); add(dl.read_parquet(stage))"
    assert run(shared_cluster, tmp_path, steps, "import tempfile") == ALL


BEGIN = "has_died() or rows(1).write_parquet(TABLE)"


@pytest.mark.parametrize(
    "set_up, each_epoch, value",
    [
        (BEGIN, "at >= 2 and scale(2)", 4),
        (BEGIN, "at == 2 and (scale(2), scale(2))", 4),
        (BEGIN, "at == 2 and (scale(2), die_once(), scale(2))", 4),
        ("rows(1).write_parquet(TABLE, overwrite=True)", "scale(2)", 16),
        (BEGIN, "scale(2)", 16),
    ],
)
def test_a_rewrite_that_joins_rows_from_memory_is_made_once(
    shared_cluster, tmp_path, set_up, each_epoch, value
):
    assert run(shared_cluster, tmp_path, each_epoch, set_up) == [value]


def test_a_restarted_programs_gang_appends_once(shared_cluster, tmp_path):
    head = f"HERE = pathlib.Path('{tmp_path}')" + LOST_WITH_THE_GANG
    steps = "add(rows(at)); at == 1 and is_first('died') and wait('never')"
    submit(shared_cluster, head + PROGRAM.format(set_up="pass", each_epoch=steps, workers=1))
    assert column(tmp_path / "table", "value") == ALL


@pytest.mark.parametrize(
    "set_up, each_step, values",
    [
        ("pass", "add(rows(gang.step))", ALL),
        ("pass", "[add(rows(gang.step)) for _ in 'ab']", sorted(ALL * 2)),
        ("pass", "add(rows(gang.step)); gang.step == 3 and has_died() and is_first('lost') and die()", ALL),
        ("rewrite(keep(pl.col('value') < gang.step))", "add(rows(gang.step))", ALL),
        ("pass", "add(rows(gang.step), lambda old: dl.from_polars(old.collect()))", ALL),
        ("pass", "add(rows(gang.step), then=staged)", ALL),
        ("rewrite(lambda old: old.repartition(1))", "add(rows(gang.step))", ALL),
        ("add(rows(-1))", "add(rows(gang.step), then=lambda both: both.sort('value'))", [-1, -1, *ALL]),
        ("rewrite(keep(pl.col('value') >= 0))", "add(rows(gang.step))", ALL),
        ("rewrite(keep(pl.col('value') <= gang.step))", "add(rows(gang.step))", ALL),
        ("pass", "rows(gang.step + 10 * has_died()).write_parquet(TABLE, overwrite=True)", [13]),
        ("pass", "rows(*range(gang.step + 1)).write_parquet(TABLE, overwrite=True)", ALL),
    ],
)
def test_a_run_that_is_resumed_in_a_new_job_appends_once(shared_cluster, tmp_path, set_up, each_step, values):
    for has_died in False, True:
        shared_cluster.run(resuming(set_up, each_step), tmp_path, check=has_died)
    assert column(tmp_path / "table", "value") == values


@pytest.mark.parametrize("doubt", ["by another call", "others have changed"])
def test_a_resume_that_cannot_know_its_lost_appends_is_refused(shared_cluster, tmp_path, doubt):
    shared_cluster.run(resuming("pass", each_step := "add(rows(gang.step))"), tmp_path, check=False)
    if changed := ["fit()"] * ("call" in doubt):
        each_step = "add(rows(gang.step + 0))"
    else:
        shared_cluster.run(HELPERS + "rewrite(lambda old: old)", tmp_path)
    assert doubt in shared_cluster.run(resuming("pass", each_step, changed), tmp_path, check=False).output
    assert column(tmp_path / "table", "value") == ALL
    shared_cluster.run(
        resuming("rewrite(keep(pl.col('value') < gang.step))", each_step, [*changed, "pl"]), tmp_path
    )
    assert column(tmp_path / "table", "value") == ALL


@pytest.mark.parametrize(
    "set_up, each_step, values",
    [
        ("pass", "add(rows(gang.step), lambda _: dl.from_polars(pl.read_parquet(TABLE)))", ALL),
        (
            "old = [dl.from_polars(dl.read_parquet(TABLE).collect())] if TABLE.exists() else []",
            "dl.concat([*old, rows(*range(2 * len(old), gang.step + 1))])"
            ".write_parquet(TABLE, overwrite=True)",
            ALL,
        ),
        ("rewrite(keep(pl.col('value') >= 2))", "add(rows(gang.step))", [2, 3]),
    ],
    ids=["another library", "read in set-up", "other rows dropped"],
)
def test_a_resume_that_builds_on_its_lost_rows_is_refused(
    shared_cluster, tmp_path, set_up, each_step, values
):
    for _ in range(2):
        job = shared_cluster.run(resuming(set_up, each_step), tmp_path, check=False)
    assert column(tmp_path / "table", "value") == values
    assert "might add its rows twice" in job.output, job.output


HELPERS = HEAD + PROGRAM[: PROGRAM.index("def fit")].format()


def resuming(set_up, each_step, changed=()):
    loop = f"""
def staged(both):
    both.write_parquet(HERE / "stage", overwrite=True)
    return dl.read_parquet(HERE / "stage")

def die():
    os.kill(os.getpid(), signal.SIGKILL)

def fit(gang):
    {set_up}
    for epoch in gang.epochs(1):
        for batch in epoch.batches(1):
            {each_step}
            while gang.step == 3 and not has_died():
                time.sleep(0.02)
                assert not is_saved() or not is_first("died")

def is_saved():
    try:
        return dl.load_checkpoint("night", running=True).step == 2
    except dl.ResumeError:
        return False

dl.train(fit, dl.range(4), workers=1, checkpoint_every=2, name="night", resume=has_died(), changed={changed})
"""
    return HELPERS + loop


def test_a_new_run_of_a_name_appends_where_the_last_one_did(shared_cluster, tmp_path):
    program = PROGRAM.format(set_up="pass", each_epoch="at == 3 and add(rows(at))", workers="1, name='n'")
    for _ in range(3):
        shared_cluster.run(HEAD + program, tmp_path)
    assert column(tmp_path / "table", "value") == [3, 3, 3]
