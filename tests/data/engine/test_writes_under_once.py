"""A restarted program does not undo what a finished `dl.once` wrote, whoever made either write."""

import pytest

from tests.data.engine.test_repeated_task_writes import STEPS
from tests.data.engine.test_replaced_writers import column, submit

MORE = """
def make(target="fares"):
    dl.range(1).select(fare=pl.col("id") + 1).write_parquet(HERE / target, overwrite=True)

def renew():
    old = dl.read_parquet(HERE / "fares").filter(pl.col("fare") > 9)
    new = dl.from_polars(pl.DataFrame({"fare": [5]}))
    dl.concat([old, new]).write_parquet(HERE / "fares", overwrite=True)

def correct(target):
    dl.range(1).select(fare=pl.col("id") + 5).write_parquet(HERE / target, overwrite=True)
"""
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
        ("dl.once('make', make); in_a_gang(renew); die_once(); [in_a_gang(renew) for day in 'b']", 5),
        ("in_a_task(make); dl.once('compact', compact); die_once()", 1),
        ("in_a_task(make); dl.once('clean', double); die_once()", 2),
        (f"in_a_task(make); {CLEAN}; die_once()", 2),
        ("make(); dl.once('a', lambda: in_a_task(lambda: correct('fares'))); die_once()", 5),
        (f"make(); assert dl.read_parquet(HERE / 'fares').collect().item() == 1; {CLEAN}; die_once()", 2),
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
        ("(make if is_first('ran') else lambda: correct('fares'))(); dl.once('clean', double)", "undid"),
        ("make('fares/day=1'); dl.once('a', lambda: correct('fares'))", "undid"),
        (f"make(); [*dl.read_parquet(HERE / 'fares').iter_batches()]; {CLEAN}", "between two writes"),
        (f"make(); dl.read_parquet(HERE / 'fares').head(1 + is_first('ran')); {CLEAN}", "between two writes"),
    ],
)
def test_the_job_is_refused_if_it_cannot_have_the_right_rows(shared_cluster, tmp_path, steps, refusal):
    assert refusal in run(shared_cluster, tmp_path, f"{steps}; die_once()", check=False).output


def test_a_restart_does_not_drop_duplicates_among_rows_that_came_after_the_compaction(
    shared_cluster, tmp_path
):
    steps = """
def deliver(day, *fares):
    dl.from_polars(pl.DataFrame({"fare": fares})).write_parquet(HERE / f"fares/day={day}", overwrite=True)

def drop_duplicates():
    rows = dl.read_parquet(HERE / "fares").unique("fare", keep="first")
    rows.write_parquet(HERE / "fares", partition_by="day", overwrite=True)

in_a_task(lambda: deliver(1, 1, 2, 2))
dl.once("compact", drop_duplicates)
dl.once("day 2", lambda: deliver(2, 2, 3))
die_once()
"""
    run(shared_cluster, tmp_path, steps, check=False)
    assert column(tmp_path / "fares/day=2", "fare") == [2, 3]


def test_a_table_is_not_written_again_over_a_partition_that_once_has_corrected(shared_cluster, tmp_path):
    steps = """
dl.range(2).select(day="id", fare="id").write_parquet(HERE / "fares", partition_by="day", overwrite=True)
dl.once("a", lambda: correct("fares/day=1"))
die_once()
"""
    run(shared_cluster, tmp_path, steps, check=True)
    assert column(tmp_path / "fares", "fare") == [0, 5]
