"""Whom to blame when a node that is alive cannot be read. No I/O."""

from collections.abc import Collection

# A pair of nodes may fail once: a pause just short of being declared dead looks the same.
SAME_FAILURE_S = 1.0
MEMORY_S = 120.0


class Suspicion:
    def __init__(self) -> None:
        self._failed_at: dict[tuple[str | None, str], float] = {}

    def blame(self, reader: str | None, source: str, shunned: Collection[str], now: float) -> str | None:
        """The node to do without, if any. A reader of None is one that is not an executor."""
        self._failed_at = {pair: at for pair, at in self._failed_at.items() if now - at < MEMORY_S}
        if now - self._failed_at.setdefault((reader, source), now) < SAME_FAILURE_S:
            return None
        if reader is not None and (source in shunned or self._troubles(reader) > self._troubles(source)):
            return reader
        return source

    def _troubles(self, node: str) -> int:
        return sum(node in pair for pair in self._failed_at)
