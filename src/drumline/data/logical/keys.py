"""Turns keys that are expressions into columns, so that the plan's nodes deal in names alone."""

import json
import re
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import polars as pl

from drumline.data.logical.determinism import check_rewritable
from drumline.data.logical.expressions import check_row_wise, parse_expressions, plan_errors, refusals
from drumline.data.logical.plan import Plan, Reshape, WithColumns
from drumline.data.logical.trees import Tree, from_tree, rewrite
from drumline.errors import PlanError

_FROM_THE_END = re.compile(r'"indices":\[[\d,]*-')


@dataclass(frozen=True)
class Keys:
    plan: Plan  # The input, with a column for each computed key.
    columns: tuple[str, ...]
    computed: dict[str, str]  # The added columns, and the name that Polars gives each one's expression.


def resolve_keys(operator: str, plan: Plan, *keys: Any, prefix: str = "__key") -> Keys:
    expressions = [
        single for key in parse_expressions(*keys) for single in _expand(operator, key, plan.schema)
    ]
    if not expressions:
        raise PlanError(f"{operator}: needs at least one key.")
    check_row_wise(operator, expressions, plan.schema)
    while any(
        name.startswith(f"{prefix}_") and name[len(prefix) + 1 :].isdigit() for name in plan.schema or ()
    ):
        prefix += "_"  # The user has a column of that name.
    columns, computed, additions = [], {}, []
    for position, expression in enumerate(expressions):
        with plan_errors(operator):
            name = expression.meta.output_name()
        if expression.meta.is_column():
            columns.append(name)
        else:
            columns.append(f"{prefix}_{position}")
            computed[columns[-1]] = name
            additions.append(expression.alias(columns[-1]))
    return Keys(WithColumns((plan,), tuple(additions)) if additions else plan, tuple(columns), computed)


def asof_keys(on: str | pl.Expr | None, by: str | Sequence[str] | None) -> tuple[str, ...]:
    """One side's `by` columns, and then its `on` column."""
    keys = parse_expressions(*parse_expressions([] if by is None else by), on)
    if not all(key.meta.is_column() for key in keys):
        raise PlanError("join_asof: `on` and `by` must name columns. Compute them with with_columns first.")
    names = tuple(key.meta.output_name() for key in keys)
    if len(set(names)) < len(names):
        raise PlanError(f"join_asof: a column is named twice among `by` and `on`: {', '.join(names)}.")
    return names


def without_computed(plan: Plan, *keys: Keys) -> Plan:
    added = tuple(column for key in keys for column in key.computed)
    return Reshape((plan,), "drop", added, {}) if added else plan


def without_added_places(aggregate: pl.Expr, added: int) -> pl.Expr:
    """Has `pl.nth(-1)` and its like count from the input's last column, and not from the added keys."""

    def shifted(node: Tree) -> Tree:
        match node:
            case {"ByIndex": {"indices": places} as selector}:
                return {"ByIndex": selector | {"indices": [at - added * (at < 0) for at in places]}}
        return node

    if not added or not _FROM_THE_END.search(text := aggregate.meta.serialize(format="json")):
        return aggregate
    with refusals("group_by", aggregate):
        check_rewritable(text)
        return from_tree(rewrite(json.loads(text), shifted))


def without_shadowed(keys: Keys, aggregates: Sequence[pl.Expr]) -> Plan:
    """The input of an aggregate. Polars leaves a column out of `pl.all()` if a key has its name."""
    schema = keys.plan.schema
    shadowed = tuple(name for name in keys.computed.values() if schema is None or name in schema)
    text = " ".join(aggregate.meta.serialize(format="json") for aggregate in aggregates) if shadowed else ""
    if '{"Selector":' not in text:
        return keys.plan
    for name in shadowed:
        if json.dumps(name, ensure_ascii=False) in text or '"ByIndex"' in text:
            raise PlanError(f"group_by: {name!r} is both a column and a computed key. Give the key an alias.")
    return Reshape((keys.plan,), "drop", shadowed, {"strict": False})


def _expand(operator: str, key: pl.Expr, schema: pl.Schema | None) -> list[pl.Expr]:
    if not key.meta.has_multiple_outputs():
        return [key]
    if schema is None:
        raise PlanError(
            f"{operator}: the columns that {key} stands for are not known before map_batches has run. "
            "Name each one, or pass schema= to map_batches."
        )
    with plan_errors(operator):
        names = pl.LazyFrame(schema=schema).select(key).collect_schema().names()
    if key.meta.is_column_selection():
        return [pl.col(name) for name in names]
    if len(names) == 1:
        return [key.alias(names[0])]
    return [pl.struct(key).struct.field(name).alias(name) for name in names]
