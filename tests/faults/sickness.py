"""Faults that leave a node alive. Each lasts as long as its context."""

import contextlib
import os
import shlex
import signal
import threading
from pathlib import Path

import psutil

from drumline.node.warm_parent import OOM_SCORES
from tests.faults import outside
from tests.faults.hosts import Hosts
from tests.support.disks import Disks

SPILL_BYTES = 256 * 2**20
SLOW_MBIT = 4


class SickHosts(Hosts):
    """Each node spills to a small file system of its own."""

    def _on(self, id):
        if not id.startswith("n"):
            return super()._on(id)
        folder = shlex.quote(str(self.disk(id) / "store"))
        mount = (
            f"umask 77 && mkdir -p {folder} && mount -t tmpfs -o size={SPILL_BYTES},mode=700 none {folder}"
        )
        return [*super()._on(id), "unshare", "--mount", "sh", "-c", mount + ' && exec "$@"', "sh"]


class HostsWithDisks(Hosts):
    """Each node has a disk of its own, which can hang."""

    def __init__(self, *args, **options):
        super().__init__(*args, **options)
        self.undoing = contextlib.ExitStack()  # So that a failed run leaves none hanging.
        self.disks = Disks(self.dir, [id for id in self.machines if id.startswith("n")])
        self.undoing.callback(self.disks.close)

    def close(self):
        self.undoing.close()
        super().close()


@contextlib.contextmanager
def _repeating(action, pause_s):
    def repeat():
        while not done.wait(pause_s):
            action()

    done = threading.Event()
    action()
    (thread := threading.Thread(target=repeat, daemon=True)).start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def _signal_workers(cluster, node, number):
    for pid in outside.descendants(cluster.pid(node)):
        with contextlib.suppress(OSError, psutil.Error):
            process = psutil.Process(pid)
            if int(Path(f"/proc/{pid}/oom_score_adj").read_text()) in OOM_SCORES.values():
                process.send_signal(number)


def short_of_memory(cluster, node):
    return _repeating(lambda: _signal_workers(cluster, node, signal.SIGKILL), 0.2)


@contextlib.contextmanager
def stalled(cluster, node):
    with _repeating(lambda: _signal_workers(cluster, node, signal.SIGSTOP), 0.2):
        yield
    _signal_workers(cluster, node, signal.SIGCONT)


@contextlib.contextmanager
def full_disk(cluster, node):
    def fill():
        with contextlib.suppress(OSError):
            while ballast.tell() < SPILL_BYTES:
                ballast.write(bytes(2**16))

    path = f"/proc/{cluster.pid(node)}/root{cluster.disk(node)}/store/ballast"
    with open(path, "wb", buffering=0) as ballast, _repeating(fill, 0.05):
        yield
    os.unlink(path)


@contextlib.contextmanager
def slow_link(cluster, node, mbit=SLOW_MBIT):
    cluster.namespace(node).tc(f"qdisc add dev eth0 root tbf rate {mbit}mbit burst 128kb latency 50ms")
    yield
    cluster.namespace(node).tc("qdisc delete dev eth0 root")


def hung_disk(cluster, node):
    (hanging := contextlib.ExitStack()).enter_context(cluster.disks.hung(node))
    return cluster.undoing.enter_context(hanging)


def failed_starts(cluster, node):
    def kill_forkers():
        with contextlib.suppress(psutil.Error):
            for child in psutil.Process(cluster.pid(node)).children():
                if "drumline.node.warm_parent" in child.cmdline():
                    child.kill()

    return _repeating(kill_forkers, 0.02)


@contextlib.contextmanager
def cancelled_drain(cluster, node):
    draining = cluster.start_cli("drain", node)
    yield
    draining.kill()
    cluster.cli("drain", "--cancel", node, check=False)  # The node may be starting again, which cancels it.


SICKNESSES = {
    "hung disk": hung_disk,
    "failed starts": failed_starts,
    "cancelled drain": cancelled_drain,
    "short of memory": short_of_memory,
    "stalled": stalled,
    "full disk": full_disk,
    "slow link": slow_link,
}
