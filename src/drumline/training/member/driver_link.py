"""A member's connection to the driver."""

import contextlib
import os
import select
import sys
from collections.abc import Callable
from typing import Any, NamedTuple, NoReturn, TypeVar

from drumline.errors import Error
from drumline.protocol.node_messages import RESET_EXIT_CODE
from drumline.protocol.store_messages import OwnNodeError, UnreadableError
from drumline.rpc.channel import Channel
from drumline.rpc.frames import ConnectionLostError, FencedError, Request, ResetError
from drumline.training.collectives.group import PeerLostError
from drumline.training.failures import describe_error
from drumline.training.messages import MemberCutOff, MemberFailed, Sender

T = TypeVar("T")


class DriverLink:
    def __init__(self, address: str, key: bytes, sender: Sender) -> None:
        self.sender = sender
        self.channel = Channel.open(address, key)
        self.halting = _Halting(self)  # `guarded`, for a block.

    def notify(self, message: Request[None]) -> None:
        try:
            self.channel.notify(message)
        except ConnectionLostError:
            self.halt()

    def guarded(self, work: Callable[..., T], *arguments: Any) -> T:
        try:
            return work(*arguments)
        except Error as error:
            self.halt_for(error)

    def halt_for(self, error: Error) -> NoReturn:
        """Report Drumline's own error without raising it: user code could catch it and train on."""
        if isinstance(error, PeerLostError):
            self.halt(MemberCutOff(self.sender, str(error), error.peer, error.silent))
        if isinstance(error, ResetError):
            self.halt(MemberCutOff(self.sender, str(error), is_reset=True))
        if isinstance(error, ConnectionLostError | FencedError | UnreadableError):
            self.halt(MemberCutOff(self.sender, str(error), from_own_node=isinstance(error, OwnNodeError)))
        self.halt(MemberFailed(self.sender, describe_error(error)))

    def halt(self, last_word: Request[None] | Request[float] | None = None) -> NoReturn:
        """Wait to be ended. The links to peers stay open, so that they report no second cause."""
        for stream in (sys.stdout, sys.stderr):
            with contextlib.suppress(OSError, ValueError):
                stream.flush()
        try:
            os.fstat(self.channel.fileno())
        except OSError:  # No reset does that.
            print("drumline: the training function has closed Drumline's file descriptors", file=sys.stderr)
            os._exit(1)
        with contextlib.suppress(OSError):
            if last_word:
                self.channel.notify(last_word)
            # It reads nothing, because the thread of asynchronous calls may halt while the main one reads.
            (hang_up := select.poll()).register(self.channel.sock, select.POLLRDHUP)
            hang_up.poll()
        os._exit(RESET_EXIT_CODE)


class _Halting(NamedTuple):
    link: DriverLink

    def __enter__(self) -> None:
        pass

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        if isinstance(error, Error):
            self.link.halt_for(error)
