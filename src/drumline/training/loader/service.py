"""The driver's side of a gang's input: it has rows made in time, and tells each rank where its own are."""

import asyncio
import secrets
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, NamedTuple, cast

from msgspec.structs import replace

from drumline.data.block_stream import BlockStream, Plan, open_block_stream, version_of
from drumline.data.codes import Uses
from drumline.errors import Error
from drumline.protocol.store_messages import UnreadableError
from drumline.protocol.types import NodeInfo
from drumline.rpc.connection import Connection
from drumline.rpc.retry import every
from drumline.runtime.nodes.health import Trouble
from drumline.runtime.session.session import Session
from drumline.system.garbage import ShortSearches
from drumline.training.loader import chunks
from drumline.training.loader.blocks import encode, encode_with_labels, read_note, retype
from drumline.training.loader.labels import LAST_WITH_LABELS
from drumline.training.loader.locator import Locator
from drumline.training.loader.messages import (
    AskForRows,
    CountRows,
    NextRows,
    RowsAwaited,
    RowsReached,
    RowsUnreadable,
    RowTicket,
)
from drumline.training.loader.plan import Rules, Shuffle
from drumline.training.loader.prefetch import PAST_THE_END, EpochRow, PrefetchPolicy
from drumline.training.loader.resizing import Resizes, batches_before, rows_before
from drumline.training.loader.versions import header_of, read_header
from drumline.training.loader.waiting import WaitingRoom

# Of all stores, for rows that are read once. Members read ahead into the stores too, and rows lie unevenly.
BUDGET_SHARE = 1 / 2
NODE_SHARE = 2 / 3  # Of one store. The free slots may all be on a few nodes.
# From this many on, the garbage collector passes over the plan and its outputs, until the call ends.
# Searching those would stop the loop for 0.1 s and more, after nearly every checkpoint.
MANY_PARTITIONS = 1000
WEIGHING_INTERVAL_S = 1.0

_ENDED = "the training call has ended"
_REQUESTS = AskForRows, CountRows, RowsAwaited, RowsReached, RowsUnreadable
_COUNTING = -1  # Stands for a rank, when the gang waits to know how many rows there are.


class _RowRequest(NamedTuple):
    answer: asyncio.Future[Any]
    # Its rank, plus the gang's size times its replica's number. None if the driver asks, and wants only to
    # know when the rows are ready.
    reader: int | None
    row: int = 0
    resizes: Resizes = ()


async def open_rows(
    session: Session,
    plan: Plan,
    *,
    name: str,
    workers: int,
    seed: int,
    shuffle: Shuffle,
    saved: bytes | None,
    files: str = "",
) -> "RowService":
    """Pin the input files, or with `saved` take up a predecessor's record. No rows are made yet."""
    rules = Rules(workers, seed, bool(shuffle), mixed_already=int(shuffle is True))
    return RowService(session, *await open_blocks(session, plan, name, rules, saved, shuffle is True, files))


async def open_blocks(
    session: Session,
    plan: Plan,
    name: str,
    rules: Rules,
    saved: bytes | None,
    scatters: bool = False,
    files: str = "",
) -> tuple[BlockStream, Rules]:
    """With `saved`, the rules and the scatter are those that its run began with."""
    encoder = encode
    if saved is not None:
        rules, saved = read_header(saved, rules)
        if version_of(saved) <= LAST_WITH_LABELS:
            encoder = encode_with_labels
    compress = partial(chunks.compress, rules) if rules.chunk_bytes else None
    seed = rules.seed % 2**64 if scatters else None
    return await open_block_stream(session, plan, encoder, name, saved, compress, retype, seed, files), rules


class RowService:
    """Owns a dataset's block stream, and answers a rank only when the window that it asks for is stored.

    It lives on the session's loop. `failed` gets the pipeline's first error as its result.
    """

    def __init__(self, session: Session, stream: BlockStream, rules: Rules) -> None:
        self._session, self._stream = session, stream
        self._loop = asyncio.get_running_loop()
        self.failed: asyncio.Future[BaseException] = self._loop.create_future()
        self.on_starved: Callable[[bool], None] = lambda starved: None
        self.has_replicas = False  # The gang outlives a machine, so even rows that are read once must.

        self._starting: asyncio.Task[None] | None = None
        # Assigning a large window would hold up the loop, which serves checkpoints and tasks too.
        self._locating = ThreadPoolExecutor(1, "rows")
        self._has_lost_node = False
        self._searches: ShortSearches | None = None
        self._weighing: asyncio.Task[None] | None = None
        self._readers: dict[int, Connection] = {}
        # By reader, the epoch and row up to which it was given ranges that had no second copy yet.
        self._single_until: dict[int, tuple[int, int]] = {}
        self._replicas: dict[int, Callable[[], object]] = {}  # By number, what ends their subscriptions.
        self._starved = False
        self._stopped_by: BaseException | None = None
        self._pending_update: asyncio.Handle | None = None
        self._measure_stores()

        stream.failed.add_done_callback(lambda done: None if done.cancelled() else self._fail(done.result()))
        stream.on_change(self._on_change)
        self._stop_watching_nodes = session.on_nodes(self._on_nodes)
        session.shunning.on_shun.append(self._on_shun)
        self._serve(rules, {})

    def _serve(self, rules: Rules, began_with: dict[int, int]) -> None:
        """Each size of gang has its own topic, so that requests from an earlier gang are refused."""
        self._rules = rules
        self.ticket = RowTicket(self._session.address, f"the training call {secrets.token_hex(8)}", rules)
        self._prefetch = PrefetchPolicy(
            rules, self._stream.known, lambda block: read_note(block.layout)[1], began_with
        )
        self._locators: dict[int, Locator] = {}
        self._waiting: WaitingRoom[_RowRequest] = WaitingRoom(self._prefetch.plan, self._stream.ready)
        self._asked: dict[int, tuple[EpochRow, _RowRequest]] = {}  # Each reader's open question.
        self._unsubscribe = self._session.routes.subscribe(self.ticket.topic, _REQUESTS, self.handle)

    def add_readers(self, replica: int, ranks: Sequence[int]) -> RowTicket:
        """Replicas of these ranks read beside the first, until they are dropped or the gang restarts."""
        ticket = replace(self.ticket, topic=f"the reading of copy {secrets.token_hex(8)}")
        self._replicas[replica] = self._session.routes.subscribe(
            ticket.topic, _REQUESTS, partial(self.handle, replica=replica)
        )
        for rank in ranks:
            self._prefetch.add_reader(replica * self._rules.workers + rank)
        return ticket

    def drop_readers(self, replica: int, ranks: Sequence[int]) -> None:
        if unsubscribe := self._replicas.pop(replica, None):
            unsubscribe()
        for reader in (replica * self._rules.workers + rank for rank in ranks):
            self._prefetch.drop_reader(reader)
            self._readers.pop(reader, None)
            self._single_until.pop(reader, None)
            if reader in self._asked:
                self._dismiss(reader)
        self._update_soon()

    def _drop_replicas(self) -> None:
        while self._replicas:
            self._replicas.popitem()[1]()

    def resize(self, workers: int, epoch: int, resizes: Resizes) -> None:
        """Serve a gang of this size from this epoch on, with a new ticket if need be. Made rows are kept."""
        began_with = resizes[0].workers if resizes else workers
        if (workers, began_with) != (self._rules.workers, self._prefetch.workers_in(epoch)):
            self._unsubscribe()
            for question in self._waiting.take_all():
                question.answer.cancel()
            partitions, keeps_all = self._prefetch.partitions, self._prefetch.keeps_all
            self._serve(replace(self._rules, workers=workers), {epoch: began_with})
            self._prefetch.partitions, self._prefetch.keeps_all = partitions, keeps_all

    @property
    def fingerprint(self) -> str:
        return self._stream.fingerprint

    @property
    def vocabularies(self) -> Uses:
        return self._stream.vocabularies

    async def record(self) -> list[bytes]:
        """What a checkpoint must hold. The blobs, joined, are a successor's `saved`."""
        return [header_of(self._rules), *await self._stream.record()]

    @property
    def is_making_rows(self) -> bool:
        """Those of a first pass, which later ones will read again."""
        return self._prefetch.is_read_once is False and self._prefetch.rows is None

    def estimate_rows(self) -> int | None:
        """The rows of an epoch, judged in the first one by the partitions that have been made."""
        if not self._prefetch.keeps(0):
            return None
        plan = self._prefetch.plan(0)
        return plan.forming.end_index * len(plan.order) // plan.forming.stop if plan.forming.stop else None

    async def near(self, epoch: int, step: int, batch_size: int | None, resizes: Resizes = ()) -> None:
        """Put every rank at this position, and return once its rows are ready."""
        step -= batches_before(resizes)
        row = self._rules.first_step_read(step, batch_size) * batch_size if batch_size else 0
        position = self._position(epoch, 0, row, resizes)
        self._prefetch.restart(position)
        self._drop_replicas()
        for reader in list(self._asked):
            self._dismiss(reader)
        self._waiting.add(_RowRequest(ready := self._loop.create_future(), None), position)
        self._update_soon()
        await ready

    async def make_ahead(self, seconds: float) -> None:
        """After `near`, goes on making the first epoch's rows for so long at most, if they all fit."""
        await self._stream.make_ahead(self._prefetch.plan(0).order, sum(self._node_limits.values()), seconds)

    async def close(self) -> None:
        self._stop_watching_nodes()
        if self._on_shun in (callbacks := self._session.shunning.on_shun):
            callbacks.remove(self._on_shun)
        self._drop_replicas()
        self._unsubscribe()
        for task in filter(None, [self._starting, self._weighing]):
            task.cancel()
        self._stop(Error(_ENDED))
        self._locating.shutdown(wait=False, cancel_futures=True)
        self._stream.close()
        if searches := self._searches:
            self._searches = None
            searches.close()

    def handle(
        self, connection: Connection, request: Any, replica: int = 0
    ) -> asyncio.Future[Any] | int | None:
        self._update_soon()
        reader = replica * self._rules.workers + getattr(request, "rank", 0)
        match request:
            case AskForRows():
                self._readers[reader] = connection
                return self._ask(reader, request)
            case CountRows() if self._prefetch.rows is not None:
                return self._prefetch.rows
            case CountRows():
                end = EpochRow(request.epoch, PAST_THE_END)
                self._waiting.add(question := _RowRequest(self._loop.create_future(), _COUNTING), end)
                self._prefetch.awaits(_COUNTING, end)
                return question.answer
            case RowsReached(rank=rank):
                position = self._position(request.epoch, rank, request.row, request.resizes)
                self._prefetch.reached(reader, position, request.epochs)
                if (request.epoch, request.row) >= self._single_until.get(reader, (0, 0)):
                    self._single_until.pop(reader, None)
            case RowsAwaited() if reader in self._asked:
                self._prefetch.awaits(reader, self._asked[reader][0])
            case RowsUnreadable():
                self._stream.unreadable(cast(UnreadableError, request.failure.error()))
        return None

    def _position(self, epoch: int, rank: int, row: int, resizes: Resizes) -> EpochRow:
        return EpochRow(epoch, rows_before(resizes) + row * self._rules.workers + rank)

    def _ask(self, reader: int, request: AskForRows) -> asyncio.Future[NextRows]:
        if reader in self._asked:
            self._dismiss(reader)
        position = self._position(request.epoch, request.rank, request.row, request.resizes)
        question = _RowRequest(self._loop.create_future(), reader, request.row, request.resizes)
        self._asked[reader] = position, question
        self._waiting.add(question, position)
        return question.answer

    def _dismiss(self, reader: int) -> None:
        """Cancel a reader's open request. If the member is still alive, it asks again."""
        _, question = self._asked.pop(reader)
        self._waiting.discard(question)
        question.answer.cancel()

    def _on_change(self, partitions: list[int]) -> None:
        for locator in self._locators.values():
            locator.forget(partitions)
        if not all(map(self._stream.ready, partitions)):
            self._waiting.look_again()
        self._update_soon()

    def _on_nodes(self, joined: list[NodeInfo], died: list[NodeInfo]) -> None:
        self._has_lost_node |= bool(died)
        if died:  # Readers that know of second copies in its place read on from those.
            self._disconnect(list(self._readers if self._stream.lacks_made_rows() else self._single_until))
        self._measure_stores()
        if self._starting is not None:
            self._update_soon()

    def _on_shun(self, trouble: Trouble) -> None:
        if trouble.has_slow_link:  # Its reads never fail, so no reader would ask again by itself.
            self._disconnect(list(self._readers))

    def _disconnect(self, readers: list[int]) -> None:
        """They then ask again where their rows are, and do not wait for the reads that they have begun."""
        for reader in readers:
            if connection := self._readers.pop(reader, None):
                connection.close()

    def _measure_stores(self) -> None:
        capacities = {id: node.store_capacity for id, node in self._session.nodes.items()}
        self._budget_bytes = int(sum(capacities.values()) * BUDGET_SHARE)
        self._node_limits = {id: int(capacity * NODE_SHARE) for id, capacity in capacities.items()}

    def _update_soon(self) -> None:
        if self._starting is None and self._stopped_by is None:
            self._starting = asyncio.create_task(self._start())
        if self._pending_update is None:
            self._pending_update = self._loop.call_soon(self._update)

    async def _start(self) -> None:
        try:
            self._prefetch.partitions = partitions = await self._stream.start()
            self._prefetch.may_keep_all = self._stream.may_keep_all
            if partitions >= MANY_PARTITIONS:
                self._searches = ShortSearches()
        except Exception as error:
            self._fail(error)
        self._update_soon()

    def _update(self) -> None:
        self._pending_update = None
        if self._stopped_by is not None:
            self._stop(self._stopped_by)
            return
        try:
            if self._prefetch.partitions is not None:
                self._prefetch.begin_turn()
                self._answer()
                self._order()
                if self._prefetch.needs_turn:
                    self._update_soon()
        except Exception as error:
            self._fail(error)
        once = self._prefetch.is_read_once  # Until that is known, the gang waits for its first rows.
        limits = {} if once is False else self._node_limits
        self._stream.confine(limits, self._prefetch.starved or once is None)
        self._stream.even_out(not (once or self._prefetch.starved))
        if self.has_replicas:
            self._stream.keep_second_copies()
        elif once is not None and self._weighing is None:
            self._weighing = asyncio.create_task(self._weigh_second_copies())
        if self._prefetch.starved != self._starved:
            self._starved = self._prefetch.starved
            self.on_starved(self._starved)

    async def _weigh_second_copies(self) -> None:
        began = self._loop.time()
        async for _ in every(WEIGHING_INTERVAL_S):
            window, behind = self._prefetch.window_length, self._prefetch.window_behind
            self._stream.copy_next_rows(window, behind, self._has_lost_node)
            if not self._prefetch.is_read_once:
                await self._stream.consider_second_copies(self._has_lost_node, self._loop.time() - began)

    def _answer(self) -> None:
        for (answer, reader, row, resizes), (epoch, _) in self._waiting.take_ready():
            if reader == _COUNTING:
                self._prefetch.awaits(reader, None)
            if answer.done():
                continue
            if reader is None or reader == _COUNTING:
                answer.set_result(self._prefetch.plan(epoch).forming.first_index)
                continue
            if epoch not in self._locators:
                self._locators[epoch] = Locator(self._prefetch.plan(epoch), self._stream.known)
            rank = reader % self._rules.workers
            locate = self._locators[epoch].next_rows(rank, row, resizes, self._rules.workers)
            self._loop.run_in_executor(self._locating, locate).add_done_callback(
                partial(self._on_located, answer, reader, epoch)
            )
            self._prefetch.told(self._asked.pop(reader)[0])
            self._prefetch.awaits(reader, None)

    def _on_located(
        self, answer: asyncio.Future[NextRows], reader: int, epoch: int, located: asyncio.Future[NextRows]
    ) -> None:
        if not located.cancelled() and (error := located.exception()):
            self._fail(error)
        if answer.done():
            return
        if self._stopped_by is None:
            buffers = located.result().buffers
            if not all(each.second for buffer in buffers for part in buffer.segments for each in part.ranges):
                self._single_until[reader] = epoch, buffers[-1].first_row + buffers[-1].rows
            answer.set_result(located.result())
        else:
            answer.set_exception(self._stopped_by)

    def _order(self) -> None:
        demand, release = self._prefetch.orders(self._budget_bytes)
        if self._prefetch.keeps_all:
            self._stream.keep_all()
        if demand is not None or release:
            self._waiting.look_again()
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
        for answer, *_ in self._waiting.take_all():
            if not answer.done():
                answer.set_exception(error)
        self._asked.clear()
