"""The versions of a run's record. A resumed run makes its blocks as the version that it began with did.

Old versions have their own fingerprints, stage keys and joins, all in `old/records.py`.
Elsewhere, a planner or operator asks its query's `Version`, and skips the newer ways that would alter blocks.
"""

from enum import IntEnum


class Version(IntEnum):
    """A release that plans, cuts, orders or encodes blocks differently adds a member. Values are stored."""

    V0_1 = 1
    V0_2 = 2
    V0_3 = 3
    V0_4 = 4
    V0_5 = 5
    V0_6 = 6
    V0_7 = 7

    @property
    def is_old(self) -> bool:
        """Whether the record lacks a physical plan, so that its release's choices must be made again."""
        return self < Version.V0_3

    @property
    def cuts_large_frames(self) -> bool:
        """Whether expansions and sort ranges are cut, and a hot key's `top_k` is found frame by frame."""
        return self >= Version.V0_2

    @property
    def checks_overflow(self) -> bool:
        """Whether counts and integer sums are computed wide. Earlier, they wrapped round as in Polars."""
        return self >= Version.V0_4

    @property
    def spares_lone_keys(self) -> bool:
        """Whether rows that all go to one bucket are left unstacked, and those of one key are not split."""
        return self >= Version.V0_4

    @property
    def nests_splits(self) -> bool:
        """Whether a split or sample of a side gets draws of its own."""
        return self >= Version.V0_4

    @property
    def hashes_wide_keys(self) -> bool:
        """Whether all bits of a 128-bit integer count in its hash. Earlier, only the low 64 did."""
        return self >= Version.V0_4

    @property
    def has_one_value(self) -> bool:
        """Whether a node's rows are the same whatever else the query uses: see `logical/fences.py`."""
        return self >= Version.V0_5

    @property
    def feeds_functions_whole(self) -> bool:
        """Whether a function gets whole blocks of any size, and whole keys also past a `materialize`."""
        return self >= Version.V0_5

    @property
    def learns_schemas(self) -> bool:
        """Whether the frames of a function without a schema are given one set of types before later steps."""
        return self >= Version.V0_5

    @property
    def splits_by_place(self) -> bool:
        """Whether `random_split` may run where its sides depend on the release, as they do without keys."""
        return self < Version.V0_6

    @property
    def calls_functions_once(self) -> bool:
        """Whether a query has one copy of each function, so that all its uses take the same rows."""
        return self >= Version.V0_6

    @property
    def has_long_splits(self) -> bool:
        """Whether a partition of terabytes of text is as large as a task."""
        return self >= Version.V0_6

    @property
    def weighs_repeated_texts(self) -> bool:
        """Whether one long text that a step repeats counts for each row. Earlier, it counted once."""
        return self >= Version.V0_6

    @property
    def reads_by_task(self) -> bool:
        """Whether a partition of large stored rows is all that one task made. Earlier, it was a block."""
        return self >= Version.V0_6

    @property
    def draws_by_values(self) -> bool:
        """Whether a split after a function with no fixed order goes by the rows' values in each frame."""
        return self >= Version.V0_5

    @property
    def draws_equal_keys_alike(self) -> bool:
        """Whether a new query's splits ignore a time's unit, and the type of a whole number."""
        return self >= Version.V0_5

    @property
    def checks_arithmetic(self) -> bool:
        """Whether integer arithmetic, products and rolling sums fail rather than wrap round."""
        return self >= Version.V0_5

    @property
    def checks_all_arithmetic(self) -> bool:
        """Whether arithmetic that cannot be checked is refused. Version 5 left some unchecked."""
        return self >= Version.V0_6

    @property
    def sums_in_row_order(self) -> bool:
        """Whether Polars adds up few groups as it does many. Earlier, a random hash could alter the bits."""
        return self >= Version.V0_6

    @property
    def parses_plain_lines(self) -> bool:
        """Whether plain CSV is parsed without Polars, whose frames have other sizes."""
        return self >= Version.V0_6

    @property
    def types_null_lists(self) -> bool:
        """Whether a gang's block names the type of a column's lists even if they are all null."""
        return self >= Version.V0_6

    @property
    def splits_lazily(self) -> bool:
        """Whether a shuffle by key plans its reducers from the first pass alone."""
        return self >= Version.V0_6

    @property
    def keeps_sorts_for_functions(self) -> bool:
        """Whether sorted rows reach a function in order, though an earlier repartition wants keys whole."""
        return self >= Version.V0_7

    @property
    def checks_unwidened_functions(self) -> bool:
        """Whether sums and differences of times and 128-bit integers are checked in functions too."""
        return self >= Version.V0_7

    @property
    def doubts_rounding_noise(self) -> bool:
        """Whether `Scaler.fit` refuses a column that may be zero but for rounding."""
        return self >= Version.V0_7

    @property
    def doubts_json_nans(self) -> bool:
        """Whether a bare NaN among floats needs `nan_as_null`. Earlier, it was a null."""
        return self >= Version.V0_7

    @property
    def reads_empty_keys(self) -> bool:
        """Whether the folder `key=` has an empty text, if the key is a text. Earlier, it had a null."""
        return self >= Version.V0_7

    @property
    def copies_functions_frames(self) -> bool:
        """Whether a function's frames are copied. A copy may have another size, and so end another block."""
        return self >= Version.V0_7

    @property
    def filters_float_keys_late(self) -> bool:
        """Whether a filter on float keys stays after the step that makes one key of 0.0 and -0.0."""
        return self >= Version.V0_7

    @property
    def fills_as_polars(self) -> bool:
        """Whether a new query's `fill_null` leaves Float16 and UInt128 columns."""
        return self >= Version.V0_7


CURRENT = max(Version)
