"""Which rank hands over each piece of a snapshot, and by which way. No I/O."""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from drumline.training.checkpoints.format import MAX_INLINE_BYTES

MOST_SHARES_INLINE = 16


class Upload(NamedTuple):
    digest: str
    ranks: int  # How many have this piece.

    def travels_inline(self, size: int, gang_size: int) -> bool:
        """The driver gets no more than if each rank of a gang of 16 or more sent a small piece.

        Ranks pool their allowances, and a smaller gang divides those of 16 ranks.
        """
        shares = self.ranks * max(MOST_SHARES_INLINE // gang_size, 1)
        return size <= MAX_INLINE_BYTES * min(shares, MOST_SHARES_INLINE)


def uploads_of(rank: int, digests_by_rank: Sequence[Sequence[str]]) -> list[Upload]:
    """Each piece falls to one of the ranks that have it, in turn, so that they share the copying."""
    having: dict[str, list[int]] = defaultdict(list)
    for each, digests in enumerate(digests_by_rank):
        for digest in digests:
            having[digest].append(each)
    return [
        Upload(digest, len(ranks))
        for turn, (digest, ranks) in enumerate(having.items())
        if ranks[turn % len(ranks)] == rank
    ]
