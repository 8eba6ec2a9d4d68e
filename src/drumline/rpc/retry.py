"""Loops that repeat an attempt until a deadline. Leave the loop on success, and raise after it."""

import time
from collections.abc import Iterator


def attempts(timeout_s: float, pause_s: float) -> Iterator[None]:
    """Yield at once, and again after each pause until an attempt has ended past the timeout."""
    deadline = time.monotonic() + timeout_s
    yield
    while time.monotonic() <= deadline:
        time.sleep(pause_s)
        yield
