"""A task that trains under a name, and runs again, leaves that name with the model of a run with no fault."""

import os

import numpy as np
import pytest

import drumline as dl
from tests.support.waiting import wait_for
from tests.training.restarting import PRELUDE, answer_of
from tests.training.test_retry_edits import submit  # noqa: F401


def adding(amount):
    def fit(gang):
        gang.track(w=(w := np.zeros(1)))
        w += amount

    return fit


def weight():
    return dl.load_checkpoint("m").state["w"].item()


def tune_once(rows=None, amount=1):
    dl.train(adding(amount), rows, workers=1, name="m", init_from="m")


def lose_once(folder):
    if not (folder / "lost").exists():
        (folder / "lost").touch(), os._exit(1)


def two_rounds():
    for _round in range(2):
        tune_once()


def two_stages():
    tune_once(dl.range(3), 0.5)
    tune_once(dl.range(3), 1.5)


def by_hand():
    dl.train(adding(weight() + 2), workers=1, name="m")


def with_a_new_value():
    tune_once(dl.range(3), 2 + 1e-15 * (os.getpid() % 100))


def in_its_own_task():
    dl.get(dl.remote(tune_once).remote(None, 2))


@pytest.mark.parametrize("work", [two_rounds, two_stages, by_hand, with_a_new_value, in_its_own_task])
def test_a_task_that_was_lost_starts_where_it_first_did(connected, tmp_path, work):
    tune = dl.remote(lambda: (work(), lose_once(tmp_path)))
    dl.train(adding(100), workers=1, name="m")
    dl.get(tune.remote())
    assert weight() == pytest.approx(102)
    dl.get(tune.remote())
    assert weight() == pytest.approx(104)


def test_a_lost_task_is_refused_what_may_be_its_next_round_or_its_last(connected, tmp_path):
    def until_good():
        while weight() < 102:
            tune_once(), lose_once(tmp_path)

    dl.train(adding(100), workers=1, name="m")
    with pytest.raises(dl.ResumeError, match="may follow that run or replace it"):
        dl.get(dl.remote(until_good).remote())
    assert weight() == 101


def test_a_lost_task_goes_on_through_a_queue_of_other_rows(connected, tmp_path):
    def days():
        while (day := len([*tmp_path.glob("day *")])) < 3:
            tune_once(dl.range(day + 1)), (tmp_path / f"day {day}").touch(), lose_once(tmp_path)

    dl.train(adding(100), workers=1, name="m")
    dl.get(dl.remote(days).remote())
    assert weight() == 103


def test_a_lost_task_tunes_the_base_that_it_has_trained_again(connected, tmp_path):
    def stages():
        dl.train(adding(200 if (tmp_path / "lost").exists() else 100), workers=1, name="m")
        tune_once(), lose_once(tmp_path)

    dl.get(dl.remote(stages).remote())
    assert weight() == 201


class Tuner:
    def __init__(self, folder=None):
        if folder:
            self.tune(folder)

    def tune(self, folder):
        tune_once(), lose_once(folder)

    def weight(self):
        return weight()


def outlasting_a_loss(call):
    try:
        return dl.get(call())
    except dl.ActorDiedError:
        return dl.get(call())


def test_an_actor_that_is_built_again_starts_where_it_first_did(connected, tmp_path):
    dl.train(adding(100), workers=1, name="m")
    tuner = dl.remote(Tuner).options(max_restarts=1).remote(tmp_path)
    assert outlasting_a_loss(tuner.weight.remote) == 101


def test_a_method_that_is_called_again_after_its_actors_loss_starts_where_it_first_did(connected, tmp_path):
    dl.train(adding(100), workers=1, name="m")
    tuner = dl.remote(Tuner).options(max_restarts=1).remote()
    outlasting_a_loss(lambda: tuner.tune.remote(tmp_path))
    assert weight() == 101
    dl.get(tuner.tune.remote(tmp_path))
    assert weight() == 102


def test_so_does_that_of_a_new_actor(connected, tmp_path):
    dl.train(adding(100), workers=1, name="m")
    tuners = iter(kept := [dl.remote(Tuner).remote() for _ in range(2)])
    outlasting_a_loss(lambda: next(tuners).tune.remote(tmp_path))
    assert dl.get(kept[1].weight.remote()) == 101
    assert weight() == 101


def test_and_a_task_with_no_retries(connected, tmp_path):
    tune = dl.remote(lambda amount: (tune_once(None, amount), lose_once(tmp_path))).options(max_retries=0)
    dl.train(adding(100), workers=1, name="m")
    for first, second, expected in (1, 1, 101), (2, 3, 106):  # With other arguments, it is the next round.
        (tmp_path / "lost").unlink(missing_ok=True)
        with pytest.raises(dl.WorkerCrashedError):
            dl.get(tune.remote(first))
        dl.get(tune.remote(second))
        assert weight() == expected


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
def tune(amount=1, rows=None, loads=False):
    def fit(gang):
        gang.track(w=(w := np.zeros(1)))
        w += amount + (dl.load_checkpoint("m").state["w"] if loads else 0)
    dl.train(fit, rows and dl.range(rows), workers=1, name="m", init_from=None if loads else "m")

class Tuner:
    def tune(self):
        tune()

def in_task(*arguments):
    dl.get(dl.remote(tune).remote(*arguments))

def night(*arguments):
    in_task(*arguments), lose_machine()

def by_an_actor():
    dl.get(dl.remote(Tuner).remote().tune.remote()), lose_machine()

answer_refusals()
"""
ANSWER = "\nanswer(dl.load_checkpoint('m').state['w'].item())"
NIGHTS = {
    "a key": ("dl.once('tune', night)", 101),
    "an actor under a key": ("dl.once('tune', by_an_actor)", 101),
    "two keys": ("dl.once('a', in_task), dl.once('b', night)", 102),
    "the next key": ("dl.once('a', in_task), lose_machine(), dl.once('b', in_task)", 102),
    "marks": ("for day in 'ab':\n    (top / day).exists() or ((top / day).touch(), night())", 102),
    "late rows": ("dl.once('tune', lambda: night(1, 3 + again))", 101),
    "a function that loads the name": ("dl.once('tune', lambda: night(1, 3, True))", 101),
    "no key": ("night()", 101),
    "an actor with no key": ("by_an_actor()", 101),
}


@pytest.mark.parametrize(("night", "expected"), NIGHTS.values(), ids=NIGHTS)
def test_a_restarted_programs_task_is_not_trained_on_its_own_result(cluster, night, expected):
    cluster.run(FIRST_NIGHT)
    assert answer_of(cluster, TUNING + night + ANSWER) == [expected]


@pytest.mark.parametrize("night", ["night(1, 3 + again)", "again or night(1, 3)\nin_task(2, 3)"])
def test_another_call_with_no_key_or_loop_is_refused(cluster, night):
    cluster.run(FIRST_NIGHT)
    assert "in dl.once(" in str(answer_of(cluster, TUNING + night + ANSWER))


def test_a_mended_retry_of_a_task_starts_where_it_first_did(cluster, submit):  # noqa: F811
    cluster.run(FIRST_NIGHT)
    assert [submit(f"{TUNING}in_task({rate}, 3){ANSWER}") for rate in (1, 2)] == [[101], [102]]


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


def test_an_actor_that_is_built_again_does_not_undo_what_was_trained_since(connected, tmp_path):
    (tmp_path / "lost").touch()
    dl.train(adding(100), workers=1, name="m")
    tuner = dl.remote(Tuner).options(max_restarts=1).remote(tmp_path)
    dl.get(tuner.weight.remote()), (tmp_path / "lost").unlink()
    with pytest.raises(dl.ActorDiedError):
        dl.get(tuner.tune.remote(tmp_path))
    with pytest.raises(dl.Error, match="may be its own result"):
        dl.get(tuner.weight.remote())
    assert weight() == 102


def test_a_skipped_round_is_no_suspect_once_the_name_has_been_trained_from_nothing(connected, tmp_path):
    test_a_lost_task_that_skips_its_finished_days_goes_on_from_the_last(connected, tmp_path)
    dl.train(adding(100), workers=1, name="m"), tune_once()
    dl.get(dl.remote(tune_once).remote())
    assert weight() == 102
