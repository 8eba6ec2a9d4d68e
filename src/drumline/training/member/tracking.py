"""One rank's state, tracked and carried: what goes into a snapshot, and what comes back from a checkpoint."""

from collections.abc import Callable, Mapping
from itertools import islice
from types import FrameType
from typing import Any, Literal

from drumline.errors import ResumeError
from drumline.training.checkpoints.format import STATELESS, Packed, RankState
from drumline.training.checkpoints.packing import pack, unpack
from drumline.training.member import in_place, warm_start
from drumline.training.member.carried.arrays import Path, arrays_in, is_dense, memory_of
from drumline.training.member.carried.carrier import Capture, Carrier
from drumline.training.member.carried.digests import StateDigests
from drumline.training.member.generators import generator_states, restore_generators
from drumline.training.member.gradient_weights import GradientWeights
from drumline.training.member.rebinding import Holders
from drumline.training.messages import InitialState

Point = Literal["track", "epochs", "batches"]  # The places in the user's function where state returns.
NO_VALUE = object()
WATCHED_ARRAYS = 3  # For each tracked name.


class Tracker:
    """Owns the tracked objects, and joins them with the carried state and the global generators.

    `tracked_wins` is for a checkpoint whose tracked state may disagree with the carried state: one of a
    function that may since have been edited, or that went on below its loop.
    """

    def __init__(
        self,
        saved: RankState | None = None,
        pieces: Mapping[str, bytes] | None = None,
        tracked_wins: bool = False,
        initial: InitialState | None = None,
    ) -> None:
        self.objects: dict[str, Any] = {}
        self.gradient_weights = GradientWeights()
        self.carrier = Carrier()
        self.unsaved: list[str] = []  # As of the last capture.
        # Set if several ranks' states must be compared where the checkpoint was saved.
        self.take_over: Callable[[Callable[[RankState], None]], None] | None = None
        self._initial = initial
        self._anchors: dict[tuple[str, Point], in_place.Anchors] = {}
        self._holders: dict[str, Holders] = {}
        self._has_looped = False
        self.watch: Callable[[], dict[str, Any]] | None = None  # In place of the tracked arrays.
        self._at_loop_end: tuple[dict[str, Any], Capture] | None = None
        self._pieces, self._tracked_wins = pieces or {}, tracked_wins
        self._saved = saved
        self._owed: dict[str, Packed] = {}  # Names that have yet to be restored for good.
        self._kept: dict[tuple[str, Point], in_place.Kept] = {}
        if saved:
            self._use(saved)

    @property
    def awaits_its_loop(self) -> bool:
        """True if the function has passed over the place where its checkpoint was saved."""
        return self._has_looped and self._saved is not None

    def call_from(self, top: FrameType) -> None:
        """`top` is the frame that calls the training function."""
        self.carrier.top = top

    def track(self, objects: dict[str, object]) -> None:
        new = [name for name in objects if name not in self.objects]
        for name, obj in objects.items():
            if not in_place.is_restorable(obj):
                raise TypeError(
                    f"cannot track {name!r}: a {type(obj).__name__} cannot be restored in place. Track NumPy "
                    "arrays and generators, dicts, lists, or objects with state_dict and load_state_dict; "
                    "keep numbers in a dict"
                )
            if self._saved and name not in self._owed:
                known = ", ".join(self._saved.tracked)
                raise ResumeError(f"{name!r} is tracked now, but the checkpoint holds only: {known}")
            self.objects[name] = obj
            self._holders[name] = Holders(self.carrier.top, name, obj)
            if not self._has_looped:  # Before restoring, so that every generation sees the same.
                saved_anyway = {memory_of(array) for _, array in arrays_in(_state_of(obj))}
                self.carrier.baseline.add({name: obj}, saved_anyway)
        if initial := self._initial:
            kept = unpack(initial.anchors, initial.pieces)
            for name, saved in warm_start.initial_states(new, self.objects, initial).items():
                _load(name, objects[name], saved, kept.get((name, "track"), {}))
        for name in objects:
            self._pass(name, "track", restore=name in self._owed)
            if not self._saved:
                self._owed.pop(name, None)

    def enter(self, point: Point, restore: bool, source: object = None) -> None:
        """Call inside `source`, a loop's iterator. `restore` says that the checkpoint is from this loop."""
        saved = self._saved
        carried = saved.carried if saved else None
        if point == "batches":
            self.carrier.enter_batches(source)
        else:
            labels = carried.functions if carried else []
            self.carrier.enter_epochs(source, _arrays_in(self._states()), labels)
        self._has_looped = True
        if not saved:
            self._pass_all(point, restore=False)
        elif restore and self.take_over:
            self.take_over(lambda state: self._restore(state, point, is_here=True))
        else:
            self._restore(saved, point, is_here=restore)
        if saved and restore:
            self._saved = None
            self._owed = {name: packed for name, packed in self._owed.items() if name not in self.objects}
            if not self._owed:
                self._pieces = {}

    def _restore(self, saved: RankState, point: Point, is_here: bool) -> None:
        self._use(saved)
        if not self._tracked_wins:
            self._pass_all(point, is_here)
        if saved.carried:
            states = {name: unpack(packed, self._pieces) for name, packed in saved.tracked.items()}
            self.carrier.restore(saved.carried, self._pieces, _arrays_in(states), in_epoch=point == "batches")
        if self._tracked_wins:
            self._pass_all(point, is_here)
        if is_here:
            # Only here, so that set-up code above the loop draws the same numbers in every generation.
            restore_generators(states := unpack(saved.generators, self._pieces))
            self.gradient_weights.restore(states.get("gradient weights"))

    def _use(self, saved: RankState) -> None:
        self._saved, self._owed = saved, dict(saved.tracked)
        self._kept = unpack(saved.anchors, self._pieces)

    def leave_epochs(self, obstacle: str | None = None) -> None:
        """Code below the loop must not move the state of a run that is later given more epochs."""
        tracked = _arrays_in(self._states())
        capture = (
            Capture(obstacle) if obstacle else self.carrier.capture(tracked, in_epoch=False, is_last=True)
        )
        capture.set_aside(tracked)
        self._at_loop_end = generator_states(), capture

    def capture(
        self, value: object = NO_VALUE, in_epoch: bool = True
    ) -> tuple[RankState, dict[str, memoryview]]:
        pieces: dict[str, memoryview] = {}
        states = self._states()
        tracked = {name: pack(state, f"tracked {name!r}", pieces) for name, state in states.items()}
        arrays, carried = _arrays_in(states), None
        generators, capture = self._at_loop_end or (generator_states(), None)
        if self._has_looped and self.carrier.top:
            is_last = value is not NO_VALUE
            capture = capture or self.carrier.capture(arrays, in_epoch and not is_last, is_last)
            rebound = [name for name, obj in self.objects.items() if obj is not self._holders[name].first]
            carried, self.unsaved = capture.pack(arrays, rebound, pieces), capture.unsaved
        generators["gradient weights"] = self.gradient_weights.state()
        kept = {key: in_place.find_kept(self.objects[key[0]], found) for key, found in self._anchors.items()}
        state = RankState(
            tracked,
            pack(kept, "a key of a tracked dict", pieces),
            pack(generators, "the random generators", pieces),
            None if value is NO_VALUE else pack(value, "the training function's return value", pieces),
            carried,
        )
        return state, pieces

    def digests(self) -> tuple[dict[str, str], str | None]:
        """Call between two steps. Returns digests by name, and why a move could lose state, if it could."""
        states = self._states()
        described = [obj for obj in self.objects.values() if in_place.has_state_dict(obj)]
        state = StateDigests(self.carrier.baseline, passed_over=described)
        state.add(states)
        state.add(self.carrier.live_variables() | {"the random generators": generator_states()})
        unsaved = ", ".join(each for each in self.unsaved if not each.endswith(STATELESS))
        return state.digests, f"{unsaved} cannot be saved" if unsaved else state.obstacle

    def watched_arrays(self) -> dict[str, Any]:
        """A few tracked arrays of numbers, to stand for the model in a step's summary."""
        if self.watch:
            return self.watch()
        return {
            f"tracked {'.'.join(map(str, path))!r}": array
            for name, state in self._states().items()
            for path, array in islice(arrays_in(state, (name,)), WATCHED_ARRAYS)
            if is_dense(array) and str(array.dtype).removeprefix("torch.").startswith(("float", "int", "bf"))
        }

    def _states(self) -> dict[str, Any]:
        """What to save for each name, which is that of the new object if the function has rebound it."""
        tracked = set(map(id, self.objects.values()))
        for name, holders in self._holders.items():
            self.objects[name] = holders.current(self.objects[name], tracked)
        return {name: _state_of(obj) for name, obj in self.objects.items()}

    def _pass_all(self, point: Point, restore: bool) -> None:
        for name in self.objects:
            self._pass(name, point, restore)

    def _pass(self, name: str, point: Point, restore: bool) -> None:
        obj = self.objects[name]
        self._anchors[name, point] = in_place.find_anchors(obj)
        # The first object of a rebound name may have other uses. The new one comes with the carried state.
        if not restore or (self._saved and self._saved.carried and name in self._saved.carried.rebound):
            return
        _load(name, obj, unpack(self._owed[name], self._pieces), self._kept.get((name, point), {}))


def _load(name: str, obj: Any, saved: Any, kept: in_place.Kept) -> None:
    if in_place.has_state_dict(obj):
        obj.load_state_dict(saved)
    elif problem := in_place.misfit(obj, saved):
        raise ResumeError(f"tracked {name!r} does not fit the checkpoint: {problem}")
    else:
        in_place.overwrite(obj, saved, kept)


def _state_of(obj: Any) -> Any:
    return obj.state_dict() if in_place.has_state_dict(obj) else obj


def _arrays_in(states: dict[str, Any]) -> dict[Path, Any]:
    return dict(arrays_in(states))
