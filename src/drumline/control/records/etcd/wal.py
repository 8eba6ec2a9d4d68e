"""How far a member's log reaches, read from its disk. etcd tells nobody this until it has a quorum."""

import struct
from collections.abc import Iterator
from pathlib import Path

from msgspec import Struct

# From etcd's `wal` package: a segment is a run of length-prefixed protobuf records of these types.
LENGTH = struct.Struct("<Q")
METADATA, ENTRY, SNAPSHOT = 1, 2, 5


class LogEnd(Struct, frozen=True):
    member_id: int
    term: int
    index: int


def read_log_end(data_dir: Path) -> LogEnd | None:
    """Return None if there is no log, or none that can be read."""
    member_id, ends = 0, [(0, 0)]
    for segment in sorted(data_dir.glob("member/wal/*.wal"), reverse=True):
        try:
            records = list(_records(segment.read_bytes()))
        except OSError:
            return None
        has_entry = False
        for record in records[:2] + records[:1:-1]:  # The metadata comes second. Then newest first.
            try:
                outer = _fields(record)
                kind = outer[1]
                inner = _fields(record, outer[3]) if kind in (METADATA, ENTRY, SNAPSHOT) else {}
                if kind == METADATA:
                    member_id = inner[1]
                elif kind == SNAPSHOT:  # One that came from the leader can lie past the last entry.
                    ends.append((inner[2], inner[1]))
                elif kind == ENTRY:  # The last one written overrides any before it with a higher index.
                    ends.append((inner[2], inner[3]))
                    has_entry = True
                    break
            except (IndexError, KeyError):  # Torn by a power loss, and so never acknowledged.
                continue
        if has_entry:
            break
    return LogEnd(member_id, *max(ends)) if member_id else None


def _records(segment: bytes) -> Iterator[bytes]:
    at = 0
    while at + LENGTH.size <= len(segment) and (word := LENGTH.unpack_from(segment, at)[0]):
        size, padding = word & (2**56 - 1), (word >> 56) & 7
        at += LENGTH.size
        yield segment[at : at + size]
        at += size + padding


def _fields(message: bytes, at: int = 0) -> dict[int, int]:
    """Return the number fields, up to the first field of bytes. For that one, return where it begins."""
    fields: dict[int, int] = {}
    while at < len(message):
        tag, at = _varint(message, at)
        value, at = _varint(message, at)
        if tag & 7:
            return fields | {tag >> 3: at}
        fields[tag >> 3] = value
    return fields


def _varint(data: bytes, at: int) -> tuple[int, int]:
    value = 0
    for offset, shift in enumerate(range(0, 70, 7)):
        value |= (data[at + offset] & 127) << shift
        if data[at + offset] < 128:
            return value, at + offset + 1
    raise IndexError("a number of over 64 bits")
