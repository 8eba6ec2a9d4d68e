"""The runs that releases before 0.6.0 began for this job. They stored only digests of their calls."""

from collections.abc import Iterator

from msgspec import Struct, structs

from drumline.data.reruns.clock_readings import Interval, Reading
from drumline.data.reruns.description import (
    Description,
    describe,
    is_same_version,
    request_form,
)
from drumline.protocol.call_messages import LoggedCall
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.reruns.retries import last_end
from drumline.runtime.reruns.uses import ALL_VARIABLES, Uses
from drumline.training.reruns.notes import Call, Form, options_of
from drumline.training.reruns.values import Difference


class OldPlanNote(Struct, frozen=True):
    settings: dict[int, bytes] = {}  # Of the plans, where they hold a time. Only 0.3.0 kept them here.


class OldNote(Struct, frozen=True, tag="train 1"):
    """Releases 0.1.0 and 0.2.0 kept none, and 0.3.0 only the fields up to `files`."""

    digest: str = ""
    readings: list[Reading] = []
    unstable: str = ""
    interval: Interval = Interval(0, 0)
    kept: OldPlanNote = OldPlanNote()
    files: dict[str, str] = {}
    named_files: dict[str, str] = {}
    ended_at: float = 0
    keys: tuple[str, ...] = ()
    code: str = ""
    data: str = ""
    versions: str = ""
    start: str = ""
    variables: dict[str, str] = {}
    outputs: dict[str, str] = {}
    retried_at: float = 0
    steady: str = ""  # Release 0.4.0 had no field from here on.
    replaced: dict[str, str] = {}
    results: dict[str, str] = {}

    @property
    def taken_at(self) -> float:
        return max(self.interval.end, self.retried_at)

    def compare(self, call: Call, is_open: bool) -> tuple[Form, Difference] | None:
        """The controller compares an unfinished run's data too, and repeated steps check its values."""
        if not self.data:
            now = _described(call, call.present)
            is_alike = not self.digest or (self.digest, self.readings) == (now.digest, now.readings)
            return (call.present, Difference.HELD) if is_open and is_alike else None
        for form in call.forms if self.code == call.parts.code else ():
            has_start = getattr(form.spec.initial, "run", "") in (self.start, "")
            if (
                form.exact == self.data
                and has_start
                and is_same_version(self.versions, form.versions, is_open)
            ):
                is_equal = _described(call, form)[:3] == (self.digest, self.readings, self.unstable)
                return form, Difference.NONE if is_equal else Difference.HELD
        return None


class Code(Struct, frozen=True):
    modules: dict[str, str]
    included: str


class Load(Struct, frozen=True):
    name: str
    own: str
    run: str | None = None


class OldUsesNote(Struct, frozen=True, tag="uses 1"):
    run: int
    code: Code
    files: dict[str, str]
    loads: list[Load] = []


def runs_of(log: JobLog) -> Iterator[tuple[LoggedCall, OldNote, Uses]]:
    notes = {call.index: note for call, note in log.notes(OldNote)}
    used = {note.run: note for _, note in log.notes(OldUsesNote)}
    for call in log.earlier:
        if call.run and (call.index in notes or call.note is None):
            note = notes.get(call.index, OldNote())
            if call.state == "open" and not last_end():  # Those that it only names may be signals to it.
                note = structs.replace(note, named_files={})
            yield call, note, _uses_of(note, used.get(call.index, OldUsesNote(0, Code({}, ""), {})))


def _uses_of(note: OldNote, used: OldUsesNote) -> Uses:
    read = used.files | note.named_files | note.files
    written = note.outputs | note.replaced | note.results
    inputs = {
        name: digest for name, digest in read.items() if not (name[:1] == "$" or "://" in name or "*" in name)
    }
    return Uses(
        {name: digest for name, digest in inputs.items() if name not in written},
        {name: digest for name, digest in written.items() if digest != "any"},
        updated=set(note.replaced),
        modules=used.code.modules,
        included=used.code.included,
        sent=note.variables,
        variables={ALL_VARIABLES},
        loads={load.name: load.own if load.run is None else load.run for load in used.loads},
        is_partial=any("://" in name or "*" in name for name in read),
    )


def _described(call: Call, form: Form) -> Description:
    forms = {name: request_form(plan) for name, plan in form.spec.plans.items()}
    return describe([call.fn, forms, *options_of(form.spec)])
