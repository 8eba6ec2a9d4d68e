"""One rank's tracked state: what goes into a snapshot, and what comes back from a checkpoint."""

import sys
from collections.abc import Mapping
from typing import Any, Literal

import numpy as np

from drumline.errors import ResumeError
from drumline.gang import in_place
from drumline.gang.checkpoints.format import Packed, RankState
from drumline.gang.checkpoints.packing import pack, unpack
from drumline.gang.generators import generator_states, restore_generators
from drumline.gang.gradient_weights import GradientWeights

Point = Literal["track", "epochs", "batches"]  # The places in the user's function where state returns.
NO_VALUE = object()


class Tracker:
    def __init__(self, saved: RankState | None = None, pieces: Mapping[str, bytes] | None = None) -> None:
        self.objects: dict[str, Any] = {}
        self.changed = saved is not None
        self.rebound: list[str] = []
        self.gradient_weights = GradientWeights()
        self._anchors: dict[tuple[str, Point], in_place.Anchors] = {}
        self._first_seen: dict[str, Packed] = {}
        self._in_loop = False
        self._in_use: set[str] = set()  # What the function held when one of its loops began.
        self._let_go: set[str] = set()
        self._generators_at_loop_end: dict[str, Any] | None = None
        self._saved, self._pieces = saved, pieces or {}
        self._owed = dict(saved.tracked) if saved else {}  # Names that have yet to be restored for good.
        self._kept: dict[tuple[str, Point], in_place.Kept] = (
            unpack(saved.anchors, self._pieces) if saved else {}
        )

    def track(self, objects: dict[str, object]) -> None:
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
            self._in_use.discard(name)
            self._pass(name, "track", restore=name in self._owed)
            if not self._saved:
                self._owed.pop(name, None)
        if self._in_loop:
            self._note_first_sight()

    def enter(self, point: Point, restore: bool) -> None:
        """Call at the top of each loop. `restore` says that the checkpoint was saved in this one."""
        saved = self._saved if restore else None
        for name in self.objects:
            self._pass(name, point, restore=saved is not None)
        if saved:
            # Only here, so that set-up code above the loop draws the same numbers in every generation.
            restore_generators(states := unpack(saved.generators, self._pieces))
            self.gradient_weights.restore(states.get("gradient weights"))
            self._saved = None
            self._owed = {name: packed for name, packed in self._owed.items() if name not in self.objects}
            if not self._owed:
                self._pieces = {}
        self._in_use.update(filter(self._is_held, self.objects))
        if point == "batches":
            self._in_loop = True
            self._note_first_sight()

    def leave_epochs(self) -> None:
        """Code below the loop must not move the generators for a run that is later given more epochs."""
        self._generators_at_loop_end = generator_states()
        self._find_let_go()

    def capture(self, value: object = NO_VALUE) -> tuple[RankState, dict[str, memoryview]]:
        if value is NO_VALUE:  # After its return, the function holds nothing.
            self._find_let_go()
        pieces: dict[str, memoryview] = {}
        tracked = {name: self._pack(name, pieces) for name in self.objects}
        self.changed |= any(packed != self._first_seen.get(name) for name, packed in tracked.items())
        self.rebound = sorted(name for name in self._let_go if self._is_stale(name, tracked[name]))
        kept = {key: in_place.find_kept(self.objects[key[0]], found) for key, found in self._anchors.items()}
        states = self._generators_at_loop_end or generator_states()
        states["gradient weights"] = self.gradient_weights.state()
        state = RankState(
            tracked,
            pack(kept, "a key of a tracked dict", pieces),
            pack(states, "the random generators", pieces),
            None if value is NO_VALUE else pack(value, "the training function's return value", pieces),
        )
        return state, pieces

    def _pack(self, name: str, pieces: dict[str, memoryview]) -> Packed:
        obj = self.objects[name]
        return pack(obj.state_dict() if in_place.has_state_dict(obj) else obj, f"tracked {name!r}", pieces)

    def _is_held(self, name: str) -> bool:
        """Say whether it has references beyond the tracker's own and this call's."""
        return sys.getrefcount(self.objects[name]) > 2

    def _find_let_go(self) -> None:
        self._let_go = {name for name in self._in_use if not self._is_held(name)}

    def _is_stale(self, name: str, packed: Packed) -> bool:
        """Of an object that the function has let go of. A container or view may show what is still in use."""
        obj = self.objects[name]
        return (isinstance(obj, np.ndarray) and obj.base is None) or packed == self._first_seen.get(name)

    def _note_first_sight(self) -> None:
        if not self.changed:
            self._first_seen |= {
                name: self._pack(name, {}) for name in self.objects.keys() - self._first_seen
            }

    def _pass(self, name: str, point: Point, restore: bool) -> None:
        obj = self.objects[name]
        self._anchors[name, point] = in_place.find_anchors(obj)
        if not restore:
            return
        saved = unpack(self._owed[name], self._pieces)
        if in_place.has_state_dict(obj):
            obj.load_state_dict(saved)
        elif problem := in_place.misfit(obj, saved):
            raise ResumeError(f"tracked {name!r} does not fit the checkpoint: {problem}")
        else:
            in_place.overwrite(obj, saved, self._kept.get((name, point), {}))
