"""Makes a tracked name's new object again. Up to 0.7.0, only its state was saved if no code read it."""

import copy
from collections.abc import Collection, Mapping
from typing import Any

import numpy as np

from drumline.errors import ResumeError
from drumline.training.member.carried.arrays import arrays_in, has_values_of
from drumline.training.member.carried.baseline import pickle_digest
from drumline.training.member.carried.kinds import kind_of
from drumline.training.member.carried.lent_arrays import LentArrays
from drumline.training.member.carried.walk import walk
from drumline.training.member.state import in_place


def remade(
    name: str,
    first: Any,
    states: Mapping[str, Any],
    lent: LentArrays,
    variables: Mapping[str, Any],
    changed: Collection[str],
) -> Any:
    """Call after a restore. `states` is in the order of tracking, and `variables` has all the loop's."""
    state = states[name]
    if isinstance(state, np.ndarray) and (shared := lent.kept((name,))) is not None:
        return shared
    if name not in changed and _may_be_shared(name, first, states, lent, variables):
        raise ResumeError(
            f"tracked {name!r} equals other state of the loop, and a checkpoint of 0.7.0 does not say if "
            "it is a copy, or changes with that state. To go on with a copy, resume and "
            f"pass changed={[*changed, name]} to train. The checkpoint is kept"
        )
    if not in_place.has_state_dict(first):
        return copy.deepcopy(state)
    in_place.load_state(name, obj := copy.deepcopy(first), state)
    return obj


def _may_be_shared(
    name: str, first: Any, states: Mapping[str, Any], lent: LentArrays, variables: Mapping[str, Any]
) -> bool:
    """Variables refer to a shared array by the last name that it was tracked under."""
    if not (own := dict(arrays_in(states[name], (name,)))):
        alike = (each.obj for each in walk(variables, lambda _, obj: kind_of(obj)))
        found = (in_place.state_of(each) for each in alike if type(each) is type(first) and each is not first)
        return pickle_digest(states[name]) in map(pickle_digest, found)
    later = dict(arrays_in(list(states.values())[list(states).index(name) + 1 :])).values()
    return not lent.used.isdisjoint(own) or any(has_values_of(a, b) for a in own.values() for b in later)
