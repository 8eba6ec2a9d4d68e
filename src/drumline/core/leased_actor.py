"""An actor that Drumline's own engines run on a lease that they hold, and call by value."""

import asyncio
from typing import Any

from drumline.core.messages import Construct, Invoke
from drumline.core.serialization import dumps, loads
from drumline.core.worker_links import WorkerLink, WorkerLinks
from drumline.errors import ActorDiedError
from drumline.wire.frames import ConnectionLostError, R
from drumline.wire.nouns import Lease
from drumline.wire.rpc import may_go_unread, spawn


class LeasedActor:
    def __init__(self, links: WorkerLinks, link: WorkerLink) -> None:
        assert link.connection
        self._links, self._link, self._connection = links, link, link.connection
        self.lease, self.node, self.pid, self.ended = link.lease, link.node, link.pid, link.ended

    @classmethod
    async def start(
        cls,
        links: WorkerLinks,
        lease: Lease,
        actor_class: type,
        args: tuple[Any, ...],
        label: str,
        libraries: tuple[str, ...],
    ) -> "LeasedActor":
        try:
            payload = dumps((actor_class, args), f"an argument of {actor_class.__name__}")
            actor = cls(links, await links.start(lease, label, libraries))
            await actor._answer(actor._connection.call(Construct(payload)))
        except BaseException:
            links.stop(lease)
            raise
        return actor

    def call(self, method: str, *args: Any) -> asyncio.Task[Any]:
        """Send now, in order. Drumline's errors come back as themselves, and others as `TaskError`."""
        reply = may_go_unread(self._connection.call(Invoke(method, dumps(args, f"an argument of {method}"))))
        return spawn(self._result(reply))

    def stop(self) -> None:
        """Kill it and end its lease."""
        self._links.stop(self.lease)

    async def _result(self, reply: asyncio.Future[bytes]) -> Any:
        return loads(await self._answer(reply))

    async def _answer(self, reply: asyncio.Future[R]) -> R:
        try:
            return await reply
        except ConnectionLostError:
            if not self._connection.closed:  # The actor's own code lost some other connection.
                raise
        await self._link.wait_for_end()
        raise ActorDiedError(self._link.death())
