"""Named points in a job, at which a test can make its processes wait."""

import os
import time
from pathlib import Path


class Gates:
    """Each gate is open until it is shut."""

    def __init__(self, folder):
        self._folder = Path(folder)

    # In the job.

    def pass_through(self, point):
        with open(self._folder / f"{point}.passed", "a") as file:
            file.write(".")
        if (shut := self._folder / f"{point}.shut").exists():
            with open(self._folder / f"{point}.waiting", "a") as file:
                file.write(f"{os.getpid()}\n")
            while shut.exists():
                time.sleep(0.005)

    # In the test.

    def shut(self, point):
        (self._folder / f"{point}.waiting").write_text("")
        (self._folder / f"{point}.shut").touch()

    def open(self, point):
        (self._folder / f"{point}.shut").unlink()

    def waiting(self, point):
        """The processes that have come to the gate since it was shut."""
        return [int(pid) for pid in (self._folder / f"{point}.waiting").read_text().split()]

    def passed(self, pattern):
        """How many gates of such a name have been come to."""
        return len(list(self._folder.glob(f"{pattern}.passed")))

    def passes(self, point):
        path = self._folder / f"{point}.passed"
        return path.stat().st_size if path.exists() else 0
