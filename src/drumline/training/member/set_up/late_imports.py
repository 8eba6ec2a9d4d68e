"""The user's modules that functions import in their bodies, as the record of set-up has them."""

import contextlib
import dis
import functools
import sys
import warnings
from collections.abc import Iterable, Iterator
from importlib.util import resolve_name
from types import CodeType
from typing import Any

from xxhash import xxh3_64_hexdigest

from drumline.runtime.code.ownership import is_installed_name
from drumline.runtime.context import current_worker
from drumline.runtime.messages import FindModule
from drumline.runtime.session.session_calls import call_patiently
from drumline.training.member.carried.bytecode import imported_names
from drumline.training.member.carried.kinds import Globals
from drumline.training.repeats import digest_of_code

IMPORTED, UNIMPORTED = ".<import>", ".<module>"  # They follow the module's name in a step of the record.


def modules_of(found: Globals) -> dict[str, Any]:
    """By step. One that has yet to be imported must not run early, so it is a digest of its code."""
    if not imported_names(found.code):
        return {}
    modules: dict[str, Any] = {}
    for name in _imports(dis.get_instructions(found.code), found.namespace.get("__package__")):
        if sys.modules.get(name):
            modules[name + IMPORTED] = sys.modules[name]
        elif _source_of(name):
            modules[name + UNIMPORTED] = xxh3_64_hexdigest(repr(_with_imports([name])).encode())
    return modules


def module_in(step: object) -> str | None:
    """None for any other step."""
    return step.rpartition(".")[0] if type(step) is str and step.endswith((IMPORTED, UNIMPORTED)) else None


def unimported_behind(steps: Iterable[object]) -> list[str]:
    """Those modules that have yet to be imported, with the user's that they import in turn."""
    names = [
        step.removesuffix(UNIMPORTED) for step in steps if type(step) is str and step.endswith(UNIMPORTED)
    ]
    return list(_with_imports(list(dict.fromkeys(names))))


def _with_imports(names: list[str]) -> dict[str, str]:
    digests = {}
    for each in names:
        if source := _source_of(each):
            digests[each] = source[0]
            names += [other for other in source[1] if other not in names]
    return digests


@functools.cache
def _source_of(name: str) -> tuple[str, list[str]] | None:
    """Its digest and its imports, if the program has such a module."""
    if not (module := call_patiently(None, FindModule(name, current_worker().node.id, None))):
        return None
    package = name if module.package_path is not None else name.rpartition(".")[0]
    names: list[str] = []
    with contextlib.suppress(SyntaxError, ValueError), warnings.catch_warnings(action="ignore"):
        names += dict.fromkeys(_imports(dis.get_instructions(compile(module.source, name, "exec")), package))
    return digest_of_code(module.source), names


def _imports(instructions: Iterable[dis.Instruction], package: str | None) -> Iterator[str]:
    """The names that may be modules of the user's, with the packages above them."""
    before: list[Any] = [0, None]  # An import's level, and what follows its `from`.
    for each in instructions:
        if type(each.argval) is CodeType:
            yield from _imports(dis.get_instructions(each.argval), package)
        elif each.opname == "IMPORT_NAME":
            with contextlib.suppress(ImportError):
                name = resolve_name("." * before[0] + each.argval, package)
                if name != "__main__" and not is_installed_name(name):
                    yield from (name.rsplit(".", up)[0] for up in range(name.count("."), -1, -1))
                    yield from (f"{name}.{part}" for part in before[1] or ())
        if each.opname != "EXTENDED_ARG":
            before = [before[1], each.argval]
