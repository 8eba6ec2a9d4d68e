"""Whether a folder's disk takes a write."""

import errno
import os
from pathlib import Path
from typing import Literal

FAILURES = errno.EROFS, errno.EIO, errno.EUCLEAN, errno.ESTALE


def probe(folder: Path | str, size: int = 4096) -> Literal["is full", "refuses writes"] | None:
    """With a file that has no name, so that nothing is left. Where there are none, only silence shows."""
    try:
        with open(os.open(folder, os.O_TMPFILE | os.O_WRONLY, 0o600), "wb") as file:
            file.write(bytes(size))
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            return "is full"
        if error.errno in (*FAILURES, errno.EACCES):
            return "refuses writes"
    return None
