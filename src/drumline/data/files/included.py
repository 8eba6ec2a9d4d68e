"""The files that were sent with a submitted program. Each attempt has them in another folder, made anew."""

import contextlib
import functools
import os
import sys

import xxhash

from drumline.places.storage import File
from drumline.protocol.types import NONCE_VARIABLE
from drumline.runtime.context import current_worker, in_worker, is_submitted

_PROGRAM = "<program>/"
_LARGEST_BYTES = 64 << 20  # The most that `submit` sends.


def is_included(file: File) -> bool:
    return file.size <= _LARGEST_BYTES and bool(folder := _program_folder()) and file.path.startswith(folder)


def as_pinned(files: list[File]) -> list[File]:
    """An included one counts by its name, and has a digest of its bytes for its time."""
    if not (folder := _program_folder()):
        return files
    return [
        File(_PROGRAM + file.path.removeprefix(folder), file.size, _digest(*file[:3]))
        if is_included(file)
        else file
        for file in files
    ]


def may_name_included(pinned: bytes) -> bool:
    return _PROGRAM.encode() in pinned


def as_found(files: list[File]) -> list[File]:
    """The reverse. One that has other bytes by now keeps the digest, so a reader sees that it has changed."""
    return [_found(file) if file.path.startswith(_PROGRAM) else file for file in files]


def _found(pinned: File) -> File:
    file = File(_program_folder() + pinned.path.removeprefix(_PROGRAM), *pinned[1:3])
    with contextlib.suppress(OSError):
        if _digest(file.path, file.size, modified_ns := os.stat(file.path).st_mtime_ns) == pinned.modified_ns:
            return File(file.path, file.size, modified_ns)
    return file


@functools.lru_cache(maxsize=2**14)
def _digest(path: str, size: int, modified_ns: int) -> int:
    with contextlib.suppress(OSError), open(path, "rb") as file:
        return xxhash.xxh3_64_intdigest(file.read()) >> 1
    return modified_ns


def _program_folder() -> str:
    script = None
    if in_worker() and (sent := current_worker().environment.script):
        script = sent[0]
    elif is_submitted():
        script = sys.modules["__main__"].__file__
    return os.path.join(os.path.dirname(script), "") if script and os.environ.get(NONCE_VARIABLE) else ""
