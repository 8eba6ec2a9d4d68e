"""A submitted program's copy on its node, and the files that it saves there. All of this blocks."""

import io
import json
import logging
import os
import shutil
from pathlib import Path

from drumline.system import disk_probe
from drumline.system.durable import make_folder, replace_file, sync

log = logging.getLogger(__name__)

SCRATCH_FOLDER, OUTPUTS_FOLDER = "scratch", "outputs"  # In a node's folder.


def copy_in(scratch: Path, attempt: int) -> Path:
    return scratch / f"program.{attempt}"


def _times_file(copy: Path) -> Path:
    """It has each unpacked file's time, so that any later process can tell what the program has saved."""
    return copy.with_name(f"times-of-{copy.name}")


def unpack(archive: bytes, copy: Path) -> None:
    import zipfile  # Here, so that it costs an idle node no memory.

    (draft := copy.with_name(f"draft-of-{copy.name}")).mkdir(parents=True, exist_ok=True)
    times = {}
    with zipfile.ZipFile(io.BytesIO(archive)) as packed:
        for entry in packed.infolist():
            path = Path(packed.extract(entry, draft))
            path.chmod((stat := path.stat()).st_mode | (entry.external_attr >> 16 & 0o111))
            times[os.path.relpath(path, draft)] = stat.st_mtime_ns
    replace_file(_times_file(copy), json.dumps(times).encode())
    draft.rename(copy)


def clear_scratch(node: Path) -> bool:
    """Remove every job's scratch folder. Returns False if one had to stay."""
    left = [each for each in sorted(node.glob(f"{SCRATCH_FOLDER}/*")) if not remove_scratch(each)]
    if not left:
        shutil.rmtree(node / SCRATCH_FOLDER, ignore_errors=True)
    return not left


def remove_scratch(scratch: Path) -> bool:
    """A job's folder goes only once the files that its program saved are among the node's outputs."""
    outputs, job = scratch.parent.with_name(OUTPUTS_FOLDER), scratch.name.rstrip("+")
    try:
        for copy in sorted(scratch.glob("program.[0-9]*")):
            if kept := keep_saved(copy, outputs / f"{job}{copy.suffix}"):
                log.info("the files that job %s saved in its copy are kept in %s", job, kept)
    except OSError as error:
        log.warning("%s stays, since the files that its job saved could not be moved: %s", scratch, error)
        return False
    shutil.rmtree(scratch, ignore_errors=True)
    return True


def _raise_if_disk_failed(error: OSError) -> None:
    if error.errno in disk_probe.FAILURES:
        raise error


def keep_saved(copy: Path, target: Path) -> Path | None:
    """Move any new or changed files out of a copy that goes with its job, and return where they are."""
    try:
        times = json.loads(_times_file(copy).read_bytes())
    except (FileNotFoundError, ValueError):  # Then any of its files may be new.
        times = {}
    unpacked = {copy / name: time for name, time in times.items()}
    saved = []
    for folder, folders, names in os.walk(copy, onerror=_raise_if_disk_failed):
        folders[:] = [each for each in folders if each != "__pycache__"]
        paths = (Path(folder, name) for name in names)
        saved += [path for path in paths if unpacked.get(path) != path.lstat().st_mtime_ns]
    while target.exists():  # An earlier cluster had the same job number.
        target = target.with_name(f"{target.name}+")
    changed: set[Path] = set()
    for path in saved:
        make_folder((moved := target / path.relative_to(copy)).parent)
        path.rename(moved)
        changed |= {moved.parent, moved} if moved.is_file() and not moved.is_symlink() else {moved.parent}
    for path in changed:  # Before the job counts as finished.
        sync(path)
    return target if saved else None
