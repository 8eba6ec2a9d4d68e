"""Seeded programs of three rounds. Each is stopped at every point between its calls, and started again.

    python -m tests.training.rounds.generated FOLDER FIRST_SEED COUNT
    drumline submit FOLDER/main.py -- DATA_FOLDER      # Writes DATA_FOLDER/verdicts.json

One job holds many programs: its first attempt stops each at its point, and is then killed.
"""

import random
import sys
import textwrap
from pathlib import Path

PRELUDE = """
import json, sqlite3, tempfile, time, types, uuid
from concurrent.futures import ThreadPoolExecutor
import polars as pl
import drumline as dl
from harness import folder_of, point

top = folder_of(__name__)
table, DAYS = top / "table", ["mon", "tue", "wed"]
if not table.exists():
    table.mkdir(parents=True), pl.DataFrame({"v": [1]}).write_parquet(table / "a.parquet")
    (top / "inbox").mkdir()
    for each in DAYS:
        (top / "inbox" / f"{DAYS.index(each)}.csv").touch()

def pending():
    return DAYS[done():]

def stage(number):
    pl.DataFrame({"round": [number]}).write_csv(top / "round.csv")

# A lambda is sent by value, so no worker imports this program.
fit = lambda gang, path=str(top / "round.csv"): pl.read_csv(path).item()
first = lambda gang: [int(batch["round"][0]) for epoch in gang.epochs(1) for batch in epoch.batches(1)][0]

def double(folder):
    dl.read_parquet(folder).with_columns(pl.col("v") * 2).write_parquet(folder, overwrite=True)

def record(value):
    (top / f"result-{pl.read_csv(top / 'round.csv').item()}").write_text(str(value))
"""
STORES = {
    "file": """
def done():
    return int((top / "done").read_text()) if (top / "done").exists() else 0

def mark(*_):
    (top / "done").write_text(str(done() + 1))
""",
    "inbox": """
def done():
    return 3 - len(list((top / "inbox").iterdir()))

def mark(*_):
    min((top / "inbox").iterdir()).unlink()
""",
    "sqlite": """
db = sqlite3.connect(top / "state.db", isolation_level=None, check_same_thread=False)
db.executescript("pragma synchronous = off; create table if not exists done (round)")

def done():
    return db.execute("select count(*) from done").fetchone()[0]

def mark(*_):
    db.execute("insert into done values (1)")
""",
}
# Only a write in place that has no key may be refused.
CALLS = {
    "in place": "double(table)",
    "in place under a key": "dl.once(f'{top} {NUMBER}', lambda: (double(table), point()))",
    "staged write": "stage(NUMBER)\n"
    "dl.read_csv(top / 'round.csv').write_parquet(top / 'out', overwrite=True)\n"
    "record(dl.read_parquet(top / 'out').collect().item())",
    "train on a named file": "stage(NUMBER)\nrecord(dl.train(fit, workers=1).values[0])",
    "train on a dataset": "stage(NUMBER)\n"
    "record(dl.train(first, dl.read_csv(top / 'round.csv'), workers=1, name=__name__).values[0])",
}
NOISE = [
    "",
    "began = time.time()",
    "scratch = tempfile.mkdtemp(dir=top)\nopen(f'{scratch}/{uuid.uuid4()}', 'w').close()",
    "size = sum(each.stat().st_size for each in table.iterdir())\nprint(f'{size} bytes')",
    "before = done()\nprint(before, 'rounds are done')",
]

# CALL is a round's call and MARK records it as done.
SHAPES = {
    "range from": "start = done()\nfor _ in range(start, 3):\n    CALL\n    MARK()",
    "pending": "for day in pending():\n    CALL\n    MARK(day)",
    "remaining": "for _ in range(3 - done()):\n    CALL\n    MARK()",
    "no variable": "while pending():\n    CALL\n    MARK()",
    "recursion": "def go():\n    if pending():\n        CALL\n        MARK()\n        go()\ngo()",
    "map": "def step(day):\n    CALL\n    MARK(day)\nlist(map(step, pending()))",
    "pool": "def step(day):\n    CALL\n    MARK(day)\nfor day in pending():\n"
    "    ThreadPoolExecutor(1).submit(step, day).result()",
    "unrolled": "\n".join(f"if done() == {number}:\n    CALL\n    MARK()" for number in range(3)),
    "every round": "for number in range(3):\n    CALL",
    "one round for each start": "day = pending()[0]\nif day:\n    CALL\n    MARK(day)",
}

HARNESS = '''
import importlib, itertools, json, os, signal, sys
from pathlib import Path
import polars as pl
import drumline as dl

data, is_first = Path(sys.argv[1]), os.environ["DRUMLINE_ATTEMPT"] == "0"
points = itertools.count()  # Negative before the stop. It is no plain value, and so no state of a program.

class Stopped(BaseException):
    pass

def folder_of(name):
    return data / name

def point():
    if next(points) == -1:
        raise Stopped

def run(name, stop_at):
    """A program with no point to stop at runs only once."""
    global points
    if is_first or stop_at:
        points = itertools.count(-stop_at if is_first else 0)
        try:
            importlib.import_module(name)
        except Stopped:
            pass
        except dl.ResumeError:
            (data / name / "refused").touch()

def outcome(name):
    results = {each.name: each.read_text() for each in (data / name).glob("result-*")}
    return pl.read_parquet(data / name / "table" / "*.parquet")["v"].item(), results

def finish(cases):
    if is_first:
        os.kill(os.getpid(), signal.SIGKILL)
    verdicts = []
    for name, shape, call, stop_at, last_point in cases:
        expected = outcome(name.rpartition("_")[0] + "_0")
        if shape == "one round for each start" and stop_at == last_point:  # The next start has its own round.
            expected = (4, {}) if "in place" in call else (1, {"result-0": "0", "result-1": "1"})
        verdict = "right" if outcome(name) == expected else "wrong"
        if (data / name / "refused").exists():  # What it had recorded by then must still be right.
            verdict = "refused" if outcome(name)[1].items() <= expected[1].items() else "wrong"
        verdicts.append([name, shape, call, verdict])
    (data / "verdicts.json").write_text(json.dumps(verdicts))
'''


def program(seed):
    """The shape's name, the kind of call, the source and its number of points. Seeds take both in turn."""
    draw, shape = random.Random(seed), list(SHAPES)[seed % len(SHAPES)]
    call = list(CALLS)[seed // len(SHAPES) % len(CALLS)]
    made = CALLS[call].replace("NUMBER", "done()" if "MARK" in SHAPES[shape] else "number")
    lines = []
    for line in [*draw.choice(NOISE).splitlines(), *SHAPES[shape].splitlines()]:
        text = line.lstrip()
        if text == "CALL" or text.startswith("MARK"):
            text = (made if text == "CALL" else text.replace("MARK", "mark")) + "\npoint()"
        lines.append(textwrap.indent(text, line[: len(line) - len(line.lstrip())]))
    body = "\n".join(lines)
    if draw.random() < 0.5:
        body = f"def main():\n{textwrap.indent(body, '    ')}\nmain()"
    in_a_round = 1 + ("MARK" in SHAPES[shape]) + ("point()" in made)
    points = in_a_round * (1 if shape == "one round for each start" else 3)
    return shape, call, f"{PRELUDE}{draw.choice(list(STORES.values()))}\n{body}\n", points


def write_job(folder, seeds, stops=None):
    """`stops` limits the points at which each program is stopped."""
    folder.mkdir(parents=True)
    (folder / "harness.py").write_text(HARNESS)
    lines, cases = ["import drumline as dl", "from harness import finish, run", "dl.connect()"], []
    for seed in seeds:
        shape, call, source, points = program(seed)
        for stop_at in [0, *(each for each in stops or range(1, points + 1) if each <= points)]:
            (folder / f"p{seed}_{stop_at}.py").write_text(source)
            lines.append(f"run('p{seed}_{stop_at}', {stop_at})")
            cases += [(f"p{seed}_{stop_at}", shape, call, stop_at, points)] * bool(stop_at)
    (folder / "main.py").write_text("\n".join([*lines, f"finish({cases})\n"]))
    return folder / "main.py"


if __name__ == "__main__":
    first, count = map(int, sys.argv[2:])
    write_job(Path(sys.argv[1]), range(first, first + count))
