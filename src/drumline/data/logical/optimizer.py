"""Rewrites a plan so that rows and columns are dropped as early as they can be."""

import copy
import itertools
import re
import threading
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace
from functools import partial
from operator import is_not
from typing import Any

import polars as pl

from drumline.data.logical import plan as nodes
from drumline.data.logical.arithmetic import with_checks
from drumline.data.logical.determinism import made_deterministic, with_ordered_uniques
from drumline.data.logical.expressions import column_names
from drumline.data.logical.fences import with_fences
from drumline.data.logical.fills import FillNumbers
from drumline.data.logical.fingerprint import calls_function
from drumline.data.logical.lowered import Project, Read
from drumline.data.logical.nested_splits import refuse_if_renamed, with_own_draws
from drumline.data.logical.overflow import with_wide_windows
from drumline.data.logical.plan import Plan, consumers, walk
from drumline.data.logical.predicates import all_of, cannot_fail, implied
from drumline.data.logical.properties import expressions_by_output, leaves_alone, order_depends_on_sizes
from drumline.data.logical.recode import Recode
from drumline.data.logical.subsets import KeySplit, Split
from drumline.data.logical.time_comparisons import mend_times
from drumline.data.logical.time_windows import WindowEnds, WindowsInOrder
from drumline.data.logical.window_calls import with_calls_first
from drumline.data.logical.window_nodes import AcrossRows, GroupWindow, Totals, Window

# Column names that may be needed, and need not all exist. None is all columns, in their order.
Wanted = frozenset[str] | None
MAX_PUSH_DEPTH = 64
MAX_SCANS = 4  # A columnar source with more uses in a query is read once and stored.

planning = threading.Lock()  # Checks raise the process's recursion limit, which must not sway another plan.


def optimize(plan: Plan, wanted: Wanted = None, is_of_0_8: bool = False) -> Plan:
    """A rewrite that alters blocks needs a new version of the query's record."""
    plan = rebuild(with_wide_windows(_lower(plan, is_of_0_8)), _with_checked_arithmetic)
    plan = _prune(_push_filters(_scan_apart(with_fences(plan))), wanted)
    for node in walk(plan):
        mend_times(node, node.source.schema if isinstance(node, Read) else node.schema)
    return plan


def node_keys(optimised: Plan) -> dict[Plan, str]:
    """Names for stages and choices in a record. They go by the user's plan, which the fingerprint fixes."""
    keys: dict[Plan, str] = {}
    uses, taken = consumers(optimised), Counter[str]()
    for node in walk(optimised):
        key = keys[node.inputs[0]].rstrip("'") if node.position is None else str(node.position)
        keys[node] = key + "'" * taken[key]  # A rewrite may copy a node, or make several of one.
        taken[key] += uses[node] > 1 or not isinstance(node, nodes.ByRow)
    return keys


def with_fixed_choices(node: Plan) -> Plan:
    """The node, with nothing in its expressions left to chance."""
    match node:
        case nodes.Filter() if fixed := _fixed([node.predicate]):
            return replace(node, predicate=fixed[0])
        case nodes.ComputedColumns() if fixed := _fixed(node.expressions):
            return replace(node, expressions=fixed)
        case nodes.Aggregate() if fixed := _fixed(node.aggregates):
            return replace(node, aggregates=fixed)
    return node


def _fixed(expressions: Sequence[pl.Expr]) -> tuple[pl.Expr, ...] | None:
    fixed = tuple(map(made_deterministic, expressions))
    return fixed if any(map(is_not, fixed, expressions)) else None


def rebuild(plan: Plan, change: Callable[[Plan, Plan], Plan]) -> Plan:
    """From the sources on. `change` gets each node, and the same node on its new inputs."""
    rebuilt: dict[Plan, Plan] = {}
    for node in walk(plan):
        inputs = tuple(rebuilt[child] for child in node.inputs)
        rebuilt[node] = change(node, node if inputs == node.inputs else node.with_inputs(*inputs))
    return rebuilt[plan]


def _column(name: str) -> pl.Expr:
    return pl.col(f"^{re.escape(name)}$" if name == "*" or (name[:1], name[-1:]) == ("^", "$") else name)


# Lowering.


def _lower(plan: Plan, is_of_0_8: bool) -> Plan:
    def lower(old: Plan, node: Plan) -> Plan:
        match node:
            case nodes.Scan():
                return Read((), node.source)
            case nodes.MapBatches(inputs=(rows,), follows_sort=True):
                # Only one block keeps all keys whole, and the order too.
                is_repeat = isinstance(rows, nodes.Repartition) and rows.is_repeat
                return node.with_inputs(nodes.Repartition(rows.inputs if is_repeat else (rows,), 1, ()))
            case nodes.MapBatches(regroups=(partitions, by)):
                return node.with_inputs(nodes.Repartition(node.inputs, partitions, by))
            case Totals() | GroupWindow():
                node = replace(node, expressions=tuple(map(with_ordered_uniques, node.expressions)))
        if isinstance(node, Window) and calls_function(node):
            node = with_calls_first(node) or node
        return _as_select(node) if isinstance(node, nodes.Reshape) else node

    def lower_and_number(old: Plan, node: Plan) -> Plan:
        if isinstance(old, KeySplit):
            refuse_if_renamed(old)
        if isinstance(node, WindowsInOrder) or (isinstance(node, WindowEnds) and is_of_0_8):
            node = node.as_before()
        if isinstance(node, FillNumbers | WindowEnds):
            node = nodes.WithColumns(node.inputs, node.expressions)
        node = with_own_draws(old, node)
        node = copy.copy(lower(old, with_fixed_choices(node)))  # Unlike `replace`, this checks nothing again.
        object.__setattr__(node, "position", next(positions))
        return old.sorted(node) if isinstance(old, WindowsInOrder) and not is_of_0_8 else node

    positions = itertools.count()
    return rebuild(plan, lower_and_number)


def _with_checked_arithmetic(old: Plan, node: Plan) -> Plan:
    """Before filters move, since a check can fail. The planner adds those that need to learn types."""
    if isinstance(node, nodes.Computation) and (schema := node.inputs[0].schema) is not None:
        return with_checks(node, schema)
    return node


def _as_select(node: nodes.Reshape) -> Plan:
    before, after = node.inputs[0].schema, node.schema
    if before is None or not after or node.method not in ("drop", "rename"):
        return node
    sources = after if node.method == "drop" else before
    return nodes.Select(
        node.inputs, tuple(_column(old).alias(new) for old, new in zip(sources, after, strict=True))
    )


def _scan_apart(plan: Plan) -> Plan:
    """Each use of a columnar source reads its own columns and rows, which costs less than storing all."""
    uses = consumers(plan)

    def own(node: Plan) -> Plan:
        is_cheap = isinstance(node, Read) and node.source.is_columnar and 1 < uses[node] <= MAX_SCANS
        return copy.copy(node) if is_cheap else node

    def change(_: Plan, node: Plan) -> Plan:
        inputs = tuple(map(own, node.inputs))
        return node if inputs == node.inputs else node.with_inputs(*inputs)

    return rebuild(plan, change)


# Filters.


def _push_filters(plan: Plan) -> Plan:
    uses = consumers(plan)
    shared: set[Plan] = set()

    def push(predicate: pl.Expr, node: Plan, depth: int = 0) -> Plan:
        names = column_names([predicate])
        if node in shared or depth > MAX_PUSH_DEPTH or not names:
            return nodes.Filter((node,), predicate)
        if isinstance(node, Read):
            return replace(
                node, predicate=predicate if node.predicate is None else node.predicate & predicate
            )
        if _merges_floats(node, names):
            return nodes.Filter((node,), predicate)
        if not (sides := _sides_that_decide(node, names)):
            if isinstance(node, nodes.Join):
                for weaker in _implied_for_sides(predicate, node):
                    node = push(weaker, node, depth + 1)
            return nodes.Filter((node,), predicate)
        return node.with_inputs(
            *(
                push(predicate, child, depth + 1) if at in sides else child
                for at, child in enumerate(node.inputs)
            )
        )

    def change(old: Plan, node: Plan) -> Plan:
        if isinstance(node, nodes.Filter):
            predicate, [child] = node.predicate, node.inputs
            is_free = child not in shared and column_names([predicate])
            if isinstance(child, Read) and child.predicate is None and is_free:
                node = replace(child, predicate=predicate)
            else:
                parts = all_of(predicate, child.schema)
                is_safe = [cannot_fail(part, child.schema) for part in parts]
                for part in itertools.compress(parts, is_safe):
                    child = push(part, child)
                # Parts that can fail stay here, so they never see a row that an earlier step removes.
                node = child if all(is_safe) else node.with_inputs(child)
        if uses[old] > 1:
            shared.add(node)
        return node

    return rebuild(plan, change)


def _merges_floats(node: Plan, names: frozenset[str]) -> bool:
    """0.0 and -0.0 are one key, which arithmetic tells apart. None moves on nested or unknown types."""
    schema = node.inputs[0].schema if isinstance(node, nodes.Aggregate | nodes.Unique) else None
    return schema is not None and any(schema[name].is_float() for name in names & schema.keys())


def _implied_for_sides(predicate: pl.Expr, join: nodes.Join) -> list[pl.Expr]:
    def is_of(side: int, names: frozenset[str]) -> bool:
        return side in _sides_that_decide(join, names)

    weaker = (implied(predicate, join.schema, partial(is_of, side)) for side in (0, 1))
    return [each for each in weaker if each is not None]


def _sides_that_decide(node: Plan, names: frozenset[str]) -> Sequence[int]:
    """The inputs to filter instead of the node's output, given the columns that the filter reads."""
    match node:
        case nodes.Filter() | nodes.Sort() | nodes.Concat() | Split():
            return range(len(node.inputs))
        case nodes.Repartition(partitions=None):
            return [0]
        case nodes.Aggregate(keys=keys) | nodes.Unique(subset=tuple(keys)) if names <= set(keys):
            return [0]
        case nodes.ComputedColumns() if leaves_alone(node, names):
            return [0]
        case nodes.Join(inputs=(left, right)) if left.schema is not None and right.schema is not None:
            assert node.schema is not None
            if node.how not in ("right", "full") and all(left.schema.get(n) == node.schema[n] for n in names):
                return [0]
            if node.how == "inner" and names <= right.schema.keys() - {*left.schema, *node.right_on}:
                return [1]
    return []


# Columns.


def _union(*parts: Iterable[str] | None) -> Wanted:
    return None if any(part is None for part in parts) else frozenset(n for part in parts for n in part or ())


def needs_of(node: Plan, wanted: Wanted) -> list[Wanted]:
    """For a node that is not lowered: the columns of each input on which the wanted ones may depend."""
    return _narrow(_as_select(node) if isinstance(node, nodes.Reshape) else node, wanted)[1]


def _prune(plan: Plan, wanted: Wanted) -> Plan:
    order = list(walk(plan))
    wants: dict[Plan, Wanted] = {plan: _never_empty(plan, wanted)}
    narrowed: dict[Plan, tuple[dict[str, Any], list[Wanted]]] = {}
    for node in reversed(order):
        changes, needs = _narrow(node, wants[node])
        needs = [_never_empty(child, need) for child, need in zip(node.inputs, needs, strict=True)]
        narrowed[node] = changes, needs
        for child, need in zip(node.inputs, needs, strict=True):
            wants[child] = _union(wants.get(child, ()), need)
    rebuilt: dict[Plan, Plan] = {}
    for node in order:
        changes, needs = narrowed[node]
        inputs = tuple(
            _project(rebuilt[child], need, in_order=isinstance(node, nodes.Concat))
            if need != wants[child] or isinstance(node, nodes.Concat)
            else rebuilt[child]
            for child, need in zip(node.inputs, needs, strict=True)
        )
        inputs = tuple(map(_bare_concat, inputs)) if isinstance(node, nodes.Concat) else inputs
        same = not changes and inputs == node.inputs
        rebuilt[node] = _project(node if same else replace(node, inputs=inputs, **changes), wants[node])
    return rebuilt[plan]


def _bare_concat(top: Plan) -> Plan:
    """The concat beneath steps that change nothing, which a loop of concats would repeat at each level."""
    node, schema = top, top.schema
    while schema and dict(node.schema or {}) == dict(schema) and isinstance(node, Project | nodes.Select):
        if isinstance(node, nodes.Select):
            own = {each.meta.serialize() for each in node.expressions}
            if own != {
                pl.col(name).cast(dtype).alias(name).meta.serialize() for name, dtype in schema.items()
            }:
                break
        [node] = node.inputs
    return node if isinstance(node, nodes.Concat) and node.schema == schema else top


def _never_empty(node: Plan, wanted: Wanted) -> Wanted:
    if wanted is None or not node.schema:
        return wanted
    return frozenset(wanted & node.schema.keys() or node.schema.names()[:1])


def _project(node: Plan, wanted: Wanted, in_order: bool = False) -> Plan:
    if wanted is None or (not in_order and node.schema is not None and node.schema.keys() <= wanted):
        return node
    return Project((node,), tuple(sorted(wanted)))


def _narrow(node: Plan, wanted: Wanted) -> tuple[dict[str, Any], list[Wanted]]:
    """The node's fields to change, and what it then needs of each input."""
    match node:
        case Read() if wanted is not None:
            return {"columns": tuple(name for name in node.source.schema if name in wanted) or None}, []
        case nodes.Filter():
            return {}, [_union(wanted, column_names([node.predicate]))]
        case nodes.Select():
            kept = _kept(node, wanted)
            # Constants alone would make a single row.
            kept = kept if column_names(kept) else node.expressions
            return {"expressions": kept}, [column_names(kept)]
        case nodes.WithColumns():
            kept = _kept(node, wanted)
            passed = None if wanted is None else wanted - expressions_by_output(node).keys()
            return {"expressions": kept}, [_union(passed, column_names(kept))]
        case nodes.Aggregate():
            kept = _kept(node, wanted)
            return {"aggregates": kept}, [_union(node.keys, column_names(kept))]
        case nodes.Reshape(method="drop") if node.schema is None:
            pass  # The wanted names may be made later, and without a column there would be no rows.
        case nodes.Reshape():
            return {}, [_union(wanted, _named_columns(node.arguments))]
        case nodes.Repartition(by=keys) | nodes.Sort(by=keys) | KeySplit(by=keys) | Split(by=keys):
            return {}, [_union(wanted, keys)]
        case Recode():
            return {}, [_union(wanted, [node.column])]
        case nodes.Unique():
            return {}, [_union(wanted, node.subset)]
        case AcrossRows():
            return node.narrowed(wanted)
        case nodes.WithRowIndex(inputs=(child,)) if not order_depends_on_sizes(child):
            return {}, [wanted]
        case nodes.Concat() if node.schema is not None:
            return {}, [wanted] * len(node.inputs)
        case nodes.Join():
            # A column keeps its suffix only while both sides have its name.
            both = _union(wanted, [name.removesuffix(node.suffix) for name in wanted or ()])
            both = _union(both, node.left_on, node.right_on)
            return {}, [both, frozenset(node.right_on) if node.how in ("semi", "anti") else both]
    return {}, [None] * len(node.inputs)


def _kept(node: nodes.ComputedColumns | nodes.Aggregate, wanted: Wanted) -> tuple[pl.Expr, ...]:
    if wanted is not None and (made := expressions_by_output(node)):
        return tuple(expression for name, expression in made.items() if name in wanted)
    return node.aggregates if isinstance(node, nodes.Aggregate) else node.expressions


def _named_columns(arguments: Sequence[Any]) -> Wanted:
    names = [name for a in arguments for name in (a if isinstance(a, list | tuple | Mapping) else [a])]
    return (
        column_names(map(pl.col, names)) if names and all(isinstance(name, str) for name in names) else None
    )
