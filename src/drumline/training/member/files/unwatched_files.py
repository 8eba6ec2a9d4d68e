"""The files and calls that are not the loop's own, and so need no declaration."""

import os
import re
import sys
import tempfile
from collections.abc import Iterable
from pathlib import Path
from types import FrameType

import drumline
from drumline.runtime.code.ownership import PYTHONS_FOLDERS, is_users
from drumline.runtime.context import current_worker

# Semaphores are no files. A container may have the user's in /usr/src.
_SYSTEM = (
    r"/(proc|sys|etc)(/|$)|/dev/(?!shm(/|$))|/dev/shm/sem\.|"
    r"(/usr(/local)?)?/(s?bin|lib(32|64|exec)?|share|include|cuda[^/]*)/"
    r"|.*/__pycache__(/|$)"
)
_COMPILERS_CACHES = "TORCHINDUCTOR_CACHE_DIR", "TRITON_CACHE_DIR", "NUMBA_CACHE_DIR"
# What a tracker keeps in local files stands for its server.
_TRACKERS = """aim clearml comet_ml dvclive mlflow neptune tensorboard tensorboardX wandb
    torch.utils.tensorboard lightning.fabric.loggers lightning.pytorch.loggers"""
_CODE_LOADERS = "importlib _frozen_importlib _frozen_importlib_external inspect linecache pkgutil zipimport"
_TOOLS = tuple(f"{each}." for each in f"{_TRACKERS} {_CODE_LOADERS}".split())


def pattern_for(unchecked: Iterable[str]) -> str:
    """It matches those paths, what is below them, a database's journals, and what holds no data."""
    paths = [
        *PYTHONS_FOLDERS,
        str(Path(drumline.__file__).parent),
        f"{sys.prefix}/lib",
        f"{sys.base_prefix}/lib",
    ]
    paths += [
        *unchecked,
        *filter(None, map(os.environ.get, _COMPILERS_CACHES)),
        os.path.expanduser("~/.triton"),
    ]
    whole = {form(path).rstrip("/") for path in paths for form in (os.path.abspath, os.path.realpath)}
    node = re.escape(str(Path(current_worker().scratch_dir).parents[1]))  # Resolved already, and may hang.
    compiled = re.escape(os.path.realpath(tempfile.gettempdir())) + "/torchinductor_"
    named = f"({'|'.join(map(re.escape, sorted(whole)))})(/|$|(-journal|-wal|-shm|\\.wal)$)"
    return "|".join([_SYSTEM, named, compiled, rf"{node}(/(?!scratch/[^/]+/program\.)|$)"])


def is_a_listing(frame: FrameType | None) -> bool:
    """For one by a descriptor. In `shutil` it is `rmtree`'s, which leaves nothing whatever it finds."""
    package = str(frame and frame.f_globals.get("__name__")).partition(".")[0]
    return package not in ("shutil", "drumline") and not is_for_a_tool(frame, False)


def is_for_a_tool(frame: FrameType | None, is_change: bool) -> bool:
    """Whether a call is a tracker's, an import's, or a part of Drumline's own write."""
    while frame and not is_users(module := frame.f_globals.get("__name__") or "drumline"):
        if f"{module}.".startswith(_TOOLS):
            return True
        if module.startswith("drumline"):
            return is_change and module.startswith(
                ("drumline.data.", "drumline.s3.", "drumline.storage.", "drumline.system.durable")
            )
        frame = frame.f_back
    return False
