"""Lets messages outlast a reset of their connection, so that each arrives once and in order. No I/O."""

from collections import deque
from typing import Generic, TypeVar

T = TypeVar("T")


class Numbered(Generic[T]):
    """One end's counts. It keeps what it has sent until the other end says how many messages it has got."""

    def __init__(self) -> None:
        self.received = 0
        self._confirmed = 0
        self._unconfirmed: deque[T] = deque()

    def sending(self, message: T) -> T:
        self._unconfirmed.append(message)
        return message

    def confirm(self, count: int) -> None:
        while self._confirmed < count:
            self._unconfirmed.popleft()
            self._confirmed += 1

    def confirm_all(self) -> None:
        self.confirm(self._confirmed + len(self._unconfirmed))

    def missed(self, count: int) -> list[T]:
        """What to send again to an end that has got this many."""
        self.confirm(count)
        return list(self._unconfirmed)
