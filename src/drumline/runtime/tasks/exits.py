"""How an actor ended."""

from dataclasses import dataclass
from typing import Literal

from drumline.protocol.node_messages import EndCause, Overuse


@dataclass(frozen=True)
class ActorExit:
    """`message` is that of its calls' `ActorDiedError`, and `detail` is its node's account alone."""

    cause: EndCause | Literal["killed", "not started"]
    message: str
    detail: str = ""
    is_confirmed: bool = False  # Its node saw the process end. On a silent machine it may still run.
    overuse: Overuse | None = None

    @property
    def is_crash(self) -> bool:
        """Whether the work that it ran may be to blame, rather than its machine or its lease."""
        return self.cause in ("exited", "memory")
