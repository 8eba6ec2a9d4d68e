"""Keeps a later step's file while an earlier run writes it again, in case that step is then passed over.

A copy lies beside the file, so it outlasts the program's machine. Its name has both contents' digests.
"""

import contextlib
import functools
import glob
import hashlib
import os
import shutil
import tempfile
from collections.abc import Iterable, Iterator, Mapping

from drumline.errors import ResumeError
from drumline.runtime.reruns import files
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.reruns.retries import checks_at_end


class Shelf:
    def __init__(self, log: JobLog) -> None:
        self.outputs: set[str] = set()  # Of the runs that this attempt has come to.
        self.repeated: dict[str, str] = {}  # A digest of each, as the last repeated ending left it.
        self._label = f"drumline-{_short(log.nonce or log.session.caller.job)}"
        checks_at_end.add(self._check_end)

    @contextlib.contextmanager
    def keeping(self, names: Iterable[str]) -> Iterator[None]:
        self.outputs.update(names := list(names))
        copies = {name: files.beside(name, f"{self._label}-{_short(files.digest(name))}-") for name in names}
        for name, copy in copies.items():
            shutil.copy2(files.path_of(name), copy)
        try:
            yield
        finally:
            for name, copy in copies.items():
                os.replace(copy, copy + _short(files.digest(name)))

    @contextlib.contextmanager
    def copying(self, names: Iterable[str]) -> Iterator[dict[str, str]]:
        """Gives the path of each file's copy. A small one's lies elsewhere, so its folder may be cleared."""
        with tempfile.TemporaryDirectory(prefix="drumline-") as apart:
            copies = {
                name: f"{apart}/{at}" if files.is_small(name) else files.beside(name, f"{self._label}.copy")
                for at, name in enumerate(names)
            }
            try:
                for name, copy in copies.items():
                    shutil.copy2(files.path_of(name), copy)
                yield copies
            finally:
                for copy in copies.values():
                    with contextlib.suppress(FileNotFoundError):
                        os.unlink(copy)

    @contextlib.contextmanager
    def restoring(self, names: Iterable[str], logs: Iterable[str] = ()) -> Iterator[None]:
        """Those of the files that are there get their present contents back at the end.

        A log that has only grown stays, since others may have it open.
        """
        whole = {name for name in names if os.path.isfile(files.path_of(name))}
        with self.copying(whole | set(filter(files.is_small, logs))) as copies:
            try:
                yield
            finally:
                self.restore({e: copy for e, copy in copies.items() if e in whole or not _has_grown(e, copy)})

    def restore(self, copies: Mapping[str, str]) -> None:
        for name, copy in copies.items():
            if files.digest(name) != files.digest(copy):
                os.makedirs(os.path.dirname(path := os.path.realpath(files.path_of(name))), exist_ok=True)
                os.replace(shutil.move(copy, files.beside(path, f"{self._label}.back")), path)

    def put_back(self, digests: Mapping[str, str]) -> None:
        """The program has come to the step that left these contents. An unfinished run has no digests."""
        for name, digest in digests.items():
            for copy in self._copies(name):
                if not digest or files.has(copy, digest):
                    os.replace(copy, files.path_of(name))

    def changed_since(self, time: float) -> dict[str, str]:
        changed = (name for name in list(self.outputs) if files.changed_at(name) >= time - files.CLOCK_LAG_S)
        return {name: files.digest(name) for name in changed}

    def _copies(self, name: str) -> list[str]:
        return glob.glob(glob.escape(files.beside(name, self._label)) + "-*-*")

    def _check_end(self) -> None:
        undone = []
        for name in self.outputs:
            for copy in self._copies(name):
                *_, kept, written = copy.split("-")
                if written == _short(files.digest(name)) != kept:
                    os.replace(copy, files.path_of(name))
                    undone.append(name)
                else:
                    os.unlink(copy)
        if undone:
            raise ResumeError(
                f"the program was started again, and a run wrote {undone[0]} once more, over a later step's "
                "version. That step was then skipped, so the program may have used the wrong file. It is put "
                "back. Give each step its own file, or put the later one in a call of dl.once"
            )


def _has_grown(name: str, copy: str) -> bool:
    with contextlib.suppress(OSError), open(files.path_of(name), "rb") as now, open(copy, "rb") as before:
        return (content := before.read()) == now.read(len(content))
    return False


def _short(text: str) -> str:
    return hashlib.sha1(text.encode()).hexdigest()[:10]


@functools.cache
def shelf_of(log: JobLog) -> Shelf:
    return Shelf(log)
