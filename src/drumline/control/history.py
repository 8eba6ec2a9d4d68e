"""Bounded histories for people: the cluster's events, and the numbers that a run reports."""

import heapq
from collections import deque
from collections.abc import Callable

from drumline.control import schema
from drumline.control.outbox import Outbox
from drumline.control.schema import EventRecord, number_of
from drumline.protocol.status_messages import Event

CHECKPOINT_SAVED = "checkpoint saved"
EVENTS_KEPT = 1500
SAVES_KEPT = 500
MAX_TEXT_LENGTH = 500
POINTS_KEPT = 400
METRICS_KEPT = 32


class EventLog:
    """Saves are kept apart from the rest: at two a second they would soon push everything else out."""

    def __init__(self, outbox: Outbox, records: list[EventRecord], wall_clock: Callable[[], float]) -> None:
        self._outbox, self._wall_clock = outbox, wall_clock
        self._saves = deque(record for record in records if record.kind == CHECKPOINT_SAVED)
        self._others = deque(record for record in records if record.kind != CHECKPOINT_SAVED)
        self._serial = number_of(records[-1].id) if records else 0

    def add(self, kind: str, subject: str, text: str) -> None:
        self._serial += 1
        record = EventRecord(f"e{self._serial}", self._wall_clock(), kind, subject, text[:MAX_TEXT_LENGTH])
        kept, limit = (self._saves, SAVES_KEPT) if kind == CHECKPOINT_SAVED else (self._others, EVENTS_KEPT)
        kept.append(record)
        schema.save(self._outbox, record)
        while len(kept) > limit:
            schema.delete(self._outbox, kept.popleft())

    def after(self, serial: int) -> list[Event]:
        records = heapq.merge(self._saves, self._others, key=lambda record: number_of(record.id))
        events = (Event(number_of(r.id), r.time, r.kind, r.subject, r.text) for r in records)
        return [event for event in events if event.serial > serial]


class MetricHistory:
    """Evenly thinned points that span the whole run, and always end with the newest."""

    def __init__(self) -> None:
        self.points: dict[str, list[tuple[int, float]]] = {}
        self._spacing: dict[str, int] = {}

    def add(self, step: int, metrics: dict[str, float]) -> None:
        for name, value in metrics.items():
            if name not in self.points and len(self.points) >= METRICS_KEPT:
                continue
            points = self.points.setdefault(name, [])
            while points and points[-1][0] >= step:  # A restart went back to its checkpoint.
                points.pop()
            if len(points) > 1 and points[-1][0] - points[-2][0] < self._spacing.get(name, 0):
                points.pop()
            points.append((step, value))
            if len(points) > POINTS_KEPT:
                del points[1::2]
                self._spacing[name] = (step - points[0][0]) // len(points)
