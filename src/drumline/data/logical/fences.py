"""Gives a dataset the same rows in every query that uses it. See journal/one-value.md.

The order out of a hash shuffle depends on sizes, and so on the columns, filters and other uses that the rest
of the query brings. A node that makes rows from that order is therefore planned as if it were collected
alone: it gets its own copy of the plan beneath it, and its users see it through a `Fence`.
"""

import copy
from collections.abc import Iterator

from drumline.data.logical import plan as nodes
from drumline.data.logical.fingerprint import calls_function
from drumline.data.logical.lowered import Fence
from drumline.data.logical.plan import Plan, walk
from drumline.data.logical.properties import shuffles_by_hash
from drumline.data.logical.subsets import ByPlace, Validated
from drumline.data.logical.window_nodes import GroupWindow, JoinAsof, OrderedWindow, Totals
from drumline.data.logical.windows import ignores_order


def with_fences(plan: Plan) -> Plan:
    """`plan` is lowered. Each fenced node is still there once, however many parts of the query use it."""
    fenced, behind = set(_fenced_nodes(plan)), set[Plan]()
    # A function behind a fence gets one too, since each part of the query would otherwise have a copy of it.
    for node in reversed(list(walk(plan))):
        behind.update(node.inputs if node in fenced or node in behind else ())
    fenced.update(filter(calls_function, behind))
    apart: dict[Plan, Plan] = {}
    for node in filter(fenced.__contains__, walk(plan)):
        apart[node] = _own_copy(node, apart)
    return _own_copy(plan, apart) if apart else plan


def _fenced_nodes(plan: Plan) -> Iterator[Plan]:
    loose: set[Plan] = set()  # The nodes whose order depends on the rest of the query.
    for node in walk(plan):
        if not loose.isdisjoint(node.inputs) and _goes_by_order(node, loose):
            yield node
        elif shuffles_by_hash(node) or not loose.isdisjoint(_giving_order(node)):
            loose.add(node)


def _giving_order(node: Plan) -> tuple[Plan, ...]:
    if isinstance(node, Totals):
        return ()
    return node.inputs[:1] if isinstance(node, JoinAsof | Validated) else node.inputs


def _goes_by_order(node: Plan, loose: set[Plan]) -> bool:
    """Whether it would have other rows if its loose inputs came in another order."""
    match node:
        case nodes.Unique(subset=subset, keep=keep):
            return subset is not None and keep != "none"
        case nodes.Aggregate(aggregates=calls) | Totals(expressions=calls) | GroupWindow(expressions=calls):
            return not all(map(ignores_order, calls))
        case JoinAsof():
            return node.inputs[1] in loose
    return isinstance(node, nodes.WithRowIndex | nodes.MapBatches | ByPlace | OrderedWindow)


def _own_copy(top: Plan, apart: dict[Plan, Plan]) -> Plan:
    """New nodes down to the sources, or to new fences around the nodes that are planned apart."""
    copies: dict[Plan, Plan] = {}
    pending = [top]
    while pending:
        if (node := pending[-1]) in copies:
            pending.pop()
        elif node in apart:
            copies[node] = Fence((apart[node],))
        elif missing := [child for child in node.inputs if child not in copies]:
            pending += missing
        else:
            copies[node] = copy.copy(node)
            object.__setattr__(copies[node], "inputs", tuple(copies[child] for child in node.inputs))
    return copies[top]
