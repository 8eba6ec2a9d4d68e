"""How the libraries of a job reach its program and its nodes."""

import base64
import os

import msgspec

from drumline.protocol.types import Caller, Libraries
from drumline.rpc.frames import Request

VARIABLE = "DRUMLINE_LIBRARIES"


class UseLibraries(Request[None], id=560):
    """To a node. It answers once it can start the job's workers, or raises `InputError`."""

    caller: Caller
    libraries: Libraries
    versions: dict[str, str]  # The program's, which the workers must share.


def as_variables(libraries: Libraries) -> dict[str, str]:
    return {VARIABLE: base64.b64encode(msgspec.msgpack.encode(libraries)).decode()}


def from_variables() -> Libraries | None:
    """Those of the submitted job that this process belongs to."""
    text = os.environ.get(VARIABLE)
    return msgspec.msgpack.decode(base64.b64decode(text), type=Libraries) if text else None
