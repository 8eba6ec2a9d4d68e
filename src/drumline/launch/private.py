"""A cluster that belongs to one program, and ends with it."""

import atexit
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from drumline.launch.discovery import Endpoint
from drumline.launch.folder import ClusterFolder
from drumline.launch.local import LocalCluster, Wishes

_open_clusters: set["PrivateCluster"] = set()


class PrivateCluster:
    """Ready on return. Only this process holds the lifeline, so the kernel cuts it however the program ends.

    The daemons then end by themselves, and the sweeper ends those that cannot and removes the folder.
    """

    def __init__(
        self, nodes: int | None = None, slots: int | None = None, memory: str | int | None = None
    ) -> None:
        wishes = Wishes(nodes, slots, memory)
        self.dir = Path(tempfile.mkdtemp(prefix="drumline-"))
        lifeline_end, self._lifeline = os.pipe()
        presence_end, presence = os.pipe()  # Open for as long as any daemon lives.
        self._cluster = LocalCluster(ClusterFolder(self.dir), lifeline_end, [presence])
        self._sweeper = subprocess.Popen(
            [sys.executable, "-P", "-m", "drumline.launch.sweeper", str(self.dir), str(presence_end)],
            stdin=lifeline_end,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            pass_fds=[presence_end],
            start_new_session=True,
        )
        _open_clusters.add(self)
        try:
            self.shape = self._cluster.up(wishes)
        except BaseException:
            self.close()
            raise
        finally:
            for fd in (lifeline_end, presence_end, presence):
                os.close(fd)
        self.endpoint = Endpoint(self.shape.controllers, self._cluster.folder.read_token())

    def close(self) -> None:
        """Return once the processes and the folder are gone. Safe to repeat."""
        if self not in _open_clusters:
            return
        _open_clusters.remove(self)
        try:
            self._cluster.down()
            shutil.rmtree(self.dir, ignore_errors=True)
            self._sweeper.kill()
            self._sweeper.wait()
        finally:
            os.close(self._lifeline)


@atexit.register
def _close_all() -> None:
    for cluster in list(_open_clusters):
        cluster.close()


def _disown_all() -> None:
    """A forked child must neither keep its parent's cluster alive nor end it."""
    while _open_clusters:
        os.close(_open_clusters.pop()._lifeline)


os.register_at_fork(after_in_child=_disown_all)
