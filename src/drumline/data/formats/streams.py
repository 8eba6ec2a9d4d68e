"""Reads bzip2 and xz files of several streams, as appending or a parallel compressor makes them.

Python's own readers take a later stream that is damaged for trailing garbage, and end the file there.
"""

import bz2
import io
import lzma
from collections.abc import Callable
from typing import Any

from drumline.places.storage import BUFFER_BYTES

Decompressor = bz2.BZ2Decompressor | lzma.LZMADecompressor


class Streams(io.RawIOBase):
    """Only another whole stream may follow a stream, after any `padding` bytes."""

    def __init__(
        self, raw: io.BufferedReader, begin: Callable[[], Decompressor], padding: bytes = b""
    ) -> None:
        self._raw, self._begin, self._padding = raw, begin, padding
        self._stream = begin()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while True:
            data = b""
            if self._stream.eof:
                data = self._stream.unused_data
                while not (data := data.lstrip(self._padding)):
                    if not (data := self._raw.read(BUFFER_BYTES)):
                        return 0
                self._stream = self._begin()
            elif self._stream.needs_input and not (data := self._raw.read(BUFFER_BYTES)):
                raise EOFError("it ends within a compressed stream")
            if text := self._stream.decompress(data, len(buffer)):
                buffer[: len(text)] = text
                return len(text)
