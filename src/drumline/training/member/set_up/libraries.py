"""The libraries' settings as values of set-up, by names such as `torch.precision`."""

import sys
from collections.abc import Mapping
from typing import Any

from drumline.errors import ResumeError
from drumline.runtime.variables.api import SETTINGS

BY_NAME = {f"{module}.{name}": (module, setting) for (module, name), setting in SETTINGS.items()}
_THREADS = "torch.threads"


def read(threads: int) -> dict[str, Any]:
    """`threads` is what the member was given, which follows its slots and is no choice of set-up's."""
    values = {
        name: setting.read(sys.modules[module])
        for name, (module, setting) in BY_NAME.items()
        if module in sys.modules
    }
    return values | {_THREADS: None} if values.get(_THREADS) == threads else values


def in_record(made: Mapping[str, Any]) -> dict[str, Any]:
    """Format 6 has only one of them, and takes the others at its first resume."""
    return dict(made["settings"]) if "settings" in made else {"torch.autocast": made["autocast"]}


def changes(first: Mapping[str, Any], now: Mapping[str, Any]) -> dict[str, str]:
    """What has become of each that differs, for a message."""
    found = {}
    for name in sorted(first.keys() & now.keys()):
        old, new = first[name], now[name]
        if type(old) is dict and type(new) is dict:  # Another version of a library has other entries.
            keys = [key for key in old if key in new and old[key] != new[key]]
            old, new = ({key: each[key] for key in keys} for each in (old, new))
        if old != new:
            old, new = ("the default" if each is None else each for each in (old, new))
            found[name] = f"was {old}, and is now {new}"
    return found


def put_back(name: str, first: Any, threads: int) -> None:
    module, setting = BY_NAME[name]
    if not setting.write:
        raise ResumeError(
            f"{name} was {first} when the run began, and set-up now gives it another value. Make it alike at "
            "every start. The checkpoint is kept"
        )
    setting.write(sys.modules[module], threads if first is None else first)
