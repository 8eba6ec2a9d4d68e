"""The one order to a gang with direct links: to go on through relays, so that it can take in new copies."""

from drumline.rpc.channel import Channel
from drumline.rpc.idle import is_readable
from drumline.training.collectives.group import CollectiveGroup
from drumline.training.messages import Launch
from drumline.training.move_messages import AwaitRelays


class RelaySwitch:
    """Rank 0 waits for the order, and every rank carries it out between the same two steps."""

    def __init__(self, launch: Launch, group: CollectiveGroup, key: bytes) -> None:
        self._launch, self._group, self._key = launch, group, key
        self._is_awaited = not (launch.relay or group.rank) and len(group.team) < group.size
        self._call: tuple[Channel, int] | None = None

    def is_ordered(self) -> bool:
        if self._is_awaited and not self._call:
            channel = Channel.open(self._launch.driver, self._key, timeout_s=None)
            self._call = channel, channel.begin(AwaitRelays(self._launch.sender))
        return self._call is not None and is_readable(self._call[0].sock)

    def carry_out(self) -> None:
        relays: dict[int, str] = {}
        if self._call:
            relays = self._call[0].finish(AwaitRelays, self._call[1])
            self._call[0].close()
        self._is_awaited, self._call = False, None
        self._group.use_relay(self._group.broadcast(relays)[self._group.rank])
