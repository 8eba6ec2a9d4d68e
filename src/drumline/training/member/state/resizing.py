"""The rule for another number of workers: every rank gets old rank 0's state, and seeds of its own."""

import random
from collections.abc import Callable
from numbers import Number
from typing import Any

import numpy as np

from drumline.errors import ResumeError
from drumline.runtime.code.ownership import is_users
from drumline.training.checkpoints.format import RankState
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.carried import random_states
from drumline.training.member.carried.kinds import Globals, kind_of
from drumline.training.member.carried.marks import Leaf, Marks, is_flat, leaves_of, marks_of
from drumline.training.member.determinism.generators import global_generators
from drumline.training.member.determinism.polars_seeds import polars_state, set_polars_state
from drumline.training.member.loop.gradient_weights import WINDOW
from drumline.training.member.set_up.edits import is_among
from drumline.training.member.set_up.record import variable_named, written_name
from drumline.training.member.state.in_place import is_torch
from drumline.training.member.state.snapshots import Snapshots
from drumline.training.member.state.tracking import Tracker
from drumline.training.messages import Launch
from drumline.training.repeats import some_of

POLARS = "polars.random"
_TRAINERS = "drumline.", "lightning.", "pytorch_lightning.", "torch.amp."


class Resizer:
    """Restores in the tracker's place.

    A generator that the ranks share, as for noise on the weights, keeps their models equal. So only those get
    new seeds that differ: between the new ranks before the restore, or between the first and last old rank.
    """

    def __init__(
        self, launch: Launch, group: CollectiveGroup, tracker: Tracker, snapshots: Snapshots
    ) -> None:
        assert launch.resumption
        self._resumption, self._group, self._tracker = launch.resumption, group, tracker
        self._tell = snapshots.tell
        self._apart: set[str] = set()  # What the loop has made different on the two old ranks.
        self._moved: set[str] = set()  # What it has changed on old rank 0.
        self._changed = launch.spec.changed

    def restore(self, state: RankState, restore: Callable[[RankState], None]) -> None:
        """A collective call. `state` is the checkpoint's, or that of its epoch's start."""
        group, is_last = self._group, state is self._resumption.state
        made = self._seeds()
        own = _differing(made, group.broadcast(made))
        renewed: set[str] = set()
        fresh = marks_of(self._leaves())
        if other := self._resumption.other:
            restore(other if is_last or not other.epoch_start else other.epoch_start.state)
            others = marks_of(self._leaves())
        restore(state)
        saved = marks_of(self._leaves())
        left_alone = self._tracker.marks_in(state) if is_last and state.epoch_start else ()
        self._moved |= {
            name for name, mark in saved.items() if mark != fresh.get(name) and mark not in left_alone
        }
        if other:
            apart = _differing(others, saved)
            own |= apart
            if is_last and state.epoch_start:  # What the epoch made above its batch loop is made anew.
                of_other = self._tracker.marks_in(other)
                kept = {name for name in apart if saved[name] in left_alone and others[name] in of_other}
                apart -= kept - self._apart
                renewed = kept & _differing(fresh, saved)
            self._apart = apart
        own, leaves = set().union(*group.all_gather(own)), self._leaves()
        seeds = self._seeds()
        for name in sorted(own & seeds.keys()) if group.rank else ():
            entropy = np.random.SeedSequence([seeds[name], group.rank])
            _reseed(name, leaves[name].value, int(entropy.generate_state(1)[0]))
        named = self._apart | self._numbers_among(self._moved, leaves)
        named, renewed = (
            set().union(*each) for each in zip(*group.all_gather((named, renewed)), strict=True)
        )
        if is_last:
            self._check_named(named - renewed - seeds.keys(), leaves)

    def _numbers_among(self, names: set[str], leaves: dict[str, Leaf]) -> set[str]:
        """Those outside the model. That ranks agree on one does not show that it is not each one's own."""
        model = tuple(f"{name}." for name, leaf in leaves.items() if _is_of_model(leaf.value))
        found = (name for name in names & leaves.keys() if _holds_numbers(leaves[name].value))
        return {name for name in found if not f"{name}.".startswith(model)}

    def _check_named(self, copied: set[str], leaves: dict[str, Leaf]) -> None:
        """What a trainer logs needs no naming. Nor do batch norm's averages, which DDP takes from rank 0."""
        copied = {name for name in copied if not name.endswith(WINDOW)}
        calls = self._tracker.carrier.labelled_calls().items()
        spared = [label for label, call in calls if not is_users(call.frame.f_globals.get("__name__"))]
        of_trainer = any(
            call.frame.f_globals.get("__name__", "").startswith("drumline.") for _, call in calls
        )
        libraries = ("torch.nn.modules.batchnorm", *["torchmetrics"] * of_trainer)
        spared += [name for name, leaf in leaves.items() if type(leaf.value).__module__.startswith(libraries)]
        own = (name for name in copied if not f"{name}.".startswith(tuple(f"{each}." for each in spared)))
        names = sorted(
            {variable_named(name) for name in own if not is_among(written_name(name), self._changed)}
        )
        if names:
            raise ResumeError(
                f"each rank may have had its own {some_of(names)}, and with other workers all would get rank "
                "0's. A sum over the ranks would be wrong, and a count of steps may cover other rows. To "
                f"go on all the same, pass changed={[*self._changed, *names]} to train. Or keep the number "
                "of workers, with min_workers if there are fewer slots. The checkpoint is kept"
            )
        if copied:
            shown = some_of({*map(variable_named, copied)})
            self._tell(f"has another size, so every rank goes on with rank 0's {shown}")

    def _seeds(self) -> Marks:
        leaves = self._leaves().items()
        return marks_of({n: leaf for n, leaf in leaves if n == POLARS or kind_of(leaf.value) == "generator"})

    def _leaves(self) -> dict[str, Leaf]:
        polars = {POLARS: Leaf(repr(state), None)} if (state := polars_state()) else {}
        return self._tracker.leaves() | leaves_of({}, global_generators()) | polars


def _is_of_model(value: Any) -> bool:
    """A tensor that is trained, an optimiser or its scheduler, or a trainer's own object."""
    if kind_of(value) == "array":
        return bool(getattr(value, "requires_grad", False) and value.is_leaf)
    is_of_optimiser = is_torch(value, "optim.Optimizer") or is_torch(value, "optim.lr_scheduler.LRScheduler")
    is_of_trainer = type(value) is not Globals and str(type(value).__module__).startswith(_TRAINERS)
    return is_of_optimiser or is_of_trainer


def _holds_numbers(value: Any) -> bool:
    is_number = issubclass(type(value), Number) and type(value) is not bool
    return is_number or kind_of(value) in ("array", "whole") or is_flat(value)


def _differing(one: Marks, other: Marks) -> set[str]:
    return {name for name in one.keys() & other.keys() if one[name] != other[name]}


def _reseed(name: str, generator: Any, seed: int) -> None:
    if name == POLARS:
        set_polars_state((seed, 0))
    elif isinstance(generator, np.random.Generator):
        _reseed(name, generator.bit_generator, seed)
    elif isinstance(generator, np.random.BitGenerator):
        random_states.set_state(generator, random_states.state_of(type(generator)(seed)))
    elif isinstance(generator, np.random.SeedSequence):
        random_states.set_state(generator, np.random.SeedSequence(seed).state)
    elif isinstance(generator, np.random.RandomState):
        _reseed(name, generator._bit_generator, seed)
    elif isinstance(generator, random.Random):
        generator.seed(seed)
    else:
        generator.manual_seed(seed)
