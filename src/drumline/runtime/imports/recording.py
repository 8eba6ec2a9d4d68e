"""Records each of the user's modules as it is imported: its source, and its variables at that point."""

import contextlib
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import ModuleType
from typing import NamedTuple

from drumline.runtime.imports import variables
from drumline.runtime.imports.edits import Edit, Edits, edits_of
from drumline.runtime.imports.settings import Kind
from drumline.runtime.imports.sources import Sources
from drumline.runtime.imports.variables import Change, Snapshot, Watch
from drumline.runtime.notebooks import present_cell
from drumline.runtime.ownership import is_installed

_UNKNOWN = object()  # Differs from any value.


class _Look(NamedTuple):
    """It is replaced whole, so that no thread takes old edits for those of a newer watch."""

    watch: Watch | None
    changes: list[Change]
    kinds: list[Kind]
    version: object  # Of the sources that gave those kinds.
    edits: tuple[Edit, ...]


class Imported:
    """`before` has the edits that its import saw. If that is None, nobody watched its import."""

    def __init__(self, module: ModuleType, source: bytes, before: Edits | None) -> None:
        self.module, self.source, self.before = module, source, before
        self._baseline = variables.snapshot_of(module)
        self._last = _Look(None, [], [], None, ())
        self._codes = [(function, function.__code__) for function in variables.functions_of(module)]

    def was_patched(self) -> bool:
        """IPython's autoreload gives functions new code, and imports nothing."""
        return any(function.__code__ is not code for function, code in self._codes)

    def reread(self) -> None:
        """Its variables are still compared with the first import's, so the program's own edits stay."""
        with contextlib.suppress(OSError), open(self.module.__file__ or "", "rb") as file:
            self.source = file.read()
        self._codes = [(function, function.__code__) for function in variables.functions_of(self.module)]

    def edits(self, within_import: bool, sources: Sources) -> tuple[Edit, ...]:
        last = self._last
        watch, changes, edits = last.watch, last.changes, last.edits
        if has_changed := not watch or watch.has_changed():
            watch, changes = self._compare(last, within_import)
        if has_changed or (changes and not within_import and last.version != sources.version):
            kinds = [sources.kind(self.module, each) for each in changes]
            if has_changed or kinds != last.kinds:
                chosen = {id(each.value) for each in changes}
                made = ((name, old) for name, old in self._baseline.items() if id(old.value) in chosen)
                imported = {id(old.value): name for name, old in made if old.is_marker}
                edits = edits_of(self.module.__name__, zip(changes, kinds, strict=True), imported)
            self._last = _Look(watch, changes, kinds, sources.version, edits)
        return edits

    def _compare(self, last: _Look, within_import: bool) -> tuple[Watch, list[Change]]:
        if last.watch is None and self.before is None:
            self._doubt_literals()
        watch, now = Watch(self.module), variables.variables_of(self.module)
        changes = list(variables.differences(self._baseline, now))
        if within_import:
            # An import has added its code to a registry. The same import does so in a worker.
            added = [each for each in changes if len(each.path) > 1 or each.is_refill]
            changed = {each.path[0] for each in last.changes}
            added = [each for each in added if each.path[0] not in changed]
            is_code = not all(
                each.value is variables.ABSENT or variables.is_plain(each.value) for each in added
            )
            names = {each.path[0] for each in added if is_code}
            self._baseline |= {name: Snapshot(now[name]) for name in names}
            changes = [each for each in changes if each.path[0] not in names]
        return watch, changes

    def _doubt_literals(self) -> None:
        """A value that is not what the source says may have been set before this record began."""
        from drumline.runtime.imports.unwatched import literals

        for name, literal in literals(self.source).items():
            if (old := self._baseline.get(name)) and variables.is_plain(old.value) and old.value != literal:
                self._baseline[name] = Snapshot(_UNKNOWN)


class Record:
    """A process's own modules. It is also the finder that sees them being imported."""

    def __init__(self) -> None:
        self.modules: dict[str, Imported] = {}
        self.sources = Sources()
        self._thread = threading.local()
        self.on_patched: list[Callable[[str], object]] = []  # Given the module's name.
        self._cell = 0
        self._seen: set[str] = set()
        self._count = 0  # Of `sys.modules`, when it was last looked through.

    def begin(self) -> None:
        sys.meta_path.insert(0, self)
        self.add_unwatched()

    def edits(self) -> Edits:
        """What this process has changed in its modules since it imported them."""
        thread = self._thread
        if getattr(thread, "is_busy", False):  # Pickling has imported a module.
            return {}
        self.add_unwatched()
        if self._cell != (cell := present_cell()):
            self._cell = cell
            self._follow_patches()
        within_import, thread.is_busy = bool(getattr(thread, "depth", 0)), True
        try:
            modules = [
                each for each in self.modules.copy().items() if sys.modules.get(each[0]) is each[1].module
            ]
            self.sources.update(modules)
            found = ((name, each.edits(within_import, self.sources)) for name, each in modules)
            return {name: edits for name, edits in found if edits}
        finally:
            thread.is_busy = False

    def prepare(self) -> None:
        """Pickles the edits for a thread that this one will wait for, and whose `edits` then has them.

        To pickle a class there would wait for the import of its module, which this thread may be in.
        """
        depth, self._thread.depth = getattr(self._thread, "depth", 0), 0
        try:
            self.edits()
        finally:
            self._thread.depth = depth

    @contextlib.contextmanager
    def importing(self, module: ModuleType, source: bytes) -> Iterator[None]:
        self._seen.add(name := module.__name__)
        self.modules.pop(name, None)
        before, depth = self.edits(), getattr(self._thread, "depth", 0)
        self._thread.depth = depth + 1
        try:
            yield
            self.edits()
            self.modules[name] = Imported(module, source, before)
        finally:
            self._thread.depth = depth

    def _follow_patches(self) -> None:
        for name, imported in self.modules.copy().items():
            if imported.was_patched():
                imported.reread()
                for callback in self.on_patched:
                    callback(name)

    def add_unwatched(self) -> None:
        """Those that were imported before Drumline was, or by another loader than Python's."""
        if len(sys.modules) == self._count:
            return
        loaded = sys.modules.copy()
        self._count = len(loaded)
        for name in loaded.keys() - self._seen:
            attributes = vars(module) if type(module := loaded[name]) is ModuleType else {}
            if getattr(attributes.get("__spec__"), "_initializing", False):
                self._count = 0  # Its variables are not all there yet.
                continue
            self._seen.add(name)
            if attributes.get("__name__") == name and _is_own(name, path := attributes.get("__file__")):
                with contextlib.suppress(OSError), open(str(path), "rb") as file:
                    self.modules[name] = Imported(module, file.read(), None)

    def find_spec(
        self, fullname: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        finders = list(sys.meta_path)
        for finder in finders[finders.index(self) + 1 :]:
            if not hasattr(finder, "find_spec"):
                return None
            if spec := finder.find_spec(fullname, path, target):
                if type(spec.loader) is SourceFileLoader and _is_own(fullname, spec.origin):
                    spec.loader = _RecordingLoader(fullname, spec.loader.path)
                return spec
        return None


class _RecordingLoader(SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        with record.importing(module, self.get_data(self.path)):
            super().exec_module(module)


def _is_own(name: str, path: object) -> bool:
    if name.partition(".")[0] in ("drumline", "__main__", "__mp_main__") or not isinstance(path, str):
        return False
    return path.endswith(".py") and not is_installed(path)


record = Record()
