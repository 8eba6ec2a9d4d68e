"""An open bug: a change to a model that a worker keeps reaches later tasks."""

import pytest

from tests.runtime.test_as_the_program import run
from tests.runtime.test_loaded_once import CACHES, LOAD


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing looks inside a model that stays")
def test_a_tasks_change_to_a_loaded_model_does_not_reach_the_next(shared_cluster):
    program = """
    import drumline as dl, m
    @dl.remote
    def tune():
        m.get()["weights"][0] += 1
        return int(m.get()["weights"][0])
    print(max(dl.get(tune.remote()) for _ in range(50)))  # Far more tasks than workers.
    """
    assert run(shared_cluster, program, m=LOAD + CACHES["variable"]) == ["2"]
