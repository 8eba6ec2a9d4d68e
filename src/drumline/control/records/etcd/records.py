"""Decides when this controller tries to lead. That is only timing: `term.py` keeps two leaders apart."""

import asyncio
import logging
import time
from collections import ChainMap
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from drumline.control.records.etcd.disk_watch import DiskWatch
from drumline.control.records.etcd.member import CALM_INTERVAL_S, EtcdMember, current_standings
from drumline.control.records.etcd.peer_status import ANSWER_TIMEOUT_S, INTERVAL_S, PeerReport, PeerStatus
from drumline.control.records.etcd.rejoin import LONGEST_ABSENCE_S
from drumline.control.records.etcd.term import QUORUM_TIMEOUT_S, EtcdTerm, Head, begin_term
from drumline.control.records.interface import ControllerPeer, Records
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.certificates import write_credentials
from drumline.rpc.retry import every
from drumline.rpc.sockets import LOOPBACK, split_address

log = logging.getLogger(__name__)

VACANT_ROUNDS = 3  # Gives a new leader's report the time to arrive.
LARGE_LOSSES = 3
HEARD_S = 1.5  # A lost leader is forgotten well before its nodes' leases end.
STUCK_WRITE_S, REST_S = 8.0, 5.0  # The member then stays down for long enough that the others elect.


class EtcdRecords(Records):
    """Owns this controller's etcd member and term, and ends a term that is superseded or has no quorum."""

    def __init__(self, id: str, dir: Path, peers: Sequence[ControllerPeer], host: str, token: str) -> None:
        super().__init__()
        (self._me,) = (peer for peer in peers if peer.id == id)
        credentials = write_credentials(dir / "tls", token, [split_address(self._me.address)[0], LOOPBACK])
        self._member = EtcdMember(self._me, peers, dir, host, credentials)
        self._disk, self._defers_until = DiskWatch(dir), 0.0
        self._peer_status = PeerStatus(self._me, peers, host, token.encode(), self._report)
        self._tasks = BackgroundTasks()
        keeping = self._member.keep_running(self._peer_status.contacts, self._is_calm)
        self._keeper = self._tasks.spawn(keeping, is_awaited=True)
        self._tasks.spawn(self._member.keep_checking(self._peer_status.contacts))
        self._tasks.spawn(self._disk.run())
        self._tasks.spawn(self._give_way_while_unfit())

    async def campaign(self) -> EtcdTerm:
        self._end_term()
        vacant_rounds, last = 0, None
        while True:
            await asyncio.sleep(INTERVAL_S)
            if self._keeper.done():
                self._keeper.result()
            seen = self._member.head
            vacant = seen is not None and self._should_take_over(Head.read(seen))
            vacant_rounds, last = vacant_rounds + 1 if vacant and seen == last else 0, seen
            if (
                seen
                and vacant_rounds >= VACANT_ROUNDS
                and await self._member.is_level(self._peer_status.contacts)
            ):
                client, on_damage = self._member.client, self._member.note_damage
                if term := await begin_term(client, self._me.id, seen, self._restarts(), on_damage):
                    self._term = term
                    self._tasks.spawn(self._guard(term))
                    return term
                vacant_rounds = 0

    def announcements(self) -> dict[str, bytes]:
        return dict(ChainMap(self.announced, *(report.announcements for report in self._reports().values())))

    def is_in_doubt(self) -> bool:
        late_s = time.monotonic() - self._member.answered_at - INTERVAL_S - ANSWER_TIMEOUT_S
        return late_s > 0 and (late_s > CALM_INTERVAL_S or not self._is_calm())

    def hears_leader(self) -> bool:
        contacts = self._peer_status.contacts.values()
        return any(each.report and each.report.term and each.silent_s < HEARD_S for each in contacts)

    def seekers_at_standby(self) -> int:
        return max((each.seekers for each in self._reports().values() if each.is_sound), default=0)

    def give_way(self) -> None:
        self._defers_until = time.monotonic() + REST_S
        self._end_term()

    async def close(self) -> None:
        self._end_term()
        self._peer_status.close()
        await self._tasks.cancel_and_wait()

    @property
    def _defers(self) -> bool:
        return time.monotonic() < self._defers_until

    def _is_calm(self) -> bool:
        """Whether every member serves and the recorded leader leads, so that polling can slow down."""
        contacts, seen = self._peer_status.contacts, self._member.head
        serving = sum(standing.serving for standing in current_standings(contacts).values())
        terms = {report.term for report in [self._report(), *self._reports().values()]} - {None}
        return seen is not None and serving == len(contacts) and terms == {Head.read(seen).term}

    def _should_take_over(self, head: Head) -> bool:
        reports = self._reports()
        if self._defers or (head.leader in reports and reports[head.leader].term == head.term):
            return False
        # Raft's leader goes first. Two that cannot hear each other would otherwise take turns for ever.
        return not any(report.leads_raft for report in reports.values())

    async def _guard(self, term: EtcdTerm) -> None:
        """End the term when it is superseded or has no quorum, even if nothing is being written."""
        unconfirmed_s = 0.0
        while not term.lost.is_set():
            await asyncio.sleep(INTERVAL_S)
            seen = self._member.head
            unconfirmed_s = 0 if seen else unconfirmed_s + INTERVAL_S
            if unconfirmed_s > QUORUM_TIMEOUT_S or (seen and term.is_superseded_by(seen)):
                term.lost.set()

    async def _give_way_while_unfit(self) -> None:
        """For a hung disk, only if the other two can go on: a slow quorum is better than none."""
        was_aside, unwritten, stuck_s, rest_s = False, None, 0.0, 0.0
        async for _ in every(INTERVAL_S):
            reports = self._reports().values()
            if self._term and self._term.lost.is_set() and any(each.term for each in reports):
                self._term = None  # Its last write says nothing about the links any more.
            before, unwritten = unwritten, self._unexplained_write()
            stuck_s = stuck_s + INTERVAL_S if unwritten and unwritten == before else 0
            rest_s = (
                REST_S
                if stuck_s > STUCK_WRITE_S or self._leads_without_large_packets()
                else rest_s - INTERVAL_S
            )
            hangs = self._disk.hangs and sum(each.is_sound for each in reports) == len(
                self._peer_status.contacts
            )
            is_aside = hangs or rest_s > 0
            is_unwanted = not self._member.head and any(each.unwanted == self._me.id for each in reports)
            self._member.set_aside(is_aside or is_unwanted)
            if is_aside and not was_aside:
                self._end_term()
                self._term = None
                # Last, since the log may be on that disk.
                why = "the disk hangs" if hangs else "its messages do not get through"
                log.warning("%s, so the other controllers go on without this one", why)
            was_aside = is_aside

    def _leads_without_large_packets(self) -> bool:
        """Then programs' requests may be lost too, so that it never comes to a write."""
        return bool(self._term and not self._term.lost.is_set()) and all(
            each.large_losses >= LARGE_LOSSES and each.report and each.report.is_sound
            for each in self._peer_status.contacts.values()
        )

    def _unexplained_write(self) -> int | None:
        """One that no disk and no other leader holds up, but perhaps a link that loses large packets."""
        reports = self._reports().values()
        running = [each for each in reports if each.standing and each.standing.running]
        is_well = self._disk.is_prompt and running and all(each.is_sound for each in running)
        if is_well and isinstance(self._term, EtcdTerm) and not any(each.term for each in reports):
            return self._term.unwritten
        return None

    def _reports(self) -> dict[str, PeerReport]:
        return {id: contact.report for id, contact in self._peer_status.contacts.items() if contact.report}

    def _report(self) -> PeerReport:
        term = self._term.number if self._term and not self._term.lost.is_set() else None
        # Until its member votes, a controller adds nothing to the cluster's safety, and is not listed.
        announcements = self.announced if self._member.has_served else {}
        member = self._member
        is_sound = member.votes and self._disk.is_prompt
        is_stuck = self._disk.silent_s >= LONGEST_ABSENCE_S
        standing = member.standing and replace(member.standing, is_stuck=is_stuck)
        goes_first, restarts = member.leads_raft and not self._defers, self._restarts()
        return PeerReport(
            standing,
            term,
            goes_first,
            announcements,
            restarts,
            is_sound,
            member.unwanted,
            self.count_seekers(),
        )

    def _restarts(self) -> frozenset[str]:
        self._member.restarts.update(*(report.restarts for report in self._reports().values()))
        return frozenset(self._member.restarts)
