"""When a gang waits for a copy that lags, in the simulator's model, with copies that lack rows."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from drumline.training.driver.replicas import messages as m
from tests.simulation.copies import WORK_S, Copies

ROWS_S, HOP_S = 0.07, 0.015


class Gang(Copies):
    """A new copy waits for rows in each step that begins within `lacking_s`."""

    def __init__(self, has_replicas, lacking_s, trouble="none", epochs_left=5):
        super().__init__(0)
        self.has_replicas, self.trouble, self.state = has_replicas, trouble, "plain"
        self.fault, self.diverges, self.victim = None, False, 1
        self.machine._keeps_replicas = has_replicas
        self.lacking_s, self.epochs_left = lacking_s, epochs_left

    def check_progress(self):
        """The tests do, since the model expects no want of rows."""

    def work_s(self, crew):
        work_s = super().work_s(crew)
        if work_s > 2 * WORK_S:
            work_s = 2 * WORK_S
        rows_s = ROWS_S * (crew.is_new and self.lacking_s[0] < self.world.now < self.lacking_s[1])
        crew.tell(m.Stepped(crew.id, 1, work_s, rows_s))
        return work_s + rows_s

    def hop_s(self, crew):
        return HOP_S * (crew.call >= len(self.results))  # One that lags has its sums already.

    def deliver(self, event):
        super().deliver(
            replace(event, epochs_left=self.epochs_left) if isinstance(event, m.Ticked) else event
        )

    @property
    def longest_step_s(self):
        return max(later - earlier for earlier, later in pairwise(self.answered_at))


@pytest.mark.parametrize("lacking_s", [(0, 14), (10, 18)], ids=["from the start", "later"])
def test_a_replica_that_lacks_rows_is_neither_waited_for_nor_made_again(lacking_s):
    (gang := Gang(True, lacking_s)).run()
    assert gang.longest_step_s < 0.1 and not gang.dropped
    assert all(peer.standing != "follows" for peer in gang.layout.relays.values())


def test_a_replacement_that_lacks_rows_follows_until_it_has_them():
    (gang := Gang(False, (0, 20), "slow")).run()
    assert gang.attempts == 1 and gang.left_at > 20


def test_it_gives_up_if_no_later_epoch_would_read_those_rows():
    (gang := Gang(False, (0, 14), "slow", epochs_left=0)).run()
    assert gang.attempts > 1
