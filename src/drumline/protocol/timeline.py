"""Where a job's wall time went, in a record of bounded size. See journal/job-timeline.md."""

from typing import Literal

from msgspec import Struct

Kind = Literal["queue", "code", "query", "calls", "set-up", "steps", "checkpoints", "fault"]

ACTIVITIES_KEPT, PARTS_KEPT, STRETCHES_KEPT, MAX_TEXT_LENGTH = 80, 10, 8, 120
REST = "the rest"
TOUCHING_S = 0.05


class Activity(Struct, array_like=True):
    """All the time of one kind that went to one line of the program, or to one fault."""

    kind: Kind
    where: str  # Such as "night.py:12", or "step features" for what no line waits for.
    what: str  # The function that the line called, or the fault.
    mark: str = ""  # Stands for the line, and stays the same when edits move it.
    parts: dict[str, float] = {}  # Seconds, such as by stage.
    stretches: list[tuple[float, float]] = []  # In order. The shortest pauses are closed to keep them few.

    @property
    def seconds(self) -> float:
        return sum(self.parts.values())

    @property
    def identity(self) -> tuple[Kind, str, str]:
        """By which it is found in another job."""
        return self.kind, self.mark or self.where, self.what

    def take_in(self, other: "Activity", shift_s: float) -> None:
        parts, stretches = self.parts, self.stretches
        for name, seconds in other.parts.items():
            if (name := name[:MAX_TEXT_LENGTH]) not in parts and len(parts) >= PARTS_KEPT:
                least = parts.pop(min(parts.keys() - {REST}, key=parts.__getitem__))
                parts[REST] = parts.get(REST, 0) + least
            parts[name] = parts.get(name, 0) + seconds
        stretches += [(began + shift_s, ended + shift_s) for began, ended in other.stretches]
        stretches.sort()
        while len(stretches) > 1:
            pause_s, at = min((stretches[i][0] - stretches[i - 1][1], i) for i in range(1, len(stretches)))
            if pause_s > TOUCHING_S and len(stretches) <= STRETCHES_KEPT:
                break
            ended = stretches.pop(at)[1]
            stretches[at - 1] = stretches[at - 1][0], max(stretches[at - 1][1], ended)


class Timeline(Struct):
    """Its times are seconds since its beginning. Activities that ran side by side share those seconds."""

    seconds: float = 0
    activities: list[Activity] = []

    def add(self, new: Activity, shift_s: float = 0) -> None:
        """When it is full, the smallest activity joins the rest of its kind, so no time is lost."""
        key = new.kind, new.where[:MAX_TEXT_LENGTH], new.what[:MAX_TEXT_LENGTH]
        own = next((each for each in self.activities if (each.kind, each.where, each.what) == key), None)
        if own is None:
            if len(self.activities) >= ACTIVITIES_KEPT and new.what != REST:
                least = min((each for each in self.activities if each.what != REST), key=lambda a: a.seconds)
                self.activities.remove(least)
                self.add(Activity(least.kind, "", REST, "", {"": least.seconds}, least.stretches))
            self.activities.append(own := Activity(*key, new.mark[:MAX_TEXT_LENGTH]))
        own.take_in(new, shift_s)


class SessionTimeline(Struct):
    """What one session of a job's program has measured. It is sent whole, so a lost report loses nothing."""

    id: str
    timeline: Timeline
