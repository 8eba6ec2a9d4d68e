"""Tells a node without a leader whether it is the one that is cut off. See journal/cut-off-nodes.md."""

import asyncio
import contextlib
import math
from collections.abc import Callable
from functools import partial

from drumline.errors import Error
from drumline.protocol.control_messages import Heard
from drumline.protocol.health_messages import REJOINED_BY_S, GetTimeWithLeader
from drumline.protocol.leader_link import LEADER_TIMEOUT_S, LONE_REBOOT_S, PING_TIMEOUT_S
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.connection import connect
from drumline.rpc.retry import every
from drumline.rpc.sockets import split_address
from drumline.system import linux

LOOK_S, SILENT_LOOKS = 0.25, 8  # They are counted, not timed: while the whole node is paused there are none.


class CutOffWatch:
    """A node is cut off if a peer has a leader, or if it reaches neither most nodes nor most controllers.

    On several hosts it is so too after `LEADER_TIMEOUT_S`, since a leader may be on a split's smaller side.
    A look which shows that nobody has a leader renews its lease, as a leader's answer does.
    """

    def __init__(self, key: bytes, own_host: str, reaches_most_controllers: Callable[[], bool]) -> None:
        self._key, self._own_host, self._reaches_most_controllers = key, own_host, reaches_most_controllers
        self.heard = Heard(0, 0)
        self.renew: Callable[[float], None] = lambda as_of: None
        self._answered_at = self._answered_since = -math.inf

    @property
    def time_with_leader_s(self) -> float:
        """A new leader counts only once it has given up on the nodes that it has not heard from."""
        if self._has_lost_leader() or self.heard.awaits_nodes:
            return 0.0
        return self._answered_at - self._answered_since

    def note_answer(self, asked_at: float) -> None:
        """From any thread."""
        if asked_at - self._answered_at > PING_TIMEOUT_S + self.heard.rest_s:
            self._answered_since = asked_at
        self._answered_at = max(self._answered_at, asked_at)

    async def wait(self) -> None:
        """Returns once it is cut off and its lease has run out. The leader starts no successor sooner."""
        async for _ in every(LOOK_S):
            if self._has_lost_leader() and await self._is_cut_off():
                return

    def _has_lost_leader(self) -> bool:
        return linux.boot_s() - self._answered_at > PING_TIMEOUT_S + self.heard.rest_s

    async def _is_cut_off(self) -> bool:
        """False once a leader answers."""
        answers: dict[int, float] = {}
        peers = self.heard.peers  # A late answer may name others meanwhile.
        look, last_heard = 0, dict.fromkeys(range(len(peers)), 0)

        findings: dict[int, tuple[float, float]] = {}  # The last answers: when asked for, and what they said.

        def note(host: int, asked_at: float, led_s: float) -> None:
            answers[host] = max(answers.get(host, 0), led_s)
            findings[host] = asked_at, answers[host]
            self._renew_on(findings, len(peers))

        with BackgroundTasks() as tasks:
            for host, addresses in enumerate(peers):
                for address in addresses:
                    tasks.spawn(self._keep_asking(address, partial(note, host)))
            while self._has_lost_leader():
                last_heard |= dict.fromkeys(answers, look := look + 1)
                silent = [peers[host] for host, at in last_heard.items() if look - at > SILENT_LOOKS]
                is_outnumbered = 2 * len(silent) > len(last_heard) and not self._reaches_most_controllers()
                is_left_out = max(answers.values(), default=0) >= REJOINED_BY_S and look > SILENT_LOOKS
                is_late = linux.boot_s() > self._answered_at + self.heard.ward_lease_s
                is_overdue = linux.boot_s() > self._answered_at + self._patience_s(silent)
                if is_overdue or (is_late and (is_outnumbered or is_left_out)):
                    return True
                self._renew_on(findings, len(peers))
                answers.clear()
                await asyncio.sleep(LOOK_S)
        return False

    def _patience_s(self, silent: list[list[str]]) -> float:
        if not self.heard.has_other_hosts:
            return math.inf
        lone, hosts = self.heard.lone_host, ({split_address(each)[0] for each in host} for host in silent)
        return LONE_REBOOT_S if lone and all(lone in each for each in hosts) else LEADER_TIMEOUT_S

    def _renew_on(self, findings: dict[int, tuple[float, float]], peers: int) -> None:
        """As of the last moment at which most peers, counting itself, or most controllers had no leader."""
        now, needed = linux.boot_s(), (peers + 1) // 2
        if any(led_s >= REJOINED_BY_S and now - at < 2 * LOOK_S for at, led_s in findings.values()):
            return
        if not needed or self._reaches_most_controllers():
            self.renew(now)
        elif len(times := sorted(at for at, led_s in findings.values() if led_s < REJOINED_BY_S)) >= needed:
            self.renew(times[-needed])

    async def _keep_asking(self, peer: str, on_answer: Callable[[float, float], None]) -> None:
        is_near = split_address(peer)[0] == self._own_host  # Another host's refusal may be a firewall's.
        async for _ in every(LOOK_S / 2):
            try:
                with contextlib.closing(await connect(peer, self._key)) as connection:
                    async for _ in every(LOOK_S / 2):
                        on_answer(linux.boot_s(), await connection.call(GetTimeWithLeader()))
            except Error as error:
                if is_near and isinstance(error.__context__, ConnectionRefusedError):
                    on_answer(linux.boot_s(), 0)
