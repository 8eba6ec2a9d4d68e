"""What libraries keep on disk for themselves does not stop a restart."""

import pytest

from tests.training.restarting import PRELUDE

PROGRAM = """
def fit(gang):
    {set_up}
    total = np.zeros(1)
    gang.track(total=total)
    for epoch in gang.epochs(1):
        for batch in epoch.batches(10):
            if gang.step == 7 and not (top / "lost").exists():
                (top / "lost").write_text(str(os.getpid()))
                time.sleep(600)
            if gang.step >= 5:
                {step}
    return total.item()

def lose():
    while not ((top / "lost").exists() and (pid := (top / "lost").read_text())):
        time.sleep(0.02)
    os.kill(int(pid), signal.SIGKILL) if sys.argv[2] == "member" else lose_machine()

@step
def run():
    beside_its_calls(lose)
    options = dict(workers=1, name="run", checkpoint_every=4, unchecked=[top / "lost", top / "db"])
    return dl.later(dl.train, fit, dl.range(120), **options)

@step
def check(run):
    assert run.values == [14]
"""
LOOPS = {
    "sqlite": (
        "import sqlite3; db = sqlite3.connect(top / 'db'); db.execute('create table if not exists log(a)')",
        "db.execute('insert into log values (1)'); db.commit(); total += 2",
    ),
    "duckdb": (
        "import duckdb",
        "with duckdb.connect(top / 'db') as db: db.sql('create or replace table t as select 1'); total += 2",
    ),
    "a native log": ("pass", "pl.DataFrame({'a': total}).write_csv(str(top / 'log')); total += 2"),
    "a command's log": ("pass", "os.system(f'echo a >> {top}/log'); total += 2"),
    "a scratch file": (
        "path = str(top / 'scratch')",
        "pl.DataFrame({'a': [2]}).write_parquet(path); total += pl.read_parquet(path).item()",
    ),
}


@pytest.mark.parametrize("lost", ["member", "program"])
@pytest.mark.parametrize("loop", LOOPS)
def test_the_loop_goes_on(cluster, loop, lost):
    set_up, step = LOOPS[loop]
    program = cluster.write(PRELUDE + PROGRAM.format(set_up=set_up, step=step))
    cluster.cli("submit", program, "--", cluster.work, lost)
