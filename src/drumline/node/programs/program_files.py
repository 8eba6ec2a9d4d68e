"""A submitted program's copy on its node, and the files that it saves there. All of this blocks."""

import io
import os
from pathlib import Path

from drumline.durable import make_folder

Unpacked = dict[Path, int]  # With each file's time.


def unpack(archive: bytes, target: Path) -> Unpacked:
    import zipfile  # Here, so that it costs an idle node no memory.

    target.mkdir(parents=True, exist_ok=True)
    times = {}
    with zipfile.ZipFile(io.BytesIO(archive)) as packed:
        for entry in packed.infolist():
            path = Path(packed.extract(entry, target))
            path.chmod((stat := path.stat()).st_mode | (entry.external_attr >> 16 & 0o111))
            times[path] = stat.st_mtime_ns
    return times


def keep_saved(copy: Path, unpacked: Unpacked, target: Path) -> Path | None:
    """Move any new or changed files out of a copy that goes with its job, and return where they are."""
    saved = []
    for folder, folders, names in os.walk(copy):
        folders[:] = [each for each in folders if each != "__pycache__"]
        paths = (Path(folder, name) for name in names)
        saved += [path for path in paths if unpacked.get(path) != path.lstat().st_mtime_ns]
    while target.exists():  # An earlier cluster had the same job number.
        target = target.with_name(f"{target.name}+")
    for path in saved:
        make_folder((moved := target / path.relative_to(copy)).parent)
        path.rename(moved)
    return target if saved else None
