"""Files that the loop opened for writing. A new process opens each again."""

import contextlib
import gc
import io
import os
from typing import Any

_STREAMS = io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, io.FileIO
_AT_THE_END = "a", "at", "w", "wt"


def describe(obj: Any) -> tuple[Any, ...] | None:
    """The arguments for `reopen`, if it is such a file."""
    if not _is_written(obj):
        return None
    is_text = type(obj) is io.TextIOWrapper
    how = (obj.encoding, obj.errors, obj.line_buffering) if is_text else (None, None, type(obj) is io.FileIO)
    if is_text and obj.mode in _AT_THE_END:
        return obj.name, *how
    obj.flush()
    return obj.name, *how, obj.mode, obj.tell()


def reopen(
    name: str, encoding: str | None, errors: str | None, is_prompt: bool, mode: str = "a", position: int = 0
) -> Any:
    """Code that has run again may have opened it already. None if this machine has no such place.

    A prompt text file is buffered by the line, and a prompt binary one not at all.
    """
    classes = _STREAMS[:1] if encoding else _STREAMS[3:] if is_prompt else _STREAMS[1:3]
    buffering = -1 if not is_prompt else 1 if encoding else 0
    for each in gc.get_objects():
        if type(each) in classes and _is_written(each) and each.name == name:
            with contextlib.suppress(OSError):
                if os.path.samestat(os.fstat(each.fileno()), os.stat(name)):
                    return each
    try:
        os.makedirs(os.path.dirname(name) or ".", exist_ok=True)
        file = open(name, mode, buffering, encoding, errors, opener=_keeping)  # noqa: SIM115
    except OSError:
        return None
    if "a" not in mode:
        file.seek(position)
    return file


def _is_written(obj: Any) -> bool:
    with contextlib.suppress(ValueError, AttributeError):  # It is closed, or wraps no file.
        if type(obj) in _STREAMS and type(getattr(obj, "buffer", obj)) in _STREAMS:
            return bool(obj.writable() and obj.mode and isinstance(obj.name, str) and obj.seekable())
    return False


def _keeping(name: str, flags: int) -> int:
    return os.open(name, flags & ~(os.O_TRUNC | os.O_EXCL), 0o666)
