"""Plan nodes that only the engine makes."""

import copy
from dataclasses import field
from typing import Any, TypeVar

import polars as pl

from drumline.data.logical.plan import Aggregate, ByRow, MapBatches, Plan
from drumline.data.logical.recode import Recode
from drumline.data.operators.steps import Constructor, Operation
from drumline.data.sources.source import Source

Node = TypeVar("Node", bound=Plan)


class Read(Plan):
    """A scan, with the filter and the choice of columns that were pushed into it."""

    source: Source
    columns: tuple[str, ...] | None = None
    predicate: pl.Expr | None = None

    @property
    def operator(self) -> str:
        return self.source.label

    def output_schema(self, *schemas: pl.Schema) -> pl.Schema:
        whole = self.source.schema
        return whole if self.columns is None else pl.Schema({name: whole[name] for name in self.columns})


class Project(ByRow):
    """Those of the names that exist, in this order. If none does, one column stays to hold the rows."""

    names: tuple[str, ...]

    def apply(self, *frames: pl.LazyFrame) -> pl.LazyFrame:
        present = frames[0].collect_schema().names()
        positions = {name: at for at, name in enumerate(present)}
        return frames[0].select(pl.nth([positions[name] for name in self.names if name in positions] or 0))


class Fence(Plan):
    """Its input's rows. No filter, choice of columns or other use changes how that input is planned."""

    def output_schema(self, *schemas: pl.Schema) -> pl.Schema:
        return schemas[0]


class CheckedAggregate(Aggregate):
    """A window's, whose arithmetic has its checks already. Checking those again would multiply them."""


class Materialized(Plan):
    """Rows that are already in the cluster. Their lineage stays as long as `result` does."""

    columns: pl.Schema
    version: str
    result: Any = field(compare=False)
    # Each keeps a result's rows stored: this one's, and those that it was made from. Lineage has none.
    holds: tuple[object, ...] = field(default=(), compare=False)

    def output_schema(self, *schemas: pl.Schema) -> pl.Schema:
        return self.columns


def cut_loose(node: Node) -> Node:
    """A copy without the plan beneath it, so that it pickles small."""
    alone = copy.copy(node)
    object.__setattr__(alone, "inputs", ())
    object.__setattr__(alone, "schema", None)
    return alone


def operation(node: Plan) -> Operation:
    """The node's meaning, for executors."""
    return Operation(node.operator, node.for_executors if isinstance(node, Recode) else cut_loose(node).apply)


def function_label(node: MapBatches) -> str:
    fn = node.fn.func if isinstance(node.fn, Constructor) else node.fn
    return f"map_batches({getattr(fn, '__name__', type(fn).__name__)})"
