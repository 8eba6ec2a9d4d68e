"""Once a burst of load ends, the system comes back by itself. Each checker is shown to be able to fail."""

import pytest

from drumline.data.scheduler.scheduler import Scheduler
from drumline.node.store.read_queue import ReadQueue
from drumline.protocol import store_messages
from drumline.runtime.nodes import health
from tests.simulation.overload import Overload
from tests.simulation.world import Violation

SEEDS = 90


def violations():
    for seed in range(SEEDS):
        try:
            Overload(seed).run()
        except Violation as violation:
            yield f"seed {seed}: {violation}"


def test_a_burst_passes():
    assert list(violations()) == []


def without_limit(queue, limit, begin=ReadQueue.__init__):
    begin(queue, 1000)


def keep_waiting(queue, turn, leave=ReadQueue.leave):
    return leave(queue, turn) if turn in queue.running else []


DEFECTS = {
    "a queue is silent": ("slow is not lost", (store_messages, "QUEUED_EVERY_S", 1000)),
    "nobody waits for a return": ("slow is not lost", (health, "RETURN_S", 0)),
    "any number are shunned": ("few shunned", (health, "ONE_MORE_S", 0)),
    "every read is admitted": ("bounded reads", (ReadQueue, "__init__", without_limit)),
    "a hang-up goes unnoticed": ("abandoned reads", (ReadQueue, "leave", keep_waiting)),
    "the wait never ends": ("recovery from load", (Scheduler, "stop_awaiting", lambda *_: None)),
}


@pytest.mark.parametrize("defect", DEFECTS)
def test_a_checker_catches_a_planted_defect(defect, monkeypatch):
    checker, patch = DEFECTS[defect]
    monkeypatch.setattr(*patch)
    if defect == "the wait never ends":
        monkeypatch.setattr(Scheduler, "found", lambda *_: None)
    assert any(f": {checker}:" in violation for violation in violations())
