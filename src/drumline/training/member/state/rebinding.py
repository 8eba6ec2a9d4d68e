"""Following a tracked name to the object that the function has since put in its place."""

import sys
from collections.abc import Callable, Collection, Mapping
from functools import partial
from types import FrameType
from typing import Any, NoReturn

import numpy as np

from drumline.errors import GangFailedError
from drumline.runtime.code.ownership import is_users
from drumline.training.member.carried.arrays import memory_of
from drumline.training.member.carried.digests import ArrayDigests, numbers_in
from drumline.training.member.carried.frames import calls_below, read_variables
from drumline.training.member.carried.kinds import Globals, contents, kind_of
from drumline.training.member.carried.marks import marks_below
from drumline.training.member.state.in_place import has_state_dict, is_array, is_torch

MOST_ENTRIES = 4096  # In a container that is searched for a tracked object.
MOST_DEPTH = 4
Reader = partial[dict[Any, Any]]


class Holders:
    """The variables, attributes and entries that held an object when it was tracked."""

    def __init__(self, top: FrameType | None, name: str, obj: object) -> None:
        self.first, found = obj, _places_of(obj, name, [call.frame for call in calls_below(top)])
        namesakes = [(read, key) for read, key in found if _is_called(key, name)]
        self._name, self._places, self._is_named = name, namesakes or found, bool(namesakes)
        self._is_in_variables = all(read.func is read_variables for read, _ in found)
        self._passed_as: list[str] = []
        self._left: object = None  # The first object's summary, once the name has left it.
        self.check_at_end: Callable[[], None] = lambda: None  # Once the function has returned.

    def note_calls(self, variables: Mapping[str, Any]) -> None:
        """Call where a loop begins, with the variables of the functions around it."""
        held = {id(read().get(key)) for read, key in self._places} - {id(None)}
        self._passed_as = [name for name, each in variables.items() if id(each) in held]

    def pin(self, check_at_end: Callable[[], None]) -> None:
        """Follow no variable. For an object that a trainer has tracked for the user."""
        self._places, self._is_named, self.check_at_end = [], False, check_at_end

    def in_helper(self, obj: Any, live: Mapping[str, Any]) -> Any:
        """What a helper has made of `obj`, if that is never read again, as in `w = train_epoch(w)`."""
        if not self._is_in_variables or any(each is obj for each in live.values()):
            return obj
        found = {name: live[name] for name in self._passed_as if self._is_alike(live.get(name))}
        named = [each for name, each in found.items() if name.partition(".")[2] == self._name]
        distinct = list({id(each): each for each in named or found.values()}.values())
        return self.as_tracked(distinct[0]) if len(distinct) == 1 else obj

    def current(self, last: object, tracked: Collection[int]) -> Any:
        """Return what stands in the object's place, or else `last`. `tracked` has the ids of all."""
        held = [(key, self._unwrapped(read().get(key))) for read, key in self._places]
        if held and all(value is self.first for _, value in held):
            return self.first
        alike = {id(value): (key, value) for key, value in held if self._is_alike(value)}
        if has_state_dict(self.first) and (self._is_named or not alike):  # It may be of another class now.
            alike = {id(value): (key, value) for key, value in held if has_state_dict(value)}
        if self._is_named:
            return self._namesake([value for _, value in alike.values()], last)
        # A variable that holds another tracked object is a loop's, which merely passed over this one.
        rivals = [(key, value) for key, value in alike.values() if value is last or id(value) not in tracked]
        if len(rivals) > 1:
            keys = " and ".join(repr(key) for key, _ in rivals)
            raise GangFailedError(
                f"tracked {self._name!r} was held by {keys}, which now hold different objects, so it is not "
                "clear which to save. Track it under the name of the one to follow, or give the other a copy"
            )
        return rivals[0][1] if rivals else last

    def variables(self) -> list[tuple[FrameType, str]]:
        return [(read.args[0], key) for read, key in self._places if read.func is read_variables]

    def rebound_to(self, obj: object, is_late: bool) -> dict[tuple[FrameType, str], Any]:
        """What its variables need for the name to come back as `obj`, if set-up may give them another."""
        if obj is self.first and not is_late:
            return {}
        held = {at: self._unwrapped(read_variables(at[0]).get(at[1])) for at in self.variables()}
        return {at: value if value is obj or value is self.first else None for at, value in held.items()}

    def has_let_go(self, obj: object) -> bool:
        """Whether only the name still holds its new object, as after `del best`."""
        held = (self._unwrapped(read().get(key)) for read, key in self._places)
        return obj is not self.first and all(value is not obj for value in held)

    @property
    def may_part(self) -> bool:
        """True until two holders of its name have been seen to hold different objects."""
        return self._is_named and len(self._places) > 1 and self._left is None

    def as_tracked(self, obj: Any) -> Any:
        """An array is saved as the kind that was tracked."""
        if type(obj) is type(self.first):
            return obj
        if isinstance(self.first, np.ndarray) and not isinstance(obj, np.ndarray):
            return obj.numpy(force=True) if is_array(obj) else np.asarray(obj)
        if is_array(self.first) and not isinstance(self.first, np.ndarray):
            return sys.modules["torch"].as_tensor(obj)
        return obj

    def _unwrapped(self, value: Any) -> Any:
        """A wrapper with no numbers of its own, as from DDP or `torch.compile`, stands for what it wraps."""
        if type(value) is type(self.first) or not (has_state_dict(value) and has_state_dict(self.first)):
            return value
        if not is_torch(value, "nn.Module"):
            return self.first if id(self.first) in map(id, contents(value, "attributes").values()) else value
        children = list(value._modules.keys())  # TorchScript's mapping cannot be iterated.
        if children in (["module"], ["_orig_mod"]) and not (value._parameters or value._buffers):
            return self._unwrapped(*value._modules.values())
        own, first = ({memory_of(array) for _, array in numbers_in(each)} for each in (value, self.first))
        return self.first if own <= first else value

    def _is_alike(self, value: Any) -> bool:
        """Arithmetic makes a scalar of an array with no dimensions, and a tensor of a parameter."""
        first: Any = self.first
        if type(value) is type(first):
            return True
        if is_array(first):
            is_number = is_array(value) or isinstance(value, np.number | np.bool_ | float | int)
            return is_number and tuple(getattr(value, "shape", ())) == tuple(first.shape)
        return any(isinstance(first, each) and isinstance(value, each) for each in (dict, list, set))

    def _namesake(self, objects: list[Any], last: object) -> Any:
        """The rebound one, unless another holder of that name may be the one that is meant."""
        if not (rebound := [each for each in objects if each is not self.first]):
            return last
        if len(objects) > 1:
            chosen, *others = map(_summary, rebound)
            if any(each != chosen for each in others):
                self._refuse("They now hold new objects that differ")
            if len(rebound) < len(objects):
                before, self._left = self._left, _summary(self.first)
                if before not in (None, self._left) and self._left != chosen:
                    self._refuse("One now holds another object, and the first still changes")
        return rebound[0]

    def _refuse(self, why: str) -> NoReturn:
        raise GangFailedError(
            f"tracked {self._name!r} was held in two places of that name. {why}, so it is not clear which to "
            "save. Give the other place a copy or another name"
        )


def _summary(obj: Any) -> object:
    """Of a `state_dict`, only the arrays: a scheduler goes on setting the rate of a replaced optimiser."""
    if has_state_dict(obj):
        return [ArrayDigests().of(array) for _, array in numbers_in(obj)]
    return marks_below({"": obj})


def _places_of(obj: object, name: str, frames: list[FrameType]) -> list[tuple[Reader, Any]]:
    """The variables and what they hold directly. Further in, a namesake or else the nearest places."""
    readers = _readers_of(frames)
    found: list[tuple[Reader, Any]] = []
    seen = {id(obj)}
    for depth in range(MOST_DEPTH + 1):
        entries = [(read, key, value) for read in readers for key, value in read().items()]
        places = [(read, key) for read, key, value in entries if value is obj]
        found += [each for each in places if depth < 2 or _is_called(each[1], name) or not found]
        if depth and (len(entries) > MOST_ENTRIES or any(_is_called(key, name) for _, key in found)):
            break
        inner = {id(value): value for *_, value in entries if id(value) not in seen}
        seen.update(inner)
        readers = [partial(contents, each, kind_of(each)) for each in inner.values() if _is_searched(each)]
    return found


def _readers_of(frames: list[FrameType]) -> list[Reader]:
    own = (frame for frame in frames if is_users(frame.f_globals.get("__name__")))
    of_globals = [partial(contents, Globals(frame.f_globals, frame.f_code), "attributes") for frame in own]
    return [*(partial(read_variables, frame) for frame in frames), *of_globals]


def _is_called(key: object, name: str) -> bool:
    return isinstance(key, str) and key == name


def _is_searched(value: Any) -> bool:
    kind = kind_of(value)
    return kind == "attributes" or (kind in ("mapping", "sequence") and len(value) <= MOST_ENTRIES)
