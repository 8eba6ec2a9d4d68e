"""A forked child inherits views of the store's memory, so its parent keeps them pinned until it has ended."""

import os
import threading
import weakref
from typing import Any

_views: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
_forking = threading.local()


def keep_for_children(view: object) -> None:
    """Its pin must last for as long as it does."""
    _views[id(view)] = view


def _before_fork() -> None:
    views = [view for reference in _views.valuerefs() if (view := reference()) is not None]
    _forking.inherited = (views, *os.pipe()) if views else None


def _in_parent() -> None:
    if inherited := vars(_forking).pop("inherited", None):
        views, ours, theirs = inherited
        os.close(theirs)
        threading.Thread(target=_hold, args=(views, ours), name="drumline-pins", daemon=True).start()


def _in_child() -> None:
    """The other end stays open, here and in its own children, until they end or run another program."""
    if inherited := vars(_forking).pop("inherited", None):
        os.close(inherited[1])


def _hold(views: list[object], pipe: int) -> None:
    os.read(pipe, 1)
    os.close(pipe)
    views.clear()


os.register_at_fork(before=_before_fork, after_in_parent=_in_parent, after_in_child=_in_child)
