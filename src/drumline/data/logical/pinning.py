"""Fixes a plan's inputs as they are when its query begins."""

from collections.abc import Sequence
from dataclasses import dataclass

from drumline.data.logical.fingerprint import fingerprint
from drumline.data.logical.plan import MapBatches, Plan, sources_of, walk
from drumline.data.sources.source import Source
from drumline.errors import ResumeError
from drumline.runtime.variables.api import dumps_function


@dataclass(frozen=True)
class Pinned:
    """A plan, with its inputs as they were when the query began."""

    plan: Plan
    pins: dict[Source, bytes]
    fingerprint: str


def pin(plan: Plan, saved: Sequence[bytes] | None = None) -> Pinned:
    """Blocks, since it lists files."""
    sources = sources_of(plan)
    if saved is not None and len(saved) != len(sources):
        raise ResumeError(f"the saved dataset had {len(saved)} sources, and this one has {len(sources)}")
    for node in walk(plan):
        if isinstance(node, MapBatches):
            dumps_function(node.fn, "the function given to map_batches")
    pins = [source.pin() for source in sources] if saved is None else list(saved)
    return Pinned(plan, dict(zip(sources, pins, strict=True)), fingerprint(plan, pins))
