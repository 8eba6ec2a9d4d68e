"""`step` and `stop`."""

import inspect
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple, NoReturn, overload

from drumline.errors import Error
from drumline.runtime.context import in_worker

PROGRAM, ALL_RESULTS = "program", "done"


class Step(NamedTuple):
    fn: Callable[..., Any]
    takes: tuple[str, ...]  # The parameters that get results.
    is_repeatable: bool


class Stop(NamedTuple):
    code: int


declared: dict[str, Step] = {}


@overload
def step(fn: Callable[..., Any], /, *, repeatable: bool = ..., name: str | None = ...) -> Any: ...
@overload
def step(*, repeatable: bool = ..., name: str | None = ...) -> Callable[[Callable[..., Any]], Any]: ...
def step(
    fn: Callable[..., Any] | None = None, /, *, repeatable: bool = False, name: str | None = None
) -> Any:
    """Declare a step. Steps run in this order once the program has ended, each in a new process.

    A parameter gets the result of the earlier step of its name, and `done` gets them all. `repeatable` is
    your word that the step may stop anywhere, and run again from its top.
    """
    if fn is None:
        return partial(step, repeatable=repeatable, name=name)
    if in_worker():
        raise Error("only the script's own process can declare a step")
    name = name or fn.__name__
    if name in declared or name in (PROGRAM, ALL_RESULTS):
        raise ValueError(f"the name {name!r} is taken. Give this step another with name=")
    declared[name] = Step(fn, _results_for(name, fn), repeatable)
    return partial(_refuse_call, name)


def _results_for(name: str, fn: Callable[..., Any]) -> tuple[str, ...]:
    takes = []
    for each in inspect.signature(fn).parameters.values():
        if each.name in declared or each.name == ALL_RESULTS:
            takes.append(each.name)
        elif each.default is each.empty:
            raise TypeError(f"step {name!r} takes {each.name!r}, which names no earlier step")
    return tuple(takes)


def _refuse_call(name: str, *arguments: object, **options: object) -> NoReturn:
    raise Error(f"step {name!r} cannot be called. For its result, give a later step a parameter of that name")


def stop(code: int = 0) -> Stop:
    """For a step to return: end the job with this exit code, and run no later step."""
    if not (isinstance(code, int) and 0 <= code <= 255):
        raise ValueError(f"an exit code is a whole number from 0 to 255, not {code!r}")
    return Stop(code)
