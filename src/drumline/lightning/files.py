"""Gives `ModelCheckpoint`'s files the names that a run without restarts gives them.

Lightning passes over a name that is taken, also by a lost step's file, and so leaves a stale `best.ckpt`.
So a run puts a hidden mark beside each of its files, and its checkpoints list those that it has by then.
"""

from functools import cache
from posixpath import split
from typing import Any

from lightning.pytorch.callbacks import ModelCheckpoint

from drumline.lightning.loops import FitLoop


@cache
def reuse_names_of_lost_steps() -> None:
    kind: Any = ModelCheckpoint
    exists, remove = kind.file_exists, kind._remove_checkpoint

    def is_taken(callback: Any, path: Any, trainer: Any) -> bool:
        if not isinstance(loop := trainer.fit_loop, FitLoop):
            return bool(exists(callback, path, trainer))
        files, mark = callback._fs, _mark_of(path, trainer)
        if str(path) in loop.files or (
            exists(callback, path, trainer) and not exists(callback, mark, trainer)
        ):
            return True
        loop.files.append(str(path))
        if trainer.is_global_zero:
            files.makedirs(split(mark)[0], exist_ok=True)
            files.touch(mark)
        return False

    def remove_with_mark(callback: Any, trainer: Any, path: str) -> None:
        remove(callback, trainer, path)
        if isinstance(loop := trainer.fit_loop, FitLoop) and path in loop.files:
            loop.files.remove(path)
            trainer.strategy.remove_checkpoint(_mark_of(path, trainer))

    kind.file_exists, kind._remove_checkpoint = is_taken, remove_with_mark


def _mark_of(path: Any, trainer: Any) -> str:
    folder, name = split(str(path))
    return f"{folder or '.'}/.{name}.{trainer.gang._tracker.series:x}"
