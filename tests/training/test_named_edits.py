"""A resume refuses an edit, with its old and new values, unless `changed` names it."""

import argparse
import dataclasses
import os
import time
import uuid
from functools import partial

import numpy as np
import polars as pl
import pytest

import drumline as dl
from tests.training.programs import naming_edits

pytestmark = pytest.mark.usefixtures("connected")

PROGRAM = """
RATE, EPOCHS, ARGS = {rate}, {epochs}, argparse.Namespace(epochs={epochs}, decay={decay}, resume={resume})
CONFIG = {{"epochs": {epochs}, "size": 10}}

@dataclasses.dataclass(frozen=True)
class Options:
    epochs: int
    shift: int = 0

class Job:
    def __init__(self):
        self.epochs, self.shift = ARGS.epochs, 0

OPTIONS, JOB = Options({epochs}), Job()

def penalty(weights):
    return {penalty} * weights

def describe():
    return "{description}"

def fit(gang):
    gang.track(weights=(weights := np.full(1, {first})), scales=(scales := np.full(1, {scale})))
    describe()
    {above}
    for epoch in gang.epochs({count}):
        for batch in epoch.batches(CONFIG["size"]):
            weights += RATE * scales * {factor} + ARGS.decay + penalty(weights) + OPTIONS.shift + JOB.shift
            {step}
    return weights.item(), EPOCHS, "{below}"
"""
FIRST = {"rate": 1.0, "epochs": 1, "decay": 0.0, "resume": False, "penalty": 0, "description": "a"}
FIRST |= {"first": 0.0, "scale": 1.0, "above": "", "count": "EPOCHS", "factor": 1, "step": "", "below": ""}


LIMITS = "EPOCHS", "epochs", "resume"


def train(name, resume=False, changed=(), limits=LIMITS, **edits):
    space = {
        "__name__": "__main__",
        "np": np,
        "argparse": argparse,
        "dataclasses": dataclasses,
        "time": time,
        "uuid": uuid,
        "os": os,
    }
    exec(PROGRAM.format(**FIRST | {"epochs": 1 + resume, "resume": resume} | edits), space)
    changed = [*changed, *limits] if isinstance(changed, list | tuple) else changed
    return dl.train(space["fit"], dl.range(40), workers=2, name=name, resume=resume, changed=changed)


@pytest.mark.parametrize(
    ("edit", "name", "said", "weight"),
    [
        ({"rate": 2.0}, "RATE", "RATE was 1.0, and is now 2.0", 6),
        ({"decay": 0.5}, "decay", "ARGS.decay was 0.0, and is now 0.5", 5),
        ({"scale": 3.0}, "scales", "scales was [1.0], and is now [3.0]", 8),
        ({"factor": 4}, "fit()", "fit() has been edited", 10),
        ({"penalty": 1}, "penalty()", "penalty() has been edited", 11),
    ],
)
def test_an_edit_is_refused_until_it_is_named(edit, name, said, weight):
    train(name)
    for changed in [], ["another"]:
        with pytest.raises(dl.ResumeError) as refusal:
            train(name, True, changed, **edit)
        assert said in str(refusal.value) and str(refusal.value).count("\n") == 2
    assert dl.load_checkpoint(name).step == 2
    assert train(name, True, [name], **edit).values[0][0] == weight
    assert train(name, True, **edit, epochs=3).steps == 6  # It is the run's own value by now.


WRAPPED = """
def fit(gang):
    gang.track(total=(total := np.zeros(1)))
    for epoch in gang.epochs(EPOCHS):
        for _ in epoch.batches(10):
            total += 1

wrapper = lambda gang: fit(gang)
"""


@pytest.mark.parametrize(("wrapped", "said"), [(1, "no longer leads to"), (2, "now leads to")])
def test_a_wrapper_that_comes_or_goes_is_named_as_a_function(wrapped, said):
    def run(epochs, **options):
        space = {"__name__": "__main__", "np": np, "EPOCHS": epochs}
        exec(WRAPPED, space)
        function = space["wrapper" if epochs == wrapped else "fit"]
        return dl.train(function, dl.range(20), workers=1, name=f"wrapper{wrapped}", **options)

    run(1)
    with pytest.raises(dl.ResumeError, match=rf"<lambda>\(\) {said} the loop"):
        run(2, resume=True)
    assert run(2, resume=True, changed=["<lambda>()"]).steps == 4


@pytest.mark.parametrize(
    "count", ["EPOCHS", "ARGS.epochs", "OPTIONS.epochs", "JOB.epochs", 'CONFIG["epochs"]', "literal"]
)
def test_every_difference_is_named_in_one_message(count):
    train(count, count=count.replace("literal", "1"))
    edits = {"description": "b", "below": "new", "first": 9.0, "above": "print('set-up')"}
    resume = partial(train, count, True, limits=(), count=count.replace("literal", "2"), **edits)
    with pytest.raises(
        dl.ResumeError, match=r"changed=\['EPOCHS', 'describe\(\)', 'ARGS.epochs', 'ARGS.resume'"
    ):
        resume()
    resumed = naming_edits(resume)
    assert (resumed.values[0], resumed.generations) == ((4, 2, "new"), 1)


@pytest.mark.parametrize("step", ["eval('ARGS.resume')", "getattr(ARGS, 'res' + 'ume'.lower())"])
def test_code_that_can_read_any_value_makes_each_an_edit(step):
    train(step, step=step)
    with pytest.raises(dl.ResumeError, match=r"ARGS\.resume was False"):
        train(step, True, limits=(), step=step)


@pytest.mark.parametrize(
    ("name", "old", "new"),
    [("rate", "0.1", "0.01"), ("tokenizer", "bert-base-uncased", "bert-large-uncased")],
)
def test_an_edited_text_is_refused(name, old, new):
    train(name, above=f"{name} = {old!r}", step=f"len({name})")
    with pytest.raises(dl.ResumeError, match=rf"'resume', 'fit\.{name}'\]"):
        train(name, True, above=f"{name} = {new!r}", step=f"len({name})")


def test_a_number_of_epochs_that_the_loop_reads_is_an_edit():
    step = "weights *= epoch.index < EPOCHS - 1"
    train("reads", step=step)
    with pytest.raises(dl.ResumeError, match="EPOCHS was 1, and is now 2"):
        train("reads", True, limits=(), step=step)


def test_one_name_does_not_let_another_edit_pass():
    train("two")
    with pytest.raises(dl.ResumeError, match=r"pass changed=\['RATE', .*'resume', 'ARGS.decay'\]"):
        train("two", True, ["RATE"], rate=2.0, decay=0.5)


def test_what_differs_at_every_start_is_no_edit():
    above = "began, salt, seen = time.time(), uuid.uuid4().int, set()"
    options = {"above": above, "step": "seen.add(salt); assert len(seen) == 1 and began"}
    train("unsteady", **options)
    assert train("unsteady", True, **options).values[0][0] == 4


def test_another_first_value_of_what_the_loop_changes_cannot_apply():
    step = "left -= 1; weights *= left > 0"
    train("countdown", above="left = 3", step=step)
    with pytest.raises(dl.ResumeError, match=r"fit\.left has another first value, but the loop has changed"):
        train("countdown", True, ["left"], above="left = 5", step=step)


def test_a_value_that_the_loop_assigns_from_an_edited_one_follows_it():
    options = {
        "above": "group = {'rate': RATE}",
        "step": "group['rate'] = RATE / 2; weights[0] = group['rate']",
    }
    train("assigned", **options)
    assert train("assigned", True, ["RATE", "rate"], rate=4.0, **options).values[0][0] == 2


def test_the_name_batch_size_covers_only_the_number_that_is_the_batch_size():
    def train(limit, size, patience, **options):
        def fit(gang):
            for epoch in gang.epochs(1, max_steps=limit):
                for _ in epoch.batches(size):
                    gang.report(patience=patience)

        return dl.train(fit, dl.range(100), workers=1, name="sized", **options).steps

    train(2, 10, 10)
    with pytest.raises(dl.ResumeError, match=r"fit\.patience was 10, and is now 3"):
        train(None, 20, 3, resume=True, changed=["batch_size"])
    assert train(None, 20, 10, resume=True, changed=["batch_size"]) == 6


def test_an_edit_needs_steps_to_apply_to():
    train("finished")
    with pytest.raises(dl.ResumeError, match=r"(?s)RATE was 1.0.*no steps left"):
        train("finished", True, ["RATE"], rate=2.0, epochs=1)


@pytest.mark.parametrize("source", ["file", "variable"])
def test_what_set_up_reads_is_an_edit_even_if_set_up_prints_its_step(tmp_path, source):
    def fit(gang):
        print("from step", gang.step)
        if source == "variable":  # As a program that was started with another value.
            gang.per_process("os.environ.THE_RATE")
            os.environ["THE_RATE"] = os.readlink(tmp_path / "link")
        rate, total = float(os.getenv("THE_RATE") or (tmp_path / "rate").read_text()), 0
        for epoch in gang.epochs(3):
            for _ in epoch.batches(10):
                if gang.step == 5 and rate == 1:
                    raise SystemError("interrupted")
                total += rate
        return total

    def attempt(rate, **options):
        (tmp_path / "rate").write_text(rate)
        (tmp_path / "link").unlink(missing_ok=True)
        (tmp_path / "link").symlink_to(rate)
        dl.train(fit, dl.range(40), workers=1, name=source, checkpoint_every=2, **options)

    with pytest.raises(dl.TaskError, match="interrupted"):
        attempt("1")
    with pytest.raises(dl.ResumeError, match=r"fit\.rate was 1\.0, and is now 2\.0"):
        attempt("2", resume=True)


@pytest.mark.parametrize("changed", ["rate", [1]])
def test_changed_must_be_a_list_of_names(changed):
    with pytest.raises(TypeError, match="a list of names"):
        train("bad", True, changed)


def test_a_function_may_read_an_object_that_answers_to_every_attribute():
    col = pl.col

    def fit(gang):
        for epoch in gang.epochs(1):
            sums = [pl.DataFrame(dict(batch)).select(col("id").sum()).item() for batch in epoch.batches(5)]
        return sum(sums)

    assert dl.train(fit, dl.range(10), workers=1).values == [45]


def test_another_size_does_not_explain_what_set_up_made_of_a_marker(tmp_path):
    def train(epochs, workers, *changed):
        def fit(gang):
            size, baseline = 12 // gang.size, 0 if (tmp_path / "begun").exists() else 9
            for epoch in gang.epochs(epochs):
                for _ in epoch.batches(size):
                    gang.report(baseline=baseline)
            return baseline

        options = {"name": "marker", "resume": bool(changed), "changed": changed}
        return dl.train(fit, dl.range(48), workers=workers, **options).values

    train(1, 2)
    (tmp_path / "begun").touch()
    with pytest.raises(dl.ResumeError, match=r"changed=\['workers', 'fit.baseline'\]"):
        train(2, 1, "workers")
    assert train(2, 1, "workers", "not baseline") == [9]
