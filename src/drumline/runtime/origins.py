"""What the variables of waiting functions were computed from. It reads bytecode: workers have no source."""

import dis
import re
from collections.abc import Callable, Collection, Iterator, Sequence
from types import CodeType, FrameType, FunctionType

_VARIABLE_OPERATION = re.compile(r"(LOAD|STORE)_(?:FAST|NAME|GLOBAL|DEREF)")  # Some instructions have two.


class Origins:
    """Follows the code above the places where the frames wait, outermost frame first.

    A variable's origins are the names that its assignments read, directly or through other variables and the
    user's functions. An attribute appears as both `.size` and `gang.size`. Where in doubt, it lists too much:
    scopes and branches are merged, and so are the assignments of one line and the arguments of one call.
    """

    def __init__(
        self, frames: Sequence[FrameType], is_users: Callable[[str], bool], not_followed: Collection[str] = ()
    ) -> None:
        self.of: dict[str, set[str]] = {}
        self.read: set[str] = set()
        self._is_users = is_users  # Of a module's name.
        self._not_followed, self._waiting = not_followed, {frame.f_code for frame in frames}
        passed: set[str] = set()
        for frame in frames:
            code = frame.f_code
            for name in set(code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]) - passed:
                self.of[name] = passed
            passed = self._follow(frame)

    def _follow(self, frame: FrameType) -> set[str]:
        """Returns the origins of the statement in which the frame waits."""
        scope, origins, ended_in = {**frame.f_globals, **frame.f_locals}, set[str](), None
        for step, is_stored, name in _uses(frame.f_code):
            if step.offset > frame.f_lasti:
                break
            line = (step.positions and step.positions.lineno) or 0
            if ended_in is not None and line > ended_in:
                origins, ended_in = set(), None
            if is_stored:
                self.of[name], ended_in = self.of.get(name, set()) | origins, line
                continue
            self.read.add(name)
            origins.add(name)
            if name not in self._not_followed:
                origins |= self.of.get(name, set()) | self._names_in(scope.get(name), set(self._waiting))
        return origins

    def _names_in(self, function: object, seen: set[CodeType]) -> set[str]:
        if (
            type(function) is not FunctionType
            or function.__code__ in seen
            or not self._is_users(function.__module__)
        ):
            return set()
        seen.add(function.__code__)
        names = {name for code in nested_code(function.__code__) for _, _, name in _uses(code)}
        called = [self._names_in(function.__globals__.get(name), seen) for name in names]
        return names.difference(function.__code__.co_varnames).union(*called)


def nested_code(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from nested_code(constant)


def _uses(code: CodeType) -> Iterator[tuple[dis.Instruction, bool, str]]:
    """Each name that an instruction stores or loads. A statement that stores elsewhere has an empty one."""
    owner = ""
    for step in dis.get_instructions(code):
        if operations := _VARIABLE_OPERATION.findall(step.opname):
            names = step.argval if isinstance(step.argval, tuple) else [step.argval]
            for operation, owner in zip(operations, names, strict=True):
                yield step, operation == "STORE", owner
        elif step.opname in ("LOAD_ATTR", "LOAD_METHOD", "STORE_ATTR"):
            if step.opname != "STORE_ATTR":
                yield step, False, f".{step.argval}"
            yield step, step.opname == "STORE_ATTR", f"{owner}.{step.argval}"
            owner = step.argval
        elif step.opname in ("POP_TOP", "STORE_SUBSCR"):
            yield step, True, ""
