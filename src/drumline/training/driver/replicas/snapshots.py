"""Which of a rank's snapshots goes into a checkpoint, and when. No I/O."""

from collections import defaultdict
from collections.abc import Sequence

from drumline.training.messages import SnapshotTaken


class RankSnapshots:
    """The leading replica's snapshot is used, once each that counts has been compared as far as that.

    A replica has been compared up to a snapshot if it has sent its own, which ends with a collective call.
    """

    def __init__(self) -> None:
        self.used = 0  # The newest serial that has been passed on.
        self._held: defaultdict[int, dict[int, SnapshotTaken]] = defaultdict(dict)  # By serial and replica.
        self._sent: defaultdict[int, int] = defaultdict(int)  # By replica, the newest serial.

    def add(self, replica: int, taken: SnapshotTaken) -> None:
        self._held[taken.serial][replica] = taken
        self._sent[replica] = taken.serial

    def take(
        self, leader: int, others: Sequence[tuple[int, int | None]]
    ) -> tuple[list[SnapshotTaken], list[SnapshotTaken]]:
        """Those to use, and those to delete. `others` count, each with the step at which its loop ended."""
        used, unused = [], []
        for serial in sorted(self._held):
            if serial > self.used:
                if not (taken := self._held[serial].get(leader)):
                    if self._sent[leader] < serial:
                        break
                    taken = next(iter(self._held[serial].values()))  # From before this leader's hand-over.
                end = taken.position.step if taken.state.value else -1
                if not all(self._sent[replica] >= serial or left_at == end for replica, left_at in others):
                    break
                self.used = serial
                used.append(taken)
            unused += [each for each in self._held.pop(serial).values() if not used or each is not used[-1]]
        return used, unused
