"""The driver's orders to a member with a range of slots: to use another number from the next step on."""

from drumline.training.member.loop.awaited_order import AwaitedOrder
from drumline.training.member.map_reduce.sharing import MapReduce
from drumline.training.messages import AwaitSlots, Launch


class SlotOrders:
    def __init__(self, launch: Launch, key: bytes, pieces: MapReduce) -> None:
        self._launch, self._key, self._pieces = launch, key, pieces
        self._order = self._await_next()

    def obey(self) -> None:
        """Call between two steps. The next request tells the driver that the slots are free."""
        if self._launch.spec.most_slots and self._order.has_arrived():
            self._pieces.use_slots(self._order.take() or 0)
            self._order = self._await_next()
            self._order.has_arrived()

    def _await_next(self) -> AwaitedOrder[int]:
        request = AwaitSlots(self._launch.sender, self._pieces.slots)
        return AwaitedOrder(self._launch.driver, self._key, request)
