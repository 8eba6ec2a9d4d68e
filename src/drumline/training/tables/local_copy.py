"""A saved table's copy on this machine's disk. The kernel keeps as much of it in memory as has room."""

import fcntl
import mmap
import os
import tempfile
from collections.abc import Callable, Iterable
from typing import IO

import numpy as np

from drumline.errors import DataLostError
from drumline.runtime.context import current_worker, in_worker
from drumline.system import encryption


class LocalCopy:
    """By key. Each row ends in its checksum, so a lookup reads no more of the disk to check it.

    For the same reason, rows are encrypted in counter mode. One key serves only one content.
    """

    def __init__(self, name: str, content: str, width: int, read: Callable[[], Iterable[bytes]]) -> None:
        self._name, self._content, self._width, self._read = name, content, width, read
        self._words: np.ndarray | None = None
        self._inode: int | None = None
        self._key = b""

    def take(self, keys: np.ndarray) -> np.ndarray:
        for is_damaged in False, True:
            if is_damaged or self._words is None:
                self._words = self._open()
            words = self._words.take(keys, 0) ^ self._keystream(keys)
            if np.array_equal(_checksums(words[:, :-1], keys), words[:, -1]):
                return np.array(words[:, :-1]).view(np.float32)
        raise DataLostError(f"this machine's disk has twice changed its copy of the table {self._name!r}")

    def _open(self) -> np.ndarray:
        """Any copy but the one that this process had."""
        if not in_worker():
            self._key = encryption.new_key()
            with tempfile.TemporaryFile() as unnamed:
                self._write(unnamed)
                return self._map(unnamed)
        worker = current_worker()
        path = worker.scratch / f"table-{worker.node.incarnation}-{self._content}"  # It is never fsynced.
        self._key = encryption.derive(encryption.tokens()[0], path.name.encode())
        with path.with_suffix(".lock").open("ab") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if path.exists() and path.stat().st_ino == self._inode:
                path.unlink()
            if not path.exists():
                try:
                    with (draft := path.with_suffix(".draft")).open("wb") as written:
                        self._write(written)
                    draft.rename(path)
                finally:
                    draft.unlink(missing_ok=True)
            with path.open("rb") as file:
                return self._map(file)

    def _write(self, file: IO[bytes]) -> None:
        first = 0
        for blob in self._read():
            words = np.frombuffer(blob, np.uint32).reshape(-1, self._width)
            keys = np.arange(first, first := first + len(words))
            file.write((np.column_stack([words, _checksums(words, keys)]) ^ self._keystream(keys)).tobytes())
        file.flush()

    def _keystream(self, keys: np.ndarray) -> np.ndarray:
        blocks = self._width // 4 + 1  # Of four words, for a row and its checksum.
        counters = np.empty((len(keys), blocks, 2), np.uint64)
        counters[..., 0], counters[..., 1] = keys[:, None], np.arange(blocks)
        stream = encryption.keystream(counters.reshape(-1).view(np.uint8).data, self._key)
        return np.frombuffer(stream, np.uint32).reshape(-1, 4 * blocks)[:, : self._width + 1]

    def _map(self, file: IO[bytes]) -> np.ndarray:
        (memory := mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)).madvise(mmap.MADV_RANDOM)
        self._inode = os.fstat(file.fileno()).st_ino
        return np.frombuffer(memory, np.uint32).reshape(-1, self._width + 1)


def _checksums(words: np.ndarray, keys: np.ndarray) -> np.ndarray:
    """Odd factors let no change of one word pass, and the key shows zeros or another row."""
    factors = np.arange(1, 2 * words.shape[1], 2, dtype=np.uint32) * np.uint32(0x9E3779B1)
    return np.asarray(words @ factors + ~keys.astype(np.uint32))
