"""Keeps this controller's etcd member running, by the actions that `rejoin` allows."""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

from drumline.control.records.digests import DamagedError
from drumline.control.records.etcd.client import EtcdClient, EtcdError, KeyValue, ListedMember, peer_url
from drumline.control.records.etcd.peer_status import ANSWER_TIMEOUT_S, INTERVAL_S, Contact
from drumline.control.records.etcd.process import EtcdProcess
from drumline.control.records.etcd.rejoin import (
    LONGEST_ABSENCE_S,
    Action,
    Bootstrap,
    History,
    Replace,
    Resume,
    Standing,
    StartEmpty,
    StayDown,
    can_follow,
    choose_action,
    must_stand_aside,
    name_start,
)
from drumline.control.records.etcd.term import HEAD_KEY, Head, check_not_behind, check_records
from drumline.control.records.etcd.wal import read_log_end
from drumline.control.records.interface import ControllerPeer, RecordsError
from drumline.rpc.certificates import Credentials
from drumline.rpc.retry import attempts_async, every

log = logging.getLogger(__name__)

# Reports lag, and a member that has just started shows old member lists as it replays its log.
STEADY_ROUNDS = 5
FAILED_STARTS_FOR_DAMAGE, FAILED_START_RETRY_S = 3, 5.0
CHECK_INTERVAL_S, URGENT_CHECK_INTERVAL_S = 300.0, 5.0
LONGEST_RETURN_S = 30.0  # For a member that has kept its seat to serve, while both others do.
CALM_INTERVAL_S = 1.0  # A round is two HTTPS calls: ten a second take a sixth of a core.


class EtcdMember:
    """Owns one etcd process and its files, which it replaces only when no quorum can need them."""

    def __init__(
        self,
        me: ControllerPeer,
        peers: Sequence[ControllerPeer],
        dir: Path,
        host: str,
        credentials: Credentials,
    ) -> None:
        self.standing: Standing | None = None
        self.head: KeyValue | None = None  # As read in the last round, if a quorum answered.
        self.answered_at = 0.0  # When a quorum last did.
        self.leads_raft = False
        self.has_served = False
        self.votes = False  # The running process has caught up, whether or not it has a quorum now.
        self._is_set_aside = False
        self._is_damaged = False  # Its database is. Its log has checksums, so its vote is still good.
        self.restarts: set[str] = set()  # Its own, and those that it has heard of.
        self._me, self._peers = me, {peer.id: peer for peer in peers}
        self._clients = {peer.id: EtcdClient(peer, credentials) for peer in peers}
        self.client = self._clients[me.id]
        self._process = EtcdProcess(me, dir, host, credentials)
        self._failed_starts = 0
        self._has_failed_to_return = False
        self._unwanted: tuple[str | None, float] = None, 0  # Until when.

    @property
    def unwanted(self) -> str | None:
        """Who must stay down until this one votes, or until the longest log counts as absent."""
        id, until = self._unwanted
        return id if not self.votes and time.monotonic() < until else None

    async def keep_running(self, contacts: Mapping[str, Contact], is_calm: Callable[[], bool]) -> None:
        try:
            while True:
                action = await self._await_action(contacts)
                try:
                    keeps_seat = await self._perform(action, contacts)
                except (EtcdError, OSError) as error:
                    log.warning("could not rejoin yet: %s", error)
                    continue
                served = await self._watch(contacts, is_calm, keeps_seat)
                self._has_failed_to_return = keeps_seat and not served
                self._failed_starts = self._failed_starts + 1 if action == Resume() and not served else 0
                log.warning("etcd has ended")
        finally:
            self.standing, self.head, self.leads_raft = None, None, False
            self._process.stop()
            for client in self._clients.values():
                client.close()

    def set_aside(self, is_aside: bool) -> None:
        """End the member and keep it down, or let it rejoin."""
        self._is_set_aside = is_aside
        if is_aside:
            self.head, self.leads_raft = None, False
            self.votes = self.has_served = False
            self._process.kill()

    def note_damage(self, error: DamagedError) -> None:
        if not self._is_damaged:
            log.error("this etcd member is damaged: %s. It is replaced once both others vote", error)
        self._is_damaged, self.head, self.leads_raft, self.has_served = True, None, False, False

    async def keep_checking(self, contacts: Mapping[str, Contact]) -> None:
        """Damage spreads with snapshots, so check often while another member has some."""
        checked_at = time.monotonic()
        async for _ in every(URGENT_CHECK_INTERVAL_S):
            is_urgent = any(standing.damaged for standing in current_standings(contacts).values())
            if self.head and (is_urgent or time.monotonic() - checked_at > CHECK_INTERVAL_S):
                checked_at = time.monotonic()
                try:
                    await check_records(self.client)
                    await self._compare(contacts)
                except EtcdError as error:
                    log.debug("could not check the records: %s", error)
                except DamagedError as error:
                    self.note_damage(error)

    async def is_level(self, contacts: Mapping[str, Contact]) -> bool:
        """Whether it has every write that the others have, as it must before its controller leads."""
        try:
            await self._compare(contacts)
        except EtcdError:
            return False
        except DamagedError as error:
            self.note_damage(error)
        return not self._is_damaged

    async def _compare(self, contacts: Mapping[str, Contact]) -> None:
        for id, standing in current_standings(contacts).items():
            if standing.serving:
                await check_not_behind(self.client, self._clients[id])

    async def _await_action(self, contacts: Mapping[str, Contact]) -> Action:
        self.head, self.leads_raft, self.votes = None, False, False
        self.standing = mine = await self._inspect()
        last: Action | None = None
        rounds, leaderless_s, retry_at = 0, 0.0, time.monotonic() + FAILED_START_RETRY_S
        async for _ in every(INTERVAL_S):
            if self._is_set_aside:
                continue
            heard = {self._me.id: mine} | current_standings(contacts)
            absent_s = min((c.silent_s for id, c in contacts.items() if id not in heard), default=0)
            idle = sum(standing.running and not standing.serving for standing in heard.values())
            if absent_s and self._failed_starts >= FAILED_STARTS_FOR_DAMAGE and time.monotonic() > retry_at:
                self._failed_starts -= 1  # Its disk may only have been full, and no quorum can replace it.
                self.standing = mine = await self._inspect()
            leaderless_s = leaderless_s + INTERVAL_S if idle == len(contacts) else 0
            action = choose_action(self._me.id, list(self._peers), heard, absent_s, leaderless_s)
            rounds, last = rounds + 1 if action == last else 1, action
            if not isinstance(action, StayDown):
                if rounds >= STEADY_ROUNDS or isinstance(action, Bootstrap | Replace):
                    break
            elif rounds == 2 * STEADY_ROUNDS:
                problems = "".join(f"; {contact.problem}" for contact in contacts.values() if contact.problem)
                log.warning("%s%s", action.reason, problems)
        return action

    async def _perform(self, action: Action, contacts: Mapping[str, Contact]) -> bool:
        """Start the member, and say whether it goes on in its old seat beside a quorum."""
        members, keeps_seat = list(self._peers.values()), False
        match action:
            case Replace(sponsor) if keeps_seat := await self._may_keep_seat(sponsor, contacts):
                log.info("rejoining with its own files")
            case Replace(sponsor):
                log.info("rejoining as a learner, through %s", sponsor)
                members = await self._replace_seat(self._clients[sponsor])
            case StartEmpty(view_of, member_id):
                seats = await self._seats(self._clients[view_of])
                if seats.get(self._me.id) != ListedMember(member_id, votes=True):
                    raise EtcdError(f"the member list of {view_of} is still changing")
                log.warning("this disk has no usable records, so taking those of %s", view_of)
                members = [self._peers[id] for id in seats]
                self._process.drop_files()
            case Resume():
                await self._clear_the_vote(contacts)
                log.info("no quorum is running, so starting from this disk")
        if isinstance(action, Resume | StartEmpty):
            mine, others = self.standing or Standing(), current_standings(contacts).values()
            self.restarts.add(name_start(secrets.token_hex(8), mine, others))
        self._is_damaged = False  # Until it has been checked again.
        self._process.start(members, founding=action == Bootstrap())
        return keeps_seat

    async def _clear_the_vote(self, contacts: Mapping[str, Contact]) -> None:
        if id := must_stand_aside(self.standing or Standing(), current_standings(contacts)):
            log.warning("the others cannot elect a leader, so %s must stand aside for the longer log", id)
            self._unwanted = id, time.monotonic() + 2 * LONGEST_ABSENCE_S
            async for _ in attempts_async(LONGEST_ABSENCE_S, INTERVAL_S):
                if (standing := current_standings(contacts).get(id)) and not standing.running:
                    return

    async def _may_keep_seat(self, sponsor: str, contacts: Mapping[str, Contact]) -> bool:
        """Then there is no moment at which the loss of another would leave no quorum."""
        mine = self.standing
        if not (mine and mine.log and mine.sealed) or mine.damaged or self._has_failed_to_return:
            return False
        reports = [contact.report for contact in contacts.values()]
        if not all(report and can_follow(mine, report.restarts) for report in reports):
            return False
        try:
            for id in contacts:  # Having answered, each holds every write that this disk may have forgotten.
                await self._clients[id].get(HEAD_KEY)
            seats = await self._seats(self._clients[sponsor])
        except EtcdError:
            return False
        return seats.get(self._me.id) == ListedMember(mine.log.member_id, votes=True)

    async def _replace_seat(self, sponsor: EtcdClient) -> list[ControllerPeer]:
        # This brings the sponsor's member list up to date. A read would too, but would pass while a disk
        # hangs, and the removal would then wait in the log for this member's own vote.
        await sponsor.append_nothing()
        known = set(map(peer_url, self._peers.values()))
        unknown = {url: seat for url, seat in (await sponsor.seats()).items() if url not in known}
        if voters := [url for url, seat in unknown.items() if seat.votes]:
            raise RecordsError(
                f"the cluster has a controller whose etcd is at {voters[0]}, which --peers lacks. "
                "Start a replacement at the address of the controller that it replaces"
            )
        for learner in unknown.values():  # Left by a start at a wrong address. etcd allows only one.
            await sponsor.remove_member(learner.member_id)
        seats = await self._seats(sponsor)
        if seat := seats.pop(self._me.id, None):
            await sponsor.remove_member(seat.member_id)
        # Only now is it certain that no quorum will need these files.
        self._process.drop_files()
        await sponsor.add_learner(self._me)
        return [self._me, *(self._peers[id] for id in seats)]

    async def _watch(
        self, contacts: Mapping[str, Contact], is_calm: Callable[[], bool], keeps_seat: bool
    ) -> bool:
        """Follow the member until it ends, and say whether it ever served."""
        served, noted, left_out_since = False, None, time.monotonic()
        while self._process.running:
            began = time.monotonic()
            try:
                state = await self.client.state()
                leads_raft = state.raft_leader_id == state.member_id
                self.leads_raft = leads_raft and not self._is_damaged
                if state.is_learner:  # A learner answers only once it has caught up.
                    await self._seek_promotion(state.member_id, contacts)
                entry = await self.client.get(HEAD_KEY)
                history = await self._checked_history(entry, contacts, is_first=not served)
            except EtcdError:
                self.head, self.leads_raft = None, False
                self.standing = await self._inspect()
                if sum(each.serving for each in current_standings(contacts).values()) < len(contacts):
                    left_out_since = began
                elif keeps_seat and not served and began - left_out_since > LONGEST_RETURN_S:
                    self._process.kill()
            else:
                if history:
                    self.head, self.answered_at = entry, time.monotonic()
                    self.standing = Standing(running=True, serving=True, history=history)
                    if (news := (history, frozenset(self.restarts))) != noted:
                        with contextlib.suppress(OSError):  # On a full disk, it tries again in each round.
                            await asyncio.to_thread(self._process.note_history, history)
                            await asyncio.to_thread(self._process.seal)
                            await asyncio.to_thread(self._process.note_restarts, news[1])
                            noted = news
                    if not served:
                        log.info("etcd has caught up, and votes")
                    served = self.has_served = self.votes = True
                else:
                    self.votes, self.standing = True, await self._inspect()
                    await self._make_way(leads_raft, contacts)
            await asyncio.sleep(max(0, began + INTERVAL_S - time.monotonic()))
            while self._process.running and is_calm() and time.monotonic() < began + CALM_INTERVAL_S:
                await asyncio.sleep(INTERVAL_S)
        return served

    async def _checked_history(
        self, head: KeyValue, contacts: Mapping[str, Contact], is_first: bool
    ) -> History | None:
        """None if the member is damaged."""
        try:
            history = Head.read(head).history
            if is_first and not self._is_damaged:
                await check_records(self.client)
                await self._compare(contacts)
                await self.client.append_nothing()  # Or a power cut could undo its promotion.
        except DamagedError as error:
            self.note_damage(error)
        return None if self._is_damaged else history

    async def _make_way(self, leads_raft: bool, contacts: Mapping[str, Contact]) -> None:
        """A damaged member sends no snapshots, and leaves once the others have a quorum without it."""
        standings = current_standings(contacts)
        if not (sound := [id for id, standing in standings.items() if standing.serving]):
            return
        if leads_raft:
            with contextlib.suppress(EtcdError, KeyError):
                await self.client.pass_lead((await self._seats(self.client))[sound[0]].member_id)
            return
        voting = [
            id for id, each in contacts.items() if id in standings and each.report and each.report.is_sound
        ]
        goes_second = any(standing.damaged and id < self._me.id for id, standing in standings.items())
        if len(voting) == len(contacts) and not goes_second:
            self._process.kill()

    async def _seek_promotion(self, member_id: int, contacts: Mapping[str, Contact]) -> None:
        if sponsors := [id for id, standing in current_standings(contacts).items() if standing.serving]:
            await self._clients[sponsors[0]].promote(member_id)

    async def _inspect(self) -> Standing:
        running, seats = self._process.running, {}
        if running:
            try:
                seats = await self._seats(self.client)
            except EtcdError as error:
                log.debug("no member list yet: %s", error)
        end = await asyncio.to_thread(read_log_end, self._process.data_dir)
        unreadable = end is None and self._process.has_log and not running
        damaged = unreadable or self._failed_starts >= FAILED_STARTS_FOR_DAMAGE or self._is_damaged
        history = await asyncio.to_thread(self._process.read_history) if end else None
        followed = await asyncio.to_thread(self._process.read_restarts) if end else None
        return Standing(running, False, end, damaged, self._process.sealed, seats, history, followed=followed)

    async def _seats(self, client: EtcdClient) -> dict[str, ListedMember]:
        seats = await client.seats()
        return {id: seats[peer_url(peer)] for id, peer in self._peers.items() if peer_url(peer) in seats}


def current_standings(contacts: Mapping[str, Contact]) -> dict[str, Standing]:
    return {
        id: contact.report.standing
        for id, contact in contacts.items()
        if contact.report and contact.report.standing and contact.silent_s < ANSWER_TIMEOUT_S
    }
