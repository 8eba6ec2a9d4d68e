"""What `train` and `Gang` do when nothing fails."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import order_sensitive

pytestmark = pytest.mark.usefixtures("connected")


def test_collectives_need_no_data():
    def fit(gang):
        gang.barrier()
        total = gang.all_reduce(np.array([gang.rank + 1]))
        return gang.size, total[0], gang.broadcast(f"from {gang.rank}", root=2), gang.all_gather(gang.rank)

    assert dl.train(fit, workers=3) == dl.Result([(3, 6, "from 2", [0, 1, 2])] * 3, steps=0, generations=1)


def test_each_epoch_has_every_row_once_and_steps_count_on():
    def fit(gang):
        seen, steps = [], []
        for epoch in gang.epochs(2):
            seen.append([])
            for batch in epoch.batches(10):
                seen[epoch.index] += batch["id"].tolist()
                steps.append(gang.step)
        return seen, steps

    result = dl.train(fit, dl.range(95, blocks=4), workers=3)
    for epoch in range(2):
        assert sorted(row for seen, _ in result.values for row in seen[epoch]) == list(range(95))
    assert [steps for _, steps in result.values] == [list(range(result.steps))] * 3


def test_a_gang_may_take_every_slot():
    result = dl.train(order_sensitive(2), dl.range(600, blocks=40), workers=6)
    assert result.values[0][0] == 1200


def test_the_seed_and_rank_settle_the_global_generators():
    def draw(gang):
        return random.random(), np.random.random()

    first, again, other = (dl.train(draw, workers=2, seed=seed).values for seed in (1, 1, 2))
    assert first == again
    assert len({*first, *other}) == 4


def test_validation_is_one_pass_and_no_steps():
    def fit(gang):
        passes = []
        for epoch in gang.epochs(2):
            for _ in epoch.batches(10):
                pass
            batches = [batch["id"].tolist() for batch in gang.validation(4)]
            passes.append(gang.all_gather(batches))
        return passes

    result = dl.train(fit, dl.range(40), validation=dl.range(21), workers=2)
    assert result.steps == 4
    for ranks in result.values[0]:
        assert sorted(row for batches in ranks for batch in batches for row in batch) == list(range(21))
        assert len(ranks[0]) == len(ranks[1])


def test_all_ranks_may_break_together():
    def fit(gang):
        for epoch in gang.epochs(9):
            for index, _ in enumerate(epoch.batches(5)):
                if index == 3:
                    break
            if epoch.index == 1:
                break

    assert dl.train(fit, dl.range(100), workers=2).steps == 6


@pytest.mark.parametrize("leave", ["batches", "epochs", "return"])
def test_a_rank_that_leaves_alone_is_named(leave):
    def fit(gang):
        for epoch in gang.epochs(3):
            for _ in epoch.batches(5):
                if gang.rank == 1 and leave == "return":
                    return
                if gang.rank == 1 and leave == "batches":
                    break
            if gang.rank == 1 and leave == "epochs":
                break

    with pytest.raises(dl.GangFailedError, match="rank 1"):
        dl.train(fit, dl.range(100), workers=2)


def test_a_rank_that_leaves_just_as_a_checkpoint_begins_is_named():
    def fit(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                gang.barrier()
                if gang.rank == 1:
                    return

    with pytest.raises(dl.GangFailedError, match=r"rank 0 .* began a checkpoint .* rank 1 returned"):
        dl.train(fit, dl.range(100), workers=2, checkpoint_every=1)


def test_user_code_cannot_swallow_a_mismatch():
    def fit(gang):
        try:
            gang.all_reduce(np.zeros(1 + gang.rank))
        except Exception:
            return "went on"

    with pytest.raises(dl.GangFailedError, match="rank 1"):
        dl.train(fit, workers=2)


def test_a_user_error_is_shown_once_and_not_retried(tmp_path):
    def fit(gang):
        (tmp_path / f"generation-{gang.generation}").touch()
        if gang.rank == 2:
            raise KeyError("a" + "bsent")
        gang.barrier()

    with pytest.raises(dl.TaskError, match="rank 2") as caught:
        dl.train(fit, workers=3)
    assert str(caught.value).count("absent") == 1
    assert "in fit" in str(caught.value)
    assert [path.name for path in tmp_path.iterdir()] == ["generation-0"]


def second_epochs(gang):
    gang.epochs(1), gang.epochs(1)


def second_batches(gang):
    for epoch in gang.epochs(1):
        list(epoch.batches(1)), list(epoch.batches(1))


def stale_epoch(gang):
    for epoch in list(gang.epochs(2)):
        list(epoch.batches(1))


@pytest.mark.parametrize(
    ("fit", "message"),
    [
        (second_epochs, r"epochs\(\) may be called once"),
        (second_batches, r"batches\(\) may be called once"),
        (stale_epoch, "epoch 0 is over"),
        (lambda gang: gang.track(rate=0.1), "cannot track 'rate'"),
        (lambda gang: gang.track(locks=[threading.Lock()]), "tracked 'locks' cannot be pickled"),
        (lambda gang: threading.Lock(), "return value cannot be pickled"),
        (lambda gang: gang.validation(1), "no validation rows"),
        (lambda gang: gang.all_reduce(np.arange(3), op="mean"), "needs floats"),
        (lambda gang: exit(3), "SystemExit"),
    ],
)
def test_misuse_is_explained(fit, message):
    with pytest.raises(dl.TaskError, match=message):
        dl.train(fit, dl.range(4), workers=2)


@pytest.mark.parametrize(
    "options",
    [{"workers": 0}, {"workers": 1.5}, {"checkpoint_every": 0.5}, {"queue_timeout": -1}, {"data": [1]}],
)
def test_bad_arguments_are_refused_by_name(options):
    with pytest.raises((TypeError, ValueError), match=next(iter(options))):
        dl.train(print, **{"workers": 1} | options)


def test_a_gang_that_can_never_fit_is_refused_before_any_preprocessing(tmp_path):
    def leave_a_trace(frame):
        (tmp_path / "ran").touch()
        return frame

    with pytest.raises(dl.GangRefusedError, match=r"\b7\b"):
        dl.train(print, dl.range(10).map_batches(leave_a_trace), workers=7)
    assert not (tmp_path / "ran").exists()


def test_an_error_in_the_pipeline_fails_the_call():
    with pytest.raises(dl.TaskError, match="ZeroDivisionError"):
        dl.train(order_sensitive(1), dl.range(10).map_batches(lambda frame: 1 / 0), workers=2)


@pytest.mark.parametrize("every", [None, 1, 7, timedelta(0)])
def test_the_last_checkpoint_holds_the_end(every):
    result = dl.train(order_sensitive(2), dl.range(200), workers=2, name="last", checkpoint_every=every)
    checkpoint = dl.load_checkpoint("last")
    assert checkpoint.step == result.steps == 20
    assert checkpoint.state["weights"].tolist() == result.values[0]


def test_large_state_and_values_come_back_whole():
    def fit(gang):
        big = np.random.default_rng(gang.rank).random(2_500_000)
        gang.track(big=big)
        return big

    result = dl.train(fit, workers=2, name="large")
    for rank, value in enumerate(result.values):
        assert np.array_equal(value, np.random.default_rng(rank).random(2_500_000))
        assert value.flags.writeable
    assert np.array_equal(dl.load_checkpoint("large").state["big"], result.values[0])


def test_a_name_without_a_checkpoint_is_an_error():
    with pytest.raises(dl.ResumeError, match="nobody"):
        dl.load_checkpoint("nobody")


def test_reported_numbers_and_prints_arrive(connected):
    program = connected.run("""
        import drumline as dl

        def fit(gang):
            for epoch in gang.epochs(1):
                for _ in epoch.batches(5):
                    gang.report(loss=1 / (1 + gang.step))
            print("last words")

        dl.train(fit, dl.range(40), workers=2, name="reporting")
    """)
    assert sorted(program.stdout.splitlines()) == ["[rank 0] last words", "[rank 1] last words"]
    [gang] = [gang for gang in connected.status()["gangs"] if gang["name"] == "reporting"]
    assert (gang["state"], gang["saved_step"], gang["metrics"]) == ("finished", 4, {"loss": 0.25})


def test_a_gang_that_waits_too_long_for_slots_is_refused():
    @dl.remote
    class Occupant:
        def ready(self):
            return True

    occupant = Occupant.options(slots=1).remote()
    dl.get(occupant.ready.remote())
    try:
        with pytest.raises(dl.GangRefusedError):
            dl.train(print, workers=6, queue_timeout=0.3)
    finally:
        dl.kill(occupant)


def test_runs_may_share_a_program_and_start_from_tasks():
    def run(number):
        return dl.train(lambda gang: number, workers=2).values

    with ThreadPoolExecutor() as threads:
        assert list(threads.map(run, range(4))) == [[number] * 2 for number in range(4)]
    assert dl.get([dl.remote(run).remote(number) for number in (7, 8)]) == [[7, 7], [8, 8]]


def test_an_empty_dataset_gives_no_steps():
    assert dl.train(order_sensitive(2), dl.range(0), workers=2).steps == 0


def test_a_run_leaves_nothing_in_the_stores(connected):
    def fit(gang):
        gang.track(weights=(weights := np.zeros(100_000)))
        for epoch in gang.epochs(2):
            for _ in epoch.batches(10):
                weights += 1

    dl.train(fit, dl.range(100), workers=3, checkpoint_every=1)
    connected.wait_for_status(
        lambda status: not any(n["store_bytes"] or n["slots_used"] for n in status["nodes"])
    )
