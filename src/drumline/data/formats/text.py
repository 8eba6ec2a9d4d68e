"""Text files as UTF-8 records: decompressed, decoded, cut into chunks, and with line numbers for errors."""

import bz2
import codecs
import io
import lzma
import re
import zipfile
import zlib
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import groupby, islice
from typing import Any, Generic, Literal, NamedTuple, TypeVar

import polars as pl

from drumline.data.files.listing import Portion
from drumline.data.formats.streams import Streams
from drumline.data.sources.source import FRAME_BYTES
from drumline.errors import InputError, PlanError
from drumline.places.storage import BUFFER_BYTES, File, Storage, is_hidden

MAX_RECORD_BYTES = 32 << 20
SMALL_FILE_BYTES = 4 << 20  # Types are guessed from all of such a file.
SAMPLE_BYTES = 1 << 20
TRUSTED_ROWS = 100  # With ignore_errors, a word that first comes after these is a bad value.
SampledRows = int | Literal["auto"] | None
_BZIP2 = re.compile(rb"BZh[1-9](1AY&SY|\x17rE8P\x90)")
_ZSTD = re.compile(rb"\x28\xb5\x2f\xfd|[\x50-\x5f]\x2a\x4d\x18")  # pzstd begins with a skippable frame.
_ZLIB = (b"x\x01", b"x\x9c", b"x\xda")
_DAMAGE = (OSError, EOFError, zlib.error, lzma.LZMAError, zipfile.BadZipFile)
L = TypeVar("L")


class RecordError(Exception):
    """A record that cannot be read, by its offset in the bytes that were being looked at."""

    def __init__(self, offset: int, cause: str) -> None:
        self.offset, self.cause = offset, cause


@contextmanager
def errors_from(start: int) -> Iterator[None]:
    """For work on bytes that begin at `start`: makes the offset of an error count from the file's top."""
    try:
        yield
    except RecordError as error:
        raise RecordError(start + error.offset, error.cause) from None


def on_changed_value(text: str, name: str, dtype: Any) -> str:
    harm = "lose its leading zeros" if text.strip().startswith("0") else "be rounded"
    return (
        f"`{text[:80]}` in the column {name!r} would {harm} as {dtype}, the type that was guessed. "
        "Choose the column's type with schema_overrides=, where pl.String keeps every digit."
    )


def another_type(is_guessed: bool) -> str:
    """The advice for a value that its column's type cannot hold."""
    if not is_guessed:
        return "Choose another type for the column"
    return (
        "Choose the column's type with schema_overrides=, guess it from more rows and files with "
        "infer_schema_length=None and infer_schema_files="
    )


@dataclass(frozen=True)
class Lines:
    """Records that each take one line."""

    eol: bytes = b"\n"

    def first_end(self, data: bytes, start: int) -> int:
        """Where the record that begins at `start` ends, or 0 if not within `data`."""
        return data.find(self.eol, start) + 1

    def last_end(self, data: bytes) -> int:
        """Where the last whole record ends, or 0."""
        return data.rfind(self.eol) + 1

    def unending(self) -> str:
        return f"this record is longer than the limit of {MAX_RECORD_BYTES >> 20} MB."


class Text:
    """A reader of whole records. Offsets count bytes of UTF-8."""

    def __init__(self, stream: Any, is_plain: bool, eol: bytes, path: str) -> None:
        self.path = path
        self.is_plain = is_plain  # Offsets are those of the file, so that it can be read from the middle.
        self.lacks_line_end = False  # Set when `chunks` has had to add one to the last record.
        self._stream = stream
        self._buffer: bytes = stream.read(BUFFER_BYTES)
        self.offset = self._used = 3 if self._buffer.startswith(codecs.BOM_UTF8) else 0
        self.eol = b"\r" if eol == b"\n" and _ends_lines_with_cr(self._buffer) else eol

    def ahead(self, syntax: Lines, size: int = BUFFER_BYTES) -> bytes:
        """The whole records in the next `size` bytes, which stay unread."""
        if len(self._buffer) - self._used < size:
            self._buffer, self._used = self._buffer[self._used :] + self._stream.read(size), 0
        data = self._buffer[self._used : self._used + size]
        if data and len(data) < size and not data.endswith(syntax.eol):
            data += syntax.eol
        return data[: syntax.last_end(data)]

    def seek(self, offset: int) -> None:
        if offset != self.offset:
            self._stream.seek(offset)
            self._buffer, self._used, self.offset = b"", 0, offset

    def enter(self, portion: Portion, boundary: Callable[[int], int] | None) -> int | None:
        """Moves on to the portion's first record, and returns the `stop` for its chunks.

        `boundary` finds the first record at or after an offset. A file that cannot be cut is read whole,
        with its first portion.
        """
        if boundary is None or not self.is_plain:
            return self.offset if portion.start else None
        body = self.offset
        stop = boundary(portion.stop) if body < portion.stop < portion.file.size else max(body, portion.stop)
        self.seek(boundary(portion.start) if portion.start > body else body)
        return stop

    def read_at(self, offset: int, size: int) -> bytes:
        """Reading in order goes on only after a `seek`."""
        self._stream.seek(offset)
        self._buffer, self._used, self.offset = b"", 0, -1
        data: bytes = self._stream.read(size)
        return data

    def next_line(self, offset: int, eol: bytes) -> int:
        """Just after the first line end at or after `offset`, or the end of the file."""
        start = offset
        while block := self.read_at(offset, 4096):
            if (found := block.find(eol)) >= 0:
                return offset + found + 1
            if (offset := offset + len(block)) - start > MAX_RECORD_BYTES:
                raise RecordError(start, Lines().unending())
        return offset

    def count(self, byte: bytes, stop: int) -> int:
        """How often it occurs before `stop`, in a text that was just opened."""
        count, block = 0, self._buffer
        while block and stop > 0:
            count, stop = count + block.count(byte, 0, stop), stop - len(block)
            block = self._stream.read(FRAME_BYTES)
        return count

    def record(self, syntax: Lines) -> bytes:
        """The next record with its line end, or nothing at the end."""
        while not (end := syntax.first_end(self._buffer, self._used)):
            if len(self._buffer) - self._used > MAX_RECORD_BYTES:
                raise RecordError(self.offset, syntax.unending())
            if not (more := self._stream.read(max(BUFFER_BYTES, len(self._buffer) - self._used))):
                end = len(self._buffer)
                break
            self._buffer, self._used = self._buffer[self._used :] + more, 0
        record = self._buffer[self._used : end]
        self._used, self.offset = end, self.offset + len(record)
        return record

    def unread(self, records: bytes) -> None:
        """Takes back the last records."""
        if len(records) > self._used:
            self._buffer, self._used = records + self._buffer[self._used :], len(records)
        self._used -= len(records)
        self.offset -= len(records)

    def chunks(self, syntax: Lines, stop: int | None, size: int = FRAME_BYTES) -> Iterator[tuple[int, bytes]]:
        """The rest, or all before `stop`, as runs of records with their offsets. Each ends a line."""
        offset, held = self.offset, self._buffer[self._used :]
        if self.is_plain and stop is not None and stop > offset + len(held):
            # Reading up to a line end, which is nearly always a record's, saves copying the bytes twice.
            while stop - offset > size + size // 4:
                data = self.read_at(offset, self.next_line(offset + size, syntax.eol) - offset)
                if not (end := syntax.last_end(data)):
                    break
                yield offset, data[:end]
                offset += end
            self.read_at(offset, 0)
            held, size = b"", size + size // 4 + 1
        while True:
            wanted = size if stop is None else min(size, stop - offset - len(held))
            data = held + self._stream.read(max(wanted, 0))
            if len(data) - len(held) < size:
                break
            end = syntax.last_end(data)
            data, held = data[:end], data[end:]
            if data:
                yield offset, data
            elif len(held) > MAX_RECORD_BYTES:
                raise RecordError(offset, syntax.unending())
            offset += end
        if data := data if stop is None else data[: max(0, stop - offset)]:
            self.lacks_line_end = not data.endswith(syntax.eol)
            yield offset, data + syntax.eol if self.lacks_line_end else data


class Chunk(NamedTuple, Generic[L]):
    file: File
    offset: int
    data: bytes
    layout: L  # Chunks with equal layouts can be parsed as one.


@dataclass(frozen=True)
class Decoder:
    """Opens text files, and puts the file and line into their errors."""

    encoding: str = "utf8"
    eol: bytes = b"\n"

    def __post_init__(self) -> None:
        try:
            codecs.lookup(self.encoding.removesuffix("-lossy"))
        except LookupError:
            raise PlanError(f"There is no encoding {self.encoding!r}.") from None

    @property
    def is_lossy(self) -> bool:
        return self.encoding.endswith("-lossy")

    @contextmanager
    def open(self, storage: Storage, file: File) -> Iterator[Text]:
        try:
            with storage.open(file) as raw, ExitStack() as stack:
                stream = _decompressed(raw, file, stack)
                name = self.encoding.removesuffix("-lossy")
                if codecs.lookup(name).name not in ("utf-8", "utf-8-sig"):
                    errors = "replace" if self.is_lossy else "strict"
                    stream = _Utf8(stack.enter_context(io.TextIOWrapper(stream, name, errors, newline="")))
                yield Text(stream, is_plain=stream is raw, eol=self.eol, path=file.path)
        except RecordError as error:
            raise self.locate(storage, file, error.offset, error.cause) from None
        except UnicodeError as error:
            raise InputError(
                f"{file.path}: it is not {self.encoding} text ({error}). Set encoding=."
            ) from None
        except _DAMAGE as error:
            raise InputError(f"{file.path}: it is truncated or damaged: {error}.") from None

    def locate(self, storage: Storage, file: File, offset: int, cause: str) -> InputError:
        with self.open(storage, file) as text:
            line = 1 + text.count(text.eol, offset)
        return InputError(f"{file.path}, line {line}: {cause}")

    def parse(
        self, storage: Storage, chunks: Iterable[Chunk[L]], parse: Callable[[bytes, L], pl.DataFrame]
    ) -> Iterator[pl.DataFrame]:
        """Parses tiny files together, since each call into Polars has a fixed cost."""
        for batch in _batches(chunks):
            try:
                yield parse(b"".join(chunk.data for chunk in batch), batch[0].layout)
            except RecordError as error:
                offset = error.offset
                for chunk in batch:
                    if offset < len(chunk.data):
                        break
                    offset -= len(chunk.data)
                raise self.locate(storage, chunk.file, chunk.offset + offset, error.cause) from None


def sample(text: Text, syntax: Lines, file: File, rows: SampledRows) -> Iterator[tuple[int, bytes]]:
    """The runs of records that types are guessed from, with their offsets."""
    if rows is None:
        yield from text.chunks(syntax, None)
    elif rows == "auto":
        size = SMALL_FILE_BYTES if file.size <= SMALL_FILE_BYTES else SAMPLE_BYTES
        yield from islice(text.chunks(syntax, None, size + 1), 1)
    else:
        for start, data in text.chunks(syntax, None, 4 * BUFFER_BYTES):
            end = 0
            while rows and (later := syntax.first_end(data, end)):
                end, rows = later, rows - 1
            yield start, data[:end] or data
            if not rows:
                return


def first_failure(data: bytes, ends: Sequence[int], parse: Callable[[bytes], object]) -> tuple[int, str]:
    """The index of the first record that Polars cannot parse, and its complaint. All of `data` fails."""

    def complaint(end: int) -> str | None:
        try:
            parse(data[:end])
        except pl.exceptions.PolarsError as error:
            return str(error).split("\n\n")[0][:400]
        return None

    index = bisect_left(ends, True, hi=len(ends) - 1, key=lambda end: complaint(end) is not None)
    return index, complaint(ends[index]) or ""


def may_contain(data: bytes, pattern: str) -> bool:
    """A search with Polars' quick regular expressions. They cannot look into bytes that are not UTF-8."""
    return pl.Series([data]).cast(pl.String, strict=False).str.contains(pattern).item() is not False


def check_utf8(data: bytes, start: int, stop: int) -> None:
    try:
        data[start:stop].decode()
    except UnicodeDecodeError as error:
        raise RecordError(
            start + error.start,
            f"the byte {error.object[error.start]:#x} is not UTF-8 text. Set encoding=, for example to "
            "'windows-1252' or 'utf-16'.",
        ) from None


class _Utf8:
    def __init__(self, text: io.TextIOWrapper) -> None:
        self._text = text

    def read(self, size: int) -> bytes:
        return self._text.read(size).encode()


def _ends_lines_with_cr(head: bytes) -> bool:
    """As old Macs did. Line feeds within quoted texts do not count."""
    first = head.find(b"\r", 0, BUFFER_BYTES - 2)
    if first < 0 or head[first : first + 3].lstrip(b"\r").startswith(b"\n"):
        return False
    unquoted = b"".join(head.split(b'"')[::2])
    return b"\r" in unquoted and b"\n" not in unquoted.rstrip(b"\n")


def _batches(chunks: Iterable[Chunk[L]]) -> Iterator[list[Chunk[L]]]:
    for _, run in groupby(chunks, lambda chunk: chunk.layout):
        batch, size = [], 0
        for chunk in run:
            batch.append(chunk)
            size += len(chunk.data)
            if size >= FRAME_BYTES // 2:
                yield batch
                batch, size = [], 0
        if batch:
            yield batch


@contextmanager
def _inflated(raw: io.BufferedReader) -> Iterator[Any]:
    from isal import igzip, isal_zlib  # Three times as fast as zlib.

    try:
        with igzip.open(raw) as stream:
            yield stream
    except isal_zlib.error as error:  # type: ignore[misc]  # Its stub calls the class an instance.
        raise zlib.error(error) from None


def _decompressed(raw: io.BufferedReader, file: File, stack: ExitStack) -> Any:
    head = raw.peek(10)[:10]
    if head.startswith(b"\x1f\x8b"):
        return stack.enter_context(_inflated(raw))
    # Hadoop's default codec writes zlib streams. `x^` may also begin a text, so there the name must agree.
    is_zlib = head.startswith(_ZLIB) or (head.startswith(b"x^") and file.path.endswith((".deflate", ".zz")))
    if is_zlib or _ZSTD.match(head):
        import pyarrow

        return stack.enter_context(pyarrow.CompressedInputStream(raw, "gzip" if is_zlib else "zstd"))
    if _BZIP2.match(head):
        return io.BufferedReader(Streams(raw, bz2.BZ2Decompressor))
    if head.startswith(b"\xfd7zXZ\x00"):
        return io.BufferedReader(Streams(raw, partial(lzma.LZMADecompressor, lzma.FORMAT_XZ), padding=b"\0"))
    if head.startswith(b"PK\x03\x04"):
        archive = stack.enter_context(zipfile.ZipFile(raw))
        paths = (name.split("/") for name in archive.namelist() if name[-1] != "/")
        names = [
            "/".join(path)
            for path in paths
            if not (is_hidden(path[-1]) or any(part.startswith((".", "__MACOSX")) for part in path))
        ]
        if len(names) != 1:
            raise InputError(
                f"{file.path}: it is a zip archive or workbook of {len(names)} files. Unpack or export it."
            )
        return stack.enter_context(archive.open(names[0]))
    if file.path.endswith((".snappy", ".lz4", ".lzo", ".br", ".7z")):
        raise InputError(f"{file.path}: its kind of compression is not read. Unpack it, or use gzip or zstd.")
    if head.startswith(b"PAR1\x15"):
        raise InputError(
            f"{file.path}: it is a Parquet file. Use dl.read_parquet, or a glob that leaves it out."
        )
    return raw
