"""Between Python objects and values: small ones travel inside messages, large ones through the stores."""

import asyncio
import contextlib
import os
import pickle
import time
from collections.abc import Callable
from functools import cache, partial
from typing import Any, TypeVar

from drumline.errors import DataLostError, Error, GetTimeoutError, TaskError
from drumline.protocol.store_messages import UnreadableError
from drumline.protocol.types import NodeInfo
from drumline.rpc.failure import Failure
from drumline.rpc.frames import MAX_BODY_BYTES, ConnectionLostError
from drumline.runtime.context import current_worker
from drumline.runtime.failures import passed_through_user_code, sendable, task_error
from drumline.runtime.serialization import dumps, unpack
from drumline.runtime.tasks.client import Client, worker_client
from drumline.runtime.tasks.messages import Stored, Unreadable, Value, Wait
from drumline.storage.object_client import Store

T = TypeVar("T")

INLINE_BYTES = 100_000
MAX_INLINE_BYTES = MAX_BODY_BYTES - 8 * 2**20  # Other calls may share its frame.
REFS_FOR_EACH_ANSWER = 2000  # With `INLINE_BYTES`, this keeps an answer within a frame.
READS_BEFORE_LOST = 5  # A dead node refuses each at once, and a paused one is given seconds for each.


def with_store(client: Client | None, use: Callable[[NodeInfo, Store], T]) -> T:
    """A worker ends with its node. A driver whose node goes moves to another."""
    if client is not None and client.local_store is not None:
        return client.local_store.use(use)
    try:
        return use(current_worker().node, current_worker().store)
    except ConnectionLostError as error:
        # It may outlive its node for a moment. An error would be the call's result, with no second attempt.
        with contextlib.suppress(OSError):
            os.write(2, f"drumline: this worker ends, since it lost its node's store: {error}\n".encode())
        os._exit(1)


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
        if left_s == 0 and not all(ref in found for ref in asked):
            raise GetTimeoutError(f"{len(missing)} of {len(set(ids))} values were not ready in time")
    return found


def read(client: Client | None, ref: int, value: Value, deadline: float | None = None) -> Any:
    """If the value's bytes are out of reach, have them made again, and wait for that."""
    failed_reads = 0
    while stored := value.stored:
        try:
            view = with_store(client, partial(_view, stored))
        except UnreadableError:
            failed_reads += 1
        else:
            return unpack(view)
        if stored.digest:
            client = client or worker_client()
            client.post(Unreadable(ref, stored))
            value = _wait_for_values(client, [ref], deadline)[ref]
        elif failed_reads >= READS_BEFORE_LOST:
            raise DataLostError(
                f"a value was lost with node {stored.node}, and cannot be recomputed: "
                "it came from put(), a large argument, an actor, or a task with max_retries=0"
            )
        elif deadline is not None and time.monotonic() > deadline:
            raise GetTimeoutError(f"a value on node {stored.node} was not in reach in time")
    return unpack(value.data)


def _view(stored: Stored, _: NodeInfo, store: Store) -> memoryview:
    return store.get(stored.name, [stored.source])


def failure_of(error: BaseException, where: str, is_own_actor: bool) -> Failure:
    """Drumline's own errors, from reading a call's inputs or storing its results, stay what they are.

    Its own actors have worded theirs for the user already, and their callers go by the exact class.
    """
    if isinstance(error, Error) and is_own_actor:
        return Failure(type(error).__name__, sendable(str(error)))
    if isinstance(error, Error) and not isinstance(error, TaskError) and not passed_through_user_code(error):
        return Failure.public(error, f"in {where}: ")
    cause = getattr(error, "cause", None) if isinstance(error, TaskError) else error
    pickled = None
    with contextlib.suppress(Error):
        pickled = dumps(cause, "an exception")
    small = pickled if pickled and len(pickled) <= INLINE_BYTES else None
    return Failure(TaskError.__name__, str(task_error(error, where))[-INLINE_BYTES:], small)


def error_of(failure: Failure) -> Error:
    """As in Ray, a `TaskError` is also of the class that was raised, which is its `cause`."""
    error = failure.error()
    if not isinstance(error, TaskError):
        return error
    cause = None
    with contextlib.suppress(Exception):  # The user's class may refuse to be unpickled or subclassed.
        cause = pickle.loads(failure.cause or pickle.dumps(None))
        if isinstance(cause, Exception) and not isinstance(
            cause, StopIteration | SyntaxError | ExceptionGroup
        ):
            raised: type = type(cause)
            both = _task_error_class(raised)
            twin = both.__new__(both)
            twin.args = error.args
            twin.__dict__.update(cause.__dict__)
            error = twin
    error.cause = cause  # type: ignore[attr-defined]
    return error


@cache
def _task_error_class(cause: type) -> type[TaskError]:
    members = {
        "__module__": TaskError.__module__,
        "__str__": lambda self: str(self.args[0]),
        "__reduce__": lambda self: (TaskError, self.args),
    }
    return type(TaskError.__name__, (TaskError, cause), members)
