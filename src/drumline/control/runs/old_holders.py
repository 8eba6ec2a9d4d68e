"""The programs, tasks, actors and members that may still run, and whose successors must wait."""

import math
from collections.abc import Iterable

from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import JobRecord, RunRecord
from drumline.control.scheduling.slots import SlotTable
from drumline.protocol.types import Lease


def line_of(record: RunRecord) -> str:
    """What a run's successors share with it. Any of a job's groups may take the place of an ended one."""
    return record.id if record.terms else record.job


def line_of_job(record: JobRecord) -> str:
    """What its next attempt, and the later jobs of its series, share with it."""
    return f"series {record.series}" if record.series else f"job {record.id}"


def _line_of(lease: Lease) -> str:
    return lease.caller.job if lease.in_group else lease.pool


class OldHolders:
    """One has ended once its node has obeyed an order sent after its lease ended, or is dead and out of time.

    A heartbeat shows nothing, and nor does the answer to an earlier order.
    """

    def __init__(self, outbox: Outbox, table: SlotTable, preparing_s: float) -> None:
        self._outbox, self._table, self._preparing_s = outbox, table, preparing_s
        self._unconfirmed: dict[
            str, dict[str, float]
        ] = {}  # By line and node: the last order that is too old.
        self._holds: dict[str, tuple[float, float]] = {}  # By line: when it may start, and when prepare.
        self._refusing: dict[str, None] = {}

    def note_ended(self, lease: Lease) -> None:
        if lease.rank >= 0:  # A relay runs none of the user's code.
            self.await_end(_line_of(lease), lease.node)

    def await_end(self, line: str, node: str) -> None:
        """Its next orders end what it runs of that line."""
        self._unconfirmed.setdefault(line, {})[node] = self._table.version
        self._table.ask(node)

    def note_attempt_over(self, line: str, nodes: Iterable[str]) -> None:
        """Nodes are told of that only once it is durable, so no answer counts before then."""

        def ask() -> None:
            for node in filter(self._unconfirmed.get(line, {}).__contains__, live):
                self.await_end(line, node)

        if live := [node for node in nodes if node in self._table.machines]:
            self._unconfirmed.setdefault(line, {}).update(dict.fromkeys(live, math.inf))
            self._outbox.when_durable(ask)

    def is_awaited(self, node: str) -> bool:
        return bool(self._lines_on(node))

    def note_report(self, node: str, leases: Iterable[Lease]) -> None:
        """It has registered with these. Its answers on an earlier connection are lost."""
        for lease in leases:
            if lease.kind == "gang" and lease.id not in self._table.leases:
                self.note_ended(lease)
        if self._lines_on(node):
            self._table.ask(node)

    def note_silent(self, node: str, quiet_at: float) -> None:
        """Call it before the node is declared dead. Its processes may run until then."""
        held = machine.leases.values() if (machine := self._table.machines.get(node)) else ()
        leases = (each.lease for each in held if each.lease.kind == "gang" and each.lease.rank >= 0)
        self.hold_back([*self._lines_on(node), *map(_line_of, leases)], quiet_at)

    def note_obeyed(self, node: str, version: float | None = None) -> None:
        """With no version, the node has died."""
        for line in self._lines_on(node):
            nodes = self._unconfirmed[line]
            if version is None or version > nodes[node]:
                del nodes[node]
            if not nodes:
                del self._unconfirmed[line]

    def note_refused(self, node: str) -> None:
        """It failed at its orders, and nothing else may ever ask it again."""
        self._refusing[node] = None

    def ask_again(self) -> None:
        """Call it as time passes."""
        for node in filter(self._lines_on, self._refusing):
            self._table.ask(node)
        self._refusing.clear()

    def hold_back(self, lines: Iterable[str], until: float, may_prepare: bool = True) -> None:
        self._holds = {line: hold for line, hold in self._holds.items() if hold[0] > self._outbox.now}
        for line in lines:
            starts, prepares = self._holds.get(line, (0.0, 0.0))
            self._holds[line] = max(starts, until), max(prepares, until - self._preparing_s * may_prepare)

    def starts_after(self, lines: Iterable[str]) -> float:
        return max(
            math.inf if each in self._unconfirmed else self._holds.get(each, (0, 0))[0] for each in lines
        )

    def prepares_after(self, lines: Iterable[str]) -> float:
        return max(self._holds.get(each, (0, 0))[1] for each in lines)

    def _lines_on(self, node: str) -> list[str]:
        return [line for line, nodes in self._unconfirmed.items() if node in nodes]
