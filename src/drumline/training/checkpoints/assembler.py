"""Joining the ranks' snapshots into one checkpoint. No I/O."""

from dataclasses import dataclass

from drumline.errors import GangFailedError
from drumline.protocol.node_messages import ArtifactPart
from drumline.protocol.types import Artifact
from drumline.storage.artifact_client import digest_of
from drumline.training.checkpoints.format import (
    MAX_INLINE_BYTES,
    VERSION,
    Manifest,
    Position,
    encode_manifest,
)
from drumline.training.checkpoints.offer import Records
from drumline.training.messages import SnapshotTaken

# A checkpoint with tables is spread over pairs of nodes. Each is one more pair whose loss could lose it.
VOLUME_BYTES, MOST_VOLUMES = 32 * 2**20, 16


@dataclass(frozen=True)
class StagedCheckpoint:
    """Every rank's snapshot of one step, still in the members' stores."""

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
    def obstacle(self) -> str | None:
        """Why some rank could not go on from here."""
        carried = (rank.state.carried for rank in self.ranks)
        return next((each.obstacle for each in carried if each and each.obstacle), None)

    @property
    def resumable(self) -> bool:
        """A final snapshot counts despite an obstacle, which matters only if a resume has epochs to run."""
        has_state = any(rank.state.tracked or rank.state.carried or rank.state.tables for rank in self.ranks)
        return has_state and (self.final or not self.obstacle)

    @property
    def is_whole(self) -> bool:
        """A rank may leave a blob to another. Once ranks have changed hands, that is checked."""
        if not any(rank.sender.replica for rank in self.ranks):
            return True
        sent = {part.digest for rank in self.ranks for part in (*rank.lasting, *rank.parts)}
        return all(sent.issuperset(rank.state.digests()) for rank in self.ranks)

    def to_artifact(self, records: Records, nodes: int = 0) -> tuple[Artifact, list[ArtifactPart]]:
        """Return the artifact and its parts. Equal blobs appear once. A record's have no source."""
        inline: dict[str, bytes] = {}
        parts: dict[str, ArtifactPart] = {}
        for part in (part for rank in self.ranks for part in (*rank.lasting, *rank.parts)):
            if part.inline is not None:
                inline[part.digest] = part.inline
            else:
                parts[part.digest] = part
        record_digests = {name: [digest for digest, _ in blobs] for name, blobs in records.items()}
        for digest, blob in (each for blobs in records.values() for each in blobs):
            if len(blob) <= MAX_INLINE_BYTES:
                inline[digest] = blob
            else:
                parts[digest] = ArtifactPart(digest, len(blob))
        states = [rank.state for rank in self.ranks]
        manifest = Manifest(
            VERSION, self.position, self.resumable, states, record_digests, inline, list(parts)
        )
        root = encode_manifest(manifest)
        sender = self.ranks[0].sender
        size = sum(part.size for part in parts.values()) if states[0].tables else 0
        volumes = min(size // VOLUME_BYTES, nodes // 2, MOST_VOLUMES)
        place = sender.run, sender.generation, self.position.step, self.final
        artifact = Artifact(*place, digest_of(root), volumes if volumes > 1 else 0)
        return artifact, [ArtifactPart(artifact.root, len(root), inline=root), *parts.values()]


class CheckpointAssembler:
    """Serves one generation, so the snapshots of two attempts never mix."""

    def __init__(self, size: int) -> None:
        self._size = size
        self._partial: dict[int, dict[int, SnapshotTaken]] = {}

    def add(self, taken: SnapshotTaken) -> StagedCheckpoint | None:
        """Return the checkpoint that this completes, if any."""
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
        return StagedCheckpoint([ranks[rank] for rank in range(self._size)])


def _where(taken: SnapshotTaken) -> str:
    position, doing = taken.position, "is" if taken.state.value is None else "returned"
    return f"rank {taken.sender.rank} {doing} at step {position.step} with batch size {position.batch_size}"
