"""Keeps the set-up code of a member on trial from destroying files that the running gang has written."""

import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any


class FileGuard:
    """Until `lift`, calls `refuse` before Python empties, removes or renames what this process did not make.

    `refuse` must not return. An audit hook cannot be removed, so only members on trial get one.
    """

    def __init__(self, refuse: Callable[[str], object]) -> None:
        self._refuse = refuse
        self._made: set[Path] = set()
        checks: dict[str, Callable[..., None]] = {
            "open": self._on_open,
            "os.mkdir": lambda path, _, dir_fd: self._on_make(_resolved(path, dir_fd)),
            "os.truncate": lambda path, _: self._on_open(path, None, os.O_TRUNC),
            "os.remove": lambda path, dir_fd: self._check("remove", _resolved(path, dir_fd)),
            "os.rmdir": lambda path, dir_fd: self._check("remove", _resolved(path, dir_fd)),
            "os.rename": self._on_rename,
        }

        def hook(event: str, arguments: tuple[Any, ...]) -> None:  # A method would cost more for each event.
            if event in checks:
                checks[event](*arguments)

        self.lift = checks.clear
        sys.addaudithook(hook)

    def _on_open(self, path: Any, _: object, flags: int) -> None:
        if isinstance(path, int) or not flags & (os.O_CREAT | os.O_TRUNC):
            return
        file = _resolved(path)
        self._on_make(file)
        if flags & os.O_TRUNC and os.path.isfile(file) and os.path.getsize(file):
            self._check("overwrite", file)

    def _on_rename(self, source: Any, target: Any, source_dir_fd: int, target_dir_fd: int) -> None:
        self._check("rename", _resolved(source, source_dir_fd))
        self._check("overwrite", _resolved(target, target_dir_fd))

    def _on_make(self, path: Path) -> None:
        if not os.path.lexists(path):
            self._made.add(path)

    def _check(self, verb: str, path: Path) -> None:
        is_own = "__pycache__" in path.parts or not self._made.isdisjoint((path, *path.parents))
        if not is_own and os.path.lexists(path):
            self._refuse(f"its set-up code would {verb} {path}")


def _resolved(path: Any, dir_fd: int = -1) -> Path:
    """An absolute path, with the links among its folders followed."""
    folder, name = os.path.split(os.path.join(f"/proc/self/fd/{dir_fd}" * (dir_fd >= 0), os.fsdecode(path)))
    return Path(os.path.realpath(folder), name)
