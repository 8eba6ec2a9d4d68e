"""An order from the driver, for which a member looks between two steps without ever waiting."""

from typing import Generic, TypeVar

from drumline.rpc.channel import Channel
from drumline.rpc.frames import Request
from drumline.rpc.idle import is_readable

T = TypeVar("T")


class AwaitedOrder(Generic[T]):
    """The order is the answer to `request`, on a connection of its own."""

    def __init__(self, driver: str, key: bytes, request: Request[T]) -> None:
        self._driver, self._key, self._request = driver, key, request
        self._call: tuple[Channel, int] | None = None

    def has_arrived(self) -> bool:
        if not self._call:
            channel = Channel.open(self._driver, self._key, timeout_s=None)
            self._call = channel, channel.begin(self._request)
        return is_readable(self._call[0].sock)

    def take(self) -> T | None:
        """None if it was never looked for."""
        if not self._call:
            return None
        (channel, call), self._call = self._call, None
        order = channel.finish(type(self._request), call)
        channel.close()
        return order
