"""A process that has imported a node's code, and forks the logical nodes of a large local cluster from it."""

import contextlib
import os
import sys

import msgspec

from drumline.errors import Error
from drumline.node.config import NodeConfig
from drumline.node.main import read_versions, run


def fork_nodes() -> None:
    """Each line of the standard input is a node's config. The answer is a line with that node's pid."""
    with contextlib.suppress(Error):  # Each node then tries again, and says in its log why it cannot run.
        read_versions()
    for line in sys.stdin.buffer:
        config = msgspec.json.decode(line, type=NodeConfig)
        with open(config.log_file or os.devnull, "ab") as log:
            if is_node := os.fork() == 0:
                _detach(log.fileno())
        if is_node:
            run(config)


def _detach(log: int) -> None:
    os.setsid()
    os.write(1, b"%d\n" % os.getpid())  # Only now, since the launcher stops a node by its process group.
    with open(os.devnull, "rb") as nothing:
        os.dup2(nothing.fileno(), 0)
    os.dup2(log, 1)
    os.dup2(log, 2)
