"""What a block stream says of a block. It is apart from the stream, so that readers load no planner."""

from msgspec import Struct

from drumline.data.operators.work import Chunking

__all__ = ["Block", "Chunking"]


class Block(Struct, frozen=True, gc=False):
    name: str
    source: str  # Its store's address, or "" if it is not there now.
    rows: int
    size: int
    digest: str
    layout: bytes
    chunking: Chunking | None = None  # `size` and `digest` are those of the bytes before compression.
    second: str = ""  # The address of another store that has it, if there is one.
