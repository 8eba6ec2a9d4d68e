"""Copies of the script's variables whose change would pass for a change of the original. It is refused."""

import atexit
import gc
import os
import sys
import weakref
from collections.abc import Callable, Collection, Iterator
from functools import cache, partial, wraps
from itertools import islice, takewhile
from types import BuiltinMethodType, FunctionType, MethodType
from typing import Any, NamedTuple

from cloudpickle import cloudpickle

from drumline.errors import PicklingError
from drumline.runtime.code import digests, namespace, serialization
from drumline.runtime.code.code_names import READS_GLOBAL, names_used
from drumline.runtime.context import in_worker
from drumline.runtime.variables.declarations import PER_PROCESS, SENT, is_sent, line_for
from drumline.runtime.variables.own import SCALARS, is_generator, is_open_file, parts_of
from drumline.runtime.variables.pickling import Variable, is_librarys_own, pickle_of
from drumline.runtime.variables.watch import Look, Watched

_PYTHONS = "_abc_impl", "__slotnames__"  # What Python keeps in a class for itself.
_MOST_PARTS = 1000  # Of a value's variable, that are searched for a generator at each load.
_DRAWN = (
    "this call has drawn from the script's random generator in {name}. Every call begins with the same copy "
    "of that, so all would get the same numbers. Pass each call a seed, and make a generator of it there. If "
    "calls are to begin alike, or seed it themselves, put {line} in your script"
)
_DRAWN_IN_EXPRESSION = (
    "an expression's function has drawn from the script's random generator in {name}. Every worker begins "
    "with the same copy of that, so the numbers would repeat. Make a generator in the function, from the "
    "row. If the function seeds it for each row, list it in the script's `__sent__`"
)
_MAPPED = (
    "this call has written to the script's memory map in {name}, but has only a copy of its contents. Open "
    "the file in the function that writes to it"
)
_RETURNED = (
    "{function} has changed {name}, but came here as a value, so it has only a copy of that variable. Have "
    "it return what it finds. If the copy is meant, put {line} in your script"
)


class Copied(NamedTuple):
    """An object in a call's pickle."""

    value: Any
    refusal: str
    is_generator: bool


in_call: list[tuple[Copied, str]] = []  # Of the present call, each with its digest as it arrived.
_of_values: dict[int, list["_Variable"]] = {}  # By the id of each function that has come as a value.
_refusals: list[str] = []


def among(code: list[Any], objects: Collection[Any], is_lent: Callable[[Any], bool]) -> list[Copied]:
    """The generators and the writable memory maps that the script's code holds, of those in its pickle."""
    kinds = {kind for kind in set(map(type, objects)) if is_generator(kind) or kind.__module__ == "numpy"}
    wanted = {id(each) for each in objects if type(each) in kinds and _is_special(each) and not is_lent(each)}
    found: dict[int, Copied] = {}
    space = next((e.__globals__ for e in code if type(e) is FunctionType and namespace.is_scripts(e)), {})
    space = space or namespace.variables()
    for name, value in _variables_of(code, lambda: wanted <= found.keys()) if wanted else ():
        for part in (each for each in _parts_of(value) if id(each) in wanted):
            if not is_generator(type(part)):
                found[id(part)] = Copied(part, _MAPPED.format(name=name), False)
            elif is_sent(space, declared := name.partition(".")[0]):
                wanted.discard(id(part))
                found.pop(id(part), None)
            else:
                refusal = _DRAWN.format(name=name, line=line_for(space, SENT, declared))
                found.setdefault(id(part), Copied(part, refusal, True))
    return list(found.values())


def _is_special(value: Any) -> bool:
    if is_generator(type(value)):
        return not is_librarys_own(value)
    return is_open_file(value) and value.flags.writeable and getattr(value, "mode", "") != "c"


def _variables_of(code: list[Any], has_all: Callable[[], bool]) -> Iterator[tuple[str, Any]]:
    named = digests.globals_of(code) | digests.attributes_of(code)
    yield from ((name, value) for (_, name), value in named.items())
    for each in (each for each in code if type(each) is FunctionType and namespace.is_scripts(each)):
        cells = zip(each.__code__.co_freevars, each.__closure__ or (), strict=True)
        yield from ((name, gc.get_referents(cell)) for name, cell in cells)  # It may be empty.
        yield each.__name__, [each.__defaults__, each.__kwdefaults__]
    # An object or a partial may hold one that no function names.
    yield from takewhile(lambda _: not has_all(), list(namespace.variables().items()))


def _parts_of(whole: Any) -> Iterator[Any]:
    pending, seen = [whole], set[int]()
    for each in pending:
        if id(each) not in seen:
            seen.add(id(each))
            yield each
            pending += [each.__self__] if type(each) in (MethodType, BuiltinMethodType) else ()
            pending += (part for part in (parts_of(each) or {}).values() if type(part) not in SCALARS)


def with_copies(code: Any, copies: list[Copied]) -> Any:
    in_call.extend((each, digests.digest(each.value)) for each in copies)
    return code


class _Variable:
    """The copy that a function has brought. Later looks are quick, since an actor takes one at each call."""

    def __init__(self, function: FunctionType, name: str) -> None:
        self._space, self._name, self._function = function.__globals__, name, function.__qualname__
        self._first: str | None = digests.digest(self._space[name])
        self._quick: Watched | None = None

    def check(self, is_last: bool = False) -> None:
        value = self._space.get(self._name)
        if (
            self._quick
            and self._quick.value is value
            and not (is_last or self._quick.has_changed(Look.QUICK))
        ):
            return
        if self._first not in (None, digests.digest(value)):
            line, self._first = line_for(namespace.variables(), SENT, self._name), None
            _refusals.append(_RETURNED.format(function=self._function, name=self._name, line=line))
        if not is_last:
            self._quick = Watched(self._name, value, partial(pickle_of, [Variable("", ("",), value)], {}))


def _guard_value(function: FunctionType) -> None:
    """It is checked when it is dropped, and whenever this process's work is about to count."""
    space, known = function.__globals__, namespace.variables()
    names = dict.fromkeys(names_used(function.__code__, (*READS_GLOBAL, "STORE_GLOBAL")))
    undeclared = [
        e for e in names if e in space and not (is_sent(known, e) or e in known.get(PER_PROCESS, ()))
    ]
    for name in undeclared if in_worker() else ():
        _guard_generators(space[name], _DRAWN.format(name=name, line=line_for(known, SENT, name)))
    if variables := [_Variable(function, name) for name in undeclared if namespace.is_in_use(name)]:
        _of_values[id(function)] = variables
        weakref.finalize(function, _check_dropped, id(function)).atexit = False


def _guard_generators(value: object, refusal: str) -> None:
    generators = (each for each in islice(_parts_of(value), _MOST_PARTS) if is_generator(type(each)))
    with_copies(None, [Copied(each, refusal, True) for each in generators if not is_librarys_own(each)])


@cache
def guard_expressions() -> None:
    """In an executor. Polars pickles an expression's function by itself, so no call's pickle shows that."""
    fill = cloudpickle._function_setstate

    @wraps(fill)
    def guarding(function: FunctionType, state: Any) -> None:
        given = state[1]["__globals__"]
        fill(function, state)
        for name, value in given.items() if function.__module__ == "__main__" else ():
            if not is_sent(given, name):
                _guard_generators(value, _DRAWN_IN_EXPRESSION.format(name=name))

    cloudpickle._function_setstate = guarding


@wraps(_reduce_plainly := cloudpickle.Pickler._dynamic_function_reduce)
def _reduce_with_declaration(pickler: cloudpickle.Pickler, function: FunctionType) -> Any:
    """So that an expression's function takes `__sent__` along, if that has one of its variables."""
    reduced, space = _reduce_plainly(pickler, function), function.__globals__
    if type(pickler) is cloudpickle.Pickler and function.__module__ == "__main__" and SENT in space:
        given = reduced[2][1]["__globals__"]
        given |= {SENT: space[SENT]} if any(is_sent(space, name) for name in given) else {}
    return reduced


cloudpickle.Pickler._dynamic_function_reduce = _reduce_with_declaration


@wraps(namespace.fill_plainly)
def _fill_unless_needless(cls: type, state: Any) -> None:
    """For cloudpickle's pickles, whose methods have variables of their own. Polars' are round trips."""
    caller = sys._getframe().f_back
    is_polars = caller is None or str(caller.f_globals.get("__name__")).startswith(
        ("polars.", "drumline.data.")
    )
    if not (namespace.is_set(cls) and (is_polars or _has_already(cls, state[0]))):
        namespace.fill_plainly(cls, state)


def _has_already(cls: type, attributes: dict[str, Any]) -> bool:
    code: list[Any] = []
    with serialization.noting_refs(), serialization.noting_code():
        try:
            serialization.dumps(attributes, "", lambda buffer: None, by_value=code)
        except PicklingError:
            return False
    spaces = {
        id(e.__globals__): e.__globals__
        for e in code
        if type(e) is FunctionType and not namespace.is_scripts(e)
    }
    pairs = [(value, vars(cls).get(name)) for name, value in attributes.items() if name not in _PYTHONS]
    for space in spaces.values():
        pairs += [
            (value, namespace.variables().get(name)) for name, value in space.items() if name[:2] != "__"
        ]
    return all(digests.digest(theirs) == digests.digest(ours) != "" for theirs, ours in pairs)


cloudpickle._class_setstate = _fill_unless_needless


def _check_dropped(key: int) -> None:
    for each in _of_values.pop(key, ()):
        each.check(is_last=True)


serialization.on_copied_function.append(_guard_value)


def refuse_changes(may_draw: bool = True) -> None:
    """A step or a gang may draw from the script's generators, since it runs but once."""
    for each, first in in_call:
        if not (may_draw and each.is_generator) and digests.digest(each.value) != first:
            raise PicklingError(each.refusal)
    for variables in list(_of_values.values()) if _of_values else ():
        for variable in variables:
            variable.check()
    if _refusals:
        refusal = _refusals[0]
        _refusals.clear()
        raise PicklingError(refusal)


def forget() -> None:
    """As a task begins."""
    in_call.clear()
    _of_values.clear()
    _refusals.clear()


@atexit.register
def _fail_program() -> None:
    try:
        refuse_changes()
    except PicklingError as error:
        sys.stdout.flush()
        print(f"drumline: {error}", file=sys.stderr, flush=True)
        os._exit(1)
