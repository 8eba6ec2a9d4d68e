"""The scheduler's second copies, through seeded faults."""

from tests.simulation.engine import EngineWithCopies


def test_every_recorded_copy_exists_and_demands_are_met():
    for seed in range(200):
        EngineWithCopies(seed).run()
