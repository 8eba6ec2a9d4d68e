"""A library's instance that its own pickle describes, restored in place since native code may hold it."""

import copyreg
import warnings
from typing import Any

from drumline.training.member.carried.kinds import contents, native_base, put_back


def attributes_of(obj: Any) -> dict[str, Any] | None:
    """None unless its pickle makes a blank instance and gives that a state."""
    cls: Any = type(obj)
    hooks = "__reduce__", "__reduce_ex__", "__new__"
    is_usual = all(getattr(cls, name) is getattr(object, name) for name in hooks)
    if native_base(cls) is not object or not is_usual or cls in copyreg.dispatch_table:
        return None
    return contents(obj, "attributes")


def state_of(obj: Any) -> Any:
    with warnings.catch_warnings(action="ignore"):
        state = obj.__getstate__()
    return dict(state) if type(state) is dict else state  # It may be the instance's own.


def set_state(obj: Any, state: Any) -> None:
    """As unpickling does."""
    put_back(obj, "attributes", {})
    if state is None:
        return
    if hasattr(type(obj), "__setstate__"):
        obj.__setstate__(state)
    else:
        parts = state if isinstance(state, tuple) else (state,)
        put_back(obj, "attributes", {name: each for part in parts if part for name, each in part.items()})
