"""A program that saves its model over the file from which it trained does not train that night twice."""

import numpy as np
import pytest

from tests.training.restarting import answer_of
from tests.training.test_retry_edits import submit  # noqa: F401

NIGHTS = """
from concurrent.futures import ThreadPoolExecutor
model = top / "w.npy"

def night(name="night", rate=1, target=model):
    first = np.load(model)
    np.save(target, dl.train(lambda gang: first + rate, workers=1, name=name).values[0])

def inside():
    dl.train(lambda gang: np.save(model, np.load(model) + 1), workers=1, name="night")

def by_path():
    np.save(model, dl.train(lambda gang: np.load(model) + 1, workers=1, name="night").values[0])

def is_new(work):
    return str(work) not in (top / "done").read_text().split()

def mark(work):
    print(work, file=open(top / "done", "a"))

def steps():
    {}

try:
    steps(), answer("ended")
except dl.ResumeError:
    answer("refused")
"""
XFAIL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it trains on its own result")


@pytest.fixture
def model(cluster):
    np.save(cluster.work / "w.npy", [0])
    (cluster.work / "done").touch()
    return lambda: np.load(cluster.work / "w.npy").item()


EDITS = {
    "once": ("night()", "dl.once('night', night)"),
    "once, and the function saves": ("inside()", "dl.once('night', inside)"),
    "once, and the function loads": ("by_path()", "dl.once('night', lambda: by_path())"),
    "moved": ("night()", "(lambda: night())()"),
    "renamed": ("night()", "night('other')"),
    "in a loop": ("night()", "for day in 'a': night()"),
}


@pytest.mark.parametrize(("first", "edited"), EDITS.values(), ids=EDITS)
def test_an_edited_retry_is_refused_until_the_file_is_put_back(cluster, submit, model, first, edited):  # noqa: F811
    assert [submit(NIGHTS.format(each)) for each in (first, edited)] == [["ended"], ["refused"]]
    assert model() == 1
    np.save(cluster.work / "w.npy", [0])
    assert (submit(NIGHTS.format(edited)), model()) == (["ended"], 1)


SOUND = {
    "another file": ("night(target=top / 'new')", "dl.once('a', lambda: night(target=top / 'new'))", 0),
    "a further stage": ("if is_new(1): night('a'), mark(1)", "is_new(1) and night('a'); night('b')", 2),
    "a further round": (
        "for day in filter(is_new, 'a'): night(), mark(day)",
        "for day in filter(is_new, 'ab'): night(), mark(day)",
        2,
    ),
    "a further key": ("dl.once('a', night)", "dl.once('a', night), dl.once('b', night)", 2),
}


@pytest.mark.parametrize(("first", "edited", "nights"), SOUND.values(), ids=SOUND)
def test_an_edited_retry_that_repeats_no_night_goes_on(submit, model, first, edited, nights):  # noqa: F811
    assert [submit(NIGHTS.format(each)) for each in (first, edited)] == [["ended"]] * 2
    assert model() == nights


@pytest.mark.parametrize(
    "call",
    [
        pytest.param("ThreadPoolExecutor().submit(night).result()", id="thread"),
        pytest.param("dl.get(dl.remote(night).remote())", id="task", marks=XFAIL),
    ],
)
def test_a_restart_trains_no_night_twice(cluster, model, call):
    answer_of(cluster, NIGHTS.format(f"{call}, lose_machine()"))
    assert model() == 1


@pytest.mark.parametrize("name", ["None", "'sweep'", "f'rate {rate}'"])
def test_a_sweep_in_a_thread_may_skip_what_it_has_marked(cluster, model, name):
    sweep = f"""def one(rate):
        night({name}, rate, top / f"w{{rate}}.npy"), mark(rate), lose_machine()
    list(ThreadPoolExecutor(1).map(one, filter(is_new, [1, 2])))"""
    assert answer_of(cluster, NIGHTS.format(sweep)) == ["ended"]
    assert [np.load(cluster.work / f"w{rate}.npy").item() for rate in (1, 2)] == [1, 2]


@XFAIL
def test_an_edited_retry_trains_no_night_twice_if_native_code_loads_the_model(cluster, submit):  # noqa: F811
    (path := cluster.work / "w.csv").write_text("w\n0\n")
    program = """
def night():
    first = pl.scan_csv(str(top / "w.csv")).collect().to_numpy()
    [w] = dl.train(lambda gang: first + 1, workers=1, name="night").values
    (top / "w.csv").write_text(f"w\\n{w.item()}\\n")
answer()
"""
    submit(program + "night()"), submit(program + "dl.once('night', night)")
    assert path.read_text() == "w\n1\n"
