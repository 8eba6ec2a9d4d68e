"""For checkpoints of format 4: integers that set-up computed from `gang.step`, such as a warm-up's end."""

from collections.abc import Collection, Mapping
from typing import Any

from xxhash import xxh3_64_intdigest

from drumline.training.member.carried.marks import leaves_of, marks_of, put_in_slot

Integers = tuple[int, dict[str, int]]  # The step that set-up saw, and its integers by name.
_REST = "<all other values>"  # Their digest is one more integer.


def pin(
    variables: dict[str, Any],
    fixed: Mapping[str, Any],
    step: int,
    first: Integers,
    exempt: Collection[int],
) -> None:
    """Take back the integers that have moved just as the step has.

    That is done only if it gives the first set-up's state. Anything else that differs may be made of them.
    """
    leaves = leaves_of(variables, fixed)
    now = {name: leaf.value for name, leaf in leaves.items() if type(leaf.value) is int}
    rest = marks_of({name: leaf for name, leaf in leaves.items() if name not in now})
    now[_REST] = xxh3_64_intdigest(repr(sorted(rest.values())).encode())
    first_step, then = first
    if now.keys() != then.keys():
        return
    moved = [name for name in now if now[name] != then[name]]
    if all(now[name] - then[name] == step - first_step and now[name] not in exempt for name in moved):
        taken = [name for name in moved if put_in_slot(leaves[name], then[name])]
        for name in taken if taken != moved else ():  # One lies in a tuple, say.
            put_in_slot(leaves[name]._replace(value=then[name]), now[name])
