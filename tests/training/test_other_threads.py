"""A snapshot looks at every generator of its process, and another thread's may end meanwhile."""

import contextlib
import sys

import pytest

from drumline.training.member.carried import frames, managers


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
