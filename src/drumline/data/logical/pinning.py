"""Fixes a plan's inputs as they are when its query begins."""

import threading
from collections.abc import Sequence
from contextlib import nullcontext
from dataclasses import dataclass

from drumline.data.io.source import Source
from drumline.data.logical.fingerprint import fingerprint
from drumline.data.logical.plan import MapBatches, Plan, RandomSplit, sources_of, walk
from drumline.errors import InputError, ResumeError
from drumline.runtime.serialization import dumps

_splits_lock = threading.Lock()  # Two threads may each begin with a side of one split.


@dataclass(frozen=True)
class Pinned:
    """A plan, with its inputs as they were when the query began."""

    plan: Plan
    pins: dict[Source, bytes]
    fingerprint: str


def pin(plan: Plan, saved: Sequence[bytes] | None = None) -> Pinned:
    """Blocks, since it lists files."""
    nodes, sources = list(walk(plan)), sources_of(plan)
    if saved is not None and len(saved) != len(sources):
        raise ResumeError(f"the saved dataset had {len(saved)} sources, and this one has {len(sources)}")
    for node in nodes:
        if isinstance(node, MapBatches):
            dumps(node.fn, "the function given to map_batches")
    pins = {} if saved is None else dict(zip(sources, saved, strict=True))
    splits = {node.inputs_seen: sources_of(node) for node in nodes if isinstance(node, RandomSplit)}
    with _splits_lock if splits else nullcontext():
        for seen, beneath in splits.items():
            for source, earlier in zip(beneath, seen.pins or (), strict=False):
                if pins.setdefault(source, earlier) != earlier:
                    raise InputError(
                        f"{source.label}: its files have changed between the uses of a random_split, so the "
                        "sides would overlap. Call random_split again for each split in this query, or "
                        "split with by=."
                    )
        pins = {source: pins[source] if source in pins else source.pin() for source in sources}
        for seen, beneath in splits.items():
            seen.pins = [pins[source] for source in beneath]
    return Pinned(plan, pins, fingerprint(plan, list(pins.values())))
