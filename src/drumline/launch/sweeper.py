"""Clears away a private cluster whose program was killed. Its standard input is the lifeline."""

import select
import sys
from pathlib import Path

EXIT_TIMEOUT_S = 10.0


def main(dir: str, presence_fd: int) -> None:
    sys.stdin.buffer.read()
    # Imported only now, to keep the process small while it waits.
    from drumline.launch.folder import ClusterFolder
    from drumline.launch.kept import clear_away
    from drumline.launch.local import LocalCluster

    LocalCluster(ClusterFolder(dir)).down()
    # A daemon that was still starting has no pid file yet, and could make its folder again.
    select.select([presence_fd], [], [], EXIT_TIMEOUT_S)
    clear_away(Path(dir))


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
