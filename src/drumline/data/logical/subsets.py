"""Plan nodes that pass on some of their input's rows unchanged, or check them on the way."""

from typing import Any, Literal

import polars as pl

from drumline.data.logical import plan as nodes
from drumline.data.logical.plan import ByRow, Plan
from drumline.data.logical.properties import order_depends_on_sizes
from drumline.data.logical.window_nodes import AcrossRows, Names
from drumline.data.operators import key_draws
from drumline.data.operators.sampling import are_from_one_side, draws_by_key
from drumline.errors import PlanError

Validation = Literal["m:m", "m:1", "1:m", "1:1"]

_REPEATS = "__drumline_repeats"


class ByPlace(AcrossRows):
    """Chooses rows by their numbers, and chooses the same ones whatever is done with them afterwards."""

    def narrowed(self, wanted: Names) -> tuple[dict[str, Any], list[Names]]:
        return {}, [None if order_depends_on_sizes(self) else wanted]


class Limit(ByPlace):
    rows: int

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        return frames[0].head(self.rows)


class Sample(ByPlace):
    """Exactly this many `rows`, or this `fraction` of them. `rank` names a column for a random order."""

    rows: int | None
    fraction: float | None
    seed: int
    rank: str | None

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        return frames[0].with_columns(pl.lit(0, pl.UInt64).alias(self.rank)) if self.rank else frames[0]


class Split(ByRow):
    """One part of a `split`: the rows whose key's draw in [0, 1) is at least `low` and below `high`."""

    by: tuple[str, ...]
    low: float
    high: float
    name: str
    stated_keys: tuple[str, ...]  # As the program wrote them, since a computed key's name says nothing.

    def check(self, schema: pl.Schema | None) -> None:
        if schema is not None:
            for name in self.by:
                key_draws.check_key_type(schema[name])

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        keys = pl.struct(pl.selectors.by_name(self.by))
        return frames[0].filter(keys.map_batches(self._is_inside, pl.Boolean, is_elementwise=True))

    def _is_inside(self, keys: pl.Series) -> pl.Series:
        draws = key_draws.draws(keys.struct.unnest().select(pl.selectors.by_name(self.by)), self.name)
        return pl.Series((self.low <= draws) & (draws < self.high))

    def refuse_if_repeated(self) -> None:
        """The same name is the same split, so all keys of one of its parts would stay together."""
        node = self.inputs[0]
        while len(node.inputs) == 1:
            if isinstance(node, Split) and (node.name, node.stated_keys) == (self.name, self.stated_keys):
                raise PlanError(
                    f"split: these rows are one part of the split {self.name!r} already. To split them "
                    "again, pass another name."
                )
            node = node.inputs[0]


class KeySplit(ByRow):
    """One side of a `random_split` by keys: the rows whose key's draw is from `low` to below `high`."""

    by: tuple[str, ...]
    low: float
    high: float
    seed: int

    operator = "random_split"

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        keys = pl.struct(pl.selectors.by_name(self.by))
        draws = keys.map_batches(self._draws, pl.Float64, is_elementwise=True)
        return frames[0].filter(draws.is_between(self.low, self.high, "left"))

    def _draws(self, keys: pl.Series) -> pl.Series:
        return draws_by_key(keys.struct.unnest().select(pl.selectors.by_name(self.by)), self.seed)


class CheckedKeySplit(KeySplit):
    """Refuses keys that an earlier split with its seed must have chosen, though the plan shows none."""

    def _draws(self, keys: pl.Series) -> pl.Series:
        if are_from_one_side(draws := super()._draws(keys)):
            raise PlanError(
                "random_split: these keys are one side of an earlier split with the same seed, so the parts "
                "would not have the fractions that were asked for. Pass another seed=."
            )
        return draws


class Validated(AcrossRows):
    """The first input, a side of a join. The second has its repeated keys, and must be empty."""

    side: str
    validate: Validation

    operator = "validate"

    def narrowed(self, wanted: Names) -> tuple[dict[str, Any], list[Names]]:
        return {}, [wanted, None]


def validated(
    plan: Plan, keys: tuple[str, ...], side: Literal["left", "right"], validate: Validation, nulls_equal: bool
) -> Plan:
    """A join's side, with a check of its keys if `validate` says that they are unique."""
    if validate[0 if side == "left" else -1] == "m":
        return plan
    keys = tuple(dict.fromkeys(keys))
    counts = nodes.Aggregate((plan,), keys, (pl.len().alias(_REPEATS),))
    present = [] if nulls_equal else [pl.col(key).is_not_null() for key in keys]
    repeated = nodes.Filter((counts,), pl.all_horizontal(pl.col(_REPEATS) > 1, *present))
    return Validated((plan, repeated), side, validate)
