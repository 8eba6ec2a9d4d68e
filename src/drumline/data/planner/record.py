"""What a checkpoint keeps of a query, so that another driver rebuilds the same blocks and can tell."""

import os
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

import msgspec
from msgspec import Struct

from drumline.data.operators.work import Output, Part
from drumline.data.versions import CURRENT, Version
from drumline.errors import PlanError, ResumeError
from drumline.protocol.control_messages import DATASET_VERSION_VARIABLE

VERSION = CURRENT.value
_LENGTH_BYTES = 8

# Rows, size, digest, schema, blocks and layout. The schema and layout are positions in `texts`.
_Part = tuple[int, int, str, int, int, int]
# The version and the choices of each query that made materialized inputs, by its fingerprint.
MaterializedPlans = dict[str, tuple[int, dict[str, Any]]]


class _Piece(Struct):
    version: int
    pins: list[bytes]
    bucket_sizes: dict[str, list[int]]
    texts: list[bytes]
    outputs: list[tuple[str, int, int, list[_Part]]]  # The stage's key, the task, and its bad records.
    choices: dict[str, Any] = {}
    materialized: MaterializedPlans = {}


class _Versioned(Struct):
    version: int


def _version_of_new_queries() -> int:
    text = os.environ.get(DATASET_VERSION_VARIABLE) or str(VERSION)
    if text not in map(str, range(1, VERSION + 1)):
        raise PlanError(f"{DATASET_VERSION_VARIABLE} must be a number from 1 to {VERSION}, not {text!r}")
    return int(text)


@dataclass
class QueryRecord:
    """A query's inputs, its physical plan, and what its tasks have made."""

    version: int = field(default_factory=_version_of_new_queries)
    choices: dict[str, Any] = field(default_factory=dict)  # Split sizes, bucket counts, join strategies.
    pins: list[bytes] = field(default_factory=list)
    bucket_sizes: dict[str, list[int]] = field(default_factory=dict)
    outputs: dict[str, dict[int, Output]] = field(default_factory=dict)
    materialized: MaterializedPlans = field(default_factory=dict)


def encode_piece(
    version: int, outputs: Iterable[tuple[str, int, Output]], head: QueryRecord | None = None
) -> bytes:
    """The first piece also holds `head`, apart from its outputs."""
    texts: dict[bytes, int] = {}

    def number(text: bytes) -> int:
        return texts.setdefault(text, len(texts))

    def pack(part: Part) -> _Part:
        return part.rows, part.size, part.digest, number(part.schema), part.blocks, number(part.layout)

    packed = [(key, task, output.bad_records, [*map(pack, output.parts)]) for key, task, output in outputs]
    piece = _Piece(version, [], {}, list(texts), packed)
    if head is not None:
        piece.pins, piece.bucket_sizes = head.pins, head.bucket_sizes
        if not Version(version).is_old:
            piece.choices, piece.materialized = head.choices, head.materialized
    body = msgspec.msgpack.encode(piece)
    return len(body).to_bytes(_LENGTH_BYTES, "little") + body


def version_of(pieces: bytes) -> int:
    end = _LENGTH_BYTES + int.from_bytes(pieces[:_LENGTH_BYTES], "little")
    return msgspec.msgpack.decode(memoryview(pieces)[_LENGTH_BYTES:end], type=_Versioned).version


def decode(pieces: bytes) -> QueryRecord:
    record, rest = None, memoryview(pieces)
    while rest:
        end = _LENGTH_BYTES + int.from_bytes(rest[:_LENGTH_BYTES], "little")
        body, rest = rest[_LENGTH_BYTES:end], rest[end:]
        if (version := msgspec.msgpack.decode(body, type=_Versioned).version) > VERSION:
            raise ResumeError(
                f"the checkpoint describes its dataset in format {version}, "
                f"and this Drumline reads up to {VERSION}"
            )
        piece = msgspec.msgpack.decode(body, type=_Piece)
        record = record or QueryRecord(
            version, piece.choices, piece.pins, piece.bucket_sizes, {}, piece.materialized
        )
        for key, task, bad_records, packed in piece.outputs:
            parts = tuple(
                Part(rows, size, digest, piece.texts[schema], blocks, piece.texts[layout])
                for rows, size, digest, schema, blocks, layout in packed
            )
            record.outputs.setdefault(key, {})[task] = Output(parts, bad_records)
    return record or QueryRecord()
