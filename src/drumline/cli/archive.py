"""Packs a program with the modules beside it."""

import io
import os
import re
import zipfile
from collections.abc import Iterator, Sequence
from pathlib import Path

from drumline.cli.output import note
from drumline.errors import InputError

MAX_BYTES = 64 * 2**20
MAX_FILES = 10_000
TOOLS_FOLDERS = {"__pycache__", ".git", ".hg", ".svn", ".ipynb_checkpoints"}
TOOLS_MARKERS = {"pyvenv.cfg", "CACHEDIR.TAG"}  # Of environments and caches.


def pack(script: Path, extras: Sequence[Path]) -> bytes:
    """Return a zip file of the script, its modules and the extras, by their paths below its folder."""
    if not script.is_file():
        raise InputError(f"there is no program at {script}")
    root, buffer, total = script.parent, io.BytesIO(), 0
    with zipfile.ZipFile(buffer, "w", zipfile.ZIP_DEFLATED, strict_timestamps=False) as archive:
        for path in _files(script, extras):
            if (name := path.relative_to(root).as_posix()) in archive.NameToInfo:
                continue
            total += path.stat().st_size
            if total > MAX_BYTES or len(archive.filelist) == MAX_FILES:
                raise InputError(
                    f"the program and its files in {root} pass the limit of {MAX_BYTES // 2**20} MB or "
                    f"{MAX_FILES:,} files at {name}: give it a folder of its own, and read data by its path"
                )
            try:
                archive.write(path, name)
            except OSError as error:
                raise InputError(f"cannot include {path}: {error.strerror}") from None
    return buffer.getvalue()


def _files(script: Path, extras: Sequence[Path]) -> Iterator[Path]:
    root = script.parent
    named = [path.parent.resolve() / path.name for path in map(Path, map(os.path.abspath, extras))]
    for extra, path in zip(extras, named, strict=True):
        if not path.exists() or not path.is_relative_to(root):
            raise InputError(f"cannot include {extra}: it must be a file or folder inside {root}")
        yield from _walk(path, named) if path.is_dir() else [path]

    # A folder without __init__.py may be a package or a million data files, so it needs an import naming it.
    folders = {path.name: path for path in root.iterdir() if path.name.isidentifier() and os.path.isdir(path)}
    wanted = {name for name, path in folders.items() if os.path.exists(path / "__init__.py")}
    sources = [script, *(path for path in sorted(root.glob("*.py")) if _is_readable(path))]
    while sources:
        yield (source := sources.pop(0))
        wanted |= _words_of_imports(source)
        for name in sorted(wanted & folders.keys()):
            sources += (path for path in _walk(folders.pop(name)) if path.suffix == ".py")


def _words_of_imports(source: Path) -> set[str]:
    lines = re.findall(r"^.*import.*", source.read_text(errors="replace"), re.MULTILINE)
    return set(re.findall(r"\w+", " ".join(lines)))


def _is_readable(path: Path) -> bool:
    return path.is_file() and os.access(path, os.R_OK)


def _walk(folder: Path, named: Sequence[Path] = ()) -> Iterator[Path]:
    """An included folder is sent whole or else refused, but for what tools keep in it and hidden folders."""

    is_included = folder in named

    def refuse(error: OSError) -> None:
        if is_included:
            raise InputError(f"cannot include {error.filename}: {error.strerror}")

    for parent, children, names in os.walk(folder, onerror=refuse, followlinks=True):
        above = (each for each in Path(parent).parents if each.is_relative_to(folder))
        is_circle = any(each.samefile(parent) for each in above)
        if is_circle:
            children.clear()
            continue
        children[:] = sorted(set(children) - TOOLS_FOLDERS)
        for path in [Path(parent, name) for name in children]:
            # Hidden folders often hold secrets, as `.aws` does.
            if path.name.startswith(".") or any(os.path.exists(path / each) for each in TOOLS_MARKERS):
                children.remove(path.name)
                if is_included and path not in named:
                    note(f"drumline: {path} is hidden or a tool's, so it is sent only if --include names it")
        paths = (Path(parent, name) for name in sorted(names))
        yield from filter(Path.is_file if is_included else _is_readable, paths)
