"""The frame format: a fixed header, then a MessagePack body typed by the request's class."""

import struct
import zlib
from enum import IntEnum
from functools import cache
from typing import Any, ClassVar, Generic, NamedTuple, TypeVar, get_args

import msgspec

from drumline.errors import Error
from drumline.rpc.failure import Failure, RemoteError

R = TypeVar("R")

HEADER = struct.Struct("<BIQI")
MAX_BODY_BYTES = 256 * 2**20


class Request(msgspec.Struct, Generic[R]):
    """A message whose reply has the type `R`.

    Its id on the wire is a hash of its class name, which is enough between processes of one build.
    A message that other releases must read sets `wire_id`, and can then be renamed freely.
    """

    wire_id: ClassVar[int] = 0


class ConnectionLostError(Error, ConnectionError):
    """The peer is unreachable, hung up, or broke the protocol. A request may or may not have run."""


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
def code_of(request_type: type) -> int:
    return getattr(request_type, "wire_id", 0) or zlib.crc32(request_type.__name__.encode())


@cache
def _decoder(body_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(body_type)


@cache
def reply_type(request_type: Any) -> Any:
    return get_args(request_type.__orig_bases__[0])[0]


_encode = msgspec.msgpack.Encoder().encode


def _frame(kind: FrameKind, code: int, call_id: int, value: object) -> bytes:
    body = _encode(value)
    if len(body) > MAX_BODY_BYTES:
        raise Error(f"a message of {len(body):,} bytes is over the limit of {MAX_BODY_BYTES:,}")
    return HEADER.pack(kind, code, call_id, len(body)) + body


def request_frame(request: Request[Any], call_id: int = 0) -> bytes:
    """Encode a call, or with no id a notice, which gets no reply."""
    return _frame(FrameKind.CALL if call_id else FrameKind.NOTICE, code_of(type(request)), call_id, request)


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


def decode_failure(body: bytes | bytearray | memoryview) -> Error:
    failure: Failure = decode(Failure, body)
    return failure.error()
