"""Agreeing on the rows of embedding tables that go into a sum. journal/pytorch.md has the measurements.

A row that is left out is one that no rank touched, so the choice never changes a bit.
"""

from collections.abc import Sequence
from itertools import accumulate, pairwise

import numpy as np

from drumline.training.checkpoints.format import Touched
from drumline.training.member.handle import Gang

# Finding the touched rows takes a round trip, which is worth about this many bytes between machines.
LEAST_SPARED_BYTES = 2**20


def worth_narrowing(rows: Sequence[int], row_bytes: Sequence[int], last: Touched | None) -> list[int]:
    """The tables, by index, of which it pays to send only the touched rows."""
    touched = last.rows if last else [0] * len(rows)
    spared = {
        index: (count - used) * size
        for index, (count, used, size) in enumerate(zip(rows, touched, row_bytes, strict=True))
        if 2 * used < count
    }
    return list(spared) if sum(spared.values()) >= LEAST_SPARED_BYTES else []


def distinct(ids: np.ndarray) -> np.ndarray:
    """In order. `np.unique` hashes them first, which takes longer."""
    ids = np.sort(ids)
    return ids[np.diff(ids, prepend=-1) > 0]


def unite(
    gang: Gang, own: Sequence[np.ndarray], rows: Sequence[int], room: int
) -> tuple[list[np.ndarray], int]:
    """Return each table's rows that any rank has, in order, and the most that one rank has of all tables.

    It takes one exchange if no rank has more than `room`, and otherwise may take two.
    """
    starts = list(accumulate(rows, initial=0))
    ids = np.concatenate([each + start for each, start in zip(own, starts, strict=False)])
    # Ranks list their rows, or add to a counter for each row, whichever is shorter.
    bits = gang.size.bit_length()
    in_word = 63 // bits
    counter_words = -(-starts[-1] // in_word)
    while True:
        is_listed = gang.size * room < counter_words
        words = np.zeros(gang.size + min(gang.size * room, counter_words), np.int64)
        lengths, body = words[: gang.size], words[gang.size :]
        lengths[gang.rank] = len(ids)
        if not is_listed:
            np.add.at(body, ids // in_word, 1 << ids % in_word * bits)
        elif len(ids) <= room:
            body[gang.rank * room :][: len(ids)] = ids
        gang.adapter.add_words(words)
        most = int(lengths.max())
        if not is_listed:
            used = np.flatnonzero(body)
            word, counter = np.nonzero(body[used, None] & ((1 << bits) - 1 << np.arange(in_word) * bits))
            union = used[word] * in_word + counter
            break
        if most <= room:
            union = distinct(body.reshape(gang.size, room)[np.arange(room) < lengths[:, None]])
            break
        room = most
    cuts = pairwise(union.searchsorted(starts))
    return [union[first:end] - start for (first, end), start in zip(cuts, starts, strict=False)], most
