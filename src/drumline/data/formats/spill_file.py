"""What a task has no room for, in a file on the node's disk."""

import contextlib
from collections.abc import Iterator
from typing import Any

import pyarrow as pa

from drumline.errors import OutOfSpaceError
from drumline.runtime.context import current_worker, in_worker
from drumline.system.encryption import ScratchFile


@contextlib.contextmanager
def spill_file() -> Iterator["SpillFile"]:
    with _using_disk():
        file = ScratchFile(current_worker().scratch if in_worker() else None)
    with contextlib.closing(file):
        yield SpillFile(file)


class SpillFile:
    def __init__(self, file: ScratchFile) -> None:
        self._file, self._starts = file, [0]

    def append(self, batch: Any) -> int:
        """Returns the batch's number."""
        with pa.ipc.new_stream(sink := pa.BufferOutputStream(), batch.schema) as writer:
            writer.write_batch(batch)
        with _using_disk():
            self._file.append(sink.getvalue())
        self._starts.append(self._file.size)
        return len(self._starts) - 2

    def read(self, number: int) -> Any:
        with _using_disk():
            data = self._file.read(self._starts[number], self._starts[number + 1])
        return pa.ipc.open_stream(pa.py_buffer(data)).read_next_batch()


@contextlib.contextmanager
def _using_disk() -> Iterator[None]:
    """So that the input is not taken for damaged, and perhaps skipped."""
    try:
        yield
    except OSError as error:
        raise OutOfSpaceError(f"large rows cannot be kept on the node's disk: {error}") from None
