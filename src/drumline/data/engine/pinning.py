"""Fixes a plan's inputs as they are when its query begins."""

from collections.abc import Sequence
from dataclasses import dataclass

from drumline.core.serialization import dumps
from drumline.data.engine.fingerprint import fingerprint
from drumline.data.plan import MapBatches, Plan, Scan, walk
from drumline.data.sources.source import Source
from drumline.errors import ResumeError


@dataclass(frozen=True)
class Pinned:
    """A plan, with its inputs as they were when the query began."""

    plan: Plan
    pins: dict[Source, bytes]
    fingerprint: str


def pin(plan: Plan, saved: Sequence[bytes] | None = None) -> Pinned:
    """Blocks, since it lists files."""
    nodes = list(walk(plan))
    sources = list(dict.fromkeys(node.source for node in nodes if isinstance(node, Scan)))
    if saved is not None and len(saved) != len(sources):
        raise ResumeError(f"the saved dataset had {len(saved)} sources, and this one has {len(sources)}")
    for node in nodes:
        if isinstance(node, MapBatches):
            dumps(node.fn, "the function given to map_batches")
    pins = [source.pin() for source in sources] if saved is None else list(saved)
    return Pinned(plan, dict(zip(sources, pins, strict=True)), fingerprint(plan, pins))
