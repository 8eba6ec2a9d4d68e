"""Chooses between the saved and the new values of what an epoch computes above its batch loop."""

from collections.abc import Collection, Sized

from drumline.errors import ResumeError
from drumline.runtime.origins import Origins
from drumline.training.checkpoints.format import RankState
from drumline.training.member.carried.kinds import PLAIN, is_users
from drumline.training.member.tracking import Tracker


def settle_epoch_values(tracker: Tracker, saved: RankState, is_resized: bool) -> None:
    """Call after a restore in mid-epoch. It concerns the plain values that the batch loop has left alone.

    They keep their saved values, since the code above the loop now saw the checkpoint's state and not that of
    the epoch's start. An edited constant takes its new value, and after a resize so does `1 / gang.size`.
    """
    carrier, changed = tracker.carrier, saved.carried.values.keys() if saved.carried else ()
    variables, made = carrier.live_variables(), carrier.made_above
    kept = {name: variables[name] for name in carrier.left_as_made if name in made and name in variables}
    differing = {name for name, value in kept.items() if type(value) in PLAIN and value != made[name]}
    # Those that set-up code made, and that a function for one epoch is passed or closes over.
    constants = {
        (_short(name), id(value)) for name, value in carrier.baseline.roots.items() if name not in changed
    }
    renewed = {name for name in differing if (_short(name), id(made[name])) in constants}
    if is_resized and differing:
        renewed |= _computed_from_size(tracker, differing - renewed, set(map(_short, changed)))
    if renewed:
        carrier.assign({name: made[name] for name in renewed})
    # The next checkpoint must know the restored values as unchanged too.
    made |= {name: value for name, value in kept.items() if name not in renewed}


def _computed_from_size(tracker: Tracker, names: set[str], changed: Collection[str]) -> set[str]:
    frames, tracked = tracker.carrier.waiting_frames(), set(map(id, tracker.objects.values()))
    scope = {name: value for frame in frames for name, value in frame.f_locals.items()}
    ours = {name for name, value in scope.items() if type(value).__module__.startswith("drumline.")}
    objects = {name for name, value in scope.items() if type(value) not in PLAIN} - ours
    state = {name for name in objects if name in changed or id(scope[name]) in tracked}
    state |= {f"{name}.step" for name in ("gang", *ours)}
    sizes = {".get_world_size", ".world_size", *(f"{name}.size" for name in ("gang", *ours))}
    batches = {".batches", *(name for name in ours if isinstance(scope[name], Sized))}
    traced, found = Origins(frames, is_users, not_followed=state | ours), set()
    for name in sorted(names):
        origins = traced.of.get(_short(name), set())
        if origins & sizes or ("len" in origins and origins & batches):
            if moved := origins & state:
                raise ResumeError(
                    f"{name} is computed above the batch loop from the run's size, which has changed, "
                    f"and from {min(moved)}, whose value at the epoch's start is gone. Compute the two "
                    "parts on lines of their own, or resume at the old size. The checkpoint is kept"
                )
            found.add(name)
    return found


def _short(name: str) -> str:
    """The variable of a `function.variable`."""
    return name.rpartition(".")[2]
