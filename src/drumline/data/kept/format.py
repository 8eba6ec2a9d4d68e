"""The root and the blocks of kept rows, as docs/internals/formats-node.md gives them."""

import msgspec
import numpy as np
import polars as pl
import pyarrow as pa
from msgspec import Struct

from drumline.data.operators import codec
from drumline.data.operators.batching import rebatched
from drumline.data.operators.context import Context, Frames
from drumline.data.operators.work import Part
from drumline.data.planner import sizes
from drumline.errors import Error
from drumline.protocol.store_messages import Keep
from drumline.storage.artifact_client import digest_of

FORMAT = 1


class KeptBlock(Struct, frozen=True, array_like=True, gc=False):
    digest: str
    volume: int
    raw_bytes: int
    schema: int  # A position in `Contents.schemas`.


class Contents(Struct, frozen=True):
    schemas: list[bytes]  # Codecs' ids. The first is the dataset's, and a block of nulls may have another.
    blocks: list[KeptBlock]  # In row order.
    notes: dict[str, str]  # On splits and codes, as in the footers of written files.

    @property
    def digest(self) -> str:
        """Of the rows, wherever they lie."""
        return digest_of(msgspec.msgpack.encode([self.schemas, [(b.digest, b.schema) for b in self.blocks]]))


def encode_contents(contents: Contents) -> bytes:
    return msgspec.msgpack.encode((FORMAT, contents))


def decode_contents(root: bytes) -> Contents:
    version, fields = msgspec.msgpack.decode(root, type=tuple[int, msgspec.Raw])
    if version != FORMAT:
        raise Error(f"the kept rows have format {version}, and this version of Drumline reads {FORMAT}")
    return msgspec.msgpack.decode(fields, type=Contents)


def write_blocks(context: Context, frames: Frames) -> None:
    """A sink, which stores each block as its holders will. Its layout is its size before compression."""
    for frame in rebatched(frames, sizes.BLOCK_BYTES):
        data, raw_bytes = encode_block(frame)
        part = Part(frame.height, len(data), digest_of(data), codec.codec_for(frame).id, 1, b"%d" % raw_bytes)
        context.emit(part, [data], Keep.INTERMEDIATE)


def encode_block(frame: pl.DataFrame) -> tuple[memoryview, int]:
    coder = codec.codec_for(frame)
    # `take` clears what lies under nulls and past a slice, so a block that is made again has the same bytes.
    raw = coder.batch(coder.portable(frame)).take(np.arange(frame.height)).serialize()
    return memoryview(pa.compress(raw, "zstd")).cast("B"), raw.size


def decode_block(data: bytes, block: KeptBlock, schemas: list[bytes]) -> pl.DataFrame:
    raw = memoryview(pa.decompress(data, block.raw_bytes, "zstd"))
    frame = codec.codec_of(schemas[block.schema]).decode([raw])
    return codec.conform(frame, codec.codec_of(schemas[0]).schema)
