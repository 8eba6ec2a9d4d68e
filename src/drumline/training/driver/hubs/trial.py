"""Whether a gang should have spare hubs. No I/O."""

from drumline.training.collectives.relay.reports import LongSums
from drumline.training.driver.copies.choosing import FEWEST_CALLS, Backoff

WINDOW_S = 1.0  # Of waiting for long sums.
MOST_SLOWER_WINDOWS, FIRST_WAIT_S = 2, 20.0


class HubTrial:
    """They are wanted once long sums take time, and for as long as those are quicker than they were without.

    So a hub that is slow, far or busy with other work costs only a few seconds now and then.
    """

    def __init__(self) -> None:
        self.is_wanted = False
        self._window, self._had_hubs = LongSums(), False
        self._plain_s_per_byte, self._slower_windows = 0.0, 0
        self._backoff = Backoff(FIRST_WAIT_S)

    def add(self, now_s: float, sums: LongSums, has_hubs: bool) -> None:
        window = self._window
        if has_hubs != self._had_hubs:  # These sums are of both kinds.
            self._window, self._had_hubs, self._slower_windows = LongSums(), has_hubs, 0
            return
        window.count += sums.count
        window.bytes += sums.bytes
        window.waited_s += sums.waited_s
        if window.waited_s < WINDOW_S or window.count < FEWEST_CALLS:
            return
        self._window, s_per_byte = LongSums(), window.waited_s / window.bytes
        if not has_hubs:
            self._plain_s_per_byte, self.is_wanted = s_per_byte, now_s >= self._backoff.until_s
        elif s_per_byte <= self._plain_s_per_byte:
            self._slower_windows = 0
        else:
            self._slower_windows += 1
            if self._slower_windows == MOST_SLOWER_WINDOWS:
                self.is_wanted = False
                self._backoff.begin(now_s)
