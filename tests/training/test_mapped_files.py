"""A restarted loop may write to a mapped file again, but never reads what lost steps left in it."""

import mmap
import os
import struct
import time
import types

import numpy as np
import pytest

import drumline as dl
from tests.training.programs import crash_once_saved
from tests.training.test_kinds_of_memory import tensor, train

pytestmark = pytest.mark.usefixtures("connected")


@pytest.fixture
def path(tmp_path):
    np.save(tmp_path / "cells.npy", np.zeros(160))
    return tmp_path / "cells.npy"


def in_a_child(cells):
    if not (child := os.fork()):
        os._exit(int(cells[0]))
    return os.waitpid(child, 0)[1]


READS = {
    "an index": lambda cells: cells[0],
    "a plain view": lambda cells: np.asarray(cells).sum(),
    "a buffer": lambda cells: memoryview(cells)[0],
    "a tensor": lambda cells: tensor(cells).sum(),
    "a child": in_a_child,
}


@pytest.mark.parametrize("way", READS)
def test_a_lost_steps_mark_does_not_skip_its_work(path, way):
    def fit(gang):
        marks = np.load(path, mmap_mode="r+")
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, way, 4, at=6)
                if gang.step == 5 and not READS[way](marks):
                    marks[0] = 1

    with pytest.raises(dl.ResumeError, match=r"fit\.marks.* mapped"):
        train(fit, way)


def counting_in_bytes(path, name, way):
    def fit(gang):
        with open(path, "r+b") as file:
            cells = mmap.mmap(file.fileno(), 0)
        view = memoryview(cells) if way == "a view" else cells
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, name, 4, at=6)
                cells[-1] = view[-1] + 1

    return fit


@pytest.mark.parametrize("way", ["itself", "a view"])
def test_a_bare_mapping_is_not_read_either(path, way):
    with pytest.raises(dl.ResumeError, match=r"the loop reads fit\..* mapped"):
        train(counting_in_bytes(path, way, way), way)


def test_a_bare_mapping_may_take_results_and_be_closed(path):
    def fit(gang):
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as cells:
            for epoch in gang.epochs(1):
                for _ in epoch.batches(10):
                    crash_once_saved(gang, "bare results", 4, at=6)
                    cells[-1 - gang.step] = 7
            cells.close()

    assert (result := train(fit, "bare results")).generations == 2
    assert path.read_bytes().endswith(bytes([0] + [7] * result.steps))


@pytest.mark.parametrize("way", ["write", "seek"])
def test_a_bare_mapping_that_is_written_like_a_file_loses_no_record(path, way):
    def fit(gang):
        with open(path, "r+b") as file:
            cells = mmap.mmap(file.fileno(), 0)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, f"bare {way}", 4, at=6)
                if way == "seek":
                    cells.seek(1, os.SEEK_CUR)
                cells.write(bytes([gang.step]))

    with pytest.raises(dl.ResumeError, match=r"the loop reads fit\.cells.* mapped"):
        train(fit, f"bare {way}")
    assert path.read_bytes()[slice(1, 12, 2) if way == "seek" else slice(6)] == bytes(range(6))


@pytest.mark.parametrize("access", [mmap.ACCESS_WRITE, mmap.ACCESS_READ], ids=["written", "read"])
def test_a_bare_mapping_gets_its_position_back(path, access):
    def fit(gang):
        with open(path, "r+b" if access == mmap.ACCESS_WRITE else "rb") as file:
            cells, seen = mmap.mmap(file.fileno(), 0, access=access), b""
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, f"position {access}", 4)
                if access == mmap.ACCESS_WRITE:
                    cells.write(bytes([gang.step]))
                else:
                    seen += cells.read(1)
        return seen or cells[: cells.tell()]

    path.write_bytes(bytes(range(64) if access == mmap.ACCESS_READ else 64))
    assert (result := train(fit, f"position {access}")).generations == 2
    assert result.values == [bytes(range(result.steps))]


def test_the_loop_may_grow_a_bare_mapping():
    def fit(gang):
        scratch, total = mmap.mmap(-1, 16, mmap.MAP_PRIVATE), 0
        for epoch in gang.epochs(1):
            for batch in epoch.batches(10):
                crash_once_saved(gang, "grown", 4)
                scratch.resize(len(raw := batch["id"].tobytes()))
                scratch.seek(0)
                total += scratch.write(raw)
        return total

    assert (result := train(fit, "grown")).generations == 2
    assert result.values == [80 * result.steps]


@pytest.mark.xfail(strict=True, raises=dl.ResumeError, reason="a call that gets it may read it")
def test_a_bare_mapping_may_be_packed_into(path):
    def fit(gang):
        with open(path, "r+b") as file:
            cells = mmap.mmap(file.fileno(), 0)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "packed", 4, at=6)
                struct.pack_into("q", cells, 0, gang.step)

    train(fit, "packed")


def store(holder, ids, value):
    holder.cells[::-1][ids] = value
    holder.cells.flush()


@pytest.mark.parametrize("is_saved", [True, False])
def test_results_may_be_written_by_a_helper_and_read_once_they_are_all_written_again(path, is_saved):
    name = f"results {is_saved}"

    def fit(gang):
        holder, sums = types.SimpleNamespace(cells=np.load(path, mmap_mode="r+")), []
        for epoch in gang.epochs(2):
            for batch in epoch.batches(10):
                if (gang.generation, gang.step, is_saved) == (0, 2, False):
                    os._exit(1)
                crash_once_saved(gang, name, 4, at=6)
                store(holder, batch["id"], epoch.index + 1)
            sums.append(float(holder.cells.sum()))
        return sums, float(holder.cells.mean())

    result = train(fit, name, 2)
    assert (result.generations, result.values) == (2, [([160, 320], 2)] * 2)


def test_results_of_a_later_lost_epoch_are_not_read(path):
    def fit(gang):
        cells, sums = np.load(path, mmap_mode="r+"), []
        for epoch in gang.epochs(2):
            for _ in epoch.batches(16):
                crash_once_saved(gang, "later", 4, at=7)
                cells[epoch.index] = 1
            sums.append(float(cells.sum()))

    with pytest.raises(dl.ResumeError, match=r"fit\.cells.* mapped"):
        train(fit, "later")


def test_what_the_lost_code_below_the_loop_did_is_not_done_twice(path):
    def fit(gang):
        cells = np.load(path, mmap_mode="r+")
        for epoch in gang.epochs(1):
            for batch in epoch.batches(16):
                cells[batch["id"]] = 8
        cells /= 2
        crash_once_saved(gang, "below", 4, at=5)

    with pytest.raises(dl.ResumeError, match=r"fit\.cells.* mapped"):
        train(fit, "below")


def test_an_input_may_be_read_after_a_loss_before_any_checkpoint(path):
    def fit(gang):
        cells, total = np.load(path, mmap_mode="r+"), 0
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                if (gang.generation, gang.step) == (0, 2):
                    os._exit(1)
                total += 1 + cells[0]
        return total

    assert train(fit, "early").values == [8]


def test_another_writers_update_is_kept_and_a_resume_may_name_it(path):
    def fit(gang):
        prices, total = np.load(path, mmap_mode="r+"), 0
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                if gang.step == 6 and not prices[2]:
                    prices[2] = 7
                    crash_once_saved(gang, "input", 4, at=6)
                total += 1 + prices[0]
        return total

    with pytest.raises(dl.ResumeError, match=r"changed=\['fit.prices'\]"):
        train(fit, "input")
    assert train(fit, "input", resume=True, changed=["fit.prices"]).values == [8]
    assert np.load(path)[2] == 7


def test_results_that_set_up_has_wiped_again_stop_the_run(path):
    def fit(gang):
        cells = np.load(path, mmap_mode="r+")
        cells[:] = np.nan
        for epoch in gang.epochs(1):
            for batch in epoch.batches(10):
                crash_once_saved(gang, "wiped", 4, at=6)
                cells[batch["id"]] = 1

    with pytest.raises(dl.ResumeError, match=r"set-up has written to .*fit\.cells"):
        train(fit, "wiped")


@pytest.mark.xfail(
    strict=True, raises=dl.ResumeError, reason="a resume does not know how far lost steps came"
)
def test_results_may_be_read_below_a_resumed_loop(path):
    def fit(gang):
        cells = np.load(path, mmap_mode="r+")
        for epoch in gang.epochs(1):
            for batch in epoch.batches(10):
                if not path.with_name("resumed").exists():
                    crash_once_saved(gang, "resumed", 4, at=6)
                cells[batch["id"]] = 1
        return cells.sum()

    options = {"workers": 1, "name": "resumed", "checkpoint_every": 4}
    with pytest.raises(dl.GangFailedError):
        dl.train(fit, dl.range(80), max_restarts=0, **options)
    path.with_name("resumed").touch()
    assert dl.train(fit, dl.range(80), resume=True, **options).values == [80]


def test_a_mapping_may_be_closed_before_the_function_returns(path):
    def fit(gang):
        cells = np.load(path, mmap_mode="r+")
        for epoch in gang.epochs(1):
            for batch in epoch.batches(10):
                cells[batch["id"]] = 1
        cells._mmap.close()

    assert train(fit, "closed").generations == 1


@pytest.mark.parametrize("harm", ["above the batch loop", "the loop reads"])
def test_assignments_hide_neither_a_wipe_nor_a_read_through_another_open(path, harm):
    def fit(gang):
        cells = np.load(path, mmap_mode="r+")
        for epoch in gang.epochs(1):
            if "above" in harm:
                cells[:] = 0
            for batch in epoch.batches(10):
                crash_once_saved(gang, harm, 4, at=6)
                value = 1 if "above" in harm else np.load(path)[batch["id"]] + 1
                cells[batch["id"]] = value

    with pytest.raises(dl.ResumeError, match=harm):
        train(fit, harm)


def test_a_run_of_0_6_0_may_read_its_unchanged_input(path):
    def fit(gang):
        cells, total = np.load(path, mmap_mode="r+"), 0
        gang.adapter.tracker.mapped.saved = lambda: {
            "files at": time.time_ns()
        }  # All that that release kept.
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "old", 4, at=6)
                total += 1 + cells[0]
        return total

    assert train(fit, "old").values == [8]
