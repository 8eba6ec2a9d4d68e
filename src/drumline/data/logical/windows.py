"""Takes windows and aggregates out of the expressions of `select`, `with_columns` and `filter`.

Each becomes a column that an earlier node adds. What is left must pass the row-wise check like any other
expression, so whatever this module does not recognise is refused there.
"""

import json
import re
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import cycle

import polars as pl

from drumline.data.logical import plan as nodes
from drumline.data.logical.determinism import RefusedError, check_rewritable, made_deterministic
from drumline.data.logical.expressions import (
    check_row_wise,
    check_row_wise_tree,
    is_constant,
    plan_errors,
    refusals,
    with_operands,
)
from drumline.data.logical.plan import Plan
from drumline.data.logical.selectors import by_output, has_several, with_inputs
from drumline.data.logical.trees import (
    Tree,
    deep_recursion,
    finite_tree,
    from_deep_tree,
    function_name,
    is_deep,
    tagged,
    to_tree,
)
from drumline.data.logical.weights import with_true_type
from drumline.data.logical.window_functions import Decay, Span, reach_of
from drumline.data.logical.window_nodes import GroupWindow, OrderedWindow, Totals, Window
from drumline.errors import PlanError

_MAY_LOOK_ACROSS = re.compile(
    r'"(?:Over|Agg|Len|Shift|ShiftAndFill|PctChange|Diff|Rolling\w*|EwmMean\w*|FillNullWithStrategy|Cum\w+|'
    r"Rank|InterpolateBy|Quantile|NullCount|Any|All|Correlation|Skew|Kurtosis|Product|M(?:in|ax)By|ArgM(?:in|ax))\""
)
_SQL_LEN = pl.len().cast(pl.Int64, strict=False)
_IN_ANY_ORDER = {"Sum", "Min", "Max", "Mean", "Median", "Std", "Var", "NUnique", "Count", "Len", "Quantile"}
_IN_ANY_ORDER |= {"NullCount", "Boolean.Any", "Boolean.All", "Correlation", "Skew", "Kurtosis"}
_AGGREGATE_FUNCTIONS = _IN_ANY_ORDER | {"Product", "MinBy", "MaxBy", "ArgMin", "ArgMax"}


def select(plan: Plan, expressions: Sequence[pl.Expr]) -> Plan:
    lifter = _Lifter("select", plan)
    expressions = lifter.lift_all(expressions, may_be_one_row=True)
    return nodes.Select((lifter.input(),), tuple(expressions))


def with_columns(plan: Plan, expressions: Sequence[pl.Expr]) -> Plan:
    lifter = _Lifter("with_columns", plan)
    expressions = lifter.lift_all(expressions)
    return lifter.without_added(nodes.WithColumns((lifter.input(),), tuple(expressions)))


def filter(plan: Plan, predicate: pl.Expr) -> Plan:
    lifter = _Lifter("filter", plan)
    parts = lifter.lift_all([predicate])
    if len(parts) != 1:
        raise PlanError(f"filter: {predicate} stands for {len(parts)} columns. Use pl.all_horizontal(...).")
    return lifter.without_added(nodes.Filter((lifter.input(),), parts[0]))


@dataclass(frozen=True)
class _Over:
    """The keys and order that apply at a place in an expression. With neither, all rows in their order."""

    keys: tuple[Tree, ...] = ()
    order: tuple[tuple[Tree, bool, bool], ...] = ()  # Each with `descending` and `nulls_last`.
    is_explicit: bool = field(default=False, compare=False)


@dataclass
class _Layer:
    """The calls that will share one plan node."""

    kind: type[Window] | type[Totals] | type[nodes.WithColumns]
    over: _Over
    calls: dict[str, Tree] = field(default_factory=dict)  # By the name of the column that each adds.

    def on(self, plan: Plan) -> Plan:
        def expression(tree: Tree) -> pl.Expr:
            return made_deterministic(from_deep_tree(tree))

        calls = tuple(expression(call).alias(name) for name, call in self.calls.items())
        if issubclass(self.kind, Totals | nodes.WithColumns):
            return self.kind((plan,), calls)
        order, descending, nulls_last = zip(*self.over.order, strict=True) if self.over.order else [()] * 3
        keys, order = (tuple(map(expression, trees)) for trees in (self.over.keys, order))
        return self.kind((plan,), keys, order, descending, nulls_last, calls, tuple(self.calls))


class _Lifter:
    """Rewrites the expressions of one call, and gathers the nodes that must come before it.

    Calls with the same keys and order share a node, and so a shuffle, and a repeated call is computed once.
    """

    def __init__(self, operator: str, plan: Plan) -> None:
        self._operator, self._plan = operator, plan
        self._layers: list[_Layer] = []
        self._totals = _Layer(Totals, _Over())
        self._is_deep = False  # Of the expression that is being lifted.

    def lift_all(self, expressions: Sequence[pl.Expr], may_be_one_row: bool = False) -> Sequence[pl.Expr]:
        is_across = [self._looks_across(each) for each in expressions]
        expressions = [with_true_type(self._operator, each, self._plan.schema) for each in expressions]
        if not any(is_across):
            return expressions
        lifted = []
        with plan_errors(self._operator), deep_recursion():
            if self._plan.schema is not None:  # So that Polars' own complaints name no added column.
                nodes.without_rows(self._plan.schema).select(expressions).collect_schema()
            trees = (finite_tree(each.meta.serialize(format="json")) for each in expressions)
            is_one_row = may_be_one_row and all(map(_is_scalar, trees))
        for expression, has_windows in zip(expressions, is_across, strict=True):
            with refusals(self._operator, expression):
                if has_windows or '{"Selector":' in expression.meta.serialize(format="json"):
                    check_rewritable(expression.meta.serialize(format="json"))
                    outputs = by_output(expression, self._plan.schema)
                    self._is_deep = any(map(is_deep, outputs))
                    lifted += [
                        from_deep_tree(self._lift_whole(tree, _Over(), is_one_row)) for tree in outputs
                    ]
                else:
                    lifted.append(expression)
        return lifted

    def input(self) -> Plan:
        plan = self._plan
        for layer in [*self._layers, self._totals]:
            plan = layer.on(plan) if layer.calls else plan
        return plan

    def without_added(self, plan: Plan) -> Plan:
        added = tuple(name for layer in self._layers for name in layer.calls)
        return nodes.Reshape((plan,), "drop", added, {}) if added else plan

    def _looks_across(self, expression: pl.Expr) -> bool:
        with plan_errors(self._operator):
            text = expression.meta.serialize(format="json")
        return bool(_MAY_LOOK_ACROSS.search(text)) and not _is_row_wise(expression)

    def _lift(self, node: Tree, over: _Over, is_one_row: bool = False) -> Tree:
        """The node as a row-wise expression, as far as it is recognised."""
        kind, body = tagged(node)
        if not _MAY_LOOK_ACROSS.search(json.dumps(node)) or is_constant(node):
            return node
        if kind == "Over":
            lifted = node if is_constant(body["function"]) else self._lift_over(body, over)
        elif _aggregate_name(node):
            lifted = self._lift_aggregate(node, over, is_one_row)
        elif (in_order := self._lift_in_order(node, over)) is not None:
            lifted = in_order
        else:
            return with_operands(node, partial(self._lift, over=over, is_one_row=is_one_row))
        return {"Alias": [lifted, from_deep_tree(node).meta.output_name()]}

    def _lift_whole(self, node: Tree, over: _Over, is_one_row: bool = False) -> Tree:
        """Raises `RefusedError` if any part is not recognised."""
        check_row_wise_tree(lifted := self._lift(node, over, is_one_row))
        return lifted

    def _operand(self, node: Tree, over: _Over) -> Tree:
        """The planner takes windows apart as JSON, so a long operand becomes a column first."""
        lifted = self._lift_whole(node, over)
        is_long = self._is_deep and tagged(lifted)[0] != "Column" and not is_constant(lifted)
        return self._add(nodes.WithColumns, _Over(), lifted) if is_long else lifted

    def _lift_over(self, body: Tree, outer: _Over) -> Tree:
        if outer.is_explicit:
            raise RefusedError("one over() is inside another. Compute the inner one in a with_columns first.")
        if body["mapping"] != "GroupsToRows":
            raise RefusedError("only the default mapping_strategy works. Use group_by(keys).agg(...).")
        order = []
        match body["order_by"]:
            case [{"Function": {"input": by, "function": {"RowEncode": {"variant": {"Ordered": ways}}}}}, _]:
                # `over` gives one direction for all columns, and SQL gives one for each.
                order = list(zip(by, cycle(ways["descending"]), cycle(ways["nulls_last"])))
            case [by, ways]:
                order = [(by, ways["descending"], ways["nulls_last"])]
        over = _Over(
            tuple(each for key in body["partition_by"] for each in self._key(key)),
            tuple((each, *ways) for key, *ways in order for each in self._key(key)),
            is_explicit=True,
        )
        return self._lift(body["function"], over)

    def _key(self, key: Tree) -> list[Tree]:
        return [] if _is_scalar(key) else [self._operand(key, _Over())]

    def _lift_aggregate(self, node: Tree, over: _Over, is_one_row: bool) -> Tree:
        is_plain = True

        def operand(values: Tree) -> Tree:
            """Windows in it are computed first where they can be, so that a large key need not be held."""
            nonlocal is_plain
            if tagged(values)[0] == "Filter":
                return with_inputs(values, operand)
            if not _is_scalar(values):
                before = [replace(layer, calls=dict(layer.calls)) for layer in self._layers]
                try:
                    return self._operand(values, over)
                except RefusedError:  # `group_by` takes it as it is.
                    self._layers = before
            is_plain &= is_constant(values)
            return values

        call = with_inputs(node, operand)
        if is_one_row:
            self._totals.calls[name := f"__drumline_total_{len(self._totals.calls)}"] = call
            return {"Column": name}
        is_unordered = is_plain and _aggregate_name(node) in _IN_ANY_ORDER
        return self._add(GroupWindow, replace(over, order=()) if is_unordered else over, call)

    def _lift_in_order(self, node: Tree, over: _Over) -> Tree | None:
        if (rewritten := self._in_other_terms(node, over)) is not None:
            return rewritten
        if (found := reach_of(node)) is None or any(map(_is_scalar, found[1])):
            return None
        reach, operands = found[0], [self._operand(each, over) for each in found[1]]
        if "Rolling" in node or reach == Decay(has_time=True):  # The order of ties may show in these.
            over = replace(over, order=((operands[-1], False, False), *over.order))
        elif isinstance(reach, Span):
            over = replace(over, order=((operands[-1], False, False),))
        if window := node.get("Rolling"):  # Its function sees one window's rows, as an aggregate does.
            call = {"Rolling": window | {"index_column": operands[0]}}
            return None if has_several(call) else self._add(OrderedWindow, over, call)
        call = node["Function"]
        inputs = [*operands, *call["input"][len(operands) :]]
        return self._add(OrderedWindow, over, {"Function": call | {"input": inputs}})

    def _in_other_terms(self, node: Tree, over: _Over) -> Tree | None:
        """Lifts the functions that can be written with others."""
        match node:
            case {"Function": {"function": {"Range": {"IntRange": {"step": 1}}}}}:
                return self._lift_row_numbers(node, over)
            case {"Gather": {"expr": values, "idx": {"Function": {"input": [{"Ternary": test}]}} as places}}:
                # SQL gives rows that tie the running result of their last.
                ends, rows = from_deep_tree(test["predicate"]), pl.int_range(0, _SQL_LEN)
                if places != to_tree(pl.when(ends).then(rows).otherwise(_SQL_LEN - 1).cum_min(reverse=True)):
                    return None
                kept = pl.when(ends | (rows == _SQL_LEN - 1)).then(pl.struct(value=from_deep_tree(values)))
                return self._lift(to_tree(kept.backward_fill().struct.field("value")), over)
            case {"Function": {"input": inputs, "function": "InterpolateBy"}} if not any(
                map(_is_scalar, inputs)
            ):
                known, time = (self._operand(each, over) for each in inputs)
                over = replace(over, order=((time, False, False), *over.order))
                return self._lift(to_tree(_interpolated(*map(from_deep_tree, (known, time)))), over)
            case {"Function": {"input": [operand], "function": function}}:
                if _is_scalar(operand):
                    return None
            case _:
                return None
        values = from_deep_tree(operand)
        match function:
            case {"CumCount": {"reverse": reverse}}:
                same = values.is_not_null().cast(pl.get_index_type()).cum_sum(reverse=reverse)
            case {"FillNullWithStrategy": "Min" | "Max" | "Mean" as strategy}:
                values = from_deep_tree(self._operand(operand, over))
                same = values.fill_null(getattr(values, strategy.lower())().cast(pl.dtype_of(values)))
            case {"Rank": {"options": {"method": method, "descending": descending}}} if method != "Random":
                operand = self._operand(operand, over)
                ties = over.order if method == "Ordinal" else ()
                over = replace(over, order=((operand, descending, True), *ties))
                same = _rank_of_sorted(from_deep_tree(operand), method)
            case _:
                return None
        return self._lift(to_tree(same), over)

    def _lift_row_numbers(self, node: Tree, over: _Over) -> Tree | None:
        """`int_range(len())` or `int_range(1, len() + 1)` within `over`."""
        bounds = node["Function"]["input"]
        ends = (0, pl.len()), (0, _SQL_LEN), (1, pl.len() + 1)
        starts = [at for at, end in ends if bounds == [to_tree(pl.lit(at)), to_tree(end)]]
        if not starts or not (columns := [*over.keys, *(key for key, _, _ in over.order)]):
            return None
        column = from_deep_tree(columns[0])
        ones = column.is_null().cast(pl.Int64) + column.is_not_null()  # A literal would be a single value.
        numbers = (ones.cum_sum() - 1 + starts[0]).cast(pl.select(from_deep_tree(node)).dtypes[0])
        return self._lift(to_tree(numbers), over)

    def _add(self, kind: type[Window] | type[nodes.WithColumns], over: _Over, call: Tree) -> Tree:
        """Puts the call into the first layer that has its keys and order, and can see what it reads."""
        read, first = set(from_deep_tree(call).meta.root_names()), 0
        for at, layer in enumerate(self._layers):
            if read & layer.calls.keys():
                first = at if kind is OrderedWindow else at + 1
        layer = next(
            (each for each in self._layers[first:] if (each.kind, each.over) == (kind, over)),
            _Layer(kind, over),
        )
        if not layer.calls:
            self._layers.append(layer)
        fresh = f"__drumline_window_{sum(len(each.calls) for each in self._layers)}"
        name = next((name for name, known in layer.calls.items() if known == call), fresh)
        layer.calls[name] = call
        return {"Column": name}


def _interpolated(values: pl.Expr, time: pl.Expr) -> pl.Expr:
    """For rows in the order of their times."""
    values = values / 1
    known = [pl.when(values.is_not_null(), time.is_not_null()).then(each) for each in (values, time)]
    (low, start), (high, end) = (
        [fill(e) for e in known] for fill in (pl.Expr.forward_fill, pl.Expr.backward_fill)
    )
    between = low + (high - low) * ((time - start) / (end - start))
    return pl.coalesce(values, between).cast(pl.dtype_of(values))


def _rank_of_sorted(values: pl.Expr, method: str) -> pl.Expr:
    """For values in order, with the nulls last."""
    place, is_first = values.cum_count(), values.ne_missing(values.shift(1))
    lowest = pl.when(is_first).then(place).forward_fill()
    highest = pl.when(values.ne_missing(values.shift(-1))).then(place).backward_fill()
    ranks = {
        "Ordinal": place,
        "Dense": is_first.cast(pl.get_index_type()).cum_sum(),
        "Min": lowest,
        "Max": highest,
        "Average": (lowest.cast(pl.Float64) + highest) / 2,
    }
    return pl.when(values.is_not_null()).then(ranks[method])


def _aggregate_name(node: Tree) -> str | None:
    """Not of `implode`, which would give each row all the values of its key."""
    kind, body = tagged(node)
    if kind == "Agg":
        return None if "Implode" in body else tagged(body)[0]
    name = function_name(body["function"]) if kind == "Function" else kind
    return name if name in _AGGREGATE_FUNCTIONS else None


def _is_scalar(node: Tree) -> bool:
    """Whether it is made of constants and aggregates alone, so that it has no value for each row."""
    if _aggregate_name(node) or is_constant(node):
        return True
    operands: list[Tree] = []
    with_operands(node, operands.append)
    return bool(operands) and all(map(_is_scalar, operands))


def ignores_order(aggregate: pl.Expr) -> bool:
    """Whether it is known to give one value for its rows in any order, apart from rounding."""

    def treats_rows_alike(node: Tree) -> bool:
        operands: list[Tree] = []
        if tagged(node)[0] in ("Column", "Selector", "Len", "Literal"):
            return True
        is_unordered = _aggregate_name(node) in _IN_ANY_ORDER or tagged(node)[0] == "Filter"
        (with_inputs if is_unordered else with_operands)(node, operands.append)
        return bool(operands) and all(map(treats_rows_alike, operands))

    with deep_recursion():
        tree = finite_tree(aggregate.meta.serialize(format="json"))
        return _is_scalar(tree) and treats_rows_alike(tree)


def _is_row_wise(expression: pl.Expr) -> bool:
    try:
        check_row_wise("", [expression], None)
    except PlanError:
        return False
    return True
