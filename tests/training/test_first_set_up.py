"""Whatever set-up makes at a later start, the run goes on with what it made at the first."""

import cProfile
import datetime
import os
import tempfile
import time
import types
import uuid
import weakref
import zlib
from pathlib import Path

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.training.member.set_up.record import record_of
from drumline.training.member.set_up.sealed_record import masked
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")


def train(fit, name=None, workers=2, **options):
    return dl.train(fit, dl.range(120), workers=workers, name=name, checkpoint_every=4, **options)


class Scaler:
    def __init__(self):
        self.mean = 0.0

    def state_dict(self):
        return {"mean": self.mean}

    def load_state_dict(self, state):
        self.mean = state["mean"]


def fills(gang, is_new=lambda gang: gang.step == 0, epochs=2, rate=1.0, at_step=lambda gang: None):
    stats = {"mean": 0.0, "rate": 0.0, "to do": True, "inner": types.SimpleNamespace(scale=1.0)}
    gang.track(stats=stats, codes=(codes := {}), edges=(edges := []), scaler=(scaler := Scaler()))
    if is_new(gang):
        stats.update(mean=2.5, bins=np.arange(3.0))
        del stats["to do"]
        stats["inner"].scale = scaler.mean = 4.0
        codes.update({code: -code for code in range(300)})
        edges += [1, 2]
    stats["rate"], stats["last"] = rate, "always"
    for epoch in gang.epochs(epochs):
        for _ in epoch.batches(10):
            at_step(gang)
        edges.append(stats["mean"])
    return repr(stats), sum(codes.values()), edges, scaler.mean


@pytest.mark.parametrize("read", ["step", "generation"])
def test_it_comes_back_after_each_restart(read):
    def is_new(gang):
        return getattr(gang, read) == 0

    def at_step(gang):
        if gang.step == 4 * (gang.generation + 1) < 12:
            first = types.SimpleNamespace(generation=0, step=gang.step, rank=gang.rank, size=gang.size)
            crash_once_saved(first, read, gang.step)

    restarted = train(lambda gang: fills(gang, is_new, at_step=at_step), read)
    assert (restarted.generations, restarted.values) == (3, train(fills).values)
    assert dl.load_checkpoint(read).state["stats"]["mean"] == 2.5


def test_a_resume_of_the_same_program_keeps_it():
    def at_step(gang):
        if gang.step == 9 and not gang.adapter.is_resumed:  # The snapshot of step 8 has waited for step 4's.
            raise SystemError("interrupted")

    def fit(gang):
        return fills(gang, at_step=at_step)

    with pytest.raises(dl.TaskError, match="interrupted"):
        train(fit, "same")
    assert train(fit, "same", resume=True).values == train(fills).values


def test_a_resume_of_another_program_is_told_which_values_to_keep():
    train(lambda gang: fills(gang, epochs=1), "edited")
    with pytest.raises(dl.ResumeError, match=r"stats\.mean was 2\.5, and is now 0\.0"):
        train(lambda gang: fills(gang, rate=0.5), "edited", resume=True, changed=["rate"])
    kept = [f"not {each}" for each in ("mean", "bins", "to do", "scale", "codes", "edges")]
    resumed = train(lambda gang: fills(gang, rate=0.5), "edited", resume=True, changed=["rate", *kept])
    assert resumed.values == train(lambda gang: fills(gang, rate=0.5)).values


def test_an_optimiser_that_only_a_new_run_loads_goes_on_with_the_models_parameters():
    torch = pytest.importorskip("torch")

    def fit(gang, name):
        torch.manual_seed(0)
        model = torch.nn.Sequential(torch.nn.Linear(1, 2), torch.nn.Dropout(0.5), torch.nn.Linear(2, 1))
        optimiser = torch.optim.SGD(model.parameters(), lr=1.0, momentum=0.9)
        gang.track(model=model, optimiser=optimiser)
        if gang.step == 0:
            earlier = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.5)
            optimiser.load_state_dict(earlier.state_dict())
            model.eval()
        model[0].register_forward_hook(lambda layer, inputs, output: 2 * output)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                if name:
                    crash_once_saved(gang, name, 4)
                optimiser.zero_grad()
                model(torch.ones(1, 1)).square().sum().backward()
                optimiser.step()
        return [each.tolist() for each in model.parameters()]

    restarted = train(lambda gang: fit(gang, "loaded"), "loaded", 1)
    assert (restarted.generations, restarted.values) == (
        2,
        train(lambda gang: fit(gang, None), workers=1).values,
    )


def restarted(make, name, use=lambda made: repr(made), generations=2):
    """Returns what `use` gave in the first step and in the last."""

    def fit(gang):
        made, seen = make(gang), []
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, name, 4)
                seen.append(use(made))
        return seen[0], seen[-1]

    result = train(fit, name)
    assert result.generations == (generations or result.generations) > 1
    return result.values[0]


class Box:
    def __init__(self, **attributes):
        vars(self).update(attributes)

    def __repr__(self):
        return repr(vars(self))


MADE = {
    "a copy of the step": lambda gang: gang.step,
    "numbers from it": lambda gang: (
        gang.step + 8,
        0.5**gang.step,
        [max(0, 3 - gang.step)],
        np.int32(gang.step),
    ),
    "the generation": lambda gang: {"boost": gang.generation / 2, "is first": not gang.generation},
    "a longer list": lambda gang: [0] * (gang.step + 1),
    "a much longer list": lambda gang: [*range(100 * gang.step)],
    "another order": lambda gang: dict.fromkeys("ab" if gang.step else "ba"),
    "a set": lambda gang: {gang.step, 99},
    "arrays": lambda gang: (np.full(3, gang.step), np.zeros(gang.step + 1)),
    "an object": lambda gang: [Box, None if gang.step else Box(mean=np.ones(2), inner=Box(pair=(1, [2])))],
    "a choice": lambda gang: (tables := ([1], [2]), tables[bool(gang.step)]),
    "unseeded numbers": lambda gang: (np.random.default_rng().random(), uuid.uuid4().hex, os.urandom(4)),
    "the clocks": lambda gang: (time.time(), time.monotonic(), datetime.datetime.now()),
    "a secret": lambda gang: {"api_token": f"a secret of generation {gang.generation}"},
    "a duration": lambda gang: -time.perf_counter() + time.perf_counter(),
}


@pytest.mark.parametrize("what", MADE)
def test_the_first_value_comes_back(what):
    first, last = restarted(MADE[what], what)
    assert first == last


def test_it_comes_back_if_set_up_tells_a_new_run_by_a_file(tmp_path):
    def make(gang):
        is_new = not (marker := tmp_path / str(gang.rank)).exists()
        marker.touch()
        return {"mean": 2.5 * is_new}

    assert restarted(make, "marker") == ("{'mean': 2.5}",) * 2


def test_a_dict_may_have_addresses_as_keys():
    def make(gang):
        return {id(table := Box()): 1}, table

    assert restarted(make, "addresses", lambda made: made[0][id(made[1])]) == (1, 1)


def test_a_frozen_layer_stays_frozen():
    torch = pytest.importorskip("torch")

    def make(gang):
        return torch.nn.Linear(1, 1).requires_grad_(bool(gang.step))

    assert restarted(make, "frozen", lambda layer: layer.weight.requires_grad) == (False, False)


def test_a_new_folder_gives_way_to_the_one_that_has_the_runs_files(tmp_path):
    def fit(gang):
        gang.per_process("name")
        best = Path(folder := tempfile.mkdtemp(dir=tmp_path), "best")
        with tempfile.NamedTemporaryFile("w", dir=tmp_path, buffering=1, delete=False) as scratch:
            name = scratch.name
            for epoch in gang.epochs(1):
                for _ in epoch.batches(10):
                    crash_once_saved(gang, "folder", 4)
                    if gang.step == 1:
                        best.write_text("the best")
                    print(gang.step, file=scratch)
        return os.listdir(folder), best.exists(), name == scratch.name

    assert train(fit, "folder", 1, unchecked=[tmp_path]).values == [(["best"], True, True)]


def test_the_first_choice_among_files_comes_back(tmp_path):
    def make(gang):
        (tmp_path / ("new" if gang.step else "earlier")).touch()
        return str(max(tmp_path.iterdir()))

    assert restarted(make, "newest", os.path.basename) == ("earlier", "earlier")


def test_a_log_may_be_named_and_opened_by_the_step(tmp_path):
    def fit(gang):
        print("from step", gang.step, "in generation", gang.generation)
        gang.per_process("own")
        own = tmp_path / f"{gang.rank}-from-{gang.step}"
        with open(tmp_path / f"{gang.rank}-all", "a" if gang.step else "w", buffering=1) as log:
            for epoch in gang.epochs(1):
                for _ in epoch.batches(10):
                    crash_once_saved(gang, "logs", 4)
                    print(gang.step, file=log)
                    own.write_text(str(gang.step))

    assert train(fit, "logs", 1).generations == 2
    assert (tmp_path / "0-all").read_text().split() == [*map(str, range(12))]
    assert [(tmp_path / f"0-from-{step}").read_text() for step in (0, 4)] == ["3", "11"]


def test_a_large_constant_that_set_up_makes_otherwise_is_named():
    with pytest.raises(dl.ResumeError, match=r"set-up makes another fit\.made than when the run began"):
        restarted(lambda gang: np.full(100_000, float(gang.step)), "large", lambda made: made[0])


def test_a_large_array_that_the_loop_has_changed_comes_back_whole():
    def use(made):
        made[0] += 1
        return made[:2].tolist()

    assert restarted(lambda gang: np.full(100_000, gang.step), "changed", use) == ([1, 0], [6, 0])


def test_a_large_buffer_that_nothing_has_written_yet_is_not_refused():
    def make(gang):
        np.full(10_000, gang.step + 0.5)  # The next array gets this one's memory.
        return np.empty(10_000)

    assert restarted(make, "unwritten", len, generations=3) == (10_000, 10_000)


@pytest.mark.parametrize("resumes", [False, True])
def test_nor_is_one_that_differs_only_when_another_value_needs_a_second_start(resumes):
    def fit(gang, epochs):
        unwritten = np.empty(5_000_000)
        noise = np.random.default_rng().random(1 if resumes else 2**15)
        size = noise if resumes else len(noise)
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                gang.report(size=len(unwritten) + np.size(size))
                if not resumes:
                    crash_once_saved(gang, name, 4)

    name = f"second start {resumes}"
    if resumes:
        train(lambda gang: fit(gang, 1), name)
    assert train(lambda gang: fit(gang, 2), name, resume=resumes).steps == 12


def test_a_secret_is_not_stored(monkeypatch):
    monkeypatch.setenv("WAREHOUSE", "an innocent name for it")
    made = {"password": "open sesame", "place": "an innocent name for it", "label": "a harmless label"}
    made["api_key"] = "what may be a key"
    stored = zlib.decompress(masked(record_of(made, room=2**18)).encode())
    assert [each.encode() in stored for each in made.values()] == [False] * 4


def test_a_profiler_round_the_loop_does_not_stop_checkpoints():
    def fit(gang):
        with cProfile.Profile() as profile:
            for epoch in gang.epochs(1):
                for _ in epoch.batches(10):
                    crash_once_saved(gang, "profiled", 4)
        return gang._state.start.step, bool(profile.getstats())

    assert train(fit, "profiled", step_timeout=60, max_restarts=1).values[0] == (4, True)


def test_tracked_state_may_hold_a_proxy_of_something_that_has_gone():
    def fit(gang):
        gang.track(state=(state := {"w": np.zeros(1), "owner": weakref.proxy(np.zeros(1))}))
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "proxy", 4)
                state["w"] += 1
        return state["w"].item()

    assert train(fit, "proxy").values == [6, 6]
    assert dl.load_checkpoint("proxy").state["state"]["w"] == 6


def holding_drawn_rows(make, count, name):
    def fit(gang):
        rows, seen = make(np.random.default_rng().random((count, 2))), set()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, name, 4)
                seen.add(np.asarray(rows[-1:])[0, 0])
        return len(seen)

    return train(fit, name, 1).values


@pytest.mark.parametrize("library", ["polars", "pandas"])
def test_a_small_frame_that_set_up_drew_comes_back(library):
    assert holding_drawn_rows(pytest.importorskip(library).DataFrame, 100, library) == [1]


def test_a_long_list_of_pairs_that_set_up_drew_is_refused():
    with pytest.raises(dl.ResumeError, match=r"another fit\.rows"):
        holding_drawn_rows(lambda rows: list(map(tuple, rows.tolist())), 100_000, "pairs")


@pytest.mark.parametrize("form", ["clone", "to_arrow"])
def test_a_large_frame_may_be_split_anew_at_every_start(form):
    def make(drawn):
        rows, at = pl.select(x=pl.int_range(30_000), y=pl.int_range(30_000) / 2), int(drawn[0, 0] * 30_000)
        parts = (
            part.with_columns(z=pl.format("a long text of row {}", "x")) for part in (rows[:at], rows[at:])
        )
        return getattr(pl.concat(parts, rechunk=False), form)()

    assert holding_drawn_rows(make, 1, form) == [1]
