"""For checkpoints of format 4: what set-up put into tracked objects only when the run was new."""

import io
from collections.abc import Mapping
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from drumline.errors import ResumeError
from drumline.pickled import StoredUnpickler
from drumline.training.member.carried import instances
from drumline.training.member.carried.baseline import MISSING, MOST_ENTRIES, is_same
from drumline.training.member.carried.kinds import CONTAINERS, Kind, contents, kind_of, put_back
from drumline.training.member.carried.walk import Path, walk
from drumline.training.repeats import some_of

Place = tuple[Path, str | None]  # A container with a key or an attribute, or with None for all that it holds.
Assignments = tuple[list[Place], bytes]  # With a pickle of the values, and of each container's order.


class _Seen(NamedTuple):
    obj: Any
    kind: Kind
    held: dict[Any, Any]


class FirstSetUp:
    """Knows the tracked objects as `track` left them, and so what set-up has assigned in them since.

    A later set-up that passes over such an assignment gets its value. One that makes it keeps its own.
    """

    def __init__(self) -> None:
        self._seen: dict[Path, _Seen] = {}
        self._paths: dict[int, Path] = {}

    def note(self, name: str, obj: object) -> None:
        if (name,) in self._seen:
            return
        for found in walk({name: obj}, self._classify):
            kind, held = found.kind, found.held
            if kind == "whole" and (attributes := instances.attributes_of(found.obj)) is not None:
                kind, held = "attributes", attributes
            self._seen[found.path], self._paths[id(found.obj)] = _Seen(found.obj, kind, held), found.path

    def _classify(self, _: Path, obj: Any) -> Kind:
        if id(obj) in self._paths or isinstance(obj, type | FunctionType | ModuleType):
            return "value"
        is_large = type(obj) in (dict, list, set, tuple) and len(obj) > MOST_ENTRIES
        return "fixed" if is_large else kind_of(obj)

    def make_up(self, saved: Assignments) -> None:
        """Make those of the saved assignments that this set-up has passed over."""
        own, (places, data) = self._assigned(), saved
        touched = {path for path, _ in own}
        missed = [
            (path, key)
            for path, key in places
            if path in self._seen and self._seen[path].kind in CONTAINERS and (path, None) not in own
            if (path not in touched if key is None else (path, key) not in own)
        ]
        if not missed:
            return
        names = [".".join(map(str, path if key is None else (*path, key))) for path, key in missed]
        try:
            values, orders = _Unpickler(data, self._seen).load()
        except Exception as error:  # Any object's own code may raise.
            raise ResumeError(
                f"set-up gave the tracked {some_of(names)} values when the run was new, and those cannot be "
                f"loaded now: {error!r}. Assign them in every generation. The checkpoint is kept"
            ) from None
        wanted = {path: self._now(path) for path in {path for path, _ in missed}}
        for path, key in missed:
            if key is None:
                wanted[path] = values[path, key]
            elif values[path, key]:
                [wanted[path][key]] = values[path, key]
            else:
                wanted[path].pop(key, None)
        for path, held in wanted.items():
            in_order = {key: held[key] for key in orders.get(path, ()) if key in held} | held
            put_back(self._seen[path].obj, self._seen[path].kind, in_order)

    def _assigned(self) -> dict[Place, Any]:
        """The value for a key is in a list, which is empty if the key was deleted."""
        found: dict[Place, Any] = {}
        for path, (_, kind, then) in self._seen.items():
            if kind not in CONTAINERS or is_same(now := self._now(path), then):
                continue
            if kind == "sequence" or any(type(key) is not str for key in then | now):
                found[path, None] = now
                continue
            for key in then | now:
                if now.get(key, MISSING) is not then.get(key, MISSING):
                    found[path, key] = [now[key]] if key in now else []
        return found

    def _now(self, path: Path) -> dict[Any, Any]:
        return contents(self._seen[path].obj, self._seen[path].kind)


class _Unpickler(StoredUnpickler):
    def __init__(self, data: bytes, seen: Mapping[Path, _Seen]) -> None:
        super().__init__(io.BytesIO(data))
        self._objects = {repr(path): each.obj for path, each in seen.items()}

    def persistent_load(self, pid: Any) -> Any:
        return self._objects[pid]
