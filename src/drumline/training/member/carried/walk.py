"""The one walk over the objects that a member's variables lead to."""

from collections import deque
from collections.abc import Callable, Hashable, Iterator, Mapping
from typing import Any, NamedTuple

from drumline.training.checkpoints.set_layouts import is_hashed_by_address
from drumline.training.member.carried.kinds import PLAIN, Kind, are_plain, behind, contents

Path = tuple[Hashable, ...]
Slot = tuple[Any, Any] | None  # The container and key by which an object, or a link to it, can be replaced.


class Found(NamedTuple):
    path: Path  # From a root. It names the same object in every process that ran the same code.
    obj: Any
    kind: Kind
    held: dict[Any, Any]  # Its `contents`.
    edges: dict[Hashable, Any]  # Where the walk goes next. The caller may add some before it goes on.
    slot: Slot


def walk(
    roots: Mapping[str, Any], classify: Callable[[Path, Any], Kind], with_values: bool = False
) -> Iterator[Found]:
    """Yields each object once, by its shortest path, and passes over what `classify` calls a "value".

    `with_values` yields those too, and all that is immutable under each of its names, since it is up to the
    interpreter whether two equal ones are one object.
    """
    queue: deque[tuple[Path, Any, Slot]] = deque(((name,), obj, (roots, name)) for name, obj in roots.items())
    seen: dict[int, Any] = {}  # It keeps them alive, so that no id is reused.
    while queue:
        path, obj, slot = queue.popleft()
        if id(obj) in seen or ((kind := classify(path, obj)) == "value" and not with_values):
            continue
        if not (with_values and kind in ("value", "link", "fixed")):
            seen[id(obj)] = obj
        held, entries = contents(obj, kind), {}
        if with_values or not (are_plain(held.values()) or is_unordered(obj)):
            entries = {
                key if type(key) in PLAIN else ("<entry>", index): key
                for index, (key, child) in enumerate(held.items())
                if with_values or type(child) not in PLAIN
            }
        edges = {step: held[key] for step, key in entries.items()}
        if kind != "value":
            edges |= behind(obj, kind)
        yield Found(path, obj, kind, held, edges, slot)
        for step, child in edges.items():
            below = (slot if kind == "link" else (obj, entries[step])) if step in entries else None
            queue.append(((*path, step), child, below))


def is_unordered(obj: Any) -> bool:
    """Say whether it is a set whose members have other places in another process, and so have no path."""
    return issubclass(type(obj), set | frozenset) and any(map(is_hashed_by_address, obj))
