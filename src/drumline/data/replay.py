"""Recognises a call that an earlier attempt of the program made, and builds that attempt's plans again."""

import dataclasses
import pickle
from collections.abc import Collection, Iterable
from typing import Any, NamedTuple, Protocol

from msgspec import Struct

from drumline.data import actions
from drumline.data.io.files import FileSource
from drumline.data.logical.call_sites import user_stack
from drumline.data.logical.clock_readings import ClockDigester, Interval, Reading, all_follow_clock
from drumline.data.logical.digests import Digester
from drumline.data.logical.fingerprint import plan_form, settings_of, source_form
from drumline.data.logical.loop_rounds import Round, current_round
from drumline.data.logical.lowered import Materialized
from drumline.data.logical.optimizer import rebuild
from drumline.data.logical.pinning import Pinned, reads
from drumline.data.logical.plan import Plan, Scan, walk
from drumline.runtime.call_log import FolderVersion
from drumline.runtime.serialization import dumps

__all__ = ["Interval", "PlanNote", "Reading", "Round", "current_round", "user_stack"]
__all__ += ["as_before", "describe", "keep", "reads_new_files", "request_form", "times_follow"]

MAX_KEPT_BYTES = 64 << 10  # Of settings and pins for one call, since a note is a record of the controller.


class PlanNote(Struct):
    """What another attempt may build differently, by the node's position in `nodes_of`."""

    settings: dict[int, bytes] = {}  # Pickled, where they hold a time.
    materialized: dict[int, tuple[str, list[bytes] | None]] = {}  # The rows' version, and their inputs' pins.


class Description(NamedTuple):
    """What a call asks for, with the parts that may differ between attempts set apart."""

    digest: str
    readings: list[Reading]  # Its values that look like times.
    unstable: str  # A digest of its references and trainable parameters.
    interval: Interval
    inputs: dict[str, FolderVersion]  # Of each folder that it reads and the program wrote.
    stack: list[tuple[str, int]]  # The user's modules and lines that led to the call.
    round: Round


class _Timed(Protocol):
    @property
    def readings(self) -> list[Reading]: ...

    @property
    def interval(self) -> Interval: ...


def describe(request: object, plans: Collection[Plan], written: dict[str, FolderVersion]) -> Description:
    """`request` holds all that decides the call's result, with each of its plans as a `request_form`."""
    digester, nodes = ClockDigester(), nodes_of(plans)
    digest = digester.digest(request)
    inputs = {folder: version for folder, version in written.copy().items() if reads(nodes, folder)}
    unstable, now = Digester().digest(digester.unstable), Interval.until_now()
    return Description(digest, digester.readings, unstable, now, inputs, user_stack(), current_round())


def times_follow(old: _Timed, new: _Timed, may_be_rounded: bool) -> bool:
    """Whether each time in a call has stayed the same since the earlier attempt, or moved with the clock."""
    return all_follow_clock(old.readings, new.readings, old.interval, new.interval, may_be_rounded)


def reads_new_files(plans: Iterable[Plan], since: float) -> bool:
    """Whether any input file was written at that time or later. Blocks, since it lists them."""
    sources = {node.source for node in nodes_of(plans) if isinstance(node, Scan)}
    return any(source.last_written() >= since for source in sources if isinstance(source, FileSource))


def nodes_of(plans: Iterable[Plan]) -> list[Plan]:
    """Each node once, after its inputs. The plan that made materialized rows counts as their input."""
    found: dict[Plan, None] = {}

    def visit(plan: Plan) -> None:
        for node in walk(plan):
            if node not in found and isinstance(node, Materialized):
                visit(_origin(node).plan)
            found.setdefault(node)

    for plan in plans:
        visit(plan)
    return list(found)


def request_form(plan: Plan) -> Any:
    """Files count by the paths that the program named, whatever is found there now."""
    forms: dict[Plan, Any] = {}

    def settings(node: Plan) -> Any:
        if isinstance(node, Materialized):
            return forms[node]
        if isinstance(node, Scan):
            if isinstance(source := node.source, FileSource):
                return source_form(source), source.named_paths
            return source_form(source), source.schema, source.pin()
        return list(settings_of(node).values())

    for node in nodes_of([plan]):
        if isinstance(node, Materialized):
            forms[node] = plan_form(_origin(node).plan, settings)
    return plan_form(plan, settings)


def keep(plans: Iterable[Plan]) -> PlanNote:
    kept, room = PlanNote(), MAX_KEPT_BYTES

    def fits(size: int) -> bool:
        nonlocal room
        room -= size * (does_fit := size <= room)
        return does_fit

    nodes = nodes_of(plans)
    for position, node in enumerate(nodes):
        if not isinstance(node, Materialized | Scan):
            (digester := ClockDigester()).digest(settings := settings_of(node))
            is_timed = digester.readings and not digester.unstable
            if is_timed and fits(len(pickled := dumps(settings, node.operator))):
                kept.settings[position] = pickled
    for position, node in enumerate(nodes):
        if isinstance(node, Materialized):
            pins = list(_origin(node).pins.values())
            kept.materialized[position] = node.version, pins if fits(sum(map(len, pins))) else None
    return kept


def as_before(plans: dict[str, Plan], kept: PlanNote) -> dict[str, Plan]:
    """The plans with the earlier attempt's times. Materialized rows that have changed are made again."""
    changed: dict[Plan, Plan] = {}
    positions = {node: position for position, node in enumerate(nodes_of(plans.values()))}

    def change(old: Plan, node: Plan) -> Plan:
        if old not in changed:
            if pickled := kept.settings.get(positions[old]):
                node = dataclasses.replace(node, **pickle.loads(pickled))
            elif isinstance(old, Materialized) and (earlier := kept.materialized.get(positions[old])):
                version, pins = earlier
                if version != old.version:
                    node = actions.materialize(rebuild(_origin(old).plan, change), pins)
            changed[old] = node
        return changed[old]

    return {name: rebuild(plan, change) for name, plan in plans.items()}


def _origin(node: Materialized) -> Pinned:
    pinned: Pinned = node.result.query.pinned
    return pinned
