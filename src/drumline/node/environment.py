"""The environment variables of workers and submitted drivers."""

import os
from collections.abc import Sequence

from drumline.protocol.types import SENT_VARIABLES, Caller

# A recomputed block, a restarted member and a successor's plan need the same order in a set of strings,
# whatever the shell that started each node had set.
_REPEATABLE = {"PYTHONHASHSEED": "0"}
# Otherwise its sums of floats differ from call to call. See journal/bugs/sums-of-few-groups.md.
_POLARS_IN_ORDER = {"POLARS_MAX_THREADS": "1", "POLARS_NO_PARTITION": "1"}
_PLAIN_OUTPUT = {"PYTHONUNBUFFERED": "1", "PYTHONIOENCODING": "utf-8:backslashreplace"}
_THREAD_COUNTS = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS")
# Fresh pages are slow, so freed memory is kept for reuse, within bounds. See journal/worker-allocators.md.
_ALLOCATORS = {
    "MALLOC_MMAP_THRESHOLD_": str(32 * 2**20),
    "MALLOC_TRIM_THRESHOLD_": str(64 * 2**20),
    "ARROW_DEFAULT_MEMORY_POOL": "system",  # Its own mimalloc gives pages back between two tasks.
    "JE_ARROW_MALLOC_CONF": "background_thread:false",  # A background thread would not survive the fork.
}
_POLARS_ALLOCATOR = "background_thread:false,narenas:1,oversize_threshold:0,dirty_decay_ms:5000"
# Importing Polars sets this, so a cluster that a program starts would take it for the user's choice.
_POLARS_OWN_OPTIONS = ("dirty_decay_ms:500", "muzzy_decay_ms:1000")


def worker_environment(threads: int) -> dict[str, str]:
    counts = dict.fromkeys(_THREAD_COUNTS, str(threads)) | _POLARS_IN_ORDER
    inherited = os.environ.get("_RJEM_MALLOC_CONF", "").split(",")
    chosen = [option for option in inherited if option and option not in _POLARS_OWN_OPTIONS]
    jemalloc = {"_RJEM_MALLOC_CONF": ",".join([_POLARS_ALLOCATOR, *chosen])}  # Later options win.
    return _ALLOCATORS | dict(os.environ) | jemalloc | _REPEATABLE | _PLAIN_OUTPUT | counts


def path_for(python: str, variables: dict[str, str] | None = None) -> dict[str, str]:
    """A job with its own libraries finds their commands first."""
    path = os.get_exec_path({**os.environ, **(variables or {})})
    return {"PATH": os.pathsep.join([os.path.dirname(python), *path])} if python else {}


def driver_environment(
    controllers: Sequence[str], node: str, caller: Caller, variables: dict[str, str]
) -> dict[str, str]:
    job = {
        "DRUMLINE_ADDRESS": ",".join(controllers),
        "DRUMLINE_JOB": caller.job,
        "DRUMLINE_ATTEMPT": str(caller.attempt),
        "DRUMLINE_NODE": node,
        SENT_VARIABLES: " ".join(variables),
    }
    return dict(os.environ) | _REPEATABLE | variables | _PLAIN_OUTPUT | job
