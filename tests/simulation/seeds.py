"""Runs seeds."""

from tests.simulation.cluster import Cluster
from tests.simulation.engine import Engine
from tests.simulation.fleet import Fleet
from tests.simulation.generation import Generation
from tests.simulation.store import Store


def simulate(seed, trace=False):
    """Raises `Violation` if a promise is broken. The same seed always does the same."""
    Store(seed).run()
    Fleet(seed).run()
    Generation(seed).run()
    Engine(seed).run()
    Cluster(seed, trace).run()


def failure_of(seed):
    try:
        simulate(seed)
    except Exception as error:
        return f"seed {seed}: {type(error).__name__}: {error}"
    return None
