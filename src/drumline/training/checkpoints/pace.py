"""How long to leave between snapshots. No I/O."""

from collections import deque

from drumline.training.checkpoints.assembler import StagedCheckpoint

DEFAULT_INTERVAL_S = 0.5
# Checkpoints may cost 1% of the time. Snapshots get this much, and the nodes' copying gets the rest.
SNAPSHOT_SHARE = 0.006
MAX_SAVING_SHARE = 0.25  # Leaves the holders' disks and links mostly to the rows.
# Storing a megabyte costs a gang that uses every core 1 to 2 ms, which the snapshot's own time leaves out.
STORED_BYTES_PER_S = 8e6
# The first snapshot also pays for cold pages and connections, and in a large gang for the others' start.
COLD_FACTOR, LONGEST_AFTER_FIRST_S = 3, 10.0


class CheckpointPace:
    """The time to leave between snapshots: as the user fixed it, or stretched by what they cost."""

    def __init__(self, fixed_s: float | None) -> None:
        self._fixed_s = fixed_s
        self._needed_s: deque[float] = deque(maxlen=3)
        self._last_digests: set[str] = set()
        self._new_bytes = 0
        self.last_s = 0.0  # To take and save the last checkpoint.

    def on_saved(self, staged: StagedCheckpoint, saving_s: float, volumes: int = 0) -> None:
        # Count only the shortest wait. The other ranks also waited for a slower rank, as in any step.
        cost_s = max(rank.cost_s for rank in staged.ranks) + min(rank.waited_s for rank in staged.ranks)
        self.last_s = cost_s + saving_s
        needed_s = max(cost_s / SNAPSHOT_SHARE, saving_s / MAX_SAVING_SHARE)
        self._needed_s.append(needed_s)
        sizes = {part.digest: part.size for rank in staged.ranks for part in (*rank.lasting, *rank.parts)}
        self._new_bytes = sum(size for digest, size in sizes.items() if digest not in self._last_digests)
        self._new_bytes //= max(volumes, 1)  # Each has its own holders.
        self._last_digests = set(sizes)

    @property
    def interval_s(self) -> float:
        if self._fixed_s is not None:
            return self._fixed_s
        if not self._needed_s:
            return DEFAULT_INTERVAL_S
        # Use the cheapest recent snapshot, so that one delayed rank does not stretch the interval.
        needed_s = min(self._needed_s)
        if len(self._needed_s) == 1:
            needed_s = min(needed_s / COLD_FACTOR, LONGEST_AFTER_FIRST_S)
        return max(DEFAULT_INTERVAL_S, needed_s, self._new_bytes / STORED_BYTES_PER_S)
