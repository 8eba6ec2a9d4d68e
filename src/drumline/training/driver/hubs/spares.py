"""Starts, watches and ends a generation's spare hubs."""

import asyncio
import contextlib
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

from msgspec.structs import replace

from drumline.errors import Error
from drumline.protocol.move_messages import EndCopy, FindIdleNodes, LeaseRelays, NoteMove
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.connection import Connection
from drumline.runtime.api import ActorHandle, exit_of, kill
from drumline.runtime.groups import admission
from drumline.runtime.tasks.remote import ActorClass
from drumline.training.collectives.relay.layout import LONG_POSTS_PER_HUB, Layout, RelayPeer
from drumline.training.collectives.relay.reports import LinkLost, RelayProgress, Report
from drumline.training.driver.copies.choosing import SHUNNED_S, SILENT_S
from drumline.training.driver.copies.messages import TICK_S
from drumline.training.driver.hubs.trial import HubTrial
from drumline.training.driver.run_state import RunState
from drumline.training.messages import Sender
from drumline.training.relay_messages import FromRelay, RelayLaunch, RelayOrder

ASK_EVERY_S = 2.0  # Which nodes are idle.
LONGEST_START_S, LONGEST_LINKING_S = 60.0, 10.0


class Host(Protocol):
    """The generation."""

    number: int
    key: bytes
    tasks: BackgroundTasks

    def remote(self, actor: type) -> ActorClass: ...


@dataclass(eq=False)
class _Hub:
    node: str
    until_s: float  # It is dropped if it has not got further by then.
    work: asyncio.Task[None] | None = None
    lease: str = ""
    actor: ActorHandle | None = None
    address: str = ""
    connection: Connection | None = None
    is_launched: bool = False
    is_serving: bool = False
    version: int = -1  # Of the newest layout whose links it has.


class SpareHubs:
    """Owns the relays that have no team. They hold no slot, and leave a node that anything else is given.

    Any trouble drops the hub. Its posts go to others, to which the teams send their open calls again.
    """

    def __init__(
        self, host: Host, run: RunState, name: str, new_id: Callable[[], int], rearrange: Callable[[], None]
    ) -> None:
        """`rearrange` is to call `add_to` again, and send the layout to the teams' relays."""
        self._host, self._run, self._session, self._name = host, run, run.session, name
        self._new_id, self._rearrange = new_id, rearrange
        self._hubs: dict[int, _Hub] = {}
        self._layout: Layout | None = None
        self._shunned: dict[str, float] = {}  # Until when.
        self._trial, self._now_s = HubTrial(), 0.0
        if run.spec.replicas == 1:  # With replicas, no sum may depend on one machine.
            host.tasks.spawn(self._watch())
            host.tasks.spawn(self._follow_idle_nodes())

    def add_to(self, layout: Layout) -> Layout:
        """It also sends the result to the hubs."""
        started = {id: hub for id, hub in self._hubs.items() if hub.address}
        relays = layout.relays | {id: RelayPeer(hub.address, None) for id, hub in started.items()}
        spares = tuple(id for id, hub in started.items() if hub.is_serving)
        self._layout = layout = replace(layout, relays=relays, spares=spares)
        for id, hub in started.items():
            if hub.connection:
                hub.connection.notify(RelayOrder(layout))
            elif hub.actor and not hub.is_launched:
                hub.is_launched, hub.until_s = True, self._now_s + LONGEST_LINKING_S
                sender = Sender(self._name, self._host.number, 0)
                hub.actor.run.remote(RelayLaunch(sender, id, self._session.address, layout))
        return layout

    def on_relay(self, connection: Connection, message: FromRelay) -> Report:
        """Takes every relay's message. Returns its report, with a version that the serving hubs have too."""
        report, layout = message.report, self._layout
        if not layout or message.relay not in layout.relays:  # One that was dropped loses all its links.
            return report
        if hub := self._hubs.get(message.relay):
            if not hub.connection:
                hub.connection = connection
                connection.notify(RelayOrder(layout))
            if isinstance(report, RelayProgress):
                hub.version = report.version
                if hub.is_serving:
                    hub.until_s = self._now_s + SILENT_S
            elif not isinstance(report, LinkLost):  # Whoever takes its posts will see the mismatch too.
                self._drop([message.relay], "its hub could not go on", is_shunned=True)
            elif report.relay in layout.relays:  # The other end may never have had that link.
                self._drop([message.relay], "a link to its hub was lost", is_shunned=True)
        elif isinstance(report, LinkLost) and report.relay in self._hubs:
            self._drop([report.relay], "a link to its hub was lost", is_shunned=True)
        elif isinstance(report, RelayProgress):
            if message.relay == layout.hubs[0][0]:
                self._trial.add(self._now_s, report.long_sums, bool(layout.spares))
            if layout.spares:
                versions = (hub.version for hub in self._hubs.values() if hub.is_serving)
                return replace(report, version=min(report.version, *versions))
        return report

    def stop(self) -> None:
        for hub in self._hubs.values():
            if hub.actor:
                kill(hub.actor)

    async def _watch(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            self._now_s += TICK_S
            if not self._trial.is_wanted:
                self._drop(list(self._hubs), "sums were no quicker with spare hubs")
            overdue = [id for id, hub in self._hubs.items() if self._now_s > hub.until_s]
            self._drop(overdue, "its hub fell silent", is_shunned=True)
            version = self._layout.version if self._layout else 0
            ready = [hub for hub in self._hubs.values() if hub.version >= version and not hub.is_serving]
            for hub in ready:
                hub.is_serving, hub.until_s = True, self._now_s + SILENT_S
            if ready:
                self._note("hubs added", f"adds long sums on {_nodes(ready)}")
            if ready or any(hub.address and not hub.is_launched for hub in self._hubs.values()):
                self._rearrange()

    async def _follow_idle_nodes(self) -> None:
        while True:
            await asyncio.sleep(ASK_EVERY_S if self._trial.is_wanted else TICK_S)
            if self._trial.is_wanted:
                asked = admission(self._session, self._name, self._host.number, None, lent=False)
                with contextlib.suppress(Error):  # Training goes on while no controller leads.
                    self._use(await self._session.leader.call(FindIdleNodes(asked)))

    def _use(self, idle: list[str]) -> None:
        """One hub on each machine that has no member, since its link is what a hub adds."""
        assert self._layout
        self._drop([id for id, hub in self._hubs.items() if hub.node not in idle], "it is no longer idle")
        nodes, most = self._session.nodes, LONG_POSTS_PER_HUB * len(self._layout.hubs)
        used = {each.node for each in self._run.progress.members} | {hub.node for hub in self._hubs.values()}
        hosts = {nodes[node].host for node in used if node in nodes}
        for node in idle if self._trial.is_wanted else ():
            is_usable = node in nodes and self._shunned.get(node, 0) <= self._now_s
            if is_usable and nodes[node].host not in hosts and len(self._hubs) < most:
                hosts.add(nodes[node].host)
                hub = self._hubs[id := self._new_id()] = _Hub(node, self._now_s + LONGEST_START_S)
                hub.work = self._host.tasks.spawn(self._keep(id, hub))

    async def _keep(self, id: int, hub: _Hub) -> None:
        request = LeaseRelays(self._session.caller, self._name, self._host.number, {id: hub.node})
        with contextlib.suppress(Error):
            for lease in await self._session.leader.call(request):
                actor = self._host.remote(self._run.spec.relay_class).options(lease=lease, label="a hub")
                hub.lease, hub.actor = lease.id, actor.remote(self._host.key)
                hub.address = await hub.actor.introduce.remote()
                await exit_of(hub.actor)
        hub.work = None
        self._drop([id], "its hub ended", is_shunned=True)

    def _drop(self, ids: list[int], reason: str, is_shunned: bool = False) -> None:
        if not (hubs := [self._hubs.pop(id) for id in ids]):
            return
        self._rearrange()  # First, so that no relay takes a hub's end for a loss.
        for hub in hubs:
            if hub.work:
                hub.work.cancel()
            if hub.actor:
                kill(hub.actor)
            if is_shunned:
                self._shunned[hub.node] = self._now_s + SHUNNED_S
        leases = [hub.lease for hub in hubs]
        self._session.leader.notify(
            EndCopy(self._session.caller, self._name, self._host.number, None, leases, reason)
        )
        self._note("hubs ended", f"leaves {_nodes(hubs)}: {reason}")

    def _note(self, kind: str, text: str) -> None:
        self._session.leader.notify(NoteMove(self._session.caller, self._name, kind, text))


def _nodes(hubs: list[_Hub]) -> str:
    return f"node{'s' * (len(hubs) > 1)} {', '.join(hub.node for hub in hubs)}"
