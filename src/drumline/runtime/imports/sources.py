"""The user's code that this process has, and what it says of each changed variable."""

import linecache
import os
import sys
import threading
from collections.abc import Iterator, Sequence
from types import FrameType, ModuleType
from typing import Protocol

from drumline.runtime.imports.edits import Edits
from drumline.runtime.imports.places import File, Program
from drumline.runtime.imports.reach import Reach, sent
from drumline.runtime.imports.settings import Kind, kind_of
from drumline.runtime.imports.uses import Step
from drumline.runtime.imports.variables import Change, Path
from drumline.runtime.notebooks import present_cell


class _Module(Protocol):
    module: ModuleType
    source: bytes


class Sources:
    """It reads nothing until a variable has changed."""

    def __init__(self) -> None:
        self.version: object = None
        self._modules: Sequence[tuple[str, _Module]] = ()
        self._files: dict[str, File] = {}
        self._loaded = 0  # How many modules there were when the files' own imports were followed.
        self._program: Program | None = None
        self._found: dict[tuple[str, Path, bool, type], Kind] = {}
        self._inherited: set[tuple[str, Path]] = set()
        self._reach: Reach | None = None
        self._running: set[tuple[str, int]] = set()
        self._make_lock()
        os.register_at_fork(after_in_child=self._make_lock)

    def _make_lock(self) -> None:
        """Nothing is imported or pickled under it, so its holder never waits for another thread's import."""
        self._lock = threading.RLock()

    def update(self, modules: Sequence[tuple[str, _Module]]) -> None:
        version = len(modules), len(sent), present_cell()
        with self._lock:
            if self.version != version:
                self.version, self._modules, self._program, self._found = version, modules, None, {}
            if self._program:
                self._program.forget_values()

    def inherit(self, edits: Edits) -> None:
        """A worker passes on what its caller found, which had the script's variables to go by."""
        self._inherited = {(name, edit.path) for name in edits for edit in edits[name]}

    def kind(self, module: ModuleType, change: Change) -> Kind:
        if (module.__name__, change.path) in self._inherited:
            return Kind.SETTING
        with self._lock:
            return self._find_kind(module, change)

    def _find_kind(self, module: ModuleType, change: Change) -> Kind:
        if not (self._program and self._reach):
            self._running.update((each.f_code.co_filename, each.f_code.co_firstlineno) for each in _frames())
            self._program = Program([*self._of_modules(), *_scripts()])
            self._reach = Reach(self._program, self._running)
        program = self._program
        # A cache's entries are all alike, apart from any that the code names.
        path = change.path[:1] + tuple(key if key in program.keys else Step.ANY for key in change.path[1:])
        if (key := (module.__name__, path, change.is_refill, type(change.value))) not in self._found:
            self._found[key] = kind_of(program, self._reach, module, change)
        return self._found[key]

    def _of_modules(self) -> list[File]:
        known, self._files = self._files, {}
        has_imported, self._loaded = self._loaded != len(sys.modules), len(sys.modules)
        for name, each in self._modules:
            file = known.get(name)
            if not (file and file.source is each.source and file.namespace is vars(each.module)):
                file = File(each.module.__file__ or "", each.source, vars(each.module))
            for body in (each for each in list(file.callees) if each.imports and has_imported):
                del file.callees[body]
                file.mentions.pop(body, None)
            self._files[name] = file
        return list(self._files.values())


def _frames() -> Iterator[FrameType]:
    for top in sys._current_frames().values():
        frame: FrameType | None = top
        while frame:
            yield frame
            frame = frame.f_back


def _scripts() -> list[File]:
    """A worker has the script's variables only in the functions that it is running."""
    namespaces = {
        frame.f_code.co_filename: frame.f_globals
        for frame in _frames()
        if frame.f_globals.get("__name__") == "__main__" and not _is_drumlines(frame)
    }
    files = [File(path, "".join(linecache.getlines(path)), each, True) for path, each in namespaces.items()]
    main = vars(sys.modules["__main__"])
    cells = main.get("_ih", ()) if present_cell() else ()
    # IPython keeps each cell's text under the name that its code has.
    kept = (each for each in list(linecache.cache.values()) if cells and len(each) == 4 and each[1] is None)
    paths = {"".join(lines).strip(): path for _, _, lines, path in kept}
    named = {paths.get(cell.strip(), f"cell {at}"): cell for at, cell in enumerate(cells)}
    return [*(File(path, cell, main, True) for path, cell in named.items() if path not in namespaces), *files]


def _is_drumlines(frame: FrameType) -> bool:
    return frame.f_code.co_filename.startswith(os.path.join(sys.modules["drumline"].__path__[0], ""))
