"""Python functions that a library or a thread calls, from which no exception could reach the user."""

from collections.abc import Callable
from typing import ParamSpec, TypeVar

from drumline.errors import Error
from drumline.runtime.failures import task_error
from drumline.training.api import Gang

P = ParamSpec("P")
T = TypeVar("T")


def halting(gang: Gang, function: Callable[P, T]) -> Callable[P, T]:
    """`ctypes` would print an exception and let the library go on with whatever its buffers hold."""

    def call(*arguments: P.args, **keywords: P.kwargs) -> T:
        try:
            return function(*arguments, **keywords)
        except BaseException as error:
            where = f"rank {gang.rank} at step {gang.step}"
            gang.adapter.halt_for(error if isinstance(error, Error) else task_error(error, where))

    return call
