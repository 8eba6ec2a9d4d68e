"""Reading saved checkpoints straight from nodes' folders, which it leaves as they are."""

from collections.abc import Iterable
from pathlib import Path
from typing import Any

from drumline.errors import Error
from drumline.gang.checkpoints.format import decode_manifest
from drumline.gang.checkpoints.packing import unpack
from drumline.node import vault_files
from drumline.node.folder import CHECKPOINT_FOLDER
from drumline.node.vault_files import Layout


def saved_in(folders: Iterable[Path]) -> list[Layout]:
    """The intact copies of checkpoints whose commit is noted. Each run's highest step comes first."""
    copies = []
    for folder in folders:
        if not (vault := folder / CHECKPOINT_FOLDER).is_dir():
            raise Error(f"{folder} is not a node's folder: it has no {CHECKPOINT_FOLDER}/")
        found, _ = vault_files.scan(vault)
        copies += [copy for copy, revision in found if revision is not None and copy.bundle.owner[0] == "r"]
    return sorted(copies, key=lambda copy: (copy.bundle.owner, -copy.bundle.step, not copy.bundle.final))


def state_of(copy: Layout) -> dict[str, Any]:
    """Rank 0's tracked objects."""

    def read(digest: str) -> bytes:
        return vault_files.read(copy.parts[digest], 0, copy.parts[digest].size)

    manifest = decode_manifest(read(copy.bundle.root))
    tracked = manifest.ranks[0].tracked
    stored = {digest for packed in tracked.values() for digest in packed.digests()} - manifest.inline.keys()
    pieces = manifest.inline | {digest: read(digest) for digest in stored}
    return {name: unpack(packed, pieces) for name, packed in tracked.items()}
