"""What a message tells the user to write, so that every attempt has the same values. It shows no value."""

import re
import sys
import traceback

from drumline.runtime.ownership import is_users
from drumline.runtime.reruns import fresh

_MOST_NAMES = 4


def keep_values(*names: str) -> str:
    """Without `names`, it names those of the caller's variables that hold a new time or id."""
    found = list(dict.fromkeys(names or fresh_variables()))[:_MOST_NAMES]
    if not (found := [each for each in found if re.fullmatch(r"[\w.]+", each)]):
        return 'Take each time, id and listing from dl.once, as in now = dl.once("now", datetime.now)'
    return f'Keep {", ".join(found)} for the job, as in {found[0]} = dl.once("{found[0]}", lambda: ...)'


def fresh_variables() -> dict[str, object]:
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    own = (each for each in frames if is_users(each.f_globals.get("__name__")))
    variables = (item for frame in own for item in list(frame.f_locals.items()))
    return {name: value for name, value in variables if name[0] != "_" and fresh.is_new(value)}
