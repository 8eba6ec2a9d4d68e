"""What a loop carries: its limits, the check of repeated steps, and resuming. `loops/` has the variety."""

import hashlib
import itertools
import os
import queue
import sys
import sysconfig
import threading
import types

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.training.member.carried.bytecode import site_at
from drumline.training.member.carried.frames import calls_below
from tests.training.programs import REPOSITORY, began_at, crash_once_saved

TRAINER = """
class Trainer:
    def __init__(self, gang):
        self.gang, self.steps = gang, 0

    def fit(self, at_step):
        for epoch in self.gang.epochs(1):
            for _ in epoch.batches(5):
                at_step()
                self.steps += 1
        return self.steps
"""


def train(fit, name, **options):
    return dl.train(fit, dl.range(100), **{"workers": 2, "name": name, "checkpoint_every": 4} | options)


def test_only_variables_that_will_be_read_are_live():
    def items():
        yield calls_below(None)[-2]

    def loop(in_handler, overwritten, below, each_time):
        for call in items():
            try:
                overwritten = call.site.live
                each_time += len(overwritten)
            except ValueError:
                print(in_handler)
        return call, below

    call, _ = loop(1, 2, 3, 4)
    assert call.site.live - {"items", "call"} == {"in_handler", "below", "each_time"}
    assert call.site.takes_one_item and not site_at(loop.__code__, 0).loops


def with_hidden_state(name, tracks):
    def fit(gang):
        weights = np.zeros(2)
        if tracks:
            gang.track(weights=weights)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, name, 4, at=7)
                sys.hidden = getattr(sys, "hidden", 0) + 1
                weights += gang.all_reduce(np.ones(2) * sys.hidden)

    return fit


@pytest.mark.parametrize(("tracks", "what"), [(True, "tracked 'weights'"), (False, "an all_reduce")])
def test_state_that_cannot_be_seen_stops_the_run_and_keeps_the_checkpoint(connected, tracks, what):
    with pytest.raises(dl.GangFailedError, match=f"step 4 ran again.*{what}.*deterministic=False"):
        train(with_hidden_state(what, tracks), what)
    assert dl.load_checkpoint(what).step == 4


def failing_with_hidden_state(folder, rate=1):
    def fit(gang):
        weights = np.zeros(2)
        gang.track(weights=weights)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                if not (folder / "mended").exists():
                    crash_once_saved(gang, folder.name, 4, at=7)
                sys.hidden = getattr(sys, "hidden", 0) + 1
                weights += gang.all_reduce(np.ones(2) * rate * sys.hidden)

    return fit


def stop_with_hidden_state(folder):
    with pytest.raises(dl.GangFailedError, match="restart"):
        train(failing_with_hidden_state(folder), folder.name, max_restarts=0)
    (folder / "mended").touch()


def test_a_resume_of_the_same_code_is_checked_each_time(connected, tmp_path):
    stop_with_hidden_state(tmp_path)
    for _ in range(2):
        with pytest.raises(dl.GangFailedError, match=r"step 4 ran again.*tracked 'weights'"):
            train(failing_with_hidden_state(tmp_path), tmp_path.name, resume=True)
    assert dl.load_checkpoint(tmp_path.name).step == 4


@pytest.mark.parametrize(
    ("rate", "options", "is_told"),
    [
        (2, {"changed": ["rate"]}, True),
        (1, {"workers": 1, "changed": ["workers", "schedule", "weights"]}, False),
        (1, {"deterministic": False}, False),
    ],
)
def test_other_code_or_another_size_may_give_other_steps(connected, tmp_path, capsys, rate, options, is_told):
    stop_with_hidden_state(tmp_path)
    assert train(failing_with_hidden_state(tmp_path, rate), tmp_path.name, resume=True, **options).steps >= 10
    assert ("than before it was resumed" in capsys.readouterr().err) == is_told


def test_an_edited_module_that_the_function_imports_may_give_other_steps(cluster):
    program = f"""
import sys
sys.path.append({str(REPOSITORY)!r})
import numpy as np
import drumline as dl
from tests.training.programs import crash_once_saved

def fit(gang):
    from lazy_settings import RATE
    weights = np.zeros(1)
    gang.track(weights=weights)
    for epoch in gang.epochs(1):
        for _ in epoch.batches(5):
            if RATE == 1:
                crash_once_saved(gang, "lazy", 4, at=7)
            weights += RATE
    return weights[0]

dl.connect()
options = dict(workers=1, name="lazy", checkpoint_every=4, max_restarts=0, resume=len(sys.argv) > 1)
print(dl.train(fit, dl.range(50), changed=["RATE"], **options).values[0])
"""
    cluster.write("RATE = 1", "lazy_settings.py")
    assert "GangFailedError" in cluster.run(program, check=False).stderr
    cluster.write("RATE = 2", "lazy_settings.py")
    resumed = cluster.run(program, "resume")
    assert resumed.stdout.split() == ["16.0"]
    assert "than before it was resumed" in resumed.stderr


def test_a_run_that_outlasts_its_program_is_checked(cluster):
    program = """
import os, signal, sys, threading, time
import numpy as np
import drumline as dl
from drumline.protocol.control_messages import GetSummaries

def fit(gang):
    weights = np.zeros(1)
    gang.track(weights=weights)
    for epoch in gang.epochs(1):
        for _ in epoch.batches(5):
            if (gang.generation, gang.step) == (0, 7):
                time.sleep(600)
            sys.hidden = getattr(sys, "hidden", 0) + 1
            weights += sys.hidden

def lose_machine_once_stored():
    with dl.connect() as session:
        while not session.run(session.leader.call(GetSummaries("r1"))):
            time.sleep(0.02)
    os.killpg(0, signal.SIGKILL)

dl.connect()
threading.Thread(target=lose_machine_once_stored).start()
dl.train(fit, dl.range(100), workers=1, name="hidden", checkpoint_every=4)
"""
    ended = cluster.cli("submit", cluster.write(program), check=False)
    assert ended.returncode == 75 and "step 4 ran again" in ended.stdout
    assert [job["attempt"] for job in cluster.status()["jobs"]] == [1]


def test_the_check_can_be_turned_off(connected):
    assert train(with_hidden_state("unchecked", True), "unchecked", deterministic=False).generations == 2


def test_constants_and_writers_are_not_stored(connected):
    def fit(gang):
        total, lock, table = 0, threading.Lock(), np.random.default_rng(0).random(2**21)
        words = {str(number): [number] for number in range(100_000)}
        with open(os.devnull, "w") as log:
            for epoch in gang.epochs(1):
                for _ in epoch.batches(5):
                    crash_once_saved(gang, "constants", 4)
                    with lock:
                        total += (table[gang.step] < 1) * words["2"][0]
                    print(total, file=log)
        state, blobs = gang.adapter.tracker.capture(None)
        return total, sum(map(len, blobs.values())), state.carried.unsaved

    result = train(fit, "constants")
    total, stored_bytes, unsaved = result.values[0]
    assert (total, result.generations, unsaved) == (20, 2, ["fit.lock (lock)"])
    assert stored_bytes < 50_000


def test_a_loop_with_hidden_progress_is_saved_between_epochs(connected, capsys):
    def fit(gang):
        seen = []
        for epoch in gang.epochs(2):
            for number, _ in zip(itertools.count(), epoch.batches(5)):
                crash_once_saved(gang, "zipped", 10, at=17)
                seen.append(number)
        return began_at(gang), seen

    assert train(fit, "zipped").values[0] == (10, [*range(10), *range(10)])
    assert "reads through zip()" in capsys.readouterr().err


def test_a_copy_of_tracked_state_is_that_of_the_first_generation(connected):
    def fit(gang):
        weights = np.ones(2)
        gang.track(weights=weights)
        initial = weights.copy()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "copied", 4)
                weights += initial
        return weights.tolist()

    assert train(fit, "copied").values[0] == [11, 11]


def test_more_epochs_go_on_from_the_loops_end_with_edited_constants(connected):
    def first(gang):
        rate, history = 1, []
        for epoch in gang.epochs(2):
            history.append(rate * sum(1 for _ in epoch.batches(50)))
        history = np.array(history)
        return history.tolist()

    def renamed(gang):
        rate, history = 5, []
        for epoch in gang.epochs(3):
            history.append(rate * sum(1 for _ in epoch.batches(50)))
        return history

    train(first, "edited")
    assert train(renamed, "edited", resume=True, changed=["rate"]).values[0] == [1, 1, 5]


def test_passing_over_the_saved_epoch_is_an_error(connected):
    def fit(gang):
        for epoch in gang.epochs(2):
            if gang.generation:
                break
            for _ in epoch.batches(5):
                crash_once_saved(gang, "passed", 4)

    with pytest.raises(dl.ResumeError, match="passed over"):
        train(fit, "passed")


def test_a_gradient_through_an_earlier_steps_graph_is_refused(connected):
    def fit(gang):
        import torch

        weight, total = torch.ones(1, requires_grad=True), 0
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "graph", 4)
                total = total + weight * 2
        total.backward()

    with pytest.raises(dl.TaskError, match="autograd graph cannot be saved"):
        train(fit, "graph")


def test_a_batch_that_was_left_is_not_in_the_next_summary(connected):
    def fit(gang):
        total = 0
        for epoch in gang.epochs(4):
            for batch in itertools.islice(epoch.batches(5), 3):
                crash_once_saved(gang, "left", 4, at=5)
                total += gang.all_reduce(np.array([batch["id"].sum()]))[0]
        return total

    assert train(fit, "left", checkpoint_every=1).generations == 2


def test_a_trainer_from_an_installed_package_is_looked_into(connected):
    def fit(gang):
        module = sys.modules["installed"] = types.ModuleType("installed")
        module.__file__ = f"{sysconfig.get_path('purelib')}/installed.py"
        exec(TRAINER, vars(module))
        return module.Trainer(gang).fit(lambda: crash_once_saved(gang, "installed", 4))

    assert train(fit, "installed").values[0] == 10


def test_tables_and_queues_that_change_in_place_come_back(connected):
    def fit(gang):
        totals, log, constant = pl.Series([0.0]), pl.DataFrame({"a": [0]}), pl.Series(np.arange(10**6))
        aliases, waiting = {"log": log}, queue.Queue()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                crash_once_saved(gang, "tables", 4, 6)
                totals[0] += constant[1]
                log.extend(pl.DataFrame({"a": [1]}))
                waiting.put(gang.step)
        return totals[0], log.height, aliases["log"] is log, list(waiting.queue)

    result = train(fit, "tables")
    assert (result.values[0], result.generations) == ((10, 11, True, list(range(10))), 2)


def test_a_running_hash_cannot_be_saved_so_its_loop_starts_again(connected, capsys):
    def fit(gang):
        digest = hashlib.sha256()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(5):
                if (gang.generation, gang.rank, gang.step) == (0, 1, 9):
                    os._exit(1)
                digest.update(b"x")
        return digest.hexdigest()

    assert train(fit, "hash").values == [hashlib.sha256(b"x" * 10).hexdigest()] * 2
    assert "fit.digest holds a HASH, whose progress cannot be saved" in capsys.readouterr().err


def test_an_iterator_of_the_batches_in_a_variable_is_no_obstacle(connected, capsys):
    def fit(gang):
        for epoch in gang.epochs(3):
            batches = iter(epoch.batches(5))
            while next(batches, None) is not None:
                pass

    train(fit, "iterator", checkpoint_every=1)
    assert "cannot be saved" not in capsys.readouterr().err
