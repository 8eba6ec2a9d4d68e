"""What a plan's rows depend on beyond its fingerprint."""

import contextlib
import sys
from pathlib import Path

from drumline.data.io.files import FileSource
from drumline.data.logical.digests import Digester
from drumline.data.logical.fingerprint import calls_functions
from drumline.data.logical.pinning import Pinned
from drumline.runtime.ownership import installed_releases, is_users

CHOICE = "origin"  # Its name in a block stream's record.


def origin_of(pinned: Pinned) -> str:
    """A digest of the files' inodes or ETags and, if it has functions, of all libraries and modules."""
    files = [source.versions_in(pin) for source, pin in pinned.pins.items() if isinstance(source, FileSource)]
    return Digester().digest(
        [files, [installed_releases(), _modules()] if calls_functions(pinned.plan) else []]
    )


def _modules() -> list[tuple[str, bytes]]:
    found = []
    for name, module in list(sys.modules.items()):
        if name not in ("__main__", "__mp_main__") and is_users(name):
            with contextlib.suppress(OSError, KeyError, TypeError):
                found.append((name, Path(vars(module)["__file__"]).read_bytes()))
    return sorted(found)
