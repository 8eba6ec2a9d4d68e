"""What set-up may take from outside, such as the environment variables that its code names."""

import os
from collections.abc import Iterable, Iterator
from types import CodeType

from drumline.runtime.code.ownership import is_users
from drumline.training.member.carried.kinds import Globals
from drumline.training.member.set_up.loop_code import LoopCode

_LOOKS = ("exists", "isfile", "isdir", "is_file", "is_dir", "listdir", "scandir", "iterdir", "glob", "rglob")


def variables_named_by(objects: Iterable[object]) -> list[tuple[str, str]]:
    """With their values. `objects` has all that set-up's variables and globals lead to."""
    codes = {each.code for each in objects if type(each) is Globals and _is_users(each)}
    names = {text for code in codes for text in _texts_in(code)} & os.environ.keys()
    return [(name, os.environ[name]) for name in sorted(names)]


def looks_for_files(objects: Iterable[object], loop: LoopCode) -> bool:
    """Then it may have found one that the run has written since, and no digest would show that."""
    codes = {each.code for each in objects if type(each) is Globals and _is_users(each)}
    return any(not loop.names_outside(code).isdisjoint(_LOOKS) for code in codes)


def _is_users(found: Globals) -> bool:
    return is_users(found.namespace.get("__name__"))


def _texts_in(code: CodeType) -> Iterator[str]:
    for each in code.co_consts:
        if type(each) is CodeType:
            yield from _texts_in(each)
        elif type(each) is str:
            yield each
