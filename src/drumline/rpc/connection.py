"""Calls and notices in both directions over one connection, on an event loop."""

import asyncio
import itertools
import logging
import os
import socket
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from functools import partial
from typing import TYPE_CHECKING, Any, TypeVar, cast

from drumline.errors import Error
from drumline.rpc import frames
from drumline.rpc.auth import DIAL_TIMEOUT_S, Gate, dial_async
from drumline.rpc.background import BackgroundTasks
from drumline.rpc.failure import RemoteError
from drumline.rpc.frames import HEADER, ConnectionLostError, FrameKind, Header, R, Request
from drumline.rpc.sockets import is_loopback, push
from drumline.rpc.tls import TlsSocket

if TYPE_CHECKING:
    from drumline.rpc._tls_records import Cipher

log = logging.getLogger(__name__)
Q = TypeVar("Q", bound=Request[Any])


def may_go_unread(future: asyncio.Future[R]) -> asyncio.Future[R]:
    """Keep asyncio from logging the future's error if its caller has given up."""
    future.add_done_callback(lambda done: done.cancelled() or done.exception())
    return future


class Routes:
    """Handlers by request type. Each takes the connection and the request, and may return an awaitable.

    Handlers start in the order of arrival. A coroutine runs to its end even if the caller hangs up.
    """

    def __init__(self) -> None:
        self.by_code: dict[int, tuple[type, Callable[[Connection, int, Any], None]]] = {}
        self._handling = BackgroundTasks()  # They end with the event loop.
        self._by_topic: dict[str, Callable[[Connection, Any], Any]] = {}

    def add(self, request_type: type[Q], handler: "Callable[[Connection, Q], Any]") -> None:
        self.add_deferred(request_type, partial(self._answer, handler))

    def add_deferred(self, request_type: type[Q], handler: "Callable[[Connection, int, Q], None]") -> None:
        """The handler also gets the call's id, and chooses when to `reply` or `refuse`."""
        self.by_code[request_type.wire_id] = request_type, handler

    def subscribe(
        self, topic: str, request_types: Iterable[type], handler: "Callable[[Connection, Any], Any]"
    ) -> Callable[[], object]:
        """Serve the requests that have this `topic`, until the returned function is called.

        A request about a topic that nobody serves gets `FencedError`.
        """
        for request_type in request_types:
            self.add(request_type, self._to_subscriber)
        self._by_topic[topic] = handler
        return lambda: self._by_topic.pop(topic, None)

    def _to_subscriber(self, connection: "Connection", request: Any) -> Any:
        if (handler := self._by_topic.get(request.topic)) is None:
            raise frames.FencedError(f"{request.topic} is over")
        return handler(connection, request)

    def _answer(self, handler: Callable[..., Any], peer: "Connection", call_id: int, request: Any) -> None:
        try:
            if isinstance(result := handler(peer, request), Awaitable):
                self._handling.spawn(self._answer_later(peer, call_id, result))
            else:
                peer.reply(call_id, result)
        except Exception as error:
            peer.refuse(call_id, error)

    async def _answer_later(self, peer: "Connection", call_id: int, pending: Awaitable[Any]) -> None:
        try:
            peer.reply(call_id, await pending)
        except asyncio.CancelledError:
            peer.refuse(call_id, ConnectionLostError("the peer gave up on the call"))
            raise
        except Exception as error:
            peer.refuse(call_id, error)


class Connection(asyncio.Protocol):
    """Owns one socket and its calls in flight. Messages leave in order, and a close fails every open call."""

    def __init__(self, routes: Routes | None) -> None:
        self.closed = False
        self.was_reset = False  # Anything on the way can do that, while only the peer can hang up.
        self.received_bytes = 0
        self.peer_address = ""  # As it was dialled, if this end did that.
        self._routes = routes or Routes()
        self._cipher: Cipher | None = None
        self._unparsed = bytearray()
        self._call_ids = itertools.count(1)
        self._calls: dict[int, tuple[type[Request[Any]], asyncio.Future[Any]]] = {}
        self._close_callbacks: list[Callable[[], object]] = []

    @property
    def idle(self) -> bool:
        return all(future.done() for _, future in self._calls.values())

    @property
    def is_within_frame(self) -> bool:
        return bool(self._unparsed)

    @property
    def local_host(self) -> str:
        """This machine's address on the route to the peer."""
        return cast(str, self._transport.get_extra_info("sockname")[0])

    @property
    def crosses_link(self) -> bool:
        """A host reaches each of its own addresses from that address."""
        peer = None if self.closed else self._transport.get_extra_info("peername")
        return peer is not None and not is_loopback(self.local_host) and peer[0] != self.local_host

    @property
    def unsent_bytes(self) -> int:
        return self._transport.get_write_buffer_size()

    def push(self) -> bool:
        """As `sockets.push`."""
        return not self.closed and push(self._transport.get_extra_info("socket"))

    async def attach(self, sock: socket.socket) -> None:
        """Take over an authenticated socket."""
        if isinstance(sock, TlsSocket):
            sock, self._cipher = sock.split()
        await asyncio.get_running_loop().create_connection(lambda: self, sock=sock)

    def call(self, request: Request[R]) -> asyncio.Future[R]:
        """Send now, in order. The future fails with `ConnectionLostError` if the connection ends first."""
        future: asyncio.Future[R] = asyncio.get_running_loop().create_future()
        if self.closed:
            future.set_exception(frames.ResetError("the connection is closed"))
        else:
            call_id = next(self._call_ids)
            self._write(frames.request_frame(request, call_id))
            self._calls[call_id] = type(request), future
        return future

    def leave_to_parent(self) -> None:
        """In a forked child, whose copy of the socket would keep it open after the parent's end."""
        if not self.closed:
            with open(os.devnull) as nowhere:
                os.dup2(nowhere.fileno(), self._transport.get_extra_info("socket").fileno(), False)

    def notify(self, request: Request[Any]) -> None:
        """Send now, in order, with no reply. Does nothing on a closed connection."""
        self._write(frames.request_frame(request))

    def reply(self, call_id: int, value: object) -> None:
        if call_id:  # A notice has none.
            self._write(frames.reply_frame(call_id, value))

    def refuse(self, call_id: int, error: Exception) -> None:
        if not isinstance(error, Error):
            log.error("a handler failed", exc_info=error)
        if call_id:
            self._write(frames.failure_frame(call_id, error))

    def on_close(self, callback: Callable[[], object]) -> None:
        if self.closed:
            asyncio.get_running_loop().call_soon(callback)
        else:
            self._close_callbacks.append(callback)

    def close(self) -> None:
        """Fail the calls in flight, and hang up once what was written has been sent."""
        if self.closed:
            return
        self.closed = True
        self._transport.close()
        for _, future in self._calls.values():
            if not future.done():
                future.set_exception(frames.ResetError("the connection was lost"))
        self._calls.clear()
        for callback in self._close_callbacks:
            asyncio.get_running_loop().call_soon(callback)
        self._close_callbacks.clear()

    def abort(self) -> None:
        """Close, and drop unsent bytes: for a peer that has stopped reading."""
        self.close()
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.was_reset = isinstance(exc, ConnectionResetError)
        self.close()

    def data_received(self, data: bytes) -> None:
        unparsed, at = self._unparsed, 0
        self.received_bytes += len(data)
        try:
            unparsed += self._cipher.decrypt(data) if self._cipher else data
            while len(unparsed) - at >= HEADER.size and not self.closed:
                header = frames.parse_header(unparsed, at)
                end = at + HEADER.size + header.body_bytes
                if end > len(unparsed):
                    break
                body, at = unparsed[at + HEADER.size : end], end
                if header.kind <= FrameKind.NOTICE:
                    self._serve(header, body)
                else:
                    self._settle(header, body)
        except OSError as error:
            log.warning("dropping a connection: %s", error)
            self.abort()
        del unparsed[:at]

    def _write(self, frame: bytes) -> None:
        if not self.closed and not self._transport.is_closing():
            self._transport.write(self._cipher.encrypt(frame) if self._cipher else frame)

    def _settle(self, header: Header, body: bytearray) -> None:
        if header.call_id not in self._calls:
            raise ConnectionLostError("the peer answered a call that was never made")
        request_type, future = self._calls[header.call_id]
        if not future.done():
            reply = frames.decode_reply(header, body, request_type)
            (future.set_exception if isinstance(reply, Error) else future.set_result)(reply)
        del self._calls[header.call_id]

    def _serve(self, header: Header, body: bytearray) -> None:
        if route := self._routes.by_code.get(header.code):
            request_type, handler = route
            handler(self, header.call_id, frames.decode(request_type, body))
        else:
            self.refuse(header.call_id, RemoteError("the peer does not serve this request"))


async def adopt(sock: socket.socket, routes: Routes | None = None) -> Connection:
    """Make a connection of an authenticated socket."""
    await (connection := Connection(routes)).attach(sock)
    return connection


async def connect(
    address: str, key: bytes, routes: Routes | None = None, timeout_s: float | None = DIAL_TIMEOUT_S
) -> Connection:
    connection = await adopt(await dial_async(address, key, timeout_s), routes)
    connection.peer_address = address
    return connection


class Server:
    """Runs `on_caller` for each socket that a gate admits."""

    def __init__(self, gate: Gate, on_caller: Callable[[socket.socket], Coroutine[Any, Any, object]]) -> None:
        self.address = gate.address
        self._gate, self._on_caller = gate, on_caller
        self._loop, self._tasks = asyncio.get_running_loop(), BackgroundTasks()
        self._loop.add_reader(gate.fileno(), self._admit)

    def close(self) -> None:
        """Stop listening, and cancel each `on_caller`. A `Connection` that one has made stays open."""
        self._loop.remove_reader(self._gate.fileno())
        self._gate.close()
        self._tasks.cancel()

    def _admit(self) -> None:
        for sock in self._gate.admit():
            self._tasks.spawn(self._on_caller(sock))


def serve(gate: Gate, routes: Routes) -> Server:
    return Server(gate, lambda sock: adopt(sock, routes))
