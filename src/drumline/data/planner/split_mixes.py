"""Refuses a program that mixes two ways of drawing a split, since its sides would overlap.

See journal/random-split.md.
"""

import os
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from threading import Lock
from weakref import WeakKeyDictionary

import polars as pl
import xxhash

from drumline.data.io.files import FileSource
from drumline.data.logical import plan as nodes
from drumline.data.logical.arithmetic import may_wrap
from drumline.data.logical.columns import name_after
from drumline.data.logical.fences import fenced_nodes
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.plan import Plan, consumers, sources_of, walk
from drumline.data.logical.properties import order_depends_on_sizes
from drumline.data.logical.subsets import ByPlace, KeySplit
from drumline.data.operators.keys import has_other_forms
from drumline.data.planner import record
from drumline.data.planner.query import Query
from drumline.data.versions import Version
from drumline.errors import PlanError, ResumeError
from drumline.protocol.control_messages import DATASET_VERSION_VARIABLE
from drumline.runtime.connecting import current_session
from drumline.runtime.context import in_worker, is_old_job
from drumline.runtime.session import Session
from drumline.runtime.session_calls import call_in_session

_STORED = b"materialized"  # Stands for inputs that a record does not name.
_Inputs = frozenset[bytes]
_Ways = set[tuple[float, bool]]  # Each side's lower bound, and whether it was drawn in the new way.


@dataclass
class _Used:
    old_models: dict[_Inputs, tuple[str, int]] = field(default_factory=dict)  # Each one's name and version.
    new_splits: set[_Inputs] = field(default_factory=set)  # Those that may have had other sides in 0.4.0.
    key_sides: dict[int, _Ways] = field(default_factory=dict)  # Likewise, of splits by key, by their seeds.
    short_year: str | None = None  # A key of some split that 0.4.0 would have misread.


_used: "WeakKeyDictionary[Session, _Used]" = WeakKeyDictionary()
_lock = Lock()


@dataclass(frozen=True)
class OldInputs:
    """What a model of 0.4.0 or earlier was trained on."""

    version: int
    inputs: _Inputs

    @classmethod
    def of(cls, run: record.QueryRecord) -> "OldInputs | None":
        is_unnamed = run.materialized or not run.pins
        inputs = _digests(run.pins) | ({_STORED} if is_unnamed else set())
        return cls(run.version, inputs) if run.version < Version.V0_5 else None


def note_old_model(name: str, old: OldInputs) -> None:
    """Tells the program that it, or one of its functions or tasks, has loaded this model."""
    if in_worker():
        call_in_session(None, _note_old_model, name, old)
    else:
        _note_old_model(name, old)


def _note_old_model(name: str, old: OldInputs) -> None:
    session, model = current_session(), {old.inputs: (name, old.version)}
    with _lock:
        used = _used.setdefault(session, _Used())
        _refuse_short_years(used.short_year, f"the run {name!r}")
        _refuse_mix(model, used.new_splits)
        used.old_models |= model


def check_splits(query: Query, is_by_values: bool) -> None:
    """Call it once the query's draws are planned, and before its last stage runs."""
    _check_short_years(query)
    is_new = query.version.has_one_value
    for split in (node for node in walk(query.pinned.plan) if isinstance(node, nodes.RandomSplit)):
        has_changed = is_new and (is_by_values or _may_be_cut_otherwise(split.inputs[0]))
        if has_changed:
            inputs = _digests(query.pinned.pins[each] for each in sources_of(split))
            _note_new_split(query, inputs | _stored_inputs(split))
        if has_changed or not is_new:
            _note_side(split.inputs_seen.ways, split.low, is_new)


def check_key_split(query: Query, split: KeySplit, schema: pl.Schema | None) -> None:
    """Only keys that are now hashed in another form than their own can have moved."""
    if schema is not None and not any(has_other_forms(schema.get(name, pl.Null)) for name in split.by):
        return
    if is_new := record.KEYS_BY_VALUE in query.saved.choices:
        _note_new_split(query, frozenset())  # A key had its side in any files.
    if not os.environ.get(DATASET_VERSION_VARIABLE):
        with _lock:
            sides = _used.setdefault(query.engine.session, _Used()).key_sides
            _note_side(sides.setdefault(split.seed, set()), split.low, is_new)


def _note_new_split(query: Query, inputs: _Inputs) -> None:
    with _lock:
        used = _used.setdefault(query.engine.session, _Used())
        _refuse_mix(used.old_models, {inputs})
        used.new_splits.add(inputs)


def _note_side(ways: _Ways, low: float, is_new: bool) -> None:
    if any(other_low != low and other != is_new for other_low, other in ways):
        raise ResumeError(
            "random_split: one side is that of a run which an earlier release began, and that "
            "release may have drawn this split otherwise, so the sides would overlap. Until the "
            f"run has ended, set {DATASET_VERSION_VARIABLE} to 4 for 0.4.0, or to 3 for 0.3.0."
        )
    ways.add((low, is_new))


def _refuse_mix(models: dict[_Inputs, tuple[str, int]], splits: set[_Inputs]) -> None:
    if os.environ.get(DATASET_VERSION_VARIABLE):
        return
    for trained_on, (name, version) in models.items():
        if (_STORED in trained_on and splits) or any(inputs <= trained_on for inputs in splits):
            raise PlanError(
                f"random_split: the run {name!r} began on an earlier release, which may have drawn this "
                "program's split otherwise, so its model may have been trained on the rows that are held out "
                f"now. For the sides of then, set {DATASET_VERSION_VARIABLE} to {version}. If the model has "
                f"nothing to do with this split, set it to {record.VERSION}."
            )


def _check_short_years(query: Query) -> None:
    for node, names in short_years(query.pinned.plan).items():
        if isinstance(node, KeySplit) and (key := min(names.intersection(node.by), default=None)):
            with _lock:
                used = _used.setdefault(query.engine.session, _Used())
                for name, _ in used.old_models.values():
                    _refuse_short_years(key, f"the run {name!r}")
                if is_old_job():
                    _refuse_short_years(key, "this job")
                used.short_year = key


def _refuse_short_years(key: str | None, old: str) -> None:
    """No version restores these sides, since that would take misreading the dates again."""
    if key and os.environ.get(DATASET_VERSION_VARIABLE) != str(record.VERSION):
        raise PlanError(
            f"random_split: {old} began on an earlier release, which misread the dates in {key!r} for their "
            "year of two digits, and so put them on other sides. Train and write anew, in a new job. If "
            f"nothing of then has to do with this split, set {DATASET_VERSION_VARIABLE} to {record.VERSION}."
        )


def short_years(plan: Plan) -> dict[Plan, set[str]]:
    """Each node's columns that hold dates which were read with a year of two digits, or took their place."""
    found: dict[Plan, set[str]] = {}
    for node in walk(plan):
        if isinstance(node, Materialized):
            found[node] = node.result.short_years
        elif isinstance(node, nodes.Scan) and isinstance(node.source, FileSource):
            found[node] = node.source.short_years
        else:
            sides = enumerate(node.inputs)
            after = (name_after(node, side, name) for side, child in sides for name in found[child])
            found[node] = set(filter(None, after))
    return found


def _digests(pins: Iterable[bytes]) -> _Inputs:
    return frozenset(map(xxhash.xxh3_128_digest, pins))


def _stored_inputs(plan: Plan) -> set[bytes]:
    return {_STORED for node in walk(plan) if isinstance(node, Materialized)}


def _sizing_expressions(node: Plan) -> Sequence[pl.Expr]:
    if isinstance(node, nodes.Aggregate):
        return node.aggregates
    return node.computed if isinstance(node, nodes.Filter) else ()


def _stores_a_functions_frames(plan: Plan, is_materialized: bool) -> bool:
    """Whether a function's frames are stored after a step. Typed nulls or whole blocks change sizes."""
    functions, typed = set[Plan](), set[Plan]()
    for node in walk(plan):
        is_step = not isinstance(node, nodes.Repartition)  # Types are learned only for a step.
        if not typed.isdisjoint(node.inputs) or (is_step and not functions.isdisjoint(node.inputs)):
            if not isinstance(node, nodes.ByRow | nodes.MapBatches | nodes.Concat | nodes.RandomSplit):
                return True
            typed.add(node)
        if isinstance(node, nodes.MapBatches):
            functions.add(node)
    return is_materialized and plan in typed


def _may_be_cut_otherwise(plan: Plan) -> bool:
    """Whether version 5 may give the rows other places than version 4 did, also through `materialize`."""
    plans, has_blocks, is_stored = [plan], False, False
    for each in plans:
        if _stores_a_functions_frames(each, is_materialized=each is not plan):
            return True
        shares = max(consumers(each).values(), default=0) > 1
        # These three were planned alone before too, apart from what they shared.
        as_before = () if shares else (nodes.MapBatches, nodes.WithRowIndex, ByPlace)
        if not all(isinstance(node, as_before) for node in fenced_nodes(each)):
            return True
        for node in walk(each):
            if isinstance(node, nodes.MapBatches) and node.regroups:
                return True
            # A check of arithmetic can keep a filter from moving, or widen what is shuffled.
            if any(map(may_wrap, _sizing_expressions(node))) and order_depends_on_sizes(node):
                return True
            if isinstance(node, Materialized) and node.result.query.pinned.plan not in plans:
                plans.append(node.result.query.pinned.plan)
            has_blocks |= isinstance(node, nodes.Repartition) and not node.by
            has_blocks |= isinstance(node, nodes.Scan) and node.source.fixed_blocks
            is_stored |= shares or isinstance(node, Materialized | nodes.WithRowIndex | ByPlace)
    # A large block that is stored on the way is now one partition, where each of its frames was one.
    return has_blocks and is_stored
