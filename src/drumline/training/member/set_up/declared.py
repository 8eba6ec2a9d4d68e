"""Takes what `gang.per_process` names out of the comparison of two records of set-up."""

from collections.abc import Collection, Iterator

from drumline.training.member.carried.kinds import Globals
from drumline.training.member.set_up.record import Node, Record, written_name


def exempt(record: Record, names: Collection[str]) -> None:
    """An object is then exempt under its other names too."""
    for index in {index for name in names for index in _named(record, name)}:
        record.nodes[index] = Node(record.nodes[index].cls, "exempt", "", {}, 0, None)


def _named(record: Record, name: str) -> Iterator[int]:
    """A name begins with a tracked name, a global, or a variable with or without its function."""
    functions = {str(step).partition(".")[0] for step in record.nodes[0].edges if "." in str(step)}
    for each in name, *(f"{function}.{name}" for function in functions):
        yield from _below(record, 0, each)
    for index, obj in enumerate(record.objects):
        if type(obj) is Globals:
            yield from _below(record, index, name)


def _below(record: Record, holder: int, name: str) -> Iterator[int]:
    for step, index in record.nodes[holder].edges.items():
        word = written_name(str(step[1] if type(step) is tuple else step))
        if word == name:
            yield index
        elif name.startswith(f"{word}."):
            yield from _below(record, index, name.removeprefix(f"{word}."))
        elif step in ("cell_contents", "<class>") and index != holder:  # A name leaves these out.
            yield from _below(record, index, name)
