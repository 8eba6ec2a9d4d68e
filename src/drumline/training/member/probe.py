"""A member's measurement of its machine and links. It runs none of the user's code."""

import contextlib
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from drumline.errors import Error
from drumline.rpc.channel import Channel
from drumline.rpc.sockets import least_round_trip_s

# A cgroup's quota runs out once in each 0.1 s, and a shorter probe could fall between two of its pauses.
ARITHMETIC_S = 0.2
DIAL_TIMEOUT_S = 2.0  # A dial takes several round trips, and a far node must not go unmeasured.


def time_arithmetic() -> tuple[float, float]:
    """Return the loops done in a second, and the share of that time for which this thread had a core."""
    began, cpu_began, loops = time.monotonic(), time.thread_time(), 0
    while (spent_s := time.monotonic() - began) < ARITHMETIC_S:
        sum(range(1000))
        loops += 1
    return loops / spent_s, (time.thread_time() - cpu_began) / spent_s


def time_links(nodes: Iterable[str], addresses: dict[str, str], key: bytes) -> dict[str, float]:
    """Return the round trip to each node that answers.

    The kernel keeps only a connection's shortest round trip, so one that has grown needs a new connection.
    """
    round_trips_s = {}

    def dial(node: str) -> None:
        with (
            contextlib.suppress(Error, OSError),
            contextlib.closing(Channel.open(addresses[node], key, DIAL_TIMEOUT_S)) as channel,
        ):
            round_trips_s[node] = least_round_trip_s(channel.sock)

    with ThreadPoolExecutor() as threads:
        list(threads.map(dial, nodes))
    return round_trips_s
