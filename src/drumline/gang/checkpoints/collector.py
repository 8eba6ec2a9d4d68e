"""Joining the ranks' snapshots into one checkpoint, and pacing the next. No I/O."""

from collections import deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from drumline.errors import GangFailedError
from drumline.gang.checkpoints.format import MAX_INLINE_BYTES, VERSION, Manifest, Position, encode_manifest
from drumline.gang.messages import SnapshotTaken
from drumline.node.bundle_client import digest_of
from drumline.wire.node_messages import Part
from drumline.wire.nouns import Bundle

DEFAULT_INTERVAL_S = 0.5
# Of 1% in all. The rest is for the nodes' copying, which competes with the members for cores.
SNAPSHOT_SHARE = 0.006
MAX_SAVING_SHARE = 0.25  # Leaves the holders' disks and links mostly to the rows.
# Storing a megabyte holds up a gang that has every core for 1 to 2 ms, and its own clock does not show that.
STORED_BYTES_PER_S = 8e6
COLD_FACTOR = 3  # The first snapshot also pays for cold pages and connections.


@dataclass(frozen=True)
class Snapshot:
    """Every rank's state at one step boundary."""

    ranks: list[SnapshotTaken]

    @property
    def serial(self) -> int:
        return self.ranks[0].serial

    @property
    def position(self) -> Position:
        return self.ranks[0].position

    @property
    def final(self) -> bool:
        return self.ranks[0].state.value is not None

    @property
    def rebound_names(self) -> list[str]:
        return list(dict.fromkeys(name for rank in self.ranks for name in rank.rebound))

    @property
    def resumable(self) -> bool:
        """False if the model must be somewhere other than in the tracked objects."""
        return any(rank.changed for rank in self.ranks) and not self.rebound_names

    @property
    def tracked_names(self) -> list[str]:
        return list(dict.fromkeys(name for rank in self.ranks for name in rank.state.tracked))

    def to_bundle(self, records: Mapping[str, Sequence[bytes]]) -> tuple[Bundle, list[Part]]:
        """Return the bundle and its parts, in which equal pieces appear once."""
        inline: dict[str, bytes] = {}
        parts: dict[str, Part] = {}
        for part in (part for rank in self.ranks for part in rank.parts):
            if part.inline is not None:
                inline[part.digest] = part.inline
            else:
                parts[part.digest] = part
        record_digests = {name: [digest_of(piece) for piece in pieces] for name, pieces in records.items()}
        for name, pieces in records.items():
            for digest, piece in zip(record_digests[name], pieces, strict=True):
                if len(piece) <= MAX_INLINE_BYTES:
                    inline[digest] = piece
                else:
                    parts[digest] = Part(digest, len(piece), inline=piece)
        states = [rank.state for rank in self.ranks]
        manifest = Manifest(
            VERSION, self.position, self.resumable, states, record_digests, inline, list(parts)
        )
        root = encode_manifest(manifest)
        sender = self.ranks[0].sender
        bundle = Bundle(sender.run, sender.generation, self.position.step, self.final, digest_of(root))
        return bundle, [Part(bundle.root, len(root), inline=root), *parts.values()]


class Collector:
    """Serves one generation, so the snapshots of two attempts never mix."""

    def __init__(self, size: int) -> None:
        self._size = size
        self._partial: dict[int, dict[int, SnapshotTaken]] = {}

    def add(self, taken: SnapshotTaken) -> Snapshot | None:
        """Return the snapshot that this completes, if any."""
        ranks = self._partial.setdefault(taken.serial, {})
        other = next(iter(ranks.values()), taken)
        if (other.position, other.state.value is None) != (taken.position, taken.state.value is None):
            raise GangFailedError(
                f"the ranks are out of step: {_where(other)}, but {_where(taken)}. "
                "Every rank must use the same batch size and leave its loops at the same point"
            )
        ranks[taken.sender.rank] = taken
        if len(ranks) < self._size:
            return None
        del self._partial[taken.serial]
        return Snapshot([ranks[rank] for rank in range(self._size)])


def _where(taken: SnapshotTaken) -> str:
    position, doing = taken.position, "is" if taken.state.value is None else "returned"
    return f"rank {taken.sender.rank} {doing} at step {position.step} with batch size {position.batch_size}"


class Pace:
    """The time to leave between snapshots: as the user fixed it, or stretched by what they cost."""

    def __init__(self, fixed_s: float | None) -> None:
        self._fixed_s = fixed_s
        self._needed_s: deque[float] = deque(maxlen=3)
        self._last_digests: set[str] = set()
        self._new_bytes = 0

    def on_saved(self, snapshot: Snapshot, saving_s: float) -> None:
        slowest_s = max(rank.cost_s for rank in snapshot.ranks)
        needed_s = max(slowest_s / SNAPSHOT_SHARE, saving_s / MAX_SAVING_SHARE)
        self._needed_s.append(needed_s if self._needed_s else needed_s / COLD_FACTOR)
        sizes = {part.digest: part.size for rank in snapshot.ranks for part in rank.parts}
        self._new_bytes = sum(size for digest, size in sizes.items() if digest not in self._last_digests)
        self._last_digests = set(sizes)

    @property
    def interval_s(self) -> float:
        if self._fixed_s is not None:
            return self._fixed_s
        if not self._needed_s:
            return DEFAULT_INTERVAL_S
        # The least, because one rank that was once descheduled says nothing of the next snapshot.
        return max(DEFAULT_INTERVAL_S, min(self._needed_s), self._new_bytes / STORED_BYTES_PER_S)
