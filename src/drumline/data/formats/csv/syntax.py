"""Where CSV records begin and end, and how many fields each has.

Polars fills short rows with nulls, and sees neither long rows nor stray quotes in the columns that it
skips. So the structure is checked here, with one bit for each byte.
"""

import codecs
import re
from collections.abc import Collection
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from drumline.data.formats.text import Lines, Text
from drumline.data.sources.source import FRAME_BYTES
from drumline.places.storage import BUFFER_BYTES

LOOKAHEAD_BYTES = 1 << 20
SEPARATORS = ",;\t|"
SEARCHED_BYTES = 200  # Of a header, in the search for its repeats.
_CACHED_BYTES = 256 << 10
Bits = NDArray[Any]  # Words of 64.


class RecordBounds(NamedTuple):
    starts: NDArray[np.intp]
    ends: NDArray[np.intp]
    fields: NDArray[np.intp]  # 0 for a comment or a blank line, and -1 if its quotes make no sense.

    def keep(self, data: bytes, kept: NDArray[np.bool_]) -> bytes:
        if kept.all():
            return data
        whole = np.frombuffer(data, np.uint8)[: self.ends[-1]]
        return whole[np.repeat(kept, self.ends - self.starts)].tobytes()


@dataclass(frozen=True)
class CsvSyntax(Lines):
    """One file's separator, quoting and comments, and the search for records that follows from them."""

    separator: bytes = b","
    quote: bytes | None = b'"'
    comment: bytes | None = None
    is_spaced: bool = False  # Spaces follow each separator.
    doubles_cr: bool = False  # Lines end in CR CR LF, as when CRLF is written through text mode on Windows.

    def as_in(self, header: bytes, width: int) -> "CsvSyntax":
        """With the habits that the header shows."""
        is_spaced = self.without_quoted(header).count(self.separator + b" ") == width - 1 > 0
        doubles_cr = header.endswith(b"\r\r\n") and width > 1
        return replace(self, is_spaced=is_spaced, doubles_cr=doubles_cr) if is_spaced or doubles_cr else self

    def tidy(self, data: bytes) -> bytes:
        """Whole records in the form that Polars reads. Each stays where it is."""
        if self.doubles_cr:
            data = data.replace(b"\r\r\n", b"\n\r\n")
        if self.is_spaced and self.quote and b" " + self.quote in data:
            # The spaces go inside the quotes, and are stripped with those of the other fields.
            parts = {b"q": re.escape(self.quote), b"s": re.escape(self.separator)}
            data = re.sub(b"(?:(?<=%(s)b)( +))?(%(q)b)([^%(q)b]*%(q)b)" % parts, rb"\2\1\3", data)
        return data

    def split(self, data: bytes, count: int) -> list[bytes]:
        """The first records, without comments."""
        records, start = list[bytes](), 0
        while len(records) < count and (end := self.first_end(data, start)):
            if not (self.comment and data.startswith(self.comment, start)):
                records.append(data[start:end])
            start = end
        return records

    def without_quoted(self, record: bytes) -> bytes:
        """With a `q` for each quoted text."""
        return b"q".join(record.split(self.quote)[::2]) if self.quote else record

    def first_end(self, data: bytes, start: int) -> int:
        end = data.find(self.eol, start) + 1
        if self.quote is None or (self.comment and data.startswith(self.comment, start)):
            return end
        quotes = data.count(self.quote, start, end)
        while end and quotes % 2:
            start, end = end, data.find(self.eol, end) + 1
            quotes += data.count(self.quote, start, end)
        return end

    def last_end(self, data: bytes) -> int:
        end = data.rfind(self.eol) + 1
        if self.quote is None or self.quote not in data:
            return end
        data = self._without_comments(data)
        quotes = np.count_nonzero(np.frombuffer(data, np.uint8)[:end] == self.quote[0])
        while quotes % 2:
            end, later = data.rfind(self.eol, 0, data.rfind(self.quote, 0, end)) + 1, end
            quotes -= data.count(self.quote, end, later)
        return end

    def unending(self) -> str:
        return (
            "a quote in this record is never closed. The file is truncated, or its quotes are plain text: "
            "then pass quote_char=None. (A file with quoted texts of over 1 MB may have to be compressed, so "
            "that it is read in one piece.)"
        )

    def has_quotes(self, data: bytes) -> bool:
        return self.quote is not None and self.quote in data

    def records(self, data: bytes) -> RecordBounds:
        """The whole records in `data`, which begins with one."""
        data = self._without_comments(data)
        array = np.frombuffer(data, np.uint8)
        ends = np.flatnonzero(array == self.eol[0])
        separators = _bits(array, self.separator)
        strays: Bits | None = None
        if self.quote and self.quote in data:
            quotes = _bits(array, self.quote)
            inside = _prefix_parity(quotes)
            edges = separators | quotes | _bits(array, self.eol)
            opens_late = quotes & inside & ~_after(edges)
            closes_early = quotes & ~inside & ~_before(edges | _bits(array, b"\r"))
            strays = opens_late | closes_early
            separators &= ~inside
            ends = ends[~_is_set(inside, ends)]
        ends += 1
        starts = np.concatenate(([0], ends))[:-1]
        fields = _counts(separators, ends) + 1
        for index in np.flatnonzero(fields == 1):
            record = data[starts[index] : ends[index] - 1]
            if not record.strip(b" \t\r\x1a") or (self.comment and record.startswith(b"\0")):
                fields[index] = 0
        for index in np.flatnonzero(_counts(strays, ends)) if strays is not None else ():
            if not self._sound_record.fullmatch(data, starts[index], ends[index]):
                fields[index] = -1
        return RecordBounds(starts, ends, fields)

    def find(self, data: bytes, records: RecordBounds, lines: Collection[bytes]) -> list[int]:
        """The records that equal one of `lines`, but for a byte-order mark and the case of ASCII letters."""
        array, found = np.frombuffer(data, np.uint8), []
        for line in (mark + line for line in lines for mark in (b"", codecs.BOM_UTF8)):
            indexes = np.flatnonzero(records.ends - records.starts > len(line))
            for step, byte in enumerate(line[:SEARCHED_BYTES]):
                if not len(indexes := indexes[array[records.starts[indexes] + step] | 32 == byte | 32]):
                    break
            for index in indexes.tolist():
                if (
                    data[records.starts[index] : records.ends[index] - 1].rstrip(b"\r").lower()
                    == line.lower()
                ):
                    found.append(index)
        return found

    def zero_padded_fields(self, data: bytes) -> set[int]:
        """The columns in which a field may be an integer with a leading zero."""
        array = np.frombuffer(data, np.uint8)
        found = []
        for start in range(0, len(array), _CACHED_BYTES):
            part = array[start : start + _CACHED_BYTES + 2]
            # All that may come before a field, but the separator, is below "#" in ASCII.
            matches = (part[:-2] == self.separator[0]) | (part[:-2] < ord("#"))
            for other in {self.eol, self.quote} - {None, b"\n", b'"'}:
                matches |= part[:-2] == ord(other or b"")
            matches &= part[1:-1] == ord("0")
            matches &= part[2:] - ord("0") < 10
            if matches.any():
                found.append(np.flatnonzero(matches) + start + 1)
        if data[:1] == b"0" and data[1:2].isdigit():
            found.insert(0, np.zeros(1, np.intp))
        if not found:
            return set()
        places = np.concatenate(found)
        array = np.frombuffer(self._without_comments(data), np.uint8)
        separators, ends = _bits(array, self.separator), np.flatnonzero(array == self.eol[0])
        if self.quote and self.quote in data:
            inside = _prefix_parity(_bits(array, self.quote))
            separators, ends = separators & ~inside, ends[~_is_set(inside, ends)]
        starts = np.concatenate(([0], ends + 1))[np.searchsorted(ends, places)]
        columns = _counts(separators, np.column_stack((starts, places)).ravel())[1::2]
        return set(np.flatnonzero(np.bincount(columns)).tolist())

    def boundary(self, text: Text, body: int, offset: int, width: int) -> int:
        """The first record that begins at or after `offset`. Records begin at `body` and have `width` fields.

        A line may begin inside a quoted field. Both readings are tried on what follows, and nearly always
        only one makes sense. If not, quotes are counted from the top. The reader of the split before this
        one stops at the same place, knowing the truth, and fails if it is not between two records.
        """
        start = text.next_line(offset - 1, self.eol)
        if self.quote is None or not (ahead := text.read_at(start, LOOKAHEAD_BYTES)):
            return start
        if len(ahead) < LOOKAHEAD_BYTES:
            ahead += self.eol
        elif self.quote not in ahead:
            ahead = ahead[:BUFFER_BYTES]
        outside = self._makes_sense(self._fields(ahead), width)
        fields = self._fields(self.quote + ahead)
        inside = len(fields) > 0 and fields[0] >= 0 and self._makes_sense(fields[1:], width)
        if inside == outside:
            inside = self._count_quotes(text, body, start) % 2 == 1
        while inside and (end := text.next_line(start, self.eol)) > start:
            inside = self._count_quotes(text, start, end) % 2 == 0
            start = end
        return start

    def _fields(self, data: bytes) -> NDArray[np.intp]:
        """One stray quote rules a reading out, and a wrong reading has thousands, which are slow to check."""
        fields = self.records(self.tidy(data[:4096])).fields
        return fields if (fields < 0).any() else self.records(self.tidy(data)).fields

    def _count_quotes(self, text: Text, start: int, stop: int) -> int:
        assert self.quote is not None
        blocks = (text.read_at(at, min(FRAME_BYTES, stop - at)) for at in range(start, stop, FRAME_BYTES))
        return sum(block.count(self.quote) for block in blocks)

    @staticmethod
    def _makes_sense(fields: NDArray[np.intp], width: int) -> bool:
        return bool((fields >= 0).all() and 2 * np.count_nonzero(fields == width) >= np.count_nonzero(fields))

    def _without_comments(self, data: bytes) -> bytes:
        """Fills comments with NULs, which keeps the offsets and hides their quotes."""
        if self.comment is None or self.comment not in data:
            return data
        eol, quote = re.escape(self.eol), re.escape(self.quote or b"")
        quoted = b"|%b[^%b]*%b?" % (quote, quote, quote) if quote else b""
        pattern = b"(?<![^%b])(%b[^%b]*)%b" % (eol, re.escape(self.comment), eol, quoted)
        return re.sub(pattern, lambda match: bytes(len(match[1])) if match[1] else match[0], data)

    @cached_property
    def _sound_record(self) -> re.Pattern[bytes]:
        """Quotes inside an unquoted field are plain text, if they come in pairs within it."""
        names = {b"q": self.quote or b"", b"s": self.separator, b"e": self.eol}
        parts = {name: re.escape(value) for name, value in names.items()}
        parts[b"p"] = b"[^%(q)b%(s)b%(e)b]" % parts
        parts[b"f"] = b"(?:(?:%(q)b[^%(q)b]*+%(q)b)++|%(p)b++(?:%(q)b%(p)b*+%(q)b%(p)b*+)*+|)" % parts
        return re.compile(b"%(f)b(?:%(s)b%(f)b)*+\r?%(e)b" % parts)


def _bits(array: NDArray[np.uint8], byte: bytes) -> Bits:
    """Bit i is set if byte i is this one. There is always a spare bit at the end."""
    packed = np.zeros((len(array) // 64 + 1) * 8, np.uint8)
    for start in range(0, len(array), _CACHED_BYTES):
        part = np.packbits(array[start : start + _CACHED_BYTES] == byte[0], bitorder="little")
        packed[start // 8 : start // 8 + len(part)] = part
    return packed.view("<u8")


def _is_set(bits: Bits, places: NDArray[np.intp]) -> NDArray[np.bool_]:
    is_set: NDArray[np.bool_] = (bits[places >> 6] >> (places & 63).astype(np.uint64)) & 1 == 1
    return is_set


def _prefix_parity(bits: Bits) -> Bits:
    """Bit i is set if an odd number of bits up to and including i are."""
    parity = bits.copy()
    for shift in (1, 2, 4, 8, 16, 32):
        parity ^= parity << shift
    parity[1:] ^= -np.bitwise_xor.accumulate(parity >> 63)[:-1]
    return parity


def _after(bits: Bits) -> Bits:
    moved = bits << 1
    moved[0] |= 1
    moved[1:] |= bits[:-1] >> 63
    return moved


def _before(bits: Bits) -> Bits:
    moved = bits >> 1
    moved[:-1] |= bits[1:] << 63
    return moved


def _counts(bits: Bits, ends: NDArray[np.intp]) -> NDArray[np.intp]:
    """How many bits are set in each record."""
    words = ends >> 6
    through = np.cumsum(np.bitwise_count(bits), dtype=np.intp)[words]
    before: NDArray[np.intp] = through - np.bitwise_count(bits[words] >> (ends & 63).astype(np.uint64))
    return np.diff(before, prepend=0)
