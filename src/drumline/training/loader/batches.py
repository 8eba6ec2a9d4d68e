"""A member's batches. It blocks, and keeps no thread: the member's node does the reading ahead."""

import contextlib
from collections import deque
from collections.abc import Iterator
from itertools import islice, takewhile
from typing import Any

from drumline.rpc.channel import Channel
from drumline.runtime.context import current_worker
from drumline.training.loader.arrays import join
from drumline.training.loader.blocks import Arrays
from drumline.training.loader.messages import CountRows, RowTicket
from drumline.training.loader.plan import Rules
from drumline.training.loader.reader import EpochEnd, Recipient, RowBatch, RowReader
from drumline.training.loader.resizing import Resizes, batches_before, rows_before

BUFFERS_AHEAD = 6
MOST_AT_ONCE, MOST_BYTES_AT_ONCE = 16, 2**19  # Batches that are made together.
READ_AHEAD_SHARE = 1 / 4  # The most of a store that its members' reading ahead may fill.


class Batches:
    """One pass over the rest of an epoch, in the same batches wherever it starts.

    `rows` is the length of the batch that it yielded last. `steps` is the number of the epoch's batches since
    its last change of size. All ranks know it by their last batch, or else none ever does.
    """

    def __init__(
        self, reader: RowReader, rules: Rules, rank: int, size: int, start_step: int, most_ahead_bytes: int
    ) -> None:
        self.rows = 0
        self.steps: int | None = None
        self._reader = reader
        self._rules = rules
        self._rank = rank
        self._size = size
        buffer_bytes = max(rules.buffer_bytes, rules.ranges_per_buffer * rules.chunk_limit)
        reader.batch_rows, ahead = size, reader.ahead
        ahead.near_bytes, ahead.most_bytes = BUFFERS_AHEAD * buffer_bytes, most_ahead_bytes
        ahead.takes_spares = reader.epochs is not None
        self._making = self._make(reader.row // size, start_step)
        self._made: deque[Any] = deque()  # Each is a `RowBatch`, or the error that came in its place.
        self._may_wait, self._given = True, 0

    def __iter__(self) -> Iterator[Arrays]:
        made = self._made
        while made or self._make_several():
            if isinstance(batch := made.popleft(), Exception):
                raise batch
            (self.rows, arrays), self._given = batch, self._given + 1
            yield arrays

    def prepare(self) -> Arrays | None:
        """Make the next batch now, if its rows are here."""
        if not self._made:
            self._make_ready(1)
        return self._made[0].arrays if self._made and isinstance(self._made[0], RowBatch) else None

    def _make_several(self) -> bool:
        """A step evicts this code from the caches, so the first batch costs far more than the next.

        The runs end at multiples of a power of two, so that all ranks pay in the same steps.
        """
        if not (first := next(self._making, None)):
            return False
        self._made.append(first)
        size = max(self._reader.ahead.batch_bytes, sum([each.nbytes for each in first.arrays.values()]), 1)
        run = min(MOST_AT_ONCE, 2 ** (MOST_BYTES_AT_ONCE // size // 2).bit_length())
        self._make_ready(run - self._given % run - 1)
        return True

    def _make_ready(self, count: int) -> None:
        """Only of rows that are here. An error is kept until its batch is due."""
        self._may_wait = False
        try:
            self._made.extend(takewhile(bool, islice(self._making, count)))
        except Exception as error:
            self._made.append(error)
        self._may_wait = True

    def _make(self, step: int, start_step: int) -> Iterator[RowBatch | None]:
        """Yields None where it would have to wait and may not. Batches before `start_step` are dropped."""
        rules, size, reader = self._rules, self._size, self._reader
        # An epoch's last batches may be cut again to equal lengths. Hold a batch until it cannot be one.
        following = (rules.tail_steps(size) - 1) * size + rules.fewest_batch_rows
        held: deque[RowBatch] = deque()
        for cut in self._cut():
            if cut is None:
                yield None
            elif isinstance(cut, RowBatch):
                held.append(cut)
                while held and held[0].length == size and step * size + following <= reader.known_rows:
                    batch, step = held.popleft(), step + 1
                    if step > start_step:
                        yield batch
            else:
                lengths = rules.batch_lengths(cut.rows, self._rank, size, step)
                if rules.tail_steps(size) > 1:  # Otherwise a rank may have yielded its last batch already.
                    self.steps = step + len(lengths)
                yield from islice(_recut(held, lengths, reader.no_rows(cut)), max(0, start_step - step), None)

    def _cut(self) -> Iterator[RowBatch | EpochEnd | None]:
        """Full batches, then any rows that are left, then the epoch's end."""
        size = self._size
        begun: list[Arrays] = []  # The parts of a batch that spans buffers.
        begun_rows = 0
        while not isinstance(taken := self._reader.take(self._may_wait), EpochEnd):
            if taken is None or (taken.length == size and not begun):
                yield taken
                continue
            length, arrays = taken
            columns, at = list(arrays.items()), 0
            if begun:
                at = min(length, size - begun_rows)
                begun.append({name: values[:at] for name, values in columns})
                begun_rows += at
                if begun_rows < size:
                    continue
                batch, begun, begun_rows = join(begun), [], 0
                yield RowBatch(size, batch)
            while (end := at + size) <= length:
                yield RowBatch(size, {name: values[at:end] for name, values in columns})
                at = end
            if at < length:
                begun, begun_rows = [{name: values[at:] for name, values in columns}], length - at
        if begun:
            yield RowBatch(begun_rows, join([*begun, self._reader.no_rows(taken)]))
        yield taken


def _recut(held: deque[RowBatch], lengths: list[int], no_rows: Arrays) -> Iterator[RowBatch]:
    """An epoch's last batches. Only those whose rows change are copied."""
    kept = 0
    while held and held[0].length == lengths[kept]:
        yield held.popleft()
        kept += 1
    rest, at = join([*(batch.arrays for batch in held), no_rows]), 0
    for length in lengths[kept:]:
        yield RowBatch(length, join([{name: values[at : at + length] for name, values in rest.items()}]))
        at += length


class Loader:
    """Owns one rank's reader for one dataset, and keeps it across epochs so that it can read ahead."""

    def __init__(self, ticket: RowTicket, rank: int, on_node: int = 1) -> None:
        """`on_node` counts the node's ranks, which may be more than its slots."""
        worker = current_worker()
        self._recipient = Recipient(ticket, rank, worker.key, worker.store)
        share_of_node = max(1, worker.lease.slots) / max(
            on_node * max(1, worker.lease.slots), worker.node.slots
        )
        self._most_ahead_bytes = int(worker.node.store_capacity * share_of_node * READ_AHEAD_SHARE)
        self.is_flat = False  # Whether the next pass gives `Lists`.
        self._reader: RowReader | None = None
        self._batches: Batches | None = None
        self._epoch_rows: int | None = None

    def count_rows(self, epoch: int) -> int:
        """Of the whole epoch. The first call waits until all rows have been made."""
        ticket = self._recipient.ticket
        if self._epoch_rows is None:
            with contextlib.closing(Channel.open(ticket.address, self._recipient.key)) as channel:
                self._epoch_rows = channel.call(CountRows(ticket.topic, epoch))
        return self._epoch_rows

    def count_batches(self, epoch: int, size: int, resizes: Resizes) -> int:
        rows = max(0, self.count_rows(epoch) - rows_before(resizes))
        return batches_before(resizes) + self._recipient.ticket.rules.steps(rows, size)

    def count_batch_rows(self, epoch: int, size: int, step: int, resizes: Resizes) -> int:
        """All ranks' rows in the batch in hand. It waits only for batches of one or two rows."""
        rules, step = self._recipient.ticket.rules, step - batches_before(resizes)
        if (tail := rules.tail_steps(size)) == 1 or (self._batches and self._batches.steps):
            rows = max(0, self.count_rows(epoch) - rows_before(resizes))
            if step >= rules.steps(rows, size) - tail:
                return sum(rules.batch_lengths(rows, rank, size, step)[0] for rank in range(rules.workers))
        return size * rules.workers

    def batches(
        self, epoch: int, epochs: int | None, size: int, start_step: int, resizes: Resizes = ()
    ) -> Batches:
        """Every rank gets the same number of batches. With `epochs=None`, rows are kept for another pass."""
        rules, start_step = self._recipient.ticket.rules, start_step - batches_before(resizes)
        reader, position = self._reader, (epoch, rules.first_step_read(start_step, size) * size, epochs)
        if (
            reader is None
            or (reader.epoch, reader.row, reader.epochs) != position
            or epochs is None
            or reader.is_flat != self.is_flat
        ):
            self.close()
            self._reader = reader = RowReader(self._recipient, *position, resizes, self.is_flat)
        self._batches = Batches(reader, rules, self._recipient.rank, size, start_step, self._most_ahead_bytes)
        return self._batches

    def is_last(self, step: int, resizes: Resizes) -> bool:
        """Of the newest pass's batch in hand. It never waits, and is False for batches of one or two rows."""
        return bool(self._batches and self._batches.steps == step + 1 - batches_before(resizes))

    def prepare(self) -> Arrays | None:
        """Prepare the newest pass's next batch. An abandoned pass shares its reader, so it must not."""
        return None if self._batches is None else self._batches.prepare()

    def close(self) -> None:
        if self._reader is not None:
            self._reader.close()
            self._reader = None
