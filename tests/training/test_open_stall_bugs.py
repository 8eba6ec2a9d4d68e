"""An open bug: a gang waits for a hung task for ever."""

from tests.training.test_open_bugs import known
from tests.training.test_stalls import stepping


@known("the time of such a wait is not counted")
def test_step_timeout_ends_a_wait_for_a_hung_task():
    detector, stalls = stepping(1, timeout_s=20), []
    for _ in range(3600):
        for rank in range(3):
            detector.on_heartbeat(rank, "peers" if rank else "step", "fit.py:9", False, awaits_call=not rank)
        stalls.append(detector.tick())
    assert any(stall and stall.is_overdue for stall in stalls)
