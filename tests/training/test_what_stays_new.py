"""A value of set-up is its first one, or is declared, or stops the run by name."""

import contextlib
import functools
import importlib
import os
import pickle
import sys
import threading
import time
import timeit
import types
from collections import Counter

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.training.member.carried import mappings
from drumline.training.member.set_up import declared, process
from drumline.training.member.set_up.record import compare, record_of
from tests.training.programs import crash_once_saved
from tests.training.test_first_set_up import holding_drawn_rows, restarted, train

pytestmark = pytest.mark.usefixtures("connected")


def test_whatever_rose_with_the_generation_comes_back(tmp_path):
    def fit(gang):
        generation, names = gang.generation, []
        names.append(f"log-{generation}")
        (tmp_path / (version := f"v{len(list(tmp_path.iterdir()))}")).touch()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "version", 4)
        return version, generation, names, gang.generation

    assert train(fit, "version", 1).values == [("v0", 0, ["log-0"], 1)]


def test_what_is_declared_stays_new_and_nothing_else_does():
    def fit(gang):
        gang.per_process("attempt", "facts.try", "noise")
        attempt, noise = gang.generation, np.random.default_rng().random(2**14)
        facts = {"try": gang.generation, "attempt": gang.generation}
        gang.track(about=facts)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "declared", 4)
                gang.report(size=len(noise))
        return attempt, facts

    result = train(fit, "declared", 1)
    assert (result.generations, result.values) == (2, [(1, {"try": 1, "attempt": 0})])


def test_a_run_that_declares_a_partial_resumes_after_an_edit():
    def fit_with(rate):
        def fit(gang):
            gang.per_process("say")
            say = functools.partial(max, gang.generation)
            for epoch in gang.epochs(1):
                for _ in epoch.batches(10):
                    say(rate)
                    assert rate == 2 or gang.step < 6
            return rate

        return fit

    options = {"workers": 1, "name": "declared partial", "checkpoint_every": 2}
    with pytest.raises(dl.TaskError):
        dl.train(fit_with(1), dl.range(100), **options)
    assert dl.train(fit_with(2), dl.range(100), resume=True, changed=["rate"], **options).values == [2]


TOKEN = "first"


def read_global():
    return TOKEN


def test_a_name_begins_at_a_variable_or_a_global():
    def differing(*names):
        def made(text):
            code = types.FunctionType((lambda: TOKEN).__code__, {"TOKEN": text, "__name__": "__main__"})
            roots = {"fit.token": text, "fit.config": {"token": text}, "fit.send": code}
            declared.exempt(record := record_of(roots), names)
            return record

        return sorted(pair.name for pair in compare(made("first"), made("second"))[0])

    assert differing() == ["TOKEN", "fit.config.token", "fit.token"]
    assert differing("token") == differing("fit.token") == ["TOKEN", "fit.config.token"]
    assert differing("config.token", "TOKEN") == differing("config", "TOKEN") == ["fit.token"]


def test_a_declared_variable_stays_new_for_the_functions_that_read_it():
    def fit(gang):
        gang.per_process("token", "pair.0", "settings.TOKEN")
        token, pair = f"token {gang.generation}", (gang.generation, gang.generation)
        settings = sys.modules[__name__]
        settings.TOKEN = token

        def read():
            return token, pair, read_global()

        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "closure", 4)
                seen = read()
        return seen

    assert train(fit, "closure", 1).values == [("token 1", (1, 0), "token 1")]


@pytest.mark.parametrize("call", ["a value", "in the loop"])
def test_a_wrong_declaration_is_refused(call):
    def fit(gang):
        gang.per_process(7 if call == "a value" else "token")
        for _ in gang.epochs(1):
            gang.per_process("token")

    with pytest.raises(dl.TaskError, match="names of variables" if call == "a value" else "above the loop"):
        train(fit, workers=1)


def resumed(name, make, first, second, declared=(), changed=()):
    """Returns what the loop saw last. `make` gets `first` in the first run, which declares nothing."""

    def fit(gang):
        gang.per_process(*declared * (epochs > 1))
        made = make(given)
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                seen = made
        return seen

    for epochs, given in enumerate([first, second], 1):  # noqa: B007
        result = dl.train(
            fit, dl.range(10), workers=1, name=name, resume=epochs > 1, changed=[*changed, "given"]
        )
    return result.values[0]


def from_variable(value):
    os.environ["HF_TOKEN"] = value
    return f"Bearer {value}"


EDITS = {
    "a header": (from_variable, "pw-1", "pw-2"),
    "a URL": ("postgres://ml:{}@db/clicks".format, "pw-1", "pw-2"),
    "by its own name": (lambda text: {"api_key": text}, "pw-1", "pw-2"),
    "a number like an address": (int, 2**46, 2**47),
    "the program's clock reading": (float, time.time(), time.time() + 1),
}


@pytest.mark.parametrize("what", EDITS)
def test_an_edit_is_refused_whatever_it_looks_like(what):
    with pytest.raises(
        dl.ResumeError, match=r"changed=\['given', 'fit\.made.*per_process\('fit\.made"
    ) as refusal:
        resumed(what, *EDITS[what])
    assert "pw-" not in str(refusal.value)


def test_a_renewed_credential_may_be_declared_at_the_resume():
    assert resumed("renewed", *EDITS["a header"], declared=["made", "os.environ.HF_TOKEN"]) == "Bearer pw-2"


def test_a_resume_keeps_its_first_reading_of_the_clock():
    def fit(gang, epochs):
        began, seen = time.time(), set()
        for _ in gang.epochs(epochs):
            seen.add(began)
        return seen

    first = train(lambda gang: fit(gang, 1), "clock", 1).values
    assert train(lambda gang: fit(gang, 2), "clock", 1, resume=True).values == first


HANDLES = {
    "the process's id": lambda gang: os.getpid(),
    "an address": lambda gang: threading.get_ident() + 8 * gang.generation,
    "an open file's descriptor": lambda gang: os.dup2(os.open(__file__, os.O_RDONLY), 500 + gang.generation),
}


@pytest.mark.parametrize("what", HANDLES)
def test_a_handle_of_the_first_process_stops_a_restart(what):
    with pytest.raises(dl.ResumeError, match=rf"fit\.made is {what}.*per_process\('fit\.made'\)"):
        restarted(HANDLES[what], what.replace("'", ""))


@pytest.mark.parametrize("days", [-3, 3])
def test_the_steady_clocks_go_on_from_a_machine_that_was_up_for_another_time(days):
    def fit(gang):
        if not gang.generation:
            other = time.time(), time.monotonic() + days * 86_400
            gang._parts.way_back.set_up._clock_offset_s = process.continue_clocks(
                process.Process(other, 0, [], [])
            )
        clocks = time.monotonic, time.perf_counter, timeit.default_timer, lambda: time.monotonic_ns() / 1e9
        began, first_day = [clock() for clock in clocks], time.time()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                if gang.generation < 2 and gang.step == 4 * (gang.generation + 1):
                    first = types.SimpleNamespace(generation=0, step=gang.step, rank=0, size=1)
                    crash_once_saved(first, name, gang.step)
        return [clock() - then - (time.time() - first_day) for clock, then in zip(clocks, began, strict=True)]

    result = train(fit, name := f"uptime {days}", 1)
    assert result.generations == 3 and result.values == [pytest.approx([0] * 4, abs=1)]


def test_a_jump_of_the_time_of_day_does_not_move_them_on_one_machine():
    first = process.this_process([], 0, {})
    assert process.continue_clocks(first._replace(clocks=(first.clocks[0] - 3600, first.clocks[1]))) == 0


def test_a_restored_array_needs_no_look_at_the_memory_map(monkeypatch):
    monkeypatch.setattr(mappings, "_line_for", None)
    assert mappings.file_of(pickle.loads(pickle.dumps(np.ones(1), 5))) is None


DRAWN = {
    "array": lambda drawn: drawn,
    "list": np.ndarray.tolist,
    "bytes": np.ndarray.tobytes,
    "order": lambda drawn: Counter(drawn.argsort().tolist()),
    "partly written": lambda drawn: np.add(drawn, 1, out=np.empty(len(drawn)), where=drawn < 0.1),
}


@pytest.mark.parametrize("form", DRAWN)
def test_a_large_constant_that_differs_at_every_start_stops_a_restart(form):
    with pytest.raises(dl.ResumeError, match=r"another fit\.made.*track it.*per_process"):
        restarted(lambda gang: DRAWN[form](np.random.default_rng().random(2**15)), form, len)


def test_so_does_a_large_frame():
    with pytest.raises(dl.ResumeError, match=r"another fit\.rows"):
        holding_drawn_rows(pl.DataFrame, 30_000, "frame")


def test_so_does_an_estimator():
    projections = pytest.importorskip("sklearn.random_projection")

    def make(gang):
        return projections.GaussianRandomProjection(1, random_state=np.random.RandomState()).fit(
            np.ones((2, 2))
        )

    with pytest.raises(dl.ResumeError, match=r"another fit\.made"):
        restarted(make, "estimator", type)


def test_an_unwritten_tensor_does_not():
    def make(gang):
        import torch

        torch.full([20_000], gang.step + 0.5)  # The next tensor gets this one's memory.
        return torch.empty(20_000)

    assert restarted(make, "unwritten tensor", len, generations=None) == (20_000, 20_000)


@pytest.mark.parametrize("is_read_below", [False, True])
def test_nor_does_what_no_code_reads_again(is_read_below):
    def loop(gang):
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, name, 4)

    def unread(gang):
        noise = np.random.default_rng().random(2**14)
        gang.report(size=len(noise))
        loop(gang)

    def read_below(gang):
        noise = np.random.default_rng().random(2**14)
        loop(gang)
        return noise.sum()

    name = f"read below {is_read_below}"
    if is_read_below:
        with pytest.raises(dl.ResumeError, match=r"another read_below\.noise"):
            train(read_below, name, 1)
    else:
        assert train(unread, name, 1).steps == 12


@pytest.mark.parametrize("form", ["clone", "to_arrow", "to_pandas"])
def test_frames_are_compared_by_their_values(form):
    def made(at, last="a long text"):
        rows = pl.select(x=pl.int_range(9), y=pl.Series(["a long text"] * 8 + [last]))
        parts = (part.with_columns(z=pl.format("a long text of {}", "x")) for part in (rows[:at], rows[at:]))
        return record_of({"rows": getattr(pl.concat(parts, rechunk=False), form)()})

    assert not compare(made(2), made(5))[0] and compare(made(2), made(2, "another"))[0]


def test_an_environment_variable_that_set_up_assigns_is_one_of_its_values():
    def fit(gang):
        gang.per_process("os.environ.OWN")
        os.environ["OWN"] = os.environ["FIRST"] = str(gang.generation)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "environment", 4)
        return os.environ["FIRST"], os.environ["OWN"]

    assert train(fit, "environment", 1).values == [("0", "1")]


def test_and_another_value_of_it_is_an_edit():
    def make(given):
        os.environ.setdefault("MODE", given)

    with pytest.raises(dl.ResumeError, match=r"os\.environ\.MODE has another value"):
        resumed("edited environment", make, "a", "b")


def test_a_pipes_descriptor_does_not_come_back():
    def fit(gang):
        end = [os.pipe() for _ in range(1 + 50 * gang.generation)][-1][1]
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "pipe", 4)
                os.fstat(end)

    with pytest.raises(dl.ResumeError, match=r"fit\.end is an open file's descriptor"):
        train(fit, "pipe", 1)


@pytest.mark.parametrize("texts", ["aa", "ab", " b"], ids=["alike", "unlike", "only at the restart"])
def test_a_file_that_set_up_writes_has_its_first_contents_or_is_not_read(tmp_path, texts):
    def fit(gang):
        if not gang.rank and texts[gang.generation] != " ":
            (tmp_path / "f").write_text(texts[gang.generation])
            (tmp_path / "unread").write_text(str(gang.generation))
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                gang.barrier()
                crash_once_saved(gang, tmp_path.name, 4)
                seen = gang.rank and gang.generation and (tmp_path / "f").read_text()
        return seen

    (tmp_path / "f").write_text("a")
    refusal = pytest.raises(
        dl.GangFailedError, match=r"reads \S*/f, to which set-up has given other contents"
    )
    with contextlib.nullcontext() if texts == "aa" else refusal:
        assert train(fit, tmp_path.name, 2).values[1] == "a"


@pytest.mark.parametrize("sets", [(None, False), (None, True), (True, None)])
def test_a_library_that_only_one_set_up_imports_counts_with_its_defaults(sets):
    def make(is_finite):
        if is_finite is not None:
            importlib.import_module("sklearn").set_config(assume_finite=is_finite)

    refusal = pytest.raises(dl.ResumeError, match=r"sklearn\.config was \{'assume_finite'")
    with refusal if True in sets else contextlib.nullcontext():
        resumed(f"imported {sets}", make, *sets)


def test_a_misspelt_declaration_is_refused():
    def fit(gang):
        gang.per_process("tokn")
        token = "a"
        for _ in gang.epochs(1):
            print(token)

    with pytest.raises(dl.GangFailedError, match="per_process names tokn"):
        train(fit, workers=1)
