"""A generation's relay actors."""

import asyncio
from collections.abc import Callable, Sequence

from drumline.errors import ActorDiedError, GangFailedError
from drumline.protocol.move_messages import LeaseRelays
from drumline.rpc.background import BackgroundTasks
from drumline.runtime.api import ActorHandle, exit_of, kill
from drumline.runtime.session import Session
from drumline.runtime.tasks.remote import ActorClass
from drumline.training.collectives.connect import Peer
from drumline.training.collectives.relay import reports
from drumline.training.collectives.relay.layout import first_layout, teams_of
from drumline.training.driver.generation_state import Event, MemberExited, NoBetterCause
from drumline.training.failures import describe_error
from drumline.training.messages import MemberCutOff, MemberFailed, Sender
from drumline.training.relay_messages import FromRelay, RelayLaunch


class Relays:
    """What happens to a relay is handled as if it had happened to the first rank of its team."""

    def __init__(
        self,
        session: Session,
        run: str,
        generation: int,
        tasks: BackgroundTasks,
        handle: Callable[[Event], None],
    ) -> None:
        self._session, self._run, self._generation = session, run, generation
        self._tasks, self._handle = tasks, handle
        self._actors: list[ActorHandle] = []
        self._teams: tuple[tuple[int, ...], ...] = ()

    async def start(self, actor: ActorClass, key: bytes, peers: Sequence[Peer]) -> dict[int, str] | None:
        """Returns the address of each rank's relay, or None if one has been lost."""
        self._teams = teams = teams_of(peers)
        nodes = {id: peers[team[0]].node for id, team in enumerate(teams)}
        request = LeaseRelays(self._session.caller, self._run, self._generation, nodes)
        if not (leases := await self._session.leader.call(request)):
            self._handle(NoBetterCause("it had ended before its relays began"))
            return None
        for id, lease in enumerate(leases):
            self._actors.append(actor.options(lease=lease, label=f"rank {teams[id][0]}'s relay").remote(key))
            self._tasks.spawn(self._follow(id))
        try:
            addresses = await asyncio.gather(*(each.introduce.remote() for each in self._actors))
        except ActorDiedError:
            return None
        layout, driver = first_layout(peers, addresses), self._session.address
        for id, relay in enumerate(self._actors):
            relay.run.remote(
                RelayLaunch(Sender(self._run, self._generation, teams[id][0]), id, driver, layout)
            )
        return {rank: address for team, address in zip(teams, addresses, strict=True) for rank in team}

    def on_report(self, message: FromRelay) -> None:
        match message.report:
            case reports.LinkLost(relay, silent):
                rank, peer = message.sender.rank, self._teams[relay][0]
                self._handle(MemberCutOff(message.sender, f"rank {rank} lost rank {peer}", peer, silent))
            case reports.CallsUnmatched(text):
                self._handle(MemberFailed(message.sender, describe_error(GangFailedError(text))))

    def stop(self) -> None:
        for actor in self._actors:
            kill(actor)

    async def _follow(self, id: int) -> None:
        self._handle(MemberExited(self._teams[id][0], await exit_of(self._actors[id])))
