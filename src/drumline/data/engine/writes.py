"""Makes each `write_parquet` call of a job once, however often its program is started.

A call is known by its folder, its place in the program, and how many such calls came before it.
"""

import contextlib
import hmac
import traceback
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from drumline.core.call_log import CallLog, call_log_of
from drumline.core.session import Session
from drumline.data.engine import pinning, publish
from drumline.data.engine.code_forms import is_library
from drumline.data.engine.pinning import Pinned
from drumline.data.engine.query import Query
from drumline.data.engine.replay import nodes_of
from drumline.data.plan import Plan
from drumline.errors import ResumeError
from drumline.wire.call_messages import LoggedCall


class WriteNote(Struct, frozen=True, tag="write 1"):
    """Stored by the controller while the job runs."""

    folder: str
    stack: list[tuple[str, int]]  # The user's modules and lines that led to the call.
    finished: bool = False


def write_once(session: Session, plan: Plan, name: str, overwrite: bool, options: Mapping[str, Any]) -> None:
    log, folder = call_log_of(session), publish.Folder(name, options)
    note = WriteNote(folder.url, _user_stack())
    found = log.claim((call, old) for call, old in _writes(log, folder) if old.stack == note.stack)
    index = found[0].index if found else log.new_index()
    tag = _tag(session, index)

    def write(overwrite: bool) -> None:
        pinned = pinning.pin(plan)
        # A paused predecessor may have finished meanwhile, and these pins would be of its output.
        if not (found and folder.holds_finished(tag)):
            session.run(_write(session, pinned, folder, tag, overwrite))

    if not found:
        log.note(index, lambda: msgspec.msgpack.encode(note))
    elif found[1].finished and folder.holds_any(_tag(session, c.index) for c, _ in _writes(log, folder)):
        # A later call has replaced these rows, so they are made again only if the program reads them.
        in_place = pinning.reads(nodes_of([plan]), folder.url)
        redo: Callable[[], None] = partial(_refuse, name) if in_place else partial(write, True)
        pinning.owed_writes[folder.url] = redo
        return
    if not (found and folder.holds_finished(tag)):
        if not pinning.reads(nodes_of([plan]), folder.url):
            pinning.owed_writes.pop(folder.url, None)
        write(overwrite)
    pinning.owed_writes.pop(folder.url, None)
    log.note(index, lambda: msgspec.msgpack.encode(replace(note, finished=True)))


async def _write(session: Session, pinned: Pinned, folder: publish.Folder, tag: str, overwrite: bool) -> None:
    with contextlib.closing(Query(session, pinned)) as query:
        await publish.write_parquet(query, folder, tag, overwrite)
        query.warn_of_bad_records()


def _writes(log: CallLog, folder: publish.Folder) -> Iterator[tuple[LoggedCall, WriteNote]]:
    for call in log.unclaimed:
        if call.note and not call.run:
            with contextlib.suppress(msgspec.ValidationError):  # A call to `train` that opened no run.
                if (note := msgspec.msgpack.decode(call.note, type=WriteNote)).folder == folder.url:
                    yield call, note


def _tag(session: Session, index: int) -> str:
    """Ends the names of a call's files, in every attempt."""
    return hmac.digest(session.key, f"{session.caller.job}/write {index}".encode(), "sha256").hex()[:8]


def _user_stack() -> list[tuple[str, int]]:
    frames = ((frame.f_globals.get("__name__"), line) for frame, line in traceback.walk_stack(None))
    return [(str(module), line) for module, line in frames if not is_library(module)]


def _refuse(name: str) -> None:
    raise ResumeError(
        f"the program was started again, and reads {name} between two writes that had both replaced it. "
        "The rows of the first are gone. Write each step to a folder of its own"
    )
