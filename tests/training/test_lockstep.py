"""Forks that go on with the loop have no effect, and never change a bit."""

import atexit
import contextlib
import ctypes
import gc
import logging
import math
import mmap
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import time
import weakref
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import polars as pl
import pytest

import drumline as dl
from drumline.system import linux
from drumline.training.driver import generation
from drumline.training.member.lockstep import forks, leading
from tests.support.waiting import wait_for
from tests.training.programs import crash_once_saved

STEPS = 15  # In an epoch.
SCALE = 1.0


@pytest.fixture(autouse=True)
def relays(connected, monkeypatch):
    monkeypatch.setattr(generation, "spans_machines", lambda _: True)


def rows():
    return dl.range(2 * 100 * STEPS).with_columns(x=(pl.col("id") % 97 / 97).cast(pl.Float32))


def let_forks_go_first(gang, every=256):
    """The member takes no piece until each fork has shown its state and has gone to sleep, or has ended."""
    lockstep, member = gang._parts.pieces.lockstep, os.getpid()
    leading.MOST_LOOP_S, leading.START_EVERY, leading.FIRST_START = math.inf, every, 3
    compute = lockstep.loop.compute

    def late(work):
        band = lockstep.band if os.getpid() == member else None
        for seat, (pid, *_) in enumerate(band.forks._processes if band else ()):
            until = time.monotonic() + 2
            while band.forks.are_alive() and (state := linux.stat_of(pid).state) != "T":
                if state == "S" and (
                    band.forks.desk._reached[seat] == band.shelved or time.monotonic() > until
                ):
                    break
                time.sleep(0.001)
        return compute(work)

    lockstep.loop.compute = late
    return lambda: SimpleNamespace(starts=lockstep.starts, turns=lockstep.turns, obstacle=lockstep.obstacle)


def is_fork():
    return os.getpid() != int(os.environ["MEMBER"])


def fit(gang, each_step=None, in_piece=None, every=256):
    counts, model = let_forks_go_first(gang, every), SimpleNamespace(rate=1.0)
    model.weights, model.sums = np.ones(8), np.zeros(8)
    gang.track(weights=model.weights)
    os.environ["MEMBER"] = str(os.getpid())
    each_step = each_step(gang, model) if each_step else None

    def fn(piece):
        if in_piece:
            in_piece(gang.step, piece)
        model.hidden = np.sin(np.outer(piece["x"], model.weights * model.rate * SCALE * math.pi))
        model.sums[:] = model.hidden.sum(0) * np.random.random() * float(os.getenv("SCALE", "1"))
        return model.sums

    for epoch in gang.epochs(2):
        for batch in epoch.batches(100):
            model.weights += np.cos(gang.map_reduce(fn, batch, 25))
            gang.report(first=model.weights[0], rows=batch["x"].sum())
            if each_step:
                each_step()
    return model.weights.tobytes(), counts()


def train(slots=2, options=None, **terms):
    options = {"max_restarts": 0} | (options or {})
    result = dl.train(partial(fit, **terms), rows(), workers=2, slots_per_worker=slots, **options)
    assert result.generations == 1 + options["max_restarts"]
    return result.values[0]


@pytest.fixture(scope="module")
def clean(connected):
    return train(slots=1)[0]


def test_forks_outlive_checks_checkpoints_and_epochs(clean):
    weights, counts = train(options={"checkpoint_every": 4})
    assert (weights, counts.starts, counts.turns) == (clean, 1, 2 * STEPS - 3), counts.obstacle


def test_a_restart_goes_on_in_lockstep(clean):
    def each_step(gang, _):
        return lambda: is_fork() or crash_once_saved(gang, "lockstep", 5, at=7)

    options = {"name": "lockstep", "checkpoint_every": 5, "max_restarts": 1}
    weights, counts = train(options=options, each_step=each_step)
    assert weights == clean and counts.turns >= 2 * STEPS - 10, counts.obstacle


def prints_and_logs(path):
    (logger := logging.getLogger("lockstep")).addHandler(logging.FileHandler(path))
    return lambda: (print("step", flush=True), logger.warning(""))


def a_buffered_file(path):
    file = open(path, "a")  # noqa: SIM115
    return lambda: (file.write("\n"), random.random() < 0.3 and file.flush()), file.close


def an_inherited_descriptor(path):
    return partial(ctypes.CDLL(None).write, os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND), b"\n", 1)


def append(path):
    with open(path, "a") as file:
        file.write("\n")


def a_new_file(path):
    return partial(append, path)


def a_finalizer(path):
    return lambda: weakref.finalize(set(), append, path)


def an_exit_handler(path):
    def step():
        atexit.register(append, path)
        if is_fork():
            sys.exit()

    return step, atexit._run_exitfuncs


def a_process(path):
    return partial(subprocess.run, ["sh", "-c", f"echo >> {path}"], check=True)


def a_thread(path):
    return lambda: ((thread := threading.Thread(target=append, args=(path,))).start(), thread.join())


def a_socket(path):
    ours, theirs = socket.socketpair()
    return partial(ours.send, b"\n"), lambda: path.write_bytes(theirs.recv(999))


def shared_memory(path):
    count = np.frombuffer(mmap.mmap(-1, 8), np.int64)
    return partial(np.add, count, 1, out=count), lambda: path.write_text("\n" * count[0])


HARMLESS = [prints_and_logs, a_buffered_file, an_inherited_descriptor]


@pytest.mark.parametrize(
    "effect",
    [*HARMLESS, a_new_file, a_finalizer, an_exit_handler, a_process, a_thread, a_socket, shared_memory],
)
def test_an_effect_happens_once(clean, effect, tmp_path):
    def run(gang):
        made = effect(tmp_path / str(gang.rank))
        step, end = made if type(made) is tuple else (made, int)
        return fit(gang, lambda *_: step), end()

    result = dl.train(run, rows(), workers=2, slots_per_worker=2, deterministic=False, max_restarts=0)
    weights, counts = result.values[0][0]
    assert (weights, counts.starts) == (clean, 1)
    assert [(tmp_path / rank).read_text().count("\n") for rank in "01"] == [2 * STEPS] * 2
    assert counts.turns == 2 * STEPS - 3 if effect in HARMLESS else counts.turns <= 2, counts.obstacle


def set_scale(value):
    global SCALE
    SCALE = value


CHANGES = {
    "an element": lambda model: model.weights.__setitem__(7, 0),
    "an attribute": lambda model: setattr(model, "rate", 2.0),
    "a new array": lambda model: setattr(model, "rate", np.full(8, 2.0)),
    "a global": lambda _: set_scale(2.0),
    "the environment": lambda _: os.environ.__setitem__("SCALE", "2"),
    "a library's name": lambda _: setattr(math, "pi", 3.0),
}


@pytest.mark.parametrize("what", CHANGES)
def test_a_fork_with_another_state_changes_no_bit(clean, what):
    def each_step(gang, model):
        return lambda: gang.step == 8 and is_fork() and CHANGES[what](model)

    weights, counts = train(each_step=each_step)
    assert weights == clean and 6 <= counts.turns <= 7, counts.obstacle


def test_new_arrays_in_each_step_keep_lockstep():
    def each_step(gang, model):
        return lambda: setattr(model, "rate", np.full(8, 1 / (1 + gang.step)))

    (one, _), (two, counts) = (train(slots, each_step=each_step) for slots in (1, 2))
    assert (two, counts.turns) == (one, 2 * STEPS - 3), counts.obstacle


@pytest.mark.parametrize("trouble", ["dies", "hangs", "prints"])
def test_a_fork_that_fails_in_mid_piece_costs_only_time(clean, trouble):
    def in_piece(step, piece):
        if step == 8 and is_fork() and len(piece["x"]) > 8:
            os._exit(0) if trouble == "dies" else time.sleep(999) if trouble == "hangs" else print()

    def each_step(*_):
        forks.PATIENCE_S, forks.PATIENCE = 1, 0
        return int

    weights, counts = train(each_step=each_step, in_piece=in_piece)
    assert (weights, counts.turns) == (clean, 5), counts.obstacle


def test_a_fork_that_falls_behind_is_replaced(clean):
    def each_step(gang, _):
        def stop():
            if gang.step == 4 and is_fork():
                time.sleep(999)
            elif gang.step == 4:
                os.kill(gang._parts.pieces.lockstep.band.forks._processes[0].pid, signal.SIGSTOP)

        return stop

    weights, counts = train(each_step=each_step, every=8)
    assert (weights, counts.starts) == (clean, 2) and counts.turns > 2 * STEPS - 15, counts.obstacle


def test_a_fork_that_wakes_after_an_epochs_checks_still_gets_its_sum(clean):
    def each_step(gang, _):
        relay, lockstep = gang._group.exchange, gang._parts.pieces.lockstep
        overhear = relay.overhear

        def late(*arguments):
            if gang.step == STEPS - 1:
                lockstep.band.forks.desk.await_call(lockstep.band.shelved + STEPS - 3)
            return overhear(*arguments)

        relay.overhear = late
        return int

    weights, counts = train(each_step=each_step)
    assert (weights, counts.turns) == (clean, 2 * STEPS - 3), counts.obstacle


def test_forks_leave_no_memory_mapped_while_the_collector_is_off():
    def run(gang):
        gc.disable()
        return fit(gang)[1].starts, "drumline-turns" in (maps := Path("/proc/self/maps").read_text()), maps

    starts, has_desk, maps = dl.train(run, rows(), workers=2, slots_per_worker=2).values[0]
    assert (starts, has_desk, maps.count("drumline-pieces")) == (1, False, 1)


@pytest.mark.parametrize("is_new", [False, True])
def test_a_fork_has_a_bound_on_its_memory(clean, is_new):
    def each_step(gang, _):
        forks.MOST_OWN_BYTES, large = 32 * 2**20, np.ones(0 if is_new else 2**23)
        return lambda: gang.step == 8 and (np.ones(2**23) if is_new else large.fill(2))

    weights, counts = train(each_step=each_step)
    assert weights == clean and 6 <= counts.turns <= 8, counts.obstacle


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="No limit of the kernel's covers inherited pages that a fork changes",
)
def test_a_forks_bound_holds_within_a_step():
    def run(gang):
        forks.MOST_OWN_BYTES, large, own = 32 * 2**20, np.ones(2**23), []

        def step():
            if gang.step == 8 and is_fork():
                large.fill(2)
                os._exit(0)
            elif gang.step == 8:
                band = gang._parts.pieces.lockstep.band
                wait_for(lambda: not band.forks.are_alive())
                usage = Path(f"/proc/{band.forks._processes[0].pid}/smaps_rollup").read_text()
                own.append(1024 * int(usage.partition("Private_Dirty:")[2].split()[0]))

        fit(gang, lambda *_: step)
        return own[0]

    assert dl.train(run, rows(), workers=2, slots_per_worker=2).values[0] <= 32 * 2**20


def both(fit):
    """With one slot and with two."""
    return [
        dl.train(fit, rows(), workers=2, slots_per_worker=slots, deterministic=False).values[0]
        for slots in (1, 2)
    ]


@pytest.mark.parametrize("way", ["descriptor", "mapping"])
def test_a_file_that_the_function_reads_is_the_members(way, tmp_path):
    def fit(gang):
        counts, total, member = let_forks_go_first(gang), np.zeros(1), os.getpid()
        os.write(fd := os.dup2(os.open(tmp_path / str(gang.rank), os.O_RDWR | os.O_CREAT), 900), b"\1")
        mapped = np.memmap(tmp_path / str(gang.rank), mode="r")
        read = partial(np.sum, mapped) if way == "mapping" else lambda: sum(os.pread(fd, 1, 0))

        def fn(piece):  # The probe has no such rows.
            return np.array([read() * 1.0 if len(piece["x"]) > 8 else 0])

        for epoch in gang.epochs(1):
            for batch in epoch.batches(100):
                if way == "mapping" and gang.step and os.getpid() == member:
                    time.sleep(0.05)
                    os.pwrite(fd, bytes([gang.step]), 0)
                total += gang.map_reduce(fn, batch, 25)
        return total.tolist(), counts()

    one, two = both(fit)
    assert one[0] == two[0] and two[1].starts


def test_the_probe_finds_what_no_digest_shows():
    def fit(gang):
        counts, total = let_forks_go_first(gang), np.zeros(1)
        for epoch in gang.epochs(1):
            for batch in epoch.batches(100):
                total += gang.map_reduce(lambda _: np.full(1, 1.0 + (gang.step > 7 and is_fork())), batch, 25)
        return total.tolist(), counts()

    one, two = both(lambda gang: os.environ.update(MEMBER=str(os.getpid())) or fit(gang))
    assert (two[0], two[1].turns) == (one[0], 5), two[1].obstacle


@pytest.mark.parametrize("with_thread", [False, True])
def test_the_loops_wait_never_gets_a_fork(clean, with_thread):
    def each_step(gang, _):
        def step():
            if with_thread and gang.step in (
                0,
                8,
            ):  # The second reuses a stack, and begins by blocking signals.
                (thread := threading.Thread(target=int)).start()
                thread.join()
            if gang.step == 8:
                child = os.posix_spawn("/bin/sh", ["sh", "-c", "sleep 0.3"], {})
                assert os.wait()[0] == child

        return step

    weights, counts = train(each_step=each_step)
    assert (weights, counts.starts) == (clean, 1)


@pytest.mark.parametrize("obstacle", ["handler", "thread", "memory"])
def test_there_are_no_forks_where_they_could_do_harm(clean, obstacle):
    def each_step(gang, _):
        if obstacle == "handler":
            signal.signal(signal.SIGCHLD, print)
        elif obstacle == "thread":
            gang.declare_thread(thread := threading.Thread(target=lambda: time.sleep(999), daemon=True))
            thread.start()
        else:
            leading.MOST_MEMBER_BYTES = linux.anonymous_bytes() // 2
        return int

    weights, counts = train(each_step=each_step)
    assert (weights, counts.starts) == (clean, 0)


@pytest.mark.parametrize("casts", [False, True])
def test_pytorch_has_the_bits_of_one_slot(casts):
    torch = pytest.importorskip("torch")
    from drumline.torch import shared_backward

    def fit(gang):
        counts, nn = let_forks_go_first(gang), torch.nn
        net = nn.Sequential(nn.Linear(1, 64), nn.Tanh(), nn.Dropout(), nn.Linear(64, 8))
        optimiser = torch.optim.Adam(net.parameters(), 0.01)

        def loss(rows):
            return net(torch.from_numpy(rows["x"])[:, None]).float().square().mean()

        for epoch in gang.epochs(2):
            with torch.autocast("cpu") if casts and epoch.index else contextlib.nullcontext():
                for batch in epoch.batches(100):
                    shared_backward(gang, net, loss, batch, 25)
                    optimiser.step()
        return [each.tolist() for each in net.parameters()], counts()

    one, two = both(fit)
    assert (two[0], two[1].turns) == (one[0], (2 - casts) * STEPS - 3), two[1].obstacle
