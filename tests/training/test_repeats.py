"""The check of repeated steps is exact, and stops no sound run. `test_carried.py` has it across resumes."""

import ctypes
import os
import socket
import sys
import time

import numpy as np
import pytest

import drumline as dl
from drumline.training import repeats
from drumline.training.checkpoints.format import Position
from drumline.training.member.carried.digests import ArrayDigests, numbers_in
from drumline.training.member.determinism.arithmetic import arithmetic
from drumline.training.messages import Sender, StepSummary
from drumline.training.repeats import Differs, Repeats, Same, StepRecord, StoredSummaries, Undecided
from tests.training.programs import crash_once_saved


def step(number, weights="w", seconds="s", model="m", kinds="aa"):
    digests = {"weights": weights, "seconds": seconds}
    return StepRecord.of(
        [
            StepSummary(Sender("r1", 0, rank), Position(step=number), kind, digests, model, [])
            for rank, kind in enumerate(kinds)
        ]
    )


def test_a_difference_in_the_model_needs_no_second_repeat():
    assert Repeats([step(5)]).add(step(5, weights="x", model="x")) == Differs(["weights"])


def test_without_a_model_some_array_must_repeat():
    first = [step(5, model="")]
    assert Repeats(first).add(step(5, "x", "x", model="")) == Differs(["seconds", "weights"])
    assert Repeats(first).add(step(5, "w", "x", model="")) == Undecided(["seconds"])


def test_a_timing_excuses_nothing_else_and_is_tried_only_once():
    lost, sound = Repeats([step(5)]), Repeats([step(5), step(6)])
    assert lost.add(step(5, "x", "1")) == Undecided(["seconds", "weights"])
    assert lost.add(step(5, "x", "2")) == Differs(["weights"])
    assert sound.add(step(5, seconds="1")) == Undecided(["seconds"])
    assert sound.add(step(5, seconds="2")) == sound.add(step(6, seconds="3")) == Same()


def test_one_rank_on_another_processor_excuses_all_until_the_next_repeat():
    check = Repeats([step(5)])
    assert check.add(step(5, "x", model="x", kinds="ab")) == repeats.OTHER_ARITHMETIC
    assert check.add(step(5, "y", model="y", kinds="ab")) == Differs(["weights"])


def test_steps_that_followed_other_numbers_are_dropped_with_a_new_checkpoint():
    check = Repeats([step(5), step(9)])
    check.add(step(5, "x", model="x", kinds="bb"))
    assert check.after(8) == []
    check.on_saved(8)
    assert check.add(step(9, "x", model="x")) == repeats.NOT_RECORDED


def test_the_stored_record_does_not_grow_with_the_gang():
    small, large = (StoredSummaries("r1", "", 2, [step(5, kinds="a" * size)]).encode() for size in (2, 1024))
    assert abs(len(large) - len(small)) < 16


def test_other_kernels_or_threads_are_other_arithmetic(monkeypatch):
    usual = arithmetic(1)
    monkeypatch.setenv("HOSTNAME", "another")
    assert arithmetic(1) == usual
    assert (arithmetic(2) == usual) == (len(os.sched_getaffinity(0)) == 1)
    monkeypatch.setenv("OPENBLAS_CORETYPE", "Nehalem")
    assert arithmetic(1) != usual


def test_digests_go_by_elements_and_not_by_their_layout():
    torch = pytest.importorskip("torch")
    table = torch.arange(6.0).reshape(2, 3)
    forms = [table.numpy(), np.asfortranarray(table), table.T.contiguous().T, torch.nn.Parameter(table)]
    assert {ArrayDigests().of(each) for each in forms} == {ArrayDigests().of(table)}
    for unusual in (
        torch.Tensor.to_sparse,
        lambda t: t.bfloat16().T,
        lambda t: t.numpy().astype(np.longdouble),
    ):
        one, again, other = (ArrayDigests().of(unusual(each)) for each in (table, table + 0, table + 1))
        assert one == again != other


def test_arrays_are_found_at_any_depth_and_behind_a_state_dict():
    class Holder:
        load_state_dict = None

        def state_dict(self):
            return {"inner": [[[[[[[np.zeros(1)]]]]]]]}

    state = {"holder": Holder(), "hosts": np.array(["a"]), "seconds": 0.5}
    state["itself"] = state
    assert [path for path, _ in numbers_in(state)] == [("holder", "inner", *[0] * 7)]


def hidden_count():
    sys.hidden = getattr(sys, "hidden", 0) + 1
    return sys.hidden


def train(name, set_up, each_step):
    def fit(gang):
        state = {"weights": np.zeros(4)}
        constant = set_up(state)
        gang.track(state=state)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(5):
                crash_once_saved(gang, name, 4, at=7)
                each_step(gang, state)
                factor = 1 if constant is None else np.mean(constant)
                state["weights"] += gang.all_reduce(np.sin(batch["id"][:4]) * factor)
        return state["weights"].tolist()

    return dl.train(fit, dl.range(100), workers=2, name=name, checkpoint_every=4, max_restarts=1)


def test_the_last_bit_of_one_element_of_one_rank_stops_the_run(connected):
    def set_up(state):
        state.update({f"frozen{number}": np.ones(1000) for number in range(10)})

    def each_step(gang, state):
        state["frozen9"][777] += np.finfo(float).eps * hidden_count() * gang.rank

    with pytest.raises(dl.GangFailedError, match=r"step 4 ran again.* tracked 'state.frozen9' came out"):
        train("last bit", set_up, each_step)
    assert dl.load_checkpoint("last bit").step == 4


def test_set_up_that_differs_each_time_is_not_taken_for_a_timing(connected):
    rate = np.ones(1)

    def set_up(_):
        ctypes.CDLL(None).srand48(os.getpid())  # Where no check of set-up looks.
        return rate

    def each_step(*_):
        rate[:] = ctypes.CDLL(None).lrand48() / 2**31

    with pytest.raises(dl.GangFailedError, match=r"step 4 ran again.* tracked 'state.weights' came out"):
        train("hidden", set_up, each_step)


def test_a_large_unseeded_array_of_set_up_is_refused(connected):
    def set_up(_):
        return np.random.default_rng().random(100_000)  # Too large for the first to come back.

    with pytest.raises(dl.ResumeError, match=r"set-up makes another fit\.constant"):
        train("unseeded", set_up, lambda *_: None)


def test_an_unseeded_number_of_set_up_comes_back_so_its_steps_repeat(connected):
    assert train("small", lambda _: np.random.default_rng().random(), lambda *_: None).generations == 2


def test_timings_and_host_names_stop_no_run(connected):
    def set_up(state):
        state.update(began=time.time(), seconds=np.zeros(10))

    def each_step(gang, state):
        state["hosts"] = np.array([f"{socket.gethostname()}:{os.getpid()}"])
        state["elapsed"] = time.time() - state["began"]
        state["seconds"][gang.step] = gang.all_reduce(np.array([state["elapsed"]]), "max")[0]

    timed, plain = train("timed", set_up, each_step), train("plain", lambda _: None, lambda *_: None)
    assert timed.values == plain.values
    assert (timed.generations, plain.generations) == (3, 2)


def test_an_untracked_model_under_ddp_is_checked(connected):
    torch = pytest.importorskip("torch")
    from drumline.torch import init_process_group

    def fit(gang):
        init_process_group(gang)
        model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1))
        optimiser = torch.optim.SGD(model.parameters(), lr=0.01)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "ddp", 4, at=7)
                model(torch.ones(1, 1) * hidden_count()).sum().backward()
                optimiser.step()

    with pytest.raises(dl.GangFailedError, match=r"step 4 ran again.* the model's parameters came out"):
        dl.train(fit, dl.range(100), workers=2, name="ddp", checkpoint_every=4)


def test_a_run_goes_on_where_one_rank_rounds_differently(connected, capsys):
    def each_step(gang, state):
        if gang.generation and gang.rank:
            gang._parts.snapshots.one_model.arithmetic = "another processor"
            state["weights"] += 1e-9

    assert train("rounded", lambda _: None, each_step).generations == 2
    assert "got other bits in step 4, and goes on" in capsys.readouterr().err
