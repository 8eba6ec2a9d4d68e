"""A run is kept, or goes on, only while the rows that it wrote still stand."""

import pytest

from tests.training.restarting import PRELUDE

TABLE = """
T = str(top / "table")
row = lambda text: dl.from_polars(pl.DataFrame({"what": [text]}))
append = lambda text: dl.concat([dl.read_parquet(T), row(text)]).write_parquet(T, overwrite=True)
overwrite = lambda text: row(text).write_parquet(T, overwrite=True)

def train(name, write, at_third_epoch=lambda name: None, **options):
    def fit(gang):
        for epoch in gang.epochs(3):
            for _ in epoch.batches(10):
                epoch.index == 2 and at_third_epoch(name + top.name)
            write(f"{name}{epoch.index}")
    dl.train(fit, dl.range(40), workers=1, name=name + top.name, checkpoint_every=1, **options)

def once_saved(fault):
    def strike(name):
        while not (top / "struck").exists():
            try:
                if dl.load_checkpoint(name, running=True).step > 4:
                    break
            except dl.ResumeError:
                time.sleep(0.02)
        else:
            return
        os.close(os.open(top / "struck", os.O_CREAT | os.O_APPEND | os.O_WRONLY)), fault()
    return strike

def lose_machine_when_struck():
    while not (top / "struck").exists():
        time.sleep(0.02)
    lose_machine()

raising, waiting = once_saved(lambda: 1 / 0), once_saved(lambda: time.sleep(600))
watch = lambda: threading.Thread(target=lose_machine_when_struck, daemon=True).start()
"""
END = '\nprint("rows:", *sorted(pl.read_parquet(T + "/*.parquet")["what"]), ".")\n'


@pytest.fixture
def night(cluster):
    def submit(body):
        path = cluster.write(PRELUDE + TABLE + body + END, "code/night.py")
        print(said := cluster.cli("submit", "--key", "night", path, "--", cluster.work, check=False).output)
        return said

    return submit


def test_a_restart_keeps_a_run_to_whose_table_an_unfinished_one_has_appended(night):
    said = night("watch(), train('a', overwrite), train('b', append, waiting)")
    assert "rows: a2 b0 b1 b2 ." in said and "starts anew" not in said


def test_and_one_to_whose_table_the_program_has(night):
    said = night("overwrite('s'), train('a', append), append('p'), lose_machine()")
    assert "rows: a0 a1 a2 p s ." in said and "starts anew" not in said


def test_but_not_once_that_table_has_been_deleted(cluster, night):
    body = "train('a', overwrite)\nappend('p')\nagain or (shutil.rmtree(T), 1 / 0)"
    assert "ZeroDivisionError" in night(body)
    assert "rows: a2 p ." in night(body)


@pytest.mark.parametrize(
    ("write", "rows"), [("overwrite", "b2"), ("lambda t: t > 'b0' or overwrite(t)", "b0")]
)
def test_two_runs_may_overwrite_one_table(night, write, rows):
    assert f"rows: {rows} ." in night(f"watch(), train('a', overwrite), train('b', {write}, waiting)")


@pytest.mark.parametrize("first", ["s1", "s2"])
def test_a_retry_trains_anew_only_if_it_has_undone_a_runs_saved_appends(night, first):
    body = "overwrite('%s')\ntrain('b', append, raising)"
    assert "ZeroDivisionError" in night(body % first)
    said = night(body % "s2")
    assert "rows: b0 b1 b2 s2 ." in said and ("starts anew" in said) == (first == "s1")
