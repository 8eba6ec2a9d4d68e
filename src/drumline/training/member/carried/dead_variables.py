"""Variables that the loop assigns and no checkpoint holds, since its code assigns them before any read.

A library can still read one from the caller's frame, so a restore must not leave set-up's value there.
"""

from collections.abc import Collection, Mapping
from typing import NoReturn

from drumline.runtime.code.ownership import is_users
from drumline.runtime.variables.api import Unsent
from drumline.training.member.carried import frames
from drumline.training.member.carried.bytecode import Site, assigned_in_loop
from drumline.training.member.carried.frames import ActiveCall


class Unrestored(Unsent):
    """It holds the old value, which is so freed by the next assignment, as in a run without a restart."""

    def __init__(self, name: str, old: object, why: str | None = None) -> None:
        super().__init__(
            why
            or f"no checkpoint holds {name}, since the loop's code does not read it by name. Pass it to what "
            "reads it, and start a new run"
        )
        self._old = old

    def __repr__(self) -> str:
        return f"<not available: {self._why}>"

    def __getattr__(self, name: str) -> NoReturn:
        raise AttributeError(self._why)  # A library may probe all of a frame's variables.


def withdraw(call: ActiveCall, outer: Site | None, restored: Collection[str], why: Mapping[str, str]) -> None:
    """For a batch loop, `outer` is where this frame asked for the epoch. The code between has run again."""
    if not is_users(call.frame.f_globals.get("__name__")):
        return
    bound = frames.read_variables(call.frame)
    live = call.site.live | (outer or call.site).live
    stale = assigned_in_loop(call.site, outer).difference(live, restored)
    old = {name: bound.get(name) for name in stale}  # One that is unbound would let a namesake show.
    if new := {
        name: Unrestored(name, each, why.get(name))
        for name, each in old.items()
        if type(each) is not Unrestored
    }:
        frames.write_variables(call.frame, new)
        frames.read_variables(call.frame)  # That drops the frame's copies of its variables.
