"""A kept dataset's root and blocks, as docs/formats-node.md gives them."""

import msgspec
import polars as pl
import pyarrow as pa
from msgspec import Struct

from drumline.data.operators import codec
from drumline.errors import Error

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


def encode_contents(contents: Contents) -> bytes:
    return msgspec.msgpack.encode((FORMAT, contents))


def decode_contents(root: bytes) -> Contents:
    version, fields = msgspec.msgpack.decode(root, type=tuple[int, msgspec.Raw])
    if version != FORMAT:
        raise Error(f"the kept dataset has format {version}, and this version of Drumline reads {FORMAT}")
    return msgspec.msgpack.decode(fields, type=Contents)


def encode_block(frame: pl.DataFrame) -> tuple[memoryview, int]:
    """With its size before compression."""
    coder = codec.codec_for(frame)
    raw = coder.batch(coder.portable(frame)).serialize()
    return memoryview(pa.compress(raw, "zstd")).cast("B"), raw.size


def decode_block(data: bytes, block: KeptBlock, schemas: list[bytes]) -> pl.DataFrame:
    raw = memoryview(pa.decompress(data, block.raw_bytes, "zstd"))
    frame = codec.codec_of(schemas[block.schema]).decode([raw])
    return codec.conform(frame, codec.codec_of(schemas[0]).schema)
