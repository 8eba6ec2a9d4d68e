"""The stored form of a checkpoint: a manifest, and pieces that are named by their content."""

from collections.abc import Iterator

import msgspec
from msgspec import Struct

from drumline.errors import ResumeError

VERSION = 1
# Smaller pieces travel in messages and lie in the manifest, which saves a file and an fsync for each.
MAX_INLINE_BYTES = 16 * 2**10


class Position(Struct, frozen=True):
    """Where the training loop goes on from."""

    epoch: int = 0
    batch: int | None = None  # Batches finished in the epoch; None before the epoch has begun.
    step: int = 0
    batch_size: int | None = None
    epochs: int | None = None  # How many the function asked for, if it called `epochs`.


class Packed(Struct, frozen=True):
    """A pickled object. The pickle and each out-of-band buffer are lists of pieces' digests."""

    pickle: list[str]
    buffers: list[list[str]]

    def digests(self) -> Iterator[str]:
        for pieces in (self.pickle, *self.buffers):
            yield from pieces


class RankState(Struct, frozen=True):
    tracked: dict[str, Packed]
    anchors: Packed  # Which nested objects are restored in place: see `tracking`.
    generators: Packed
    value: Packed | None  # What the function returned, in a final checkpoint.

    def digests(self) -> Iterator[str]:
        for packed in (*self.tracked.values(), self.anchors, self.generators, self.value):
            if packed:
                yield from packed.digests()


class Manifest(Struct, frozen=True):
    """A bundle's root part."""

    version: int
    position: Position
    resumable: bool  # False if nothing tracked ever changed, or a tracked object was rebound.
    ranks: list[RankState]
    records: dict[str, list[str]]  # By dataset: the pieces of its pins, counts and digests.
    inline: dict[str, bytes]
    parts: list[str]  # The pieces that are parts of the bundle, rather than inline.


class _Versioned(Struct):
    version: int


def encode_manifest(manifest: Manifest) -> bytes:
    return msgspec.msgpack.encode(manifest)


def decode_manifest(data: bytes) -> Manifest:
    version = msgspec.msgpack.decode(data, type=_Versioned).version
    if version != VERSION:
        raise ResumeError(f"the checkpoint has format {version}, and this Drumline reads format {VERSION}")
    return msgspec.msgpack.decode(data, type=Manifest)
