"""What a checkpoint keeps of a query, so that another driver rebuilds the same blocks and can tell."""

import os
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

import msgspec
from msgspec import Struct

from drumline.data.operators.work import Output, Part
from drumline.errors import PlanError, ResumeError
from drumline.protocol.control_messages import DATASET_VERSION_VARIABLE

# Raise it when the planner cuts stages or blocks differently, as well as when the layout changes.
# A resumed run keeps the version that it began with, and the planner cuts its blocks as that version did.
VERSION = 2
# Since this one, large expansions and sort ranges are cut, and a hot key's `top_k` is found frame by frame.
BOUNDED_SINCE = 2
_LENGTH_BYTES = 8

# Rows, size, digest, schema, blocks and layout. The schema and layout are positions in `texts`.
_Part = tuple[int, int, str, int, int, int]


class _Piece(Struct):
    version: int
    pins: list[bytes]
    bucket_sizes: dict[str, list[int]]
    texts: list[bytes]
    outputs: list[tuple[str, int, int, list[_Part]]]  # The stage's key, the task, and its bad records.


class _Versioned(Struct):
    version: int


def _version_of_new_queries() -> int:
    text = os.environ.get(DATASET_VERSION_VARIABLE) or str(VERSION)
    if text not in map(str, range(1, VERSION + 1)):
        raise PlanError(f"{DATASET_VERSION_VARIABLE} must be a number from 1 to {VERSION}, not {text!r}")
    return int(text)


@dataclass
class QueryRecord:
    version: int = field(default_factory=_version_of_new_queries)
    pins: list[bytes] = field(default_factory=list)
    bucket_sizes: dict[str, list[int]] = field(default_factory=dict)
    outputs: dict[str, dict[int, Output]] = field(default_factory=dict)


def encode_piece(
    version: int,
    outputs: Iterable[tuple[str, int, Output]],
    pins: Sequence[bytes] = (),
    bucket_sizes: dict[str, list[int]] | None = None,
) -> bytes:
    texts: dict[bytes, int] = {}

    def number(text: bytes) -> int:
        return texts.setdefault(text, len(texts))

    def pack(part: Part) -> _Part:
        return part.rows, part.size, part.digest, number(part.schema), part.blocks, number(part.layout)

    packed = [(key, task, output.bad_records, [*map(pack, output.parts)]) for key, task, output in outputs]
    body = msgspec.msgpack.encode(_Piece(version, list(pins), bucket_sizes or {}, list(texts), packed))
    return len(body).to_bytes(_LENGTH_BYTES, "little") + body


def decode(pieces: bytes) -> QueryRecord:
    record, rest = QueryRecord(), memoryview(pieces)
    while rest:
        end = _LENGTH_BYTES + int.from_bytes(rest[:_LENGTH_BYTES], "little")
        body, rest = rest[_LENGTH_BYTES:end], rest[end:]
        if (version := msgspec.msgpack.decode(body, type=_Versioned).version) > VERSION:
            raise ResumeError(
                f"the checkpoint describes its dataset in format {version}, "
                f"and this Drumline reads up to {VERSION}"
            )
        piece = msgspec.msgpack.decode(body, type=_Piece)
        record.version = version
        record.pins += piece.pins
        record.bucket_sizes |= piece.bucket_sizes
        for key, task, bad_records, packed in piece.outputs:
            parts = tuple(
                Part(rows, size, digest, piece.texts[schema], blocks, piece.texts[layout])
                for rows, size, digest, schema, blocks, layout in packed
            )
            record.outputs.setdefault(key, {})[task] = Output(parts, bad_records)
    return record
