"""Random choices of rows that depend only on a seed, and on each row's number or key."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import polars as pl

from drumline.data.operators.context import Context, Frames
from drumline.data.operators.keys import Hashes, hash_column, scramble

ROUNDS = 4
LEAST_BITS = 10  # A narrower word mixes poorly.
CHUNK_ROWS = 2**15  # The rounds then work within the processor's cache.
_NEVER = 1e-18


def draws_by_key(keys: pl.DataFrame, seed: int) -> pl.Series:
    """A number in [0, 1) for each row. It is scrambled twice, so that it says nothing of a key's bucket."""
    hashes = np.zeros(keys.height, np.uint64)
    for key in keys:
        hashes = scramble(hashes + hash_column(key))
    hashes = scramble(scramble(hashes, seed))
    return pl.Series((hashes >> np.uint64(11)) * 2.0**-53)


def are_from_one_side(draws: pl.Series) -> bool:
    """Whether the distinct draws lie closer together than chance would have them once in 10**18 times."""
    values = draws.to_numpy()[:CHUNK_ROWS]
    if not len(values) or (span := float(np.ptp(values))) ** len(values) > _NEVER:
        return False
    count = len(np.unique(values))
    return bool(count * span ** (count - 1) < _NEVER)


def permuted(numbers: Hashes, total: int, seed: int) -> Hashes:
    """Each number's place in a random order of `range(total)`, without making that order.

    Each round maps the words of enough bits one to one. A word that comes out too large goes through again.
    """
    bits = max((total - 1).bit_length(), LEAST_BITS)
    mask, half = np.uint64(2**bits - 1), np.uint64(bits // 2)
    constants = scramble(
        scramble(np.full(2 * ROUNDS, seed % 2**64, np.uint64)) + np.arange(2 * ROUNDS, dtype="u8")
    )

    def mixed(words: Hashes) -> Hashes:
        for factor, term in constants.reshape(ROUNDS, 2):
            words = words * (factor | np.uint64(1))
            words += term
            words &= mask
            words ^= words >> half
        return words

    places = mixed(numbers)
    outside = np.flatnonzero(places >= total)
    while len(outside):
        places[outside] = again = mixed(places[outside])
        outside = outside[again >= total]
    return places


@dataclass(frozen=True)
class TakeSample:
    """Keeps the rows that come among the first `rows` in a random order of the whole dataset."""

    rows: int
    offsets: Sequence[int]  # By partition, and then the total.
    seed: int
    rank: str | None  # A column for each row's place in that order.

    def __call__(self, context: Context, frames: Frames) -> Frames:
        start = self.offsets[context.position]
        for frame in frames:
            places = np.arange(start, start := start + frame.height, dtype=np.uint64)
            for at in range(0, len(places), CHUNK_ROWS):
                chunk = places[at : at + CHUNK_ROWS]
                chunk[:] = permuted(chunk, self.offsets[-1], self.seed)
            ranked = frame.hstack([pl.Series(self.rank, places)]) if self.rank else frame
            yield ranked.filter(pl.Series(places < self.rows))
