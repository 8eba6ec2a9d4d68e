"""Keeps `ModelCheckpoint`'s files through the end of an epoch that a longer run will go on with."""

import contextlib
import os
from collections.abc import Iterable, Iterator
from posixpath import split

from fsspec.core import url_to_fs  # type: ignore[import-untyped]
from fsspec.implementations.local import LocalFileSystem  # type: ignore[import-untyped]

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
        if (hidden := self._hidden.pop(path, None)) and not url_to_fs(hidden)[0].exists(hidden):
            _rename(path, hidden)

    def bring_back(self, paths: Iterable[str], step: int) -> None:
        for path, hidden in self._hidden_names(paths, step).items():
            if url_to_fs(hidden)[0].exists(hidden):
                _rename(hidden, path)

    def _hidden_names(self, paths: Iterable[str], step: int) -> dict[str, str]:
        tag = f"{self._gang.adapter.tracker.series:x}.{step}"
        parts = {path: split(path) for path in paths if self._gang.rank == 0}
        return {path: f"{folder or '.'}/.{name}.{tag}" for path, (folder, name) in parts.items()}


def _rename(source: str, target: str) -> None:
    (files, source), (_, target) = url_to_fs(source), url_to_fs(target)
    with contextlib.suppress(FileNotFoundError):  # It lies on another machine, or lost steps have moved it.
        # A local `mv` would try to read a missing file, which the watch on the loop's files refuses.
        (os.replace if isinstance(files, LocalFileSystem) else files.mv)(source, target)
