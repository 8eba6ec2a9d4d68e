"""`step` and `stop`."""

import atexit
import inspect
import os
import sys
from collections import Counter
from collections.abc import Callable
from functools import partial
from importlib import import_module
from typing import Any, NamedTuple, NoReturn, overload

from drumline.errors import Error
from drumline.runtime.context import in_worker, is_submitted, program
from drumline.runtime.failures import outermost_frame
from drumline.runtime.replay.job_log import job_log
from drumline.runtime.variables.copied import refuse_changes
from drumline.steps.progress import PROGRAM
from drumline.steps.shared_values import values_reached_by

ALL_RESULTS = "done"
LEFT_EARLY = (
    "the program has called sys.exit, so none of its steps has run. Let it run to its last line, or have a "
    "step return dl.stop(code)"
)


class Step(NamedTuple):
    fn: Callable[..., Any]
    takes: tuple[str, ...]  # The parameters that get results.
    is_repeatable: bool


class Stop(NamedTuple):
    code: int


class _Name:
    """What a step's name is bound to. It must never pass for the step's result."""

    def __init__(self, step: str) -> None:
        self._step = step

    def _refuse(self, *arguments: object, **options: object) -> NoReturn:
        raise Error(
            f"step {self._step!r} cannot be called, or used as a value. For its result, give a later step a "
            "parameter of that name"
        )

    __call__ = __bool__ = __str__ = __iter__ = __reduce__ = _refuse


_declared: dict[str, Step] = {}
_first_values: dict[str, dict[tuple[object, str], object]] = {}  # Those that each step reached when declared.
stops: list[Stop] = []  # Those that this process has made.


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
    name = getattr(fn, "__name__", None) if name is None else name
    if not (callable(fn) and isinstance(name, str) and name.strip() and name.isprintable()):
        raise TypeError('step takes a function, and a name if that has none, as in step(fn, name="load")')
    if not isinstance(repeatable, bool):
        raise TypeError(f"repeatable is True or False, not {repeatable!r}")
    main = sys.modules["__main__"]
    if getattr(sys.modules.get("__mp_main__"), "__name__", None) == "__mp_main__":
        return _Name(name)  # A child of `multiprocessing` is importing the script.
    if in_worker() or program.is_over or hasattr(sys, "ps1") or not getattr(main, "__file__", None):
        raise Error(f"only a script's own process can declare a step, so declare {name!r} in the script")
    if name in _declared or name in (PROGRAM, ALL_RESULTS):
        raise ValueError(f"the name {name!r} is taken. Give this step another with name=")
    if inspect.iscoroutinefunction(fn) or inspect.isgeneratorfunction(fn) or inspect.isasyncgenfunction(fn):
        raise TypeError(f"step {name!r} must be a plain function, without `async` or `yield`")
    _refuse_after_effects()
    declared = Step(fn, _results_for(name, fn), repeatable)
    if not program.has_steps:
        _await_end_of_program()
    _declared[name], _first_values[name], program.has_steps = declared, values_reached_by(fn), True
    return _Name(name)


def _results_for(name: str, fn: Callable[..., Any]) -> tuple[str, ...]:
    takes = []
    for each in inspect.signature(fn).parameters.values():
        if each.kind in (each.VAR_POSITIONAL, each.VAR_KEYWORD):
            continue
        if each.default is not each.empty:
            if each.name in (*_declared, ALL_RESULTS):
                raise TypeError(
                    f"step {name!r} has a default for {each.name!r}, which also names a result. To get that "
                    "result, take the default away. Otherwise rename the parameter"
                )
            continue
        if each.name not in (*_declared, ALL_RESULTS) or each.kind is each.POSITIONAL_ONLY:
            raise TypeError(f"step {name!r} takes {each.name!r}, which names no earlier step")
        takes.append(each.name)
    return tuple(takes)


def _refuse_after_effects() -> None:
    if program.has_acted:
        raise Error("this program has itself written or trained, so it cannot have steps. Do that in a step")


def _await_end_of_program() -> None:
    if is_submitted():
        job_log().add("declared", exit_means="sequel")  # Now not even `os._exit(0)` finishes the job.
    else:
        follow_program = import_module("drumline.steps.plain").follow_program  # That imports this module.
        script = os.path.abspath(sys.modules["__main__"].__file__ or "")
        atexit.register(follow_program, script, os.getpid(), [outermost_frame()])


def declared_steps() -> dict[str, Step]:
    """Once the script has run to its end."""
    _refuse_after_effects()
    refuse_changes()
    codes = {name: getattr(inspect.unwrap(each.fn), "__code__", None) for name, each in _declared.items()}
    uses = Counter(map(id, codes.values()))
    for name, each in _declared.items():
        if codes[name] and uses[id(codes[name])] > 1:
            now = values_reached_by(each.fn)
            for (user, variable), value in _first_values[name].items():
                if now.get((user, variable)) is not value:
                    raise Error(
                        f"step {name!r} is one of a loop's, and would see only the last value of {variable}. "
                        f"Give it the parameter {variable}={variable}"
                    )
    return _declared


def stop(code: int = 0) -> Stop:
    """For a step to return: end the job with this exit code, and run no later step."""
    if not (isinstance(code, int) and 0 <= code <= 255):
        raise ValueError(f"an exit code is a whole number from 0 to 255, not {code!r}")
    if in_worker() or not program.is_over:
        raise Error("only a step can return dl.stop")
    stops.append(made := Stop(int(code)))
    return made
