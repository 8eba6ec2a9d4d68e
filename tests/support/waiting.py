import time

PATIENCE_S = 60
close_calls = []  # Of the current test.


def wait_for(condition, what="the condition", timeout=PATIENCE_S):
    """Return the first true value of `condition()`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {timeout} s in vain for {what}"
        time.sleep(0.05)
    note_wait(what, time.monotonic() - deadline + timeout, timeout)
    return value


def note_wait(what, waited_s, limit_s):
    if 0 < limit_s < 2 * waited_s:
        close_calls.append((waited_s / limit_s, f"{waited_s:.0f} of {limit_s:g} s for {what}"))
