"""Fixes a plan's inputs as they are when its query begins."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass

from drumline.data.io.files import FileSource
from drumline.data.io.source import Source
from drumline.data.logical.fingerprint import fingerprint
from drumline.data.logical.plan import MapBatches, Plan, Scan, walk
from drumline.errors import ResumeError
from drumline.runtime.serialization import dumps

# By folder: the writes that a restarted program passed over, which must be made before it reads that folder.
owed_writes: dict[str, Callable[[], None]] = {}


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
    for folder in [folder for folder in list(owed_writes) if reads(nodes, folder)]:
        owed_writes[folder]()
        owed_writes.pop(folder, None)
    pins = [source.pin() for source in sources] if saved is None else list(saved)
    return Pinned(plan, dict(zip(sources, pins, strict=True)), fingerprint(plan, pins))


def reads(nodes: Iterable[Plan], folder: str) -> bool:
    """Whether a scan names the folder, or a path in it or above it."""
    sources = (node.source for node in nodes if isinstance(node, Scan))
    paths = (path for source in sources if isinstance(source, FileSource) for path in source.named_paths)
    return any(f"{path}/".startswith(f"{folder}/") or folder.startswith(f"{path}/") for path in paths)
