"""Fixes a plan's inputs as they are when its query begins."""

from collections.abc import Sequence
from dataclasses import dataclass

from drumline.data.io.source import Source
from drumline.data.logical.fingerprint import fingerprint
from drumline.data.logical.plan import MapBatches, Plan, Scan, walk
from drumline.errors import ResumeError
from drumline.runtime.serialization import dumps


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
