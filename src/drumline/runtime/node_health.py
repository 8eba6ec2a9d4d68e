"""A program's one record of trouble with nodes that the controller counts as alive. No I/O."""

from collections.abc import Callable, Collection
from typing import TypeVar

T = TypeVar("T")

# A read may fail once: a pause just short of being declared dead looks the same as a broken link.
SAME_FAILURE_S = 1.0
MEMORY_S = 120.0
CRASHES_TO_PASS_OVER, CRASH_MEMORY_S = 2, 600.0


class NodeHealth:
    """Lease pools and gangs are placed away from `avoided` nodes, and gangs away from `broken_links`.

    A gang never uses an `unreachable` node, nor both ends of one of `links_down`. Probes keep those current.
    Both ends are the same node if its workers cannot reach it.
    """

    def __init__(self) -> None:
        self.unreachable: set[str] = set()  # From this program.
        self.shunned: set[str] = set()  # Their objects cannot be read, so they are treated as lost for now.
        self.broken_links: list[tuple[str, str]] = []  # Pairs whose workers could not talk once.
        self.links_down: set[tuple[str, str]] = set()  # Those of them whose nodes still cannot.
        self.on_change: list[Callable[[], None]] = []  # Of the avoided nodes, or of the links that are down.
        self._crashed_at: dict[str, list[float]] = {}
        self._read_failed_at: dict[tuple[str | None, str], float] = {}

    @property
    def avoided(self) -> set[str]:
        return self.unreachable | self.shunned | {one for one, other in self.links_down if one == other}

    def note_crash(self, node: str, now: float) -> None:
        self._crashed_at[node] = [*self._crashed_at.get(node, ()), now][-CRASHES_TO_PASS_OVER:]

    def crashing(self, now: float) -> set[str]:
        """The nodes on which members keep dying. A gang uses them only if it needs them."""
        recent = (
            (node, times) for node, times in self._crashed_at.items() if now - times[0] < CRASH_MEMORY_S
        )
        return {node for node, times in recent if len(times) == CRASHES_TO_PASS_OVER}

    def set_reachable(self, node: str, is_reachable: bool) -> None:
        self._set(self.unreachable, node, not is_reachable)

    def set_shunned(self, node: str, is_shunned: bool) -> None:
        self._set(self.shunned, node, is_shunned)

    def set_link_down(self, pair: tuple[str, str], is_down: bool) -> None:
        self._set(self.links_down, pair, is_down)

    def note_broken_link(self, pair: tuple[str, str]) -> None:
        if pair not in self.broken_links:
            self.broken_links.append(pair)

    def note_death(self, node: str) -> None:
        """A node that returns starts with a clean record."""
        self.set_reachable(node, True)
        self.set_shunned(node, False)
        self._crashed_at.pop(node, None)

    def blame(self, reader: str | None, source: str, shunned: Collection[str], now: float) -> str | None:
        """Note a failed read, and return the node to avoid, if any. Only executors count as readers."""
        failed_at = {pair: at for pair, at in self._read_failed_at.items() if now - at < MEMORY_S}
        self._read_failed_at = failed_at
        if now - failed_at.setdefault((reader, source), now) < SAME_FAILURE_S:
            return None
        if reader is not None and (source in shunned or self._failures(reader) > self._failures(source)):
            return reader
        return source

    def _failures(self, node: str) -> int:
        return sum(node in pair for pair in self._read_failed_at)

    def _set(self, among: set[T], item: T, is_in: bool) -> None:
        if is_in != (item in among):
            among ^= {item}
            for callback in self.on_change:
                callback()
