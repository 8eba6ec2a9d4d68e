"""Arrays of every layout and kind of memory go through a restart and a resume, and no file is written."""

import mmap
import os
import warnings
from multiprocessing.shared_memory import SharedMemory

import numpy as np
import pytest

import drumline as dl
from drumline.training.member.carried.marks import summary_of
from drumline.training.member.files.write_only import only_assigns_into
from tests.training.programs import crash_once_saved

pytestmark = pytest.mark.usefixtures("connected")
NUMBERS = np.arange(12.0).reshape(3, 4)


def train(fit, name, workers=1, **options):
    rows = dl.range(80 * workers)
    return dl.train(fit, rows, workers=workers, name=name, checkpoint_every=4, max_restarts=2, **options)


def tensor(array):
    import torch

    with warnings.catch_warnings(action="ignore"):  # It may be read-only.
        return torch.from_numpy(array)


def filled(array, path):
    array[...] = np.load(path)
    return array


def in_named_memory(path):
    block = SharedMemory(create=True, size=NUMBERS.nbytes)
    os.__dict__.setdefault("_blocks", []).append(block)  # It unmaps its memory when it goes.
    return filled(np.ndarray((3, 4), buffer=block.buf), path)


OWN = {
    "by columns": lambda path: np.asfortranarray(np.load(path)),
    "with gaps": lambda path: np.repeat(np.load(path), 2, axis=1)[:, ::2],
    "a private mapping": lambda path: np.load(path, mmap_mode="c"),
    "shared memory": lambda path: filled(np.ndarray((3, 4), buffer=mmap.mmap(-1, 96)), path),
    "named memory": in_named_memory,
    "a file that set-up makes": lambda path: filled(
        np.lib.format.open_memmap(f"{path}.new", "w+", float, (3, 4)), path
    ),
}
FILES = {
    "a read-only file": lambda path: np.load(path, mmap_mode="r"),
    "a writable file": lambda path: np.load(path, mmap_mode="r+"),
}
in_both = pytest.mark.parametrize("convert", [np.asanyarray, tensor])


@pytest.fixture
def path(tmp_path):
    np.save(tmp_path / "numbers.npy", NUMBERS)
    return tmp_path / "numbers.npy"


@in_both
@pytest.mark.parametrize("kind", OWN | FILES)
def test_a_constant_survives_a_restart_and_a_resume_and_its_edit_is_noticed(path, kind, convert):
    name, load = f"constant {kind} {convert.__name__}", (OWN | FILES)[kind]

    def fit(gang, epochs):
        features, total = convert(load(path)), 0.0
        for epoch in gang.epochs(epochs):
            for _ in epoch.batches(10):
                crash_once_saved(gang, name, 4, at=6)
                total += float(features.sum())
        return total

    assert train(lambda gang: fit(gang, 1), name).values == [8 * 66]
    assert train(lambda gang: fit(gang, 2), name, resume=True).values == [16 * 66]
    np.save(path, NUMBERS + 1)
    with pytest.raises(dl.ResumeError, match=r"changed=\['fit.features'\]"):
        train(lambda gang: fit(gang, 3), name, resume=True)
    assert (np.load(path) == NUMBERS + 1).all()


def adding(load, name, is_tracked):
    def fit(gang):
        weights = load()
        if is_tracked:
            gang.track(weights=weights)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, name, 4, at=6)
                weights += 1
        return float(weights.sum())

    return fit


@in_both
@pytest.mark.parametrize("kind", OWN)
def test_the_processs_own_memory_is_restored(path, kind, convert):
    name = f"own {kind} {convert.__name__}"
    result = train(adding(lambda: convert(OWN[kind](path)), name, False), name)
    assert (result.generations, result.values) == (2, [66 + 8 * 12])


@in_both
@pytest.mark.parametrize("is_tracked", [False, True])
def test_weights_in_the_users_file_are_refused_and_left_alone(path, convert, is_tracked):
    name = f"weights {is_tracked} {convert.__name__}"
    with pytest.raises(dl.ResumeError, match=r"weights.* mapped"):
        train(adding(lambda: convert(np.load(path, mmap_mode="r+")), name, is_tracked), name)
    assert np.load(path)[0, 0] >= 6


@pytest.mark.parametrize("adds_in", [1, 5], ids=["before any checkpoint", "after one"])
def test_a_lost_step_is_not_added_twice_to_a_mapped_file(path, adds_in):
    name = f"added in {adds_in}"

    def fit(gang):
        total = np.load(path, mmap_mode="r+")
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                if (gang.generation, gang.step, adds_in) == (0, 2, 1):
                    os._exit(1)
                crash_once_saved(gang, name, 4, at=6)
                total += gang.step == adds_in

    with pytest.raises(dl.ResumeError, match=r"fit\.total.* mapped"):
        train(fit, name)


def test_a_sum_in_a_mapped_file_goes_on_if_no_lost_step_changed_it(path):
    def fit(gang):
        total = np.load(path, mmap_mode="r+")
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "untouched", 4, at=6)
                total += gang.step in (1, 7)
        return float(total[0, 0])

    result = train(fit, "untouched")
    assert (result.generations, result.values) == (2, [2])


def test_results_that_lost_steps_overwrote_are_written_again(path):
    def fit(gang):
        last = np.load(path, mmap_mode="r+")
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "overwritten", 4, at=7)
                last[0, gang.step % 2] = gang.step
                last.flush()

    assert train(fit, "overwritten").generations == 2
    assert np.load(path)[0].tolist() == [6, 7, 2, 3]


WRITES = ["x[i] = y", "x[i:y] = 1", "x[y['id'].max(), :] = i; x.flush()", "z = y; x[z] = 0"]
READS = ["x += 1", "x[i] += 1", "x[:] += 1", "x[i] = x[i] + 1", "y[i] = x", "y[x] = i", "y[:i] = x", "y(x)"]
READS += ["x.T[i] += 1", "(y := x)[i] = 1", "y(lambda: x)", "y(**locals())", "x.put(i, y)"]


@pytest.mark.parametrize("line", WRITES + READS)
def test_only_plain_assignments_count_as_writes_alone(line):
    exec(f"def use(x, y, i): {line}", made := {})
    assert only_assigns_into(made["use"].__code__, "x") == (line in WRITES)


def test_a_tracked_module_may_have_a_read_only_part(path):
    def fit(gang):
        import torch

        (model := torch.nn.Linear(1, 1)).register_buffer("table", tensor(np.load(path, mmap_mode="r")))
        gang.track(model=model)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, "module", 4)
        return float(model.table.sum())

    assert train(fit, "module").values == [66]


def test_rows_that_ranks_write_to_one_file_outlast_a_restart_and_a_resume(path):
    np.save(path, np.full(160, -1))

    def fit(gang, epochs):
        ids = np.load(path, mmap_mode="r+")
        for epoch in gang.epochs(epochs):
            for batch in epoch.batches(10):
                crash_once_saved(gang, "rows", 4, at=6)
                ids[batch["id"]] = batch["id"]

    train(lambda gang: fit(gang, 1), "rows", 2)
    assert np.load(path).tolist() == [*range(160)]
    assert train(lambda gang: fit(gang, 2), "rows", 2, resume=True).steps == 16


@pytest.mark.parametrize("is_last", [False, True], ids=["in any order", "rank 1 after rank 0's restore"])
def test_a_file_that_set_up_empties_cannot_be_put_together_from_several_ranks(path, is_last):
    def fit(gang):
        if not gang.rank:
            ids = np.memmap(path, int, "w+", shape=160)
        gang.all_reduce(np.zeros(1))
        if gang.rank:  # It is never read, which would be a second ground for a refusal.
            ids = np.memmap(path, int)
        for epoch in gang.epochs(1):
            while (
                is_last
                and gang.generation
                and gang.rank
                and not os.system(f"cmp -s -n 1280 {path} /dev/zero")
            ):
                os.sched_yield()
            for batch in epoch.batches(10):
                crash_once_saved(gang, f"emptied {is_last}", 4)
                ids[batch["id"]] = 1

    with pytest.raises(dl.ResumeError, match=r"fit\.ids.*several ranks"):
        train(fit, f"emptied {is_last}", 2)


@pytest.mark.parametrize(
    "code",
    [
        "x.T",
        "x.reshape(1, 3, 2, 2).to(memory_format=torch.channels_last)",
        "x.to_sparse()",
        "x[:1].expand(3, 4)",
        "(x * 1j).conj()",
        "torch.distributions.MultivariateNormal(x, torch.eye(4))",
    ],
)
def test_a_tensors_digest_goes_by_its_values(code):
    import torch

    made = [eval(code, {"torch": torch, "x": torch.tensor(NUMBERS + n).float()}) for n in (0, 0, 1)]
    first, same, other = map(summary_of, made)
    assert first == same != other
