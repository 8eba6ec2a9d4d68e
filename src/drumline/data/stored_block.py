"""What a block stream says of a block. It is apart from the stream, so that readers load no planner."""

from collections.abc import Iterator, Sequence
from typing import Any

from msgspec import Struct

from drumline.data.operators.work import Chunking, Output, Part, part_key

__all__ = ["Block", "Blocks", "Chunking", "Shape", "shapes_of"]


class Block(Struct, frozen=True, gc=False):
    name: str
    source: str  # Its store's address, or "" if it is not there now.
    rows: int
    size: int
    digest: str
    layout: bytes
    chunking: Chunking | None = None  # `size` and `digest` are those of the bytes before compression.
    second: str = ""  # The address of another store that has it, if there is one.


class Blocks(Sequence[Block]):
    """A task's blocks, where they were at one moment. There may be many, so each is made on use."""

    def __init__(self, group: str, task: int, output: Output, source: str, second: str) -> None:
        self._group, self._task, self._output = group, task, output
        self._source, self._second = source, second
        self._found: Sequence[int] | None = None

    def __len__(self) -> int:
        return len(self._positions)

    def __getitem__(self, index: Any) -> Any:
        return self._block_at(self._positions[index])

    def __iter__(self) -> Iterator[Block]:
        return map(self._block_at, self._positions)

    @property
    def parts(self) -> list[Part]:
        return [part for part in self._output.parts if part.size]

    @property
    def _positions(self) -> Sequence[int]:
        """Of the parts that have an object."""
        if self._found is None:
            self._found = tuple([at for at, part in enumerate(self._output.parts) if part.size])
        return self._found

    def _block_at(self, position: int) -> Block:
        part = self._output.parts[position]
        name = f"{self._group}/{part_key(self._task, position, part)}"
        return Block(
            name, self._source, part.rows, part.size, part.digest, part.layout, part.chunking, self._second
        )


Shape = Block | Part  # For the rows, size and layout, which never change.


def shapes_of(blocks: Sequence[Block]) -> Sequence[Shape]:
    """Ten times as quick as making each block."""
    return blocks.parts if isinstance(blocks, Blocks) else blocks
