"""Plan nodes that compute columns from other rows. All but `Totals` keep their rows, in order."""

from collections.abc import Sequence
from datetime import timedelta
from typing import Any, Literal

import polars as pl

from drumline.data.logical.expressions import check_aggregates, check_row_wise, column_names, plan_errors
from drumline.data.logical.plan import Plan
from drumline.data.logical.trees import from_tree, to_tree
from drumline.data.logical.window_functions import Reach, reach_of
from drumline.errors import PlanError

AsofStrategy = Literal["backward", "forward", "nearest"]
Names = frozenset[str] | None

PLACE = "__drumline_place_in_input"


class AcrossRows(Plan):
    """A node that needs rows beyond one block, and tells the optimiser which columns it reads."""

    def narrowed(self, wanted: Names) -> tuple[dict[str, Any], list[Names]]:
        """The fields to change if only these columns are wanted, and what it then needs of each input."""
        raise NotImplementedError


class Totals(AcrossRows):
    """One row of aggregates of the whole input, even if that is empty."""

    expressions: tuple[pl.Expr, ...]

    operator = "select"

    def check(self, schema: pl.Schema | None) -> None:
        check_aggregates(self.operator, self.expressions, schema)

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        return frames[0].select(self.expressions)

    def narrowed(self, wanted: Names) -> tuple[dict[str, Any], list[Names]]:
        return {}, [column_names(self.expressions)]


class Window(AcrossRows):
    """Evaluates named expressions over the rows of each key, in a stable order, and adds the `outputs`."""

    keys: tuple[pl.Expr, ...]
    order_by: tuple[pl.Expr, ...]
    descending: tuple[bool, ...]
    nulls_last: tuple[bool, ...]
    expressions: tuple[pl.Expr, ...]
    outputs: tuple[str, ...]

    operator = "over"

    @property
    def named_keys(self) -> dict[str, pl.Expr]:
        return {f"__drumline_key_{at}": key for at, key in enumerate(self.keys)}

    @property
    def named_order(self) -> dict[str, pl.Expr]:
        return {f"__drumline_order_{at}": key for at, key in enumerate(self.order_by)}

    def check(self, schema: pl.Schema | None) -> None:
        check_row_wise(self.operator, [*self.keys, *self.order_by], schema)

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        rows = frames[0].with_row_index(PLACE).with_columns(**self.named_keys, **self.named_order)
        if self.order_by:
            rows = rows.sort(
                list(self.named_order),
                descending=self.descending,
                nulls_last=self.nulls_last,
                maintain_order=True,
            )
        for expression in self.expressions:
            rows = rows.with_columns(over(expression, list(self.named_keys)))
        unwanted = [name for name in map(name_of, self.expressions) if name not in self.outputs]
        rows = rows.sort(PLACE) if self.order_by else rows
        return rows.drop(PLACE, *self.named_keys, *self.named_order, *unwanted)

    def narrowed(self, wanted: Names) -> tuple[dict[str, Any], list[Names]]:
        if wanted is None:
            return {}, [None]
        kept: list[pl.Expr] = []
        needed = set(wanted)
        for expression in reversed(self.expressions):
            if name_of(expression) in needed:
                kept.insert(0, expression)
                needed.update(expression.meta.root_names())
        needed.update(name for key in (*self.keys, *self.order_by) for name in key.meta.root_names())
        outputs = tuple(name for name in self.outputs if name in wanted)
        return {"expressions": tuple(kept), "outputs": outputs}, [frozenset(needed)]


class GroupWindow(Window):
    """Each expression is an aggregate, which all rows of a key get."""

    def check(self, schema: pl.Schema | None) -> None:
        super().check(schema)
        check_aggregates(self.operator, self.expressions, schema)


class OrderedWindow(Window):
    """Each expression is one call that `reach_of` knows, on row-wise operands. It may read earlier ones."""

    def check(self, schema: pl.Schema | None) -> None:
        super().check(schema)
        for expression in self.expressions:
            check_row_wise(self.operator, call_of(expression)[1], schema)
            check_aggregates(self.operator, [expression], schema)
            if schema is not None:
                schema = pl.LazyFrame(schema=schema).with_columns(expression).collect_schema()


class JoinAsof(AcrossRows):
    """Polars' `join_asof` of the inputs after a stable sort of each. The rows keep the left input's order."""

    left_on: str
    right_on: str
    left_by: tuple[str, ...]
    right_by: tuple[str, ...]
    strategy: AsofStrategy
    tolerance: Any
    suffix: str
    coalesce: bool
    allow_exact_matches: bool

    operator = "join_asof"

    def output_schema(self, *schemas: pl.Schema) -> pl.Schema | None:
        left, right = schemas
        time = left.get(self.left_on)
        if isinstance(self.tolerance, str | timedelta) and time is not None and not time.is_temporal():
            raise PlanError(f"join_asof: {self.left_on!r} is {time}, so the tolerance must be a number.")
        with plan_errors(self.operator):  # Polars checks the keys' types only when it runs.
            self.apply(pl.LazyFrame(schema=left), pl.LazyFrame(schema=right)).collect(engine="in-memory")
        return super().output_schema(left, right)

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        left = frames[0].with_row_index(PLACE).sort(self.left_on, maintain_order=True)
        right = frames[1].drop_nulls(self.right_on).sort(self.right_on, maintain_order=True)
        return self.of_sorted(left, right).sort(PLACE).drop(PLACE)

    def of_sorted(self, left: pl.LazyFrame, right: pl.LazyFrame) -> pl.LazyFrame:
        return left.join_asof(
            right,
            left_on=self.left_on,
            right_on=self.right_on,
            by_left=self.left_by or None,
            by_right=self.right_by or None,
            strategy=self.strategy,
            tolerance=self.tolerance,
            suffix=self.suffix,
            coalesce=self.coalesce,
            allow_exact_matches=self.allow_exact_matches,
            check_sortedness=False,
        )

    def narrowed(self, wanted: Names) -> tuple[dict[str, Any], list[Names]]:
        if wanted is None:
            return {}, [None, None]
        # A column keeps its suffix only while both sides have its name.
        names = {name.removesuffix(self.suffix) for name in wanted}
        both = wanted.union(names, [self.left_on, self.right_on], self.left_by, self.right_by)
        return {}, [both, both]


def name_of(expression: pl.Expr) -> str:
    return expression.meta.output_name()


def over(expression: pl.Expr, keys: Sequence[str]) -> pl.Expr:
    return expression.over(keys) if keys else expression


def is_rolling(expression: pl.Expr) -> bool:
    """Whether a window's expression is an aggregate's `rolling()`."""
    return expression.meta.serialize(format="json").startswith('{"Alias":[{"Rolling":')


def call_of(expression: pl.Expr) -> tuple[Reach, list[pl.Expr]]:
    """What an expression of an `OrderedWindow` needs, and its operands."""
    found = reach_of(to_tree(expression)["Alias"][0])
    assert found is not None
    return found[0], list(map(from_tree, found[1]))
