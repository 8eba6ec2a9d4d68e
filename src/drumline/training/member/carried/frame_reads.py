"""Sees a library read the variables of the user's frames, as a query does. This file is specific to CPython.

Neither bytecode nor an audit event shows such a read, so frames get another `f_locals`. It withholds what a
restore cannot vouch for. See journal/bugs/bytecode-decides-what-the-loop-reads.md.
"""

import ctypes
import gc
from collections import defaultdict
from collections.abc import Callable, Mapping, MutableMapping
from functools import partial
from inspect import CO_OPTIMIZED
from types import FrameType
from typing import Any, NamedTuple, NoReturn

from drumline.errors import ResumeError
from drumline.runtime.code.ownership import is_users
from drumline.runtime.variables.api import Unsent
from drumline.training.member.carried.dead_variables import Unrestored
from drumline.training.member.carried.frames import Variable, locals_of
from drumline.training.member.carried.kinds import PLAIN, kind_of
from drumline.training.member.carried.walk import walk

Scope = FrameType | str  # A frame, or a module's name.
Refusal = Callable[[], NoReturn]


class Doubt(NamedTuple):
    why: str
    obj: Any = None  # Kept alive, so that its id stays its own.


class FrameReads:
    """Costs nothing until a library reads a frame."""

    def __init__(self, waiting: Callable[[], list[FrameType]]) -> None:
        """`waiting` gives the frames around the loop, outermost first."""
        self._waiting = waiting
        self.asked: set[Variable] = set()  # Those of the loop's frames that were looked up by name.
        # What to show in a variable's place: set-up's first value, or a doubt.
        self.shown: dict[Scope, dict[str, Any]] = defaultdict(dict)
        self.doubted: dict[int, Doubt] = {}  # Objects, under any name.

    def watch(self, halt: Callable[[ResumeError], NoReturn]) -> None:
        self._halt = halt
        [attributes] = gc.get_referents(vars(FrameType))
        attributes["f_locals"] = property(self._view)
        ctypes.pythonapi.PyType_Modified(ctypes.py_object(FrameType))

    def _view(self, frame: FrameType) -> Any:
        module: Any = frame.f_globals.get("__name__")
        if not (is_users(module) and frame.f_code.co_flags & CO_OPTIMIZED):
            return locals_of(frame)
        around, hidden = self._waiting(), dict[str, Any]()
        if not (frame in around or self.doubted or self.shown.get(module)):
            return locals_of(frame)
        # A library that passes over a stand-in must not find a caller's variable of that name.
        for inner in around[around.index(frame) + 1 :] if frame in around else ():
            below = self._vouched(inner, locals_of(inner)).items()
            hidden |= {name: each for name, each in below if type(each) is Doubt}
        variables = self._vouched(frame, real := locals_of(frame))
        variables |= {name: hidden[name] for name in hidden.keys() & variables.keys()}
        view = _View(real)
        for name, value in (self.shown.get(module, {}) | variables).items():  # A local hides a global.
            if frame not in around and type(value) in PLAIN:  # Its look-up tells nothing.
                dict.__setitem__(view, name, value)
                continue
            key = view.names[name] = _Name(name)
            key.on_asked = partial(self._on_asked, frame if frame in around else None, name, value)
            refuse = partial(self._refuse, name, value)
            dict.__setitem__(view, key, _Withheld(key, refuse) if type(value) is Doubt else value)
        return view

    def _vouched(self, frame: FrameType, variables: Mapping[str, Any]) -> dict[str, Any]:
        shown = self.shown.get(frame, {})
        return {
            name: Doubt(value._why)
            if type(value) is Unrestored
            else shown.get(name, self.doubted.get(id(value), value))
            for name, value in variables.items()
        }

    def _on_asked(self, frame: FrameType | None, name: str, value: Any) -> Refusal | None:
        if frame:
            self.asked.add((frame, name))
        if self.doubted and type(value) is not Doubt:  # The loop may have put one in another holder.
            for found in walk({name: value}, lambda _, obj: "value" if callable(obj) else kind_of(obj)):
                if doubt := self.doubted.get(id(found.obj)):
                    return partial(self._refuse, name, doubt)
        return None

    def _refuse(self, name: str, doubt: Doubt) -> NoReturn:
        """It ends the run, since an exception might be caught."""
        self._halt(ResumeError(f"a library reads {name} from its caller's variables, but {doubt.why}"))


class _View(dict[str, Any]):
    """A look-up here refuses nothing, since a traceback makes some too. Assignments go on to the frame."""

    update, setdefault, get = MutableMapping.update, MutableMapping.setdefault, Mapping.get  # type: ignore[assignment]

    def __init__(self, real: Any) -> None:
        self._real, self.names = real, dict[str, _Name]()

    def __contains__(self, name: Any) -> bool:
        return super().__contains__(self.names.get(str(name), name))

    def __getitem__(self, name: str) -> Any:
        key = self.names.get(name) if type(name) is str else None  # A walk over all names asks for none.
        if key and (refuse := key.ask()):
            return _Withheld(key, refuse)
        return super().__getitem__(key or name)

    def __setitem__(self, name: str, value: Any) -> None:
        super().__setitem__(self.names.get(str(name), name), value)
        self._real[name] = value

    def __reduce__(self) -> tuple[type, tuple[dict[str, Any]]]:
        return dict, (dict(self),)


class _Name(str):
    """A look-up compares it with the name that is sought, in whatever copy of the variables."""

    is_asked = False
    on_asked: Callable[[], Refusal | None]

    def ask(self) -> Refusal | None:
        """Gives a refusal if the value holds one that is in doubt."""
        if not self.is_asked:
            self.is_asked, self._refusal = True, self.on_asked()
        return self._refusal

    def __eq__(self, other: object) -> bool:
        is_equal = str.__eq__(self, other)
        if is_equal is True and type(other) is not _Name and (refuse := self.ask()):
            refuse()
        return is_equal

    __hash__ = str.__hash__

    def __reduce__(self) -> tuple[type, tuple[str]]:
        return str, (str(self),)


class _Withheld(Unsent):
    """Any use is refused. So is a probe, such as for a table's methods, once its name has been looked up."""

    def __init__(self, name: _Name, refuse: Refusal) -> None:
        super().__init__(f"{name} may not be as it was when the run began")
        self._name, self._end = name, refuse

    def _raise(self, user: FrameType) -> NoReturn:
        self._end()

    def __getattr__(self, name: str) -> NoReturn:
        if self._name.is_asked:
            self._end()
        raise AttributeError(self._why)
