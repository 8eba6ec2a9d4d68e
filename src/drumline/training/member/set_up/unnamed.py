"""Set-up's variables that no code reads again, and no record holds. A query may read one from the frame."""

import re
from collections.abc import Collection, Iterator, Mapping
from types import FrameType, FunctionType, ModuleType
from typing import Any

from drumline.errors import ResumeError
from drumline.runtime.code.code_names import nested_code
from drumline.runtime.code.ownership import is_users
from drumline.training.member.carried.bytecode import assigned_in_loop
from drumline.training.member.carried.carrier import Carrier
from drumline.training.member.carried.dead_variables import Unrestored
from drumline.training.member.carried.frames import read_variables, write_variables
from drumline.training.member.carried.kinds import Globals
from drumline.training.member.set_up.edits import (
    Resume,
    declaring,
    described,
    is_among,
    kept_by,
    shown,
    why_withheld,
)
from drumline.training.member.set_up.first_values import value_of
from drumline.training.member.set_up.record import KEPT_BYTES, Node, Record, listed_per_process, notes_of

Scope = FrameType | dict[str, Any]
_OPEN_NAME = re.compile(r"(?:@|(?i:\b(?:from|join))\s+)(\w+)(?=$|[{%])")  # In a query of pandas, or SQL.


class Unnamed:
    """Compares each with a note from the first start, and can give it its first value or a stand-in."""

    def __init__(self, carrier: Carrier, now: Record, first: Mapping[str, Any], own: Collection[str]) -> None:
        self._frames = [call.frame for call in carrier.labelled_calls().values()]
        self._texts = _texts(now, self._frames)
        carrier.spelt = {word for text in self._texts for word in re.findall(r"\w+", text)}
        found = [each for each in _unrecorded(carrier, now) if not is_among(each[1], own)]
        self._places = {name: (scope, value) for scope, name, value in found}
        self.notes = notes_of({name: value for _, name, value in found}, now, carrier.spelt)
        carrier.spelt |= _completions(self._texts, self._frames)
        self._first = {name: Node(*each) for name, each in first.get("variables", {}).items()}
        for name in self.notes.keys() & self._first.keys():
            if not (self.notes[name].inner and self._first[name].inner):
                del self._first[name]
                self._withhold(name, f"{name} is too large to compare with what it was. Pass it by name")

    def differing(self) -> dict[str, tuple[str, str]]:
        """With the first and the present value, as a message shows them."""
        both = ((name, self._first[name], now) for name, now in self.notes.items() if name in self._first)
        return {name: (shown(then), shown(now)) for name, then, now in both if then.inner != now.inner}

    def judge(self, resume: Resume) -> dict[str, str]:
        """Returns the edits that are not named, with what has changed."""
        found = {}
        for name, values in self.differing().items():
            is_steady = not (resume.is_same_program or resume.is_no_edit(name))
            is_batch_size = values[0] == str(resume.batch_size) and "batch_size" in resume.changed
            if is_among(name, kept_by(resume.changed)):
                self.put_back(name)
            elif is_among(name, resume.changed) or resume.is_by_size(values):
                continue
            elif not (is_steady or resume.is_resized):
                self.put_back(name)
            elif not is_steady or resume.is_a_limit(values) or is_batch_size:
                self._withhold(name, why_withheld(name, resume.changed))
            else:
                found[name] = described(*values)
        return found

    def put_back(self, name: str) -> None:
        self.notes[name] = first = self._first[name]
        if (value := value_of(first)) is not None or first.kept == [None]:
            self._assign(name, value)
            return
        why = f"{name} is not as it was when the run began, and Drumline has no copy. {declaring([name])}"
        variable, scopes = name.rpartition(".")[2], map(read_variables, self._frames)
        namesakes = sum(variable in each for each in (*scopes, self._frames[-1].f_globals))
        is_queried = any(re.search(rf"(?i)\b(from|join)\s+{variable}\b", each) for each in self._texts)
        # A query passes over a stand-in, and takes a namesake or fails without saying why.
        if (namesakes > 1 or is_queried) and hasattr(type(self._places[name][1]), "columns"):
            raise ResumeError(f"{why}. The checkpoint is kept")
        self._withhold(name, why)

    def _withhold(self, name: str, why: str) -> None:
        self._assign(name, Unrestored(name, self._places[name][1], why))

    def _assign(self, name: str, value: Any) -> None:
        scope, values = self._places[name][0], {name.rpartition(".")[2]: value}
        scope.update(values) if isinstance(scope, dict) else write_variables(scope, values)


def _unrecorded(carrier: Carrier, now: Record) -> Iterator[tuple[Scope, str, Any]]:
    """Without those that the loop assigns, which a checkpoint answers for, and without code."""
    found: list[tuple[Scope, str, Any]] = []
    for label, (frame, site) in carrier.labelled_calls().items():
        if is_users(frame.f_globals.get("__name__")):
            left_out = site.live | assigned_in_loop(site, None)
            found += [
                (frame, f"{label}.{n}", v) for n, v in read_variables(frame).items() if n not in left_out
            ]
    left: dict[int, dict[str, Any]] = {}  # A function that was sent by value has a namespace of its own.
    recorded: set[tuple[int, Any]] = set()
    for node, obj in zip(now.nodes, now.objects, strict=True):
        if type(obj) is Globals or issubclass(type(obj), ModuleType):
            space = obj.namespace if type(obj) is Globals else vars(obj)
            left[id(space)] = space
            recorded |= {(id(space), name) for name in (*node.edges, *listed_per_process(obj))}
    for key, space in left.items():  # Other functions may use a global that no text spells.
        if (module := space.get("__name__")) and is_users(module):
            names = (name for name in sorted(carrier.spelt & space.keys()) if not name.startswith("__"))
            found += [
                (space, f"{module}.{name}", space[name]) for name in names if (key, name) not in recorded
            ]
    return (each for each in found if not issubclass(type(each[2]), FunctionType | type | ModuleType))


def _texts(now: Record, frames: list[FrameType]) -> set[str]:
    """All texts in set-up's values and code."""
    found, code = list(now.objects), [frame.f_code for frame in frames]
    code += [each.__code__ for each in found if type(each) is FunctionType]
    found += [one for outer in code for each in nested_code(outer) for one in each.co_consts]
    found += [one for each in found if type(each) is tuple for one in each]
    return {each for each in found if type(each) is str and len(each) <= KEPT_BYTES}


def _completions(texts: set[str], frames: list[FrameType]) -> set[str]:
    """The variables whose names a text begins and leaves open, as `f"@cut_{column}"` does."""
    stems = tuple({stem for text in texts for stem in _OPEN_NAME.findall(text)})
    return {name for frame in frames for name in frame.f_code.co_varnames if name.startswith(stems)}
