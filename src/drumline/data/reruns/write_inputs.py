"""What a write's functions used besides their rows: files, modules, variables and checkpoints."""

import contextlib
from collections.abc import Iterator

import msgspec
from msgspec import Struct

from drumline.data.logical.fingerprint import settings_of
from drumline.data.logical.plan import Plan, Scan
from drumline.data.reruns.description import nodes_of, parts_of
from drumline.data.reruns.write_rules import WriteNote
from drumline.runtime.reruns import clock, other_disks, uses
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.reruns.names import names_of
from drumline.runtime.reruns.once import recorded_after
from drumline.runtime.reruns.retries import last_end
from drumline.runtime.reruns.tries import end_after


class _Used(Struct, frozen=True):
    began: float
    uses: uses.Uses


@contextlib.contextmanager
def watching(log: JobLog, plan: Plan) -> Iterator[bytearray]:
    """The array is filled at the end."""
    encoded, began = bytearray(), clock.now()
    texts = parts_of([settings_of(each) for each in nodes_of([plan]) if not isinstance(each, Scan)]).texts
    with uses.watching(log, uses.Watch(log, texts=texts), has_functions=True) as watch:
        yield encoded
    encoded += msgspec.msgpack.encode(_Used(began, watch.uses()))


def inputs_in(encoded: bytes) -> dict[str, str]:
    return msgspec.msgpack.decode(encoded, type=_Used).uses.inputs if encoded else {}


def can_be_repeated(log: JobLog, index: int) -> bool:
    """Whether the job has made no append and no record of `once` from that call on."""
    appends = (call.index for call, note in log.notes(WriteNote) if note.kind == "rewrite")
    return max(appends, default=-1) < index and not recorded_after(log, index)


def have_changed(log: JobLog, encoded: bytes, is_needed: bool, is_free: bool) -> bool:
    """`is_needed` if an unfinished run came after the write, and `is_free` if it can be repeated."""
    old = msgspec.msgpack.decode(encoded, type=_Used)
    precedes_retry = old.began < last_end()
    if uses.change_in(
        log,
        old.uses,
        lambda name: names_of(log).present_answer(name, old.uses.loads[name]),
        precedes_retry,
        is_needed,
    ):
        return True
    if precedes_retry:
        ended = end.at if (end := end_after(log, old.began)).is_exact else old.began
        if old.uses.glance_changed_after(ended) or other_disks.changed_after(log.session, old.uses, ended):
            return True
    is_unsure = old.uses.is_partial or old.uses.is_out_of_sight
    is_unsure |= is_free and precedes_retry and old.uses.may_be_stale()
    # A function may have got a new model from a server.
    return not is_needed and (log.has_begun_run or (is_unsure and precedes_retry))
