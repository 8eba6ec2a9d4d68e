"""The lists `__sent__` and `__per_process__`, and the advice for a variable that is in neither."""

from collections.abc import Mapping
from typing import Any

SENT, PER_PROCESS = "__sent__", "__per_process__"


def listed_in(namespace: Mapping[str, Any], which: str, owner: str) -> tuple[str, ...]:
    names = namespace.get(which, ())
    if not isinstance(names, list | tuple | set | frozenset) or not all(type(each) is str for each in names):
        raise TypeError(f"{owner}.{which} must be a list of names, not {names!r}")
    return tuple(names)


def is_sent(namespace: Mapping[str, Any], name: str) -> bool:
    names = listed_in(namespace, SENT, str(namespace.get("__name__")))
    return name in names or "*" in names


def line_for(namespace: Mapping[str, Any], which: str, *names: str) -> str:
    """A second assignment of the list would drop its other names."""
    return f"`{which} = {[*namespace.get(which, ()), *names]}`".replace("'", '"')


def home_of(namespace: Mapping[str, Any]) -> str:
    module = namespace.get("__name__")
    return "your script" if module == "__main__" else f"the module {module}"


def advice(namespace: Mapping[str, Any], *names: str) -> str:
    return (
        f"Put one of these lines in {home_of(namespace)}. With {line_for(namespace, SENT, *names)}, "
        f"workers get the caller's value, as a setting needs. With "
        f"{line_for(namespace, PER_PROCESS, *names)}, each process keeps its own, as a connection, a loaded "
        'model or a flag that says "set up" needs'
    )
