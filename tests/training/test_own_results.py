"""A run that takes a finished one's place does not build on that one's result."""

import json

import numpy as np
import pytest

from tests.training.restarting import answer_of
from tests.training.test_retry_edits import submit  # noqa: F401

NIGHT = """
newest = lambda: max(top.glob("w*.npy"), default=None)
history = lambda: json.loads((top / "history").read_text()) if (top / "history").exists() else []

def fit(gang):
    gang.track(w=(w := np.zeros(1)))
    {above}
    for epoch in gang.epochs(2):
        {first}
        w += gang.all_reduce(np.array([RATE]))
        {last}
    {below}

RATE = {rate}
try:
    dl.train(fit, workers=1, name="night")
    answer(dl.load_checkpoint("night").state["w"].item())
except dl.ResumeError as error:
    answer("earlier run of this call" in str(error) and "refused")
"""
ADD = "(top / 'history').write_text(json.dumps([*{}, w[0]]))"
LOAD, SAVE = "w[:] = np.load(newest()) if newest() else 0", "np.save(top / 'w.npy', w)"


@pytest.fixture
def night(submit):  # noqa: F811
    def night(rate, above="", first="", last="", below=""):
        return submit(NIGHT.format(rate=rate, above=above, first=first, last=last, below=below))[0]

    return night


HISTORIES = {
    "below the loop": {"below": ADD.format("history()")},
    "in each epoch": {"last": ADD.format("history()")},
    "read in set-up": {"above": "past = history()", "below": ADD.format("past")},
}


@pytest.mark.parametrize("parts", HISTORIES.values(), ids=HISTORIES)
def test_a_mended_retry_adds_to_its_history_as_if_it_were_the_first_try(cluster, night, parts):
    (cluster.work / "history").write_text("[7]")
    assert [night(rate, **parts) for rate in (1, 2)] == [2, 4]
    assert json.loads((cluster.work / "history").read_text()) in ([7, 4], [7, 2, 4])
    assert json.loads((cluster.work / ".history.before-r1-was-replaced").read_text())[-1] == 2


@pytest.mark.parametrize("parts", HISTORIES.values(), ids=HISTORIES)
def test_a_restart_that_trains_anew_may_add_to_its_history(cluster, parts):
    parts = {"above": "", "first": "", "last": "", "below": ""} | parts | {"first": "str(BEGAN)"}
    assert answer_of(cluster, NIGHT.format(rate="1; BEGAN = time.time()", **parts) + "lose_machine()") == [2]


HARMLESS = {
    "a cache": {"above": ADD.format("history()")},
    "a log": {"last": "print(w, file=open(top / 'log', 'a'))", "below": "(top / 'log').read_text()"},
    "saved again": {"last": SAVE, "below": LOAD},
    "saved again, for a task": {
        "last": SAVE,
        "below": "dl.get(dl.remote(lambda: np.load(newest())).remote())",
    },
}


@pytest.mark.parametrize("parts", HARMLESS.values(), ids=HARMLESS)
def test_a_mended_retry_may_read_what_is_no_result_of_the_first_try(night, parts):
    assert [night(rate, **parts) for rate in (1, 2)] == [2, 4]


def test_or_what_another_rank_has_saved_again(submit):  # noqa: F811
    parts = {"above": "", "first": "", "last": f"gang.rank or {SAVE}", "below": f"gang.all_reduce(w); {LOAD}"}
    programs = (NIGHT.format(rate=rate, **parts).replace("workers=1", "workers=2") for rate in (1, 2))
    assert list(map(submit, programs)) == [[4], [8]]


MODELS = {
    "one file": {"above": LOAD, "below": SAVE},
    "the newest file": {"above": LOAD, "below": "np.save(top / f'w{w[0]}.npy', w)"},
    "in the first epoch": {"first": f"if not epoch.index: {LOAD}", "below": SAVE},
    "blended below the loop": {"below": f"w += np.load(newest()); {SAVE}"},
    "not tracked": {"above": "bias = np.load(newest())", "below": f"w += bias; {SAVE}"},
    "saved by a child": {
        "above": LOAD,
        "below": "np.save(top / 'new.npy', w), os.system(f'mv {top}/new.npy {newest()}')",
    },
    "read by a task": {
        "above": "w[:] = dl.get(dl.remote(lambda: np.load(newest())).remote())",
        "below": SAVE,
    },
    "saved by a task": {"above": LOAD, "below": f"dl.get(dl.remote(lambda w: {SAVE}).remote(w))"},
    "read by a child": {
        "above": "w[:] = np.frombuffer(os.popen(f'cat {newest()}').buffer.read()[-8:])",
        "below": SAVE,
    },
    "opened for updating": {"above": "w[:] = np.load(open(newest(), 'r+b'))", "below": SAVE},
}


@pytest.mark.parametrize("parts", MODELS.values(), ids=MODELS)
def test_a_mended_retry_does_not_start_from_its_own_result(cluster, night, parts):
    np.save(cluster.work / "w.npy", [100.0])
    assert [night(rate, **parts) for rate in (1, 2, 2)] == [102, 104, 104]


def test_nor_does_it_on_the_first_night(night):
    assert [night(rate, above=LOAD, below=SAVE) for rate in (1, 2)] == [2, 4]


def test_it_is_refused_until_a_large_file_is_put_back(cluster, night):
    parts = {"above": "w[:] = np.load(newest())[0]", "below": SAVE}
    np.save(cluster.work / "w.npy", np.full(100_000, 100.0))
    assert [night(rate, **parts) for rate in (1, 2, 2)] == [102, "refused", "refused"]
    np.save(cluster.work / "w.npy", [100.0])
    assert night(2, **parts) == 104


TORCH = """import torch
def fit(gang):
    model = {model}
    gang.track(model=model, optimizer=(optimizer := torch.optim.Adam(model.parameters(), lr={rate})))
    for epoch in gang.epochs(2):
        model(torch.ones(1, 2)).sum().backward(), optimizer.step()
        torch.save(model.state_dict(), top / "best.pt")
    model.load_state_dict(torch.load(top / "best.pt"))
    {save}

dl.train(fit, workers=1, name="night")
answer(dl.load_checkpoint("night").run)
"""
TORCH_MODELS = {
    "with a log": ("torch.nn.Linear(2, 1)", "print(1, file=open(top / 'log', 'a'))"),
    "lazy": ("torch.nn.LazyLinear(1)", ""),
}


@pytest.mark.parametrize(("model", "save"), TORCH_MODELS.values(), ids=TORCH_MODELS)
def test_a_pytorch_run_that_keeps_its_best_model_is_trained_with_a_mended_rate(submit, model, save):  # noqa: F811
    pytest.importorskip("torch")
    assert [submit(TORCH.format(model=model, save=save, rate=rate)) for rate in (1, 2)] == [["r1"], ["r2"]]


def test_a_mended_retry_is_refused_a_result_that_the_program_saved_over_its_input(cluster, submit):  # noqa: F811
    np.save(cluster.work / "w.npy", [100.0])
    program = """
try:
    [w] = dl.train(lambda gang: np.load(top / "w.npy") + RATE, workers=1, name="night").values
    np.save(top / "w.npy", w), answer(w.item())
except dl.ResumeError as error:
    answer("has changed since a run that read it ended" in str(error) and "refused")
"""
    assert [submit(program.replace("RATE", rate)) for rate in "12"] == [[101], ["refused"]]


def test_an_edited_callable_object_is_refused_the_result_that_the_program_saved(cluster, submit):  # noqa: F811
    np.save(cluster.work / "w.npy", [100.0])
    program = """
class Fit:
    def __init__(self):
        self.start = np.load(top / "w.npy")

    def __call__(self, gang):
        return self.start + RATE

try:
    [w] = dl.train(Fit(), workers=1, name="night").values
    np.save(top / "w.npy", w), answer(w.item())
except dl.ResumeError as error:
    answer("might start from that one's result" in str(error) and "refused")
"""
    assert [submit(program.replace("RATE", rate)) for rate in "12"] == [[101], ["refused"]]
