"""Whose code a module is. The user's travels to workers, counts in fingerprints, and has its state saved.

A module is a library's if Python or an installed distribution put its file there. An editable install puts
none of its source anywhere, so it is the user's.
"""

import contextlib
import functools
import os
import re
import site
import sys
import sysconfig
from collections.abc import Sequence
from importlib.machinery import PathFinder
from pathlib import Path

# An environment that a node has built for a job has the node's own behind it.
_IS_BUILT = os.path.exists(os.path.join(sys.prefix, "pylock.toml"))
_BEHIND = [entry for entry in sys.path if _IS_BUILT and entry.endswith(("site-packages", "dist-packages"))]
# System package managers install here without leaving a record.
PYTHONS_FOLDERS = tuple(
    os.path.join(folder, "")
    for folder in (
        sysconfig.get_path("stdlib"),
        *site.getsitepackages(),
        site.getusersitepackages(),
        *_BEHIND,
    )
)
# An install has its version in the name. What a build leaves in a source tree has none.
_METADATA = re.compile(r"([^-]+)-.+\.(?:dist|egg)-info")
_TOP_LEVEL = re.compile(rb"^\w+(?=[/.\r\n]|$)", re.MULTILINE)
_adopted: set[str] = set()


def is_users(module: str | None) -> bool:
    """Say whether the module of this name is part of the program. One with no file goes with its package."""
    name = module or "__main__"
    package = name.partition(".")[0]
    if package == "drumline":
        return False
    if name == "__main__" or package in _adopted:
        return True
    while name:
        path = getattr(sys.modules.get(name), "__file__", None)
        # `torch.ops` and its like claim a bare file name.
        if isinstance(path, str) and (name == package or os.sep in path):
            return not is_installed(path)
        name = name.rpartition(".")[0]
    return package not in sys.stdlib_module_names


def is_installed_name(module: str) -> bool:
    """Say whether an import of this name, which need not have run, would give a library's module."""
    if (package := module.partition(".")[0]) in sys.modules:
        return not is_users(package)
    spec = PathFinder.find_spec(package) if package else None
    return is_installed(spec.origin) if spec and spec.origin else package in sys.stdlib_module_names


def installed_releases() -> set[str]:
    """The name and version of each distribution on the path."""
    return {folder for root in sys.path for _, folder in _distributions(os.path.join(root, ""))}


def adopt(module: str) -> None:
    """Count a module's package as the user's in this process, though it is installed."""
    _adopted.add(module.partition(".")[0])


@functools.cache
def is_installed(path: str) -> bool:
    """Say whether a module's file, or a package's folder, belongs to Python or to a distribution."""
    if path.startswith(PYTHONS_FOLDERS):
        return True
    try:
        path, roots = os.path.abspath(path), [os.path.join(os.path.abspath(entry), "") for entry in sys.path]
    except OSError:  # The working folder is gone.
        roots = [os.path.join(entry, "") for entry in sys.path]
    below = ((root, path.removeprefix(root)) for root in roots if path.startswith(root))
    return any(_metadata_of(root, re.split(r"[/.]", rest)[0]) for root, rest in below)


def installed_version(module: str, folders: Sequence[str] | None = None) -> str | None:
    """Of the distribution from which this process would import a module, without its build.

    The module is a top-level one, or part of a namespace package that has these folders.
    """
    metadata = _metadata_for(module, folders)
    return re.split(r"[-+]", metadata.stem)[1] if metadata else None


def _metadata_for(module: str, folders: Sequence[str] | None) -> Path | None:
    spec = PathFinder.find_spec(module.rpartition(".")[2], folders)
    if spec is None or spec.origin is None:
        return None
    root = Path(spec.origin).parents[module.count(".") + (spec.submodule_search_locations is not None)]
    metadata = _metadata_listing(root, spec.origin) if "." in module else _metadata_of(str(root), module)
    return root / metadata if metadata else None


def _metadata_listing(root: Path, file: str) -> str | None:
    entry = b"\n" + os.fsencode(os.path.relpath(file, root)) + b","
    for name, folder in _distributions(str(root)):
        if Path(file).relative_to(root).parts[0] in _packages(name, str(root / folder)):
            with contextlib.suppress(OSError):
                if entry in b"\n" + (root / folder / "RECORD").read_bytes():
                    return folder
    return None


@functools.cache
def _metadata_of(root: str, package: str) -> str | None:
    """Reads one record if the distribution is named like the package. `importlib.metadata` parses all."""
    named_alike_first = sorted(_distributions(root), key=lambda each: each[0] != package.lower())
    found = (
        folder for name, folder in named_alike_first if package in _packages(name, os.path.join(root, folder))
    )
    return next(found, None)


@functools.cache
def _distributions(root: str) -> list[tuple[str, str]]:
    try:
        return [(found[1].lower(), found[0]) for found in map(_METADATA.fullmatch, os.listdir(root)) if found]
    except OSError:
        return []


@functools.cache
def _packages(name: str, metadata: str) -> set[str]:
    for listing in "RECORD", "top_level.txt":
        try:
            return set(map(bytes.decode, set(_TOP_LEVEL.findall(Path(metadata, listing).read_bytes()))))
        except OSError:
            continue
    return {name}
