import time

PATIENCE_S = 60


def wait_for(condition, what="the condition", timeout=PATIENCE_S):
    """Return the first true value of `condition()`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {timeout} s in vain for {what}"
        time.sleep(0.05)
    return value
