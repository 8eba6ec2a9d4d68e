"""How a node's columns map to its inputs'. Whatever follows keys through a plan asks here."""

from drumline.data.logical import plan as nodes
from drumline.data.logical.plan import Plan
from drumline.data.logical.properties import expressions_by_output


def name_after(node: Plan, side: int, name: str) -> str | None:
    """The output column that has the values of an input's column, or has taken its place."""
    after = node.schema
    match node:
        case nodes.Join():
            return node.output_name(side, name, node.inputs[0].schema)
        case nodes.Reshape(method="rename", arguments=[mapping]):
            return str(mapping(name) if callable(mapping) else mapping.get(name, name))
        case nodes.ComputedColumns() if made := _copied(node):
            copies = [output for output, source in made.items() if source == name]
            is_kept = name in copies or (isinstance(node, nodes.WithColumns) and name not in made)
            if copies and not is_kept:
                return copies[0]
    return name if after is None or name in after else None


def name_before(node: Plan, side: int, name: str) -> str | None:
    """The input's column that is known to have given an output column all its values."""
    if (before := node.inputs[side].schema) is None or node.schema is None:
        return None
    match node:
        case nodes.MapBatches() | nodes.Join(how="full") | nodes.Concat():
            return None
        case nodes.Aggregate() if name not in node.keys:
            return None
        case nodes.ComputedColumns():
            made = _copied(node)
            return made.get(name, name) if made else None
        case nodes.Join() | nodes.Reshape(method="rename"):
            return next((each for each in before if name_after(node, side, each) == name), None)
    return name if before.get(name) == node.schema.get(name) else None


def _copied(node: nodes.ComputedColumns) -> dict[str, str | None]:
    """For each column that it makes, the one of which that is a plain copy. Empty if that is not known."""
    made = {} if node.inputs[0].schema is None else expressions_by_output(node)
    plain = {output: each.meta.undo_aliases().meta for output, each in made.items()}
    return {output: meta.output_name() if meta.is_column() else None for output, meta in plain.items()}
