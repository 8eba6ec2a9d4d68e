"""Finds the user's modules that an import would run, without running them."""

import ast
import contextlib
import functools
from collections.abc import Iterable, Iterator
from importlib.machinery import PathFinder
from importlib.util import resolve_name
from pathlib import Path

from drumline.runtime.imports.uses import imported_by, parsed
from drumline.runtime.ownership import is_installed


def sources_behind(imports: Iterable[tuple[str, str | None]]) -> Iterator[bytes]:
    """Each import comes with the package that it is relative to."""
    pending, seen = list(imports), set()
    for name, package in pending:
        with contextlib.suppress(ImportError, OSError):
            folders, parts = None, resolve_name(name, package).split(".")
            if parts[0] == "drumline":  # It is not the user's, even if it is run from a checkout.
                continue
            for count, part in enumerate(parts, 1):
                if not (spec := PathFinder.find_spec(part, folders)) or is_installed(spec.origin or "/-"):
                    break
                if spec.origin and spec.origin not in seen and spec.origin.endswith(".py"):
                    seen.add(spec.origin)
                    yield (source := Path(spec.origin).read_bytes())
                    parent = ".".join(parts[: count - (spec.submodule_search_locations is None)])
                    pending += ((each, parent) for each in _imports(source))
                folders = list(spec.submodule_search_locations or ())


@functools.cache
def _imports(source: bytes) -> list[str]:
    return [name for node in ast.walk(parsed(source)) for name in imported_by(node)]


@functools.cache
def words_in(source: bytes) -> frozenset[str]:
    """All names that it mentions, with the parts of what it imports."""
    nodes = list(ast.walk(parsed(source)))
    names = {getattr(each, "id", "") or getattr(each, "attr", "") for each in nodes}
    return frozenset(names).union(*(each.split(".") for each in _imports(source)))
