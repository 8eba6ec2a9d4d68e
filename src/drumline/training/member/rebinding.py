"""Following a tracked name to the object that the function has since put in its place."""

from collections.abc import Callable, Collection
from functools import partial
from types import FrameType
from typing import Any

from drumline.training.member.carried.frames import calls_below, read_variables
from drumline.training.member.carried.kinds import contents, kind_of

MOST_ENTRIES = 4096  # In a container that is searched for a tracked object.


class Holders:
    """The variables, and their attributes and entries, that held an object when it was tracked."""

    def __init__(self, top: FrameType | None, name: str, obj: object) -> None:
        self.first = obj
        readers: list[Callable[[], dict[Any, Any]]] = []
        for call in calls_below(top):
            readers.append(partial(read_variables, call.frame))
            for value in read_variables(call.frame).values():
                kind = kind_of(value)
                if kind == "attributes" or (kind in ("mapping", "sequence") and len(value) <= MOST_ENTRIES):
                    readers.append(partial(contents, value, kind))
        found = [(read, key) for read in readers for key, value in read().items() if value is obj]
        namesakes = [(read, key) for read, key in found if isinstance(key, str) and key == name]
        self._places, self._is_named = namesakes or found, bool(namesakes)

    def current(self, last: object, tracked: Collection[int]) -> Any:
        """Return what stands in the object's place, or else `last`. `tracked` has the ids of all."""
        values = [read().get(key) for read, key in self._places]
        others = [value for value in values if value is not self.first]
        if values and not others:
            return self.first
        # A variable of another name may be a loop's, which merely passed over the object.
        if not self._is_named and (len(others) < len(values) or any(id(each) in tracked for each in others)):
            return last
        return next((value for value in others if type(value) is type(self.first)), last)
