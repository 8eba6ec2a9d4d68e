"""The checkpoint store's format on disk (docs/internals/formats-node.md). Every function here blocks."""

import contextlib
import errno
import os
import struct
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import xxhash

from drumline.errors import Error
from drumline.protocol.types import Artifact
from drumline.storage.artifact_client import digest_of
from drumline.system import encryption
from drumline.system.durable import make_folder, sync

CHECKPOINT_FOLDER = "vault"  # Stored: the folders of every release have this name.
FORMAT, PLAIN_FORMAT = 2, 1
PACKED_PART_BYTES = 256 * 2**10  # Smaller parts lie in the artifact's own file, and share its fsync.
HASH_CHUNK_BYTES = 2**18
_MOST_READ_BYTES = 2**30  # One system call gives less than 2 GiB.
_HEADER = struct.Struct("<8sII32s")  # Magic, format, the manifest's length, and a digest of those two.
_MAGIC = b"DRUMBNDL"
_MANIFEST = "manifest"


class LockedError(Error):
    """A sound bundle that none of the tokens opens."""


class PartExtent(NamedTuple):
    """Where a part's bytes lie."""

    path: Path
    offset: int
    size: int
    key: bytes | None = None  # Its own, unless it is plain.


class ArtifactManifest(msgspec.Struct, rename={"artifact": "bundle"}):  # As it is stored.
    artifact: Artifact
    sizes: dict[str, int]  # By digest, in the order in which the small parts follow.


class ArtifactLayout(NamedTuple):
    artifact: Artifact
    path: Path
    header: bytes
    parts: dict[str, PartExtent]

    @property
    def files(self) -> set[Path]:
        return {self.path, label_of(self.path)} | {extent.path for extent in self.parts.values()}

    @property
    def size(self) -> int:
        return sum(extent.size for extent in self.parts.values())

    def commit_note(self, revision: int) -> Path:
        return commit_note_of(self.path, revision)


class ScannedArtifact(NamedTuple):
    layout: ArtifactLayout
    revision: int | None


class Scan(NamedTuple):
    intact: list[ScannedArtifact]
    doubted: list[ScannedArtifact]
    unknown: dict[Path, int | None]  # Bundles whose manifests cannot be read, with their revisions.
    leftovers: list[Path]  # These are known to belong to no artifact.


def commit_note_of(bundle: Path, revision: int) -> Path:
    return bundle.with_suffix(f".{revision}.commit")


def label_of(bundle: Path) -> Path:
    return bundle.with_suffix(".label")


def _header(version: int, manifest: bytes) -> bytes:
    return _HEADER.pack(_MAGIC, version, len(manifest), digest_of(b"%d" % version + manifest).encode())


def lay_out(folder: Path, manifest: ArtifactManifest, token: bytes) -> ArtifactLayout:
    sealed = encryption.seal(encoded := msgspec.json.encode(manifest), token, _MANIFEST)
    return _layout(folder, _header(FORMAT, sealed) + sealed, encoded, token)


def _layout(folder: Path, header: bytes, encoded: bytes, token: bytes | None) -> ArtifactLayout:
    """Without a token, of the plain format."""
    manifest = msgspec.json.decode(encoded, type=ArtifactManifest)
    path = folder / f"{digest_of(msgspec.json.encode(manifest.artifact))}.bundle"
    parts, end = {}, len(header)
    for digest, size in manifest.sizes.items():
        key = None if token is None else encryption.derive(token, f"part {digest}".encode())
        if size < PACKED_PART_BYTES:
            parts[digest] = PartExtent(path, end, size, key)
            end += encryption.stored_size(size) if key else size
        else:
            name = encryption.derive(key, b"name")[:16] if key else bytes.fromhex(digest)
            parts[digest] = PartExtent(folder / f"{name.hex()}.part", 0, size, key)
    return ArtifactLayout(manifest.artifact, path, header, parts)


def read(extent: PartExtent, offset: int, length: int) -> bytes:
    with extent.path.open("rb") as file:
        starts = range(offset, min(offset + length, extent.size), _MOST_READ_BYTES)
        return b"".join(
            _read(file.fileno(), extent, at, min(_MOST_READ_BYTES, offset + length - at)) for at in starts
        )


def _read(fd: int, extent: PartExtent, offset: int, length: int) -> bytes | bytearray:
    length = max(0, min(length, extent.size - offset))
    if not (extent.key and length):
        return os.pread(fd, length, extent.offset + offset)
    data = bytearray(length)
    encryption.Chunks(fd, extent.key, "", extent.offset).read_into(extent.size, offset, memoryview(data))
    return data


def write_part(extent: PartExtent, offset: int, data: bytes | memoryview) -> None:
    """Whole chunks of it, or its last bytes."""
    assert extent.key
    with open(os.open(extent.path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", buffering=0) as file:
        encryption.Chunks(file.fileno(), extent.key, "", extent.offset).write(offset, [memoryview(data)])


def write(path: Path, offset: int, data: bytes | memoryview) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.seek(offset)
        file.write(data)


def matches(extent: PartExtent, digest: str) -> bool:
    hasher = xxhash.xxh3_128()
    with _damage_suppressed(), extent.path.open("rb") as file:
        for offset in range(0, extent.size, HASH_CHUNK_BYTES):
            hasher.update(_read(file.fileno(), extent, offset, HASH_CHUNK_BYTES))
        return hasher.hexdigest() == digest
    return False


def is_intact(layout: ArtifactLayout) -> bool:
    header = PartExtent(layout.path, 0, len(layout.header))
    return matches(header, digest_of(layout.header)) and all(
        matches(extent, digest) for digest, extent in layout.parts.items()
    )


def is_complete(layout: ArtifactLayout) -> bool:
    """Whether every part's bytes are there. None is read."""
    with _damage_suppressed():
        return all(each.path.stat().st_size >= each.offset + each.size for each in layout.parts.values())
    return False


@contextlib.contextmanager
def _damage_suppressed() -> Iterator[None]:
    """Only a file that is gone or unreadable fails a check. Other errors, such as EMFILE, are raised."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.EIO, errno.EBADMSG, errno.EUCLEAN):
            raise


def sync_all(paths: Iterable[Path]) -> None:
    for path in paths:
        sync(path)


def publish(layout: ArtifactLayout, drafts: dict[Path, Path]) -> None:
    """Give fsynced drafts their final names. A crash midway leaves an artifact that `scan` doubts."""
    for final, draft in drafts.items():
        draft.replace(final)
    sync(layout.path.parent)
    label(layout)


def note_commit(layout: ArtifactLayout, revision: int) -> None:
    layout.commit_note(revision).touch(0o600)
    sync(layout.path.parent)


def label(layout: ArtifactLayout) -> None:
    """It is needed only to delete a bundle whose manifest is damaged, so a full disk may leave it out."""
    if not identify(layout.path):
        with contextlib.suppress(OSError):
            write(label_of(layout.path), 0, msgspec.json.encode(layout.artifact))


def identify(bundle: Path) -> Artifact | None:
    """Whose a bundle is, without its manifest. Its name is the digest of what its label holds."""
    with contextlib.suppress(OSError), label_of(bundle).open("rb") as file:
        if digest_of(named := file.read()) == bundle.stem:
            return msgspec.json.decode(named, type=Artifact)
    return None


def remove_parts(folder: Path, but: Container[Path]) -> None:
    remove([path for path in folder.glob("*.part") if path not in but])


def remove(paths: Iterable[Path]) -> None:
    for path in paths:
        with contextlib.suppress(OSError):  # The next `scan` tries again.
            path.unlink()


def read_layout(path: Path, tokens: Sequence[bytes]) -> ArtifactLayout | None:
    with _damage_suppressed(), path.open("rb") as file:
        if len(header := file.read(_HEADER.size)) < _HEADER.size:
            return None
        _, version, length, _ = _HEADER.unpack(header)
        manifest = file.read(min(length, path.stat().st_size))
        if header != _header(version, manifest):
            return None
        if version == PLAIN_FORMAT:
            return _layout(path.parent, header + manifest, manifest, None)
        if version != FORMAT:
            raise Error(f"{path} has format {version}, and this version of Drumline reads {FORMAT}")
        for token in tokens:
            if opened := encryption.unseal(manifest, [token], _MANIFEST):
                return _layout(path.parent, header + manifest, opened, token)
        # It matches its digest, so it is not damaged, and must not be replaced or given up.
        raise LockedError(f"{path} is sealed under another token. {encryption.GIVE_OLD_TOKEN}")
    return None


def scan(
    folder: Path,
    tokens: Sequence[bytes],
    on_locked: Callable[[Path, LockedError], None] | None = None,
    passes: Callable[[ArtifactLayout], bool] = is_intact,
) -> Scan:
    make_folder(folder)
    files = set(folder.iterdir())
    revisions: dict[str, int] = {}
    for note in files:
        match note.name.split("."):
            case [stem, number, "commit"] if number.isdecimal():
                revisions[stem] = max(int(number), revisions.get(stem, 0))
    found = Scan([], [], {}, [])
    for path in sorted(path for path in files if path.suffix == ".bundle"):
        revision = revisions.get(path.stem)
        try:
            layout = read_layout(path, tokens)
        except LockedError as error:
            if not on_locked:
                raise
            on_locked(path, error)
            layout = None
        if layout:
            (found.intact if passes(layout) else found.doubted).append(ScannedArtifact(layout, revision))
            files -= layout.files | (set() if revision is None else {layout.commit_note(revision)})
        else:
            found.unknown[path] = revision
    if found.intact:
        sync(folder)  # The last process may have died between a rename and its fsync.
    # Any part or note may belong to a bundle that cannot be read.
    found.leftovers.extend(sorted(path for path in files if path.suffix == ".draft" or not found.unknown))
    return found
