"""Runs seeds."""

from tests.simulation.ailing_cluster import AilingCluster
from tests.simulation.broken_links import BrokenLinks
from tests.simulation.cluster import Cluster
from tests.simulation.copies import Copies
from tests.simulation.engine import Engine
from tests.simulation.fleet import Fleet
from tests.simulation.generation import Generation
from tests.simulation.moving_cluster import MovingCluster
from tests.simulation.resizing_cluster import LostHostCluster, ResizingCluster
from tests.simulation.shared_cluster import SharedCluster
from tests.simulation.sick_nodes import SickNodes
from tests.simulation.store import Store

MOVING_EVERY, RESIZING_EVERY, LINKS_EVERY, SHARED_EVERY = 3, 6, 6, 6  # A cluster is most of a seed's time.
SICK_EVERY = AILING_EVERY = 6


def simulate(seed, trace=False):
    """Raises `Violation` if a promise is broken. The same seed always does the same."""
    Store(seed).run()
    Fleet(seed).run()
    Generation(seed).run()
    Engine(seed).run()
    if seed % SICK_EVERY == 3:
        SickNodes(seed).run()
    Cluster(seed, trace).run()
    if seed % MOVING_EVERY == 0:
        Copies(seed).run()
        MovingCluster(seed, trace).run()
    if seed % RESIZING_EVERY == 1:
        (cluster := ResizingCluster(seed, trace)).run()
        if cluster.drew_second_host:
            LostHostCluster(seed, trace).run()
    if seed % LINKS_EVERY == 2:
        BrokenLinks(seed, trace).run()
    if seed % SHARED_EVERY == 4:
        SharedCluster(seed, trace).run()
    if seed % AILING_EVERY == 5:
        AilingCluster(seed, trace).run()


def failure_of(seed):
    try:
        simulate(seed)
    except Exception as error:
        return f"seed {seed}: {type(error).__name__}: {error}"
    return None
