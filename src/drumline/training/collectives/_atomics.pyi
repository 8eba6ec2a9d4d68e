"""Each takes writable memory, and the offset in bytes of an aligned int64. Each is a full memory barrier."""

from typing import Any

def add(memory: Any, offset: int, amount: int, /) -> int:
    """Returns the new value. Adding 0 reads it."""

def raise_to(memory: Any, offset: int, value: int, /) -> bool:
    """Store the value if it is greater, and say whether it was."""

def store(memory: Any, offset: int, value: int, wakes: bool = False, /) -> None:
    """With `wakes`, those that sleep in `wait_until` look again."""

def wait_until(memory: Any, offset: int, least: int, spin_s: float, /) -> None:
    """Return once the value is at least this. It polls for `spin_s` and then sleeps, without the GIL."""
