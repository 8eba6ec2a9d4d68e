"""An optimised plan, as text."""

from weakref import WeakKeyDictionary

from drumline.data.logical import plan as nodes
from drumline.data.logical.lowered import Fence, Project, Read, function_label
from drumline.data.logical.optimizer import optimize
from drumline.data.logical.plan import Plan, consumers, walk
from drumline.data.logical.window_nodes import AcrossRows, JoinAsof, Window
from drumline.data.planner import aggregates, sizes
from drumline.protocol.status_messages import StageProgress

last_stages: WeakKeyDictionary[Plan, list[StageProgress]] = WeakKeyDictionary()  # Of each one's last query.


def explain(plan: Plan) -> str:
    lines = [
        f"    {each.name}: {each.rows:,} rows, {each.done:,} of {each.tasks:,} tasks, {each.seconds:.2f} s"
        + (f", {each.redone_tasks:,} redone" if each.redone_tasks else "")
        for each in last_stages.get(plan, ())
    ]
    return "\n".join([_paragraphs(plan), *(["Its last query ran these stages:", *lines] if lines else [])])


def _paragraphs(plan: Plan) -> str:
    """Each numbered paragraph is a run of steps that are fused into one task for each partition."""
    plan = optimize(plan)
    uses = consumers(plan)
    fenced = {node.inputs[0] for node in walk(plan) if isinstance(node, Fence)}

    def is_alone(node: Plan) -> bool:
        return uses[node] == 1 and (not isinstance(node, Fence) or uses[node.inputs[0]] == 1)

    paragraphs: list[list[str]] = []
    paragraph_of: dict[Plan, int] = {}
    for node in walk(plan):
        if isinstance(node, Fence):
            paragraph_of[node] = at = paragraph_of[node.inputs[0]]
            paragraphs[at] += [f"store once, for {uses[node]} uses"] * (uses[node] > 1)
            continue
        sources = [paragraph_of[child] for child in node.inputs]
        is_fused = not isinstance(node, _EXCHANGES) and len(sources) == 1 and is_alone(node.inputs[0])
        if not is_fused:
            paragraphs.append([f"from {' and '.join(f'#{at + 1}' for at in sources)}"] if sources else [])
        paragraph_of[node] = at = sources[0] if is_fused else len(paragraphs) - 1
        paragraphs[at].append(_describe(node))
        if uses[node] > 1 and node not in fenced:
            paragraphs[at].append(f"store once, for {uses[node]} uses")
    return "\n".join(f"#{at + 1:<3}" + "\n    ".join(lines) for at, lines in enumerate(paragraphs))


_EXCHANGES = (nodes.Aggregate, nodes.Repartition, nodes.Sort, nodes.Unique, nodes.WithRowIndex, AcrossRows)


def _describe(node: Plan) -> str:
    match node:
        case Read():
            columns = "all" if node.columns is None else ", ".join(node.columns)
            where = "" if node.predicate is None else f"; filter: {node.predicate}"
            return f"{node.operator} (columns: {columns}{where})"
        case Project():
            return f"keep {', '.join(node.schema or node.names)}"
        case nodes.Filter():
            return f"filter {node.predicate}"
        case nodes.ComputedColumns():
            names = [each.meta.output_name(raise_if_undetermined=False) or each for each in node.expressions]
            return f"{node.operator} {', '.join(map(str, names))}"
        case nodes.MapBatches():
            return function_label(node)
        case nodes.Repartition():
            count = "" if node.partitions is None else f" into {node.partitions}"
            return f"repartition{count}" + (f": shuffle by {', '.join(node.by)}" if node.by else "")
        case nodes.Aggregate():
            is_split = aggregates.split(node.keys, node.aggregates, node.inputs[0].schema, combines_more=True)
            return f"group_by {', '.join(node.keys)}: shuffle {'partial aggregates' if is_split else 'rows'}"
        case nodes.Unique():
            return f"unique: shuffle by {', '.join(node.subset or ['all columns'])}"
        case nodes.Sort():
            return f"sort: shuffle by ranges of {', '.join(node.by)}"
        case Window():
            calls = ", ".join(str(each.meta.undo_aliases()) for each in node.expressions)
            order = f", in order of {', '.join(map(str, node.order_by))}" if node.order_by else ""
            return f"{calls or 'nothing'} over {', '.join(map(str, node.keys)) or 'all rows'}{order}"
        case JoinAsof():
            small = (
                f"broadcast a right side that measures {sizes.BROADCAST_BYTES // 2 // sizes.MIB} MiB or less"
            )
            return f"join_asof: {small}, or shuffle by ranges of {', '.join([*node.left_by, node.left_on])}"
        case nodes.Join():
            how = (
                f"broadcast a side that measures {sizes.BROADCAST_BYTES // sizes.MIB} MiB or less, or shuffle"
            )
            return f"{node.how} join on {', '.join(node.left_on)}: {'shuffle' if node.how == 'full' else how}"
    return node.operator
