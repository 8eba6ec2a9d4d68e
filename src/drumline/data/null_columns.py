"""A function's column has the type Null in a block where it has no value. Other blocks show its type."""

from collections.abc import Callable, Iterable, Mapping

import polars as pl
from msgspec.structs import replace

from drumline.data.operators.codec import codec_of, leaves_of
from drumline.data.operators.work import Output, Part

# Gives a block's layout the type that each named column has in another block's layout.
Retyper = Callable[[bytes, Mapping[str, bytes]], bytes]


class NullColumns:
    def __init__(self, retype: Retyper) -> None:
        self._retype = retype
        self._nulls: dict[bytes, list[str]] = {}  # By a block's schema.
        self._shown: dict[str, bytes] = {}  # For each column, the layout of a block in which it has a type.
        self._any = False

    def note(self, outputs: Iterable[Output | None]) -> None:
        for part in (part for output in outputs if output for part in output.parts if part.size):
            if part.schema not in self._nulls:
                schema = codec_of(part.schema).schema
                nulls = [name for name, dtype in schema.items() if leaves_of(dtype) == [pl.Null]]
                self._nulls[part.schema], self._any = nulls, self._any or bool(nulls)
                self._shown = {name: part.layout for name in schema if name not in nulls} | self._shown

    @property
    def lacks_types(self) -> bool:
        return any(name not in self._shown for names in self._nulls.values() for name in names)

    def typed(self, output: Output) -> Output:
        """With the types that are known by now. No stored byte changes."""
        return replace(output, parts=tuple(map(self._typed, output.parts))) if self._any else output

    def _typed(self, part: Part) -> Part:
        shown = {name: self._shown[name] for name in self._nulls.get(part.schema, ()) if name in self._shown}
        return replace(part, layout=self._retype(part.layout, shown)) if shown and part.size else part
