"""What `init_from` puts into tracked objects. See journal/warm-starts.md.

An encoder is never replaced, since it shaped this run's rows. A vocabulary must keep the earlier run's codes,
and arrays that have a place for each code grow with it.
"""

import contextlib
import copy
import sys
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Any

import numpy as np
from msgspec.structs import replace

from drumline.data.api import Scaler, Vocabulary
from drumline.data.codes import begins_with, column_of
from drumline.errors import ResumeError
from drumline.training.checkpoints.packing import unpack
from drumline.training.member.carried.arrays import Path, arrays_in, is_dense, memory_of
from drumline.training.member.carried.digests import array_digest
from drumline.training.member.carried.kinds import PLAIN, kind_of
from drumline.training.member.set_up.edits import is_among
from drumline.training.member.state.first_rates import settings_of
from drumline.training.member.state.in_place import children, has_state_dict, is_array, is_torch, state_of
from drumline.training.member.state.tracked_constants import Constants, constants_in, figures_in
from drumline.training.messages import InitialState
from drumline.training.repeats import some_of

# By the id of a saved object: the object, so that the id stays its own, and what stands in for it.
Seen = dict[int, tuple[Any, Any]]
Digests = dict[Path, str]
Growth = set[tuple[int, int]]  # The earlier and the present size of each column that has gained codes.


def initial_states(names: Iterable[str], tracked: Mapping[str, Any], initial: InitialState) -> dict[str, Any]:
    """What to load for these names. `tracked` has all objects so far, with those of `names`."""
    for name in (names := list(names)):
        if name not in initial.tracked:
            raise ResumeError(
                f"{name!r} is tracked now, but run {initial.run}, which init_from names, tracked only: "
                f"{', '.join(initial.tracked) or 'nothing'}. Leave {name!r} untracked to start it afresh: "
                "it is still saved and restored"
            )
    saved = {name: unpack(initial.tracked[name], initial.blobs) for name in tracked}
    growth = growth_of(tracked, initial, saved)
    return {name: _fitted(tracked[name], saved[name], growth, {}) for name in names}


@contextlib.contextmanager
def refusing_misfit(name: str, run: str) -> Iterator[None]:
    """Only an object's own `load_state_dict` knows what fits it."""
    try:
        yield
    except (RuntimeError, ValueError, KeyError) as error:
        raise ResumeError(
            f"tracked {name!r} cannot load what it was in run {run}, which init_from names. Leave out "
            f"init_from, or copy the parts that fit from dl.load_checkpoint({run!r}).state. {error}"
        ) from error


def growth_of(
    tracked: Mapping[str, Any], initial: InitialState, saved: Mapping[str, Any] | None = None
) -> Growth:
    """Raises `ResumeError` unless the rows keep the earlier run's codes."""
    saved = saved or {name: unpack(initial.tracked[name], initial.blobs) for name in tracked}
    growth = {
        sizes
        for name, obj in tracked.items()
        for now, before in _vocabularies(obj, saved[name], {})
        for sizes in _sizes(now, before, f"tracked {name!r}", initial.run)
    }
    _check_codes(tracked.values(), initial)
    return growth


def with_own(initial: InitialState, names: Iterable[str], per_rank: set[str], workers: int) -> InitialState:
    """For what this run or the other tracks per rank, each rank starts from the same rank's state."""
    own = initial.own[0] if initial.own else {}
    if not (taken := [name for name in names if name in own and name in {*per_rank, *initial.per_rank}]):
        return initial
    if workers != initial.workers:
        raise ResumeError(
            f"each of the {initial.workers} ranks of run {initial.run} had its own {some_of(taken)}, so "
            f"init_from cannot fill that for {workers}. Give workers={initial.workers}, with min_workers if "
            "there are fewer slots, or leave it untracked to start it afresh"
        )
    return replace(initial, tracked=initial.tracked | {name: own[name] for name in taken})


def check_figures(name: str, saved: Any, then: Constants, now: Constants, run: str) -> None:
    """A value that the other run never changed may have shaped its rows, as a mean does, or be a weight."""
    ended = constants_in(saved)
    for path, first in then.items():
        if repr(ended.get(path)) == repr(first) and repr(now.get(path, first)) != repr(first):
            raise ResumeError(
                f"tracked {'.'.join(map(str, (name, *path)))} is {now[path]}, and init_from would replace it "
                f"with the {first} that run {run} never changed. To keep this run's value, set it after the "
                "call to track, or use a dl.Scaler. To take the other run's, leave it out before that call"
            )


def check_unnoted(
    name: str, fitted: Any, given: Constants, figures: Digests, run: str, changed: Collection[str]
) -> None:
    """For a checkpoint that does not say which values its run never changed. So any may be a constant."""
    ended = constants_in(fitted)
    paths = [path for path, now in given.items() if repr(ended.get(path, now)) != repr(now)]
    paths += [
        path for path, each in arrays_in(fitted) if path in figures and array_digest(each) != figures[path]
    ]
    dotted = (".".join(map(str, (name, *path))) for path in paths)
    if names := [each for each in dotted if not is_among(each, changed)]:
        raise ResumeError(
            f"init_from would replace the tracked {some_of(names)}, and run {run} is of a release that did "
            "not note which values were its constants. To keep this run's value, set it after the call to "
            f"track. To take the other run's, pass changed={[*changed, *names]} to train"
        )


def given_to(obj: Any) -> Constants:
    """Its plain values, apart from those that an optimiser keeps anyway."""
    kept = settings_of(obj) if _is_optimizer(obj) else ()
    found = figures_in(state_of(obj)).items()
    return {path: each for path, each in found if not (kept and path[2:] and path[2] in (*kept, "params"))}


def digests_of_figures(obj: Any) -> Digests:
    """Of arrays of numbers, but not of a module's parameters, which set-up fills only for a cold start."""
    parameters = obj.parameters() if is_torch(obj, "nn.Module") else ()
    weights = {memory_of(each) for each in parameters if kind_of(each) == "array"}
    return {
        path: array_digest(each)
        for path, each in arrays_in(state_of(obj))
        if memory_of(each) not in weights and _has_figures(each)
    }


def _has_figures(array: Any) -> bool:
    """One that repeats a single number only waits to be filled."""
    if array.dtype.kind not in "biufc" if isinstance(array, np.ndarray) else not is_dense(array):
        return False
    flat = array.reshape(-1)
    return bool((flat != (flat[0] if len(flat) > 1 else 0)).any())


def check_arrays(name: str, fitted: Any, then: Digests, now: Digests, initial: InitialState) -> None:
    """As `check_figures`. `fitted` is what would be loaded, which may have grown."""
    both, run = then.keys() & now.keys(), initial.run
    replaced = {path for path, each in arrays_in(fitted) if path in both and array_digest(each) != now[path]}
    for path, ended in arrays_in(unpack(initial.tracked[name], initial.blobs)) if replaced else ():
        if path in replaced and then[path] == array_digest(ended):
            raise ResumeError(
                f"init_from would replace the tracked {'.'.join(map(str, (name, *path)))} with other "
                f"numbers, which run {run} never changed. To keep this run's, set them after the call to "
                "track, or use a dl.Scaler. To take the other run's, track an array of zeros"
            )


def _check_codes(tracked: Iterable[Any], initial: InitialState) -> None:
    """Any state that was trained on a column's codes may stand for its values, whatever its shape."""
    vocabularies = (
        [now for obj in tracked for now, _ in _vocabularies(obj, obj, {})] if initial.recoded else []
    )
    for key, doubts in initial.recoded.items():
        column = column_of(key)
        if not any(begins_with(each.values.get(column, ()), doubts) for each in vocabularies):
            raise ResumeError(
                f"the rows are not known to keep the codes that {column!r} had in run {initial.run}, so that "
                "run's weights could stand for other values. Track the Vocabulary that codes all the rows, "
                "and fit the next one with extends=. Until then, leave out init_from. If nothing that is "
                "tracked depends on those codes, leave the column out, or rename it before it is coded"
            )


def shape_of(value: Any) -> tuple[int, ...] | None:
    """None for anything but an array. The tensors of a lazy module have no shape yet."""
    return tuple(value.shape) if kind_of(value) == "array" else None


def _encoder(value: Any) -> Scaler | Vocabulary | None:
    """The encoder that it is, or whose `state_dict` it is."""
    if isinstance(value, Scaler | Vocabulary):
        return value
    return next((kind.from_state_dict(value) for kind in (Scaler, Vocabulary) if kind.is_state(value)), None)


def _vocabularies(live: Any, saved: Any, seen: Seen) -> Iterator[tuple[Vocabulary, Any]]:
    """Each one in `live`, with what the earlier run had in its place."""
    if type(live) in PLAIN or id(saved) in seen:
        return
    seen[id(saved)] = saved, saved
    if isinstance(encoder := _encoder(live), Vocabulary):
        yield encoder, _encoder(saved)
    before = children(state_of(saved))
    for key, child in children(state_of(live)).items():
        if key in before:
            yield from _vocabularies(child, before[key], seen)


def _sizes(now: Vocabulary, before: Any, what: str, run: str) -> Iterator[tuple[int, int]]:
    earlier = before.values if isinstance(before, Vocabulary) else {}
    for column, values in now.values.items():
        if (kept := earlier.get(column)) is None or values[: len(kept)] != kept:
            raise ResumeError(
                f"the vocabulary in {what} does not keep the codes that {column!r} had in run {run}, so that "
                "run's weights would stand for other values. Fit it with Vocabulary.fit(..., extends=the "
                "vocabulary in that run's checkpoint), or leave out init_from"
            )
        if len(values) > len(kept):
            yield len(kept) + 1, len(values) + 1


def _fitted(live: Any, saved: Any, growth: Growth, seen: Seen) -> Any:
    """`saved` itself, or a copy with the encoders of `live` and the shapes that it has grown to."""
    if type(saved) in PLAIN:
        return saved
    if id(saved) not in seen:
        seen[id(saved)] = saved, saved  # For a cycle.
        seen[id(saved)] = saved, _fitted_anew(live, saved, growth, seen)
    return seen[id(saved)][1]


def _fitted_anew(live: Any, saved: Any, growth: Growth, seen: Seen) -> Any:
    if _encoder(live):
        return live if has_state_dict(saved) else state_of(live)
    if is_array(live) and is_array(saved):
        return _grown(live, saved, growth)
    if has_state_dict(live) and has_state_dict(saved):  # Inside a container, the object itself was saved.
        state = saved.state_dict()
        if (fitted := _fitted_anew(live, state, growth, seen)) is not state:
            (saved := copy.deepcopy(live)).load_state_dict(fitted)
        return saved
    now = children(_as_if_stepped(live, saved) if growth and _is_optimizer(live) else state_of(live))
    changes = {
        key: fitted
        for key, child in children(saved).items()
        if key in now and (fitted := _fitted(now[key], child, growth, seen)) is not child
    }
    return _with(saved, changes) if changes else saved


def _with(container: Any, changes: Mapping[Any, Any]) -> Any:
    if isinstance(container, tuple):
        items = [changes.get(at, item) for at, item in enumerate(container)]
        return getattr(type(container), "_make", type(container))(items)
    container = copy.copy(container)
    for key, value in changes.items():
        (container if hasattr(container, "__setitem__") else vars(container))[key] = value
    return container


def _grown(live: Any, saved: Any, growth: Growth) -> Any:
    """The earlier codes get their saved values, and the new ones keep those that set-up gave them."""
    if live.shape == saved.shape or (live.ndim, live.dtype) != (saved.ndim, saved.dtype):
        return saved
    if not all(old == new or (old, new) in growth for old, new in zip(saved.shape, live.shape, strict=True)):
        return saved  # Loading it reports the misfit.
    known = tuple(map(slice, saved.shape))
    if isinstance(live, np.ndarray):
        (grown := live.copy())[known] = saved
        return grown
    (grown := live.detach().clone())[known] = saved.detach().to_dense()
    return grown.to_sparse(saved.sparse_dim()) if saved.is_sparse else grown


def _is_optimizer(obj: Any) -> bool:
    return "torch" in sys.modules and isinstance(obj, sys.modules["torch"].optim.Optimizer)


def _as_if_stepped(optimizer: Any, saved: Any) -> dict[str, Any]:
    """Its state, with zeros for what it makes only at its first step, as for a code that was never seen."""
    state = optimizer.state_dict()["state"]
    parameters = [each for group in optimizer.param_groups for each in group["params"]]
    rates = [group.get("lr", 0) for group in optimizer.param_groups for _ in group["params"]]
    for at, parameter in enumerate(parameters):
        for name, value in saved["state"].get(at, {}).items():
            if is_torch(value, "Tensor") and value.ndim == parameter.ndim:
                shape = [
                    new if old > 1 else old for old, new in zip(value.shape, parameter.shape, strict=True)
                ]
                zeros = sys.modules["torch"].zeros(shape, dtype=value.dtype)
                first = zeros + rates[at] if name == "step_size" else zeros  # Rprop only ever multiplies it.
                state[at] = {name: first} | state.get(at, {})
    return {"state": state}
