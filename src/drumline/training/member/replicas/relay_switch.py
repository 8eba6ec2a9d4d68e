"""The one order to a gang with direct links: to go on through relays, so that it can take in new replicas."""

from drumline.training.collectives.group import CollectiveGroup
from drumline.training.member.loop.awaited_order import AwaitedOrder
from drumline.training.messages import Launch
from drumline.training.move_messages import AwaitRelays


class RelaySwitch:
    """Rank 0 waits for the order, and every rank carries it out between the same two steps."""

    def __init__(self, launch: Launch, group: CollectiveGroup, key: bytes) -> None:
        self._group, self._order = group, AwaitedOrder(launch.driver, key, AwaitRelays(launch.sender))
        self._is_awaited = not (launch.relay or group.rank) and len(group.team) < group.size

    def is_ordered(self) -> bool:
        return self._is_awaited and self._order.has_arrived()

    def carry_out(self) -> None:
        self._is_awaited = False
        self._group.use_relay(self._group.broadcast(self._order.take())[self._group.rank])
