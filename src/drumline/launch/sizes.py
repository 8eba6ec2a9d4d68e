"""How large a cluster on this host is, unless the user says."""

from drumline.launch.failures import LaunchError
from drumline.protocol.needs import bytes_in
from drumline.system.cgroups import usable_cores, usable_memory_bytes

MIN_STORE_BYTES = 16 * 2**20
MAX_DEFAULT_STORE_BYTES = 32 * 2**30
STORES_SHARE_OF_MEMORY = 0.3
LEAST_BESIDE_STORE_BYTES = 400 * 2**20


def parse_memory(memory: str | int) -> int:
    """Return the bytes of a store size such as "256MB". Units are powers of 1,024."""
    try:
        size = bytes_in(memory)
    except ValueError as error:
        raise LaunchError(str(error)) from None
    if size < MIN_STORE_BYTES:
        raise LaunchError(f"a store of {size:,} bytes is too small: give each node at least 16MB")
    return size


def default_nodes() -> int:
    """At least two, since a checkpoint is saved on two. More let a run go on after losing one."""
    return min(4, max(2, usable_cores() // 2))


def default_slots(nodes: int) -> int:
    return max(2 if nodes <= 2 else 1, usable_cores() // nodes)


def default_memory(nodes: int, limit_bytes: int | None = None) -> int:
    usable = min(filter(None, (usable_memory_bytes(), limit_bytes)))
    share = int(usable * STORES_SHARE_OF_MEMORY / nodes) // 2**20 * 2**20
    return max(MIN_STORE_BYTES, min(share, MAX_DEFAULT_STORE_BYTES))
