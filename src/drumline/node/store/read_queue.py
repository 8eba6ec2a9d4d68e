"""Which of a store's reads may work now. No I/O."""

import heapq
import itertools
from collections.abc import Hashable
from typing import Generic, TypeVar

T = TypeVar("T", bound=Hashable)


class ReadQueue(Generic[T]):
    """At most `limit` turns run at once, and the oldest read goes first. Each event returns those that begin.

    So a crowd makes a store finish reads one after another at its usual pace, and not all of them late.
    """

    def __init__(self, limit: int) -> None:
        self.running: set[T] = set()
        self._limit, self._order = limit, itertools.count()
        self._waiting: set[T] = set()
        self._by_age: list[tuple[float, int, T]] = []

    def ask(self, turn: T, asked_at: float) -> list[T]:
        """`asked_at` is when its read arrived. A read takes many turns."""
        self._waiting.add(turn)
        heapq.heappush(self._by_age, (asked_at, next(self._order), turn))
        return self._advance()

    def leave(self, turn: T) -> list[T]:
        """It has ended, or its reader has gone."""
        self.running.discard(turn)
        self._waiting.discard(turn)
        if not self._waiting:
            self._by_age.clear()
        return self._advance()

    def set_limit(self, limit: int) -> list[T]:
        """Turns that run beyond a lower one go on to their end."""
        self._limit = limit
        return self._advance()

    def _advance(self) -> list[T]:
        begun = []
        while self._waiting and len(self.running) < self._limit:
            if (turn := heapq.heappop(self._by_age)[2]) in self._waiting:
                self._waiting.remove(turn)
                self.running.add(turn)
                begun.append(turn)
        return begun
