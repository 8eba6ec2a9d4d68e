"""The rule for another number of workers: every rank gets old rank 0's state, and seeds of its own."""

import math
import random
from collections.abc import Callable, Collection
from functools import partial
from typing import Any

import numpy as np

from drumline.errors import ResumeError
from drumline.runtime.ownership import is_users
from drumline.training.checkpoints.format import RankState
from drumline.training.checkpoints.packing import unpack
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.carried import arrays, random_states
from drumline.training.member.carried.code_words import is_a_name
from drumline.training.member.carried.kinds import kind_of
from drumline.training.member.carried.marks import Leaf, Marks, leaves_of, marks_of
from drumline.training.member.determinism.generators import global_generators
from drumline.training.member.determinism.polars_seeds import polars_state, set_polars_state
from drumline.training.member.loop.gradient_weights import DEBT
from drumline.training.member.set_up.edits import is_among
from drumline.training.member.set_up.record import written_name
from drumline.training.member.state.tracking import Tracker
from drumline.training.messages import Launch
from drumline.training.repeats import some_of

POLARS = "polars.random"
MOST_COUNTS = 64


class Resizer:
    """Restores in the tracker's place.

    A generator that the ranks share, as for noise on the weights, keeps their models equal. So only those get
    new seeds that differ: between the new ranks before the restore, or between the first and last old rank.
    """

    def __init__(
        self, launch: Launch, group: CollectiveGroup, tracker: Tracker, tell: Callable[[str], None]
    ) -> None:
        assert launch.resumption
        self._resumption, self._group, self._tracker, self._tell = launch.resumption, group, tracker, tell
        self._apart: set[str] = set()  # What the loop has made different on the two old ranks.
        self._moved: set[str] = set()  # What it has changed on old rank 0.
        self._rows: set[int] = set()  # Old rank 0's, since the start of the run and of the epoch.
        self._equal: dict[str, list[float]] = {}  # The changed numbers that were equal on the old ranks.
        self._old_rows = 0  # Of all the old ranks, if they had equal shares.
        self._was_one = False  # Whether there was one old rank.
        self._changed = launch.spec.changed
        self._is_resumed = self._resumption.saved.artifact.owner != launch.sender.run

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
        self._rows |= {self._tracker.rows, *(self._tracker.rows - each for each in self._rows)}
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
        apart, renewed = (
            set().union(*each) for each in zip(*group.all_gather((self._apart, renewed)), strict=True)
        )
        if is_last:
            self._was_one, position = group.broadcast(not other), self._resumption.position
            self._rows |= {
                state.rows or 0,
                position.step * (position.batch_size or 0),
            }  # For 0.6.0's runs.
            workers = unpack(state.made, self._tracker.saved_blobs)["workers"] if state.made else 0
            self._old_rows = workers * (self._tracker.rows or max(self._rows))
            self._check_named(apart - renewed - seeds.keys(), leaves)
            self._equal = self._numbers(self._moved - apart - seeds.keys())
            self._tracker.after_resize = self._check_step

    def _check_step(self, rows: int | None) -> None:
        """A step shows which of the values that were equal on the old ranks are each rank's own.

        Those count its rows or, if there was one rank, now part. A collective call.
        """
        now, group = self._numbers(self._equal), self._group
        if rows is None:  # What the code above the batch loop has reset is not rank 0's any more.
            self._equal = {name: each for name, each in now.items() if each == self._equal[name]}
            return
        self._tracker.after_resize = None
        counts_rows = partial(self._counts_rows, rows, sum(group.all_gather(rows)))
        own = {name for name in now if any(map(counts_rows, self._equal[name], now[name]))}
        if self._was_one:  # An array may be scratch space.
            scalars = marks_of(
                {n: leaf for n, leaf in self._leaves().items() if now.get(n) and not np.ndim(leaf.value)}
            )
            own |= _differing(scalars, group.broadcast(scalars))
        self._check_named(set().union(*group.all_gather(own)), self._leaves())

    def _numbers(self, names: Collection[str]) -> dict[str, list[float]]:
        return {name: _numbers_in(leaf.value) for name, leaf in self._leaves().items() if name in names}

    def _counts_rows(self, rows: int, of_all: int, saved: float, now: float) -> bool:
        """For each of this rank's rows, a count of all ranks' grows by another amount at the new size."""
        per_row = {saved // each for each in self._rows if saved and each and not saved % each}
        if now == saved:  # It may grow only at an epoch's end.
            return 1 in per_row and saved > self._resumption.position.step and not self._was_one
        is_shared = saved * of_all == (now - saved) * self._old_rows
        return rows > 1 and not is_shared and any(now - saved == each * rows for each in per_row)

    def _check_named(self, copied: set[str], leaves: dict[str, Leaf]) -> None:
        """What a trainer logs needs no naming. Nor do batch norm's averages, which DDP takes from rank 0."""
        copied = {name for name in copied if DEBT not in name}  # It counts with its gradient.
        calls = self._tracker.carrier.labelled_calls().items()
        spared = [label for label, call in calls if not is_users(call.frame.f_globals.get("__name__"))]
        of_trainer = any(
            call.frame.f_globals.get("__name__", "").startswith("drumline.") for _, call in calls
        )
        libraries = ("torch.nn.modules.batchnorm", *["torchmetrics"] * of_trainer)
        spared += [name for name, leaf in leaves.items() if type(leaf.value).__module__.startswith(libraries)]
        own = (name for name in copied if not f"{name}.".startswith(tuple(f"{each}." for each in spared)))
        names = sorted({_shown(name) for name in own if not is_among(written_name(name), self._changed)})
        if names and self._is_resumed:
            raise ResumeError(
                f"each rank had its own {some_of(names)}, and with other workers all would get rank 0's, so "
                f"a sum over the ranks would be wrong. To go on all the same, pass "
                f"changed={[*self._changed, *names]} to train. Or keep the number of workers, with "
                "min_workers if there are fewer slots. The checkpoint is kept"
            )
        if copied:
            self._tell(
                f"has another size, so every rank goes on with rank 0's {some_of({*map(_shown, copied)})}"
            )

    def _seeds(self) -> Marks:
        leaves = self._leaves().items()
        return marks_of({n: leaf for n, leaf in leaves if n == POLARS or kind_of(leaf.value) == "generator"})

    def _leaves(self) -> dict[str, Leaf]:
        polars = {POLARS: Leaf(repr(state), None)} if (state := polars_state()) else {}
        return self._tracker.leaves() | leaves_of({}, global_generators()) | polars


def _shown(name: str) -> str:
    """Of the variable that holds it."""
    first, *rest = written_name(name).split(".")[:2]
    return ".".join([first, *filter(is_a_name, rest)])


def _numbers_in(value: Any) -> list[float]:
    """Of a number or a small array."""
    numbers = [value.item() if isinstance(value, np.generic) else value]
    if kind_of(value) == "array" and arrays.is_dense(value) and math.prod(value.shape) <= MOST_COUNTS:
        numbers = arrays.data_of(value).reshape(-1).tolist()
    return [each for each in numbers if type(each) in (int, float)]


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
