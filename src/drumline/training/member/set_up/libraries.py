"""The libraries' settings as values of set-up, by names such as `torch.precision`."""

import importlib
import sys
from collections.abc import Mapping
from types import ModuleType
from typing import Any

from drumline.errors import ResumeError
from drumline.runtime.libraries.on_import import on_import
from drumline.runtime.variables.api import SETTINGS

BY_NAME = {f"{module}.{name}": (module, setting) for (module, name), setting in SETTINGS.items()}
_THREADS = "torch.threads"
_as_imported: dict[str, Any] = {}


def note_defaults() -> None:
    """Call before any of the user's code runs. Some depend on the library's build, so no table has them."""

    def note(library: ModuleType) -> None:
        for name, (module, setting) in BY_NAME.items():
            if module == library.__name__:
                _as_imported[name] = None if name == _THREADS else (setting.default or setting.read)(library)

    for module in {module for module, _ in SETTINGS}:
        on_import(module, note)


def chosen(values: Mapping[str, Any]) -> list[str]:
    """The libraries whose settings are not all as their imports left them."""
    return sorted({BY_NAME[name][0] for name in changes(_as_imported, values)})


def read(threads: int) -> dict[str, Any]:
    """`threads` is what the member was given, which follows its slots and is no choice of set-up's."""
    values = {
        name: setting.read(sys.modules[module])
        for name, (module, setting) in BY_NAME.items()
        if module in sys.modules
    }
    return values | {_THREADS: None} if values.get(_THREADS) == threads else values


def in_record(made: Mapping[str, Any]) -> dict[str, Any]:
    """A library that a start has not imported counts with its defaults, since its loop may import it."""
    if "settings" not in made:  # Format 6 has only this one, and takes the others at its first resume.
        return {"torch.autocast": made["autocast"]}
    for module in made.get("chosen", ()):
        importlib.import_module(module)
    imported = {name.partition(".")[0] for name in made["settings"]}
    others = {name: each for name, each in _as_imported.items() if BY_NAME[name][0] not in imported}
    return others | dict(made["settings"])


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
