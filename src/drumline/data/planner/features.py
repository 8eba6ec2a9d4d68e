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
    # The parts of a filter go into scans one by one, and each use of a columnar source has its own scan.
    EARLY_FILTERS = "early filters"
    # Every join's held side is indexed, and rows come in the order of the other side.
    INDEXED_JOINS = "indexed joins"
    # Samples decide which side of a join is held, and the smaller side's keys may filter the larger.
    SAMPLED_JOINS = "sampled joins"
    # Means of times and decimals are begun before the shuffle, and so is all else beside a quantile.
    MORE_PARTIAL_AGGREGATES = "more partial aggregates"
    # A plan of built-in operators alone has fewer, larger partitions.
    COARSE_PARTITIONS = "coarse partitions"
    # Parquet scans test the keys of the join that follows, and decode more at once where they filter.
    FILTERED_SCANS = "filtered scans"
    # A semi or anti join on a dense integer key broadcasts its right side as a bitmap.
    KEY_SETS = "key sets"
    # Stored frames are merged only up to a block.
    SMALL_BLOCKS = "small blocks"
    # A Parquet scan's size is estimated from a footer.
    DECODED_SIZES = "decoded sizes"
    # A CSV scan does not parse the lines that its filter rejects, which changes the sizes of its frames.
    SKIPPED_LINES = "skipped lines"
    # The partitions of a large stage share tasks, and partial aggregates are combined across them.
    RECOMBINED = "recombined"
    # Rows that cannot change a join's result are dropped before its shuffle: null keys, and repeated ones.
    PRUNED_JOIN_SIDES = "pruned join sides"
    # A stage ends before its broadcast sides outgrow an executor, and any widening expression is cut.
    BOUNDED_STAGES = "bounded stages"
    # A hot key's nested aggregates, moments and correlations are computed in passes, and round differently.
    NESTED_AGGREGATES = "nested aggregates"


Features = frozenset[Feature]
ALL_FEATURES = frozenset(Feature)
