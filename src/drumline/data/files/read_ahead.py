"""Fetches a task's next input while it parses, so that a disk or a link and a core work at the same time.

It only saves time. A reader gets the same bytes, and what was not foreseen is read when it is asked for.
"""

import contextlib
import fcntl
import io
import os
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import lru_cache, partial
from itertools import chain, pairwise, takewhile

from drumline.data.files.listing import Portion
from drumline.data.files.ranges import RangeReader
from drumline.data.files.s3 import S3Storage
from drumline.data.formats.csv.syntax import LOOKAHEAD_BYTES
from drumline.places.storage import BUFFER_BYTES, File, Storage
from drumline.s3.client import REQUESTS_AT_ONCE
from drumline.system import linux

BLOCK_BYTES = 8 << 20
_REMOTE_BYTES = 3 * BLOCK_BYTES  # They lie in the executor's own memory.
# With memory to borrow, it holds two whole portions, and fetches each as two halves.
WIDE_BYTES, _HALVED_BYTES = 13 * BLOCK_BYTES, 6 * BLOCK_BYTES
_LOCAL_BYTES = 12 * BLOCK_BYTES  # They lie in the page cache.
_LOCAL_THREADS = 2
_LEAST_LOCAL_BYTES = 256 << 10  # If it is cached, a smaller file is parsed as soon as a thread is woken.
_MARGIN_BYTES = 4 * BUFFER_BYTES  # For a header, or the rest of a record.
_PIPE_BYTES = 2**18


@dataclass(eq=False)
class _Block:
    portion: int
    file: File
    span: range
    data: "Future[bytes] | None" = None


class ReadAhead:
    """A storage for one task, which will open these portions' files in this order. Close it afterwards."""

    def __init__(self, storage: Storage, portions: Sequence[Portion], is_wide: bool = False) -> None:
        self._storage, self.is_local = storage, storage.is_local
        self.find, self.list = storage.find, storage.list
        self._fetch = storage.read if isinstance(storage, S3Storage) else _into_page_cache
        is_wide, self._portions = is_wide and not self.is_local, portions
        self._room_bytes = _LOCAL_BYTES if self.is_local else WIDE_BYTES if is_wide else _REMOTE_BYTES
        self._head: _Block | None = None  # Of the latest file, for each of its portions.
        self._threads = ThreadPoolExecutor(_LOCAL_THREADS if self.is_local else REQUESTS_AT_ONCE)
        self._unopened: dict[File, deque[int]] = defaultdict(deque)
        self._started, self._waiting = deque[_Block](), deque[_Block]()
        is_at_hand: dict[File, bool] = {}
        for number, portion in enumerate(portions):
            if self.is_local and portion.file not in is_at_hand:
                is_at_hand[portion.file] = portion.file.size <= _LEAST_LOCAL_BYTES or _seems_cached(
                    portion.file
                )
            if portion.file.size and not is_at_hand.get(portion.file):
                self._unopened[portion.file].append(number)
                self._waiting += (_Block(number, portion.file, span) for span in _spans(portion, is_wide))

    def close(self) -> None:
        self._threads.shutdown(wait=False, cancel_futures=True)
        self._started.clear()

    @contextlib.contextmanager
    def open(self, file: File) -> Iterator[io.BufferedReader]:
        portion = self._unopened[file].popleft() if self._unopened.get(file) else None
        if portion is not None and (first := next((b for b in self._blocks() if b.portion >= portion), None)):
            self._go_to(first)
        if portion is None or self.is_local:
            with self._storage.open(file) as stream:
                yield stream
        else:
            reader = RangeReader(partial(self._fetch, file), file.size, partial(self._fetched, portion))
            yield io.BufferedReader(reader, BUFFER_BYTES)

    def _fetched(self, portion: int, position: int, is_progress: bool) -> memoryview | None:
        """The bytes from there to the end of their block. A mere look ahead gives up no block."""
        # A reader first looks for the end of its portion.
        is_progress &= position < self._portions[portion].stop - 1
        blocks = self._blocks() if is_progress else iter(self._started)
        own = takewhile(lambda block: block.portion == portion, blocks)
        if (block := next((each for each in own if position in each.span), None)) is None:
            return None
        if is_progress:
            self._go_to(block)
        assert block.data
        return memoryview(block.data.result())[position - block.span.start :]

    def _blocks(self) -> Iterator[_Block]:
        return chain(self._started, self._waiting)

    def _go_to(self, block: _Block) -> None:
        """Drops the blocks before it, and starts as many as there is room for."""
        while (first := (self._started or self._waiting)[0]) is not block:
            (self._started or self._waiting).popleft()
            if first.data and first is not self._head:
                first.data.cancel()
        room_bytes = self._room_bytes - sum(len(each.span) for each in self._started)
        while self._waiting and len(self._started) < REQUESTS_AT_ONCE:
            if (room_bytes := room_bytes - len(self._waiting[0].span)) < 0:
                return
            self._started.append(block := self._waiting.popleft())
            if (head := self._head) and (head.file, head.span) == (block.file, block.span):
                block.data = head.data
                continue
            is_head = not self.is_local and block.span == range(_MARGIN_BYTES)
            fetch = partial(_remembered, self._fetch) if is_head else self._fetch
            block.data = self._threads.submit(fetch, block.file, block.span)
            self._head = block if is_head else head


@lru_cache(maxsize=4)
def _remembered(fetch: Callable[[File, range], bytes], file: File, span: range) -> bytes:
    """For a header, since an executor's next task is usually of the same file."""
    return fetch(file, span)


def _spans(portion: Portion, is_wide: bool) -> Iterator[range]:
    """In the order of a text reader: the header, the first record of the next portion, and then the body."""
    size = portion.file.size
    start, stop = max(portion.start - 1, 0), min(portion.stop + _MARGIN_BYTES, size)
    if start:
        yield range(min(_MARGIN_BYTES, size))
    look = range(portion.stop - 1, min(stop + LOOKAHEAD_BYTES, size))
    # If there is room for all of the body, its last block has that record too.
    if portion.stop - portion.start <= (_HALVED_BYTES if is_wide else BLOCK_BYTES):
        middle = (start + stop + BLOCK_BYTES) // 2 // BLOCK_BYTES * BLOCK_BYTES
        middles = [middle] if stop - start > 2 * BLOCK_BYTES else []
        yield from (range(*each) for each in pairwise([start, *middles, look.stop]))
        return
    if portion.stop < size:
        yield look
    # Stores keep objects in parts, usually of this size. A range across two of them may cost the store both.
    step = 4 * BLOCK_BYTES if is_wide else BLOCK_BYTES
    bounds = start, *range(start - start % BLOCK_BYTES + step, stop, step), stop
    yield from (range(*each) for each in pairwise(bounds))


def _seems_cached(file: File) -> bool:
    """Fetching a cached file again took a twentieth of a scan."""
    try:
        with io.FileIO(file.path) as source:
            return linux.cached_bytes(source.fileno()) >= file.size
    except OSError:
        return False


def _into_page_cache(file: File, span: range) -> bytes:
    """This copies nothing. `posix_fadvise` would read only as far as the kernel does by itself.

    `sendfile` would count as a write, and so be taken for one of a user's function.
    """
    with contextlib.suppress(OSError), contextlib.ExitStack() as files:
        ends: list[int | str] = [*os.pipe(), file.path, os.devnull]
        out, into, source, sink = (
            files.enter_context(io.FileIO(*each)).fileno() for each in zip(ends, "rwrw", strict=True)
        )
        with contextlib.suppress(OSError):
            fcntl.fcntl(into, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
        while span and (size := os.splice(source, into, len(span), offset_src=span.start)):
            span = span[os.splice(out, sink, size) :]
    return b""
