"""A generation's decisions: when its members launch, and which sign of trouble is the cause. No I/O.

Events enter through `GenerationState.handle`, which returns instructions for `generation.py` to perform.
"""

from enum import Enum, auto
from typing import Any

from msgspec import Struct

from drumline.errors import GangFailedError
from drumline.protocol.control_messages import GenerationAborted
from drumline.protocol.node_messages import EndCause
from drumline.protocol.types import Artifact
from drumline.runtime.api import ActorExit
from drumline.training import messages
from drumline.training.collectives.group import Peer
from drumline.training.driver.stalls import RANKS_NAMED, TICK_S, Routes, StallDetector
from drumline.training.failures import AlreadyFinishedError, GenerationLostError, YieldedError, rebuild_error
from drumline.training.messages import FromMember, MemberCutOff, MemberFailed

# A member's node reports its end in more detail than the controller, so wait this long for the node.
DETAIL_WAIT_S = 0.05
# A closed socket or an ended lease names a member but no cause. Wait this long for a report that has one.
CAUSE_WAIT_S = 2.0
# A member that holds the interpreter's lock cannot answer a roll call. A lost one is reported sooner.
ROLL_CALL_S = 5.0
# Counted from when a member last started or connected. The limit allows for imports from a slow disk.
START_SHOWN_S, START_TIMEOUT_S = 2.0, 120.0


class Phase(Enum):
    STARTING = auto()
    RUNNING = auto()
    FINISHING = auto()  # Every rank's final snapshot is in.
    ENDED = auto()


class DriverEvent(Struct):
    """Arises in the driver. The other events are the members' and the controller's messages."""


Event = DriverEvent | FromMember[Any] | GenerationAborted


class MemberStarted(DriverEvent):
    rank: int
    peer: Peer


class MemberExited(DriverEvent):
    rank: int
    exit: ActorExit


class ProcessEnded(DriverEvent):
    """A member or a relay, of any replica. It comes before what follows from that end."""

    cause: EndCause


class FinalSnapshotTaken(DriverEvent):
    pass


class FinalCheckpointSaved(DriverEvent):
    artifact: Artifact


class DriverFailed(DriverEvent):
    """The saver gave up, or other work of the driver's raised."""

    error: BaseException


class NoBetterCause(DriverEvent):
    reason: str
    pair: tuple[str, str] | None = None
    is_reset: bool = False


class RollCallOver(DriverEvent):
    pass


class Ticked(DriverEvent):
    """`stalls.TICK_S` has passed."""


class Instruction(Struct):
    """What `generation.py` is to do."""


class LaunchMembers(Instruction):
    peers: list[Peer]


class CallRoll(Instruction):
    """Answer every member's `AwaitRollCall`, now or when it comes."""


class SetTimer(Instruction):
    after_s: float
    event: Event


class ShowStall(Instruction):
    description: str | None  # None once the stall is over.


class ShowStart(Instruction):
    awaited: str | None  # None once all members have connected.


class AbortAtController(Instruction):
    reason: str
    has_yielded: bool = False


class End(Instruction):
    """Stop the members. With a `GenerationLostError`, the gang may start again."""

    outcome: Artifact | BaseException


class GenerationState:
    """Owns a generation's phase. Members launch once all have started, and one `End` names the first cause.

    A library with connections of its own raises when a peer is lost, often before Drumline hears of the loss.
    So a member's failure is the cause only if every other member outlives it, which a roll call shows.
    """

    def __init__(self, nodes: list[str], step_timeout_s: float | None) -> None:
        self.phase = Phase.STARTING
        self._nodes = nodes
        self._peers: dict[int, Peer] = {}
        self._awaited = set(range(len(nodes)))  # To start, and after the launch to connect.
        self._awaited_s = 0.0
        self._stalls = StallDetector(nodes, step_timeout_s)
        self._is_stalled, self._routes = False, Routes()
        self._failure: MemberFailed | None = None  # The first.
        self._present: set[int] = set()
        self._has_sign_of_loss = False
        self._ends: set[EndCause] = set()

    def handle(self, event: Event) -> list[Instruction]:
        if self.phase is Phase.ENDED:
            return []
        match event:
            case MemberStarted(rank, peer):
                return self._on_started(rank, peer)
            case messages.MemberProgress():
                self._stalls.on_step(event.sender.rank, event.step)
            case messages.MemberHeartbeat():
                rank, activity, line = event.sender.rank, event.activity, event.line
                self._stalls.on_heartbeat(rank, activity, line, event.has_advanced, event.awaits_call)
                if mismatch := self._routes.mismatch(rank, *event.calls):
                    return self._end(GangFailedError(mismatch))
                return self._on_connected(event.sender.rank)
            case Ticked() if self._awaited and not self._failure:
                return self._on_start_tick()
            case Ticked() if self.phase is Phase.RUNNING and not self._failure:
                return self._on_tick()
            case FinalSnapshotTaken():
                self.phase = Phase.FINISHING
            case FinalCheckpointSaved(artifact):
                return self._end(artifact)
            case DriverFailed(error):
                return self._end(error)
            case MemberFailed():
                return self._on_failed(event)
            case messages.MemberPresent():
                return self._on_present(event.sender.rank)
            case RollCallOver():
                return self._end_with_failure()
            case messages.NoEpochsLeft():
                return self._end(AlreadyFinishedError())
            case messages.CheckpointUnreadable():
                return self._end(GenerationLostError(event.detail, checkpoint_unreadable=True))
            case ProcessEnded(cause):
                self._ends.add(cause)
            case MemberExited():
                return self._on_exit(event.exit)
            case MemberCutOff():
                return self._on_cut_off(event)
            case GenerationAborted():
                return self._lose_after(DETAIL_WAIT_S, event.reason)
            case NoBetterCause(reason, pair, is_reset):
                return self._lose(reason, pair, is_reset)
        return []

    def _on_started(self, rank: int, peer: Peer) -> list[Instruction]:
        self._peers[rank] = peer
        self._awaited.discard(rank)
        self._awaited_s = 0
        if len(self._peers) < len(self._nodes):
            return []
        self.phase, self._awaited = Phase.RUNNING, set(self._peers)
        return [LaunchMembers([self._peers[rank] for rank in range(len(self._nodes))])]

    def _on_connected(self, rank: int) -> list[Instruction]:
        if rank not in self._awaited:
            return []
        self._awaited.remove(rank)
        self._awaited_s = 0
        return [] if self._awaited else [ShowStart(None)]

    def _on_start_tick(self) -> list[Instruction]:
        self._awaited_s += TICK_S
        names = ", ".join(map(self._name, sorted(self._awaited)[:RANKS_NAMED]))
        more = f" and {len(self._awaited) - RANKS_NAMED} more" if len(self._awaited) > RANKS_NAMED else ""
        awaited = f"{names}{more} to {'start' if self.phase is Phase.STARTING else 'connect'}"
        if self._awaited_s > START_TIMEOUT_S:
            return self._lose(f"it waited {START_TIMEOUT_S:g} s for {awaited}")
        return [ShowStart(awaited)] if self._awaited_s >= START_SHOWN_S else []

    def _on_tick(self) -> list[Instruction]:
        stall, was_stalled = self._stalls.tick(), self._is_stalled
        self._is_stalled = stall is not None
        if stall is None:
            return [ShowStall(None)] if was_stalled else []
        if stall.is_overdue:
            return self._lose(f"step_timeout passed waiting for {stall.description}")
        return [ShowStall(stall.description)]

    def _on_failed(self, failure: MemberFailed) -> list[Instruction]:
        if self.phase is Phase.FINISHING:
            return self._end(rebuild_error(failure.error, failure.cause))
        if self._failure:
            return []  # This rank may have raised first and been lost since, so it too must answer.
        self._failure = failure
        return self._on_present(failure.sender.rank) or [CallRoll(), SetTimer(ROLL_CALL_S, RollCallOver())]

    def _on_present(self, rank: int) -> list[Instruction]:
        self._present.add(rank)
        return self._end_with_failure() if len(self._present) == len(self._nodes) else []

    def _end_with_failure(self) -> list[Instruction]:
        assert self._failure
        return (
            []
            if self._has_sign_of_loss
            else self._end(rebuild_error(self._failure.error, self._failure.cause))
        )

    def _on_exit(self, exit: ActorExit) -> list[Instruction]:
        # Restarting at once after a lost machine measured slower.
        waits_s = dict.fromkeys(("aborted", "machine lost", "reset"), DETAIL_WAIT_S)
        waits_s["lease ended"] = CAUSE_WAIT_S
        if self.phase is not Phase.STARTING and exit.cause in waits_s:
            return self._lose_after(waits_s[exit.cause], exit.message)
        return self._lose(exit.message)

    def _on_cut_off(self, message: MemberCutOff) -> list[Instruction]:
        rank, peer = message.sender.rank, message.peer
        if peer is None:
            loop = (self._nodes[rank], self._nodes[rank]) if message.from_own_node else None
            reason = f"{self._name(rank)} was cut off: {message.detail}"
            return self._lose_after(DETAIL_WAIT_S, reason, loop, message.is_reset)
        one, other = sorted((self._nodes[rank], self._nodes[peer]))
        pair = (one, other) if one != other else None
        if not message.silent:  # If no end of the peer explains it, the link has reset the connection.
            reason = f"{self._name(peer)} was lost: {message.detail}"
            return self._lose_after(CAUSE_WAIT_S, reason, pair, is_reset=True)
        return self._lose(f"{self._name(rank)} could not talk to {self._name(peer)}", pair)

    def _lose_after(
        self, wait_s: float, reason: str, pair: tuple[str, str] | None = None, is_reset: bool = False
    ) -> list[Instruction]:
        self._has_sign_of_loss = True
        return [SetTimer(wait_s, NoBetterCause(reason, pair, is_reset))]

    def _lose(
        self, reason: str, silent_pair: tuple[str, str] | None = None, is_reset: bool = False
    ) -> list[Instruction]:
        # The final commit ends the members, so their exits are then expected. The saver reports a real loss.
        if self.phase is Phase.FINISHING:
            return []
        is_reset = (is_reset or "reset" in self._ends) and self._ends <= {"reset", "aborted", "lease ended"}
        return self._end(GenerationLostError(reason, silent_pair, is_reset=is_reset))

    def _end(self, outcome: Artifact | BaseException) -> list[Instruction]:
        self.phase = Phase.ENDED
        if isinstance(outcome, GenerationLostError):
            return [AbortAtController(outcome.reason, isinstance(outcome, YieldedError)), End(outcome)]
        return [End(outcome)]

    def _name(self, rank: int) -> str:
        return f"rank {rank} on node {self._nodes[rank]}"
