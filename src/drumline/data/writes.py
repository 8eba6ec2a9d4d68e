"""Makes each `write_parquet` call of a job once, however often its program is started.

A call is known by its folder, its place in the program, and how many such calls came before it.
"""

import contextlib
import hmac
import traceback
from collections.abc import Iterator, Mapping
from functools import partial
from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from drumline.data import publish
from drumline.data.logical import pinning
from drumline.data.logical.clock_readings import ClockDigester
from drumline.data.logical.code_forms import is_library
from drumline.data.logical.digests import Digester
from drumline.data.logical.pinning import Pinned
from drumline.data.logical.plan import Plan
from drumline.data.operators.partitions import check_keys
from drumline.data.planner.query import Query
from drumline.data.replay import nodes_of, request_form
from drumline.errors import ResumeError
from drumline.protocol.call_messages import LoggedCall
from drumline.runtime.call_log import CallLog, call_log_of
from drumline.runtime.session import Session


class WriteNote(Struct, frozen=True, tag="write 1"):
    """Stored by the controller while the job runs."""

    folder: str
    stack: list[tuple[str, int]]  # The user's modules and lines that led to the call.
    digest: str  # Of the plan, apart from any times in it.
    finished: bool = False


def write_once(
    session: Session,
    plan: Plan,
    name: str,
    overwrite: bool,
    options: Mapping[str, Any],
    keys: tuple[str, ...],
) -> None:
    if plan.schema is not None:
        check_keys(keys, plan.schema)
    log, folder = call_log_of(session), publish.Folder(name, options, keys)
    note = WriteNote(folder.url, _user_stack(), _digest(plan) if log.is_kept else "")
    in_place = pinning.reads(nodes_of([plan]), folder.url)
    found = log.claim((call, old) for call, old in _writes(log, folder) if old.stack == note.stack)
    index, earlier = (found[0].index, found[1]) if found else (log.new_index(), None)
    tag = _tag(session, index)
    if earlier is None:
        log.note(index, lambda: msgspec.msgpack.encode(note))
    elif log.has_trained_anew and earlier.digest != note.digest and not in_place:
        earlier = None  # Its rows came from a model that this attempt does not have.

    def is_written() -> bool:
        return earlier is not None and folder.holds_finished(tag)

    def write(overwrite: bool) -> None:
        pinned = pinning.pin(plan)
        if not is_written():  # A paused predecessor may have finished, and these pins be of its output.
            session.run(_write(session, pinned, folder, tag, overwrite))

    later = [_tag(session, call.index) for call, _ in _writes(log, folder)]
    if earlier and earlier.finished and folder.holds_any(later):
        # A later call has replaced these rows, so they are made again only if the program reads them.
        pinning.owed_writes[folder.url] = partial(_refuse, name) if in_place else partial(write, True)
        return
    if not is_written():
        write(overwrite)
    pinning.owed_writes.pop(folder.url, None)
    log.note(index, lambda: msgspec.msgpack.encode(replace(note, finished=True)))


def _digest(plan: Plan) -> str:
    digester = ClockDigester()
    return Digester().digest([digester.digest(request_form(plan)), digester.unstable])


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
