"""Thrift's compact protocol, in which Parquet stores its footer and its page headers.

Neither Polars nor Arrow shows page headers, or lets a footer be changed.
"""

import io
from typing import Any

_BYTE, _I32, _DOUBLE, _BINARY, _LIST, _STRUCT = 3, 5, 7, 8, 9, 12
_BOOLEANS, _INTEGERS = (1, 2), (4, _I32, 6)
_MOST_ITEMS = 1 << 26  # A longer text or list is damage.


class Struct(dict[int, Any]):
    """Values by their fields' numbers. A field without a noted type is a struct or a 32-bit integer."""

    def __init__(self, fields: dict[int, Any]) -> None:
        self.update(fields)
        self.types: dict[int, int] = {}


class Items(list[Any]):
    type: int


def read_struct(stream: io.BufferedIOBase) -> Struct:
    """Raises `LookupError` or `RecursionError` at damage."""
    fields, number = Struct({}), 0
    while tag := stream.read(1)[0]:
        number = number + (tag >> 4) if tag >> 4 else _read_integer(stream)
        kind = fields.types[number] = tag & 0x0F
        fields[number] = kind == _BOOLEANS[0] if kind in _BOOLEANS else _read(stream, kind)
    return fields


def _read(stream: io.BufferedIOBase, kind: int) -> Any:
    if kind in _INTEGERS:
        return _read_integer(stream)
    if kind == _STRUCT:
        return read_struct(stream)
    if kind == _LIST:
        tag = stream.read(1)[0]
        items = Items(_read(stream, tag & 0x0F) for _ in range(tag >> 4 if tag < 0xF0 else _length(stream)))
        items.type = tag & 0x0F
        return items
    # A boolean takes a byte of its own only in a list.
    size = _length(stream) if kind == _BINARY else {_DOUBLE: 8, _BYTE: 1, 1: 1, 2: 1}[kind]
    if len(data := stream.read(size)) < size:
        raise LookupError("the data ends early")
    return data


def _length(stream: io.BufferedIOBase) -> int:
    if (length := read_varint(stream)) > _MOST_ITEMS:
        raise LookupError(length)
    return length


def _read_integer(stream: io.BufferedIOBase) -> int:
    zigzag = read_varint(stream)
    return zigzag >> 1 ^ -(zigzag & 1)


def read_varint(stream: io.BufferedIOBase) -> int:
    value = shift = 0
    while (byte := stream.read(1)[0]) & 0x80:
        value |= (byte & 0x7F) << shift
        shift += 7
    return value | byte << shift


def encode_struct(fields: Struct) -> bytes:
    parts = []
    for number, value in fields.items():
        kind = fields.types.get(number, _STRUCT if isinstance(value, Struct) else _I32)
        parts += [bytes([kind]), _encode(number, _I32), b"" if kind in _BOOLEANS else _encode(value, kind)]
    return b"".join([*parts, b"\0"])


def _encode(value: Any, kind: int) -> bytes:
    if kind in _INTEGERS:
        return varint(value << 1 ^ value >> 63)
    if kind == _STRUCT:
        return encode_struct(value)
    if kind == _LIST:
        items = (_encode(each, value.type) for each in value)
        return b"".join([bytes([0xF0 | value.type]), varint(len(value)), *items])
    return text(value) if kind == _BINARY else bytes(value)


def text(data: bytes) -> bytes:
    return varint(len(data)) + data


def varint(value: int) -> bytes:
    """Seven bits a byte, the lowest first."""
    prefix = bytearray()
    while value > 0x7F:
        prefix.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*prefix, value])
