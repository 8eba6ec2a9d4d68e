"""Set-up's values that the loop's code does not name. A query may still read them from the frame."""

import contextlib
import re
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from types import FunctionType
from typing import Any

from drumline.runtime.code.code_names import nested_code
from drumline.runtime.code.ownership import is_users
from drumline.training.member.carried.bytecode import assigned_in_loop
from drumline.training.member.carried.carrier import Carrier
from drumline.training.member.carried.frame_reads import Doubt, Scope
from drumline.training.member.carried.frames import read_variables
from drumline.training.member.carried.kinds import Globals
from drumline.training.member.carried.walk import Path
from drumline.training.member.set_up.edits import NOT, is_among, kept_by
from drumline.training.member.set_up.first_values import value_of
from drumline.training.member.set_up.record import (
    KEPT_BYTES,
    Node,
    Pair,
    Record,
    is_frame,
    listed_per_process,
    record_of,
)
from drumline.training.member.set_up.sealed_record import digest

Note = tuple[str, tuple[Any, ...] | None]  # A value's digest, and its node if that has a copy of it.


class Unnamed:
    """Tells `FrameReads` which of them may not be the first, and keeps that known from start to start."""

    def __init__(self, carrier: Carrier, now: Record, changed: Collection[str] | None) -> None:
        """`changed` is None unless this is a resume."""
        self._reads, self._calls, self._now = carrier.reads, carrier.labelled_calls(), now
        self._is_resumed, self._changed = changed is not None, changed or ()

    def settle(self, first: Mapping[str, Any], unread: list[Pair], own: Collection[str]) -> dict[str, Any]:
        """Returns what the next start's `first` needs. `unread` has the differences that were let pass."""
        passed = first.get("passed", {}) | {pair.path: pair.label for pair in unread}
        passed = {path: name for path, name in passed.items() if not is_among(name, self._changed)}
        self._doubt_holders(passed)
        notes: dict[str, Note | None] = dict(first.get("notes", {}))
        words, places = self._words(), {id(obj): at for at, obj in enumerate(self._now.objects)}
        for scope, name, value, is_assigned in self._unrecorded():
            if is_among(name, own):
                continue
            if (at := places.get(id(value))) and self._now.nodes[at].edges and not is_frame(value):
                value = (at,)  # The record answers for its contents.
            variable, is_kept = name.rpartition(".")[2], is_among(name, kept_by(self._changed))
            then, note = notes.get(name), _note_of(value) if variable in words else None
            if not first or (is_kept if is_assigned else is_among(name, self._changed)):
                notes[name] = note
            elif then and note and then[0] == note[0]:
                continue
            elif is_assigned:  # The checkpoint has its value, or it gets a stand-in.
                if then and note and self._is_resumed:
                    self._reads.shown[scope][variable] = self._doubt(name, "is not as it was", NOT)
            elif then and then[1] and (is_kept or not self._is_resumed):
                self._reads.shown[scope][variable] = value_of(Node(*then[1]))
            else:
                what = "is not as it was" if then and note else "cannot be compared with what it was"
                self._reads.shown[scope][variable] = self._doubt(name, what)
                notes[name] = then and (then[0], None)  # Or a restart would undo the edit.
        return {"notes": {name: note for name, note in notes.items() if note}, "passed": passed}

    def _unrecorded(self) -> Iterator[tuple[Scope, str, Any, bool]]:
        """The variables and globals that the record lacks, and whether the loop assigns them."""
        for label, (frame, site) in self._calls.items():
            if is_users(frame.f_globals.get("__name__")):
                assigned = assigned_in_loop(site, None)
                for name, value in read_variables(frame).items():
                    if name not in site.live:
                        yield frame, f"{label}.{name}", value, name in assigned
        left: dict[str, dict[Any, Any]] = {}
        for node, obj in zip(self._now.nodes, self._now.objects, strict=True):
            if type(obj) is Globals and (module := obj.namespace.get("__name__")) and is_users(module):
                if module not in left:
                    left[module] = dict(obj.namespace)
                for step in *node.edges, *listed_per_process(obj):
                    left[module].pop(step, None)
        for module, values in left.items():
            named = (name for name in values if name.isidentifier() and not name.startswith("__"))
            yield from ((module, f"{module}.{name}", values[name], False) for name in named)

    def _doubt_holders(self, passed: Mapping[Path, str]) -> None:
        now, reads = self._now, self._reads
        holders: dict[int, list[tuple[int, Any]]] = defaultdict(list)
        for at, node in enumerate(now.nodes) if passed else ():
            for step, child in node.edges.items():
                holders[child].append((at, step))
        for path, name in passed.items():
            doubt, at = self._doubt(name, "is not as it was"), 0
            for key in path:
                at = now.nodes[at].edges.get(key, at)
            for each in (found := [at] if at else []):
                if id(now.objects[each]) in reads.doubted:
                    continue
                if now.nodes[each].kind != "value":  # Other variables may have that very value by chance.
                    reads.doubted[id(now.objects[each])] = doubt._replace(obj=now.objects[each])
                for holder, step in holders[each]:
                    label, _, variable = str(step).partition(".")
                    if not holder and label in self._calls:
                        reads.shown[self._calls[label].frame][variable] = doubt
                    elif type(obj := now.objects[holder]) is Globals:
                        reads.shown[obj.namespace.get("__name__", "")][label] = doubt
                    found += [holder] if holder else []

    def _words(self) -> set[str]:
        """Only a variable that some text spells is worth a digest. Any other is in doubt after a restart."""
        found, code = list(self._now.objects), [call.frame.f_code for call in self._calls.values()]
        code += [each.__code__ for each in found if type(each) is FunctionType]
        found += [one for outer in code for each in nested_code(outer) for one in each.co_consts]
        found += [one for each in found if type(each) is tuple for one in each]
        texts = {each for each in found if type(each) is str and len(each) <= KEPT_BYTES}
        return {word for text in texts for word in re.findall(r"\w+", text)}

    def _doubt(self, name: str, what: str, prefix: str = "") -> Doubt:
        return Doubt(
            f"{name} {what} when the run began. To go on with its {'saved' if prefix else 'present'} value, "
            f"resume and pass changed={[*self._changed, prefix + name]} to train. The checkpoint is kept"
        )


def _note_of(value: Any) -> Note | None:
    with contextlib.suppress(Exception):  # Any object's own code may raise.
        _, root, *below = record_of({"": value}, (), KEPT_BYTES).nodes
        parts = [(each.cls, each.values or each.summary, each.inner, each.edges) for each in (root, *below)]
        return digest(ascii(parts)), tuple(root) if not below and type(root.kept) in (bytes, list) else None
    return None
