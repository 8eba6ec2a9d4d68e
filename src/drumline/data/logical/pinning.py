"""Fixes a plan's inputs as they are when its query begins."""

import copy
import threading
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import nullcontext
from dataclasses import dataclass, replace

from drumline.data.io.source import Source
from drumline.data.logical.fingerprint import fingerprint
from drumline.data.logical.plan import MapBatches, Plan, RandomSplit, Scan, SplitInputs, sources_of, walk
from drumline.errors import InputError, ResumeError
from drumline.runtime.variables.api import dumps_function

_Use = tuple[SplitInputs | None, Source]  # A reader, and the nearest split that its rows reach.

_splits_lock = threading.Lock()  # Two threads may each begin with a side of one split.


@dataclass(frozen=True)
class Pinned:
    """A plan, with its inputs as they were when the query began."""

    plan: Plan
    pins: dict[Source, bytes]
    fingerprint: str


def pin(plan: Plan, saved: Sequence[bytes] | None = None) -> Pinned:
    """Blocks, since it lists files. A reader whose uses get other files becomes a source for each use."""
    sources, uses = sources_of(plan), _uses(plan)
    if saved is not None and len(saved) not in (len(sources), len(uses)):
        raise ResumeError(f"the saved dataset had {len(saved)} sources, and this one has {len(sources)}")
    for node in walk(plan):
        if isinstance(node, MapBatches):
            dumps_function(node.fn, "the function given to map_batches")
    with _splits_lock if any(seen for seen, _ in uses) else nullcontext():
        pins = _earlier_pins(uses)
        if saved is None:
            listed = {each: each.pin() for each in dict.fromkeys(use[1] for use in uses if use not in pins)}
            pins = {use: pins[use] if use in pins else listed[use[1]] for use in uses}
        else:
            pins = _saved_pins(saved, sources, uses, pins)
        own = _by_split(uses)
        for seen in (node.inputs_seen for node in walk(plan) if isinstance(node, RandomSplit)):
            seen.pins = [pins[use] for use in own.get(seen, ())]
    if len({(source, each) for (_, source), each in pins.items()}) == len(sources):
        by_source = {source: each for (_, source), each in pins.items()}
    else:
        copies = {use: copy.copy(use[1]) for use in uses}
        plan, by_source = _with_sources(plan, copies), {copies[use]: pins[use] for use in uses}
    by_source = {source: by_source[source] for source in sources_of(plan)}
    return Pinned(plan, by_source, fingerprint(plan, list(by_source.values())))


def _places(plan: Plan) -> Iterator[tuple[SplitInputs | None, Plan]]:
    """Like `walk`, but it gives a node once for each split that is the nearest above it, with that split."""
    done: set[tuple[SplitInputs | None, Plan]] = set()
    pending: list[tuple[SplitInputs | None, Plan]] = [(None, plan)]
    while pending:
        if missing := [each for each in _below(*pending[-1]) if each not in done]:
            pending += reversed(missing)
        elif (place := pending.pop()) not in done:
            done.add(place)
            yield place


def _below(seen: SplitInputs | None, node: Plan) -> list[tuple[SplitInputs | None, Plan]]:
    return [(node.inputs_seen if isinstance(node, RandomSplit) else seen, child) for child in node.inputs]


def _uses(plan: Plan) -> list[_Use]:
    return list(dict.fromkeys((seen, node.source) for seen, node in _places(plan) if isinstance(node, Scan)))


def _by_split(uses: list[_Use]) -> dict[SplitInputs, list[_Use]]:
    found = defaultdict[SplitInputs, list[_Use]](list)
    for seen, source in uses:
        if seen:
            found[seen].append((seen, source))
    return found


def _earlier_pins(uses: list[_Use]) -> dict[_Use, bytes]:
    splits = _by_split(uses).items()
    return {use: each for seen, own in splits for use, each in zip(own, seen.pins or (), strict=False)}


def _saved_pins(
    saved: Sequence[bytes], sources: list[Source], uses: list[_Use], earlier: dict[_Use, bytes]
) -> dict[_Use, bytes]:
    is_apart = len(saved) != len(sources)
    given = dict(zip(uses if is_apart else sources, saved, strict=True))
    pins = {use: given[use if is_apart else use[1]] for use in uses}
    for (seen, source), each in earlier.items():
        if pins[seen, source] != each:
            raise InputError(
                f"{source.label}: a resumed run's side of a random_split was made from other files than "
                "this program's other side, so the two would overlap. Use the other side after the run."
            )
    return pins


def _with_sources(plan: Plan, sources: dict[_Use, Source]) -> Plan:
    made: dict[tuple[SplitInputs | None, Plan], Plan] = {}
    for seen, node in _places(plan):
        if isinstance(node, Scan):
            made[seen, node] = replace(node, source=sources[seen, node.source])
        else:
            inputs = [made[each] for each in _below(seen, node)]
            made[seen, node] = node.with_inputs(*inputs) if inputs else node
    return made[None, plan]
