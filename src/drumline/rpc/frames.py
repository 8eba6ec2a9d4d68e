"""The frame format: a fixed header, then a MessagePack body typed by the request's class."""

import errno
import struct
from collections.abc import Iterable
from enum import IntEnum
from functools import cache
from typing import Any, ClassVar, Generic, NamedTuple, TypeVar, get_args

import msgspec

from drumline.errors import Error
from drumline.rpc.failure import Failure, RemoteError

R = TypeVar("R")

HEADER = struct.Struct("<BIQI")
MAX_BODY_BYTES = 256 * 2**20
_RESET_ERRORS = errno.ECONNRESET, errno.ECONNABORTED, errno.EPIPE, errno.ENOTCONN


class _WithWireId(msgspec.StructMeta):
    def __new__(
        mcls, name: str, bases: tuple[type, ...], namespace: dict[str, Any], id: int, **options: Any
    ) -> Any:
        return super().__new__(mcls, name, bases, namespace | {"wire_id": id}, **options)


class Request(msgspec.Struct, Generic[R], metaclass=_WithWireId, id=0):
    """A message whose reply has the type `R`. The class keyword `id` names it on the wire.

    Each module has a hundred ids of its own. A class that is only a base has the id 0.
    """

    wire_id: ClassVar[int]


class ConnectionLostError(Error, ConnectionError):
    """The peer is unreachable, hung up, or broke the protocol. A request may or may not have run."""


class ResetError(ConnectionLostError):
    """The peer took the connection, which then ended. Unlike a refusal or silence, that shows no loss."""


def lost(error: OSError, words: str) -> ConnectionLostError:
    is_reset = isinstance(error, ResetError) or error.errno in _RESET_ERRORS
    return (ResetError if is_reset else ConnectionLostError)(words)


class FencedError(Error):
    """The sender's term, attempt or generation has been superseded."""


class FrameKind(IntEnum):
    CALL = 1
    NOTICE = 2
    REPLY = 3
    FAILURE = 4


class Header(NamedTuple):
    kind: int
    code: int
    call_id: int
    body_bytes: int


@cache
def _decoder(body_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(body_type)


@cache
def _reply_type(request_type: Any) -> Any:
    return get_args(request_type.__orig_bases__[0])[0]


_encode = msgspec.msgpack.Encoder().encode


def _frame(kind: FrameKind, code: int, call_id: int, value: object) -> bytes:
    body = _encode(value)
    if len(body) > MAX_BODY_BYTES:
        raise Error(f"a message of {len(body):,} bytes is over the limit of {MAX_BODY_BYTES:,}")
    return HEADER.pack(kind, code, call_id, len(body)) + body


def request_frame(request: Request[Any], call_id: int = 0) -> bytes:
    """Encode a call, or with no id a notice, which gets no reply."""
    return _frame(FrameKind.CALL if call_id else FrameKind.NOTICE, request.wire_id, call_id, request)


def reply_frame(call_id: int, value: object) -> bytes:
    return _frame(FrameKind.REPLY, 0, call_id, value)


def failure_frame(call_id: int, error: BaseException) -> bytes:
    """Encode an error. Drumline's own are raised again by class; any other becomes `RemoteError`."""
    if not isinstance(error, Error):
        error = RemoteError(repr(error))
    return _frame(FrameKind.FAILURE, 0, call_id, (type(error).__name__, str(error)))


def parse_header(data: bytes | bytearray | memoryview, offset: int = 0) -> Header:
    header = Header(*HEADER.unpack_from(data, offset))
    if not FrameKind.CALL <= header.kind <= FrameKind.FAILURE or header.body_bytes > MAX_BODY_BYTES:
        raise ConnectionLostError("the peer sent a malformed or oversized frame")
    return header


def decode(body_type: Any, body: bytes | bytearray | memoryview) -> Any:
    try:
        return _decoder(body_type).decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ConnectionLostError(f"the peer sent a malformed message: {error}") from None


def decode_request(header: Header, body: bytearray, served: Iterable[type[Request[Any]]]) -> Any:
    for request_type in served:
        if header.code == request_type.wire_id:
            return decode(request_type, body)
    raise ConnectionLostError("the peer sent an unknown request")


def decode_reply(header: Header, body: bytearray, request_type: type[Request[R]]) -> R | Error:
    if header.kind == FrameKind.FAILURE:
        failure: Failure = decode(Failure, body)
        return failure.error()
    reply: R = decode(_reply_type(request_type), body)
    return reply
