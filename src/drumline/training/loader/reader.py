"""One rank's rows from a position onward, buffer by buffer, with the node reading ahead."""

import select
import time
from collections import deque
from collections.abc import Iterator
from functools import lru_cache
from itertools import chain, takewhile
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from drumline.errors import OutOfSpaceError
from drumline.protocol.store_messages import OwnNodeError, UnreadableError
from drumline.rpc.channel import Channel
from drumline.rpc.failure import Failure
from drumline.rpc.frames import ConnectionLostError
from drumline.rpc.idle import is_readable
from drumline.storage.object_client import Gathering, Store
from drumline.training.loader.arrays import Slab, SlabLayout, arrange, as_lists, no_rows
from drumline.training.loader.blocks import Arrays, Columns, Records
from drumline.training.loader.buffer_read import BufferRead, Scratch
from drumline.training.loader.messages import AskForRows, RowsAwaited, RowsReached, RowsUnreadable, RowTicket
from drumline.training.loader.read_ahead import LARGEST_GROUP, ReadAhead
from drumline.training.loader.resizing import Resizes

MOST_ORDERED_ROWS = 2**19  # In the orders that are kept for later buffers, at 8 bytes each.
BUFFERS_KNOWN_AHEAD = 16  # All ranks ask at once, and the driver answers them in turn.
MOST_OPEN_SPARES = 3
FEWEST_ROWS_COPIED = 256  # At a time: each copy has a fixed cost for every column.
LARGEST_SLAB_BYTES = 32 * 2**20  # A batch size may be far more than there are rows.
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

    `epoch` and `row` say what `take` returns next. After any failure, it asks again for what has not arrived,
    unless its own node is out of reach: nobody else would notice that, so it raises `OwnNodeError`.
    """

    def __init__(
        self,
        recipient: Recipient,
        epoch: int,
        row: int,
        epochs: int | None,
        resizes: Resizes,
        is_flat: bool = False,
    ) -> None:
        self.epoch, self.row, self.epochs = epoch, row, epochs
        self.known_rows = 0  # Every rank has at least this many in the epoch of the rows taken last.
        self.ahead, self.is_flat = ReadAhead(), is_flat
        self.batch_rows = 1
        self._recipient = recipient
        self._resizes = {epoch: resizes}
        self._channel: Channel | None = None
        self._unreadable: Failure | None = None
        self._coming: deque[BufferRead | EpochEnd] = deque()
        self._to_ask: tuple[int, int] | None = epoch, row  # None after the last epoch.
        self._asked: int | None = None  # The id of the call for `_to_ask`.
        self._slabs: Iterator[RowBatch] = iter(())  # The rest of the current buffer.
        self._spares: dict[Gathering, list[BufferRead]] = {}  # Those that the node has not answered.
        self._scratch = Scratch()
        self._begun: Slab | None = None  # A batch that the next buffer will go on with.
        self._owes_reads = False
        self._slab_layout = lru_cache(maxsize=4)(SlabLayout)
        # An epoch's buffers have few lengths, and drawing an order costs more than applying it.
        self._orders: dict[tuple[int, int, int], NDArray[np.intp]] = {}  # Least recently used first.

    def take(self, may_wait: bool = True) -> RowBatch | EpochEnd | None:
        """None if it would have to wait and may not. The driver ends the gang if rows cannot be had."""
        pause_s = FIRST_RETRY_S
        while True:
            try:
                if rows := next(self._slabs, None):
                    self.row += rows.length
                    return rows
                if not may_wait and not self._is_ready():
                    return None
                if end := self._take_buffer(self._channel or self._connect()):
                    return end
                continue
            except OwnNodeError:
                self.close()
                self._recipient.store.check_node()
            except (UnreadableError, ConnectionLostError) as error:
                self._recover(error)
            if may_wait:
                time.sleep(pause_s)
            pause_s = min(2 * pause_s, LONGEST_RETRY_S)

    def no_rows(self, end: EpochEnd) -> Arrays:
        return as_lists(no_rows(end.columns), end.columns if self.is_flat else ())

    def close(self) -> None:
        self._slabs, self._begun = iter(()), None
        self._hang_up(0)
        self._to_ask = self.epoch, self.row

    def _recover(self, error: Exception) -> None:
        """The rows that are here stay, so the gang trains on while lost ones are made again."""
        if isinstance(error, UnreadableError):
            self._unreadable = Failure(type(error).__name__, str(error))
        reads = ((at, read) for at, read in enumerate(self._coming) if isinstance(read, BufferRead))
        self._hang_up(next((at for at, read in reads if not read.has_arrived()), len(self._coming)))

    def _hang_up(self, kept: int) -> None:
        self._spares.clear()
        self.ahead.begin_slowly()
        while len(self._coming) > kept:
            if isinstance(read := self._coming.pop(), BufferRead):
                self._to_ask = read.epoch, read.buffer.first_row
                if read.gathering is not None:
                    read.gathering.cancel()
        if self._channel is not None:
            self._channel.close()
            self._channel = None

    def _is_ready(self) -> bool:
        if self._channel is None or not self._coming:
            return False
        return isinstance(first := self._coming[0], EpochEnd) or first.done

    def _connect(self) -> Channel:
        ticket = self._recipient.ticket
        self._channel = channel = Channel.open(ticket.address, self._recipient.key)
        self._asked = None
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
                self.ahead.begin_slowly()
                channel.notify(RowsAwaited(self._recipient.ticket.topic, self._recipient.rank))
                _wait_for_any(channel)
            elif isinstance(first := self._coming[0], EpochEnd):
                if self._begun:
                    self._slabs = self._end_begun()
                    return None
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
                if not (first.done or _wait_for_any(first.gathering, channel, timeout_s=CHECK_NODE_AFTER_S)):
                    self._recipient.store.check_node()

    def _begin_buffer(self, channel: Channel, read: BufferRead) -> None:
        buffer, self.known_rows = read.buffer, read.known_rows
        if part := buffer.part:
            order = self._buffer_order(self.epoch, part.rank, part.rows)[part.skipped :][: buffer.rows]
        else:
            order = self._buffer_order(self.epoch, self._recipient.rank, buffer.rows)
        is_plain = len(segments := read.records()) == 1 and segments[0].layout.columns == read.columns
        if is_plain:
            self._slabs = self._pick(segments[0], order, buffer.first_row)
        else:
            arrays = as_lists(arrange(segments, read.columns, order), read.columns if self.is_flat else ())
            self._slabs = map(self._unread, [arrays], [buffer.first_row], [buffer.rows])
        if self._begun and not (is_plain and self._begun.layout.block is segments[0].layout):
            self._slabs = chain(self._end_begun(), self._slabs)
        self._coming.popleft()  # The buffer is unpinned once its last slab is copied.
        self.ahead.took(buffer.size, time.monotonic())
        self.ahead.batch_bytes = self.batch_rows * buffer.size // (part or buffer).rows
        if read.ends_answer:
            self._report(channel, self.epoch, buffer.first_row + buffer.rows)
        # This step has done enough, if the next has little to do and is in good time.
        self._owes_reads = (
            is_plain
            and self.ahead.is_steady
            and self.row + 3 * self._slab_rows < buffer.first_row + buffer.rows
        )
        if not self._owes_reads:
            self._read_ahead(channel)

    def _buffer_order(self, *key: *tuple[int, int, int]) -> NDArray[np.intp]:
        """By epoch, rank and rows. Most buffers have one of a few lengths."""
        orders, order = self._orders, self._orders.pop(key, None)
        if order is None:
            while orders and (len(orders) > 3 or key[2] + sum(map(len, orders.values())) > MOST_ORDERED_ROWS):
                del orders[next(iter(orders))]
            order = self._recipient.ticket.rules.buffer_order(*key)
        orders[key] = order
        return order

    @property
    def _slab_rows(self) -> int:
        return self.batch_rows * -(-FEWEST_ROWS_COPIED // self.batch_rows)

    def _end_begun(self) -> Iterator[RowBatch]:
        begun, self._begun = self._begun, None
        return iter([RowBatch(begun.rows, begun.arrays(self.is_flat))] if begun else [])

    def _pick(self, records: Records, order: NDArray[np.intp], first_row: int) -> Iterator[RowBatch]:
        """A slab at a time, so that each is still in the cache when it is used, and no step is long.

        A slab that is one batch may span buffers.
        """
        rows, count = self._slab_rows, len(order)
        spans = rows == self.batch_rows and rows * records.rows.itemsize <= LARGEST_SLAB_BYTES
        layout = self._slab_layout(records.layout, rows if spans else min(rows, count))
        while (read := self.row - first_row) < count:
            start = read - self.row % rows
            if start > 0:
                self._work_ahead(rows / max(rows, count - read - rows))
            slab, self._begun = self._begun or Slab(layout), None
            slab.add(records, order[max(0, start) : start + rows])
            if spans and start + rows > count:
                self._begun = slab
                return
            end = first_row + min(start + rows, count)
            yield self._unread(slab.arrays(self.is_flat), end - slab.rows, slab.rows)

    def _work_ahead(self, share: float) -> None:
        """Unpack this share of what is left of the next buffer."""
        try:
            if self._owes_reads and self._channel:
                self._owes_reads = False
                return self._read_ahead(self._channel)
            # An answer may hold only one buffer. To lengthen a short queue, ask more than once for each.
            is_short = len(self._coming) < BUFFERS_KNOWN_AHEAD // 2
            if is_short and self._channel and is_readable(self._channel.sock):
                self._read_ahead(self._channel)
            for read in self._coming:
                if isinstance(read, BufferRead):
                    return read.unpack_ahead(share)
        except OwnNodeError:
            raise
        except (UnreadableError, ConnectionLostError) as error:
            self._recover(error)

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
        self._settle_spares()
        store, reads = self._recipient.store, [read for read in self._coming if isinstance(read, BufferRead)]
        if self._asked is None and self._to_ask is not None and self._knows_too_few(reads, self._to_ask[0]):
            topic, resizes = self._recipient.ticket.topic, self._resizes.get(self._to_ask[0], ())
            self._asked = channel.begin(AskForRows(topic, self._recipient.rank, *self._to_ask, resizes))
        for place, read in enumerate(reads):
            if read.needs_heap:
                read.advance(store)
            if read.gathering is None and not self._start(reads, place):
                break

    def _knows_too_few(self, reads: list[BufferRead], epoch: int) -> bool:
        if len(self._coming) <= BUFFERS_KNOWN_AHEAD:
            return True
        return epoch <= self.epoch + 1 and any(read.gathering for read in reads[-LARGEST_GROUP:])

    def _start(self, reads: list[BufferRead], place: int) -> bool:
        sizes = [read.buffer.size for read in reads]
        if (group := self.ahead.next_group(sizes, place, reads[place].needs_heap)) is None:
            return False
        if group.is_spare and len(self._spares) == MOST_OPEN_SPARES:
            return False
        others = reads[place + 1 : place + group.buffers]
        started = [reads[place], *takewhile(lambda read: not (read.gathering or read.needs_heap), others)]
        gathering = BufferRead.start(self._recipient.store, started, group)
        if group.is_spare:
            self._spares[gathering] = started
        return True

    def _settle_spares(self) -> None:
        for gathering in [each for each in self._spares if each.done()]:
            try:
                gathering.result()
            except OutOfSpaceError:
                self.ahead.refused()
                for read in self._spares[gathering]:
                    read.gathering = None
            for read in self._spares.pop(gathering):
                read.may_be_refused = False

    def _receive(self, channel: Channel, call_id: int) -> None:
        assert self._to_ask is not None
        answer, epoch = channel.finish(AskForRows, call_id), self._to_ask[0]
        self._asked = None
        self._coming += [
            BufferRead(buffer, answer, epoch, self._scratch, self._reads_next(epoch))
            for buffer in answer.buffers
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
