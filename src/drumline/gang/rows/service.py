"""The driver's side of a gang's input: it has rows made in time, and tells each rank where its own are."""

import asyncio
import secrets
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache
from typing import Any
from weakref import WeakValueDictionary

from drumline.core.session import Session
from drumline.data.engine.feed import Block, Feed, open_feed
from drumline.data.plan import Plan
from drumline.errors import Error, ResumeError
from drumline.gang.rows.blocks import encode
from drumline.gang.rows.messages import AskForRows, RowsAwaited, RowsReached, RowsUnreadable, RowTicket, Share
from drumline.gang.rows.plan import VERSION, EpochPlan, Rules
from drumline.gang.rows.shares import Dealer
from drumline.gang.rows.supply import Position, Supply
from drumline.wire.rpc import Connection, spawn

# Of all stores, for rows that are read once. Members read ahead into the stores too, and rows lie unevenly.
BUDGET_SHARE = 1 / 3

_RECORD_HEADER = b"epoch plan %d\n" % VERSION
_ENDED = "the training call has ended"

_services: "WeakValueDictionary[str, RowService]" = WeakValueDictionary()


@dataclass
class _Question:
    """A rank's request for rows that are not ready."""

    position: Position
    answer: asyncio.Future[Share]
    awaited: bool = False


async def open_rows(
    session: Session, plan: Plan, *, name: str, workers: int, seed: int, shuffle: bool, saved: bytes | None
) -> "RowService":
    """Pin the input files, or with `saved` take up a predecessor's record. No rows are made yet."""
    if saved is not None:
        if not saved.startswith(_RECORD_HEADER):
            raise ResumeError("the checkpoint is from a version of Drumline that orders rows differently")
        saved = saved.removeprefix(_RECORD_HEADER)
    feed = await asyncio.to_thread(open_feed, session, plan, encode, name, saved)
    return RowService(session, feed, Rules(workers, seed, shuffle))


class RowService:
    """Lives on the session's loop. `failed` gets the pipeline's first error as its result."""

    def __init__(self, session: Session, feed: Feed, rules: Rules) -> None:
        self._session = session
        self._feed = feed
        self._rules = rules
        self._loop = asyncio.get_running_loop()
        self.ticket = RowTicket(session.address, secrets.token_hex(8), self._rules)
        self.failed: asyncio.Future[BaseException] = self._loop.create_future()
        self.on_starved: Callable[[bool], None] = lambda starved: None

        self._starting: asyncio.Task[None] | None = None
        self._supply: Supply[Block] = Supply(rules, feed.known)
        self._dealers: dict[int, Dealer] = {}
        self._located: dict[int, list[Block]] = {}  # The partitions that are being dealt.
        self._questions: dict[int, _Question] = {}  # By rank.
        self._nearing: list[tuple[Position, asyncio.Future[None]]] = []
        self._ready_until: dict[tuple[int, int], int] = {}  # By epoch and window: how far it was found ready.
        self._starved = False
        self._stopped_by: BaseException | None = None
        self._review: asyncio.Handle | None = None
        self._budget_bytes = self._budget()

        feed.failed.add_done_callback(lambda done: None if done.cancelled() else self._fail(done.result()))
        self._subscriptions = [self._feed.on_change(self._on_change), session.on_nodes(self._on_nodes)]
        _services[self.ticket.service] = self
        for request_type in (AskForRows, RowsAwaited, RowsReached, RowsUnreadable):
            session.routes.add(request_type, _dispatch)

    @property
    def fingerprint(self) -> str:
        return self._feed.fingerprint

    def record(self) -> list[bytes]:
        """What a checkpoint must hold. The pieces, joined, are a successor's `saved`."""
        return [_RECORD_HEADER, *self._feed.record()]

    async def near(self, epoch: int, step: int, batch_size: int | None) -> None:
        """Put every rank at this position, and return once its rows are ready."""
        position = Position(epoch, step * (batch_size or 0) * self._rules.workers)
        self._supply.restart(position)
        while self._questions:
            self._questions.popitem()[1].answer.cancel()
        ready: asyncio.Future[None] = self._loop.create_future()
        self._nearing.append((position, ready))
        self._review_soon()
        await ready

    async def close(self) -> None:
        _services.pop(self.ticket.service, None)
        for unsubscribe in self._subscriptions:
            unsubscribe()
        if self._starting is not None:
            self._starting.cancel()
        self._stop(Error(_ENDED))
        await self._feed.close()

    def handle(self, request: Any) -> asyncio.Future[Share] | None:
        self._review_soon()
        match request:
            case AskForRows(rank=rank):
                return self._ask(rank, Position(request.epoch, request.row * self._rules.workers + rank))
            case RowsReached(rank=rank):
                seat = request.row * self._rules.workers + rank
                self._supply.reached(rank, Position(request.epoch, seat), request.epochs)
            case RowsAwaited(rank=rank) if rank in self._questions:
                self._questions[rank].awaited = True
            case RowsUnreadable():
                self._feed.unreadable(request.source)
        return None

    def _ask(self, rank: int, position: Position) -> asyncio.Future[Share]:
        if superseded := self._questions.get(rank):
            superseded.answer.cancel()  # If its asker still lives, it will ask again.
        self._questions[rank] = question = _Question(position, self._loop.create_future())
        return question.answer

    def _on_change(self, partitions: list[int]) -> None:
        for partition in partitions:
            self._located.pop(partition, None)
            if not self._feed.ready(partition):
                self._ready_until.clear()
        self._review_soon()

    def _on_nodes(self, joined: object, died: object) -> None:
        self._budget_bytes = self._budget()
        if self._starting is not None:
            self._review_soon()

    def _budget(self) -> int:
        return int(sum(node.store_capacity for node in self._session.nodes.values()) * BUDGET_SHARE)

    def _review_soon(self) -> None:
        if self._starting is None and self._stopped_by is None:
            self._starting = spawn(self._start())
        if self._review is None:
            self._review = self._loop.call_soon(self._review_now)

    async def _start(self) -> None:
        try:
            self._supply.partitions = await self._feed.start()
        except Exception as error:
            self._fail(error)
        self._review_soon()

    def _review_now(self) -> None:
        self._review = None
        if self._stopped_by is not None:
            self._stop(self._stopped_by)
            return
        try:
            if self._supply.partitions is not None:
                self._answer()
                self._order()
        except Exception as error:
            self._fail(error)
        starved = any(question.awaited for question in self._questions.values())
        if starved != self._starved:
            self._starved = starved
            self.on_starved(starved)

    def _answer(self) -> None:
        is_ready = cache(self._is_ready)
        for rank, question in list(self._questions.items()):
            epoch, seat = question.position
            plan = self._supply.plan(epoch)
            if is_ready(plan, plan.window_at(seat)):
                if epoch not in self._dealers:
                    self._dealers[epoch] = Dealer(plan, self._located_blocks)
                question.answer.set_result(self._dealers[epoch].share(rank, seat // self._rules.workers))
                del self._questions[rank]
        for (epoch, seat), ready in self._nearing:
            plan = self._supply.plan(epoch)
            if not ready.done() and is_ready(plan, plan.window_at(seat)):
                ready.set_result(None)
        self._nearing = [(position, ready) for position, ready in self._nearing if not ready.done()]

    def _located_blocks(self, partition: int) -> list[Block]:
        if partition not in self._located:
            self._located[partition] = self._feed.known(partition) or []
        return self._located[partition]

    def _is_ready(self, plan: EpochPlan[Block], index: int) -> bool:
        if index == len(plan.windows):
            return plan.complete
        window = plan.windows[index]
        at = self._ready_until.get((plan.epoch, index), window.start)
        while at < window.stop and self._feed.ready(plan.order[at]):
            at += 1
        self._ready_until[plan.epoch, index] = at
        return at == window.stop

    def _order(self) -> None:
        awaited = {question.position for question in self._questions.values() if question.awaited}
        demand, release = self._supply.orders(self._budget_bytes, awaited)
        if demand is not None or release:
            self._ready_until.clear()
            self._located.clear()
        if demand is not None:
            self._feed.demand(demand)
            self._dealers = {
                epoch: dealer for epoch, dealer in self._dealers.items() if self._supply.keeps(epoch)
            }
        if release:
            self._feed.release(release)

    def _fail(self, error: BaseException) -> None:
        if not self.failed.done():
            self.failed.set_result(error)
        self._stop(self.failed.result())

    def _stop(self, error: BaseException) -> None:
        self._stopped_by = error
        while self._questions:
            self._questions.popitem()[1].answer.set_exception(error)
        while self._nearing:
            if not (ready := self._nearing.pop()[1]).done():
                ready.set_exception(error)


def _dispatch(connection: Connection, request: Any) -> asyncio.Future[Share] | None:
    """A session has one handler for each type of request, and may have several services."""
    if (service := _services.get(request.service)) is None:
        raise Error(_ENDED)
    return service.handle(request)
