"""Which nodes of a plan have small partitions. See journal/cost-of-a-partition.md.

A function may be slow, so it gets many. Built-in operators pass a megabyte in less time than a task costs.
"""

from drumline.data.logical import plan as nodes
from drumline.data.logical.lowered import Fence
from drumline.data.logical.plan import Plan, walk
from drumline.data.logical.properties import order_depends_on_sizes
from drumline.data.logical.subsets import ByPlace

_CUTTING_ANEW = nodes.Repartition | nodes.Aggregate | nodes.Unique | nodes.Sort


def coarse_nodes(plan: Plan) -> set[Plan]:
    """Those whose partitions reach no function. For one behind a fence, only what lies behind it counts."""
    order, fine = list(walk(plan)), set[Plan]()
    for node in reversed(order):
        if node in fine or _needs_fine_cuts(node):
            fine |= {node, *(() if isinstance(node, Fence | _CUTTING_ANEW) else node.inputs)}
    return set(order) - fine


def with_unseen_frames(plan: Plan) -> set[Plan]:
    """The nodes behind no fence whose frames only joins and shuffles get, so nothing shows their cuts."""
    order, behind, seen = list(walk(plan)), set[Plan](), {plan}
    for node in reversed(order):
        if isinstance(node, Fence) or node in behind:
            behind.update(node.inputs)
        hides = node not in seen and isinstance(node, nodes.ByRow)
        if not (hides or isinstance(node, nodes.Join | _CUTTING_ANEW)):
            seen.update(node.inputs)
    return set(order) - behind - seen


def _needs_fine_cuts(node: Plan) -> bool:
    """Samples and row numbers are planned apart from any function that follows, so they count as one."""
    if isinstance(node, nodes.WithRowIndex | ByPlace):
        return order_depends_on_sizes(node)
    return isinstance(node, nodes.MapBatches | nodes.Repartition)
