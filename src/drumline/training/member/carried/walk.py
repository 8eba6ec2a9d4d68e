"""The one walk over the objects that a member's variables lead to."""

from collections import deque
from collections.abc import Callable, Hashable, Iterator, Mapping
from typing import Any, NamedTuple

from drumline.training.checkpoints.set_layouts import is_hashed_by_address
from drumline.training.member.carried.kinds import PLAIN, Kind, are_plain, behind, contents, kind_of

Path = tuple[Hashable, ...]


class Found(NamedTuple):
    path: Path  # From a root. It names the same object in every process that ran the same code.
    obj: Any
    kind: Kind
    held: dict[Any, Any]  # Its `contents`, plain values included.
    edges: dict[Hashable, Any]  # Where the walk goes next. The caller may change them before it goes on.


def walk(
    roots: Mapping[str, Any], classify: Callable[[Path, Any], Kind] = lambda _, obj: kind_of(obj)
) -> Iterator[Found]:
    """Yields each object once, by its shortest path. It passes over what `classify` calls a "value"."""
    queue: deque[tuple[Path, Any]] = deque(((name,), obj) for name, obj in roots.items())
    seen: dict[int, Any] = {}  # It keeps them alive, so that no id is reused.
    while queue:
        path, obj = queue.popleft()
        if id(obj) in seen or (kind := classify(path, obj)) == "value":
            continue
        seen[id(obj)], held, edges = obj, contents(obj, kind), {}
        if not (are_plain(held.values()) or is_unordered(obj)):
            edges = {
                key if type(key) in PLAIN else ("<entry>", index): child
                for index, (key, child) in enumerate(held.items())
                if type(child) not in PLAIN
            }
        if kind == "mapping" and not are_plain(held):
            edges |= {("<key>", index): key for index, key in enumerate(held)}
        edges |= behind(obj, kind)
        yield Found(path, obj, kind, held, edges)
        queue.extend(((*path, key), child) for key, child in edges.items())


def is_unordered(obj: Any) -> bool:
    """Say whether it is a set whose members have other places in another process, and so have no path."""
    return isinstance(obj, set | frozenset) and any(map(is_hashed_by_address, obj))
