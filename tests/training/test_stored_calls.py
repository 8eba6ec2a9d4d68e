"""A run only ever steps with its stored call, and everyday programs are right wherever they are cut off."""

import json
import sys

import pytest

from tests.data.engine.test_stopped_programs import kept
from tests.support.seccomp import WITHOUT_SECCOMP
from tests.training.restarting import PRELUDE, answer_of
from tests.training.test_retry_edits import submit  # noqa: F401

TWINS = {
    "two statements": "train(), train()",
    "a while loop": "left = [1, 2]\nwhile left:\n    left.pop(), train()",
    "fresh ids": "import uuid\ntrain(uuid.uuid4()), train(uuid.uuid4())",
    "a count of what is left": "for _ in range(len(os.listdir('/'))):\n    train()",
}
TOLD_APART = {
    "a variable": "for day in 'ab':\n    train()",
    "a counter": "rounds = 2\nfor _ in range(rounds):\n    train()",
    "keys": "dl.once('a', lambda: train().steps), dl.once('b', lambda: train().steps)",
    "a failure": "(top / 'down').touch()\nwhile True:\n    try:\n        train()\n        break\n"
    "    except dl.TaskError:\n        (top / 'down').unlink()",
}


def test_twins_are_refused_in_a_clean_run(shared_cluster, tmp_path):
    program = f"""{PRELUDE}found = {{}}
for name, code in {TWINS | TOLD_APART!r}.items():
    fit = lambda label: lambda gang: (label, 1 / (not (top / "down").exists()))
    train = lambda label=None: dl.train(fit(label), workers=1, name=name)
    (path := top / f"{{len(found)}}.py").write_text(code)
    try:
        dl.once(name, lambda: exec(compile(code, str(path), "exec"), globals()))
        found[name] = "trained"
    except dl.ResumeError as error:
        found[name] = "nothing tells the two apart" in str(error) and "refused"
answer(found)
"""
    shared_cluster.cli("submit", shared_cluster.write(program), "--", tmp_path)
    expected = dict.fromkeys(TWINS, "refused") | dict.fromkeys(TOLD_APART, "trained")
    assert json.loads((tmp_path / "answer").read_text()) == [expected]


def test_a_run_steps_with_its_first_id_and_leaves_its_files_under_the_last(cluster):
    program = """import uuid
out = top / uuid.uuid4().hex

def fit(gang):
    out.mkdir(exist_ok=True)
    gang.track(seen=(seen := []), weight=np.zeros(1))
    for epoch in gang.epochs(2):
        for batch in epoch.batches(10):
            while gang.step == 5 and (top / "hold").exists():
                time.sleep(0.02)
            gang.step == 1 and (out / "early").write_text("x")
        seen.append(out.name)
    (out / "model").write_text(str(len(set(seen))))

train_and_lose_machine(dl.range(30), fit)
answer((out / "model").read_text(), (out / "early").exists(), dl.load_checkpoint("held").run)
"""
    assert answer_of(cluster, program) == ["1", True, "r1"]


TIMED = """import util
began = time.perf_counter()
time.sleep(0.01)
util.TIMES["prepare"] += {}
inner = summing()
fit = lambda gang: util.show() or {}
answer_refusals(), answer(*train_and_lose_machine(dl.range(100), fit))
"""


@pytest.mark.parametrize("has_once", [False, True])
def test_a_timing_in_a_module_needs_once(cluster, has_once):
    cluster.write("TIMES = {'prepare': 0.0}\ndef show():\n    print(TIMES)\n", "util.py")
    found = answer_of(cluster, TIMED.format(kept("time.perf_counter() - began", has_once), "inner(gang)"))
    assert found == [4, 4950] if has_once else "cannot go on with run 'held'" in found[0]


DRAWN = "np.random.default_rng(int(again)).uniform(0.003, 0.009)"
DECAYS = f"float({DRAWN})", "0.25 * again", f"float(np.float32({DRAWN}))"


@pytest.mark.parametrize("decay", DECAYS, ids=["uniform", "round", "float32"])
def test_a_drawn_float_that_the_first_steps_do_not_use_is_no_timing(cluster, decay):
    program = f"""decay, inner = {decay}, summing()
fit = lambda gang: (inner(gang), decay)
answer_refusals(), answer(*train_and_lose_machine(dl.range(100), fit))
"""
    assert "cannot go on with run 'held': decay is not the same" in str(answer_of(cluster, program)[0])


def test_the_log_holds_no_value_of_a_call_in_clear(shared_cluster, tmp_path):
    program = """from drumline.protocol.call_messages import ListCalls
password = "".join(["hunter", "2000"])
dl.train(lambda gang: len(password), workers=1)
calls = (session := dl.connect()).run(session.leader.call(ListCalls(session.caller)))
notes = b"".join(call.note for call in calls)
answer(b"call 1" in notes, password.encode() in notes)
"""
    shared_cluster.cli("submit", shared_cluster.write(PRELUDE + program), "--", tmp_path)
    assert json.loads((tmp_path / "answer").read_text()) == [True, False]


def test_the_last_round_of_a_loop_with_no_variable_is_not_given_to_the_next(cluster):
    program = """
while (top / "done").exists() < 1 + again:
    [day] = dl.train(lambda gang: 1 + (top / "done").exists(), workers=1).values
    (top / "done").touch(), lose_machine(), answer(day), sys.exit()
"""
    assert answer_of(cluster, program) == [2]


# Each copy of a program has its own name and folder, and the first attempt stops it at another point.
EVERYDAY = """import uuid
class Stop(Exception):
    pass

def adding(amount):
    label = uuid.uuid4().hex
    def fit(gang):
        gang.track(w=(w := np.zeros(1)))
        for epoch in gang.epochs(2):
            w += amount / 2 + 0 * len(label)
    return fit

weight = lambda name: dl.load_checkpoint(name).state["w"].item()

def warm_start(name, out, point):
    last = weight(name); point()
    dl.train(adding(RATE), workers=1, name=name, init_from=name); point()
    scores = dl.range(1).map_batches(lambda rows: rows + weight(name))
    scores.write_parquet(out / "scores", overwrite=True); point()
    (out / "published").write_text(str(weight(name))); point()
    return [last, dl.read_parquet(out / "scores").collect().item(), float((out / "published").read_text())]

def sweep(name, out, point):
    found = []
    for rate in 1, 2:
        dl.train(adding(rate * RATE), workers=1, name=name); point()
        found.append(weight(name))
    return found

def backfill(name, out, point):
    for day in [day for day in (1, 2) if not (out / f"done {day}").exists()]:
        dl.train(adding(day), dl.range(day), workers=1, name=name, init_from=name); point()
        (out / f"done {day}").touch(); point()
    return [weight(name)]

found = []
for stop_at in range(1, POINTS + 1):
    name, left = f"m {stop_at}", [-1 if again else stop_at]
    def point():
        left[0] -= 1
        if not left[0]:
            raise Stop
    (out := top / name).mkdir(exist_ok=True)
    try:
        found.append(dl.once(name, lambda: PROGRAM(name, out, point)))
    except Stop:
        pass
"""
PROGRAMS = {"warm_start": (4, [100, 102, 102]), "sweep": (2, [2, 4]), "backfill": (4, [103])}


LAST_NIGHT = """import drumline as dl, numpy as np
for number in 1, 2, 3, 4:
    dl.train(lambda gang: gang.track(w=np.array([100.0])), workers=1, name=f"m {number}")
"""


def everyday(name, rate):
    return f"RATE, POINTS = {rate}, {PROGRAMS[name][0]}\n{EVERYDAY.replace('PROGRAM', name)}"


@pytest.mark.parametrize("name", PROGRAMS)
def test_an_everyday_program_is_right_after_a_loss_at_any_point(cluster, name):
    points, expected = PROGRAMS[name]
    cluster.run(LAST_NIGHT)
    assert answer_of(cluster, f"{everyday(name, 2)}lose_machine(), answer(*found)") == [expected] * points


@pytest.mark.parametrize("name", PROGRAMS)
def test_and_after_an_edited_retry(cluster, submit, name):  # noqa: F811
    cluster.run(LAST_NIGHT)
    points, expected = PROGRAMS[name]
    found = [submit(f"{everyday(name, rate)}answer(*found)") for rate in (1, 2)]
    assert found == [[], [expected] * points]


READING = """
def fit(gang):
    gang.track(w=(w := np.zeros(1)))
    rate = int((top / "rate").read_text())
    for epoch in gang.epochs(1):
        for batch in epoch.batches(1):
            w += gang.all_reduce(np.ones(1)) * rate
            time.sleep(0.01)
    return w.item()

[total] = dl.train(fit, dl.range(200), workers=1, name="m", replicas=2).values
answer(total, dl.load_checkpoint("m").run)
"""


def test_a_run_with_replicas_is_watched_too(cluster, submit):  # noqa: F811
    found = []
    for rate in "112":
        (cluster.work / "rate").write_text(rate)
        found.append(submit(READING))
    assert found == [[200, "r1"], [200, "r1"], [400, "r2"]]


def test_without_a_filter_a_retry_trains_a_finished_run_again(make_cluster):
    cluster, sandbox = make_cluster(up=False), [sys.executable, "-c", WITHOUT_SECCOMP]
    cluster.start_cli("up", "--nodes=2", "--slots=2", "--memory=128MB", prefix=sandbox).wait()
    script = cluster.write(f"{PRELUDE}{READING}sys.exit(3)")
    (cluster.work / "rate").write_text("1")
    for run in "r1", "r2":
        cluster.cli("submit", "--key=night", script, "--", cluster.work, check=False)
        assert json.loads((cluster.work / "answer").read_text()) == [200, run]
