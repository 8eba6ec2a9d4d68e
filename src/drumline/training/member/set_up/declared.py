"""Takes what `gang.per_process` names out of the comparison of two records of set-up."""

import sys
from collections.abc import Collection, Hashable, Iterable, Iterator, Mapping
from importlib.util import find_spec
from types import CellType, FrameType, ModuleType
from typing import Any

from drumline.training.member.carried.kinds import Globals
from drumline.training.member.set_up.record import IMMUTABLE, Node, Record, record_of, written_name

Place = tuple[int, Hashable]  # A holder's node, and the step from there.


def exempt(record: Record, names: Collection[str], unread: Mapping[str, Any] = {}) -> None:
    """What is named is exempt by every way to it.

    `unread` has the variables that no code reads again. No record has them, but a name may begin with one.
    """
    words = {word for name in names for word in name.split(".")[:2]}
    beside = record_of({root: obj for root, obj in unread.items() if root.partition(".")[2] in words})
    slots, objects = set(), set()
    for each in record, beside:
        for holder, step in [place for name in names for place in _named(each, name)]:
            slots.add((_identity(each.objects[holder]), step))
            if each.nodes[index := each.nodes[holder].edges[step]].kind not in IMMUTABLE:
                objects.add(id(each.objects[index]))
    for node, holder_object in zip(list(record.nodes), record.objects, strict=True):
        identity = _identity(holder_object)
        for step, index in node.edges.items():
            if (identity, step) in slots or id(record.objects[index]) in objects:
                record.nodes[index] = Node(record.nodes[index].cls, "exempt", "", {}, 0, None)


def unknown(record: Record, names: Collection[str], frames: Iterable[FrameType]) -> list[str]:
    """The names that begin with nothing that the code has. The rest of a name may be only some ranks'."""
    words = {word for root in record.nodes[0].edges for word in str(root).split(".")}
    for frame in frames:
        code = frame.f_code
        words.update(frame.f_globals, code.co_varnames, code.co_cellvars, code.co_freevars, [code.co_name])
    words.update(*(each.namespace for each in record.objects if type(each) is Globals), sys.modules)
    return sorted(
        name for name in names if (word := name.partition(".")[0]) not in words and not find_spec(word)
    )


def _named(record: Record, name: str) -> Iterator[Place]:
    """A name begins with a tracked name, a global, or a variable with or without its function."""
    yield from _below(record, 0, name)
    for holder, obj in enumerate(record.objects):
        if type(obj) is Globals:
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


def _identity(holder: Any) -> int:
    """A module and each of its functions lead to the same variables."""
    if type(holder) is Globals:
        return id(holder.namespace)
    return id(vars(holder) if issubclass(type(holder), ModuleType) else holder)
