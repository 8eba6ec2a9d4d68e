"""Finds the run that an earlier attempt of a submitted program began for the same `train` call."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from dataclasses import replace

import msgspec
from msgspec import Struct

from drumline.data import replay
from drumline.errors import ResumeError
from drumline.protocol.call_messages import LoggedCall
from drumline.runtime.call_log import CallLog, FolderVersion, call_log_of
from drumline.runtime.session import Session
from drumline.training.driver.run_state import TrainCall, TrainSpec
from drumline.training.read_files import digests_of, is_any_rewritten


class TrainNote(Struct, frozen=True, tag="train 1"):
    """Stored by the controller while the job runs."""

    digest: str  # Of all that decides the call's result, apart from the next two.
    readings: list[replay.Reading]
    unstable: str
    interval: replay.Interval
    on_main_thread: bool
    kept: replay.PlanNote
    inputs: dict[str, FolderVersion] = {}  # Of each folder that it reads and the program wrote.
    stack: list[tuple[str, int]] = []
    round: replay.Round = replay.Round()
    files: dict[str, str] = {}  # Once the run has ended, a digest of each file that its function read.


class LoadNote(Struct, frozen=True, tag="load 1"):
    """Marks the place among the calls at which a checkpoint was loaded by name."""

    name: str
    stack: list[tuple[str, int]]
    round: replay.Round


@contextlib.contextmanager
def identified(
    session: Session, fn: Callable[..., object], spec: TrainSpec
) -> Iterator[tuple[TrainCall, TrainSpec]]:
    """The call's place in the job, and its spec, which has the earlier attempt's data if it goes on.

    The files that the run read are noted on the way out, before the program can act on its end.
    """
    log = call_log_of(session)
    if not log.is_kept:
        yield TrainCall(log.new_index()), spec
        return
    note = _describe(log, fn, spec)
    call, earlier = log.claim(_candidates(log, spec, note)) or (_begin(log, spec, note), note)
    if earlier is None or call.state not in (None, "open"):
        yield TrainCall(call.index, ended_run=call.run if earlier else None), spec
        return
    if earlier is not note and earlier.digest == note.digest:
        has_moved = earlier.readings != note.readings
        kept = earlier.kept if has_moved else msgspec.structs.replace(earlier.kept, settings={})
        spec = replace(spec, plans=replay.as_before(spec.plans, kept))
    files: set[str] = set()
    try:
        yield TrainCall(call.index, files_read=files), spec
    finally:
        if files:
            ended = msgspec.structs.replace(earlier, files=digests_of(files))
            log.note(call.index, lambda: msgspec.msgpack.encode(ended))


def runs_ahead(session: Session, name: str) -> list[str]:
    """The runs that an earlier attempt began after it had loaded this checkpoint here, and so could not see.

    If no attempt has come this far, the runs that this one has skipped are all behind it.
    """
    log = call_log_of(session)
    runs = [call for call in log.unclaimed if call.run]
    if not log.is_kept or threading.current_thread() is not threading.main_thread():
        return [call.run for call in runs if call.run]
    now, first = LoadNote(name, replay.user_stack(), replay.current_round()), None
    loads = [(call, old) for call, old in log.notes(LoadNote) if (old.name, old.stack) == (name, now.stack)]
    if same := [call for call, old in loads if now.round.is_surely(old.round)]:
        first = same[0]
    elif unclear := [call for call, old in loads if not now.round.is_surely_not(old.round)]:
        first = unclear[0]
        if any(call.index > first.index and call.name == name and call.state != "open" for call in runs):
            raise ResumeError(
                f"the program was started again, and loads {name} in a round that may come before or after "
                "a run of that name that has ended. Loop over the rounds' names or numbers, or name each run"
            )
    elif (place := (name, *now.stack, now.round.key.digest)) not in log.loads_noted:  # It may be polling.
        log.loads_noted.add(place)
        log.note(log.new_index(), lambda: msgspec.msgpack.encode(now))
    # Releases 0.1.0 and 0.2.0 kept no notes.
    return [call.run for call in runs if call.run and (not call.note or (first and call.index > first.index))]


def _begin(log: CallLog, spec: TrainSpec, note: TrainNote) -> LoggedCall:
    if any(call.state == "open" and call.name == spec.name is not None for call in log.unclaimed):
        log.session.print(
            "stderr",
            f"drumline: run {spec.name} does not go on from before the program was restarted, because its "
            "data, its options, its loop's variables or a value that its function uses is not the same",
        )
    log.has_trained_anew = True
    log.note(index := log.new_index(), lambda: msgspec.msgpack.encode(note))
    return LoggedCall(index, None)


def _describe(log: CallLog, fn: Callable[..., object], spec: TrainSpec) -> TrainNote:
    plans = {name: replay.request_form(plan) for name, plan in spec.plans.items()}
    source = [spec.init_from] if spec.init_from else []  # Left out otherwise, since notes are stored.
    request = [fn, plans, spec.workers, str(spec.seed), spec.shuffle, *source]
    call = replay.describe(request, spec.plans.values(), log.folder_versions)
    on_main_thread = threading.current_thread() is threading.main_thread()
    kept = replay.keep(spec.plans.values())
    return TrainNote(**call._asdict(), on_main_thread=on_main_thread, kept=kept)


def _candidates(
    log: CallLog, spec: TrainSpec, note: TrainNote
) -> Iterator[tuple[LoggedCall, TrainNote | None]]:
    """The earlier calls that this one may be, surest first."""
    named = [call for call in log.unclaimed if call.run and call.name == spec.name]
    noted = [(call, msgspec.msgpack.decode(call.note, type=TrainNote)) for call in named if call.note]
    noted = [(call, old) for call, old in noted if note.inputs.items() <= old.inputs.items()]
    similar = [(call, old) for call, old in noted if old.digest == note.digest]
    alike = [(call, old) for call, old in similar if old.unstable == note.unstable]
    if len(similar) == 1:  # Otherwise the unstable values may be all that tells a sweep's trials apart.
        call, old = similar[0]
        if _are_in_order(old, note) and (call.name or call.state == "open"):
            alike = similar
    ended = [old.round for call, old in alike if call.state != "open" and old.stack == note.stack]
    if note.round.is_blind and ended:
        alike = []  # It may be one of those rounds again, or the unfinished one.
    alike = [(call, old) for call, old in alike if _is_same_round(call, old, note, spec)]
    yield from ((call, old) for call, old in alike if old.readings == note.readings)
    for call, old in alike:
        may_be_rounded = call.state == "open" and _are_in_order(old, note)
        if replay.times_follow(old, note, may_be_rounded):
            yield call, old
    if spec.resume:  # It asks for the run of that name, whatever its function.
        yield from ((call, old) for call, old in noted if call.state == "open")
    # Releases 0.1.0 and 0.2.0 kept no notes, and went by order.
    yield from ((call, None) for call in named if call.note is None)


def _is_same_round(call: LoggedCall, old: TrainNote, new: TrainNote, spec: TrainSpec) -> bool:
    """A program skips only what has ended, so a run that has ended needs the stronger evidence."""
    if call.state == "open":
        return new.round.has_key_of(old.round, may_be_rounded=_are_in_order(old, new))
    if _are_in_order(old, new) and old.stack != new.stack:
        return False
    now = new.round
    if old.stack != new.stack and not (old.round.labels or old.round.is_blind):
        now = msgspec.structs.replace(now, key=old.round.key)  # A pool has taken over a single call.
    if not now.is_surely(old.round) or is_any_rewritten(old.files, new.interval.start):
        return False
    return not replay.reads_new_files(spec.plans.values(), new.interval.start)


def _are_in_order(old: TrainNote, new: TrainNote) -> bool:
    return old.on_main_thread and new.on_main_thread
