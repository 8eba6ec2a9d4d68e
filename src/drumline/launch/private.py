"""A cluster that belongs to one program, and ends with it."""

import atexit
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from drumline.launch import sizes
from drumline.launch.discovery import Endpoint
from drumline.launch.folder import ClusterFolder
from drumline.launch.kept import Claim, clear_away
from drumline.launch.local import LocalCluster, Sizing

_open_clusters: set["PrivateCluster"] = set()


class PrivateCluster:
    """Ready on return. Only this process holds the lifeline, so the kernel cuts it however the program ends.

    The daemons then end by themselves, and the sweeper ends those that cannot and removes the folder.
    The folder is a temporary one, or that of `claim`, which stays if it has named runs.
    """

    def __init__(
        self,
        nodes: int | None = None,
        slots: int | None = None,
        memory: str | int | None = None,
        claim: Claim | None = None,
    ) -> None:
        sizing = Sizing(nodes, slots, memory)
        self.claim = claim
        self.dir = claim.dir if claim else Path(tempfile.mkdtemp(prefix="drumline-"))
        if before := ClusterFolder(self.dir).read_shape():
            # The nodes hold the checkpoints, so none may go. This program's limits may be other ones.
            nodes = max(before.nodes, nodes or sizes.default_nodes())
            sizing = Sizing(nodes, slots or sizes.default_slots(nodes), memory or sizes.default_memory(nodes))
        lifeline_end, self._lifeline = os.pipe()
        presence_end, presence = os.pipe()  # Open for as long as any daemon lives.
        self._cluster = LocalCluster(ClusterFolder(self.dir), lifeline_end, [presence])
        self._sweeper = subprocess.Popen(
            [sys.executable, "-P", "-m", "drumline.launch.sweeper", str(self.dir), str(presence_end)],
            stdin=lifeline_end,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            pass_fds=[presence_end, claim.sweeper_fd] if claim else [presence_end],
            start_new_session=True,
        )
        _open_clusters.add(self)
        try:
            self.shape = self._cluster.up(sizing)
        except BaseException:
            self.close()
            raise
        finally:
            for fd in (lifeline_end, presence_end, presence):
                os.close(fd)
        self.endpoint = Endpoint(self.shape.controllers, self._cluster.folder.read_token())

    def close(self) -> None:
        """Return once the processes are gone, and the folder too unless it stays. Safe to repeat."""
        if self not in _open_clusters:
            return
        _open_clusters.remove(self)
        try:
            self._cluster.down()
            clear_away(self.dir)
            self._sweeper.kill()
            self._sweeper.wait()
        finally:
            self._let_go()

    def _let_go(self) -> None:
        os.close(self._lifeline)
        if self.claim:
            self.claim.close()


@atexit.register
def _close_all() -> None:
    for cluster in list(_open_clusters):
        cluster.close()


def _disown_all() -> None:
    """A forked child must neither keep its parent's cluster alive nor end it."""
    while _open_clusters:
        _open_clusters.pop()._let_go()


os.register_at_fork(after_in_child=_disown_all)
