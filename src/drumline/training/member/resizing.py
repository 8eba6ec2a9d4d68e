"""How a member takes over the state of a checkpoint that a gang of another size saved."""

from collections.abc import Callable
from typing import Any, NoReturn

from drumline.errors import ResumeError
from drumline.training.checkpoints.format import RankState
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member import in_place
from drumline.training.member.carried import uneven
from drumline.training.member.driver_link import DriverLink
from drumline.training.member.generators import global_generators
from drumline.training.member.tracking import Tracker
from drumline.training.messages import Resumption

MOST_NAMED = 5


class Takeover:
    """Guarantees that no step is saved which has read a value on which the old ranks differed.

    The member starts from one old rank's state. Between them, the members compare all old ranks with rank 0.
    """

    def __init__(
        self, resumption: Resumption, seed: int, link: DriverLink, group: CollectiveGroup, tracker: Tracker
    ) -> None:
        self._resumption, self._seed = resumption, seed
        self._link, self._group, self._tracker = link, group, tracker
        self._spoiled = uneven.Spoiled(self._refuse)
        states = [resumption.state, *resumption.compared]
        # The names whose contents differ, for those that no comparison in place will see.
        self._uncompared = {
            name
            for state in states
            for name in state.tracked.keys() | resumption.state.tracked.keys()
            if state.tracked.get(name) != resumption.state.tracked.get(name)
        }

    def restore(self, restore: Callable[[RankState], None]) -> None:
        """Call at the place where the checkpoint was saved. `restore` puts one rank's state there."""
        resumption, tracker = self._resumption, self._tracker
        differences, remade = self._compare(restore)
        if late := self._uncompared - tracker.objects.keys():
            self._refuse(sorted(late))
        self._uncompared = set()
        # Spoiling a copy would show nothing, and only the object knows whether its `state_dict` is one.
        described = tuple(f"{name}.state_dict()" for name in tracker.objects)
        if names := [name for name in differences if name.startswith(described)]:
            self._refuse(sorted(names))
        is_new_rank = self._group.rank >= resumption.workers
        seed = [self._seed, self._group.rank, resumption.position.step] if is_new_rank else None
        variables = tracker.carrier.live_variables() | remade
        self._spoiled.spoil(self._leaves(variables), differences, seed)
        tracker.carrier.assign(variables)

    @property
    def has_spoiled(self) -> bool:
        return bool(self._spoiled.names)

    def check_step(self) -> None:
        """Call at the end of the first step."""
        self._spoiled.check(self._leaves(self._tracker.carrier.live_variables()))

    def check_return(self, value: object) -> None:
        """Call if the function returns without a step."""
        if self._uncompared:
            self._refuse(sorted(self._uncompared))
        self._spoiled.check(self._leaves({"the return value": value}))

    def check_error(self, error: BaseException) -> None:
        """Call if the function raises in its first step, since a NaN may be the cause."""
        if self.has_spoiled:
            self._refuse(self._spoiled.names, f". Without them, the first step raised {error!r}")

    def _compare(self, restore: Callable[[RankState], None]) -> tuple[uneven.Differences, dict[str, Any]]:
        """Ends with this member's own state restored.

        Also returns new values for what differs only because code above the batch loop made it, such as the
        epoch's start time. That code has run again in this member.
        """
        carrier, (first, *others) = self._tracker.carrier, self._resumption.compared
        restore(first)
        reference = uneven.Reference(self._leaves(carrier.live_variables()))
        found, left_as_made = [], set(carrier.left_as_made)
        for state in (*others, self._resumption.state):
            restore(state)
            found.append(reference.differences(self._leaves(carrier.live_variables())))
            left_as_made.intersection_update(carrier.left_as_made)
        gathered = self._group.all_gather((uneven.merged(found), left_as_made))
        differences = uneven.merged([each for each, _ in gathered])
        names = left_as_made.intersection(differences, carrier.made_above, *(each for _, each in gathered))
        return (
            {name: bits for name, bits in differences.items() if name not in names},
            {name: carrier.made_above[name] for name in names},
        )

    def _leaves(self, variables: dict[str, Any]) -> dict[str, uneven.Leaf]:
        objects = self._tracker.objects
        described = {
            f"{name}.state_dict()": obj.state_dict()
            for name, obj in objects.items()
            if in_place.has_state_dict(obj)
        }
        return uneven.leaves_of(variables, objects | described | global_generators())

    def _refuse(self, names: list[str], more: str = "") -> NoReturn:
        names = list(dict.fromkeys(names))
        listed = ", ".join(names[:MOST_NAMED]) + (" and more" if len(names) > MOST_NAMED else "")
        before = self._resumption.workers
        self._link.halt_for(
            ResumeError(
                f"the checkpoint's {before} ranks each have their own {listed}, so {self._group.size} "
                f"workers cannot go on from it{more}. Resume with workers={before}, or keep such state equal "
                "on all ranks, as by adding up what all_reduce returns. The checkpoint is kept"
            )
        )
