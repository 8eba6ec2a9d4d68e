"""A result must not pass on if its class would miss what its maker has changed, as after a fit."""

import contextlib
from collections.abc import Callable, Iterable
from types import FunctionType
from typing import Any

from drumline.errors import Error, PicklingError
from drumline.runtime.code import digests, namespace
from drumline.runtime.code.code_names import nested_code
from drumline.runtime.code.serialization import CodePickler, Objections, dumps, noting_refs
from drumline.runtime.variables import copied, parted
from drumline.runtime.variables.own import is_generator

_CONSTRUCTORS = "__new__", "__init__", "__post_init__"  # Those of a result have run.


def code_as_sent(definition: bytes) -> list[Any]:
    """The script's, in a second copy that no call has changed."""
    guards, copies = parted.guards.copy(), copied.in_call.copy()
    code = namespace.code_in(definition)
    parted.guards[:], copied.in_call[:] = guards, copies
    return code


class _WithoutTensors(CodePickler):
    def reducer_override(self, obj: Any) -> Any:
        """PyTorch would copy all of their bytes."""
        return (tuple, ()) if type(obj).__module__ == "torch.storage" else super().reducer_override(obj)


def code_in(result: object) -> list[Any]:
    code: list[Any] = []
    with contextlib.suppress(Error), noting_refs():  # Storing it says what is wrong.
        dumps(result, "", lambda buffer: None, pickler=_WithoutTensors, by_value=code)
    return code


def unsent_changes(code: list[Any], as_sent: Callable[[], digests.Digests]) -> Objections:
    """To a result with this code."""
    if not (attributes := digests.attributes_of(code)):
        return Objections()
    later = [each for each in code if each.__name__ not in _CONSTRUCTORS]
    values, then = digests.globals_of(later) | attributes, as_sent()
    changed = digests.changed_since(then, digests.digests_of(values))
    changed = [key for key in changed if not is_generator(type(values.get(key)))]
    if not changed or then.keys().isdisjoint(attributes):  # A class that was made here brings its variables.
        return Objections(_why(changed))
    used, at_birth = _names_in(later), _names_in(each for each in code if each.__name__ in _CONSTRUCTORS)

    def is_missed(key: digests.Key) -> bool:
        """Not a count that only constructors keep, or what a library has added to the class."""
        name = key[1].rpartition(".")[2]
        return name in used or (key in then and name not in at_birth)

    return Objections(_why(changed), _why(filter(is_missed, changed)))


def _names_in(code: Iterable[Any]) -> set[str]:
    """With its texts, as `getattr` takes them."""
    own = (each for each in code if type(each) is FunctionType)
    blocks = (block for each in own for block in nested_code(each.__code__))
    return {name for each in blocks for name in (*each.co_names, *each.co_consts) if type(name) is str}


def _why(changed: Iterable[digests.Key]) -> str:
    return (names := ", ".join(name for _, name in changed)) and (
        f"the call that made this value had changed {names}, which its class uses, and such a change ends "
        "with its call. Keep that in the instance. If it is a cache or a count, list it in "
        "`__per_process__` of your script, or of its class"
    )


def refuse_in_run(value: object, function: bytes) -> None:
    """A rank's return value goes to the program."""
    if why := unsent_changes(code_in(value), lambda: digests.of_variables(code_as_sent(function))).in_program:
        raise PicklingError(f"the training function's return value cannot pass on: {why}")
