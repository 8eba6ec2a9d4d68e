"""The environment variables that the user's code names. To change one is to edit the program."""

import os
from collections.abc import Iterable, Iterator
from types import CodeType

from drumline.runtime.ownership import is_users
from drumline.training.member.carried.kinds import Globals
from drumline.training.member.set_up.own_values import is_credential


def variables_named_by(objects: Iterable[object]) -> list[tuple[str, str]]:
    """With their values. `objects` has all that set-up's variables and globals lead to."""
    codes = {each.code for each in objects if type(each) is Globals and _is_users(each)}
    names = {text for code in codes for text in _texts_in(code)} & os.environ.keys()
    return [(name, os.environ[name]) for name in sorted(names) if not is_credential(name, os.environ[name])]


def _is_users(found: Globals) -> bool:
    return is_users(found.namespace.get("__name__"))


def _texts_in(code: CodeType) -> Iterator[str]:
    for each in code.co_consts:
        if type(each) is CodeType:
            yield from _texts_in(each)
        elif type(each) is str:
            yield each
