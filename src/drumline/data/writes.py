"""Makes each `write_parquet` call of a job once, however often its program is started.

A call is known by its folder, its place in the program, its loops' round and its dataset.
"""

import hmac
from collections.abc import Iterator, Mapping
from functools import partial
from itertools import takewhile
from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from drumline.data import publish
from drumline.data.logical import clock_readings as clock
from drumline.data.logical import pinning
from drumline.data.logical.digests import Digester
from drumline.data.logical.loop_rounds import Round
from drumline.data.logical.pinning import Pinned
from drumline.data.logical.plan import Plan
from drumline.data.operators.partitions import check_keys
from drumline.data.planner.query import run_query
from drumline.data.replay import describe, nodes_of, reads_new_files, request_form, times_follow
from drumline.errors import ResumeError
from drumline.protocol.call_messages import LoggedCall
from drumline.runtime.call_log import CallLog, FolderVersion, call_log_of
from drumline.runtime.session import Session


class WriteNote(Struct, frozen=True, tag="write 1"):
    """Stored by the controller while the job runs."""

    folder: str
    stack: list[tuple[str, int]]  # The user's modules and lines that led to the call.
    digest: str  # Of the plan, apart from any times in it.
    finished: bool = False
    outline: str = ""  # The digest apart from references and trainable parameters too.
    readings: list[clock.Reading] = []
    interval: clock.Interval = clock.Interval(0, 0)
    round: Round = Round()
    inputs: dict[str, FolderVersion] = {}  # Of each folder that it reads and the program wrote.
    in_place: bool = False
    since_attempt: int = 0  # Files that the call made in an attempt before this one hold other rows.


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
    if not log.is_kept:
        _write(session, pinning.pin(plan), folder, _tag(session, log.new_index()), overwrite)
        return
    note = _describe(log, plan, folder)
    last_overwriter = _last_write_to_inputs(log, plan)
    found = log.claim(_candidates(log, folder, note, overwrite, last_overwriter))
    index, earlier = (found[0].index, found[1]) if found else (log.new_index(), None)
    has_lost_input = note.in_place or index < last_overwriter
    if earlier and not has_lost_input:
        may_be_new_round = overwrite and earlier.finished and not _has_open_run(log)
        has_new_input = may_be_new_round and reads_new_files([plan], note.interval.start)
        if has_new_input or _is_outdated(log, earlier, note):
            earlier = None
    tag = _tag(session, index)
    if note.in_place and any(call.index < index for call, _ in _writes_from_here(log, folder, note)):
        pinning.owed_writes.pop(folder.url, None)  # The loop has skipped rounds, whose rows this one needs.

    def record(state: WriteNote) -> None:
        log.note(index, lambda: msgspec.msgpack.encode(state))
        log.folder_versions[folder.url] = FolderVersion(index, state.since_attempt)

    def write(state: WriteNote, overwrite: bool) -> None:
        pinned = pinning.pin(plan)
        record(state)
        # A paused predecessor may have finished, and these pins be of its output.
        if not folder.holds_finished(tag, state.since_attempt):
            _write(session, pinned, folder, tag, overwrite)
        record(replace(state, finished=True))

    if earlier and earlier.finished and _is_superseded(log, folder, index, has_lost_input):
        # Writing it now would undo the later calls, so that waits until a query reads these rows.
        log.folder_versions[folder.url] = FolderVersion(index, earlier.since_attempt)
        owed = partial(_refuse, name) if has_lost_input else partial(write, note, True)
        pinning.owed_writes[folder.url] = owed
        return
    if earlier and folder.holds_finished(tag, earlier.since_attempt):
        record(replace(earlier, finished=True))
    elif earlier and not earlier.finished:
        write(replace(note, since_attempt=earlier.since_attempt), overwrite)
    else:
        later = (_tag(session, call.index) for call, _ in _writes(log, folder))
        write(note, overwrite or (found is not None and folder.holds_any(later)))
    pinning.owed_writes.pop(folder.url, None)


def _describe(log: CallLog, plan: Plan, folder: publish.Folder) -> WriteNote:
    call = describe(request_form(plan), [plan], log.folder_versions)
    return WriteNote(
        folder.url,
        call.stack,
        Digester().digest([call.digest, call.unstable]),
        outline=call.digest,
        readings=call.readings,
        interval=call.interval,
        round=call.round,
        inputs=call.inputs,
        in_place=pinning.reads(nodes_of([plan]), folder.url),
        since_attempt=log.session.caller.attempt,
    )


def _candidates(
    log: CallLog, folder: publish.Folder, note: WriteNote, overwrite: bool, last_overwriter: int
) -> Iterator[tuple[LoggedCall, WriteNote]]:
    """The earlier calls that this one may be, surest first."""
    placed, now = _writes_from_here(log, folder, note), note.round
    # No program skips what is unfinished, so that needs less evidence.
    is_clear, has_open_run = len(placed) == 1 or not now.is_blind, _has_open_run(log)
    in_round = [
        (call, old)
        for call, old in placed
        if now.is_surely(old.round)
        or (now.has_key_of(old.round) and (has_open_run and not now.is_blind if old.finished else is_clear))
    ]
    fed_alike = [(call, old) for call, old in in_round if note.inputs.items() <= old.inputs.items()]
    similar = [(call, old) for call, old in fed_alike if old.outline == note.outline]
    # An open run needs its input files kept. So if this line made only one write, a looser match will do.
    is_needed = len(placed) == 1 and has_open_run
    alike = [(call, old) for call, old in similar if is_needed or old.digest == note.digest]
    yield from ((call, old) for call, old in alike if old.readings == note.readings)
    for call, old in alike:
        if times_follow(old, note, is_needed):
            yield call, old
    # A plan may depend on an input that is gone, and so may a loop's variables.
    unrepeatable = [(call, old) for call, old in placed if note.in_place or call.index < last_overwriter]
    yield from (each for each in fed_alike + in_round if each in unrepeatable)
    if not overwrite:  # No other call could write here.
        yield from fed_alike + in_round + placed
    version = note.inputs.get(folder.url)
    if version and version.attempt == note.since_attempt:  # These rows hold no write of an earlier attempt.
        return
    if unclear := [old.round for _, old in unrepeatable if not now.is_surely_not(old.round)]:
        changed = ", ".join(now.changes_since(unclear[0])) or "what its loop goes by"
        cause = f"{changed} differs, but no loop has reached another name, date or count"
        if now.is_blind:
            cause = "no item or tested variable of its loop says which round this is"
        raise ResumeError(
            f"the program was started again, and its write to {folder.name} at line {note.stack[-1][1]} "
            f"may be one that has already replaced its own input, or a later round: {cause}. "
            "Nothing was written. Loop over the rounds' names or numbers, as in "
            "`for round in range(done, total)`, or write each round to a folder of its own"
        )


def _has_open_run(log: CallLog) -> bool:
    return any(call.state == "open" for call in log.unclaimed)


def _writes_from_here(
    log: CallLog, folder: publish.Folder, note: WriteNote
) -> list[tuple[LoggedCall, WriteNote]]:
    return [(call, old) for call, old in _writes(log, folder) if old.stack == note.stack]


def _last_write_to_inputs(log: CallLog, plan: Plan) -> int:
    """The index of the last call ahead that replaced what the plan reads, unless it has been written anew."""

    def is_ahead(index: int, url: str) -> bool:
        version = log.folder_versions.get(url)
        return version is None or (version.call < index and version.attempt < log.session.caller.attempt)

    nodes = nodes_of([plan])
    ahead = (
        (call.index, old.folder) for call, old in log.notes(WriteNote) if is_ahead(call.index, old.folder)
    )
    return max((index for index, url in ahead if pinning.reads(nodes, url)), default=-1)


def _is_outdated(log: CallLog, earlier: WriteNote, note: WriteNote) -> bool:
    """Whether its rows came from files or a model that this attempt does not have."""
    has_other_model = log.has_trained_anew and earlier.digest != note.digest
    return has_other_model or not note.inputs.items() <= earlier.inputs.items()


def _is_superseded(log: CallLog, folder: publish.Folder, index: int, has_lost_input: bool) -> bool:
    """Whether a later call's files are there, and they stem from this one's rows or its input is gone."""
    later = (each for each in _writes(log, folder) if each[0].index > index)
    chain = takewhile(lambda each: has_lost_input or each[1].in_place, later)
    return folder.holds_any(_tag(log.session, call.index) for call, _ in chain)


def _write(session: Session, pinned: Pinned, folder: publish.Folder, tag: str, overwrite: bool) -> None:
    run_query(session, pinned, lambda query: publish.write_parquet(query, folder, tag, overwrite))


def _writes(log: CallLog, folder: publish.Folder) -> Iterator[tuple[LoggedCall, WriteNote]]:
    return ((call, note) for call, note in log.notes(WriteNote) if note.folder == folder.url)


def _tag(session: Session, index: int) -> str:
    """Ends the names of a call's files, in every attempt."""
    return hmac.digest(session.key, f"{session.caller.job}/write {index}".encode(), "sha256").hex()[:8]


def _refuse(name: str) -> None:
    raise ResumeError(
        f"the program was started again, and reads {name} between two writes that had both replaced it. "
        "The rows of the first are gone. Write each step to a folder of its own"
    )
