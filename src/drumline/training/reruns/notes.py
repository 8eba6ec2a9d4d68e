"""What a job's log holds of a `train` call, and how a later call compares with that."""

import os
import pickle
from collections.abc import Iterable
from dataclasses import dataclass, replace
from functools import cached_property

from msgspec import Struct, structs

from drumline.data.block_stream import Plan
from drumline.data.reruns.clock_readings import Interval, Reading
from drumline.data.reruns.description import (
    describe,
    digest_of,
    fixed_sources,
    input_digests,
    is_same_version,
    materialized_versions,
    nodes_of,
    parts_of,
    request_form,
)
from drumline.data.reruns.queries import queries_of, with_fixed_files
from drumline.runtime.reruns import clock, draws, files, fresh, glances, sealing
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.reruns.places import Round
from drumline.runtime.reruns.uses import Uses
from drumline.training.driver.run_state import TrainSpec
from drumline.training.messages import InitialState
from drumline.training.reruns.values import Difference, Parted, Value, difference

_MOST_DIGESTED_BYTES = 256 << 20
_MOST_MARK_BYTES = 256 << 10


class Rows(Struct, frozen=True):
    """Digests of a call's datasets and options."""

    exact: str  # With their files' paths, sizes and times.
    versions: str  # Of those files.
    request: str  # Without the files, and without any times and scratch names.
    readings: list[Reading]  # Those.
    interval: Interval
    paths: str  # That the program named.
    contents: str = ""  # Of the files, by their bytes if they are small and local, or else by their sizes.
    is_digested: bool = False  # All by their bytes.
    marks: bytes = b""  # Four bytes for each file.

    def is_alike(self, old: "Rows") -> bool:
        """Whether the program asks for the same, apart from scratch names."""
        return (self.request, self.readings) == (old.request, old.readings)

    def has_files_of(self, old: "Rows") -> bool:
        """They may have been staged again, and others may have come."""
        marks, first = (
            {each[at : at + 4] for at in range(0, len(each), 4)} for each in (self.marks, old.marks)
        )
        return self.contents == old.contents or bool(first and first <= marks)


class CallNote(Struct, frozen=True, tag="call 1"):
    """The stored call. The controller keeps it for as long as the job can go on."""

    keys: tuple[str, ...]
    attempt: int
    round: Round
    code: str  # A digest of the user's code in its function.
    function: str  # Of that with all its values.
    values: bytes  # Those that another attempt may not have, sealed with the digest of the rest.
    names: dict[str, str]  # A short digest of each variable, for messages.
    rows: Rows
    start: str  # A digest of the state that `init_from` gave it.
    resume: bool
    taken_at: float  # When it was made, or a retry last took it for its own.
    ended_at: float = 0
    sources: list[str] = []  # A file of each source that queries had read, unless its round has a name.
    seal: bytes = b""  # Of nothing. It shows whether the token is still the same.


class UsesNote(Struct, frozen=True, tag="uses 2"):
    """Kept up while the run goes, since one that is cancelled or loses its program has no end."""

    run: int  # The index of its call.
    uses: Uses
    contents: bytes = b""  # Sealed: what the files held that it read and then wrote.


@dataclass(frozen=True)
class Form:
    """The call on one listing of its files."""

    spec: TrainSpec
    exact: str
    versions: str


class Call:
    """The present call. Its files are listed when it is made."""

    def __init__(self, log: JobLog, fn: object, spec: TrainSpec) -> None:
        self._log, self.fn, self.name = log, fn, spec.name
        self.parts, self.parted = parts_of(fn), Parted(fn)
        self.interval, self.start = Interval.until_now(), start_digest(spec)
        self.present = form_of(spec, {name: with_fixed_files(plan) for name, plan in spec.plans.items()})
        self.forms = [self.present]
        for name, plan in spec.plans.items():
            earlier = queries_of(log).earlier_forms(plan)
            self.forms += [
                form_of(spec, form.spec.plans | {name: each}) for form in self.forms for each in earlier
            ]

    @cached_property
    def rows(self) -> Rows:
        return rows_of(self.present)

    def note(self, keys: tuple[str, ...], round: Round) -> CallNote:
        names = {name: digest[:4] for name, digest in self.parts.values.items()}
        attempt, resume = self._log.session.caller.attempt, self.present.spec.resume
        function = self.parts.code, self.parted.exact, self.sealed(), names
        sources = [] if keys or round.values else glances.sources()
        note = CallNote(keys, attempt, round, *function, self.rows, self.start, resume, clock.now())
        return structs.replace(note, sources=sources, seal=sealing.seal(self._log, b"", ""))

    def sealed(self) -> bytes:
        return sealing.seal(self._log, pickle.dumps(self.parted.values), self.parted.skeleton)

    def stored_values(self, old: CallNote) -> list[Value] | None:
        """None unless the rest of the function is the same."""
        opened = sealing.unseal(self._log, old.values, self.parted.skeleton)
        return pickle.loads(opened) if opened else None

    def pairs_with(self, old: CallNote) -> list[tuple[Value, Value]]:
        return list(zip(self.stored_values(old) or (), self.parted.values, strict=False))

    def difference_from(self, old: CallNote) -> Difference:
        """The greatest among the functions' values."""
        if (stored := self.stored_values(old)) is None:
            return Difference.NONE if old.function == self.parted.exact else Difference.OTHER
        for position in [each for each in self.parted.refs if stored[each].value.digest]:
            self.parted.wait_for(position, None)  # It came then, so it will come now.
        pairs = zip(stored, self.parted.values, strict=True)
        found = (difference(*pair) for pair in pairs)
        return max(found, default=Difference.NONE)

    def form_for(self, old: Rows, is_open: bool) -> Form | None:
        """A finished run can do with the same bytes in other files, as a new temporary folder has them.

        An unfinished one can do with other inodes, since its saved blocks are then compared.
        """
        for form in self.forms:
            if form.exact == old.exact and (is_open or is_same_version(old.versions, form.versions, False)):
                return form
        now = self.rows
        is_staged_again = not is_open and old.is_digested and old.contents == now.contents
        return self.present if is_staged_again and now.is_alike(old) else None

    def changes_since(self, old: CallNote) -> list[str]:
        return [name for name, digest in self.parts.values.items() if old.names.get(name) != digest[:4]]


def form_of(spec: TrainSpec, plans: dict[str, Plan]) -> Form:
    listed, versions = input_digests(plans.values())
    forms = {name: request_form(plan) for name, plan in plans.items()}
    return Form(replace(spec, plans=plans), digest_of([forms, options_of(spec), listed]), versions)


def rows_of(form: Form) -> Rows:
    plans = form.spec.plans
    nodes, named = (
        nodes_of(plans.values()),
        lambda source: list(map(draws.without_scratch_names, source.named_paths)),
    )
    request = describe(
        [{name: request_form(plan, named) for name, plan in plans.items()}, options_of(form.spec)]
    )
    sources = fixed_sources(nodes)
    found = [file for source in sources for file in source.files()]
    is_digested = all(source.storage.is_local for source in sources) and _are_small(
        file.size for file in found
    )
    # A partition's folder says what its rows are.
    contents = [
        (
            [each for each in file.path.split(os.sep)[:-1] if "=" in each],
            file.size,
            is_digested and files.digest(file.path),
        )
        for file in found
    ]
    marks = b"".join(source.marks() for source in sources)
    return Rows(
        form.exact,
        form.versions,
        request.digest + request.unstable,
        request.readings,
        request.interval,
        digest_of([fresh.without(path) for source in sources for path in source.named_paths]),
        digest_of([contents, materialized_versions(nodes)]),
        is_digested,
        marks if len(marks) <= _MOST_MARK_BYTES else b"",
    )


def start_digest(spec: TrainSpec) -> str:
    """By its bits, since a task that runs again gives the same model another id."""
    if not isinstance(state := spec.initial, InitialState):
        return ""
    tables = {
        f"table {name}": [blob.digest for blob in each.blobs or ()] for name, each in state.tables.items()
    }
    return digest_of({name: list(packed.digests()) for name, packed in state.tracked.items()} | tables)


def options_of(spec: TrainSpec) -> list[object]:
    return [spec.workers, str(spec.seed), spec.shuffle, *([spec.init_from] if spec.init_from else [])]


def _are_small(sizes: Iterable[int]) -> bool:
    found = list(sizes)
    return max(found, default=0) <= files.SMALL_BYTES and sum(found) <= _MOST_DIGESTED_BYTES
