"""Which code this process runs. Messages and pickles change between commits, whatever the version says."""

import os
import zlib

from drumline import __version__


def _checksum_of_source() -> int:
    checksum = 0
    for folder, subfolders, names in os.walk(os.path.dirname(os.path.dirname(__file__))):
        subfolders[:] = sorted(name for name in subfolders if name != "__pycache__")
        for name in sorted(names):
            if name.endswith(".py") and not name.startswith("."):
                with open(os.path.join(folder, name), "rb") as source:
                    checksum = zlib.crc32(source.read(), checksum)
    return checksum


# Read now, since the files may be replaced while the process runs.
BUILD = f"{__version__} (code {_checksum_of_source():08x})"


def build_mismatch(controller: str, caller: str) -> str:
    return (
        f"the controller runs Drumline {controller}, and this process runs {caller}. "
        "Install the same code on every host, and restart what runs the other"
    )
