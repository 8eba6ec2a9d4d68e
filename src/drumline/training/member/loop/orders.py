"""The driver's orders, for which a member looks after each report."""

from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.loop.awaited_order import AwaitedOrder
from drumline.training.member.loop.calls import RELAYS_FLAG, SNAPSHOT_FLAG
from drumline.training.member.loop.events import Listener
from drumline.training.member.map_reduce.sharing import MapReduce
from drumline.training.messages import AwaitSaveOrder, AwaitSlots, Launch
from drumline.training.move_messages import AwaitRelays


class Orders(Listener):
    """Each member changes its slots by itself. Rank 0 hears the other orders, and passes them on as flags.

    One is to save. The other, to a gang with direct links, is to go on through relays, so that it can take in
    new replicas.
    """

    follows_steps = False

    def __init__(self, launch: Launch, group: CollectiveGroup, key: bytes, pieces: MapReduce) -> None:
        self._launch, self._group, self._key, self._pieces = launch, group, key, pieces
        self._to_save = AwaitedOrder(launch.driver, key, AwaitSaveOrder(launch.sender))
        self._relays = AwaitedOrder(launch.driver, key, AwaitRelays(launch.sender))
        self._may_switch = not (launch.relay or group.rank) and len(group.team) < group.size
        self._slots = self._await_slots()

    def look(self) -> None:
        if self._launch.spec.most_slots and self._slots.has_arrived():
            self._pieces.use_slots(self._slots.take() or 0)
            self._slots = self._await_slots()
            self._slots.has_arrived()  # The next request tells the driver that the order is carried out.
        if self._may_switch and self._relays.has_arrived():
            self._group.flags |= RELAYS_FLAG
        if not self._group.rank and self._to_save.has_arrived():
            self._to_save.take()
            self._group.flags |= SNAPSHOT_FLAG

    def step_ended(self, rows: int) -> None:
        group = self._group
        if group.take_flag(RELAYS_FLAG):
            group.flags &= ~RELAYS_FLAG
            self._may_switch = False
            group.use_relay(group.broadcast(self._relays.take())[group.rank])

    def _await_slots(self) -> AwaitedOrder[int]:
        request = AwaitSlots(self._launch.sender, self._pieces.slots)
        return AwaitedOrder(self._launch.driver, self._key, request)
