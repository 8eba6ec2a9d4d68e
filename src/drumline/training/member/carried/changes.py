"""Pickling what differs from the baseline, and applying it to the baseline of another process.

An object of the baseline is pickled as its path, and gets its contents back in place. Any other is pickled
by value. All entries share one memo, so two names for one object stay two names for one object.
"""

import contextlib
import copyreg
import inspect
import io
import pickle
import sys
import warnings
import weakref
from collections import defaultdict
from collections.abc import Callable, Collection, Hashable, Iterator, Mapping
from types import FunctionType, GeneratorType
from typing import Any

import cloudpickle
import numpy as np

from drumline.errors import ResumeError
from drumline.pickled import StoredUnpickler
from drumline.training.checkpoints import set_layouts
from drumline.training.member import in_place
from drumline.training.member.carried import arrays
from drumline.training.member.carried.baseline import (
    MISSING,
    Baseline,
    SeenObject,
    has_keys_of,
    is_hash,
    is_same,
    is_same_table,
    pickle_digest,
    progress_of,
)
from drumline.training.member.carried.frames import WRAPPERS
from drumline.training.member.carried.kinds import CONTAINERS, PLAIN, are_plain, contents, kind_of, put_back

Change = tuple[Any, ...]  # A path, a kind, and then what that kind needs.
VARIABLE, SETS = "variable", "<sets>"


class ChangeWriter(cloudpickle.Pickler):  # type: ignore[misc]
    """Serves one snapshot. `streams` and `arrays` hold the result, by the variable that leads to it."""

    def __init__(
        self,
        baseline: Baseline,
        tracked_memory: Collection[Hashable],
        epoch_index: Callable[[object], int | None],
        is_the_loops: Callable[[object], bool],
    ) -> None:
        self._stream = io.BytesIO()
        super().__init__(self._stream, protocol=5)
        self.streams: dict[str, bytes] = {}
        self.arrays: dict[str, list[Any]] = defaultdict(list)
        self.unsaved: dict[str, None] = {}
        self.obstacle: str | None = None
        self._baseline, self._nodes, self._tracked_memory = baseline, baseline.nodes, tracked_memory
        self._epoch_index, self._is_the_loops = epoch_index, is_the_loops
        self._name = ""
        self._replaced: set[int] = set()  # Objects of the baseline that cannot be restored in place.
        self._owners: dict[Hashable, Any] = {}
        self._seen: dict[int, tuple[Any, Any]] = {}
        self._sets: dict[int, set_layouts.AnySet] = {}  # Those pickled by value.

    def write(self, variables: Mapping[str, Any]) -> None:
        self._survey()
        entries: dict[str, list[Change]] = defaultdict(list)
        for node in self._nodes.values():
            if change := self._change_of(node):
                entries[str(node.path[0])].append((node.path, node.kind, *change))
        for name, value in variables.items():
            # An unchanged name for a mutable object is saved too: `track` may lead set-up to another.
            is_constant = kind_of(value) in ("value", "link") and id(value) not in self._replaced
            if not is_constant or self._baseline.roots.get(name, MISSING) is not value:
                entries[name].append(((name,), VARIABLE, value))
            if kind_of(value) == "array":
                self._note_owner(value)
        for name, changes in entries.items():
            self._add_stream(name, changes)
        if orders := set_layouts.orders_of(self._sets.values()):
            self._add_stream(SETS, [((), SETS, *order) for order in orders])

    def _add_stream(self, name: str, changes: list[Change]) -> None:
        self._name = name
        with warnings.catch_warnings(action="ignore"):
            self.dump(changes)
        self.streams[name] = self._stream.getvalue()
        self._stream.seek(0)
        self._stream.truncate()

    def persistent_id(self, obj: Any) -> Any:
        if type(obj) in PLAIN:
            return None
        if (node := self._nodes.get(id(obj))) and node.kind != "link" and id(obj) not in self._replaced:
            return "path", pickle.dumps(node.path)
        if type(obj) in (tuple, list, dict):  # Most calls are for these, so they skip the tests below.
            return None
        if seen := self._seen.get(id(obj)):
            return seen[1]
        kind = kind_of(obj)
        if kind in ("sequence", "link") and isinstance(obj, set | frozenset):
            self._sets[id(obj)] = obj
        if kind not in ("array", "whole", "fixed") or isinstance(obj, type | FunctionType):
            return None
        self._seen[id(obj)] = obj, self._array(obj) if kind == "array" else self._stand_in(obj, kind)
        return self._seen[id(obj)][1]

    def reducer_override(self, obj: Any) -> Any:
        if type(obj) is weakref.ref:  # A scheduler holds its optimiser by one.
            return weakref.ref, (obj(),)
        if (torch := sys.modules.get("torch")) and isinstance(obj, torch.optim.Optimizer):
            # Its own pickle leaves out the attributes of a subclass.
            return copyreg.__newobj__, (type(obj),), vars(obj)  # type: ignore[attr-defined]
        return super().reducer_override(obj)

    def _survey(self) -> None:
        for node in self._nodes.values():
            if node.kind == "array":
                self._note_owner(node.obj)
            elif node.kind == "link" and self._has_unnamed_members(node):
                self._replaced.add(id(node.obj))
            elif node.kind == "whole":
                self._name = str(node.path[0])
                if node.copy is not None:
                    if not is_same_table(node.obj, node.copy):
                        self._replaced.add(id(node.obj))
                elif not isinstance(node.digest, tuple):
                    has_moved = not node.digest or progress_of(node.obj) != node.digest
                    self._leave_out(node.obj, has_moved)
                elif pickle_digest(node.obj) != node.digest:
                    self._replaced.add(id(node.obj))
        links = [node for node in self._nodes.values() if node.kind == "link"] if self._replaced else []
        for node in reversed(links):
            if not self._replaced.isdisjoint(map(id, node.held.values())):
                self._replaced.add(id(node.obj))

    def _has_unnamed_members(self, node: SeenObject) -> bool:
        """No path leads to such a member of a set, so it is saved whether or not it has changed."""
        return node.is_unordered and any(
            id(each) not in self._nodes and kind_of(each) not in ("value", "fixed") for each in node.obj
        )

    def _note_owner(self, array: Any) -> None:
        storage, is_all = arrays.storage_of(array)
        if is_all:
            self._owners.setdefault(storage, array)

    def _change_of(self, node: SeenObject) -> Change | None:
        obj, then = node.obj, node.held
        if node.kind == "array":
            return self._array_change(node)
        if node.kind == "generator":
            return (pickle.dumps(obj),)
        if node.kind not in CONTAINERS:
            return None
        layout = node.layout and set_layouts.layout_of(obj)
        if node.kind != "attributes" and not then and not obj and layout == node.layout:
            return None
        now = contents(obj, node.kind)
        is_unchanged = is_same(now, then) and layout == node.layout and not self._has_unnamed_members(node)
        if is_unchanged and not (self._replaced and self._replaced & set(map(id, now.values()))):
            return None
        if node.kind != "sequence" and (node.kind == "attributes" or has_keys_of(now, then)):
            changed = {
                key: value
                for key, value in now.items()
                if then.get(key, MISSING) is not value or id(value) in self._replaced
            }
            return changed, [key for key in then if key not in now]
        # Plain values need no call of `persistent_id` each.
        is_plain = are_plain(now.values()) and are_plain(now)
        return pickle.dumps(now) if is_plain else now, None, *([layout] if layout else [])

    def _array_change(self, node: SeenObject) -> Change | None:
        array = node.obj
        if arrays.is_read_only(array) or self._baseline.is_view(array):
            return None
        is_tracked = arrays.memory_of(array) in self._tracked_memory
        if is_tracked or node.digest is None or arrays.digest_of(array) != node.digest:
            node.digest = None  # What has changed once is not worth hashing twice.
            unchanged = arrays.unchanged_elements(array, node.copy)
            return self._data(array, str(node.path[0])), arrays.autograd_of(array), unchanged
        autograd = arrays.autograd_of(array)
        return autograd and (None, autograd)

    def _data(self, array: Any, name: str) -> tuple[str, int]:
        self.arrays[name].append(array)
        return name, len(self.arrays[name]) - 1

    def _array(self, array: Any) -> tuple[Any, ...]:
        self._note_owner(array)
        owner = self._owners.get(arrays.storage_of(array)[0], array)
        if owner is array:
            return "array", len(self._seen), self._data(array, self._name), arrays.autograd_of(array)
        return "view", len(self._seen), owner, arrays.layout_in(owner, array), arrays.autograd_of(array)

    def _stand_in(self, obj: Any, kind: str) -> tuple[Any, ...] | None:
        if (index := self._epoch_index(obj)) is not None:
            return "epoch", index
        is_drumlines = type(obj).__module__.startswith("drumline.")
        if type(obj) is weakref.ref and obj() is not None:
            return None
        if not (is_drumlines or (kind == "fixed" and isinstance(obj, io.IOBase))) and pickle_digest(obj):
            return None
        # Code above the loop asks for its batches again.
        if not (is_drumlines and isinstance(obj, Iterator)):
            self._leave_out(obj, has_moved=True)
        return ("missing",)

    def _leave_out(self, obj: Any, has_moved: bool) -> None:
        is_generator = isinstance(obj, GeneratorType)
        if is_generator and inspect.getgeneratorstate(obj) == inspect.GEN_CREATED:
            return
        is_iterator = is_generator or type(obj) in WRAPPERS
        if not has_moved or (is_iterator and self._is_the_loops(obj)):
            return
        self.unsaved[f"{self._name} ({type(obj).__name__})"] = None
        if is_hash(obj) or (is_iterator and not (is_generator and obj.gi_frame is None)):
            self.obstacle = f"{self._name} holds a {type(obj).__name__}, whose progress cannot be saved"


class ChangeReader(StoredUnpickler):
    """Serves one restore."""

    def __init__(
        self,
        baseline: Baseline,
        streams: Mapping[str, bytes],
        data: Mapping[str, list[Any]],
        epoch_at: Callable[[int], object],
    ) -> None:
        super().__init__(io.BytesIO(b"".join(streams.values())))
        self._baseline, self._entries, self._data, self._epoch_at = baseline, len(streams), data, epoch_at
        self._arrays: dict[int, Any] = {}
        self._has_gaps = False

    def apply(self, variables: Mapping[str, Any]) -> dict[str, Any]:
        """Restore the baseline's objects in place, and return the values for the frames' variables."""
        nodes, roots = self._baseline.nodes, self._baseline.roots
        values = {name: roots[name] for name in variables.keys() & roots.keys()}
        changes: dict[int, list[Any]] = {}
        for path, kind, *change in [change for _ in range(self._entries) for change in self.load()]:
            if kind == SETS:
                set_layouts.arrange(*change)
            elif kind == VARIABLE:
                values[path[0]] = self._merged(change[0], variables.get(path[0], MISSING))
            elif (node := nodes.get(id(self._baseline.find(path)))) and node.kind == kind:
                changes[id(node.obj)] = change
        # The unchanged go first, since one may be a view of memory that has changed.
        for node in sorted(nodes.values(), key=lambda node: id(node.obj) in changes):
            self._restore(node, changes.get(id(node.obj)))
        return {name: value for name, value in values.items() if value is not MISSING}

    def persistent_load(self, pid: Any) -> Any:
        match pid:
            case "path", path if (found := self._baseline.find(pickle.loads(path))) is not MISSING:
                return found
            case "epoch", index:
                return self._epoch_at(index)
            case ("array" | "view", number, *_) if number in self._arrays:
                return self._arrays[number]
            case "array", number, (name, index), autograd:
                array = self._data[name][index]
            case "view", number, owner, layout, autograd if owner is not MISSING:
                array = arrays.view_of(owner, layout)
            case _:
                self._has_gaps = True
                return MISSING
        self._arrays[number] = arrays.with_autograd(array, autograd)
        return self._arrays[number]

    def _restore(self, node: SeenObject, change: list[Any] | None) -> None:
        if node.kind == "array":
            self._restore_array(node, *(change or ()))
        elif node.kind == "generator" and change:
            in_place.overwrite(node.obj, pickle.loads(change[0]), {})
        elif node.kind in CONTAINERS:
            changed, removed, *layout = change or ({}, [], node.layout)
            changed = pickle.loads(changed) if isinstance(changed, bytes) else changed
            now = contents(node.obj, node.kind)
            wanted = {} if removed is None else {k: v for k, v in node.held.items() if k not in removed}
            wanted |= {key: self._merged(value, now.get(key, MISSING)) for key, value in changed.items()}
            if not is_same(now, wanted):
                put_back(node.obj, node.kind, {k: v for k, v in wanted.items() if v is not MISSING})
            if node.layout and layout:
                set_layouts.arrange(node.obj, list(wanted.values()), *layout)

    def _restore_array(
        self,
        node: SeenObject,
        place: tuple[str, int] | None = None,
        autograd: Any = None,
        unchanged: bytes = b"",
    ) -> None:
        data = self._data[place[0]][place[1]] if place else node.copy
        if data is not None and not arrays.fill(node.obj, data):
            name, problem = ".".join(map(str, node.path)), in_place.misfit(node.obj, data)
            raise ResumeError(f"{name} does not fit the checkpoint: {problem}")
        # An element that the loop never wrote belongs to set-up, like any other constant.
        if unchanged and node.copy is not None:
            np.copyto(node.obj, node.copy, where=arrays.mask_of(unchanged, node.obj.shape))
        arrays.with_autograd(node.obj, autograd)

    def _merged(self, saved: Any, fresh: Any, depth: int = 0) -> Any:
        """Code above the batch loop has run again, so it may have remade what could not be saved."""
        if saved is MISSING:
            return fresh
        if saved is fresh or type(saved) is not type(fresh) or id(saved) in self._baseline.nodes:
            return saved
        if isinstance(saved, FunctionType):
            return self._merged_function(saved, fresh)
        if self._has_gaps and depth < 4 and (kind := kind_of(saved)) in CONTAINERS:
            held, others = contents(saved, kind), contents(fresh, kind)
            merged = {key: self._merged(held[key], others.get(key, MISSING), depth + 1) for key in held}
            if not is_same(merged, held):
                put_back(saved, kind, merged)
        return saved

    def _merged_function(self, saved: FunctionType, fresh: FunctionType) -> FunctionType:
        """Only the fresh function shares its cells and globals with the frames."""
        if saved.__code__ != fresh.__code__ or id(fresh) in self._baseline.nodes:
            return saved
        for theirs, ours in zip(saved.__closure__ or (), fresh.__closure__ or (), strict=True):
            with contextlib.suppress(ValueError):  # An empty cell.
                if theirs.cell_contents is not MISSING:
                    ours.cell_contents = theirs.cell_contents
        return fresh
