"""One rank's rows from a position onward, buffer by buffer, with the node reading ahead."""

import select
import time
from bisect import bisect_right
from collections import deque
from collections.abc import Iterator
from functools import lru_cache
from itertools import accumulate, islice
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from drumline.protocol.store_messages import OwnNodeError, UnreadableError
from drumline.rpc.channel import Channel
from drumline.rpc.frames import ConnectionLostError
from drumline.rpc.idle import is_readable
from drumline.storage.object_client import Gathering, Store
from drumline.training.loader.arrays import Picker, arrange
from drumline.training.loader.blocks import Arrays, BlockLayout, Columns
from drumline.training.loader.buffer_read import BufferRead, Scratch
from drumline.training.loader.messages import AskForRows, RowsAwaited, RowsReached, RowsUnreadable, RowTicket
from drumline.training.loader.resizing import Resizes

BUFFERS_KNOWN_AHEAD = 16  # All ranks ask at once, and the driver answers them in turn.
UNHURRIED_FROM = 2  # From this place in the queue, the node paces its reads to the rate of training.
PAIRED_FROM = 4  # Those this far down are read two at a time, which halves the requests.
MOST_GATHERS = 16  # Each has a connection to the node.
# All ranks decompress in the same steps, since a step lasts as long as its slowest rank's.
UNPACK_EVERY_ROWS = 2048
FIRST_RETRY_S, LONGEST_RETRY_S = 0.005, 0.2
CHECK_NODE_AFTER_S = 5.0  # TCP may take a quarter of an hour to give up on a request.


class Recipient(NamedTuple):
    ticket: RowTicket
    rank: int
    key: bytes
    store: Store


class RowBatch(NamedTuple):
    length: int
    arrays: Arrays


class EpochEnd(NamedTuple):
    rows: int  # Over all ranks.
    columns: Columns


class RowReader:
    """Owns one rank's connection to the row service, and its reads from the node.

    `epoch` and `row` say what `take` returns next. After any failure, it reads again from there, unless
    its own node is out of reach: nobody else would notice that, so it raises `OwnNodeError`.
    """

    def __init__(
        self, recipient: Recipient, epoch: int, row: int, epochs: int | None, resizes: Resizes
    ) -> None:
        self.epoch, self.row, self.epochs = epoch, row, epochs
        self.known_rows = 0  # Every rank has at least this many in the epoch of the rows taken last.
        self.ahead_bytes = 0
        self.piece_rows = 1
        self._recipient = recipient
        self._resizes = {epoch: resizes}
        self._channel: Channel | None = None
        self._unreadable: str | None = None
        self._coming: deque[BufferRead | EpochEnd] = deque()
        self._to_ask: tuple[int, int] | None = None  # An epoch and a row, or None after the last epoch.
        self._asked: int | None = None  # The id of the call for `_to_ask`.
        self._pieces: Iterator[RowBatch] = iter(())  # The rest of the current buffer.
        # It doubles with each buffer. At a start, all ranks' later buffers would delay the first ones.
        self._most_gathers = 1
        self._scratch = Scratch()
        self._picker = lru_cache(maxsize=4)(Picker)
        # An epoch's buffers have few lengths, and drawing an order costs more than applying it.
        self._buffer_order = lru_cache(maxsize=4)(recipient.ticket.rules.buffer_order)

    def take(self, may_wait: bool = True) -> RowBatch | EpochEnd | None:
        """None if it would have to wait and may not. The driver ends the gang if rows cannot be had."""
        pause_s = FIRST_RETRY_S
        while True:
            try:
                if rows := next(self._pieces, None):
                    self.row += rows.length
                    return rows
                if not may_wait and not self._is_ready():
                    return None
                if end := self._take_buffer(self._channel or self._connect()):
                    return end
                continue
            except UnreadableError as error:
                self._unreadable = error.source
            except OwnNodeError:
                self.close()
                self._recipient.store.check_node()
            except ConnectionLostError:
                pass
            self.close()
            if may_wait:
                time.sleep(pause_s)
            pause_s = min(2 * pause_s, LONGEST_RETRY_S)

    def close(self) -> None:
        self._pieces, self._most_gathers = iter(()), 1
        while self._coming:
            read = self._coming.pop()
            if isinstance(read, BufferRead) and read.gathering is not None:
                read.gathering.cancel()
        if self._channel is not None:
            self._channel.close()
            self._channel = None

    def _is_ready(self) -> bool:
        return bool(self._coming) and (isinstance(first := self._coming[0], EpochEnd) or first.done)

    def _connect(self) -> Channel:
        ticket = self._recipient.ticket
        self._channel = channel = Channel.open(ticket.address, self._recipient.key)
        self._to_ask, self._asked = (self.epoch, self.row), None
        if self._unreadable is not None:
            channel.notify(RowsUnreadable(ticket.topic, self._unreadable))
            self._unreadable = None
        self._report(channel, self.epoch, self.row)
        return channel

    def _take_buffer(self, channel: Channel) -> EpochEnd | None:
        while True:
            if not self._coming:
                self._read_ahead(channel)
            if not self._coming:
                channel.notify(RowsAwaited(self._recipient.ticket.topic, self._recipient.rank))
                _wait_for_any(channel)
            elif isinstance(first := self._coming[0], EpochEnd):
                if self._reads_next(self.epoch):
                    self._report(channel, self.epoch + 1, 0)
                self.epoch, self.row = self.epoch + 1, 0
                self._coming.popleft()
                return first
            elif first.done:
                self._begin_buffer(channel, first)
                return None
            else:
                self._read_ahead(channel)
                if not _wait_for_any(first.gathering, channel, timeout_s=CHECK_NODE_AFTER_S):
                    self._recipient.store.check_node()

    def _begin_buffer(self, channel: Channel, read: BufferRead) -> None:
        buffer, self.known_rows = read.buffer, read.known_rows
        if part := buffer.part:
            order = self._buffer_order(self.epoch, part.rank, part.rows)[part.skipped :][: buffer.rows]
        else:
            order = self._buffer_order(self.epoch, self._recipient.rank, buffer.rows)
        if plain := read.plain_records():
            self._pieces = self._pick(*plain, order, buffer.first_row)
        else:
            arrays = arrange(read.decode(), read.columns, order)
            self._pieces = iter([self._unread(arrays, buffer.first_row, buffer.rows)])
        read.gathering = None  # The buffer is unpinned once its last piece is copied.
        if read.ends_answer:
            self._report(channel, self.epoch, buffer.first_row + buffer.rows)
        self._coming.popleft()
        self._most_gathers = min(2 * self._most_gathers, MOST_GATHERS)
        self._read_ahead(channel)

    def _pick(
        self, layout: BlockLayout, records: NDArray[np.void], order: NDArray[np.intp], first_row: int
    ) -> Iterator[RowBatch]:
        """A piece at a time, so that each is still in the cache when it is used, and no step is long."""
        while (read := self.row - first_row) < len(order):
            start = read - self.row % self.piece_rows
            piece = order[max(0, start) : start + self.piece_rows]
            if self.row % UNPACK_EVERY_ROWS < self.piece_rows:
                self._work_ahead(max(UNPACK_EVERY_ROWS, self.piece_rows) / (len(order) - read))
            arrays = self._picker(layout, len(piece)).pick(records, piece)
            yield self._unread(arrays, first_row + max(0, start), len(piece))

    def _work_ahead(self, share: float) -> None:
        """Decompress this share of what is left of the next buffer."""
        assert self._channel is not None
        # An answer may hold only one buffer. To lengthen a short queue, ask more than once for each buffer.
        if len(self._coming) < BUFFERS_KNOWN_AHEAD // 2 and is_readable(self._channel.sock):
            self._read_ahead(self._channel)
        for read in islice((read for read in self._coming if isinstance(read, BufferRead)), 1):
            read.unpack_ahead(min(1, share))

    def _unread(self, arrays: Arrays, first_row: int, rows: int) -> RowBatch:
        """Sliced only after copying, so that a resumed run's batches are aligned like a clean one's."""
        if skipped := self.row - first_row:
            arrays = {name: values[skipped:] for name, values in arrays.items()}
        return RowBatch(rows - skipped, arrays)

    def _read_ahead(self, channel: Channel) -> None:
        if is_readable(channel.sock):
            if self._asked is None:
                raise ConnectionLostError("the driver hung up")
            self._receive(channel, self._asked)
        if self._asked is None and self._to_ask is not None and len(self._coming) <= BUFFERS_KNOWN_AHEAD:
            topic, resizes = self._recipient.ticket.topic, self._resizes.get(self._to_ask[0], ())
            self._asked = channel.begin(AskForRows(topic, self._recipient.rank, *self._to_ask, resizes))
        store, reads = self._recipient.store, [read for read in self._coming if isinstance(read, BufferRead)]
        sizes = accumulate(read.buffer.size for read in reads[: self._most_gathers])
        fitting = reads[: max(1, bisect_right(list(sizes), self.ahead_bytes))]
        for place, read in enumerate(fitting):
            read.advance(store)
            if read.gathering is not None:
                continue
            if read.needs_heap or place < PAIRED_FROM:
                BufferRead.start(store, [read], is_ahead=place >= UNHURRIED_FROM and not read.needs_heap)
            elif len(pair := fitting[place : place + 2]) == 2:
                BufferRead.start(store, pair, is_ahead=True)

    def _receive(self, channel: Channel, call_id: int) -> None:
        assert self._to_ask is not None
        answer, epoch = channel.finish(AskForRows, call_id), self._to_ask[0]
        self._asked = None
        self._coming += [
            BufferRead(buffer, answer, self._scratch, self._reads_next(epoch)) for buffer in answer.buffers
        ]
        if answer.epoch_rows is None:
            self._to_ask = epoch, answer.buffers[-1].first_row + answer.buffers[-1].rows
        else:
            self._coming.append(EpochEnd(answer.epoch_rows, answer.columns))
            self._to_ask = (epoch + 1, 0) if self._reads_next(epoch) else None

    def _reads_next(self, epoch: int) -> bool:
        return self.epochs is not None and epoch + 1 < self.epochs

    def _report(self, channel: Channel, epoch: int, row: int) -> None:
        topic, resizes = self._recipient.ticket.topic, self._resizes.get(epoch, ())
        channel.notify(RowsReached(topic, self._recipient.rank, epoch, row, self.epochs, resizes))


def _wait_for_any(*sources: Channel | Gathering | None, timeout_s: float | None = None) -> bool:
    poll = select.poll()
    for source in sources:
        if source is not None:
            poll.register(source, select.POLLIN)
    return bool(poll.poll(timeout_s and 1000 * timeout_s))
