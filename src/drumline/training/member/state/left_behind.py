"""Signs that set-up has dropped a tracked object for another. They only refuse."""

from collections.abc import Collection
from types import FrameType
from typing import Any

from drumline.runtime.code.ownership import is_users
from drumline.training.member.carried.arrays import Path, arrays_in
from drumline.training.member.carried.frames import read_variables
from drumline.training.member.carried.kinds import Globals, kind_of
from drumline.training.member.carried.overlaps import share_memory
from drumline.training.member.carried.walk import walk
from drumline.training.member.state.in_place import state_of


def has_successor(obj: Any, frames: list[FrameType], tracked: Collection[object]) -> bool:
    """Whether the frames lead to none of its memory, but to an untracked object with arrays of its shapes."""
    if not (own := [array for _, array in arrays_in(state_of(obj))]):
        return False
    scopes: list[object] = [read_variables(each) for each in frames]
    scopes += [Globals(f.f_globals, f.f_code) for f in frames if is_users(f.f_globals.get("__name__"))]
    found = [each.obj for each in walk({"": scopes}, lambda _, each: kind_of(each))]
    arrays = [each for each in found if kind_of(each) == "array"]
    if id(obj) in map(id, found) or any(share_memory(one, other) for one in arrays for other in own):
        return False
    others, shapes = set(map(id, tracked)), _shapes(obj)
    alike = arrays if kind_of(obj) == "array" else [each for each in found if type(each) is type(obj)]
    return any(id(each) not in others and _shapes(each) == shapes for each in alike)


def _shapes(obj: Any) -> dict[Path, tuple[int, ...]]:
    return {path: tuple(array.shape) for path, array in arrays_in(state_of(obj))}
