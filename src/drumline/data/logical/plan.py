"""The logical plan: what a dataset is, with nothing about how it runs.

Nodes are immutable and compared by identity, so a subplan that is used twice is one object.
`apply` states each node's meaning as a Polars query on its whole inputs. Keys are always column
names, and every expression outside `Aggregate.aggregates` is row-wise and keeps the row count.
"""

import copy
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from operator import is_not
from typing import Any, Literal, Self, SupportsIndex, dataclass_transform
from weakref import WeakKeyDictionary

import polars as pl

from drumline.data.logical.expressions import (
    check_aggregates,
    check_row_wise,
    depends_on_types,
    has_function,
    plan_errors,
    spelled_out,
)
from drumline.data.logical.struct_types import with_true_types
from drumline.data.sources.source import Source
from drumline.errors import PlanError

JoinKind = Literal["inner", "left", "right", "full", "semi", "anti"]
Keep = Literal["first", "last", "any", "none"]
_STRETCH = 48
_depths: "WeakKeyDictionary[Plan, int]" = WeakKeyDictionary()


@dataclass_transform(eq_default=False, frozen_default=True, field_specifiers=(field,))
class _Node:
    """Makes each subclass a frozen dataclass that compares by identity."""

    def __init_subclass__(cls) -> None:
        dataclass(frozen=True, eq=False, repr=False)(cls)


class Plan(_Node):
    """A node, and through `inputs` the plan beneath it. Building one checks it, as far as types are known."""

    inputs: tuple["Plan", ...]
    # None from a `MapBatches` onward, unless it declared one: see `output_schema`.
    schema: pl.Schema | None = field(init=False)
    # In an optimised plan: the position, in the user's plan, of the node that this one came from.
    position: int | None = field(default=None, kw_only=True)

    def __post_init__(self) -> None:
        known = [node.schema for node in self.inputs if node.schema is not None]
        if len(known) == len(self.inputs):
            object.__setattr__(self, "schema", self.output_schema(*known))
        else:
            self.check(None)
            object.__setattr__(self, "schema", self.declared_schema())

    @property
    def operator(self) -> str:
        """The name that the user knows this node by."""
        return type(self).__name__.lower()

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        """This node's rows from its inputs' rows. The default suits nodes that only move or drop rows."""
        return frames[0]

    def check(self, schema: pl.Schema | None) -> None:
        """Refuses what Polars would take, but blocks cannot compute. `schema` is the first input's."""

    def declared_schema(self) -> pl.Schema | None:
        return None

    def output_schema(self, *schemas: pl.Schema) -> pl.Schema | None:
        """Checks this node against its inputs' schemas, raising `PlanError`, and gives its own.

        Building a node does this if it can. Otherwise the engine does, once the schemas are known.
        """
        with plan_errors(self.operator):
            output = self.apply(*map(without_rows, schemas)).collect_schema()
            self.check(schemas[0])
        if not output:
            raise PlanError(f"{self.operator}: no column would be left.")
        return output

    def with_inputs(self, *inputs: "Plan") -> Self:
        """The same operation on other inputs. It is checked again, unless they have the very same schemas."""
        pairs = zip(inputs, self.inputs, strict=True)
        if any(new.schema is None or new.schema is not old.schema for new, old in pairs):
            return replace(self, inputs=inputs)
        object.__setattr__(node := copy.copy(self), "inputs", inputs)
        return node

    def __reduce_ex__(self, protocol: SupportsIndex) -> Any:
        """Pickle recurses, so a long plan goes in stretches. It then knows each one's inputs already."""
        if not _begins_stretch(self):
            return super().__reduce_ex__(protocol)
        earlier = [node for node in walk(self) if node is not self and _begins_stretch(node)]
        return _blank, (type(self), earlier), vars(self)


def _blank(kind: type[Plan], _: list[Plan]) -> Plan:
    return object.__new__(kind)


def _begins_stretch(plan: Plan) -> bool:
    pending = [plan]
    while pending:
        if unknown := [each for each in pending[-1].inputs if each not in _depths]:
            pending += unknown
        else:
            node = pending.pop()
            _depths[node] = 1 + max((_depths[each] for each in node.inputs), default=0)
    return any(_depths[each] // _STRETCH < _depths[plan] // _STRETCH for each in plan.inputs)


class Scan(Plan):
    source: Source

    def output_schema(self, *schemas: pl.Schema) -> pl.Schema:
        return self.source.schema


class ByRow(Plan):
    """A node whose `apply`, block by block, gives the whole-dataset answer."""


class Computation(ByRow):
    """Evaluates expressions. What only types can show is checked when the rows come, if it was not before."""

    _awaits_types = _has_function = False
    _checked = pl.Schema()

    @property
    def computed(self) -> Sequence[pl.Expr]:
        raise NotImplementedError

    def check(self, schema: pl.Schema | None) -> None:
        varying = check_row_wise(self.operator, self.computed, schema)
        if any(map(has_function, varying)):
            object.__setattr__(self, "_has_function", True)
        if schema is None:
            object.__setattr__(self, "_awaits_types", any(map(depends_on_types, self.computed)))
        if isinstance(self, Select) and not _reads_columns(varying, schema):
            raise PlanError(
                "select: no expression reads a column, so each block would give one row. For a "
                "constant in every row, use with_columns(name=...).select('name')."
            )

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        rows = spelled_out(frames[0]) if self._has_function else frames[0]
        result: pl.LazyFrame = getattr(rows, self.operator)(*self.computed)
        if self._awaits_types and (schema := frames[0].collect_schema()) != self._checked:
            result.collect_schema()
            self.check(schema)
            object.__setattr__(self, "_checked", schema)
        return result


def without_rows(schema: pl.Schema) -> pl.LazyFrame:
    """For working out schemas only. `pl.LazyFrame(schema=)` builds each column, which is ten times slower."""
    return pl.defer(pl.DataFrame, schema=schema)


def _reads_columns(varying: list[pl.Expr], schema: pl.Schema | None) -> bool:
    return bool(varying if schema is None else without_rows(schema).select(varying).collect_schema())


class Filter(Computation):
    predicate: pl.Expr

    @property
    def computed(self) -> Sequence[pl.Expr]:
        return [self.predicate]


class ComputedColumns(Computation):
    expressions: tuple[pl.Expr, ...]

    @property
    def computed(self) -> Sequence[pl.Expr]:
        return self.expressions

    def output_schema(self, *schemas: pl.Schema) -> pl.Schema | None:
        output = super().output_schema(*schemas)
        exact = [with_true_types(each, schemas[0]) for each in self.expressions]
        if any(map(is_not, exact, self.expressions)):
            output = getattr(without_rows(schemas[0]), self.operator)(exact).collect_schema()
        return output


class Select(ComputedColumns):
    # It was written for the schema that a function's first frames showed, so the others must have that too.
    trusts_first_frames: bool = False

    operator = "select"


class WithColumns(ComputedColumns):
    operator = "with_columns"


class Reshape(ByRow):
    """The `LazyFrame` method of that name: drop, rename, drop_nulls, explode, unnest or cast."""

    method: str
    arguments: tuple[Any, ...]
    options: Mapping[str, Any]

    @property
    def operator(self) -> str:
        return self.method

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        result: pl.LazyFrame = getattr(frames[0], self.method)(*self.arguments, **self.options)
        return result


class WithRowIndex(Plan):
    name: str
    offset: int

    operator = "with_row_index"

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        return frames[0].with_row_index(self.name, self.offset)


class MapBatches(Plan):
    """`fn` takes a frame, and returns one or yields several. A class is built once for each executor."""

    fn: Callable[..., Any]
    declared: pl.Schema | None = None  # If given, every frame that `fn` makes must have it.
    # The `partitions` and `by` of a repartition that the optimiser puts before it. They follow from the plan.
    regroups: tuple[int | None, tuple[str, ...]] | None = None
    memory: int = 0  # In bytes, for each executor. It changes no row.
    follows_sort: bool = False  # It needs whole keys, and regrouping would undo the sort.

    operator = "map_batches"

    def declared_schema(self) -> pl.Schema | None:
        return self.declared

    def output_schema(self, *schemas: pl.Schema) -> pl.Schema | None:
        return self.declared


class Repartition(Plan):
    """With `by`, the next `MapBatches` sees all rows of a key in one frame."""

    partitions: int | None
    by: tuple[str, ...]
    is_repeat: bool = False  # Of an earlier one, for the function that follows. The user did not write it.

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        frames[0].select(self.by).collect_schema()
        return frames[0]


class Aggregate(Plan):
    """`group_by(keys).agg(aggregates)`, with at least one key and any aggregates that Polars takes."""

    keys: tuple[str, ...]
    aggregates: tuple[pl.Expr, ...]

    operator = "group_by"

    def check(self, schema: pl.Schema | None) -> None:
        check_aggregates(self.operator, self.aggregates, schema)

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        return frames[0].group_by(self.keys, maintain_order=True).agg(self.aggregates)


class Join(Plan):
    left_on: tuple[str, ...]
    right_on: tuple[str, ...]
    how: JoinKind
    suffix: str = "_right"
    nulls_equal: bool = False
    coalesce: bool | None = None

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        return frames[0].join(
            frames[1],
            left_on=self.left_on,
            right_on=self.right_on,
            how=self.how,
            suffix=self.suffix,
            nulls_equal=self.nulls_equal,
            coalesce=self.coalesce,
            maintain_order="right_left" if self.how == "right" else "left_right",
        )

    def output_name(self, side: int, name: str, left: pl.Schema | None) -> str | None:
        """Where a column of the left (0) or right input ends up. None if nowhere, or if `left` must say."""
        if self.how in ("semi", "anti"):
            return None if side else name
        merges = self.how != "full" if self.coalesce is None else self.coalesce
        keys, merged = (self.left_on, self.right_on), int(self.how != "right")  # The side whose keys go.
        if merges and side == merged and name in keys[side]:
            return self.output_name(1 - side, keys[1 - side][keys[side].index(name)], left)
        if not side or (merges and not merged and name in self.left_on):
            return name
        return None if left is None else name + self.suffix * (name in left)


class Unique(Plan):
    """Which row is first or last goes by the input's row order."""

    subset: tuple[str, ...] | None
    keep: Keep

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        keep: Keep = "first" if self.keep == "any" else self.keep
        return frames[0].unique(self.subset, keep=keep, maintain_order=True)


class Sort(Plan):
    """Stable: equal keys keep the input's order."""

    by: tuple[str, ...]
    descending: tuple[bool, ...]
    nulls_last: tuple[bool, ...]

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        return frames[0].sort(
            self.by, descending=self.descending, nulls_last=self.nulls_last, maintain_order=True
        )


class Concat(Plan):
    """The inputs' rows, one input after the other. They have equal schemas."""

    def output_schema(self, *schemas: pl.Schema) -> pl.Schema:
        for position, schema in enumerate(schemas):
            if list(schema.items()) != list(schemas[0].items()):
                raise PlanError(
                    f"concat: dataset {position} has the columns {dict(schema)}, and dataset 0 has "
                    f"{dict(schemas[0])}. Select and cast them alike, or pass how='vertical_relaxed' "
                    "or how='diagonal_relaxed'."
                )
        return schemas[0]

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        return pl.concat(frames)


def walk(plan: Plan) -> Iterator[Plan]:
    """Each node once, inputs before the nodes that use them."""
    seen = {plan}
    stack = [(plan, iter(plan.inputs))]
    while stack:
        node, inputs = stack[-1]
        if (child := next((child for child in inputs if child not in seen), None)) is None:
            stack.pop()
            yield node
        else:
            seen.add(child)
            stack.append((child, iter(child.inputs)))


def sources_of(plan: Plan) -> list[Source]:
    return list(dict.fromkeys(node.source for node in walk(plan) if isinstance(node, Scan)))


def consumers(plan: Plan) -> Counter[Plan]:
    return Counter(child for node in walk(plan) for child in node.inputs)
