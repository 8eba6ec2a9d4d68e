"""Nights that can lose or double a row if any part comes twice. Their process is lost around every step."""

import json

import polars as pl
import pytest

from tests.training.restarting import PRELUDE, submit

HEAD = """
import atexit, functools, subprocess, uuid

table, inbox = top / "table", top / "inbox"

def lose(place):
    if is_first(f"lost {place}"):
        meanwhile(place)
        os.kill(os.getpid(), signal.SIGKILL)

def meanwhile(place):
    pass

def lossy(fn, name=None):
    '''Lost once its function has run, as its process exits, and as the one that made its call does.'''
    @functools.wraps(fn)
    def losing(**results):
        returned = fn(**results)
        lose(f"after {name or fn.__name__}")
        atexit.register(lose, f"as {name or fn.__name__} exits")
        with_its_calls(lambda: atexit.register(lose, f"at the end of {name or fn.__name__}"))
        return returned

    dl.step(losing, repeatable=True, name=name)

def replace(rows, folder=table, **options):
    return dl.later(rows.write_parquet, folder, overwrite=True, **options)

def ids(folder=table):
    return sorted(pl.read_parquet(folder / "**/*.parquet")["id"])

def adding(amount):
    def fit(gang):
        gang.track(w=(w := np.zeros(1)))
        for epoch in gang.epochs(1):
            w += amount
    return fit

weight = lambda: dl.load_checkpoint(top.name).state["w"].item()
"""
# Each has the steps, what the last step answers with, and the right answer. The table begins as [1, 2].
NIGHTS = {
    "files arrive during an append, whose input is then deleted": (
        """
inbox.mkdir(), pl.DataFrame({"id": [3]}).write_parquet(inbox / "first.parquet")

def meanwhile(place):
    pl.DataFrame({"id": [4 + len(list(top.glob("lost *")))]}).write_parquet(inbox / f"{uuid.uuid4()}.parquet")

@lossy
def files():
    return sorted(inbox.iterdir())

@lossy
def append(files):
    return replace(dl.concat([dl.read_parquet(table), dl.read_parquet(files)]))

@lossy
def delete(files):
    for each in files:
        each.unlink(missing_ok=True)
""",
        "sorted(ids() + ids(inbox)) == [1, 2, 3, *range(5, 5 + len(list(top.glob('lost *'))))]",
        True,
    ),
    "rows go through memory, and back over their table": (
        "lossy(lambda: replace(dl.from_polars(pl.read_parquet(table / '*.parquet') * 10)), 'scale')",
        "ids()",
        [10, 20],
    ),
    "equal rounds rewrite a table in place": (
        """
for day in "ab":
    lossy(lambda: replace(dl.read_parquet(table).select(c("id") * 2)), day)
""",
        "ids()",
        [4, 8],
    ),
    "another job appends after an overwrite": (
        """
def meanwhile(place):
    if "at the end" in place:
        pl.DataFrame({"id": [9]}).write_parquet(table / "others.parquet")

lossy(lambda: replace(dl.range(1)), "begin")
""",
        "ids()",
        [0, 9],
    ),
    "another program compacts a table that was rewritten": (
        """
def meanwhile(place):
    if "at the end" in place:
        rows = pl.read_parquet(table / "*.parquet")
        shutil.rmtree(table), rows.write_parquet(table / "compacted.parquet", mkdir=True)

lossy(lambda: replace(dl.read_parquet(table).select(c("id") * 2)), "double")
""",
        "ids()",
        [2, 4],
    ),
    "a partition is named by a fresh id": (
        "lossy(lambda: dl.later(dl.range(1).write_parquet, table / str(uuid.uuid4())), 'stamped')",
        "ids()",
        [0, 1, 2],
    ),
    "each round starts from the last one's model, and scores into one folder": (
        """
def score(rows):
    return rows.select(id=weight())

for day, start in ("a", None), ("b", top.name):
    train = lambda start=start: dl.later(dl.train, adding(1), workers=1, name=top.name, init_from=start)
    lossy(train, f"train {day}")
    lossy(lambda: replace(dl.range(1).map_batches(score)), f"score {day}")
    dl.step(lambda: ids(), name=day)
""",
        "[done['a'], done['b'], weight()]",
        [[1], [2], 2],
    ),
    "a model is saved over the file from which it started": (
        """
np.save(model := top / "model.npy", np.zeros(1))
lossy(lambda: dl.later(dl.train, lambda gang: np.load(model) + 1, workers=1), "run")
lossy(lambda run: np.save(model, run.values[0]), "save")
""",
        "np.load(model).item()",
        1,
    ),
}


@pytest.fixture
def top(tmp_path):
    pl.DataFrame({"id": [1, 2]}).write_parquet(tmp_path / "table/old.parquet", mkdir=True)
    return tmp_path


def ids(top):
    return sorted(pl.read_parquet(top / "table/**/*.parquet")["id"])


@pytest.mark.parametrize(("steps", "found", "right"), NIGHTS.values(), ids=NIGHTS)
def test_a_night_ends_as_if_nothing_was_lost(shared_cluster, top, steps, found, right):
    last = f"\ndl.step(lambda done: answer({found}), name='last')"
    submit(shared_cluster, HEAD + steps + last, top=top)
    assert list(top.glob("lost after *")) and list(top.glob("lost at the end of *"))
    assert json.loads((top / "answer").read_text()) == [right]


APPENDERS = {
    "itself": "append()",
    "a task": "dl.get(dl.remote(append).remote())",
    "a child": "subprocess.run([sys.executable, '-c', CODE], check=True)",
}
UNREPEATABLE = """
CODE = f"import drumline as dl; t = '{{table}}'"
CODE += "; dl.concat([dl.read_parquet(t), dl.range(1)]).write_parquet(t, overwrite=True)"

def append():
    exec(CODE)

def work():
    {}
    lose_program()

{}
"""


@pytest.mark.parametrize("ending", ["work()", "dl.step(work)"], ids=["program", "step"])
@pytest.mark.parametrize("appender", APPENDERS.values(), ids=APPENDERS)
def test_lost_code_that_has_appended_stops_its_job_and_each_retry(shared_cluster, top, appender, ending):
    script = shared_cluster.write(PRELUDE + HEAD + UNREPEATABLE.format(appender, ending))
    for _ in "the night", "its retry":
        assert (
            shared_cluster.cli("submit", f"--key={top.name}", script, "--", top, check=False).returncode == 75
        )
        assert ids(top) == [0, 1, 2]


CHANGED_UNDER_A_WRITE = """
def hold(rows):
    if is_first("held"):
        {}
        os.kill(int((top / "pid").read_text()), signal.SIGKILL), time.sleep(600)
    return rows

@step
def compact():
    note_pid_of_its_calls()
    return replace(dl.read_parquet(table).map_batches(hold, schema={{"id": pl.Int64}}))
"""


@pytest.mark.parametrize(
    ("change", "kept"),
    [
        ("pl.DataFrame({'id': [3]}).write_parquet(table / 'new.parquet')", [1, 2, 3]),
        ("pl.DataFrame({'id': [3, 4]}).write_parquet(table / 'old.parquet')", [3, 4]),
    ],
    ids=["a new file", "a file that is replaced"],
)
def test_a_stored_rewrite_deletes_no_row_that_came_while_it_was_lost(shared_cluster, top, change, kept):
    assert submit(
        shared_cluster, HEAD + CHANGED_UNDER_A_WRITE.format(change), top=top, check=False
    ).returncode
    assert ids(top) == kept
