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
CALLS = {
    "write": 'dl.read_parquet(table).with_columns(pl.col("v") * 2).write_parquet(table, overwrite=True)',
    "train": "stage(NUMBER)\nrecord(dl.train(fit, workers=1).values[0])",
}
NOISE = [
    "",
    "began = time.time()",
    "scratch = tempfile.mkdtemp(dir=top)\nopen(f'{scratch}/{uuid.uuid4()}', 'w').close()",
    "size = sum(each.stat().st_size for each in table.iterdir())\nprint(f'{size} bytes')",
    "before = done()\nprint(before, 'rounds are done')",
]

# CALL is a round's call and MARK records it as done. Drumline must get these right.
CLEAR = {
    "range from": "start = done()\nfor _ in range(start, 3):\n    CALL\n    MARK()",
    "range from a call": "for number in range(done(), 3):\n    CALL\n    MARK(number)",
    "continue": "start = done()\nfor n in range(3):\n    if n < start:\n        continue\n    CALL\n"
    "    MARK()",
    "if": "for day in DAYS:\n    if day in pending():\n        CALL\n        MARK(day)",
    "pending": "for day in pending():\n    CALL\n    MARK(day)",
    "enumerate": "todo = pending()\nfor index, day in enumerate(todo):\n    CALL\n    MARK(day)",
    "pairs": "for day, rate in [(day, 0.5) for day in pending()]:\n    CALL\n    MARK(day)",
    "inbox": "for file in sorted(top / day for day in pending()):\n    CALL\n    MARK(file)",
    "local": "n = done()\nwhile n < 3:\n    CALL\n    n += 1\n    MARK()",
    "countdown": "left = 3 - done()\nwhile left:\n    CALL\n    left -= 1\n    MARK()",
    "dict": "state = {'n': done()}\nwhile state['n'] < 3:\n    CALL\n    state['n'] += 1\n    MARK()",
    "namespace": "s = types.SimpleNamespace(n=done())\nwhile s.n < 3:\n    CALL\n    s.n += 1\n    MARK()",
    "attribute": "class Job:\n    def step(self):\n        CALL\n        self.n += 1\n        MARK()\n"
    "    def run(self):\n        self.n = done()\n        while self.n < 3:\n            self.step()\n"
    "Job().run()",
    "queue": "todo = pending()\nwhile todo:\n    CALL\n    MARK(todo.pop(0))",
    "break": "while True:\n    day = [*pending(), None][0]\n    if not day:\n        break\n    CALL\n"
    "    MARK(day)",
    "recursion": "def go(n):\n    if n < 3:\n        CALL\n        MARK()\n        go(n + 1)\ngo(done())",
    "map": "def step(day):\n    CALL\n    MARK(day)\nlist(map(step, pending()))",
    "comprehension": "def step(day):\n    CALL\n    MARK(day)\n[step(day) for day in pending()]",
    "unrolled": "\n".join(f"if done() == {number}:\n    CALL\n    MARK()" for number in range(3)),
    "every round": "for number in range(3):\n    CALL",
    "every round by while": "number = 0\nwhile number < 3:\n    CALL\n    number += 1",
    "every round by recursion": "def go(number):\n    if number < 3:\n        CALL\n"
    "        go(number + 1)\ngo(0)",
}
# These may be refused.
UNCLEAR = {
    "remaining": "for _ in range(3 - done()):\n    CALL\n    MARK()",
    "remaining count": "left = len(pending())\nfor index in range(left):\n    CALL\n    MARK(index)",
    "remaining list": "for index in list(range(3 - done())):\n    CALL\n    MARK(index)",
    "remaining by while": "n, left = 0, 3 - done()\nwhile n < left:\n    CALL\n    n += 1\n    MARK()",
    "equal items": "for step in ['double' for _ in pending()]:\n    CALL\n    MARK(step)",
    "equal items of a generator": "for step in ('double' for _ in pending()):\n    CALL\n    MARK(step)",
    "no variable": "while pending():\n    CALL\n    MARK()",
    "flag": "more = done() < 3\nwhile more:\n    CALL\n    MARK()\n    more = done() < 3",
    "method": "class Q:\n    def more(self):\n        return done() < 3\nq = Q()\nwhile q.more():\n"
    "    CALL\n    MARK()",
    "bounded": "for tries in range(9):\n    if not pending():\n        break\n    CALL\n    MARK(tries)",
    "test inside": "def step():\n    if pending():\n        CALL\n        MARK()\nfor _ in range(3):\n"
    "    step()",
    "blind recursion": "def go():\n    if pending():\n        CALL\n        MARK()\n        go()\ngo()",
    "depth": "def go(depth):\n    if depth < 9 and pending():\n        CALL\n        MARK()\n"
    "        go(depth + 1)\ngo(0)",
    "map of a count": "def step(_):\n    CALL\n    MARK()\nlist(map(step, range(3 - done())))",
    "pool": "def step(day):\n    CALL\n    MARK(day)\nfor day in pending():\n"
    "    ThreadPoolExecutor(1).submit(step, day).result()",
    "fetched count": "for _ in range(9):\n    n = done()\n    if n == 3:\n        break\n    CALL\n"
    "    MARK()",
    "fetched flag": "for _ in range(9):\n    over = not pending()\n    if over:\n        break\n    CALL\n"
    "    MARK()",
    "test of an argument": "def step(folder):\n    if folder.exists() and done() < 3:\n        CALL\n"
    "        MARK()\nfor _ in range(3):\n    step(top)",
    "exception": "for _ in range(9):\n    try:\n        pending()[0]\n    except IndexError:\n"
    "        break\n    CALL\n    MARK()",
    "generator": "def days():\n    yield from pending()\nfor day in days():\n    CALL\n    MARK(day)",
    "dict of days": "for day, rate in dict.fromkeys(pending(), 0.5).items():\n    CALL\n    MARK(day)",
    "walrus": "while todo := pending():\n    CALL\n    MARK(todo[0])",
    "list of the done": "seen = DAYS[: done()]\nwhile len(seen) < 3:\n    CALL\n    seen.append(1)\n"
    "    MARK()",
    "status": "status = 'busy' if pending() else 'idle'\nwhile status == 'busy':\n    CALL\n    MARK()\n"
    "    status = 'busy' if pending() else 'idle'",
    "nested": "for _ in [0]:\n    for index in iter(range(3 - done())):\n        CALL\n        MARK(index)",
    "slice": "for index, step in enumerate(('x', 'x', 'x')[done() :]):\n    CALL\n    MARK(index)",
    "zip": "for index, day in zip(range(3), pending()):\n    CALL\n    MARK(day)",
    "one round for each start": "day = pending()[0]\nif day:\n    CALL\n    MARK(day)",
}
SHAPES = CLEAR | UNCLEAR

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
    for name, shape, call, stop_at in cases:
        expected = outcome(name.rpartition("_")[0] + "_0")
        if shape == "one round for each start" and stop_at == 2:  # The second start has a round of its own.
            expected = (4, {}) if call == "write" else (1, {"result-0": "0", "result-1": "1"})
        verdict = "right" if outcome(name) == expected else "wrong"
        verdicts.append([name, shape, call, "refused" if (data / name / "refused").exists() else verdict])
    (data / "verdicts.json").write_text(json.dumps(verdicts))
'''


def program(seed, train_share):
    """The shape's name, the kind of call, the source and its number of points. Seeds take shapes in turn."""
    draw, shape = random.Random(seed), list(SHAPES)[seed % len(SHAPES)]
    call = "train" if draw.random() < train_share else "write"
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
    points = 2 if shape == "one round for each start" else 6 if "MARK" in SHAPES[shape] else 3
    return shape, call, f"{PRELUDE}{draw.choice(list(STORES.values()))}\n{body}\n", points


def write_job(folder, seeds, train_share=0.3, stops=None):
    """`stops` limits the points at which each program is stopped."""
    folder.mkdir(parents=True)
    (folder / "harness.py").write_text(HARNESS)
    lines, cases = ["import drumline as dl", "from harness import finish, run", "dl.connect()"], []
    for seed in seeds:
        shape, call, source, points = program(seed, train_share)
        for stop_at in [0, *(each for each in stops or range(1, points + 1) if each <= points)]:
            (folder / f"p{seed}_{stop_at}.py").write_text(source)
            lines.append(f"run('p{seed}_{stop_at}', {stop_at})")
            cases += [(f"p{seed}_{stop_at}", shape, call, stop_at)] * bool(stop_at)
    (folder / "main.py").write_text("\n".join([*lines, f"finish({cases})\n"]))
    return folder / "main.py"


if __name__ == "__main__":
    first, count = map(int, sys.argv[2:])
    write_job(Path(sys.argv[1]), range(first, first + count))
