"""Notices that silent nodes may be the larger side of a split network, and so may still be at work."""

from collections.abc import Callable, Iterable
from typing import NamedTuple

from drumline.control.machine.outbox import Outbox
from drumline.control.machine.schema import NodeRecord
from drumline.protocol.leader_link import LEADER_TIMEOUT_S, LONE_REBOOT_S, PING_TIMEOUT_S
from drumline.rpc.sockets import split_address

# A peer that was heard this long before a node's lease ran out still had a leader to tell it of.
WITNESS_S = PING_TIMEOUT_S - 0.25


class _Doubt(NamedTuple):
    record: NodeRecord
    quiet_at: float  # By when it has ended its work, if it can tell that it is cut off.


class Splits:
    """A node can tell that it is cut off only by its peers. If most of those are silent too, nothing takes
    over from it until it has been without a leader for so long that it ends its work anyway.
    """

    def __init__(self, outbox: Outbox, records: list[NodeRecord]) -> None:
        self._outbox = outbox
        self._doubts = {each.id: _Doubt(each, 0) for each in records if each.peers is not None}
        self.lone_host = ""  # The leader's, if it is the only controller.
        self.longest_wait_s = LEADER_TIMEOUT_S  # As of the last review.

    @property
    def may_be_at_work(self) -> list[str]:
        """The nodes whose leases have run out, and which may not know that they are cut off."""
        return [id for id, doubt in self._doubts.items() if self._outbox.now >= doubt.quiet_at]

    def add(self, record: NodeRecord, peers: list[list[str]], quiet_at: float) -> None:
        self._doubts[record.id], record.peers = _Doubt(record, quiet_at), peers
        self._outbox.save(record)

    def forget(self, id: str) -> None:
        if doubt := self._doubts.pop(id, None):
            doubt.record.peers = None
            self._outbox.save(doubt.record)

    def review(self, heard_since: Callable[[float], Iterable[str]]) -> None:
        """Takes the addresses of the nodes that have been heard since a moment.

        Ports do not count. A peer that has come back on another is silent to the node, which tells it too.
        """
        self.longest_wait_s = LEADER_TIMEOUT_S
        for id, (record, quiet_at) in list(self._doubts.items()):
            if self._outbox.now < quiet_at - WITNESS_S:
                continue
            peers, heard = record.peers or [], _hosts_of(heard_since(quiet_at - WITNESS_S))
            witnesses = [hosts for hosts in map(_hosts_of, peers) if hosts & heard]
            # If it misses only this host, it takes that for a reboot.
            is_alone = self.lone_host and all(self.lone_host in hosts for hosts in witnesses)
            wait_s = LONE_REBOOT_S if is_alone else LEADER_TIMEOUT_S
            self.longest_wait_s = max(self.longest_wait_s, wait_s)
            if 2 * len(witnesses) > len(peers) or self._outbox.now > quiet_at + wait_s:
                self.forget(id)


def _hosts_of(addresses: Iterable[str]) -> set[str]:
    return {split_address(address)[0] for address in addresses}
