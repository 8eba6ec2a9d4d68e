"""A restarted program does not undo what a finished `dl.once` wrote, whoever made either write."""

import polars as pl
import pytest

from tests.data.engine.test_repeated_task_writes import STEPS
from tests.data.engine.test_replaced_writers import column, submit

MORE = """
import numpy as np
def make(target="fares"):
    dl.range(1).select(fare=pl.col("id") + 1).write_parquet(HERE / target, overwrite=True)

def renew():
    old = dl.read_parquet(HERE / "fares").filter(pl.col("fare") > 9)
    new = dl.from_polars(pl.DataFrame({"fare": [5]}))
    dl.concat([old, new]).write_parquet(HERE / "fares", overwrite=True)

def correct(target):
    dl.range(1).select(fare=pl.col("id") + 5).write_parquet(HERE / target, overwrite=True)

def deliver(day):
    rows = dl.from_polars(pl.DataFrame({"fare": [day + 1, day, day + 1]}))
    rows.write_parquet(HERE / f"fares/day={day}", overwrite=True)

def compact_by(keys, change=lambda rows: rows, source="fares"):
    change(dl.read_parquet(HERE / source)).write_parquet(HERE / "fares", partition_by=keys, overwrite=True)
"""
DELIVER = "dl.once('old', lambda: deliver(0)); in_a_task(lambda: deliver(1))"
CLEAN = "dl.once('clean', lambda: in_a_task(double))"


def run(cluster, folder, steps, check):
    return submit(cluster, f"HERE = pathlib.Path('{folder}')" + STEPS + MORE + steps, check=check)


@pytest.mark.parametrize(
    "steps, fare",
    [
        (f"make(); {CLEAN}; die_once()", 2),
        (f"make(); {CLEAN}; dl.once('more', double); die_once()", 4),
        ("make(); dl.once('clean', lambda: in_a_gang(double)); die_once()", 2),
        ("make(); dl.once('clean', lambda: (in_a_task(double), die_once()))", 2),
        ("make(); in_a_task(double); die_once()", 2),
        ("dl.once('make', make); in_a_gang(renew); die_once(); in_a_gang(renew)", 5),
        ("in_a_task(make); dl.once('compact', compact); die_once()", 1),
        ("in_a_task(make); dl.once('compact', compact); in_a_task(double); die_once()", 2),
        pytest.param(
            "in_a_task(make); dl.once('compact', lambda: in_a_task(compact)); die_once()",
            1,
            marks=pytest.mark.xfail(strict=True, reason="only the program's own compactions are noted"),
        ),
        (
            f"dl.once('make', make); in_a_task(lambda: make('fares2')); {CLEAN}; die_once()",
            2,
        ),
    ],
)
def test_a_tasks_rewrite_is_kept_or_made_again(shared_cluster, tmp_path, steps, fare):
    run(shared_cluster, tmp_path, steps, check=True)
    assert column(tmp_path / "fares", "fare") == [fare]


@pytest.mark.parametrize(
    "steps, refusal",
    [
        ("in_a_task(make); dl.once('clean', double)", "undid"),
        (f"in_a_task(make); {CLEAN}", "undid"),
        ("make(); dl.once('a', lambda: in_a_task(lambda: correct('fares')))", "undid"),
        ("make('fares/day=1'); dl.once('a', lambda: correct('fares'))", "undid"),
        (
            "dl.range(2).with_columns(day='id').write_parquet(HERE / 'fares', partition_by='day', "
            "overwrite=True); dl.once('a', lambda: correct('fares/day=1'))",
            "undid",
        ),
        (f"{DELIVER}; dl.once('a', lambda: compact_by(None))", "undid"),
        (f"{DELIVER}; dl.once('a', lambda: compact_by('fare'))", "undid"),
        (f"{DELIVER}; dl.once('a', lambda: compact_by('day', lambda rows: rows.filter(fare=1)))", "undid"),
        (
            f"{DELIVER}; dl.once('a', lambda: compact_by('day', lambda rows: rows.unique(keep='none')))",
            "undid",
        ),
        (f"{DELIVER}; dl.once('a', lambda: compact_by(None, source='fares/day=0'))", "undid"),
        ("in_a_task(make); dl.once('a', lambda: (compact(), double()))", "undid"),
        (f"make(); dl.read_parquet(HERE / 'fares').collect(); {CLEAN}", "between two writes"),
    ],
)
def test_the_job_is_refused_if_it_cannot_have_the_right_rows(shared_cluster, tmp_path, steps, refusal):
    assert refusal in run(shared_cluster, tmp_path, f"{steps}; die_once()", check=False).output


@pytest.mark.parametrize(
    "change, fares",
    [
        ("rows", [1, 0, 1, 2, 1, 2]),
        ("rows.repartition(np.int64(1))", [1, 0, 1, 2, 1, 2]),
        ("rows.sort('fare', descending=[np.True_])", [1, 1, 0, 2, 2, 1]),
        ("rows.unique(np.str_('fare'), keep='first').sort('fare')", [0, 1, 2]),
    ],
)
def test_a_compaction_that_a_restart_has_undone_is_made_again(shared_cluster, tmp_path, change, fares):
    steps = f"""{DELIVER}
dl.once("a", lambda: (compact_by("day", lambda rows: {change}), print("called")))
print("files", len({{each.name.split("-")[-1] for each in HERE.glob("fares/*/*")}}))
die_once()
is_first("again") and os.kill(os.getpid(), signal.SIGKILL)
"""
    output = run(shared_cluster, tmp_path, steps, check=True).output
    assert pl.read_parquet(sorted(tmp_path.glob("fares/*/*")))["fare"].to_list() == fares
    assert (output.count("called"), output.count("files 1")) == (1, 3)
