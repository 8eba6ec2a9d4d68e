"""Keeps integer arithmetic from wrapping round, as it does in Polars. See journal/overflow.md.

A run of `+`, `-` and `*` is computed in 128 bits. A comparison, division or cast takes that result as it is.
Anything else gets it in Polars' type, by a cast that fails if it does not fit. Hashing code is left alone:
what is computed from `hash()`, and what lies within a `cast(dtype, wrap_numerical=True)`.
"""

import copy
import json
import re
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import reduce
from typing import TypeVar

import polars as pl

from drumline.data.logical import overflow, wrapping_functions
from drumline.data.logical import plan as nodes
from drumline.data.logical.expressions import is_constant, narrowed, with_operands
from drumline.data.logical.plan import Plan, without_rows
from drumline.data.logical.selectors import (
    columns_of,
    expanded,
    has_several,
    with_all_children,
    with_children,
    with_kept_name,
)
from drumline.data.logical.struct_types import computed_type, with_true_types
from drumline.data.logical.time_comparisons import (
    NANOSECONDS,
    compared_times,
    is_run,
    may_wrap_as_time,
    mend_times,
    nanoseconds_in,
    unit_of,
)
from drumline.data.logical.trees import (
    Tree,
    deep_recursion,
    finite_tree,
    from_deep_tree,
    readable_tree,
    rewrite,
    tagged,
    to_tree,
)
from drumline.data.logical.window_nodes import Totals, Window, name_of
from drumline.data.operators.codec import DataType, leaves_of, map_leaves
from drumline.errors import PlanError

Node = TypeVar("Node", bound=Plan)

_OPERATIONS = (
    r'"op": ?"(?:Plus|Minus|Multiply)"|"(?:Product|CumProd|Pow|SumHorizontal|SumBy|Diff)"|"function": ?"Sum"'
    r'|"(?:List|Array)Expr": ?"Sum"|"function": ?"(?:Abs|Negate)"|"evaluation":.*?"(?:Sum|CumSum)"'
)
# The lowest integer over -1 wraps round, so only a divisor that is plainly not -1 needs no check.
_DIVISION = r'"FloorDivide",(?! ?"right": ?\{"Literal": ?\{"Dyn": ?\{"\w+": ?\d)'
_SQL_PRODUCT = r'"Binary": ?"Mul"'
_MAY_WRAP = re.compile(f"{_OPERATIONS}|{_DIVISION}|{_SQL_PRODUCT}|{wrapping_functions.PATTERN}")
_SUMS = re.compile(r'\{"(?:Sum|CumSum)":')
_FAILED_CAST = re.compile(r"(?s)conversion from `i128` to `([iu])(\d+)` failed.*?values: \[(-?\d+)")
_FAILED_PRODUCT = re.compile(r"(?s)conversion from `i16` to `i8` failed.*?values: \[31415\b")
_FAILED_TIME = re.compile(
    r"conversion from `(?:date|datetime|duration)\b[^`]*` to `(?:datetime|duration)[^`]*` failed.*"
)
_WRAPPING = "Plus", "Minus", "Multiply"
_TAKE_WIDE = (
    "Eq",
    "EqValidity",
    "NotEq",
    "NotEqValidity",
    "Lt",
    "LtEq",
    "Gt",
    "GtEq",
    "TrueDivide",
    *_WRAPPING,
)
_GUARD_CHARACTERS = 20_000  # Each link of a chain of `&` repeats the ones before it, and so may double it.
_INNER = "__drumline_inner:"  # Begins the name of a column that stands for an element or a field.
_WIDEST = pl.Int128, pl.UInt128
_ADVICE = (
    "Cast an operand to a wider type first, as in pl.col(x).cast(pl.Int64) * y, or to pl.Float64. If it is "
    "meant to wrap round, as in hashing, write (x * y).cast(dtype, wrap_numerical=True)."
)


def refusal(error: BaseException) -> PlanError | None:
    """In the user's terms, if the error is that of a check."""
    if _FAILED_PRODUCT.search(str(error)):
        return PlanError(
            "a product, a power, a time, a struct's field or a result of 128 bits does not fit in its type. "
            f'{_ADVICE} Give a time a coarser unit, with dt.cast_time_unit("us").'
        )
    if found := _FAILED_TIME.search(str(error)):
        return PlanError(f"a time does not fit in its new unit, so keep a coarser one: {found[0]}")
    if found := _FAILED_CAST.search(str(error)):
        dtype = f"{'U' * (found[1] == 'u')}Int{found[2]}"
        return PlanError(f"a result is {found[3]}, which does not fit in {dtype}. {_ADVICE}")
    return None


def may_wrap(expressions: Sequence[pl.Expr]) -> bool:
    """Whether `checked` may change any, given a schema."""
    return any(_MAY_WRAP.search(each.meta.serialize(format="json")) for each in expressions)


def checked(
    expressions: Sequence[pl.Expr],
    schema: pl.Schema,
    keys: Sequence[str] = (),
    is_filter: bool = False,
) -> tuple[pl.Expr, ...]:
    """The same columns with the same types. With `keys`, they are the aggregates of a `group_by`."""
    results: list[pl.Expr] = []
    with deep_recursion():
        for expression in expressions:
            outputs = columns_of(expression, schema, keys) if may_wrap([expression]) else []
            checker = _Checker(schema, is_filter)
            changed = [_checked(with_true_types(each, schema), checker) for each in outputs]
            results += [expression] if all(a is b for a, b in zip(changed, outputs, strict=True)) else changed
    return tuple(results)


def _checked(expression: pl.Expr, checker: "_Checker", is_window: bool = False) -> pl.Expr:
    if not may_wrap([expression]):
        return expression
    if (given := readable_tree(expression)) is None or has_several(given):
        checker.refuse_what_may_wrap(finite_tree(expression.meta.serialize(format="json")))
        return expression
    given = rewrite(given, with_kept_name)
    given = rewrite(given, checker.as_plain_product)
    tree = with_operands(given, checker.window_call) if is_window else checker.exact(given)
    if tree == given:
        return expression
    return (
        from_deep_tree(tree)
        if tagged(tree)[0] == "Alias"
        else from_deep_tree(tree).alias(name_of(from_deep_tree(given)))
    )


def with_checks(node: Node, schema: pl.Schema) -> Node:
    """A row-wise node or one of totals, for an input of this schema. Its own schema stays."""
    match node:
        case nodes.Filter(predicate=predicate):
            field, given = "predicate", (predicate,)
        case nodes.ComputedColumns(expressions=given) | Totals(expressions=given):
            field = "expressions"
        case _:
            return node
    made = checked(given, schema, is_filter=field == "predicate")
    if len(made) == len(given) and all(a is b for a, b in zip(made, given, strict=True)):
        return node
    object.__setattr__(other := copy.copy(node), field, made[0] if field == "predicate" else made)
    return other


@dataclass
class CheckedOnArrival:
    """Applies a node that follows a function, whose types only its frames show."""

    node: nodes.Computation
    _last: tuple[pl.Schema, nodes.Computation] | None = None

    def __call__(self, rows: pl.LazyFrame) -> pl.LazyFrame:
        if (schema := rows.collect_schema()) != (self._last and self._last[0]):
            self.node.apply(rows).collect_schema()  # So that Polars' own complaints come first.
            mend_times(node := copy.copy(with_checks(self.node, schema)), schema)
            self._last = schema, node
        assert self._last is not None
        return self._last[1].apply(rows)


def window_with_checks(node: Window, schema: pl.Schema) -> tuple[Window, list[pl.Expr]]:
    """The window with wide or further results, and the selection that checks them and gives its own."""
    calls, outputs, rows = list[pl.Expr](), list(node.outputs), without_rows(schema)
    results, plain = [pl.selectors.by_name(schema).as_expr()], rows
    with deep_recursion():
        for call in node.expressions:
            checker, result = _Checker(rows.collect_schema()), pl.col(name := name_of(call))
            dtype = (plain := plain.with_columns(call)).collect_schema()[name]
            rows = rows.with_columns(call := _checked(call, checker, is_window=True))
            calls.append(call)
            match tree := to_tree(call.meta.undo_aliases()):
                case {"Function": {"function": {"CumProd": _}}} if dtype.is_integer():
                    calls.append(_of_floats(tree).alias(floats := f"{name}_in_floats"))
                    outputs.append(floats)
                    result = _unless(_differs(result, pl.col(floats)), result)
                case {"Function": _} if checker.cannot_widen(tree):
                    calls.append(checker.in_floats(tree).alias(floats := f"{name}_in_floats"))
                    outputs.append(floats)
                    result = _unless(_is_far_off(result, pl.col(floats), dtype), result)
            results += [result.cast(dtype)] * (name in node.outputs)
    keys, order_by = checked(node.keys, schema), checked(node.order_by, schema)
    return replace(
        node, keys=keys, order_by=order_by, expressions=tuple(calls), outputs=tuple(outputs)
    ), results


@dataclass(frozen=True)
class _Checker:
    """Rewrites trees. A *wide* one is an Int128 that stands for a narrower integer."""

    schema: pl.Schema
    is_filter: bool = False  # Its comparisons of times get no check: see `time_comparisons.py`.
    # The rows whose values are used. Polars computes both branches of a `when` for every row.
    guard: pl.Expr | None = None
    is_seen: bool = False  # A Python function gets the values, also those of the other rows.

    @property
    def _unguarded(self) -> "_Checker":
        return replace(self, guard=None)

    def _may_wrap(self, node: Tree) -> bool:
        return bool(_MAY_WRAP.search(json.dumps(node)))

    def as_plain_product(self, node: Tree) -> Tree:
        """SQL's products of integers, in the form that `exact` knows."""
        match node:
            case {"Function": {"function": {"Sql": {"Binary": "Mul"}}, "input": [left, right]}}:
                with suppress(pl.exceptions.PolarsError):  # Polars cannot tell within a list.
                    if self._type(node).is_integer():
                        return {"BinaryExpr": {"left": left, "op": "Multiply", "right": right}}
        return node

    def exact(self, node: Tree) -> Tree:
        """With the node's own type."""
        if not self._may_wrap(node):
            return node
        if (wide := self._wide(node)) is not None:
            fitted = self._guarded(from_deep_tree(wide)).cast(self._type(node))
            if self.is_seen and self.guard is not None:
                fitted = fitted.fill_null(from_deep_tree(node))
            return to_tree(
                pl.when(fitted.is_not_null()).then(from_deep_tree(node)) if self._is_untyped(node) else fitted
            )
        match node:
            case {"Cast": {"options": "Overflowing"}}:
                return node
            case {"Cast": cast} if self._type(node).is_numeric() and (wide := self._wide(cast["expr"])):
                return {"Cast": cast | {"expr": to_tree(self._guarded(from_deep_tree(wide)))}}
            case _ if self.is_filter and compared_times(node, self._type):
                return with_operands(node, self._compared)
            case {"BinaryExpr": {"op": op}} if op in _TAKE_WIDE and self._takes_wide(node):
                return with_operands(node, lambda each: self._wide(each) or self.exact(each))
            case {"Function": {"function": {"Boolean": {"IsBetween": _}}, "input": inputs}} if all(
                map(self._is_integer, inputs)
            ):
                return with_operands(node, lambda each: self._wide(each) or self.exact(each))
            case {"Function": {"function": {"ListExpr": {"Get": _}}, "input": [lists, place]} as call}:
                place = to_tree(from_deep_tree(place).cast(pl.Int64)) if self._wide(place) else place
                return {"Function": call | {"input": [self.exact(lists), self.exact(place)]}}
            case {"BinaryExpr": {"op": "And" | "Or" as op} as both} if self._type(node) == pl.Boolean:
                first, second = ("left", "right") if self._may_wrap(both["right"]) else ("right", "left")
                known = from_deep_tree(tree := self.exact(both[first])).cast(pl.Boolean)
                is_open = (known if op == "And" else ~known).fill_null(True)
                later = self._within(is_open) if len(json.dumps(tree)) <= _GUARD_CHARACTERS else self
                return {"BinaryExpr": both | {first: tree, second: later.exact(both[second])}}
            case {"Filter": {"input": values, "by": by}}:
                by = self._unguarded.exact(by)
                return {"Filter": {"input": replace(self, guard=from_deep_tree(by)).exact(values), "by": by}}
            case {"Ternary": choice}:
                return self._choice(choice, _Checker.exact)
            case {"Function": {"function": "Product" | {"CumProd": _} | {"Pow": "Generic"}}}:
                return self._product(node)
            case {"Eval": {"variant": variant}} if tagged(variant)[0] != "Cumulative":
                return self._within_rows(node)
            case {"Eval": {"evaluation": evaluation}} if self._may_wrap(evaluation):
                self._refuse_unless_floats(node)
            case {"AnonymousFunction": _} if not self.is_seen:
                return replace(self, is_seen=True).exact(node)
            case {"StructEval": _}:
                return self._within_rows(node)
            case {"BinaryExpr": {"op": op}} if op in _WRAPPING and '{"Hash":' not in json.dumps(node):
                if (made := self._of_other_types(node)) is not None:
                    return made
            case {"Function": {"function": "CumSumHorizontal"}}:
                self._refuse_unless_floats(node)
            case {"Function": _} if self.cannot_widen(node):
                is_row_wise = _is_row_wise(node)
                result = from_deep_tree(with_children(node, (self if is_row_wise else self._unguarded).exact))
                wraps = _is_far_off(result, self.in_floats(node), self._type(node))
                return to_tree(_unless(self._guarded(wraps) if is_row_wise else wraps, result))
            case {"Function": {"function": {"ListExpr": {"Diff": _}}}}:
                if (made := self._of_times(node)) is not None:
                    return made
                if (made := self._of_other_types(node)) is not None:
                    return made
            case {"Function": {"function": {"MeanHorizontal": _}, "input": inputs}}:
                if (
                    all(map(self._is_integer, inputs)) and self._type(node) == pl.Float64
                ):  # It sums them first.
                    return with_children(node, lambda each: self._wide(each) or _as_wide(self.exact(each)))
            case {"Function": {"function": {"TemporalExpr": _} | {"StringExpr": _}}}:
                if (made := self._of_times(node)) is not None:
                    return made
        return with_all_children(node, (self if _is_row_wise(node) else self._unguarded).exact)

    def refuse_what_may_wrap(self, node: Tree) -> None:
        """For a tree that cannot be rewritten, so that no part of it can get a check."""
        if not self._may_wrap(node) or (
            tagged(node)[0] == "Cast" and node["Cast"]["options"] == "Overflowing"
        ):
            return
        if self._may_wrap(with_all_children(node, lambda _: {"Column": ""})):
            self._refuse_unless_floats(node)
        with_all_children(node, self.refuse_what_may_wrap)

    def _refuse_unless_floats(self, node: Tree) -> None:
        """For arithmetic to which no check can be added."""
        if '{"Hash":' not in json.dumps(node):
            dtype = self._type(to_tree(pl.struct(from_deep_tree(node))))
            units = [*NANOSECONDS] if '"Multiply"' in json.dumps(node) else ["ns"]  # As for single times.
            if any(leaf.is_integer() or unit_of(leaf) in units for leaf in leaves_of(dtype)):
                raise PlanError(
                    f"cannot check that {from_deep_tree(node)} fits in its type. Compute it in a step of its "
                    "own, on one plain column at a time, or cast an operand to floats. If it is meant to "
                    "wrap round, put it in a cast(dtype, wrap_numerical=True)."
                )

    def _compared(self, node: Tree) -> Tree:
        return with_operands(node, self._compared) if is_run(node, self._type) else self.exact(node)

    def _of_times(self, node: Tree) -> Tree | None:
        dtype = self._type(node)
        if is_constant(node) or wrapping_functions.where_it_wraps(node["Function"], dtype) is None:
            return None
        tree = with_children(node, self.exact)
        wraps = wrapping_functions.where_it_wraps(tree["Function"], dtype)
        assert wraps is not None
        return to_tree(_unless(self._guarded(wraps), from_deep_tree(tree)))

    def _within_rows(self, node: Tree) -> Tree:
        """Checks what is evaluated in a row's list or struct, as if its elements or fields were columns."""
        kind, body = tagged(node)
        dtype, outer = self._type(body["expr"]), self.exact(body["expr"])
        if isinstance(dtype, pl.Struct):
            inner = {_INNER + field.name: field.dtype for field in dtype.fields}
        else:
            inner = {_INNER: dtype.inner} if isinstance(dtype, pl.List | pl.Array) else {}

        def as_element(each: Tree) -> Tree:
            match each:
                case {"Column": str(name)} if name in inner:
                    return {"Field": [name.removeprefix(_INNER)]} if kind == "StructEval" else "Element"
            return each

        def check(given: Tree) -> Tree:
            tree = _with_inner_columns(given, kind, inner.keys())
            if re.search(r'\{"Field":', json.dumps(tree)) and kind == "StructEval":  # Several at once.
                return given
            tree = _Checker(schema).exact(tree)
            if _SUMS.search(json.dumps(tree)) and kind == "Eval":
                tree = to_tree(overflow.checked(from_deep_tree(tree), schema))
            return rewrite(tree, as_element)

        def as_selector(each: Tree) -> Tree:
            match each:
                case {"Field": list(names)}:
                    return to_tree(pl.selectors.by_name([_INNER + name for name in names]).as_expr())
            return each

        def by_field(given: Tree) -> list[Tree]:
            """An evaluation for each field that it makes, since each needs a check for its own type."""
            is_plain = '{"Field":' not in json.dumps(_with_inner_columns(given, kind, inner.keys()))
            if (is_plain and not has_several(given)) or not self._may_wrap(given):
                return [given]
            trees = expanded(rewrite(given, as_selector), schema, (), with_all_children)
            return [rewrite(each, as_element) for each in trees]

        given, schema = body["evaluation"], pl.Schema({**self.schema, **inner})
        if kind == "StructEval" and inner:
            made = [check(one) for each in given for one in by_field(each)]
        else:
            made = check(given) if inner else given
        outer = outer if made == given else to_tree(self._guarded(from_deep_tree(outer)))
        return {kind: body | {"expr": outer, "evaluation": made}}

    def _of_other_types(self, node: Tree) -> Tree | None:
        """Arithmetic on times, on whole lists or arrays, or on integers that cannot be widened."""
        text = json.dumps(node, ensure_ascii=False)
        types = [self.schema.get(name) for name in re.findall(r'"Column": "([^"]*)', text)]
        is_plain = all(each is not None and each.is_numeric() and each not in _WIDEST for each in types)
        if is_plain and not re.search(r'Int128|"Function"|"Agg"|"Eval"|"Cast"|"Series"|"Scalar"', text):
            return None  # Asking Polars for the type would take long at each level of a long sum of floats.
        dtype = self._type(node)
        may_wrap = dtype in _WIDEST or (may_wrap_as_time(node, dtype))
        if may_wrap and not is_constant(node):
            result, floats = self._with_floats(node, unit_of(dtype))
            wraps = _is_far_off(from_deep_tree(result), from_deep_tree(floats), dtype)
            return to_tree(_unless(self._guarded(wraps), from_deep_tree(result)))
        if isinstance(dtype, pl.Struct):
            return self._of_structs(node)
        if "Struct" in repr(dtype) or any(leaf in _WIDEST or leaf.is_temporal() for leaf in leaves_of(dtype)):
            if dtype.is_nested():
                self._refuse_unless_floats(node)
            return None
        if not dtype.is_nested() or map_leaves(dtype, _wide_type) == dtype:
            return None

        def widened(operand: Tree) -> Tree:
            wide = map_leaves(self._type(operand), _wide_type)
            return to_tree(from_deep_tree(self.exact(operand)).cast(wide))

        return to_tree(self._guarded(from_deep_tree(with_children(node, widened))).cast(dtype))

    def _of_structs(self, node: Tree) -> Tree | None:
        """Polars' own result, once its integer fields equal those of the same run in 128 bits."""
        if tagged(node)[0] != "BinaryExpr" or is_constant(node):
            return None
        # Polars may declare other types than it computes, and the check must not cast to those.
        dtype = computed_type(node, self.schema)
        paths = [] if dtype is None else list(_narrow_fields(dtype))
        if dtype is None or len(paths) < sum(e.is_integer() or e.is_temporal() for e in leaves_of(dtype)):
            self._refuse_unless_floats(node)  # It has a field that cannot be widened.
        if dtype is None or not paths:
            return None

        def run(each: Tree) -> tuple[Tree, Tree]:
            own = computed_type(each, self.schema)
            match each:
                case {"BinaryExpr": {"op": op} as both} if op in _WRAPPING and own == dtype:
                    (left, wide_left), (right, wide_right) = run(both["left"]), run(both["right"])
                    return (
                        {"BinaryExpr": both | {"left": left, "right": right}},
                        {"BinaryExpr": both | {"left": wide_left, "right": wide_right}},
                    )
            tree = self.exact(each)
            return tree, to_tree(from_deep_tree(tree).cast(map_leaves(own or self._type(each), _wide_type)))

        def field(values: pl.Expr, path: tuple[int, ...]) -> pl.Expr:
            return reduce(lambda outer, at: outer.struct[at], path, values).cast(pl.Int128)

        result, wide = map(from_deep_tree, run(node))
        wraps = pl.any_horizontal(field(result, path) != field(wide, path) for path in paths)
        return to_tree(_unless(self._guarded(wraps), result.cast(dtype)))

    def _with_floats(self, node: Tree, unit: str | None) -> tuple[Tree, Tree]:
        """A run of arithmetic with its operands checked, and the same run in floats.

        It is of times in this unit, or without one of 128-bit integers.
        """
        dtype = self._type(node)
        match node:
            case {"BinaryExpr": {"op": op} as both} if op in _WRAPPING and (
                unit_of(dtype) == unit if unit else dtype in _WIDEST
            ):
                left, right = self._with_floats(both["left"], unit), self._with_floats(both["right"], unit)
                exact, floats = (
                    {"left": one, "right": other} for one, other in zip(left, right, strict=True)
                )
                return {"BinaryExpr": both | exact}, {"BinaryExpr": both | floats}
        return (tree := self.exact(node)), to_tree(_as_floats(tree, dtype, unit))

    def cannot_widen(self, call: Tree) -> bool:
        """Whether it is a function that may wrap round, in a type than which none is wider."""
        if not _is_link(call) or is_constant(call):
            return False
        dtype = self._type(call)
        return (dtype in _WIDEST or unit_of(dtype) == "ns") and '{"Hash":' not in json.dumps(call)

    def in_floats(self, call: Tree) -> pl.Expr:
        """The same function, of its values as floats."""
        body, unit = call["Function"], unit_of(self._type(call))

        def as_floats(node: Tree) -> Tree:
            if not (dtype := self._type(node)).is_nested():
                return to_tree(_as_floats(node, dtype, unit))
            return to_tree(from_deep_tree(node).to_physical().cast(map_leaves(dtype, lambda _: pl.Float64)))

        count = len(body["input"]) if tagged(body["function"])[0] == "SumHorizontal" else 1
        inputs = [*map(as_floats, body["input"][:count]), *body["input"][count:]]
        return from_deep_tree({"Function": body | {"input": inputs}})

    def window_call(self, call: Tree) -> Tree:
        """It must stay one call, so its result may be wide."""
        match call:
            case {"Function": {"function": {"CumProd": _}}}:
                return with_children(call, self.exact)
            case {"Function": _} if self.cannot_widen(call) and not _is_row_wise(call):
                return with_children(call, self.exact)
            case {"Function": {"function": {"RollingExpr": _} | {"RollingExprBy": _} | {"Diff": _}}}:
                return self._wide(call) or self.exact(call)
        return self.exact(call)

    def _wide(self, node: Tree) -> Tree | None:
        """None unless its top is arithmetic on integers that could wrap."""
        if not (_is_link(node) and self._is_integer(node)):
            return None
        text = json.dumps(node)
        if not self._wraps_on_top(node) or '{"Hash":' in text or is_constant(node):
            return None
        dtype = self._type(node)
        return self._widened(node) if dtype.is_integer() and dtype not in _WIDEST else None

    def _widened(self, node: Tree) -> Tree:
        if not self._wraps_on_top(node):
            return _as_wide(self.exact(node))
        match node:
            case {"Ternary": choice}:
                return self._choice(choice, _Checker._widened)
            case {"Function": {"function": {"SumHorizontal": _} | "Abs"}} | {"BinaryExpr": _}:
                return with_children(node, self._widened)
            case {"Function": {"function": "Negate", "input": [values]}}:  # Polars cannot negate 128 bits.
                return to_tree(
                    from_deep_tree(self._widened(values)) * from_deep_tree(_as_wide(to_tree(pl.lit(-1))))
                )
            case {"Function": {"function": {"ListExpr": _}, "input": [lists]}}:
                items = from_deep_tree(self.exact(lists)).cast(pl.List(pl.Int128))
                return to_tree(items.list.sum())
            case {"Function": {"function": {"ArrayExpr": _}, "input": [arrays]}}:
                return to_tree(
                    from_deep_tree(self.exact(arrays)).arr.to_list().cast(pl.List(pl.Int128)).list.sum()
                )
        call = node["Function"]
        values, *others = call["input"]
        return {"Function": call | {"input": [self._unguarded._widened(values), *others]}}

    def _choice(self, choice: Tree, change: Callable[["_Checker", Tree], Tree]) -> Tree:
        chosen = from_deep_tree(predicate := self.exact(choice["predicate"])).fill_null(False)
        # A checked test repeats the guard, so each further one may double it. A wider guard only checks more.
        growth = (
            0 if self.guard is None else len(json.dumps(predicate)) - len(json.dumps(choice["predicate"]))
        )
        truthy = self._within(chosen) if growth <= 8 * _GUARD_CHARACTERS else self
        falsy = self._within(~chosen) if growth <= _GUARD_CHARACTERS else self
        branches = {"truthy": change(truthy, choice["truthy"]), "falsy": change(falsy, choice["falsy"])}
        return {"Ternary": {"predicate": predicate, **branches}}

    def _within(self, rows: pl.Expr) -> "_Checker":
        return replace(self, guard=rows if self.guard is None else self.guard & rows)

    def _product(self, node: Tree) -> Tree:
        """A product can pass 128 bits, so it is compared with the same product of floats."""
        is_power = node["Function"]["function"] == {"Pow": "Generic"}
        tree = with_children(node, (self if is_power else self._unguarded).exact)
        if '{"Hash":' in json.dumps(node) or not self._is_integer(node["Function"]["input"][0]):
            return tree
        if not self._type(node).is_integer():
            return tree
        wraps = _differs(from_deep_tree(tree), _of_floats(tree))
        return to_tree(_unless(self._guarded(wraps) if is_power else wraps, from_deep_tree(tree)))

    def _guarded(self, values: pl.Expr) -> pl.Expr:
        return values if self.guard is None else pl.when(self.guard).then(values)

    def _takes_wide(self, node: Tree) -> bool:
        operands = node["BinaryExpr"]["left"], node["BinaryExpr"]["right"]
        return any(_is_link(each) and self._is_integer(each) for each in operands) and (
            self._type(node) in (pl.Boolean, pl.Float64)
            and all(self._type(each).is_integer() or self._type(each) == pl.Float64 for each in operands)
            and not self._is_untyped(node)
        )

    def _is_untyped(self, node: Tree) -> bool:
        """Like a literal, arithmetic on `when(...).then(1)` takes the type of what it is combined with."""
        if '"Ternary"' not in json.dumps(node) or self._type(node) not in (
            pl.Int32,
            pl.Int64,
            pl.UInt64,
            pl.Float64,
        ):
            return False
        return self._type(to_tree(from_deep_tree(node) * pl.lit(1).cast(pl.Float32))) == pl.Float32

    def _wraps_on_top(self, node: Tree) -> bool:
        """Whether the run of links that begins here has one that could wrap."""
        match node:
            case {"Ternary": {"truthy": one, "falsy": other}}:
                return self._wraps_on_top(one) or self._wraps_on_top(other)
            case {"BinaryExpr": {"op": "FloorDivide", "left": one, "right": other}}:
                may_negate = not _is_other_than_minus_one(other)
                return may_negate or self._wraps_on_top(one) or self._wraps_on_top(other)
        return _is_link(node)

    def _is_integer(self, node: Tree) -> bool:
        """Asks Polars only about the leaves, since `sum(columns)` has as many levels as columns."""
        match node:
            case {"BinaryExpr": {"left": left, "right": right}} if _is_link(node):
                return self._is_integer(right) and self._is_integer(left)
            case {"Column": name} if name in self.schema:
                dtype = self.schema[name]
            case _:
                dtype = self._type(node)
        return dtype.is_integer() or dtype == pl.Boolean

    def _type(self, node: Tree) -> pl.DataType:
        expression = from_deep_tree(node)
        rows = without_rows(narrowed(self.schema, expression) or pl.Schema())
        return rows.select(expression).collect_schema().dtypes()[0]


def _is_link(node: Tree) -> bool:
    """Whether it gives a wide result from wide operands."""
    match node:
        case {"BinaryExpr": {"op": op}}:
            return op in _WRAPPING or op == "FloorDivide"
        case {"Function": {"function": {"RollingExpr": {"function": "Sum", "options": {"weights": None}}}}}:
            return True
        case {"Function": {"function": {"RollingExprBy": {"function_by": "SumBy"}}}}:
            return True
        case {"Function": {"function": {"SumHorizontal": _} | {"Diff": _} | {"ListExpr": "Sum"}}}:
            return True
        case {"Function": {"function": {"ArrayExpr": "Sum"} | "Abs" | "Negate"}}:
            return True
    return tagged(node)[0] == "Ternary"


def _is_other_than_minus_one(node: Tree) -> bool:
    return tagged(node)[0] == "Literal" and -1 not in pl.select(from_deep_tree(node)).to_series().to_list()


def _with_inner_columns(node: Tree, kind: str, names: Collection[str]) -> Tree:
    """With columns for the elements or fields of this evaluation, and not of one that lies within it."""
    match node:
        case "Element" | {"Column": ""} if kind == "Eval":
            return {"Column": _INNER}
        case {"Field": [str(name)]} if kind == "StructEval" and _INNER + name in names:
            return {"Column": _INNER + name}
        case {"Literal": _} | {"Column": _}:
            return node
        case {"Alias": [value, name]}:
            return {"Alias": [_with_inner_columns(value, kind, names), name]}
        case dict() if kind in node:
            return {kind: node[kind] | {"expr": _with_inner_columns(node[kind]["expr"], kind, names)}}
        case dict():
            return {key: _with_inner_columns(value, kind, names) for key, value in node.items()}
        case list():
            return [_with_inner_columns(each, kind, names) for each in node]
    return node


def _as_floats(node: Tree, dtype: pl.DataType, unit: str | None) -> pl.Expr:
    """A time or date is counted in this unit."""
    if not (unit and dtype.is_temporal()):
        return from_deep_tree(node).cast(pl.Float64)
    return from_deep_tree(node).cast(pl.Int64).cast(pl.Float64) * (nanoseconds_in(dtype) / NANOSECONDS[unit])


def _is_far_off(result: pl.Expr, floats: pl.Expr, dtype: pl.DataType) -> pl.Expr:
    """For a time or an integer of 128 bits. Rounding is far smaller than any wrap."""
    error = floats - _as_floats(to_tree(result), dtype, unit_of(dtype))
    return error.abs() > (2.0**120 if dtype in _WIDEST else 2.0**62)


def _is_row_wise(node: Tree) -> bool:
    operands: list[Tree] = []
    with_operands(node, operands.append)
    return bool(operands)


def _wide_type(dtype: DataType) -> DataType:
    return pl.Int128 if dtype.is_integer() and dtype not in _WIDEST else dtype


def _narrow_fields(dtype: DataType) -> Iterator[tuple[int, ...]]:
    """The places of a struct's integers that can be widened, also in the structs within it."""
    if isinstance(dtype, pl.Struct):
        for at, field in enumerate(dtype.fields):
            yield from ((at, *path) for path in _narrow_fields(field.dtype))
    elif _wide_type(dtype) != dtype:
        yield ()


def _of_floats(call: Tree) -> pl.Expr:
    return from_deep_tree(with_children(call, lambda each: to_tree(from_deep_tree(each).cast(pl.Float64))))


def _differs(product: pl.Expr, floats: pl.Expr) -> pl.Expr:
    """Rounding is far smaller than any wrap. A NaN comes of an infinity times 0, which is 0."""
    error = (floats - product.cast(pl.Float64)).abs()
    return ((error > floats.abs() * 1e-3 + 0.5) | floats.is_infinite()) & floats.is_not_nan()


def _unless(wraps: pl.Expr, values: pl.Expr) -> pl.Expr:
    """The values, or the failed cast that `_FAILED_PRODUCT` knows."""
    mark, none = (pl.lit(each).cast(pl.Int16) for each in (31415, 0))
    return pl.when(pl.when(wraps).then(mark).otherwise(none).cast(pl.Int8) == 0).then(values)


def _as_wide(node: Tree) -> Tree:
    return to_tree(from_deep_tree(node).cast(pl.Int128, strict=False))
