"""Carries the state machine's inputs and effects over sockets, the clock and the records."""

import asyncio
import contextlib
import itertools
import logging
import os
import secrets
import socket
import threading
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any
from weakref import WeakKeyDictionary

import msgspec
from msgspec.structs import replace

from drumline.control.config import ControllerConfig
from drumline.control.giving_way import Seekers
from drumline.control.machine import effects
from drumline.control.machine.controller import TICK_S, Controller
from drumline.control.machine.effects import Input, Refuse, Reply, Write
from drumline.control.records.interface import Records, Term, TermLostError
from drumline.control.records.sealed import open_all, sealed
from drumline.errors import ClusterUnavailableError, Error
from drumline.protocol import (
    backup_messages,
    call_messages,
    control_messages,
    drain_messages,
    health_messages,
    insight_messages,
    kept_messages,
    move_messages,
    node_messages,
    status_messages,
)
from drumline.protocol.build import BUILD, build_mismatch
from drumline.protocol.control_messages import FindLeader, NotLeaderError, OtherLeaderError
from drumline.protocol.neighbours import end_processes_of, is_held_up
from drumline.protocol.notices import post
from drumline.protocol.status_messages import ControllerStatus
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.connection import Connection, Routes
from drumline.rpc.frames import Request
from drumline.rpc.sockets import refuses, split_address
from drumline.system import encryption, linux

log = logging.getLogger(__name__)

MAX_UNSENT_BYTES = 256 * 2**20
ENDING_S = 0.5
RETURN_S, PORT_POLL_S = 1.0, 0.02
CLOCK_JUMP_S = 1.0

_MESSAGE_MODULES = (
    backup_messages,
    call_messages,
    control_messages,
    drain_messages,
    health_messages,
    insight_messages,
    kept_messages,
    move_messages,
    status_messages,
)


def _end_processes(orders: list[effects.EndProcesses]) -> None:
    """Before anyone hears of those deaths, unless a node's folder hangs."""
    threads = [
        threading.Thread(target=end_processes_of, args=(Path(each.dir), each.pid), daemon=True)
        for each in orders
    ]
    for thread in threads:
        thread.start()
    deadline = time.monotonic() + ENDING_S
    for thread in threads:
        thread.join(max(deadline - time.monotonic(), 0))


class ControllerServer:
    """Owns the controller's connections and each term's state machine, and performs all of its I/O.

    A leader whose term is in doubt acts as if it were paused. Its nodes then look for a successor in time,
    and it does not take those that leave for dead, which would end their gangs on the other nodes.
    """

    def __init__(self, config: ControllerConfig, records: Records) -> None:
        self._config, self._records, self._tokens = config, records, encryption.tokens()
        self._peers: WeakKeyDictionary[Connection, int] = WeakKeyDictionary()
        self._peer_numbers = itertools.count(1)
        self._links: dict[int, Connection] = {}  # Those that have spoken in this term.
        self._machine: Controller | None = None
        self._returns, self._seekers = BackgroundTasks(), Seekers()
        self._posts = BackgroundTasks()
        records.count_seekers = lambda: self._seekers.count(time.monotonic())
        self._unfed: deque[Input] = deque()
        self._writes: asyncio.Queue[Write | None] = asyncio.Queue()  # None ends the term.
        self._broken: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self.on_backup: Callable[[], None] = lambda: None  # When it begins to lead a cluster that has one.
        self.routes = Routes()
        self.routes.add_deferred(node_messages.UnnotedCopies, self._receive)
        self.routes.add_deferred(node_messages.ReadLog, self._receive)
        for kind in (each for module in _MESSAGE_MODULES for each in vars(module).values()):
            if isinstance(kind, type) and issubclass(kind, Request):
                self.routes.add_deferred(kind, self._receive)

    async def run(self) -> None:
        """Lead whenever elected. Raises if the records fail, or for a bug that no job brought out."""
        own = ControllerStatus(self._config.id, self._config.address, os.getpid(), self._config.dir, False)
        self._records.announced[own.id] = msgspec.json.encode(own)
        while True:
            term = await self._records.campaign()
            log.info("leading in term %d", term.number)
            with contextlib.suppress(TermLostError):
                await self._lead(term)
            log.warning("term %d is over", term.number)

    def _receive(self, link: Connection, call_id: int, request: Request[Any]) -> None:
        if (is_seeking := isinstance(request, FindLeader) and request.build == BUILD) and request.node:
            self._seekers.note(request.node, time.monotonic())
        if not self._machine:
            is_led = is_seeking and self._records.hears_leader()
            refusal = OtherLeaderError if is_led else NotLeaderError
            return link.refuse(call_id, refusal(f"controller {self._config.id} does not lead"))
        if isinstance(request, FindLeader) and request.build != BUILD:
            return link.refuse(call_id, ClusterUnavailableError(build_mismatch(BUILD, request.build)))
        if (peer := self._peers.get(link)) not in self._links:
            self._peers[link] = peer = next(self._peer_numbers)
            self._links[peer] = link
            link.on_close(partial(self._closed, peer))
        self._feed(effects.Received(effects.RequestId(peer, call_id), request))

    def _new_machine(self, term: Term, stored: dict[str, bytes]) -> Controller:
        open_all(stored, self._tokens)
        lone, nonce = not self._config.peers, secrets.token_hex(8)
        machine = Controller(term.number, term.revision, stored, lone, nonce, time.time, term.restarts)
        stored.clear()
        if lone:
            with contextlib.suppress(OSError):  # Nodes know each other by numbers.
                machine.lead_alone_on(socket.gethostbyname(split_address(self._config.address)[0]))
        return machine

    async def _lead(self, term: Term) -> None:
        # On a thread, since the other controllers must hear from this one however many records there are.
        machine = await asyncio.to_thread(self._new_machine, term, await term.load())
        machine.board.controllers = self._controllers
        machine.see_neighbours_with(is_held_up)
        machine.see_links_with(lambda peer: peer in self._links and self._links[peer].crosses_link)
        machine.backups.use(self._config.backup)
        if machine.backups.place:
            self.on_backup()
        self._machine, self._writes, self._unfed = machine, asyncio.Queue(), deque()
        duties = [self._tick(machine), self._write(term), term.lost.wait()]
        tasks = BackgroundTasks()
        running: list[asyncio.Future[Any]] = [tasks.spawn(duty, is_awaited=True) for duty in duties]
        try:
            done, _ = await asyncio.wait([*running, self._broken], return_when=asyncio.FIRST_COMPLETED)
            done.pop().result()
        finally:
            links, self._links, self._machine = self._links, {}, None
            tasks.cancel()
            for link in links.values():
                link.abort()

    async def _tick(self, machine: Controller) -> None:
        last, logged = time.monotonic(), None
        booted_at = time.time() - linux.boot_s()
        while not machine.is_spent:
            if abs(jump_s := time.time() - linux.boot_s() - booted_at) > CLOCK_JUMP_S:
                self._feed(effects.ClockSet(jump_s))
                booted_at += jump_s
            now = time.monotonic()
            self._feed(effects.TimePassed(0 if self._records.is_in_doubt() else now - last))
            last = now
            if self._seekers.must_give_way(self._records.seekers_at_standby(), machine.nodes_heard, now):
                log.warning("most nodes cannot reach this controller, so it gives way to another")
                return self._records.give_way()
            if machine.stale != logged and machine.is_settled:
                log.error("%s", logged := machine.stale)
            await asyncio.sleep(TICK_S)
        await asyncio.sleep(TICK_S)  # For its last answer to leave.

    async def _write(self, term: Term) -> None:
        while write := await self._writes.get():
            self._feed(effects.Written(await term.write(sealed(write.changes, self._tokens[0]))))

    def _controllers(self) -> list[ControllerStatus]:
        return [
            replace(msgspec.json.decode(value, type=ControllerStatus), leader=id == self._config.id)
            for id, value in sorted(self._records.announcements().items())
        ]

    def _closed(self, peer: int) -> None:
        if not ((link := self._links.pop(peer, None)) and self._machine):
            return
        if address := self._machine.address_of_node(peer):
            may_be_walled = link.was_reset and split_address(address)[0] != link.local_host
            self._returns.spawn(self._await_return(self._machine, peer, may_be_walled))
        else:
            self._feed(effects.Disconnected(peer))

    async def _await_return(self, machine: Controller, peer: int, may_be_walled: bool) -> None:
        """A node whose port still listens has not died. It gets a moment to register again.

        A firewall that has reset its connection would refuse new ones too.
        """
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(RETURN_S) as patience:
                while (address := machine.address_of_node(peer)) and not await refuses(address, RETURN_S):
                    await asyncio.sleep(PORT_POLL_S)
        if self._machine is machine:
            self._feed(effects.Disconnected(peer, may_run=patience.expired() or may_be_walled))

    async def _post(self, machine: Controller, order: effects.Post) -> None:
        problem = await post(order.url, order.notice)
        if self._machine is machine:
            self._feed(effects.Posted(order.job, problem))

    def _answered(self, peer: int, order: Request[Any], outcome: asyncio.Future[Any]) -> None:
        error = outcome.exception()
        if peer in self._links and not self._links[peer].closed:
            if error:
                log.warning("%s failed: %s", type(order).__name__, error)
            self._feed(effects.Answered(peer, order, succeeded=error is None))

    def _feed(self, event: Input) -> None:
        if self._machine:
            self._unfed.append(event)
        while self._machine and self._unfed and not self._records.is_in_doubt():
            self._decide(self._machine, self._unfed.popleft())

    def _decide(self, machine: Controller, event: Input) -> None:
        try:
            decided = machine.handle(event)
        except Exception as error:  # Its state can no longer be trusted; the records can.
            self._machine = None
            if not (changes := machine.last_words(error)):
                return self._broken.set_exception(error)
            log.exception("a bug of the controller's own ends this term")
            self._writes.put_nowait(Write(changes))
            return self._writes.put_nowait(None)
        _end_processes([each for each in decided if isinstance(each, effects.EndProcesses)])
        for effect in decided:
            if isinstance(effect, Write):
                self._writes.put_nowait(effect)
                continue
            if isinstance(effect, effects.Post):
                self._posts.spawn(self._post(machine, effect))
            if isinstance(effect, effects.EndProcesses | effects.Post):
                continue
            peer = effect.call.peer if isinstance(effect, Reply | Refuse) else effect.peer
            if link := self._links.get(peer):
                try:
                    self._send(link, effect)
                except Error:
                    log.exception("a message is too large, so its peer must connect again")
                    link.abort()

    def _send(self, link: Connection, effect: effects.Effect) -> None:
        match effect:
            case Reply(call, value):
                try:
                    link.reply(call.id, value)
                except Exception as error:  # It cannot be encoded, or is too large. Only its asker suffers.
                    link.refuse(call.id, error)
            case Refuse(call, error):
                link.refuse(call.id, error)
            case effects.Notify(_, request) if link.closed or link.unsent_bytes < MAX_UNSENT_BYTES:
                link.notify(request)
            case effects.Order(peer, request):
                link.call(request).add_done_callback(partial(self._answered, peer, request))
            case _:
                link.abort()
