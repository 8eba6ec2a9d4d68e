"""Reading saved checkpoints straight from nodes' folders, which it leaves as they are."""

from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

from drumline.errors import Error
from drumline.protocol.types import Artifact
from drumline.storage import artifact_files
from drumline.storage.artifact_files import CHECKPOINT_FOLDER, ArtifactLayout, PartExtent
from drumline.training.checkpoints.format import decode_manifest
from drumline.training.checkpoints.packing import unpack
from drumline.training.checkpoints.reader import whole_tables
from drumline.training.tables.saved import saved_table


def saved_in(
    folders: Iterable[Path], tokens: Sequence[bytes], on_locked: Callable[[Path, Error], None] | None = None
) -> list[ArtifactLayout]:
    """The intact copies of checkpoints whose commit is noted. Each run's highest step comes first."""
    copies: list[ArtifactLayout] = []
    parts: dict[Artifact, dict[str, PartExtent]] = {}
    for folder in folders:
        if not (checkpoints := folder / CHECKPOINT_FOLDER).is_dir():
            raise Error(f"{folder} is not a node's folder: it has no {CHECKPOINT_FOLDER}/")
        found = artifact_files.scan(checkpoints, tokens, on_locked).intact
        copies += [copy for copy, revision in found if revision is not None and copy.artifact.owner[0] == "r"]
        parts |= {copy.artifact: copy.parts for copy, _ in found}
    copies = [copy for copy in copies if copy.artifact.owner == copy.artifact.run]
    for copy in copies:
        for volume in copy.artifact.with_volumes()[1:]:
            copy.parts.update(parts.get(volume, {}))
    return sorted(
        copies, key=lambda copy: (copy.artifact.owner, -copy.artifact.step, not copy.artifact.final)
    )


def state_of(copy: ArtifactLayout) -> dict[str, Any]:
    """Rank 0's tracked objects."""

    manifest = decode_manifest(_read(copy, copy.artifact.root))
    tracked = manifest.ranks[0].tracked
    stored = {digest for packed in tracked.values() for digest in packed.digests()} - manifest.inline.keys()
    blobs = manifest.inline | {digest: _read(copy, digest) for digest in stored}
    return {name: unpack(packed, blobs) for name, packed in tracked.items()}


def tables_of(copy: ArtifactLayout) -> dict[str, Any]:
    manifest, arrays = decode_manifest(_read(copy, copy.artifact.root)), {}
    for name, state in whole_tables(manifest.ranks).get("now", {}).items():
        table = saved_table(name, copy.artifact.owner, state)
        arrays[name] = table._assemble(
            manifest.inline.get(each) or _read(copy, each) for *_, each in table._pieces
        )
    return arrays


def _read(copy: ArtifactLayout, digest: str) -> bytes:
    if digest not in copy.parts:
        raise Error(
            f"the checkpoint of {copy.artifact.owner} is spread over more nodes. Give their folders too"
        )
    return artifact_files.read(copy.parts[digest], 0, copy.parts[digest].size)
