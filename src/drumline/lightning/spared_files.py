"""Keeps `ModelCheckpoint`'s files through the end of an epoch that a longer run will go on with."""

import contextlib
import os
from collections.abc import Iterable, Iterator
from posixpath import split

from lightning.fabric.utilities.cloud_io import get_filesystem

from drumline.training.member.handle import Gang


class SparedFiles:
    """Lightning judges that part of an epoch like a whole one, and may replace or remove the best file."""

    def __init__(self, gang: Gang) -> None:
        self._gang = gang
        self._hidden: dict[str, str] = {}

    @contextlib.contextmanager
    def sparing(self, paths: Iterable[str], step: int) -> Iterator[None]:
        """`step` is the one at which the run has ended."""
        self._hidden = self._hidden_names(paths, step)
        yield
        self._hidden = {}

    def set_aside(self, path: str) -> None:
        """Call before the file is replaced or removed. An earlier start may have done both."""
        if (hidden := self._hidden.pop(path, None)) and not get_filesystem(hidden).exists(hidden):
            _rename(path, hidden)

    def bring_back(self, paths: Iterable[str], step: int) -> None:
        for path, hidden in self._hidden_names(paths, step).items():
            if get_filesystem(hidden).exists(hidden):
                _rename(hidden, path)

    def _hidden_names(self, paths: Iterable[str], step: int) -> dict[str, str]:
        tag = f"{self._gang.adapter.tracker.series:x}.{step}"
        parts = {path: split(path) for path in paths if self._gang.rank == 0}
        return {path: f"{folder or '.'}/.{name}.{tag}" for path, (folder, name) in parts.items()}


def _rename(source: str, target: str) -> None:
    files = get_filesystem(source)
    # A local `mv` would try to read a missing file, which the watch on the loop's files refuses.
    move = os.replace if "local" in files.protocol else files.mv
    with contextlib.suppress(FileNotFoundError):  # It lies on another machine, or lost steps have moved it.
        move(files._strip_protocol(source), files._strip_protocol(target))
