"""The cluster's event log, and the shortening of errors for the records."""

import heapq
from collections import deque
from collections.abc import Callable

from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import EventRecord, number_of
from drumline.protocol.error_text import headline, last_exception_at
from drumline.protocol.status_messages import Event

CHECKPOINT_SAVED = "checkpoint saved"
EVENTS_KEPT = 1500
SAVES_KEPT = 500
MAX_TEXT_LENGTH = 500
MAX_ERROR_LENGTH, ERROR_START_LENGTH, ERROR_MESSAGE_LENGTH = 8000, 200, 4000


class EventLog:
    """Saves are kept apart from the rest: at two a second they would soon push everything else out."""

    def __init__(self, outbox: Outbox, records: list[EventRecord], wall_clock: Callable[[], float]) -> None:
        self._outbox, self.wall_clock = outbox, wall_clock
        self.on_add: list[Callable[[EventRecord], None]] = []
        self._saves = deque(record for record in records if record.kind == CHECKPOINT_SAVED)
        self._others = deque(record for record in records if record.kind != CHECKPOINT_SAVED)
        self._serial = number_of(records[-1].id) if records else 0
        self.last_loaded_at = records[-1].time if records else 0

    def add(self, kind: str, subject: str, text: str, silent_since: float | None = None) -> None:
        self._serial += 1
        record = EventRecord(f"e{self._serial}", self.wall_clock(), kind, subject, text[:MAX_TEXT_LENGTH])
        record.silent_since = silent_since
        kept, limit = (self._saves, SAVES_KEPT) if kind == CHECKPOINT_SAVED else (self._others, EVENTS_KEPT)
        kept.append(record)
        self._outbox.save(record)
        while len(kept) > limit:
            self._outbox.delete(EventRecord, kept.popleft().id)
        for callback in self.on_add:
            callback(record)

    def after(self, serial: int) -> list[Event]:
        records = heapq.merge(self._saves, self._others, key=lambda record: number_of(record.id))
        events = (Event(number_of(r.id), r.time, r.kind, r.subject, r.text, r.silent_since) for r in records)
        return [event for event in events if event.serial > serial]


def shortened(error: str) -> str:
    """Keep its start, which names the error's class, its last frames, and the start of its message."""
    if len(error) <= MAX_ERROR_LENGTH:
        return error
    if len(error) > (end := last_exception_at(error) + ERROR_MESSAGE_LENGTH):
        error = f"{error[:end]} ..."
    if len(error) <= MAX_ERROR_LENGTH:
        return error
    return f"{error[:ERROR_START_LENGTH]} ... {error[ERROR_START_LENGTH + 5 - MAX_ERROR_LENGTH :]}"


def summary_of(error: str) -> str:
    return headline(error)[:MAX_TEXT_LENGTH]
