"""Which rank hands over each blob of a snapshot, and by which way. No I/O."""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from drumline.training.checkpoints.format import MAX_INLINE_BYTES

MOST_SHARES_INLINE = 16


class Upload(NamedTuple):
    digest: str
    ranks: int  # How many have this blob.

    def travels_inline(self, size: int, gang_size: int) -> bool:
        """Whether the blob goes to the driver inside a message, and not through the node's store.

        Each rank may send `MAX_INLINE_BYTES` that way. Ranks that have the same blob add up their limits,
        and a gang of under 16 ranks gets the limits of 16.
        """
        shares = self.ranks * max(MOST_SHARES_INLINE // gang_size, 1)
        return size <= MAX_INLINE_BYTES * min(shares, MOST_SHARES_INLINE)


def uploads_of(rank: int, digests_by_rank: Sequence[Sequence[str]]) -> list[Upload]:
    """Each blob falls to one of the ranks that have it, in turn, so that they share the copying."""
    having: dict[str, list[int]] = defaultdict(list)
    for each, digests in enumerate(digests_by_rank):
        for digest in digests:
            having[digest].append(each)
    return [
        Upload(digest, len(ranks))
        for turn, (digest, ranks) in enumerate(having.items())
        if ranks[turn % len(ranks)] == rank
    ]
