"""Keeps counts and integer sums from wrapping round, as they do in Polars. See journal/overflow.md.

They are computed in 64 bits, and so is the arithmetic on them. Only the result gets Polars' type, by a cast
that fails if it does not fit. A 64-bit sum is checked against the same sum in floats.
"""

import json
import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass, replace
from functools import partial

import polars as pl

from drumline.data.logical import plan as nodes
from drumline.data.logical.expressions import narrowed, with_operands
from drumline.data.logical.plan import Plan, walk, without_rows
from drumline.data.logical.selectors import with_children, with_inputs
from drumline.data.logical.trees import NOT_FINITE, Tree, deep_recursion, from_deep_tree, tagged, to_tree
from drumline.data.logical.window_nodes import Totals, Window, name_of
from drumline.errors import PlanError

_MARK = 718_281_828  # Polars prints the expression whose cast failed, but no alias in it.
_FAILED_CHECK = re.compile(rf"(?s)values: \[(-?\d+).*expression:\n[^\n]*{_MARK}\)\]\.strict_cast\((\w+)\)\n")
_TOTALS = re.compile(r'"(?:Sum|CumSum|Len|Count|NullCount|NUnique)"')
_NARROW = pl.Int32, pl.UInt32
_SMALL = pl.Boolean, pl.Int8, pl.UInt8, pl.Int16, pl.UInt16  # 2**47 of these still add up within 64 bits.
_ARITHMETIC = "Alias", "BinaryExpr", "Cast", "Ternary"


def refusal(error: BaseException) -> PlanError | None:
    """In the user's terms, if the error is that of a check."""
    if not (found := _FAILED_CHECK.search(f"{error}\n")):
        return None
    if found[2] == "Int8":
        return PlanError(
            "a sum does not fit in its type. Cast the values first, as in pl.col(x).cast(pl.Float64).sum(), "
            "or to pl.Int128."
        )
    return PlanError(
        f"a count or sum gives {found[1]}, which does not fit in {found[2]}. Cast the count or sum, as "
        "in pl.len().cast(pl.Int64) or pl.len().cast(pl.Int64).over(key)."
    )


def has_totals(expression: pl.Expr) -> bool:
    return bool(_TOTALS.search(expression.meta.serialize(format="json")))


def needs_types(expression: pl.Expr) -> bool:
    """Whether `checked` needs a schema. Only counts, with at most a cast, can do without."""
    if not has_totals(expression):
        return False
    with deep_recursion():
        tree = to_tree(expression.meta.undo_aliases())
    count = tree["Cast"]["expr"] if tagged(tree)[0] == "Cast" else tree
    return (
        not _is_count(count) or '{"Selector":' in (text := json.dumps(tree)) or len(_TOTALS.findall(text)) > 1
    )


def checked(expression: pl.Expr, schema: pl.Schema) -> pl.Expr:
    """An aggregate or window of the same name and type, which fails if its result does not fit."""
    text = expression.meta.serialize(format="json")
    if not _TOTALS.search(text) or '{"Selector":' in text or '{"SelectFields":' in text:
        return expression
    with deep_recursion():
        if NOT_FINITE.search(text):  # Its tree cannot be read back, so its sums are checked beside it.
            sums = [checked(each, schema).is_not_null() for each in _finite_sums(expression)]
            return pl.when(sums).then(expression) if sums else expression
        tree = _Widener(schema, (), widens_totals=True).exact(given := json.loads(text))
        return expression if tree == given else from_deep_tree(tree)


def _finite_sums(expression: pl.Expr) -> list[pl.Expr]:
    text = expression.meta.serialize(format="json")
    if text.startswith('{"Agg":{"Sum":') and not NOT_FINITE.search(text):
        return [expression]
    operands = [] if text.startswith(('{"Eval":', '{"StructEval":', '{"Over":')) else expression.meta.pop()
    return [total for each in operands for total in _finite_sums(each)]


def with_wide_windows(plan: Plan) -> Plan:
    """Hidden columns that hold 32-bit counts and sums get 64 bits, up to the expressions that use them."""
    rebuilt: dict[Plan, Plan] = {}
    for node in walk(plan):
        inputs = tuple(rebuilt[child] for child in node.inputs)
        with deep_recursion():
            changes = _widened_fields(node, inputs[0]) if inputs else {}
        if changes:
            rebuilt[node] = replace(node, inputs=inputs, **changes)  # type: ignore[arg-type]
        else:
            rebuilt[node] = node if inputs == node.inputs else node.with_inputs(*inputs)
    return rebuilt[plan]


def _widened_fields(node: Plan, new_input: Plan) -> dict[str, object]:
    before, now = node.inputs[0].schema, new_input.schema
    if before is None or now is None or node.schema is None:
        return {}
    wide = set() if now is before else {name for name, dtype in now.items() if dtype != before[name]}
    widener = _Widener(pl.Schema(before | node.schema) if isinstance(node, Window) else before, wide, False)

    def exact(expressions: Sequence[pl.Expr]) -> tuple[pl.Expr, ...]:
        return tuple(
            from_deep_tree(widener.exact(to_tree(each)))
            if wide.intersection(each.meta.root_names())
            else each
            for each in expressions
        )

    def hidden(call: pl.Expr) -> pl.Expr:
        assert node.schema is not None
        if node.schema[name := name_of(call)] in _NARROW and name.startswith("__drumline_"):
            tree, is_wide = widener.hidden(to_tree(call)["Alias"][0])
            wide.update([name] * is_wide)
            return from_deep_tree(tree).alias(name)
        return exact([call])[0]

    match node:
        case Totals():
            return {"expressions": tuple(map(hidden, node.expressions))}
        case Window():
            keys, order_by = exact(node.keys), exact(node.order_by)
            return {"keys": keys, "order_by": order_by, "expressions": tuple(map(hidden, node.expressions))}
        case nodes.ComputedColumns() if wide:
            return {"expressions": exact(node.expressions)}
        case nodes.Filter() if wide:
            return {"predicate": exact([node.predicate])[0]}
    return {}


@dataclass(frozen=True)
class _Widener:
    """Rewrites trees. A *wide* one has 64 bits or more where the tree that it stands for has 32."""

    schema: pl.Schema  # With Polars' types.
    wide_columns: Collection[str]
    widens_totals: bool

    def exact(self, node: Tree) -> Tree:
        """With the node's own type."""
        tree, is_wide = self._widened(node)
        if not is_wide:
            return tree
        if tagged(tree)[0] == "Alias":  # It stays on top.
            return with_operands(node, self.exact)
        return to_tree(_cast_or_fail(from_deep_tree(tree), self._type(node)))

    def hidden(self, call: Tree) -> tuple[Tree, bool]:
        """A window's call, with a wide result if it can have one. It is checked when it is planned."""
        match call:
            case {"Function": {"function": {"CumSum": _}}}:
                return with_inputs(call, lambda operand: _as_int64(self._widened(operand)[0])), True
            case {"Function": {"function": {"FillNullWithStrategy": _}, "input": [operand]}}:
                tree, is_wide = self._widened(operand)  # Ranks are filled from counts.
                return with_inputs(call, lambda _: tree), is_wide
        is_total = _is_count(call) or _summed(call) is not None
        return _as_int64(self.exact(call)) if is_total else self.exact(call), is_total

    def _widened(self, node: Tree) -> tuple[Tree, bool]:
        kind, body = tagged(node)
        if kind == "Column":
            return node, body in self.wide_columns
        if kind in _ARITHMETIC:
            return self._arithmetic(node)
        tree = with_children(node, self.exact)
        if self.widens_totals and _is_count(node):
            return _as_int64(tree), True
        if self.widens_totals and (operand := _summed(node)) is not None:
            return self._sum(tree, operand, self._type(node))
        return tree, False

    def _arithmetic(self, node: Tree) -> tuple[Tree, bool]:
        (kind, body), wide = tagged(node), list[bool]()

        def operand(child: Tree) -> Tree:
            tree, is_wide = self._widened(child)
            wide.append(is_wide)
            return tree

        tree = with_operands(node, operand)
        if not any(wide) or kind == "Cast":
            return tree, False
        if kind == "Alias":
            return tree, True
        if (dtype := self._type(node)) not in _NARROW:
            is_hashing = '{"Hash":' in json.dumps(node)
            return to_tree(from_deep_tree(tree).cast(dtype, wrap_numerical=is_hashing)), False
        if body.get("op") == "Multiply":  # The square of a count needs more than 64 bits.
            tree[kind]["left"] = to_tree(from_deep_tree(tree[kind]["left"]).cast(pl.Int128))
        return tree, True

    def _sum(self, tree: Tree, operand: Tree, dtype: pl.DataType) -> tuple[Tree, bool]:
        def of(dtype: pl.DataType | type[pl.DataType]) -> pl.Expr:
            return from_deep_tree(with_inputs(tree, partial(_cast, dtype=dtype)))

        if dtype == pl.Float16:  # A block's sum could pass 65,504.
            return to_tree(of(pl.Float64).cast(dtype)), False
        if not (dtype.is_integer() or dtype == pl.Duration):
            return tree, False
        total = of(pl.Int64) if (is_wide := dtype in _NARROW) else from_deep_tree(tree)
        if not self._cannot_overflow(operand):
            bits = 128 if dtype in (pl.Int128, pl.UInt128) else 64
            # A wrapped sum is off by a multiple of 2**bits, which no rounding of the floats can hide.
            wraps = (of(pl.Float64) - total.cast(pl.Float64)).abs() > 2.0 ** (bits - 1)
            # Polars would give a bare literal the type of the cast, which then could not fail.
            flag = pl.when(wraps).then(pl.lit(256).cast(pl.Int32)).otherwise(pl.lit(0).cast(pl.Int32))
            total = pl.when(_cast_or_fail(flag, pl.Int8()) == 0).then(total)
        return to_tree(total), is_wide

    def _cannot_overflow(self, operand: Tree) -> bool:
        """Also true of a sum of hashes, which is a checksum and is meant to wrap."""
        match operand:
            case {"Function": {"function": {"Hash": _}}}:
                return True
        while self._type(operand) not in _SMALL:
            if tagged(operand)[0] != "Cast":
                return False
            operand = operand["Cast"]["expr"]
        return True

    def _type(self, node: Tree) -> pl.DataType:
        if _is_count(node):
            return pl.UInt32()
        expression = from_deep_tree(node)
        rows = without_rows(narrowed(self.schema, expression) or pl.Schema())
        return rows.select(expression).collect_schema().dtypes()[0]


def _is_count(node: Tree) -> bool:
    match node:
        case "Len" | {"Agg": {"Count": _} | {"NUnique": _}} | {"Function": {"function": "NullCount"}}:
            return True
    return False


def _summed(node: Tree) -> Tree | None:
    """The operand of a sum or a running sum."""
    match node:
        case {"Agg": {"Sum": operand}} | {"Function": {"function": {"CumSum": _}, "input": [operand]}}:
            return operand
    return None


def _cast(node: Tree, dtype: pl.DataType | type[pl.DataType]) -> Tree:
    """Within a `filter`, so that the aggregate around it can still be split."""
    if tagged(node)[0] == "Filter":
        return {"Filter": node["Filter"] | {"input": _cast(node["Filter"]["input"], dtype)}}
    return to_tree(from_deep_tree(node).cast(dtype))


_as_int64 = partial(_cast, dtype=pl.Int64)


def _cast_or_fail(values: pl.Expr, dtype: pl.DataType) -> pl.Expr:
    return (values + _MARK - _MARK).cast(dtype)
