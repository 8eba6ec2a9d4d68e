"""Whose memory an array lies in. A file is not the process's state, so no restore may write to it."""

import gc
import os
import sys
import weakref
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np


class MappedFile(NamedTuple):
    path: str
    inode: int
    is_writable: bool
    pages: range  # The mapping's addresses.


emptied: set[str] = set()  # The files that set-up has made or emptied. They hold nothing of the user's.
_found: dict[tuple[int, int], MappedFile | None] = {}  # By a live array's id and address.


def file_of(array: Any) -> MappedFile | None:
    """None for the process's own memory, as are a private mapping and shared memory that it made."""
    if not (address := _foreign_address(array)):
        return None
    if (key := (id(array), address)) not in _found:
        _found[key] = _file_at(address)
        weakref.finalize(array, _found.pop, key, None)
    return _found[key]


def writable_file_of(array: Any) -> MappedFile | None:
    return file if (file := file_of(array)) and file.is_writable else None


def writable_files() -> list[MappedFile]:
    found = map(_mapping_in, Path("/proc/self/maps").read_bytes().splitlines())
    return [file for file in found if file and file.is_writable]


def emptied_file_of(array: Any) -> MappedFile | None:
    """It counts as the process's own memory, though others can map it too."""
    file = _mapping_at(address) if emptied and (address := _foreign_address(array)) else None
    return file if file and file.path in emptied else None


def is_address(number: int) -> bool:
    """Say whether this process has memory there, as it has at an `id` or a thread's `get_ident`."""
    return 2**45 <= number < 2**48 and not number % 8 and _line_for(number) is not None


def _foreign_address(array: Any) -> int:
    """Zero if its library is known to have allocated it."""
    if isinstance(array, np.ndarray):
        root = array
        while isinstance(root.base, np.ndarray):
            root = root.base
        if isinstance(root, np.memmap) and root.mode == "w+" and root.filename:
            emptied.add(os.path.realpath(root.filename))
        is_own = root.flags.owndata or type(getattr(root.base, "obj", root.base)) in (bytes, bytearray)
        return int(array.ctypes.data) if array.size and not is_own else 0
    is_lazy = isinstance(array, (torch := sys.modules["torch"]).nn.parameter.UninitializedTensorMixin)
    if is_lazy or array.layout is not torch.strided or not array.is_cpu or array.is_nested:
        return 0
    return 0 if array.untyped_storage().resizable() else int(array.data_ptr())


def _file_at(address: int) -> MappedFile | None:
    if not ((file := _mapping_at(address)) and file.is_writable):
        return file
    has_no_name = not file.path.startswith("/") or file.path.endswith(" (deleted)")
    return None if has_no_name or file.path in emptied or _is_own_block(file.path) else file


def _mapping_at(address: int) -> MappedFile | None:
    return _mapping_in(line) if (line := _line_for(address)) else None


def _mapping_in(line: bytes) -> MappedFile | None:
    """None if it is private and writable."""
    span, rights, _, _, inode, *path = os.fsdecode(line).split(maxsplit=5)
    if "w" in rights and "p" in rights:
        return None
    return MappedFile(
        "".join(path), int(inode), "w" in rights, range(*(int(at, 16) for at in span.split("-")))
    )


def _line_for(address: int) -> bytes | None:
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        start, _, end = line[: line.index(b" ")].partition(b"-")
        if address < int(end, 16):
            return line if address >= int(start, 16) else None
    return None


def _is_own_block(path: str) -> bool:
    if not (path.startswith("/dev/shm/") and (module := sys.modules.get("multiprocessing.shared_memory"))):
        return False
    blocks = (each for each in gc.get_objects() if issubclass(type(each), module.SharedMemory))
    return any(path == f"/dev/shm/{each.name}" and each._flags & os.O_CREAT for each in blocks)
