"""Broadcasts a join side's keys where its rows would be too many.

A Bloom filter thins the other side before a shuffle. For a semi or anti join on a dense integer key, an exact
bitmap does the whole join. That is a frame of its words that are not zero, so a stray key costs one row.
"""

from dataclasses import dataclass

import numpy as np
import polars as pl

from drumline.data.operators.batching import batched
from drumline.data.operators.blocks import Broadcast
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.keys import key_codes
from drumline.data.operators.lookup import KeyFilter, KeyIndex, as_mask
from drumline.data.operators.steps import collect
from drumline.data.planner import sizes

KEY_TYPES = {pl.Int8(), pl.Int16(), pl.Int32(), pl.Int64(), pl.UInt8(), pl.UInt16(), pl.UInt32()}
WORD_BITS, _SHIFT = 64, 6
ROW_BYTES = 16  # A word and its place.
_FLAGS_PER_KEY = 32  # A frame with a wider range than this for each key is not packed.


def make_key_filter(keys: tuple[str, ...], rows: int, context: Context, frames: Frames) -> Frames:
    """One frame, with the words of a filter that these keys pass."""
    made = KeyFilter.for_keys(rows)
    for frame in frames:
        made.add(key_codes([frame[name] for name in keys]))
    yield pl.DataFrame({"words": made.bitmap})


@dataclass(frozen=True)
class ApplyKeyFilter:
    """Drops most rows that can have no partner, so that they are never stored or shuffled."""

    keys: tuple[str, ...]
    words: Broadcast

    def key_tests(self, context: Context, schema: pl.Schema) -> tuple[None, pl.Expr]:
        return None, self._filter(context).as_test(self.keys)

    def _filter(self, context: Context) -> KeyFilter:
        return KeyFilter(self.words.frame(context)["words"].to_numpy())

    def __call__(self, context: Context, frames: Frames) -> Frames:
        others = self._filter(context)
        for frame in frames:
            rows = others.passing(key_codes([frame[name] for name in self.keys]))
            yield frame if len(rows) == frame.height else frame.filter(as_mask(frame.height, rows))


def note_range(key: str, context: Context, frames: Frames) -> None:
    """A sink that stores nothing. Its part's layout has each frame's least and greatest key."""
    rows, ends = 0, list[object]()
    for keys in (frame[key] for frame in frames):
        rows, ends = rows + len(keys), [*ends, keys.min(), keys.max()]
    layout = " ".join(str(end) for end in ends if end is not None)
    context.note(rows, layout.encode())


def to_words(key: str, context: Context, frames: Frames) -> Frames:
    for batch in batched(frames, sizes.FRAME_BYTES):  # The more keys at once, the more share a word.
        keys = pl.concat(frame[key] for frame in batch).drop_nulls().cast(pl.Int64).to_numpy()
        first, last = (int(keys.min()) >> _SHIFT, int(keys.max()) >> _SHIFT) if len(keys) else (0, -1)
        if (count := (last - first + 1) * WORD_BITS) > _FLAGS_PER_KEY * len(keys):
            places, words = keys >> _SHIFT, np.uint64(1) << (keys % WORD_BITS).view(np.uint64)
        else:
            flags = np.zeros(count, np.bool_)
            flags[keys - (first << _SHIFT)] = True
            words = np.packbits(flags, bitorder="little").view("<u8")
            places, words = (used := np.flatnonzero(words)) + first, words.take(used)
        yield pl.DataFrame({"place": places, "word": words})


def merge_words(context: Context, frames: Frames) -> Frames:
    merged = pl.DataFrame(schema={"place": pl.Int64, "word": pl.UInt64})
    for frame in frames:
        by_place = pl.concat([merged, frame]).lazy().group_by("place", maintain_order=True)
        merged = collect(by_place.agg(pl.col("word").bitwise_or()))
    yield merged


@dataclass(frozen=True)
class KeySetJoin:
    key: str
    is_semi: bool
    words: Broadcast

    def __call__(self, context: Context, frames: Frames) -> Frames:
        bitmap = self.words.frame(context)
        if (name := f"join {id(self)}") not in context.cache:
            context.cache[name] = KeyIndex([bitmap["place"]], nulls_equal=False)
        index, words = context.cache[name], bitmap["word"].to_numpy()
        for frame in frames:
            column = frame[self.key]
            keys = column.fill_null(0).cast(pl.Int64).to_numpy()
            rows, at = index.find([pl.Series(keys >> _SHIFT)])
            bits = words.take(at) >> (keys.take(rows) & (WORD_BITS - 1)).view(np.uint64)
            matched = (
                as_mask(frame.height, rows, (bits & np.uint64(1)).astype(np.bool_)) & column.is_not_null()
            )
            yield frame.filter(matched if self.is_semi else ~matched)
