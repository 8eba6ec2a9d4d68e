"""State that a loop can change although none of its variables leads to it: the process's own.

That is the environment, the libraries' settings that decide results, the random generators among a
library's globals, the C library's own, and the counts of progress bars.
"""

import contextlib
import importlib
import os
import pickle
import sys
from typing import Any

from drumline.runtime.variables.api import IN_FORMAT_6, SETTINGS, Setting
from drumline.training.member.carried import random_states
from drumline.training.member.determinism import libc_random
from drumline.training.member.state import library_generators, variables

Values = dict[tuple[str, str], Any]  # By a module and a name.
ENVIRONMENT = "os.environ"  # In place of a module.
_IMPORTER = "os.environ set by"  # Likewise. The value is the module whose import set that variable.
_FOLDER = "os", "working folder"
_OF_LIBC = "ctypes", "generator of the C library"
_IS_WHOLE = "settings", "are whole"  # Says that those which format 6 lacks have been looked at.


def _manual_bars(tqdm: Any) -> list[Any]:
    """The open bars that `update` moves, oldest first. One that wraps a loop keeps its count in a frame."""
    bars = (bar for bar in list(tqdm.tqdm._instances) if hasattr(bar, "start_t") and bar.iterable is None)
    return sorted(bars, key=lambda bar: bar.start_t)


def _set_bars(tqdm: Any, counts: list[float]) -> None:
    for bar, count in zip(_manual_bars(tqdm), counts, strict=False):
        bar.n = bar.last_print_n = count


_SETTINGS = {key: each for key, each in SETTINGS.items() if each.write} | {
    ("tqdm.std", "counts"): Setting(lambda m: [bar.n for bar in _manual_bars(m)], _set_bars),
    _OF_LIBC: Setting(libc_random.read_state, libc_random.write_state),
}


class Settings:
    """Make it where the loop begins. Only what differs from then is saved, so the rest stays set-up's."""

    def __init__(self) -> None:
        variables.watch_imports()
        self._generators = list(library_generators.find())
        self._folder = os.getcwd()
        self._first = self._read()

    def changes(self) -> Values:
        now, first = self._read(), self._first
        changed = {key: now.get(key) for key in sorted(now | first) if now.get(key) != first.get(key)}
        for key in [key for key in changed if key[0] == ENVIRONMENT]:
            if importer := variables.importer_of(key[1], changed[key]):
                changed[_IMPORTER, key[1]] = importer
            changed[key] = variables.seal(key[1], first.get(key), changed[key])
        return changed | {_IS_WHOLE: True}

    def restore(self, changes: Values, is_new_run: bool = False, is_resized: bool = False) -> None:
        if is_resized:  # Every rank would draw rank 0's numbers.
            changes = {key: value for key, value in changes.items() if key != _OF_LIBC}
        now, wanted = self._read(), self._first | changes
        if not wanted.pop(_IS_WHOLE, False):
            wanted |= {key: now.get(key) for key in SETTINGS if key not in IN_FORMAT_6}
        for key, value in changes.items():
            if key[0] == ENVIRONMENT and isinstance(value, bytes):
                name, importer = key[1], changes.get((_IMPORTER, key[1]))
                value = variables.value_to_restore(name, value, self._first.get(key), is_new_run, importer)
                wanted[key] = value
                if importer and value is not None:
                    variables.set_by_imports[name] = importer, value
        for key in now | wanted:
            (module, name), value = key, wanted.get(key)
            if value == now.get(key):
                continue
            if module == ENVIRONMENT:
                os.environ.pop(name) if value is None else os.environ.update({name: value})
            elif key == _FOLDER and value is not None:
                os.chdir(os.path.join(self._folder, value))
            elif key in _SETTINGS and value is not None and (write := _SETTINGS[key].write):
                write(importlib.import_module(module), value)
            elif key in now and value is not None:
                random_states.set_state(vars(sys.modules[module])[name], pickle.loads(value))

    def _read(self) -> Values:
        values: Values = {(ENVIRONMENT, name): value for name, value in os.environ.items()}
        with contextlib.suppress(FileNotFoundError):  # The program's folder is another on each node.
            values[_FOLDER] = os.path.join(os.getcwd(), "").removeprefix(os.path.join(self._folder, ""))
        for key, setting in _SETTINGS.items():
            if module := sys.modules.get(key[0]):
                values[key] = setting.read(module)
        for home, name in self._generators:
            if type(generator := getattr(sys.modules.get(home), name, None)) in library_generators.GENERATORS:
                values[home, name] = pickle.dumps(random_states.state_of(generator))
        return values
