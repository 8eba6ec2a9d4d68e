"""A program's one record of trouble with nodes that the controller counts as alive. No I/O."""

import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import NamedTuple, TypeVar

T = TypeVar("T")

# A read may fail once: a pause just short of being declared dead looks the same as a broken link.
SAME_FAILURE_S = 1.0
# Every executor may dial one store at once, and it cannot tell those whose handshakes wait that it is busy.
CALLERS_PER_S, LONGEST_CROWD_S = 64, 20.0
LONGEST_TRY_S = 5.0  # A reader that keeps failing does so at least this often.
MEMORY_S = 30.0  # Of a failed read that has not failed again.
CRASHES_TO_PASS_OVER, CRASH_MEMORY_S = 2, 600.0
# Each shunned node adds to the others' load. Past this many, one more is shunned in each `ONE_MORE_S`.
SHUNNED_SHARE, FEW_SHUNNED, ONE_MORE_S = 0.1, 2, 10.0
# Many broken links need many nodes shunned at once. So the cap is lifted once it has stopped work so long.
STANDSTILL_S = 60.0
SHUN_S, LONGEST_SHUN_S = 30.0, 480.0  # It doubles each time, so that sick nodes do not just take turns.
# How long a lost node's outputs are waited for. Nobody waits for a while after one has stayed away.
RETURN_S, ABSENCE_MEMORY_S = 4.0, 60.0
RETURNS_AWAITED = 2  # Within that memory. A node that keeps going away may never stay long enough to be read.
# One setback says little of a node: a process may be killed by hand. Tasks that fail together count once.
SETBACKS_TO_SHUN = 3
# How long a task waits for a worker to start on a better node, by how often it has failed on one node.
ELSEWHERE_S = 0.0, 3.0, 10.0, 30.0


class Trouble(NamedTuple):
    """Why a node gets no work for now."""

    node: str
    cause: str  # For the event log.
    is_unreadable: bool  # Its outputs then count as lost. Otherwise they are read as before.
    is_silent: bool = False  # It is taken back as soon as it answers.
    source: str | None = None  # The node that it could not read.
    has_slow_link: bool = False
    lacks_bytes: int | None = None  # It has no room for these, and is taken back early if it gets some.
    is_proven: bool = False  # Load cannot be the cause.


class Setback(NamedTuple):
    """A failed attempt that may be the fault of the task or of the node. Another node will show which."""

    node: str
    cause: str
    at: float


def is_patient(setbacks: Sequence[Setback], now: float, times_longer: float = 1) -> bool:
    """Whether a task that has failed should still wait for a better node."""
    most = max(Counter(each.node for each in setbacks).values(), default=0)
    wait_s = times_longer * ELSEWHERE_S[min(most, len(ELSEWHERE_S) - 1)]
    return any(now - each.at < wait_s for each in setbacks)


def crowd_s(slots: int) -> float:
    """For how long a healthy store may seem silent to some callers, in a cluster of this size."""
    return min(slots / CALLERS_PER_S, LONGEST_CROWD_S)


class _Streak(NamedTuple):
    length: int
    last_at: float


class _Failures(NamedTuple):
    first_at: float
    last_at: float


class _FailedReads(NamedTuple):
    lasted_s: float  # Without the long pauses between them.
    last_at: float


class NodeHealth:
    """Lease pools and gangs are placed away from `avoided` nodes, and gangs away from `broken_links`.

    A gang never uses an `unreachable` node, nor both ends of one of `links_down`. Probes keep those current.
    Both ends are the same node if its workers cannot reach it.
    """

    def __init__(self) -> None:
        self.unreachable: set[str] = set()  # From this program.
        self.shunned: dict[str, Trouble] = {}
        self.broken_links: list[tuple[str, str]] = []  # Pairs whose workers could not talk once.
        self.links_down: set[tuple[str, str]] = set()  # Those of them whose nodes still cannot.
        self.gang_nodes: dict[object, set[str]] = {}  # Of each of this program's running gangs.
        self.on_change: list[Callable[[], None]] = []  # Of the avoided nodes, or of the links that are down.
        self._crashed_at: dict[str, list[float]] = {}
        self._failed_reads: dict[str, dict[str | None, _FailedReads]] = {}  # By source, and then by reader.
        self._streaks: dict[str, _Streak] = {}  # Each node's setbacks since it last finished a task.
        self._times_shunned: Counter[str] = Counter()
        self._left_at: dict[str, list[float]] = {}
        self._shunned_at = self._stayed_away_at = -math.inf
        self._at_cap: _Failures | None = None  # Since the last progress.

    @property
    def avoided(self) -> set[str]:
        cut_off = {one for one, other in self.links_down if one == other}
        return self.unreachable | set(self.shunned) | cut_off

    @property
    def full(self) -> set[str]:
        return {node for node, trouble in self.shunned.items() if trouble.lacks_bytes is not None}

    def is_unreadable(self, node: str) -> bool:
        return node in self.shunned and self.shunned[node].is_unreadable

    def note_crash(self, node: str, now: float) -> None:
        self._crashed_at[node] = [*self._crashed_at.get(node, ()), now][-CRASHES_TO_PASS_OVER:]

    def crashing(self, now: float) -> set[str]:
        """The nodes on which members keep dying. A gang uses them only if it needs them."""
        recent = (
            (node, times) for node, times in self._crashed_at.items() if now - times[0] < CRASH_MEMORY_S
        )
        return {node for node, times in recent if len(times) == CRASHES_TO_PASS_OVER}

    def note_setback(self, node: str, began_at: float, now: float) -> None:
        length, last_at = self._streaks.get(node, (0, -math.inf))
        if began_at >= last_at:
            self._streaks[node] = _Streak(length + 1, now)

    def note_success(self, node: str, setbacks: Iterable[Setback] = ()) -> list[Trouble]:
        """A task has finished, so its earlier setbacks were not its own fault. Returns whom to shun."""
        self._streaks.pop(node, None)
        return [
            Trouble(each.node, f"tasks that finish elsewhere keep failing on it: {each.cause}", False)
            for each in setbacks
            if self.keeps_failing(each.node)
        ]

    def keeps_failing(self, node: str) -> bool:
        return node in self._streaks and self._streaks[node].length >= SETBACKS_TO_SHUN

    def has_just_failed(self, node: str) -> bool:
        return node in self._streaks

    def next_for(
        self, setbacks: Sequence[Setback], at_work: set[str], nodes: Collection[str], now: float
    ) -> set[str]:
        """Where to try a task again: where it has failed least, and where the last task finished.

        Nodes that are not `at_work` count only for a while, since their slots may never come free.
        """
        if is_patient(setbacks, now):
            at_work = at_work | (set(nodes) - self.avoided)
        failures = Counter(each.node for each in setbacks)
        doubts = {node: (failures[node], self.has_just_failed(node)) for node in at_work}
        least = min(doubts.values(), default=None)
        return {node for node, doubt in doubts.items() if doubt == least}

    def set_reachable(self, node: str, is_reachable: bool) -> None:
        self._set(self.unreachable, node, not is_reachable)

    def set_link_down(self, pair: tuple[str, str], is_down: bool) -> None:
        self._set(self.links_down, pair, is_down)

    def note_broken_link(self, pair: tuple[str, str]) -> None:
        if pair not in self.broken_links:
            self.broken_links.append(pair)

    def note_death(self, node: str) -> None:
        """A node that returns starts with a clean record."""
        self.set_reachable(node, True)
        self.take_back(node)
        self._crashed_at.pop(node, None)
        self._streaks.pop(node, None)
        self._times_shunned.pop(node, None)

    def note_stayed_away(self, now: float) -> None:
        self._stayed_away_at = now

    def note_absence(self, node: str, now: float) -> None:
        self._left_at[node] = [*self._recent_absences(node, now), now]

    def expects_return(self, node: str, now: float) -> bool:
        """Where machines are being taken away, each wait for one would be lost time."""
        is_flapping = len(self._recent_absences(node, now)) > RETURNS_AWAITED
        return now - self._stayed_away_at > ABSENCE_MEMORY_S and not is_flapping

    def is_churning(self, now: float) -> bool:
        """Whether nodes have lately been lost at different times."""
        times = [at for node in self._left_at for at in self._recent_absences(node, now)]
        return bool(times) and max(times) - min(times) > RETURN_S

    def note_progress(self) -> None:
        """A task has finished for the first time."""
        self._at_cap = None

    def blame(self, reader: str | None, source: str, now: float, patience_s: float = 0) -> Trouble | None:
        """Note a failed read of a store that this program has just read. Only executors count as readers.

        A read that waits in a store's queue has not failed. Nobody is blamed until one reader's
        failures have lasted `patience_s`.
        """
        if self.is_unreadable(source) or reader in self.shunned:
            return None
        known = self._failed_reads.get(source, {}).items()
        readers = {each: failures for each, failures in known if now - failures.last_at < MEMORY_S}
        lasted_s, last_at = readers.get(reader, (0, now))
        readers[reader] = _FailedReads(lasted_s + min(now - last_at, LONGEST_TRY_S), now)
        self._failed_reads[source] = readers
        if readers[reader].lasted_s < max(SAME_FAILURE_S, patience_s):
            return None
        failed = (each[reader] for each in self._failed_reads.values() if reader in each)
        sources = sum(now - failures.last_at < MEMORY_S for failures in failed)
        # If one link is cut, the reader's end is given up first, since that loses no output.
        if reader is not None and reader != source and source not in self.shunned and sources >= len(readers):
            return Trouble(
                reader, f"it cannot read node {source}, which the program can", False, source=source
            )
        return Trouble(source, "its store answers the program, but its readers keep failing", True)

    def shun(self, trouble: Trouble, nodes: Collection[str], now: float) -> float | None:
        """Returns for how long, or None if the live `nodes` cannot spare it now."""
        node = trouble.node
        if node not in nodes or self.is_unreadable(node):
            return None
        if node not in self.shunned and not self._can_spare(trouble, nodes, now):
            return None
        self.shunned[node], self._shunned_at = trouble, now
        self._changed()
        if trouble.is_silent:
            return 0
        self._times_shunned[node] += 1
        return float(min(SHUN_S * 2 ** (self._times_shunned[node] - 1), LONGEST_SHUN_S))

    def cleared_by(self, source: str) -> list[str]:
        """The nodes that were shunned for failing to read one that has turned out to be at fault."""
        return [node for node, trouble in self.shunned.items() if trouble.source == source]

    def take_back(self, node: str) -> None:
        self._failed_reads.pop(node, None)
        for readers in self._failed_reads.values():
            readers.pop(node, None)
        if self.shunned.pop(node, None):
            self._changed()

    def _can_spare(self, trouble: Trouble, nodes: Collection[str], now: float) -> bool:
        if all(node in self.shunned or node == trouble.node for node in nodes):
            return False
        if trouble.is_proven or trouble.lacks_bytes is not None:  # The cap is for suspicions.
            return True
        if len(self.shunned) - len(self.full) < max(FEW_SHUNNED, int(len(nodes) * SHUNNED_SHARE)):
            return True
        since = self._at_cap.first_at if self._at_cap and now - self._at_cap.last_at < MEMORY_S else now
        self._at_cap = _Failures(since, now)
        return now - self._shunned_at >= ONE_MORE_S or now - since >= STANDSTILL_S

    def _recent_absences(self, node: str, now: float) -> list[float]:
        return [at for at in self._left_at.get(node, ()) if now - at < ABSENCE_MEMORY_S]

    def _set(self, among: set[T], item: T, is_in: bool) -> None:
        if is_in != (item in among):
            among ^= {item}
            self._changed()

    def _changed(self) -> None:
        for callback in self.on_change:
            callback()
