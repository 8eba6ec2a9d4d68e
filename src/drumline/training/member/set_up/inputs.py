"""What set-up may take from outside, such as the environment variables that its code names."""

import os
from collections.abc import Iterable

from drumline.runtime.code.code_names import nested_code
from drumline.runtime.code.ownership import is_users
from drumline.training.member.carried.kinds import Globals


def variables_named_by(objects: Iterable[object]) -> list[tuple[str, str]]:
    """With their values. `objects` has all that set-up's variables and globals lead to."""
    codes = {each.code for each in objects if type(each) is Globals and _is_users(each)}
    constants = (each for code in codes for nested in nested_code(code) for each in nested.co_consts)
    names = {each for each in constants if type(each) is str} & os.environ.keys()
    return [(name, os.environ[name]) for name in sorted(names)]


def _is_users(found: Globals) -> bool:
    return is_users(found.namespace.get("__name__"))
