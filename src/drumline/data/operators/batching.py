"""Regroups a stream of frames by size."""

from collections.abc import Iterator

import polars as pl

from drumline.data.operators import codec
from drumline.data.operators.context import Frames


def batched(frames: Frames, limit_bytes: int) -> Iterator[list[pl.DataFrame]]:
    """Neighbouring frames of one schema that fit in the limit together."""
    held: list[pl.DataFrame] = []
    total = 0
    for frame in frames:
        size = codec.size_of(frame)
        if held and (total + size > limit_bytes or codec.codec_for(frame) is not codec.codec_for(held[0])):
            yield held
            held, total = [], 0
        held.append(frame)
        total += size
    if held:
        yield held


def rebatched(frames: Frames, limit_bytes: int) -> Frames:
    """The same rows, with large frames cut and small ones merged."""
    cut = (piece for frame in frames for piece in codec.slices(frame, limit_bytes))
    return map(codec.merge, batched(cut, limit_bytes))
