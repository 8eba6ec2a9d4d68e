"""The variables that a loop has changed, as checkpoints keep them.

Any of them may be a secret, so all are encrypted under the cluster's token, which the backup does not hold.
Under another token, one that a library's import had set comes from importing that library again.
"""

import contextlib
import functools
import importlib
import os
import sys
import traceback

import msgspec

from drumline.runtime.code.ownership import is_users
from drumline.training.member.state import sealing

set_by_imports: dict[str, tuple[str, str]] = {}  # By name: the library's module, and the value that it gave.


@functools.cache
def watch_imports() -> None:
    """An audit hook would see this too, but would slow every call of `id`."""
    putenv = os.putenv

    def noting(name: str | bytes, value: str | bytes, /) -> None:
        putenv(name, value)
        frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
        top = next((frame.f_globals for frame in frames if frame.f_code.co_name == "<module>"), {})
        is_importing = getattr(top.get("__spec__"), "_initializing", False)
        if is_importing and not is_users(module := top["__name__"]):
            set_by_imports[os.fsdecode(name)] = module, os.fsdecode(value)

    os.putenv = noting  # type: ignore[assignment]


def importer_of(name: str, value: str | None) -> str | None:
    module, given = set_by_imports.get(name, (None, None))
    return module if given == value else None


def seal(name: str, first: str | None, now: str | None) -> bytes:
    """`first` is its value where the loop began. None means that it was not set."""
    values = msgspec.msgpack.encode([None if each is None else os.fsencode(each) for each in (first, now)])
    return sealing.seal(values, name)


def value_to_restore(
    name: str,
    sealed: bytes,
    first: str | None,
    is_new_run: bool,
    importer: str | None = None,
) -> str | None:
    """A new run whose set-up gives another value than the saved run's did, such as a new key, keeps it."""
    if opened := sealing.unseal(sealed, name):
        values = msgspec.msgpack.decode(opened)
        saved_first, saved = (None if value is None else os.fsdecode(value) for value in values)
        return first if is_new_run and saved_first != first else saved
    if importer:
        with contextlib.suppress(ImportError):
            importlib.import_module(importer)
            return os.environ.get(name)
    sealing.require_old_token(f"the loop had changed ${name}")
    return first
