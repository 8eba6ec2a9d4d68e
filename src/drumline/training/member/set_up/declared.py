"""Takes what `gang.per_process` names out of the comparison of two records of set-up."""

from collections.abc import Collection, Hashable, Iterator
from types import CellType, ModuleType

from drumline.training.member.carried.kinds import Globals
from drumline.training.member.set_up.record import Node, Record, written_name

Place = tuple[int, Hashable]  # A holder's node, and the step from there.


def exempt(record: Record, names: Collection[str]) -> None:
    """An object is then exempt under its other names too, and so is a variable by every way to it."""
    places = {place for name in names for place in _named(record, name)}
    if not places:
        return
    spaces = _namespaces(record)
    of_modules = {(spaces[holder], step) for holder, step in places if holder in spaces}
    places |= {(holder, step) for holder in spaces for space, step in of_modules if spaces[holder] == space}
    for index in {record.nodes[holder].edges.get(step, 0) for holder, step in places} - {0}:
        record.nodes[index] = Node(record.nodes[index].cls, "exempt", "", {}, 0, None)


def _named(record: Record, name: str) -> Iterator[Place]:
    """A name begins with a tracked name, a global, or a variable with or without its function."""
    yield from _below(record, 0, name)
    for holder in _namespaces(record):
        if type(record.objects[holder]) is Globals:
            yield from _below(record, holder, name)
    for root, index in record.nodes[0].edges.items():
        function, _, variable = str(root).partition(".")
        local = name.removeprefix(f"{function}.")
        if local.partition(".")[0] == variable:
            yield from _below(record, 0, f"{function}.{local}")
            for closure in _closures_over(record, variable, record.objects[index]):
                yield from _below(record, closure, local)


def _below(record: Record, holder: int, name: str) -> Iterator[Place]:
    for step, index in record.nodes[holder].edges.items():
        word = written_name(str(step[1] if type(step) is tuple else step))
        if word == name:
            yield holder, step
        elif name.startswith(f"{word}."):
            yield from _below(record, index, name.removeprefix(f"{word}."))
        elif step in ("cell_contents", "<class>") and index != holder:  # A name leaves these out.
            yield from _below(record, index, name)


def _closures_over(record: Record, variable: str, value: object) -> Iterator[int]:
    for holder, node in enumerate(record.nodes):
        if type(record.objects[cell := node.edges.get(variable, 0)]) is CellType:
            held = record.nodes[cell].edges.get("cell_contents")
            if held and record.objects[held] is value:
                yield holder


def _namespaces(record: Record) -> dict[int, int]:
    """By node: the id of a module's variables, to which the module and each of its functions lead."""
    return {
        index: id(obj.namespace if type(obj) is Globals else vars(obj))
        for index, obj in enumerate(record.objects)
        if issubclass(type(obj), Globals | ModuleType)
    }
