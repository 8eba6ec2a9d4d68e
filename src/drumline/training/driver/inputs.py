"""A run's datasets, for training and for validation, as one."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial

from drumline.data import resuming
from drumline.data.block_stream import Plan
from drumline.data.codes import Uses
from drumline.errors import Error
from drumline.runtime.session.session import Session
from drumline.training.checkpoints.format import Position
from drumline.training.loader.messages import RowTicket
from drumline.training.loader.plan import Shuffle
from drumline.training.loader.service import RowService, open_rows

_REWINDING = "rewinding"  # Counts as a wait for rows in a restart, before any rank has asked for them.


class Inputs:
    """Owns a row service for each dataset, and says when the gang's slots can be lent to the tasks behind it.

    `failed` gets the first error of either pipeline as its result.
    """

    def __init__(
        self,
        session: Session,
        name: str,
        files: str,
        plans: Mapping[str, Plan],
        workers: int,
        seed: int,
        shuffle: Shuffle,
        has_replicas: bool = False,
    ) -> None:
        self.failed: asyncio.Future[BaseException] = asyncio.get_running_loop().create_future()
        self._name, self._plans, self._shuffle = name, plans, shuffle
        self._open_service = partial(open_rows, session, workers=workers, seed=seed, files=files)
        self._has_replicas = has_replicas
        self._services: dict[str, RowService] = {}
        self._starved: set[str] = set()
        self._session, self._shown_wait = session, contextlib.ExitStack()
        self._rewinding: asyncio.Task[None] | None = None
        self._lend: Callable[[bool], None] | None = None

    async def terms(self) -> dict[str, str]:
        """What a resumed run must share. Other validation rows change no step, so they are left out."""
        with_files = self._services["data"].fingerprint if self.training_plan else ""
        return await asyncio.to_thread(resuming.terms, self.training_plan, with_files)

    @property
    def validation_fingerprint(self) -> str:
        return self._services["validation"].fingerprint if "validation" in self._services else ""

    @property
    def training_plan(self) -> Plan | None:
        return self._plans.get("data")

    @property
    def vocabularies(self) -> Uses | None:
        return self._services["data"].vocabularies if "data" in self._services else None

    async def rematerialize(self, records: Mapping[str, bytes]) -> None:
        """The terms name materialized rows by their blocks, which an earlier planner may have cut otherwise.

        Reopens the inputs with the blocks that these block streams' records had.
        """
        plans = dict(self._plans)
        for name, plan in self._plans.items():
            saved = records.get(name, records["data"])
            plans[name] = await asyncio.to_thread(resuming.rematerialized, plan, saved)
        self._plans = plans
        await self.close()
        await self.open({})

    @property
    def tickets(self) -> dict[str, RowTicket]:
        return {dataset: service.ticket for dataset, service in self._services.items()}

    def add_readers(self, replica: int, ranks: Sequence[int]) -> dict[str, RowTicket]:
        return {dataset: service.add_readers(replica, ranks) for dataset, service in self._services.items()}

    def drop_readers(self, replica: int, ranks: Sequence[int]) -> None:
        for service in self._services.values():
            service.drop_readers(replica, ranks)

    async def open(self, records: Mapping[str, bytes]) -> None:
        """Pin the inputs, or take the pins from a checkpoint's records. No rows are made yet."""
        for dataset, plan in self._plans.items():
            service = self._services[dataset] = await self._open_service(
                plan,
                name=f"{self._name}-{dataset}",
                shuffle=self._shuffle if dataset == "data" else False,
                saved=records.get(dataset),
            )
            service.has_replicas = self._has_replicas
            service.on_starved = partial(self._on_starved, dataset)
            service.failed.add_done_callback(self._on_failed)

    async def records(self) -> dict[str, list[bytes]]:
        return {dataset: await service.record() for dataset, service in list(self._services.items())}

    @property
    def is_making_rows(self) -> bool:
        return "data" in self._services and self._services["data"].is_making_rows

    def estimate_rows(self) -> int | None:
        service = self._services.get("data")
        return service.estimate_rows() if service else None

    def resize(self, workers: int, position: Position) -> None:
        """Call it before `near`, and before a generation takes its tickets."""
        for dataset, service in self._services.items():
            service.resize(workers, position.epoch, position.resizes if dataset == "data" else ())

    async def near(self, position: Position) -> None:
        if service := self._services.get("data"):
            await service.near(position.epoch, position.batch or 0, position.batch_size, position.resizes)

    async def make_ahead(self, seconds: float) -> None:
        if service := self._services.get("data"):
            await service.make_ahead(seconds)

    def rewind(self, position: Position) -> None:
        """For a restart, which does not wait: lost rows are remade while the members start."""

        async def lend_until_near() -> None:
            with contextlib.suppress(Error):  # `failed` reports the same error.
                await self.near(position)
            self._on_starved(_REWINDING, False)

        if self._rewinding:
            self._rewinding.cancel()
        self._starved.add(_REWINDING)
        self._rewinding = self._session.spawn(lend_until_near())

    @contextlib.contextmanager
    def lending(self, lend: Callable[[bool], None]) -> Iterator[None]:
        """Call back whenever the ranks begin or cease to wait for rows that are not made yet."""
        self._lend = lend
        lend(bool(self._starved))
        try:
            yield
        finally:
            self._lend = None

    async def close(self) -> None:
        while self._services:
            _, service = self._services.popitem()
            service.failed.remove_done_callback(self._on_failed)
            await service.close()
        self._shown_wait.close()

    def _on_starved(self, dataset: str, starved: bool) -> None:
        (self._starved.add if starved else self._starved.discard)(dataset)
        self._shown_wait.close()
        if self._starved:
            self._shown_wait.enter_context(self._session.waiting_for("rows that are not made yet"))
        if self._lend:
            self._lend(bool(self._starved))

    def _on_failed(self, failed: asyncio.Future[BaseException]) -> None:
        if not self.failed.done() and not failed.cancelled():
            self.failed.set_result(failed.result())
