"""What a plan's rows depend on beyond its fingerprint."""

import contextlib
import sys
from pathlib import Path

from drumline.data.files.files import FileSource
from drumline.data.logical.digests import Digester, set_variables_in
from drumline.data.logical.fingerprint import calls_functions, settings_of
from drumline.data.logical.pinning import Pinned
from drumline.data.logical.plan import Scan, walk
from drumline.runtime.code.ownership import installed_releases, is_users

CHOICE = "origin"  # Its name in a block stream's record.


def origin_of(pinned: Pinned) -> str:
    """A digest of the files' inodes or ETags and, if it has functions, of libraries, modules and settings."""
    files = [source.versions_in(pin) for source, pin in pinned.pins.items() if isinstance(source, FileSource)]
    if not calls_functions(pinned.plan):
        return Digester().digest([files, []])
    nodes = (node for node in walk(pinned.plan) if not isinstance(node, Scan))
    variables = set_variables_in([settings_of(node) for node in nodes])
    return Digester().digest([files, [installed_releases(), _modules(), *variables.items()]])


def _modules() -> list[tuple[str, bytes]]:
    found = []
    for name, module in list(sys.modules.items()):
        if name not in ("__main__", "__mp_main__") and is_users(name):
            with contextlib.suppress(OSError, KeyError, TypeError):
                found.append((name, Path(vars(module)["__file__"]).read_bytes()))
    return sorted(found)
