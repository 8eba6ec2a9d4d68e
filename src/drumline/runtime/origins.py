"""What the variables of waiting functions were computed from. It reads bytecode: workers have no source."""

import dis
import re
from collections.abc import Callable, Collection, Iterator, Sequence
from itertools import pairwise
from types import CodeType, FrameType, FunctionType

_VARIABLE_OPERATION = re.compile(r"(LOAD|STORE)_(?:FAST|NAME|GLOBAL|DEREF)")  # Some instructions have two.
_ATTRIBUTE_OPERATIONS = "LOAD_ATTR", "LOAD_METHOD", "STORE_ATTR"
_CONSTANT_LOADS = "LOAD_CONST", "LOAD_SMALL_INT"


class Origins:
    """Follows the code above the places where the frames wait, outermost frame first.

    A variable's origins are the names that its assignments read, directly or through other variables and the
    user's functions. An attribute appears as both `.size` and `gang.size`, and any other use of the variable
    as `gang.*`. An assigned item is `[key]`, or `[]` if its key is not written out. Where in doubt, it lists
    too much: scopes and branches are merged, and so are the arguments of one call.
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
        steps = list(dis.get_instructions(frame.f_code))
        augmented = {step.offset for before, step in pairwise(steps) if before.opname == "SWAP"}
        after_a_store = {b.offset for a, b in pairwise(steps) if re.match("STORE|UNPACK|COPY", a.opname)}
        looping = {step.positions.lineno for step in steps if step.positions and step.opname == "FOR_ITER"}
        of_value = origins  # Without the last variable, which in `a.b = c` is only the target.
        for step, is_stored, name in _uses(frame.f_code):
            if step.offset > frame.f_lasti:
                break
            line, _, column, _ = (each or 0 for each in step.positions or (0, 0, 0, 0))
            # A `for` stores its variable in mid-statement, if it is part of a comprehension.
            place = line, 0 if line in looping else column
            is_further_target = is_stored and step.offset in after_a_store  # As in `a, b = c`.
            if ended_in is not None and place > ended_in and not is_further_target:
                origins, ended_in = set(), None
            if is_stored:
                is_part = step.opname in ("STORE_ATTR", "STORE_SUBSCR") and step.offset not in augmented
                self.of[name] = self.of.get(name, set()) | (of_value if is_part else origins)
                ended_in = place
                continue
            if "." not in name:
                of_value = set(origins)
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
    """Each name that an instruction stores or loads. A statement that stores nothing has an empty one."""
    owner, steps = "", [step for step in dis.get_instructions(code) if step.opname != "EXTENDED_ARG"]
    for before, step, after in zip(steps[:1] + steps, steps, steps[1:], strict=False):
        if operations := _VARIABLE_OPERATION.findall(step.opname):
            names = step.argval if isinstance(step.argval, tuple) else [step.argval]
            for later, operation, owner in zip(range(len(names))[::-1], operations, names, strict=True):
                yield step, operation == "STORE", owner
                if operation == "LOAD" and (later or after.opname not in _ATTRIBUTE_OPERATIONS):
                    yield step, False, f"{owner}.*"
        elif step.opname in _ATTRIBUTE_OPERATIONS:
            if step.opname != "STORE_ATTR":
                yield step, False, f".{step.argval}"
            yield step, step.opname == "STORE_ATTR", f"{owner}.{step.argval}"
            owner = step.argval
        elif step.opname == "STORE_SUBSCR":
            yield step, True, f"[{before.argval}]" if before.opname in _CONSTANT_LOADS else "[]"
        elif step.opname == "POP_TOP":
            yield step, True, ""
