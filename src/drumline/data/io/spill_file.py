"""What a reader has no room for, in a file on the node's disk."""

import contextlib
import io
import mmap
import os
import tempfile
from collections.abc import Iterable, Iterator
from functools import cached_property
from typing import IO, Any

import pyarrow as pa

from drumline.errors import OutOfSpaceError
from drumline.runtime.context import current_worker, in_worker

_COPIED_BYTES = 4 << 20


@contextlib.contextmanager
def spill_file() -> Iterator["SpillFile"]:
    with _scratch_file() as file:
        yield SpillFile(file)


@contextlib.contextmanager
def sparse_copy(stream: io.BufferedIOBase, ranges: Iterable[tuple[int, int]]) -> Iterator[str]:
    """The path of a file that has only these ranges of the stream, each in its place."""
    with _scratch_file() as file:
        for start, stop in ranges:
            file.seek(stream.seek(start))
            for at in range(start, stop, _COPIED_BYTES):
                _write(file, stream.read(min(_COPIED_BYTES, stop - at)))
        yield f"/proc/self/fd/{file.fileno()}"


def _write(file: IO[bytes], data: bytes) -> None:
    left = memoryview(data)
    with _using_disk():
        while left:
            left = left[file.write(left) :]


@contextlib.contextmanager
def _scratch_file() -> Iterator[IO[bytes]]:
    """It has no name, so it also goes if the process is killed."""
    with contextlib.ExitStack() as cleanup:
        with _using_disk():
            folder = current_worker().scratch if in_worker() else None
            file = cleanup.enter_context(tempfile.TemporaryFile(dir=folder, buffering=0))
        yield file


class SpillFile:
    """All batches are appended before any is read."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file, self._starts = file, [0]

    def append(self, batch: Any) -> int:
        """Returns the batch's number."""
        with pa.ipc.new_stream(sink := pa.BufferOutputStream(), batch.schema) as writer:
            writer.write_batch(batch)
        _write(self._file, sink.getvalue())
        self._starts.append(self._file.tell())
        return len(self._starts) - 2

    def read(self, number: int) -> Any:
        start, stop = self._starts[number : number + 2]
        with _using_disk():
            return _batch(os.pread(self._file.fileno(), stop - start, start))

    def take(self, number: int, rows: Any) -> Any:
        """Some rows of a batch, for which only their pages are read."""
        start, stop = self._starts[number : number + 2]
        taken = _batch(memoryview(self._mapped)[start:stop]).take(rows)
        self._mapped.madvise(mmap.MADV_DONTNEED)  # The kernel may still cache the pages.
        return taken

    @cached_property
    def _mapped(self) -> mmap.mmap:
        with _using_disk():
            return mmap.mmap(self._file.fileno(), 0, prot=mmap.PROT_READ)


def _batch(data: bytes | memoryview) -> Any:
    return pa.ipc.open_stream(pa.py_buffer(data)).read_next_batch()


@contextlib.contextmanager
def _using_disk() -> Iterator[None]:
    """So that the input is not taken for damaged, and perhaps skipped."""
    try:
        yield
    except OSError as error:
        raise OutOfSpaceError(f"a large row group cannot be kept on the node's disk: {error}") from None
