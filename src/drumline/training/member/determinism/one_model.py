"""Checks that the ranks hold one model, since only rank 0's is ever loaded."""

import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any
from weakref import WeakKeyDictionary

from drumline.errors import GangFailedError
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.carried.arrays import memory_of
from drumline.training.member.carried.digests import ArrayDigests, digest_of_parts, is_float, numbers_in
from drumline.training.member.state.tracking import Tracker
from drumline.training.messages import Launch
from drumline.training.repeats import some_of

NamedParameters = Callable[[Any], Iterable[tuple[str, Any]]]
Named = dict[tuple[str, str], str]  # Digests, by a kind of module and a name.
Offer = tuple[str, str]  # A rank's arithmetic, and one digest of what it must share with the others.
_CLOCKS = time.time, time.monotonic


class OneModel:
    """Compares ranks that round alike: tracked floats as the loop begins, and parameters in each snapshot."""

    def __init__(
        self,
        launch: Launch,
        group: CollectiveGroup,
        tracker: Tracker,
        arithmetic: str,
        piece_inputs: Callable[[bool], dict[str, str]],
    ) -> None:
        """`piece_inputs` digests what `map_reduce`'s functions read, with or without the large arrays."""
        self.arithmetic, self.piece_inputs = arithmetic, piece_inputs
        self.per_rank: set[str] = set()  # Tracked names that are each rank's own.
        # False from the time that ranks have rounded differently, after which they are rightly apart.
        self.is_checked = not launch.resumption or launch.resumption.state.is_one_model
        self._group, self._tracker, self._is_resumed = group, tracker, bool(launch.resumption)
        self._began = [clock() for clock in _CLOCKS]
        self._modules: WeakKeyDictionary[Any, tuple[bool, NamedParameters]] = WeakKeyDictionary()
        self._is_set_up, self._last_shared = True, None
        self._unequal: dict[str, tuple[Any, str]] = {}  # Parameters that began so, with their digests then.
        self._inherited = launch.hand_over.unequal if launch.hand_over else {}
        self._offered: Named = {}
        self._has_left_loop = False

    def share(self, module: Any, parameters: NamedParameters) -> None:
        """From now on, the ranks must agree on these."""
        self._last_shared = module  # A container that is made for one call would be gone by the snapshot.
        if module not in self._modules:
            self._modules[module] = self._is_set_up, parameters

    def begin_afresh(self) -> None:
        """At a hand-over, both replicas of a rank keep only the modules that set-up has shared."""
        self._modules = WeakKeyDictionary({key: each for key, each in self._modules.items() if each[0]})

    def parameters(self) -> Iterator[Any]:
        """Those of the tracked modules and of the `DistributedDataParallel` wrappers."""
        if torch := sys.modules.get("torch"):
            wrappers = [
                each for each in self._modules if isinstance(each, torch.nn.parallel.DistributedDataParallel)
            ]
            for each in (*self._tracker.objects.values(), *wrappers):
                if isinstance(each, torch.nn.Module):
                    yield from (parameter for _, parameter in numbers_in(list(each.parameters())))

    @property
    def unequal(self) -> dict[str, str]:
        return {name: at_first for name, (_, at_first) in self._unequal.items()}

    def at_loop_start(self) -> None:
        """A collective call."""
        self._is_set_up = False
        if (self._is_resumed and not self._inherited) or self._group.size == 1:
            return
        states = {name: each for name, each in self._tracker.states().items() if name not in self.per_rank}
        own, digest = self._own_memory(), ArrayDigests().of
        floats = {
            ".".join(map(str, path)): each
            for path, each in numbers_in(states, with_floats=True)
            if is_float(each)
            and not (self._is_time(each) if isinstance(each, float) else memory_of(each) in own)
        }
        if self._inherited:
            self._unequal = {name: (floats[name], at_first) for name, at_first in self._inherited.items()}
            return
        self._offered = {("", name): digest(each) for name, each in floats.items()}
        ranks, names = self._differing(self._group.all_gather(self._offer(), "epochs"))
        # `average_gradients` gives every rank the parameters of rank 0, so those are left to `check`.
        parameters = set(map(memory_of, self.parameters())) if "drumline.torch" in sys.modules else set()
        self._unequal = {name: (floats[name], self._offered["", name]) for name in names}
        if any(
            isinstance(each, float) or memory_of(each) not in parameters for each, _ in self._unequal.values()
        ):
            raise _began_apart(ranks, names)

    def at_loop_end(self, is_late: bool) -> None:
        """Code below the loop may do as it likes with one rank's model. If `is_late`, it has already run."""
        self._offered, self._has_left_loop = {} if is_late else self._digests(is_last=True), True

    def reenter_loop(self) -> None:
        self._has_left_loop = False

    def offer(self) -> Offer:
        if not self._has_left_loop:
            self._offered = self._digests(is_last=False)
        elif self.is_checked:
            self._offered |= {("pieces", name): each for name, each in self.piece_inputs(False).items()}
        return self._offer()

    def check(self, offers: Sequence[Offer]) -> None:
        """A collective call, with every rank's offer."""
        ranks, names = self._differing(offers)
        if began_apart := [name for name in names if name in self._unequal]:
            raise _began_apart(ranks, began_apart)
        if read := [name for name in names if ("pieces", name) in self._offered]:
            raise GangFailedError(
                f"map_reduce's function reads {some_of(read)}, which came to differ between "
                f"{ranks}. Any member may compute any piece, so all ranks must update that alike"
            )
        if names:
            raise GangFailedError(
                f"the parameters {some_of(names)} differ between {ranks}, although their gradients are "
                "averaged. Likely causes: a learning rate that follows a rank's own loss (log it with "
                "sync_dist=True), or a parameter that is trained although it was frozen when the model was "
                "wrapped or averaged. If they are meant to be each rank's own, pass them to "
                "gang.track_per_rank"
            )
        self.is_checked &= len({kind for kind, _ in offers}) == 1

    def _digests(self, is_last: bool) -> Named:
        if not self.is_checked or self._group.size == 1:
            return {}
        if not ((inputs := self.piece_inputs(True)) or self._modules or self._unequal):
            return {}
        own, digest = self._own_memory(), ArrayDigests().of
        # A new replica has met fewer modules, and in another order. So modules go by their parameters'
        # names, and are compared between ranks that have equally many with those names.
        kinds: defaultdict[tuple[str, ...], list[tuple[str, ...]]] = defaultdict(list)
        for module, (_, parameters) in self._modules.items():
            found = [pair for pair in numbers_in(dict(parameters(module))) if memory_of(pair[1]) not in own]
            kinds[tuple(str(path[0]) for path, _ in found)].append(tuple(digest(each) for _, each in found))
        named: Named = {("pieces", name): each for name, each in inputs.items()}
        for names, modules in sorted(kinds.items()):
            kind = digest_of_parts([*names, str(len(modules))])
            for name, digests in zip(names, zip(*modules, strict=True), strict=True):
                named[kind, name] = digest_of_parts(sorted(digests))
        for name, (each, at_first) in self._unequal.items():
            if digest(each) != at_first or is_last:
                named["", name] = digest(each)
        return named

    def _offer(self) -> Offer:
        return self.arithmetic, digest_of_parts(self._offered.values()) if self._offered else ""

    def _differing(self, offers: Sequence[Offer]) -> tuple[str, list[str]]:
        """Two ranks that round alike, and the names under which both have offered unequal digests."""
        firsts: dict[str, int] = {}
        compared = set()
        for rank, offer in enumerate(offers):
            first = firsts.setdefault(offer[0], rank)
            if offer != offers[first] and offer not in compared:
                compared.add(offer)
                ours, theirs = (self._group.broadcast(self._offered, root) for root in (first, rank))
                if names := [key[1] for key, digest in ours.items() if theirs.get(key, digest) != digest]:
                    return f"ranks {first} and {rank}", names
        return "", []

    def _own_memory(self) -> set[object]:
        objects = self._tracker.objects
        return {memory_of(each) for _, each in numbers_in({name: objects[name] for name in self.per_rank})}

    def _is_time(self, value: float) -> bool:
        return any(began <= value <= clock() for began, clock in zip(self._began, _CLOCKS, strict=True))


def _began_apart(ranks: str, names: list[str]) -> GangFailedError:
    return GangFailedError(
        f"the tracked floats {some_of(names)} differ between {ranks} when the loop begins, and only rank 0's "
        "are ever loaded. Make them equal, with gang.broadcast or a generator that has a fixed seed: "
        "np.random and random draw other numbers on each rank. If they are meant to be each rank's own, "
        "pass them to gang.track_per_rank instead"
    )
