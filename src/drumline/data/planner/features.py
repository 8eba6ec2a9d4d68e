"""The changes to the engine that alter blocks. A run's record lists those that the run began with."""

from enum import StrEnum


class Feature(StrEnum):
    """Add a member for a change of plan, format, cuts or order, and keep the old way for queries without it.

    New queries have them all. The values are stored, so they never change.
    """

    # Large expansions and sort ranges are cut, and a hot key's `top_k` is found frame by frame.
    BOUNDED_FRAMES = "bounded frames"
    # A shuffle of many maps and buckets takes two passes, and buckets that turn out large are split.
    TWO_PASS_SHUFFLE = "two-pass shuffle"
    # The pieces of a wide shuffle stack their columns by type.
    STACKED_COLUMNS = "stacked columns"


Features = frozenset[Feature]
ALL_FEATURES = frozenset(Feature)
