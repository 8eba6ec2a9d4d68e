"""Gives `ModelCheckpoint`'s files the names that a run without restarts gives them.

Lightning passes over a name that is taken, also by a lost step's file, and so leaves a stale `best.ckpt`.
So a run puts hidden marks beside each of its files, and its checkpoints list those that it has by then.
"""

import contextlib
from functools import cache
from posixpath import split
from typing import Any

from lightning.pytorch.callbacks import ModelCheckpoint

from drumline.lightning.loops import FitLoop
from drumline.runtime.tasks import places


@cache
def reuse_names_of_lost_steps() -> None:
    kind: Any = ModelCheckpoint
    exists, remove, save = kind.file_exists, kind._remove_checkpoint, kind._save_checkpoint

    def is_taken(callback: Any, path: Any, trainer: Any) -> bool:
        if not isinstance(loop := trainer.fit_loop, FitLoop):
            return bool(exists(callback, path, trainer))
        marks = _marks_of(path, trainer)
        if str(path) in loop.files or (
            exists(callback, path, trainer) and not any(exists(callback, each, trainer) for each in marks)
        ):
            return True
        loop.files.append(str(path))
        for mark in marks if trainer.is_global_zero else ():
            callback._fs.makedirs(split(mark)[0], exist_ok=True)
            callback._fs.touch(mark)
        return False

    def remove_with_marks(callback: Any, trainer: Any, path: str) -> None:
        _set_aside(path, trainer)
        remove(callback, trainer, path)
        if isinstance(loop := trainer.fit_loop, FitLoop) and path in loop.files:
            loop.files.remove(path)
            for mark in _marks_of(path, trainer) if trainer.is_global_zero else ():
                with contextlib.suppress(FileNotFoundError):
                    callback._fs.rm_file(mark)

    def save_anew(callback: Any, trainer: Any, path: str) -> None:
        _set_aside(str(path), trainer)
        save(callback, trainer, path)

    kind.file_exists, kind._remove_checkpoint, kind._save_checkpoint = is_taken, remove_with_marks, save_anew


def _set_aside(path: str, trainer: Any) -> None:
    if isinstance(loop := trainer.fit_loop, FitLoop):
        loop.spared.set_aside(path)


def _marks_of(path: Any, trainer: Any) -> list[str]:
    """One lasts from the first checkpoint through all resumes, and one through a submitted job's attempts."""
    (folder, name), gang = split(str(path)), trainer.gang
    tags = f"{gang.adapter.tracker.series:x}", places.tag_in_job(gang.adapter.run)
    return [f"{folder or '.'}/.{name}.{tag}" for tag in tags if tag]
