"""Who is making a write or a query, where in the program that is, and what the plan reads."""

import functools
import glob
import itertools
import os
import pickle
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple
from weakref import WeakKeyDictionary

import msgspec
import xxhash

from drumline.data.io.files import FileSource
from drumline.data.io.included import as_pinned
from drumline.data.io.listing import decode_pins
from drumline.data.io.s3_client import SCHEME
from drumline.data.io.storage import File, Storage
from drumline.data.io.written_names import is_part, tag_in
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.pinning import Pinned
from drumline.data.logical.plan import Plan, Scan
from drumline.data.reruns.description import describe, digest_of, nodes_of
from drumline.data.reruns.write_rules import Place, Step
from drumline.runtime.context import in_worker, job_release
from drumline.runtime.reruns import fresh
from drumline.runtime.reruns.places import Round, current_place
from drumline.runtime.tasks import fresh_start, runner
from drumline.runtime.tasks.client import worker_client
from drumline.runtime.tasks.messages import NoteForReruns
from drumline.runtime.tasks.notes import Recalled, current_keys, keys_of_scope, place_of

Listings = list[tuple[FileSource, list[File]]]

held_early = WeakKeyDictionary[object, set[str]]()  # As in `Reads`, by the query that made the rows.


class Caller(NamedTuple):
    # Each call, rank and gang from which it stems, with the number of its run. The program has none.
    lineage: tuple[tuple[object, int], ...]
    keys: tuple[str, ...]  # Of `once`, in the program.
    scope: str  # Stands for them in a worker.
    step: Step | None
    round: Round
    lines: str
    is_rebuild: bool = False  # A task that had finished, and whose result was lost.
    had_raised: bool = False  # A task that is retried for an exception.
    series: int = 0  # Of a gang's run, and of those that resume it.
    saved_step: int = -1  # That of the checkpoint from which a gang has gone on.
    has_list: bool = False  # As in the program's place.

    @property
    def mark(self) -> str:
        """What a job that resumes the run knows this call by. Set-up is that job's own."""
        step = self.step
        if not step or step.step < 0:
            return ""
        moment = quick_digest([self.series, step.rank, step.step, step.epoch, step.is_in_batch])
        return f"{moment}_{self.lines[:8]}"

    @property
    def place(self) -> Place:
        """Only the program can tell a worker's."""
        keys = keys_of_scope.get(self.scope, ()) if self.lineage else self.keys
        return Place(keys, self.step, self.round, self.lines)

    @property
    def root(self) -> object:
        """The program's call from which it stems."""
        return self.lineage[-1][0] if self.lineage else None

    def replaces(self, other: "Caller") -> bool:
        theirs = dict(other.lineage)
        return any(theirs.get(key, number) != number for key, number in self.lineage)


class InputFiles(NamedTuple):
    """Those of one source that one write has left, or that Drumline did not write."""

    tag: str
    shape: str  # A digest of their sizes and folders, or without a tag their paths.
    digest: str  # Of their paths, sizes and times.
    source: int
    is_fetched: bool  # All of them are newer than this process, which may have fetched the same rows again.


class Reads(NamedTuple):
    folders: set[str]  # Without links.
    inputs: list[InputFiles]
    trees: frozenset[str] = frozenset()  # The folders whose new partitions it would read too.
    held_early: frozenset[str] = frozenset()  # The tags of writes that were ahead when it was materialized.

    @property
    def tags(self) -> set[str]:
        return {each.tag for each in self.inputs}


def current_caller(is_writing: bool = False) -> Caller:
    here = current_place()
    round, lines = here.round, digest_of(here.calls)[:16]
    if not in_worker() or not (call := runner.running):
        return Caller((), current_keys.get(), "", None, round, lines, has_list=here.has_list)
    [answer] = worker_client().ask(NoteForReruns(0, call.id, b""))
    assert answer
    recalled: Recalled = pickle.loads(answer.data)
    lineage: list[tuple[object, int]] = [each for each in recalled.runs if each[0] >= 0] or [(call.id, 0)]
    if place := place_of(call):
        series, saved_step, generation, copy, *step = place
        lineage += [(tuple(step[:2]), copy), ((step[0],), generation)]
        return Caller(
            tuple(lineage), (), call.scope, Step(*step), round, lines, series=series, saved_step=saved_step
        )
    function = _task_digest(call.function, call.setting) if is_writing and call.role == "task" else ""
    values = digest_of([round.values, function, call.arguments])
    round = Round(values, round.counts, round.is_named and not call.needs)
    had_raised = recalled.had_raised and any(number > 1 for _, number in lineage)
    return Caller(tuple(lineage), (), call.scope, None, round, lines, recalled.had_finished, had_raised)


@functools.lru_cache(maxsize=1)
def _task_digest(key: str, setting: tuple[str, ...]) -> str:
    """Its key would not do, which has the script's path, and so is another in each attempt."""
    return lasting_digest(fresh_start.last_function)


def lasting_digest(value: object) -> str:
    """Exact times are left out, as readings of the clock. Round ones, such as dates, count."""
    described = describe(value)
    return digest_of([described.digest, [each.text for each in described.readings if each.seconds % 60 == 0]])


def listings_of(pinned: Pinned) -> Listings:
    """With those that its materialized rows were made from."""
    origins = (node.result.query.pinned for node in nodes_of([pinned.plan]) if isinstance(node, Materialized))
    pins = (each for query in (pinned, *origins) for each in query.pins.items())
    return [(source, decode_pins(pin)) for source, pin in pins if isinstance(source, FileSource)]


def s3_of(pinned: Pinned) -> Storage | None:
    return next((each.storage for each, _ in listings_of(pinned) if not each.storage.is_local), None)


def reads_of(sources: Sequence[list[File]], plans: Iterable[Plan] = ()) -> Reads:
    """It has no folders if none of them is a Parquet file. `plans` are those that read them."""
    paths = {each.path for files in sources for each in files}
    real = _real({os.path.dirname(each) for each in paths if each.endswith(".parquet")})
    nodes = nodes_of(plans)
    readers = (e.source for e in nodes if isinstance(e, Scan) and isinstance(e.source, FileSource))
    named = {path for each in readers for path in each.named_paths if path not in paths} if real else set()
    held = (held_early.get(each.result.query, ()) for each in nodes if isinstance(each, Materialized))
    trees = frozenset(_real(set(filter(None, map(_tree_of, named)))))
    return Reads(real, inputs_of(sources) if real else [], trees, frozenset(itertools.chain(*held)))


def _tree_of(pattern: str) -> str:
    """The folder below which a reader's path takes any folder, if there is one."""
    if pattern.endswith(".parquet") and not glob.has_magic(os.path.dirname(pattern)):
        return ""
    return "/".join(itertools.takewhile(lambda name: not glob.has_magic(name), pattern.split("/")))


def _real(folders: set[str]) -> set[str]:
    return {each if each.startswith(SCHEME) else os.path.realpath(each) for each in folders}


def as_noted(files: Sequence[File]) -> list[File]:
    """Up to release 0.6.0, a job knew an included file by its copy."""
    return as_pinned(list(files)) if (job_release() or 0) > 6 else list(files)


def inputs_of(sources: Iterable[list[File]]) -> list[InputFiles]:
    groups: dict[tuple[int, str], list[File]] = defaultdict(list)
    for at, files in enumerate(sources):
        for file in files:
            groups[at, tag_in(file.path) if is_part(file.path) else ""].append(file)
    began_ns = _began_at() * 1e9
    return [
        InputFiles(
            tag,
            quick_digest([(os.path.dirname(file.path), file.size) for file in own])
            if tag
            else quick_digest([(file.path, file.size) for file in as_noted(own)]),
            quick_digest([file[: 4 if isinstance(file.version, str) else 3] for file in as_noted(own)]),
            at,
            min(file.modified_ns for file in own) >= began_ns,
        )
        for (at, tag), own in groups.items()
    ]


_began_at = functools.cache(fresh.began_at)  # So that equal files give equal `InputFiles`.


def quick_digest(value: object) -> str:
    return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(value))
