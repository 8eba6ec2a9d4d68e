"""How a member takes over the state of a checkpoint that a gang of another size saved."""

import random
from collections.abc import Callable, Collection
from typing import Any, NoReturn

import numpy as np

from drumline.errors import ResumeError
from drumline.training.checkpoints.format import RankState
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member import in_place
from drumline.training.member.carried.marks import Leaf, Marks, leaves_of, marks_of
from drumline.training.member.driver_link import DriverLink
from drumline.training.member.generators import global_generators
from drumline.training.member.resizing import counts, differences
from drumline.training.member.resizing.differences import Differences, Reference, merged
from drumline.training.member.resizing.scratch import ScratchTest
from drumline.training.member.tracking import Tracker
from drumline.training.messages import MemberSpec, OwnStateFound, Resumption
from drumline.training.repeats import some_of


class Resizer:
    """Guarantees that no step is saved which has read a value that the old ranks could not hand on.

    The member starts from one old rank's state. Between them, the members compare all old ranks with rank 0.
    """

    def __init__(
        self,
        resumption: Resumption,
        spec: MemberSpec,
        link: DriverLink,
        group: CollectiveGroup,
        tracker: Tracker,
        tell: Callable[[str], None],
    ) -> None:
        self._resumption, self._seed, self._tell = resumption, spec.seed, tell
        self._known = spec.own_state
        self._link, self._group, self._tracker = link, group, tracker
        self._scratch = ScratchTest(self._refuse)
        self.has_poisoned = False  # On any rank.
        self._set_up: Marks = {}
        self.older: set[str] | None = None  # In mid-epoch, what the code above the batch loop did not make.
        self._made: Marks = {}  # In mid-epoch, before the restore.
        # One old rank has no other to differ from, so the new ranks are compared after their first step.
        # If they differ in what they took from it, the gang starts again, and knows what to poison.
        self._inherited: Marks | None = None  # Until then: what that rank's loop had changed.
        states = [resumption.state, *resumption.compared]
        # The names whose contents differ, for those that no comparison in place will see.
        self._uncompared = {
            name
            for state in states
            for name in state.tracked.keys() | resumption.state.tracked.keys()
            if state.tracked.get(name) != resumption.state.tracked.get(name)
        }

    def note_set_up(self) -> None:
        """Call where the loop over epochs begins, before anything is restored."""
        self._set_up = marks_of(self._leaves(self._tracker.carrier.live_variables()))

    def restore(self, restore: Callable[[RankState], None]) -> None:
        """Call at the place where the checkpoint was saved. `restore` puts one rank's state there."""
        tracker = self._tracker
        found, measured = self._compare(restore)
        if late := self._uncompared - tracker.objects.keys():
            self._refuse(late)
        self._uncompared = set()
        leaves = self._leaves(variables := tracker.carrier.live_variables())
        generators = differences.generators(leaves) & found.keys()
        if self._resumption.workers == 1:
            generators = self._seeded_by_rank(differences.generators(leaves))
        if self._group.rank >= self._resumption.workers:  # Another rank has their state too.
            for number, name in enumerate(sorted(generators)):
                entropy = [self._seed, self._group.rank, self._resumption.position.step, number]
                _reseed(leaves[name].value, int(np.random.SeedSequence(entropy).generate_state(1)[0]))
        rest = {name: bits for name, bits in found.items() if name not in generators}
        if self._resumption.workers == 1:
            rest |= self._known
        # A `state_dict` may be a copy of the object's state, so poisoning it would test nothing.
        if names := [name for name in rest if name.partition(".")[2].startswith("state_dict()")]:
            self._refuse(names)
        self._scratch.poison(leaves, rest)
        self.has_poisoned = bool(rest)
        tracker.carrier.assign(variables)
        if self._resumption.workers == 1:
            known = {name: leaf for name, leaf in leaves.items() if name not in rest}
            made, marks = tracker.marks_in(self._resumption.state), marks_of(known)
            self._inherited = {
                name: mark
                for name, mark in marks.items()
                if mark != self._set_up.get(name) and (name in (self.older or marks) or mark not in made)
            }
        self._tell_of(measured)

    def note_batches(self, marks: Marks, remade: Collection[str]) -> None:
        """Call before the first batch, with the marks that the code above it left, and what it changed."""
        self.older, self._made = marks.keys() - set(remade), marks

    def _seeded_by_rank(self, generators: set[str]) -> set[str]:
        """Those that set-up, or the code above the batch loop, seeds otherwise on some rank."""
        ranks = self._group.all_gather(
            {name: (self._set_up.get(name), self._made.get(name)) for name in generators}
        )
        return {name for name in generators if any(each.get(name) != ranks[0].get(name) for each in ranks)}

    def _tell_of(self, measured: set[str]) -> None:
        if measured and not self._group.rank:
            self._tell(
                f"keeps each rank's own {some_of(measured)}. Added up over the ranks, they do not count "
                "each row from before the change of size once"
            )

    def check_step(self) -> None:
        """Call at the end of the first step."""
        self._scratch.check(leaves := self._leaves(self._tracker.carrier.live_variables()))
        if (inherited := self._inherited) is None:
            return
        if own := self._parted(leaves, inherited):
            self._link.halt(None if self._group.rank else OwnStateFound(self._link.sender, own))
        resting = {
            name: leaves[name] for name in inherited if name in leaves and counts.size_of(leaves[name])
        }
        sizes = {
            name: counts.size_of(leaves[name])
            for name, mark in marks_of(resting).items()
            if mark == inherited[name]
        }
        self._tracker.habits.copied_counts = self._group.broadcast(sizes)

    def _parted(self, leaves: dict[str, Leaf], inherited: Marks) -> Differences:
        """What every rank took from the one old rank, and an added rank has now changed in its own way."""
        group = self._group
        marks = marks_of({name: leaves[name] for name in inherited if name in leaves})
        first = group.broadcast(marks)
        own = {name for name, mark in marks.items() if mark not in (inherited[name], first.get(name))}
        names = set().union(
            *group.all_gather(own - differences.generators(leaves) - differences.statistics(leaves))
        )
        measured = set.intersection(
            *group.all_gather(names & differences.measurements(leaves, self._tracker))
        )
        self._tell_of(measured)
        rest = {name: leaves[name] for name in sorted(names - measured) if name in leaves}
        found = merged(group.all_gather(group.broadcast(Reference(rest)).differences(rest)))
        # A `state_dict` only shows what its object holds, which has its own name here.
        return {
            name: bits
            for name, bits in found.items()
            if ".state_dict()" not in name and name not in self._known
        }

    def check_return(self, value: object) -> None:
        """Call if the function returns without a step."""
        if self._uncompared:
            self._refuse(self._uncompared)
        self._scratch.check(self._leaves({"the return value": value}))

    def check_error(self, error: BaseException) -> None:
        """Call if the function raises in its first step, since a NaN may be the cause."""
        if self._scratch.names:
            self._refuse(self._scratch.names, f". Without them, the first step raised {error!r}")

    def _compare(self, restore: Callable[[RankState], None]) -> tuple[Differences, set[str]]:
        """Returns the measurements that differ apart from the rest. Ends with this member's own state.

        Rank 0 always stays, so what no other rank has changed since it was made needs no handing on.
        """
        tracker, resumption = self._tracker, self._resumption
        reference, found, not_measured, changed = None, [], set(), set()
        states = [*resumption.compared, resumption.state]
        for state in states:
            restore(state)
            leaves = self._leaves(tracker.carrier.live_variables())
            reference = reference or Reference(leaves)
            found.append(reference.differences(leaves))
            not_measured |= leaves.keys() - differences.measurements(leaves, tracker)
            if state is not states[0] and (self._group.rank or state is not states[-1]):
                made = () if self.older is None else tracker.marks_in(state)
                changed |= {
                    name
                    for name, mark in marks_of(leaves).items()
                    if mark != self._set_up.get(name) and (name in (self.older or ()) or mark not in made)
                }
        statistics = differences.statistics(leaves)
        own = {name: bits for name, bits in merged(found).items() if name not in statistics}
        gathered = self._group.all_gather((own, not_measured & own.keys()))
        every = merged([each for each, _ in gathered])
        lost = set().union(*self._group.all_gather(changed & every.keys()))
        rest = lost & set().union(*(each for _, each in gathered))
        return {name: every[name] for name in rest}, lost - rest

    def _leaves(self, variables: dict[str, Any]) -> dict[str, Leaf]:
        objects = self._tracker.objects
        leaves = leaves_of(variables, objects) | leaves_of({}, global_generators())
        described = {
            f"{name}.state_dict()": obj.state_dict()
            for name, obj in objects.items()
            if in_place.has_state_dict(obj)
        }
        known = {id(leaf.value) for leaf in leaves.values() if differences.is_float_array(leaf.value)}
        return leaves | {
            n: leaf for n, leaf in leaves_of({}, described).items() if id(leaf.value) not in known
        }

    def _refuse(self, names: Collection[str], more: str = "") -> NoReturn:
        before = self._resumption.workers
        owners = f"the checkpoint's {before} ranks each have their" if before > 1 else "each rank has its"
        self._link.halt_for(
            ResumeError(
                f"{owners} own {some_of(names)}, so "
                f"{self._group.size} workers cannot go on from it{more}. Resume with workers={before}, or "
                "keep such state equal on all ranks, as by adding up what all_reduce returns. The checkpoint "
                "is kept"
            )
        )


def _reseed(generator: Any, seed: int) -> None:
    if isinstance(generator, np.random.Generator):
        generator.bit_generator.state = type(generator.bit_generator)(seed).state
    elif isinstance(generator, np.random.RandomState | random.Random):
        generator.seed(seed)
    else:
        generator.manual_seed(seed)
