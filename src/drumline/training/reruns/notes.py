"""What a job records of a `train` call, and how two such records compare."""

from collections.abc import Iterable

from msgspec import Struct, structs

from drumline.data.block_stream import Plan
from drumline.data.reruns.clock_readings import Interval, Reading
from drumline.data.reruns.description import (
    describe,
    digest_of,
    input_digests,
    parts_of,
    request_form,
    times_follow,
)
from drumline.data.reruns.fresh_names import digest_without, fresh_names, is_as_steady, steady_digest
from drumline.data.reruns.later_rounds import Site, current_site
from drumline.data.reruns.rounds import Round, current_round
from drumline.data.reruns.staged_rows import staged_digest
from drumline.runtime.reruns.job_log import JobLog, is_main_thread
from drumline.runtime.reruns.retries import last_end, variable_digests
from drumline.runtime.tasks.notes import current_keys
from drumline.training.driver.run_state import TrainSpec


class OldPlanNote(Struct, frozen=True):
    """Release 0.3.0 kept the settings that hold a time here, and no queries."""

    settings: dict[int, bytes] = {}


class TrainNote(Struct, frozen=True, tag="train 1"):
    """Stored by the controller while the job runs. Release 0.3.0 had the fields up to `files`."""

    digest: str  # Of its function, plans and options, apart from the next two.
    readings: list[Reading]
    unstable: str
    interval: Interval
    on_main_thread: bool
    kept: OldPlanNote = OldPlanNote()
    files: dict[str, str] = {}  # Once the run has ended, a digest of each file that its function opened.
    named_files: dict[str, str] = {}  # Of the others that it names, from its start or its end.
    ended_at: float = 0
    keys: tuple[str, ...] = ()
    attempt: int = 0
    code: str = ""  # A digest of the user's code in its function, without the values.
    values: dict[str, str] = {}  # A digest of each of those, by a name for messages.
    data: str = ""  # A digest of its plans, their files and its options.
    versions: str = ""  # Of those files.
    start: str = ""  # The run that `init_from` gave it.
    replaces: int | None = None  # The run that had its name, until a value was shown to matter.
    fresh: list[str] = []  # The names in its function that were new in its attempt.
    rest: str = ""  # A digest of its function without those.
    variables: dict[str, str] = {}  # A digest of each from `submit --env`.
    outputs: dict[str, str] = {}  # Of the files that its function wrote, at places that it names.
    retried_at: float = 0  # When a retry last took it for its own.
    steady: str = ""  # The `steady_digest` of its function. Release 0.4.0 had no field from here on.
    in_round: Round | None = None
    site: Site | None = None
    replaced: dict[str, str] = {}  # The files that it read and then wrote over, as it left them.
    spares_input: bool = False  # Its function has ended, and wrote no file that a new run might start from.
    results: dict[str, str] = {}  # Those that it wrote once its loop had begun, as it left them.
    staged: str = ""  # As `data`, if rows were staged under a fresh name. Those count by their bytes.
    staged_call: str = ""  # Of that and its function.
    after: int | None = None  # The index of the last run of its name that its attempt had come to, or -1.

    @property
    def is_of_0_3(self) -> bool:
        return not self.data

    @property
    def precedes_retry(self) -> bool:
        """Whether the user has had a chance to edit the call since."""
        return max(self.interval.end, self.retried_at) < last_end()

    def has_values_of(self, other: "TrainNote") -> bool:
        return (self.digest, self.readings, self.unstable) == (other.digest, other.readings, other.unstable)

    def may_have_moved_from(self, old: "TrainNote") -> bool:
        """Whether the calls differ only in readings of the clock, actors, refs and trainable parameters."""
        return old.digest == self.digest and times_follow(
            old, self, old.on_main_thread and self.on_main_thread
        )

    def may_be_restart_of(self, old: "TrainNote") -> bool:
        """Whether the functions differ only in what each process gets anew, and nobody can have edited."""
        is_alike = is_as_steady(old.steady, self.steady) and len(old.readings) == len(self.readings)
        if old.precedes_retry or not is_alike:
            return False
        return times_follow(old, self, old.on_main_thread and self.on_main_thread)

    def has_barely_moved_from(self, old: "TrainNote") -> bool:
        """Of alike calls, whether no ref, parameter, date or hour is another. Those are computed with."""
        moved = (new for new, was in zip(self.readings, old.readings, strict=False) if new != was)
        return self.unstable == old.unstable and all(each.seconds % 3600 for each in moved)

    def is_in_round_of(self, old: "TrainNote") -> bool:
        return not (self.in_round and old.in_round) or self.in_round.values == old.in_round.values

    def has_data_of(self, old: "TrainNote") -> bool:
        """A run that has saved a checkpoint can do without the one that it started from."""
        return self.data == old.data and self.start in (old.start, "")

    def has_staged_rows_of(self, old: "TrainNote") -> bool:
        return bool(self.staged) and self.staged == old.staged

    def on_files_of(self, old: "TrainNote") -> "TrainNote":
        """As it would be if its rows were staged where the old call's were."""
        note = structs.replace(self, data=old.data, versions=old.versions)
        if self.staged_call == old.staged_call:
            return structs.replace(note, digest=old.digest, readings=old.readings, unstable=old.unstable)
        return note

    def has_fresh_name_in(self, paths: Iterable[str]) -> bool:
        return any(name in path for path in paths for name in self.fresh)

    def changes_since(self, old: "TrainNote") -> str:
        names = [name for name, digest in self.values.items() if old.values.get(name) != digest]
        return ", ".join(names) or "a value that its function uses"


def note_of(log: JobLog, fn: object, spec: TrainSpec, plans: dict[str, Plan]) -> tuple[TrainNote, set[str]]:
    """With the strings in the function. The plans' files must be fixed."""
    forms = {name: request_form(plan) for name, plan in plans.items()}
    options = [spec.workers, str(spec.seed), spec.shuffle, *([spec.init_from] if spec.init_from else [])]
    call, parts = describe([fn, forms, *options]), parts_of(fn)
    listed, versions = input_digests(plans.values())
    if staged := staged_digest(plans.values()):
        staged = digest_of([staged, list(plans), options])
    note = TrainNote(
        call.digest,
        call.readings,
        call.unstable,
        call.interval,
        is_main_thread(),
        keys=current_keys.get(),
        attempt=log.session.caller.attempt,
        code=parts.code,
        values=parts.values,
        data=digest_of([forms, options, listed]),
        staged=staged,
        staged_call=staged and digest_of([staged, fn]),
        start=getattr(spec.initial, "run", ""),
        versions=versions,
        variables=variable_digests(log.session.key),
        fresh=(fresh := fresh_names(parts.texts)),
        rest=digest_without(fresh, fn),
        steady=steady_digest(fresh, fn),
        site=current_site(log.session),
        in_round=current_round(),
        after=log.last_run.get(spec.name or "", -1),
    )
    return note, parts.texts
