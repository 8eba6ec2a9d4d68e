"""The one entrance for messages about a generation. Those of any other generation stop here."""

from collections.abc import Callable
from typing import Any
from weakref import WeakKeyDictionary

from drumline.core.session import Session
from drumline.gang.messages import (
    CheckpointUnreadable,
    MemberCutOff,
    MemberFailed,
    MemberHeartbeat,
    MemberProgress,
    NoEpochsLeft,
    SnapshotTaken,
)
from drumline.wire.control_messages import GenerationAborted
from drumline.wire.frames import FencedError
from drumline.wire.rpc import Connection

_MESSAGES = (
    CheckpointUnreadable,
    GenerationAborted,
    MemberHeartbeat,
    MemberCutOff,
    MemberFailed,
    MemberProgress,
    NoEpochsLeft,
    SnapshotTaken,
)
_boards: "WeakKeyDictionary[Session, Switchboard]" = WeakKeyDictionary()


class Switchboard:
    def __init__(self) -> None:
        self.listeners: dict[tuple[str, int], Callable[[Any], object]] = {}  # By run and generation.

    def deliver(self, _: Connection, message: Any) -> object:
        about = message if isinstance(message, GenerationAborted) else message.sender
        if listener := self.listeners.get((about.run, about.generation)):
            return listener(message)
        raise FencedError(f"generation {about.generation} of run {about.run} is over")


def switchboard_of(session: Session) -> Switchboard:
    if session not in _boards:
        board = _boards[session] = Switchboard()
        for message_type in _MESSAGES:
            session.routes.add(message_type, board.deliver)
    return _boards[session]
