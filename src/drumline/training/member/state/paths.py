"""The ways from the running functions' variables and globals to an object."""

from collections import defaultdict
from types import FrameType
from typing import Any, NamedTuple

from drumline.runtime.code.ownership import is_users
from drumline.training.member.carried.baseline import MOST_ENTRIES
from drumline.training.member.carried.frames import read_variables
from drumline.training.member.carried.kinds import PLAIN, Globals, contents, kind_of, native_base

# Once an object has been found, further ways to it are sought only this far.
NEAR_DEPTH, NEAR_ENTRIES = 4, 4096


class Way(NamedTuple):
    frame: FrameType
    is_global: bool
    keys: tuple[Any, ...]  # A variable, and then attributes, keys and indices.

    def __str__(self) -> str:
        return ".".join(each if type(each) is str and each.isidentifier() else "[...]" for each in self.keys)

    def ends_in(self, name: object) -> bool:
        return isinstance(self.keys[-1], str) and self.keys[-1] == name


class Variables(dict[FrameType, dict[str, Any]]):
    """One look at the frames, each of which is read once."""

    def __missing__(self, frame: FrameType) -> dict[str, Any]:
        return self.setdefault(frame, read_variables(frame))

    def root_of(self, way: Way) -> Any:
        return (way.frame.f_globals if way.is_global else self[way.frame]).get(way.keys[0])

    def end_of(self, way: Way) -> Any:
        """None if it leads nowhere."""
        value = self.root_of(way)
        for key in way.keys[1:]:
            value = entry_of(value, key)
        return value


class Graph:
    """What the frames lead to, searched until each of `objects` has been found."""

    def __init__(self, frames: list[FrameType], objects: dict[str, object] | list[object]) -> None:
        self._roots: dict[int, list[Way]] = defaultdict(list)
        self._slots: dict[int, list[tuple[Any, Any, int]]] = defaultdict(list)  # A holder, key and depth.
        level: dict[int, Any] = {}
        for frame in frames:
            is_own = is_users(frame.f_globals.get("__name__"))
            used = contents(Globals(frame.f_globals, frame.f_code), "attributes") if is_own else {}
            for is_global, variables in enumerate((read_variables(frame), used)):
                for name, value in variables.items():
                    self._roots[id(value)].append(Way(frame, bool(is_global), (name,)))
                    level[id(value)] = value
        named = objects.items() if isinstance(objects, dict) else [(None, each) for each in objects]
        is_named = all(any(way.ends_in(name) for way in self._roots.get(id(obj), ())) for name, obj in named)
        self._seen, depth = dict(level), 0
        while level:
            depth += 1
            entries = [(each, *item) for each in level.values() for item in _entries(each)]
            for holder, key, value in entries:
                self._slots[id(value)].append((holder, key, depth))
            level = {id(value): value for *_, value in entries if id(value) not in self._seen}
            is_far = is_named or depth >= NEAR_DEPTH or len(entries) > NEAR_ENTRIES
            self._seen |= level
            if is_far and all(id(obj) in self._seen for _, obj in named):
                break

    def ways_to(self, obj: object, name: object) -> list[Way]:
        """The variables and what they hold directly. Further in, a namesake or else the nearest places."""
        found, nearest = list(self._roots.get(id(obj), ())), 1
        for holder, key, depth in self._slots.get(id(obj), ()):
            if depth > nearest and any(way.ends_in(name) for way in found):
                break
            if depth == nearest or not found or (isinstance(key, str) and key == name):
                found, nearest = found + self._ways_into(holder, key, obj), depth
        return found

    def _ways_into(self, holder: object, key: Any, obj: object) -> list[Way]:
        """The shortest from each variable, apart from those that pass through the object itself."""
        queue: list[tuple[object, tuple[Any, ...]]] = [(holder, (key,))]
        ways, seen = [], {id(holder), id(obj)}
        for each, keys in queue if holder is not obj else ():
            ways += [root._replace(keys=root.keys + keys) for root in self._roots.get(id(each), ())]
            for above, step, _ in self._slots.get(id(each), ()):
                if id(above) not in seen:
                    seen.add(id(above))
                    queue.append((above, (step, *keys)))
        return ways


def _entries(holder: Any) -> list[tuple[Any, Any]]:
    cls: Any = type(holder)
    kind = kind_of(holder)
    is_container = (kind in ("mapping", "sequence") and not issubclass(cls, set)) or issubclass(cls, tuple)
    if not (kind == "attributes" or (is_container and native_base(cls).__len__(holder) <= MOST_ENTRIES)):
        return []
    return [item for item in contents(holder, kind).items() if type(item[1]) not in PLAIN]


def entry_of(holder: Any, key: Any) -> Any:
    """This may run in every step, so a container is not copied. No method of a subclass runs."""
    cls: Any = type(holder)
    if issubclass(cls, dict):
        return dict.get(holder, key)
    if issubclass(cls, list | tuple) and type(key) is int:
        base: Any = list if issubclass(cls, list) else tuple
        return base.__getitem__(holder, key) if 0 <= key < base.__len__(holder) else None
    if is_plain_instance(holder) and key in holder.__dict__:
        return holder.__dict__[key]
    return contents(holder, kind_of(holder)).get(key)


def is_plain_instance(holder: Any) -> bool:
    """Whether its `__dict__` may be asked for its attributes."""
    cls: Any = type(holder)
    is_open = cls.__dictoffset__ and cls.__getattribute__ is object.__getattribute__
    return bool(is_open) and kind_of(holder) == "attributes"
