"""A job that goes on with an older snapshot cannot add to that table, since it may have done so already.

The newest snapshot would be no safer: a program that rewrites its table would then change it twice.
"""

import functools
import pickle
from collections.abc import Callable
from typing import Any

from drumline.errors import ResumeError
from drumline.runtime.on_import import on_import
from drumline.runtime.tasks.manager import watch_adders

_refusals: dict[str, str] = {}  # By the table's id.


def refuse_commits(table_id: str, message: str) -> None:
    """In this program and in the calls that it makes from now on."""
    _refusals[table_id] = message
    _guard_libraries()


@functools.cache
def _guard_libraries() -> None:
    on_import("deltalake.table", _guard_delta)
    on_import("pyiceberg.table", _guard_iceberg)
    watch_adders.append(_with_refusals)


def _guard_delta(module: Any) -> None:
    # The native class, since a program may hold `write_deltalake` under a name of its own by now.
    for name in "write", "create_write_transaction", "update", "merge_execute":
        _guard(module.RawDeltaTable, name, lambda table: table.metadata().id)


def _guard_iceberg(module: Any) -> None:
    for name in "append", "add_files":
        _guard(module.Transaction, name, lambda transaction: transaction.table_metadata.table_uuid)


def _guard(owner: type, name: str, id_of: Callable[[Any], object]) -> None:
    commit = getattr(owner, name)

    @functools.wraps(commit)
    def guarded(self: Any, *arguments: Any, **options: Any) -> Any:
        # A second overwrite leaves the same rows, as a second delete does.
        if options.get("mode") != "overwrite" and (message := _refusals.get(str(id_of(self)))):
            raise ResumeError(message)
        return commit(self, *arguments, **options)

    setattr(owner, name, guarded)


def _with_refusals(other: bytes) -> bytes:
    return pickle.dumps(functools.partial(_begin_call, _refusals.copy(), other))


def _begin_call(refusals: dict[str, str], other: bytes) -> Callable[[], None]:
    """In a worker."""
    for table_id, message in refusals.items():
        refuse_commits(table_id, message)
    end: Callable[[], None] = pickle.loads(other)() if other else lambda: None
    return end
