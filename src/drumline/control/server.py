"""Carries the state machine's inputs and effects over sockets, the clock and the records."""

import asyncio
import contextlib
import itertools
import logging
import os
import secrets
import socket
import time
from functools import partial
from typing import Any

import msgspec
from msgspec.structs import replace

from drumline.control import effects
from drumline.control.config import ControllerConfig
from drumline.control.controller import TICK_S, Controller
from drumline.control.effects import Input, Refuse, Reply, Write
from drumline.control.records.interface import Records, Term, TermLostError
from drumline.errors import ClusterUnavailableError, Error
from drumline.protocol import call_messages, control_messages, move_messages, node_messages, status_messages
from drumline.protocol.build import BUILD, build_mismatch
from drumline.protocol.control_messages import FindLeader, NotLeaderError
from drumline.protocol.status_messages import ControllerStatus
from drumline.rpc import frames
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.connection import Connection
from drumline.rpc.frames import Header, Request

log = logging.getLogger(__name__)

MAX_UNSENT_BYTES = 256 * 2**20

_REQUEST_TYPES = {
    kind.wire_id: kind
    for kind in [
        *vars(call_messages).values(),
        *vars(control_messages).values(),
        *vars(move_messages).values(),
        *vars(status_messages).values(),
        node_messages.UnnotedCopies,
    ]
    if isinstance(kind, type) and issubclass(kind, Request)
}


class PeerConnection(Connection):
    """A connection whose answers are written when the state machine says, in order with its notices."""

    def __init__(self, server: "ControllerServer", peer: int) -> None:
        super().__init__(None)
        self._server, self.peer = server, peer

    def answer(self, call_id: int, value: object) -> None:
        if call_id:
            self._write(frames.reply_frame(call_id, value))

    def refuse(self, call_id: int, error: Error) -> None:
        self._fail(call_id, error)

    def _serve(self, header: Header, body: bytearray) -> None:
        if kind := _REQUEST_TYPES.get(header.code):
            self._server.receive(self, header.call_id, frames.decode(kind, body))
        else:
            super()._serve(header, body)


class ControllerServer:
    """Owns the controller's connections and each term's state machine, and performs all of its I/O."""

    def __init__(self, config: ControllerConfig, records: Records) -> None:
        self._config, self._records = config, records
        self._peers = itertools.count(1)
        self._links: dict[int, PeerConnection] = {}  # Those that have spoken in this term.
        self._machine: Controller | None = None
        self._writes: asyncio.Queue[Write] = asyncio.Queue()
        self._broken: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def accept(self, sock: socket.socket) -> None:
        await PeerConnection(self, next(self._peers)).attach(sock)

    async def run(self) -> None:
        """Lead whenever elected. Raises if the records fail, or if the state machine does."""
        own = ControllerStatus(self._config.id, self._config.address, os.getpid(), self._config.dir, False)
        self._records.announced[own.id] = msgspec.json.encode(own)
        while True:
            term = await self._records.campaign()
            log.info("leading in term %d", term.number)
            with contextlib.suppress(TermLostError):
                await self._lead(term)
            log.warning("term %d is over", term.number)

    def receive(self, link: PeerConnection, call_id: int, request: Request[Any]) -> None:
        if not self._machine:
            return link.refuse(call_id, NotLeaderError(f"controller {self._config.id} does not lead"))
        if isinstance(request, FindLeader) and request.build != BUILD:
            return link.refuse(call_id, ClusterUnavailableError(build_mismatch(BUILD, request.build)))
        if link.peer not in self._links:
            self._links[link.peer] = link
            link.on_close(partial(self._closed, link.peer))
        self._feed(effects.Received(effects.RequestId(link.peer, call_id), request))

    async def _lead(self, term: Term) -> None:
        stored, lone = await term.load(), not self._config.peers
        nonce = secrets.token_hex(8)
        machine = Controller(term.number, term.revision, stored, lone, nonce, time.time, term.restarts)
        machine.board.controllers = self._controllers
        self._machine, self._writes = machine, asyncio.Queue()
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
        last = time.monotonic()
        while not (machine.stale and machine.is_settled):
            now = time.monotonic()
            self._feed(effects.TimePassed(now - last))
            last = now
            await asyncio.sleep(TICK_S)
        log.error("%s", machine.stale)
        await asyncio.Event().wait()

    async def _write(self, term: Term) -> None:
        while True:
            self._feed(effects.Written(await term.write((await self._writes.get()).changes)))

    def _controllers(self) -> list[ControllerStatus]:
        return [
            replace(msgspec.json.decode(value, type=ControllerStatus), leader=id == self._config.id)
            for id, value in sorted(self._records.announcements().items())
        ]

    def _closed(self, peer: int) -> None:
        if self._links.pop(peer, None):
            self._feed(effects.Disconnected(peer))

    def _answered(self, peer: int, order: Request[Any], outcome: asyncio.Future[Any]) -> None:
        error = outcome.exception()
        if peer in self._links and not self._links[peer].closed:
            if error:
                log.warning("%s failed: %s", type(order).__name__, error)
            self._feed(effects.Answered(peer, order, succeeded=error is None))

    def _feed(self, event: Input) -> None:
        if not self._machine:
            return
        try:
            decided = self._machine.handle(event)
        except Exception as error:  # Its state can no longer be trusted; the records can.
            self._machine = None
            return self._broken.set_exception(error)
        for effect in decided:
            if isinstance(effect, Write):
                self._writes.put_nowait(effect)
                continue
            peer = effect.call.peer if isinstance(effect, Reply | Refuse) else effect.peer
            if link := self._links.get(peer):
                self._send(link, effect)

    def _send(self, link: PeerConnection, effect: effects.Effect) -> None:
        match effect:
            case Reply(call, value):
                link.answer(call.id, value)
            case Refuse(call, error):
                link.refuse(call.id, error)
            case effects.Notify(_, request) if link.closed or link.unsent_bytes < MAX_UNSENT_BYTES:
                link.notify(request)
            case effects.Order(peer, request):
                link.call(request).add_done_callback(partial(self._answered, peer, request))
            case _:
                link.abort()
