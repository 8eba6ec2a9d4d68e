"""Other threads may hold the user's state, or end a generator while a snapshot looks at it."""

import contextlib
import logging.handlers
import os
import queue
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import drumline as dl
from drumline.training.member.carried import frames, managers
from tests.training.programs import began_at, crash_once_saved


class Ending:
    """A generator that ends after `looks` of its attributes have been read."""

    def __init__(self, looks):
        self._looks = looks

    def __getattr__(self, name):
        self._looks -= 1
        is_alive = self._looks >= 0
        return (sys._getframe() if is_alive else None) if name == "gi_frame" else is_alive


@pytest.mark.parametrize("looks", range(3))
def test_a_generator_may_end_while_the_wrappers_of_the_batches_are_sought(monkeypatch, looks):
    monkeypatch.setattr(frames, "GeneratorType", Ending)
    assert frames._is_running(Ending(looks)) == (looks == 2)


@pytest.mark.parametrize("looks", range(4))
def test_a_managers_generator_may_end_while_its_variables_are_sought(monkeypatch, looks):
    monkeypatch.setattr(managers, "is_users", lambda _: True)
    manager = contextlib.contextmanager(lambda: Ending(looks))()
    assert (managers._state_of(manager) is not None) == (looks >= 2)


def test_a_loop_is_not_saved_while_a_thread_runs_its_code(connected, capfd):
    def fit(gang):
        ours, theirs = os.pipe()

        def count():
            for number in range(100):
                os.write(theirs, bytes([number]))
            time.sleep(600)

        threading.Thread(target=count, daemon=True).start()
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                if (gang.generation, gang.step) == (0, 9):
                    os._exit(1)
                last = os.read(ours, 1)[0]
        return began_at(gang), last

    assert dl.train(fit, dl.range(120), workers=1, checkpoint_every=4).values == [(0, 11)]
    assert "count, whose state cannot be saved" in capfd.readouterr().err


def declared(gang):
    (thread := threading.Thread(target=lambda: time.sleep(600), daemon=True)).start()
    gang.declare_thread(thread)


def with_an_idle_pool(gang):
    sys.pool = ThreadPoolExecutor(2)
    sys.pool.submit(lambda: None).result()


def with_a_logger(gang):
    logging.handlers.QueueListener(queue.Queue(), logging.NullHandler()).start()


def with_a_bar(gang):
    sys.bar = pytest.importorskip("tqdm").tqdm()


def with_a_loader(gang):
    sys.rows = iter(pytest.importorskip("torch").utils.data.DataLoader(range(99), num_workers=1))


@pytest.mark.parametrize("start", [declared, with_an_idle_pool, with_a_logger, with_a_bar, with_a_loader])
def test_it_is_saved_beside_a_librarys_thread_or_a_declared_one(connected, start):
    def fit(gang):
        start(gang)
        for epoch in gang.epochs(1):
            for _ in epoch.batches(10):
                crash_once_saved(gang, start.__name__, 4, at=6)
        return began_at(gang)

    assert dl.train(fit, dl.range(120), workers=1, name=start.__name__, checkpoint_every=4).values == [4]
