"""The look at the tracked names that follows every step. See journal/between-two-steps.md."""

from collections import defaultdict
from collections.abc import Mapping
from types import FrameType, FunctionType
from typing import Any

from drumline.training.member.carried.frames import shows_a_copy
from drumline.training.member.state.paths import entry_of, is_plain_instance
from drumline.training.member.state.rebinding import Holders


class QuickLook:
    """Valid until a name's ways change. It holds none of the loop's objects, so none lives longer for it.

    A step evicts the interpreter from the caches. So all that stays the same is worked out here, once, and
    the usual look makes no call.
    """

    def __init__(self, holders: Mapping[str, Holders]) -> None:
        scopes: defaultdict[tuple[FrameType, bool], list[Any]] = defaultdict(list)
        for name, each in holders.items():
            for frame, is_global, keys in each.ways:
                scopes[frame, is_global].append((name, keys[0], keys[1:], each.evident_class))
        self._scopes = [(f, is_global, shows_a_copy(f), ways) for (f, is_global), ways in scopes.items()]
        self._plain_classes: set[type] = set()

    def changes(self, objects: Mapping[str, object]) -> dict[str, Any]:
        """The names with a way that leads elsewhere. Each has its new object if that is evident, or None."""
        changes, plain = {}, self._plain_classes
        for frame, is_global, is_copy, ways in self._scopes:
            variables = frame.f_globals if is_global else frame.f_locals
            for name, variable, keys, evident_class in ways:
                value: Any = variables.get(variable)
                for key in keys:
                    if type(value) is dict:
                        value = value.get(key)
                    elif type(value) in plain and key in value.__dict__:
                        value = value.__dict__[key]
                    else:
                        value = self._entry(value, key)
                if value is not objects[name]:
                    changes[name] = value if type(value) is evident_class else None
            if is_copy and not is_global:
                variables.clear()
        return changes

    def _entry(self, holder: Any, key: Any) -> Any:
        if type(holder) is not FunctionType and is_plain_instance(holder):  # A function goes by its owner.
            self._plain_classes.add(type(holder))
        return entry_of(holder, key)
