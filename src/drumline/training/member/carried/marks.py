"""Names for all the values that the variables lead to, and short hashes that show which have changed."""

from collections import deque
from collections.abc import Mapping
from functools import cache
from itertools import chain
from types import CodeType, FunctionType
from typing import Any, NamedTuple

import xxhash

from drumline.training.member.carried import arrays
from drumline.training.member.carried.baseline import MOST_ENTRIES, MOST_NAMED_ENTRIES, pickle_digest
from drumline.training.member.carried.exempt import is_exempt
from drumline.training.member.carried.kinds import CONTAINERS, PLAIN, are_plain, contents, kind_of, put_back
from drumline.training.member.carried.texts import is_array_of_texts, is_textless
from drumline.training.member.carried.walk import Slot, walk

Marks = dict[str, int]


class Leaf(NamedTuple):
    value: Any
    slot: Slot


def leaves_of(variables: dict[str, Any], fixed: Mapping[str, Any]) -> dict[str, Leaf]:
    """All that the roots lead to, each by its shortest name. Only `variables` can be replaced."""
    roots, leaves = {**fixed, **variables}, {}
    for found in walk(roots, lambda _, obj: "whole" if is_flat(obj) else kind_of(obj), with_values=True):
        slot = found.slot
        if slot and slot[0] is roots:
            slot = (variables, slot[1]) if slot[1] in variables else None
        name = ".".join(str(step[1] if type(step) is tuple else step) for step in found.path)
        leaves[name] = Leaf(found.obj, slot)
        if found.kind == "array" and (autograd := arrays.autograd_of(found.obj)):
            found.edges["grad"] = autograd[2]
    return leaves


def put_in_slot(leaf: Leaf, value: Any) -> bool:
    """Replace it in its variable, attribute or entry. Returns False if that cannot be done."""
    if not leaf.slot or (kind := kind_of(holder := leaf.slot[0])) not in CONTAINERS:
        return False
    if (held := contents(holder, kind)).get(leaf.slot[1], held) is not leaf.value:
        return False
    put_back(holder, kind, held | {leaf.slot[1]: value})
    return True


def is_flat(value: Any) -> bool:
    """Say whether it is a container whose entries get no names."""
    if issubclass(type(value), set | frozenset):
        return True
    if not issubclass(type(value), dict | list | tuple | deque) or len(value) <= MOST_NAMED_ENTRIES:
        return False
    return len(value) > MOST_ENTRIES or are_plain(value.values() if isinstance(value, dict) else value)


def summary_of(value: Any) -> Any:
    """Equal for equal values, apart from what their named entries show."""
    kind = kind_of(value)
    if kind == "value":
        return hex(value) if type(value) is int else repr(value)  # Python refuses to print a huge number.
    if kind == "array":
        return arrays.digest_of(value)
    if issubclass(type(value), set | frozenset):
        return sorted(repr(each) if kind_of(each) in ("value", "link") else "" for each in value)
    if is_flat(value) and are_plain(value) and (not isinstance(value, dict) or are_plain(value.values())):
        return repr(value)  # A pickle would also show which equal strings are one object.
    if kind in ("whole", "generator") or is_flat(value) or _is_table(value):
        return pickle_digest(value)
    if kind == "attributes" and type(value) is FunctionType:
        return _summary_of_code(value.__code__), list(vars(value))
    return kind, [key if type(key) in PLAIN else None for key in contents(value, kind)]


def may_hold_text(value: Any) -> bool:
    """Then its summary would let a reader test guesses. A dict's named keys are the caller's concern."""
    if is_flat(value):
        return not all(map(is_textless, chain(value, value.values() if isinstance(value, dict) else ())))
    if (kind := kind_of(value)) == "value":
        return not is_textless(value)
    return is_array_of_texts(value) if kind == "array" else kind == "whole" or _is_table(value)


def have_texts(leaves: Mapping[str, Leaf]) -> bool:
    values = [leaf.value for leaf in leaves.values() if not is_exempt(leaf.value)]
    keys = (key for each in values if kind_of(each) == "mapping" for key in contents(each, "mapping"))
    return any(map(may_hold_text, chain(values, keys)))


def _is_table(value: Any) -> bool:
    return kind_of(value) == "fixed" and type(value).__module__.partition(".")[0] in ("polars", "pyarrow")


@cache
def _summary_of_code(code: CodeType) -> int:
    """It does not depend on the lines."""
    constants = [
        _summary_of_code(each) if type(each) is CodeType else summary_of(each) for each in code.co_consts
    ]
    tuples = [each for each in code.co_consts if type(each) is tuple]
    return xxhash.xxh3_64_intdigest(
        ascii((code.co_code, code.co_names, code.co_freevars, constants, tuples)).encode()
    )


def marks_below(roots: Mapping[str, Any]) -> Marks:
    return marks_of(leaves_of({}, roots))


def marks_of(leaves: Mapping[str, Leaf]) -> Marks:
    """Each covers the name too, so a checkpoint needs to hold only the numbers."""
    return {
        name: xxhash.xxh3_64_intdigest(f"{name} {summary_of(leaf.value)}".encode(errors="backslashreplace"))
        for name, leaf in leaves.items()
    }
