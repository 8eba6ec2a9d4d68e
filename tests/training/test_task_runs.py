"""A task that trains under a name, and runs again, leaves that name with the model of a run with no fault."""

import os

import numpy as np
import pytest

import drumline as dl
from tests.support.waiting import wait_for
from tests.training.restarting import PRELUDE, answer_of


def adding(amount):
    def fit(gang):
        gang.track(w=(w := np.zeros(1)))
        w += amount

    return fit


def weight():
    return dl.load_checkpoint("m").state["w"].item()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its second try looks like its next round")
@pytest.mark.parametrize("is_warm_start", [True, False])
def test_a_task_that_was_lost_starts_where_it_first_did(connected, tmp_path, is_warm_start):
    def tune():
        for _ in range(2):
            options = {"init_from": "m"} if is_warm_start else {}
            dl.train(adding(1 if is_warm_start else weight() + 1), workers=1, name="m", **options)
        if not (tmp_path / "lost").exists():
            (tmp_path / "lost").touch(), os._exit(1)

    dl.train(adding(100), workers=1, name="m")
    dl.get(dl.remote(tune).remote())
    assert weight() == 102
    dl.get(dl.remote(tune).remote())
    assert weight() == 104


FIRST_NIGHT = """import drumline as dl, numpy as np
dl.train(lambda gang: gang.track(w=np.array([100.0])), workers=1, name="m")
"""


def test_a_lost_task_that_skips_its_finished_days_goes_on_from_the_last(connected, tmp_path):
    def days():
        for day in range(3):
            if not (tmp_path / str(day)).exists():
                dl.train(adding(1), workers=1, name="m", init_from="m")
                (tmp_path / str(day)).touch()
                day == 1 and os._exit(1)
        return weight()

    dl.train(adding(100), workers=1, name="m")
    assert dl.get(dl.remote(days).remote()) == 103


TUNING = """
def fit(gang):
    gang.track(w=(w := np.zeros(1)))
    w += 1

def tune():
    dl.train(fit, workers=1, name="m", init_from="m")

def night():
    dl.get(dl.remote(tune).remote()), lose_machine()

answer_refusals()
"""
ANSWER = "\nanswer(dl.load_checkpoint('m').state['w'].item())"
TWICE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its second try looks like its next round"
)
NIGHTS = {
    "a key": pytest.param("dl.once('tune', night)", 101, marks=TWICE),
    "no key": pytest.param("night()", 101, marks=TWICE),
    "marks with no loop": ("(top / f'day {again}').touch(), night()", 102),
    "marks": ("for day in 'ab':\n    (top / day).exists() or ((top / day).touch(), night())", 102),
}


@pytest.mark.parametrize(("night", "expected"), NIGHTS.values(), ids=NIGHTS)
def test_a_restarted_programs_task_is_not_trained_on_its_own_result(cluster, night, expected):
    cluster.run(FIRST_NIGHT)
    assert answer_of(cluster, TUNING + night + ANSWER) == [expected]


def test_a_task_that_runs_for_its_lost_result_does_not_take_the_name(make_cluster, tmp_path):
    program = """
import os, sys, time, numpy as np, drumline as dl
from drumline.runtime.context import current_worker
weight = lambda: dl.load_checkpoint("m").state["w"].item()

@dl.remote
def stage(amount):
    dl.train(lambda gang: gang.track(w=np.array([amount])), workers=1, name="m")
    return np.full(50_000, weight()), current_worker().node.id

first, node = stage.options(num_returns=2).remote(1)
node = dl.get(node)
dl.get(stage.remote(2))
open(sys.argv[1] + "/node", "w").write(node)
while not os.path.exists(sys.argv[1] + "/lost"):
    time.sleep(0.02)
open(sys.argv[1] + "/answer", "w").write(f"{dl.get(first)[0]} {weight()}")
"""
    (cluster := make_cluster(nodes=4)).start(program, tmp_path)
    cluster.kill(wait_for(lambda: (tmp_path / "node").exists() and (tmp_path / "node").read_text(), "both"))
    (tmp_path / "lost").touch()
    found = wait_for(lambda: (tmp_path / "answer").exists() and (tmp_path / "answer").read_text(), "the end")
    assert found == "1 2"


RESUMING = """
def exists():
    try:
        return bool(dl.load_checkpoint("m"))
    except dl.ResumeError:
        return False

def tune():
    def once_saved():
        while not exists():
            time.sleep(0.02)
        (top / "saved").touch(), LOSS

    resume = exists()
    if (top / "saved").exists():
        (top / "hold").unlink()
    else:
        (top / "hold").touch(), threading.Thread(target=once_saved).start()
    rows = dl.range(100)
    return dl.train(summing(), rows, workers=1, name="m", resume=resume, checkpoint_every=4).values[0]
"""


def test_a_lost_task_that_looks_for_its_checkpoint_resumes_it(cluster):
    program = RESUMING.replace("LOSS", "os._exit(1)") + "print(dl.get(dl.remote(tune).remote(), timeout=40))"
    assert (
        "(4, 4950.0)"
        in cluster.run(
            PRELUDE.replace('os.environ["DRUMLINE_ATTEMPT"]', '"0"') + program, cluster.work
        ).stdout
    )


@pytest.mark.parametrize("call", ["dl.get(ref())", "dl.once('tune', lambda: dl.get(ref()))"])
def test_so_does_the_task_of_a_restarted_program(cluster, call):
    program = f"""{RESUMING.replace("LOSS", "None")}
def lose_once_saved():
    while not (top / "saved").exists():
        time.sleep(0.02)
    lose_machine()

threading.Thread(target=lose_once_saved).start()
ref = dl.remote(tune).remote
answer_refusals(), answer(*{call})
"""
    assert answer_of(cluster, program) == [4, 4950]
