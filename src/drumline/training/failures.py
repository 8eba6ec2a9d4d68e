"""How a generation ends badly, and whether the gang starts again. No I/O."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from drumline import errors
from drumline.errors import Error, GangFailedError, TaskError
from drumline.protocol.control_messages import NODE_RETURN_S
from drumline.rpc.failure import Failure

DEFAULT_RESTARTS = 10
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.1, 5.0


def describe_error(error: Error) -> str:
    """Text that keeps the error's public class, for a message or a run's record."""
    return str(Failure.public(error))


class RaisedError(TaskError):
    """The function raised. It gets the user's class only as it leaves `train`, past Drumline's handlers."""

    def __init__(self, message: str, pickled_cause: bytes | None = None) -> None:
        super().__init__(message)
        self.pickled_cause = pickled_cause


def rebuild_error(description: str, cause: bytes | None = None) -> Error:
    name, _, message = description.partition(": ")
    if name == TaskError.__name__:
        return RaisedError(message, cause)
    return Failure(name, message).error() if name in errors.__all__ else GangFailedError(description)


@dataclass
class GenerationLostError(Exception):
    """A machine, process or link failed. The next generation may do better."""

    reason: str
    silent_pair: tuple[str, str] | None = None  # Two nodes that could not talk, or one node twice.
    checkpoint_unreadable: bool = False
    is_reset: bool = False  # A connection closed, and no process is known to have died.


class YieldedError(GenerationLostError):
    """The gang has saved a checkpoint, and given its slots to a job of higher priority."""


@dataclass
class SpreadError(GenerationLostError):
    """The gang has saved a checkpoint, and starts again on more slots, or away from slow nodes."""

    slow_nodes: Sequence[str] = ()


class AlreadyFinishedError(Exception):
    """The finished run that was to be continued has nothing left to do."""


@dataclass
class Restarts:
    """Allows `limit` restarts in a row without a new saved checkpoint.

    If it forgives resets, they count only once they have gone on for as long as a node may stay away.
    """

    limit: int
    forgives_resets: bool = False
    in_a_row: int = 0
    pause_s: float = 0
    first_reset_at: float = math.inf

    @classmethod
    def allowing(cls, max_restarts: int | None) -> "Restarts":
        """A member's own code can pass for a reset, so a limit that the user gives counts every restart."""
        return cls(DEFAULT_RESTARTS, forgives_resets=True) if max_restarts is None else cls(max_restarts)

    def on_saved(self) -> None:
        self.in_a_row = self.pause_s = 0
        self.first_reset_at = math.inf

    def on_lost(self, loss: GenerationLostError, now: float = 0) -> float:
        """Return the seconds to wait first. Raises `GangFailedError` if there is to be no restart."""
        if is_forgiven := loss.is_reset and self.forgives_resets:
            self.first_reset_at = min(self.first_reset_at, now)
        self.in_a_row += not is_forgiven or now - self.first_reset_at > NODE_RETURN_S
        if self.in_a_row > self.limit:
            raise GangFailedError(
                f"the gang used up its restarts (max_restarts={self.limit}, in a row without a new "
                f"checkpoint). The last time, {loss.reason}"
            ) from None
        # A generation can fail in milliseconds, so without pauses one brief outage could use up the limit.
        pause_s, self.pause_s = self.pause_s, min(2 * self.pause_s or FIRST_PAUSE_S, LONGEST_PAUSE_S)
        return pause_s
