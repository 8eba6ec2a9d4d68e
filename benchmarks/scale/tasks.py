"""No-op tasks and actor calls a second from one driver, on a private cluster of 8 nodes with 4 slots each."""

import json
import time
from collections.abc import Callable

import drumline as dl

BULK = 2000


@dl.remote
def nothing() -> None:
    pass


@dl.remote
class Actor:
    def nothing(self) -> None:
        pass


def rates(call: Callable[[], dl.ObjectRef[None]], in_flight: int, seconds: float = 0.7) -> list[int]:
    """Return calls a second, three times, after one round to warm up."""
    results = []
    for _ in range(4):
        start, done = time.perf_counter(), 0
        while (took := time.perf_counter() - start) < seconds:
            done += len(dl.get([call() for _ in range(in_flight)]))
        results.append(round(done / took))
    return results[1:]


def main() -> None:
    start = time.perf_counter()
    with dl.connect(nodes=8, slots=4, memory="256MB"):
        dl.get(nothing.remote())
        result: dict[str, object] = {"start_to_first_task_s": round(time.perf_counter() - start, 2)}
        result["tasks_async_per_s"] = rates(nothing.remote, BULK)
        result["tasks_sync_per_s"] = rates(nothing.remote, 1)
        actor = Actor.remote()
        result["actor_sync_per_s"] = rates(actor.nothing.remote, 1)
        result["actor_async_per_s"] = rates(actor.nothing.remote, BULK)
    print(json.dumps(result))


if __name__ == "__main__":
    main()
