"""Between Python objects and values: small ones travel inside messages, large ones through the stores."""

import asyncio
import contextlib
import pickle
import sys
import time
from collections.abc import Callable
from functools import cache, partial
from typing import Any, TypeVar

from msgspec.structs import replace

from drumline.errors import Error, GetTimeoutError, PicklingError, TaskError
from drumline.protocol.store_messages import UnreadableError
from drumline.protocol.types import NodeInfo
from drumline.rpc.failure import Failure
from drumline.rpc.frames import ConnectionLostError
from drumline.runtime.code.serialization import dumps, unpack
from drumline.runtime.context import current_worker, end_worker
from drumline.runtime.failures import passed_through_user_code, sendable, task_error
from drumline.runtime.tasks.client import Client, worker_client
from drumline.runtime.tasks.messages import ReadValue, Stored, Value, Wait
from drumline.storage.object_client import Store

T = TypeVar("T")

INLINE_BYTES = 100_000
MOST_FIELDS = 32  # Of an exception.
REFS_FOR_EACH_ANSWER = 2000
_BUILT_IN_FIELDS = "errno", "strerror", "filename", "filename2", "name", "path"  # They are in no `__dict__`.


def with_store(
    client: Client | None, use: Callable[[NodeInfo, Store], T], deadline: float | None = None
) -> T:
    """A worker ends with its node. A driver whose node goes moves to another."""
    if client is not None and client.local_store is not None:
        return client.local_store.use(use, deadline)
    try:
        return use(current_worker().node, current_worker().store)
    except ConnectionLostError as error:  # It may outlive its node for a moment.
        end_worker(f"its node's store: {error}")


def fetch(client: Client, ids: list[int], timeout_s: float | None = None) -> list[Any]:
    """Wait for the objects, and raise the first error that any of them turns out to be."""
    deadline = None if timeout_s is None else time.monotonic() + float(timeout_s)
    values = _wait_for_values(client, ids, deadline)
    return [read(client, ref, values[ref], deadline) for ref in ids]


async def fetch_async(client: Client, ref: int) -> Any:
    """Like `fetch`, on any event loop."""
    [value] = await client.ask_async(Wait(0, [ref], 1, None, True))
    assert value
    if value.failure:
        raise error_of(value.failure)
    return await asyncio.to_thread(read, client, ref, value) if value.stored else unpack(value.data)


def _wait_for_values(client: Client, ids: list[int], deadline: float | None) -> dict[int, Value]:
    found: dict[int, Value] = {}
    missing = list(dict.fromkeys(ids))
    while missing:
        asked, missing = missing[:REFS_FOR_EACH_ANSWER], missing[REFS_FOR_EACH_ANSWER:]
        left_s = None if deadline is None else max(deadline - time.monotonic(), 0)
        for ref, value in zip(asked, client.ask(Wait(0, asked, len(asked), left_s, True)), strict=True):
            if value is None:
                missing.append(ref)
            elif value.failure:
                raise error_of(value.failure)
            else:
                found[ref] = value
        if left_s == 0 and not any(ref in found for ref in asked):
            raise GetTimeoutError(f"{len(missing)} of {len(set(ids))} values were not ready in time")
    return found


def read(client: Client | None, ref: int, value: Value, deadline: float | None = None) -> Any:
    """If this node cannot fetch the value, the driver passes it on or finds out what became of it."""
    while stored := value.stored:
        try:
            view = with_store(client, partial(_view, stored), deadline)
        except UnreadableError:
            client = client or worker_client()
        else:
            return unpack(view)
        if data := _read_through_driver(client, ReadValue(0, ref, stored, 0)):
            return unpack(memoryview(data).toreadonly())
        value = _wait_for_values(client, [ref], deadline)[ref]
        if value.stored == stored and deadline is not None and time.monotonic() > deadline:
            raise GetTimeoutError(f"a value on node {stored.node} was not in reach in time")
    return unpack(value.data)


def _read_through_driver(client: Client, order: ReadValue) -> bytearray | None:
    data = bytearray()
    while len(data) < order.stored.size:
        [chunk] = client.ask(replace(order, offset=len(data)))
        if chunk is None:
            return None
        if chunk.failure:
            raise error_of(chunk.failure)
        data += chunk.data
    return data


def _view(stored: Stored, _: NodeInfo, store: Store) -> memoryview:
    return store.get(stored.name, [stored.source])


def failure_of(error: BaseException, where: str, is_own_actor: bool) -> Failure:
    """Drumline's own errors, from reading a call's inputs or storing its results, stay what they are.

    Its own actors have worded theirs for the user already, and their callers go by the exact class.
    """
    if isinstance(error, Error) and is_own_actor:
        # Their callers would take any other of Drumline's classes for the actor's own trouble.
        met = error.__context__
        is_users = isinstance(error, TaskError) and not isinstance(met, Error)
        cause = pickle_cause(met) if met is not None and (is_users or type(met) is PicklingError) else None
        return Failure(type(error).__name__, sendable(str(error)), cause)
    if isinstance(error, Error) and not isinstance(error, TaskError) and not passed_through_user_code(error):
        return Failure.public(error, f"in {where}: ")
    return Failure(TaskError.__name__, str(task_error(error, where))[-INLINE_BYTES:], pickle_cause(error))


def pickle_cause(error: BaseException) -> bytes | None:
    """Its class, itself and its parts, each on its own, since any of them may fail to travel."""
    if (cause := getattr(error, "cause", None) if isinstance(error, TaskError) else error) is None:
        return None

    def small(part: object) -> bytes | None:
        with contextlib.suppress(Error):
            return dumps(part, "an exception", most_bytes=INLINE_BYTES)
        return None

    fields = {name: small(each) for name, each in list(vars(cause).items())[:MOST_FIELDS]}
    return pickle.dumps((small(type(cause)), small(cause), small(cause.args), fields))


def _unpickle_cause(pickled: bytes | None) -> BaseException | None:
    def load(part: bytes | None) -> Any:
        with contextlib.suppress(Exception):
            return pickle.loads(part) if part else None

    kind, whole, args, fields = pickle.loads(pickled) if pickled else (None, None, None, {})
    if isinstance(cause := load(whole), BaseException):
        return cause
    if (raised := load(kind)) is None:
        return None
    cause = raised.__new__(raised)  # Its `__init__` does not take its `args`, or it is too large.
    cause.args = load(args) or ()
    vars(cause).update({name: load(each) for name, each in fields.items()})
    return cause  # type: ignore[no-any-return]


def error_of(failure: Failure) -> Error:
    """As in Ray, a `TaskError` is also of the class that was raised, which is its `cause`."""
    error = failure.error()
    if not isinstance(error, TaskError):
        return error
    cause = None
    with contextlib.suppress(Exception):  # The user's class may refuse to be unpickled or subclassed.
        cause = _unpickle_cause(failure.cause)
        if isinstance(cause, Exception) and not isinstance(
            cause, StopIteration | SyntaxError | ExceptionGroup
        ):
            both = _task_error_class(_as_in_program(type(cause)))
            twin = (Exception if isinstance(cause, MemoryError) else both).__new__(both)
            twin.args = error.args
            twin.__dict__.update(cause.__dict__)
            for name in _BUILT_IN_FIELDS:
                if getattr(cause, name, None) is not None:
                    with contextlib.suppress(AttributeError):
                        setattr(twin, name, getattr(cause, name))
            error = twin
    error.cause = cause  # type: ignore[attr-defined]
    return error


def _as_in_program(raised: type) -> type:
    """A class that an earlier attempt of the program pickled by value is this attempt's of that name."""
    own = (
        getattr(sys.modules["__main__"], raised.__qualname__, None)
        if raised.__module__ == "__main__"
        else None
    )
    return own if isinstance(own, type) and issubclass(own, Exception) else raised


@cache
def _task_error_class(cause: type) -> type[TaskError]:
    members = {
        "__module__": TaskError.__module__,
        "__str__": lambda self: str(self.args[0]),
        "__reduce__": lambda self: (TaskError, self.args),
    }
    return type(TaskError.__name__, (TaskError, cause), members)
