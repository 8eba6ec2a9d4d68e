"""The user's own modules reach workers on demand: a worker's import asks the driver for the source.

So nothing is scanned or bundled, and lazy imports need no special care.
"""

import contextlib
import linecache
import os
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from importlib.abc import MetaPathFinder
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from importlib.util import decode_source, find_spec
from itertools import accumulate
from pathlib import Path
from types import CodeType, ModuleType

import xxhash
from msgspec.structs import replace

from drumline.errors import Error
from drumline.protocol.types import SENT_VARIABLES
from drumline.runtime.code.library_versions import LibraryVersions
from drumline.runtime.code.ownership import (
    PYTHONS_FOLDERS,
    installed_version,
    is_installed,
)
from drumline.runtime.context import current_worker
from drumline.runtime.messages import Environment, FindModule, Module
from drumline.runtime.session.session_calls import call_in_session, call_patiently
from drumline.runtime.variables.environment import Asking, for_workers, has_fixed_classes, reading
from drumline.runtime.variables.following import follower
from drumline.runtime.variables.recording import record
from drumline.system.encryption import OLD_TOKEN_VARIABLE

stored_modules: dict[str, Module] = {}  # In a step, or for a stored call: as the program imported them.
served_names: set[str] = set()  # Of the modules that any session's workers have imported.


class ModuleLibrary(MetaPathFinder):
    """The driver's side. It serves each source as the program imported it, whatever is on disk later."""

    def __init__(self, on_reload: Callable[[], None]) -> None:
        self._on_reload, self.libraries = on_reload, LibraryVersions()
        # A program that is itself installed, as the demo is, still owns the modules beside it.
        beside = os.path.join(sys.path[0], "")
        is_inside = is_installed(beside) and beside not in PYTHONS_FOLDERS
        self._installed_program = (beside,) if is_inside else ()
        self._modules = dict(stored_modules)
        self.served: dict[str, str] = {}  # A digest of each module that a worker has imported.
        for name, module in list(sys.modules.items()):
            if (
                name != "__main__"
                and issubclass(type(module), ModuleType)
                and self._is_own(name, vars(module).get("__file__"))
            ):
                self.find(name)

    def environment(self, driver: str) -> Environment:
        working_dir = script = None
        with contextlib.suppress(OSError):
            working_dir = os.getcwd()
        if path := getattr(sys.modules["__main__"], "__file__", None):
            script = path, "".join(linecache.getlines(path))
        import_path = [os.path.abspath(entry) for entry in sys.path if entry or working_dir]
        return Environment(
            driver,
            [entry for entry in import_path if not self._is_installed(entry + os.sep)],
            [name for name in self._modules if name in sys.stdlib_module_names],
            script,
            [os.fsencode(str(word)) for word in sys.argv],
            {
                name: os.environ[name]
                for name in [
                    *os.environ.get(SENT_VARIABLES, "").split(),
                    OLD_TOKEN_VARIABLE,
                ]
                if name in os.environ
            },
        )

    def find(self, name: str) -> Module | None:
        if name not in self._modules and (module := self._read(name)):
            self._modules[name] = module
        return self._modules.get(name)

    def serve(self, request: FindModule) -> Module | None:
        if digest := self.digest(name := request.name):
            self.served[name] = digest
            served_names.add(name)
        elif request.version and (objection := self.libraries.objection(name, request.version, request.node)):
            return Module(None, b"", None, refusal=objection)
        if (module := self.find(name)) is None or name not in sys.modules or name in stored_modules:
            return module
        if imported := record.modules.get(name):
            read = for_workers(imported.module, module.source, imported.environment)
            asks = imported.environment is None and has_fixed_classes(imported.module)
            module = replace(module, environment=read, asks_for_environment=asks)
        if imported and imported.before is not None:
            return replace(module, before=imported.before, after=imported.after)
        if imported and imported.was_edited(module.source):
            advice = "Reload the module, or import drumline before it"
            return replace(
                module, refusal=f"{module.path} has changed since the program imported it. {advice}"
            )
        return module

    def digest(self, name: str) -> str | None:
        return xxhash.xxh3_64_hexdigest(module.source) if (module := self.find(name)) else None

    @contextlib.contextmanager
    def watching_reloads(self) -> Iterator[None]:
        sys.meta_path.insert(0, self)
        record.on_patched.append(on_patched := partial(self.find_spec, path=None))
        try:
            yield
        finally:
            record.on_patched.remove(on_patched)
            with contextlib.suppress(ValueError):
                sys.meta_path.remove(self)

    def find_spec(self, fullname: str, path: Sequence[str] | None, target: ModuleType | None = None) -> None:
        """Finds nothing, but sees the program import a module again, as `importlib.reload` does."""
        if objection := self.libraries.objection_to_program(fullname, path):
            raise Error(objection)
        if (known := self._modules.get(fullname)) and known.path:
            with contextlib.suppress(OSError):
                if (source := Path(known.path).read_bytes()) != known.source or target:
                    self._modules[fullname] = Module(known.path, source, known.package_path)
                    self._on_reload()

    def _is_own(self, name: str, path: object) -> bool:
        if name.partition(".")[0] == "drumline" or not isinstance(path, str):
            return False
        return path.endswith(".py") and not self._is_installed(path)

    def _is_installed(self, path: str) -> bool:
        return is_installed(path) and not path.startswith(self._installed_program)

    def _read(self, name: str) -> Module | None:
        if name in sys.modules:
            attributes = getattr(sys.modules[name], "__dict__", {})
            path, folders = attributes.get("__file__"), attributes.get("__path__")
        elif spec := self._locate(name):
            path, folders = spec.origin, spec.submodule_search_locations
        else:
            # Test runners load a module by its path, and may leave out the packages above it.
            # Each new worker asks for every optional import that fails, and a loop would take 1.5 ms.
            has_children = f" {name}." in " ".join(["", *sys.modules])
            return Module(None, b"", []) if has_children else None
        package_path = None if folders is None else [os.path.abspath(folder) for folder in folders]
        if path is None and package_path is not None:
            installed = any(map(self._is_installed, package_path))
            return None if installed else Module(None, b"", package_path)
        if path is None or not self._is_own(name, path):
            return None
        imported = record.modules.get(name) if name in sys.modules else None
        try:
            source = imported.source if imported else Path(path).read_bytes()
            return Module(os.path.abspath(path), source, package_path)
        except OSError:
            return None

    def _locate(self, name: str) -> ModuleSpec | None:
        """Search without importing anything."""
        parent, _, child = name.rpartition(".")
        if not parent:
            return find_spec(name)
        package = self.find(parent)
        if package is None or not package.package_path:
            return None
        # By its last name alone, or a namespace package would look for its parent in `sys.modules`.
        spec = PathFinder.find_spec(child, package.package_path)
        if spec and spec.origin is None:
            folders = [os.path.join(folder, child) for folder in package.package_path]
            spec.submodule_search_locations = [folder for folder in folders if os.path.isdir(folder)]
        return spec


def _remember_lines(path: str, text: str) -> None:
    """Let tracebacks show the code that ran, whatever is at that path on this machine."""
    linecache.cache[path] = len(text), None, text.splitlines(keepends=True), path


class _ShippedLoader(SourceFileLoader):
    """Runs the driver's text, whatever source or bytecode is at that path on this machine."""

    def __init__(self, name: str, path: str, module: Module) -> None:
        super().__init__(name, path)
        self._source, self._module = module.source, module

    def exec_module(self, module: ModuleType) -> None:
        follower.run_import(module, self._source, self._execute, self._module.before, self._module.after)

    def _execute(self, module: ModuleType) -> None:
        given, asks = self._module.environment, self._module.asks_for_environment
        given = Asking(given, partial(call_in_session, None)) if asks else given
        with reading(module, given) if given or asks else contextlib.nullcontext():
            super().exec_module(module)

    def get_data(self, path: str) -> bytes:
        return self._source if path == self.path else super().get_data(path)

    def get_code(self, fullname: str) -> CodeType:
        _remember_lines(self.path, decode_source(self._source))
        return self.source_to_code(self._source, self.path)


class _DriverFinder(MetaPathFinder):
    def __init__(self, environment: Environment) -> None:
        self._standard = sys.stdlib_module_names - set(environment.shadowing)
        self._shipped: set[str] = set()

    def find_spec(
        self, fullname: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        parent = fullname.rpartition(".")[0]
        if parent and parent not in self._shipped:
            packages = accumulate(parent.split("."), "{}.{}".format)
            if path and all(getattr(sys.modules.get(each), "__file__", "") is None for each in packages):
                _compare(fullname, installed_version(fullname, list(path)))  # Of a namespace package.
            return None
        if fullname in self._standard:
            return None
        request = FindModule(
            fullname, current_worker().node.id, None if parent else installed_version(fullname)
        )
        if (module := call_patiently(None, request)) is None:
            return None
        if module.refusal:
            raise Error(module.refusal)
        self._shipped.add(fullname)
        return spec_of(fullname, module)


def spec_of(name: str, module: Module) -> ModuleSpec:
    spec = ModuleSpec(
        name, _ShippedLoader(name, module.path, module) if module.path else None, origin=module.path
    )
    spec.has_location = module.path is not None
    spec.submodule_search_locations = module.package_path
    return spec


def _compare(name: str, version: str | None) -> None:
    """Raises if the job's program or another of its workers has another version."""
    module = version and call_patiently(None, FindModule(name, current_worker().node.id, version))
    if module and module.refusal:
        raise Error(module.refusal)


_preloaded: dict[str, str | None] = {}  # By each library that a warm parent has imported, its version.


def note_preloaded(modules: Iterable[str]) -> None:
    """In a warm parent, so that no worker pays for reading the versions."""
    for name in modules:
        if "." not in name and name not in sys.stdlib_module_names:
            _preloaded[name] = installed_version(name)


def compare_preloaded() -> None:
    """The node imported them before it knew the job."""
    for name, version in _preloaded.items():
        _compare(name, version)


def adopt_environment(environment: Environment) -> None:
    """The worker's side."""
    sys.argv = [os.fsdecode(word) for word in environment.argv] or [""]
    if environment.variables:
        os.environ.update(environment.variables)
        time.tzset()
    if environment.script:
        _remember_lines(*environment.script)
    python_path = environment.variables.get("PYTHONPATH", "").split(os.pathsep)
    sys.path[:0] = filter(os.path.isabs, python_path)
    sys.path += [entry for entry in environment.import_path if entry not in sys.path]
    sys.meta_path.insert(0, _DriverFinder(environment))
