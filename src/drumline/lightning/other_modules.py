"""Notices a second module of the fitted class, which may be the one that the run is meant to save."""

import gc
import sys
from collections.abc import Callable
from types import FrameType
from typing import Any

import lightning.pytorch as pl

from drumline.errors import GangFailedError
from drumline.runtime.code.ownership import is_users

NOT_FOR_THE_USER = ("lightning.pytorch.callbacks.", "drumline.")


def watch_for_others(fitted: pl.LightningModule, on_other: Callable[[], None]) -> None:
    """Calls back if one exists now, and whenever the user's code makes or copies one."""

    def new(kind: type, *_: Any, **__: Any) -> Any:
        if issubclass(kind, type(fitted)) and _is_for_the_user(sys._getframe(1)):
            on_other()
        return object.__new__(kind)

    if _has_others(fitted):
        gc.collect()  # A dead one may not have been freed yet.
        if _has_others(fitted):
            on_other()
    pl.LightningModule.__new__ = staticmethod(new)


def refuse_unclear(fitted: pl.LightningModule) -> None:
    raise GangFailedError(
        f"the function has another {type(fitted).__name__} than the one that it fitted, so it is not clear "
        "which to save. Call gang.track(model=...) below fit, with that one. To go on from a named run's "
        "last checkpoint after that edit, also pass resume=True to train"
    )


def _has_others(fitted: pl.LightningModule) -> bool:
    return any(type(fitted) in type(each).__mro__ and each is not fitted for each in gc.get_objects())


def _is_for_the_user(frame: FrameType | None) -> bool:
    while frame and not is_users(name := frame.f_globals.get("__name__")):
        if str(name).startswith(NOT_FOR_THE_USER):
            return False
        frame = frame.f_back
    return frame is not None
