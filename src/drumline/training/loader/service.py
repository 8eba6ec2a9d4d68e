"""The driver's side of a gang's input: it has rows made in time, and tells each rank where its own are."""

import asyncio
import secrets
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

from drumline.data.block_stream import Block, BlockStream, Plan, open_block_stream
from drumline.errors import Error
from drumline.protocol.types import NodeInfo
from drumline.rpc.connection import Connection, spawn
from drumline.runtime.session import Session
from drumline.training.loader import chunks
from drumline.training.loader.locator import Locator
from drumline.training.loader.messages import (
    AskForRows,
    NextRows,
    RowsAwaited,
    RowsReached,
    RowsUnreadable,
    RowTicket,
)
from drumline.training.loader.plan import Rules
from drumline.training.loader.prefetch import EpochRow, PrefetchPolicy
from drumline.training.loader.versions import BLOCK_FORMATS, header_of, read_header
from drumline.training.loader.waiting import WaitingRoom

# Of all stores, for rows that are read once. Members read ahead into the stores too, and rows lie unevenly.
BUDGET_SHARE = 1 / 2
NODE_SHARE = 2 / 3  # Of one store. The free slots may all be on a few nodes.

_ENDED = "the training call has ended"


class _Question(NamedTuple):
    answer: asyncio.Future[Any]
    rank: int | None  # None if the driver asks, and wants only to know when the rows are ready.


async def open_rows(
    session: Session, plan: Plan, *, name: str, workers: int, seed: int, shuffle: bool, saved: bytes | None
) -> "RowService":
    """Pin the input files, or with `saved` take up a predecessor's record. No rows are made yet."""
    return RowService(session, *await open_blocks(session, plan, name, Rules(workers, seed, shuffle), saved))


async def open_blocks(
    session: Session, plan: Plan, name: str, rules: Rules, saved: bytes | None
) -> tuple[BlockStream, Rules]:
    """With `saved`, the rules are of the version that its run began with."""
    if saved is not None:
        rules, saved = read_header(saved, rules)
    encode = BLOCK_FORMATS[rules.version].encode
    compress = partial(chunks.compress, rules) if rules.chunk_bytes else None
    return await open_block_stream(session, plan, encode, name, saved, compress), rules


class RowService:
    """Owns a dataset's block stream, and answers a rank only when the window that it asks for is stored.

    It lives on the session's loop. `failed` gets the pipeline's first error as its result.
    """

    def __init__(self, session: Session, stream: BlockStream, rules: Rules) -> None:
        self._session, self._stream, self._rules = session, stream, rules
        self._loop = asyncio.get_running_loop()
        self.ticket = RowTicket(session.address, f"the training call {secrets.token_hex(8)}", self._rules)
        self.failed: asyncio.Future[BaseException] = self._loop.create_future()
        self.on_starved: Callable[[bool], None] = lambda starved: None

        self._starting: asyncio.Task[None] | None = None
        read_note = BLOCK_FORMATS[rules.version].read_note
        self._prefetch = PrefetchPolicy(rules, stream.known, lambda block: read_note(block.layout)[1])
        self._locators: dict[int, Locator] = {}
        self._located: dict[int, list[Block]] = {}  # The partitions that ranks are being told of.
        self._readers: dict[int, Connection] = {}  # By rank.
        self._waiting: WaitingRoom[_Question] = WaitingRoom(self._prefetch.plan, stream.ready)
        self._asked: dict[int, tuple[EpochRow, _Question]] = {}  # Each rank's open question.
        self._starved = False
        self._stopped_by: BaseException | None = None
        self._review: asyncio.Handle | None = None
        self._measure_stores()

        stream.failed.add_done_callback(lambda done: None if done.cancelled() else self._fail(done.result()))
        stream.on_change(self._on_change)
        self._subscriptions = [session.on_nodes(self._on_nodes)]
        requests = AskForRows, RowsAwaited, RowsReached, RowsUnreadable
        self._subscriptions.append(session.routes.subscribe(self.ticket.topic, requests, self.handle))

    @property
    def fingerprint(self) -> str:
        return self._stream.fingerprint

    def record(self) -> list[bytes]:
        """What a checkpoint must hold. The pieces, joined, are a successor's `saved`."""
        return [header_of(self._rules), *self._stream.record()]

    def estimate_rows(self) -> int | None:
        """The rows of an epoch, judged in the first one by the partitions that have been made."""
        if not self._prefetch.keeps(0):
            return None
        plan = self._prefetch.plan(0)
        return plan.forming.end_index * len(plan.order) // plan.forming.stop if plan.forming.stop else None

    async def near(self, epoch: int, step: int, batch_size: int | None) -> None:
        """Put every rank at this position, and return once its rows are ready."""
        row = self._rules.first_step_read(step, batch_size) * batch_size if batch_size else 0
        position = EpochRow(epoch, row * self._rules.workers)
        self._prefetch.restart(position)
        for rank in list(self._asked):
            self._dismiss(rank)
        self._waiting.add(_Question(ready := self._loop.create_future(), None), position)
        self._review_soon()
        await ready

    async def close(self) -> None:
        for unsubscribe in self._subscriptions:
            unsubscribe()
        if self._starting is not None:
            self._starting.cancel()
        self._stop(Error(_ENDED))
        self._stream.close()

    def handle(self, connection: Connection, request: Any) -> asyncio.Future[NextRows] | None:
        self._review_soon()
        match request:
            case AskForRows(rank=rank):
                self._readers[rank] = connection
                return self._ask(rank, EpochRow(request.epoch, request.row * self._rules.workers + rank))
            case RowsReached(rank=rank):
                row_index = request.row * self._rules.workers + rank
                self._prefetch.reached(rank, EpochRow(request.epoch, row_index), request.epochs)
            case RowsAwaited(rank=rank) if rank in self._asked:
                self._prefetch.awaits(rank, self._asked[rank][0])
            case RowsUnreadable():
                self._stream.unreadable(request.source)
        return None

    def _ask(self, rank: int, position: EpochRow) -> asyncio.Future[NextRows]:
        if rank in self._asked:
            self._dismiss(rank)
        question = _Question(self._loop.create_future(), rank)
        self._asked[rank] = position, question
        self._waiting.add(question, position)
        return question.answer

    def _dismiss(self, rank: int) -> None:
        """If the asker still lives, it will ask again."""
        _, question = self._asked.pop(rank)
        self._waiting.discard(question)
        question.answer.cancel()

    def _on_change(self, partitions: list[int]) -> None:
        for partition in partitions:
            self._located.pop(partition, None)
            if not self._stream.ready(partition):
                self._waiting.look_again()
        self._review_soon()

    def _on_nodes(self, joined: list[NodeInfo], died: list[NodeInfo]) -> None:
        # Disconnect the readers, so that they ask again and do not wait for a dead node's reads to time out.
        while died and self._readers:
            self._readers.popitem()[1].close()
        self._measure_stores()
        if self._starting is not None:
            self._review_soon()

    def _measure_stores(self) -> None:
        capacities = {id: node.store_capacity for id, node in self._session.nodes.items()}
        self._budget_bytes = int(sum(capacities.values()) * BUDGET_SHARE)
        self._node_limits = {id: int(capacity * NODE_SHARE) for id, capacity in capacities.items()}

    def _review_soon(self) -> None:
        if self._starting is None and self._stopped_by is None:
            self._starting = spawn(self._start())
        if self._review is None:
            self._review = self._loop.call_soon(self._review_now)

    async def _start(self) -> None:
        try:
            self._prefetch.partitions = await self._stream.start()
        except Exception as error:
            self._fail(error)
        self._review_soon()

    def _review_now(self) -> None:
        self._review = None
        if self._stopped_by is not None:
            self._stop(self._stopped_by)
            return
        try:
            if self._prefetch.partitions is not None:
                self._answer()
                self._order()
        except Exception as error:
            self._fail(error)
        once = self._prefetch.is_read_once  # Until that is known, the gang waits for its first rows.
        self._stream.confine(
            {} if once is False else self._node_limits, self._prefetch.starved or once is None
        )
        self._stream.even_out(not (once or self._prefetch.starved))
        if self._prefetch.starved != self._starved:
            self._starved = self._prefetch.starved
            self.on_starved(self._starved)

    def _answer(self) -> None:
        for (answer, rank), (epoch, row_index) in self._waiting.take_ready():
            if answer.done():
                continue
            if rank is None:
                answer.set_result(None)
                continue
            if epoch not in self._locators:
                self._locators[epoch] = Locator(self._prefetch.plan(epoch), self._located_blocks)
            answer.set_result(self._locators[epoch].next_rows(rank, row_index // self._rules.workers))
            del self._asked[rank]
            self._prefetch.awaits(rank, None)

    def _located_blocks(self, partition: int) -> list[Block]:
        if partition not in self._located:
            self._located[partition] = self._stream.known(partition) or []
        return self._located[partition]

    def _order(self) -> None:
        demand, release = self._prefetch.orders(self._budget_bytes)
        if demand is not None or release:
            self._waiting.look_again()
            self._located.clear()
        if demand is not None:
            self._stream.want(demand)
        if release:
            self._stream.release(release)
        for epoch in [epoch for epoch in self._locators if not self._prefetch.keeps(epoch)]:
            del self._locators[epoch]

    def _fail(self, error: BaseException) -> None:
        if not self.failed.done():
            self.failed.set_result(error)
        self._stop(self.failed.result())

    def _stop(self, error: BaseException) -> None:
        self._stopped_by = error
        for answer, _ in self._waiting.take_all():
            if not answer.done():
                answer.set_exception(error)
        self._asked.clear()
