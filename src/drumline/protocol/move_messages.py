"""What a driver asks of the controller to move its gang. Each request is safe to repeat."""

from msgspec import Struct

from drumline.errors import Error
from drumline.protocol.control_messages import AdmitGang, Placement
from drumline.protocol.types import Caller, Lease
from drumline.rpc.frames import Request

LONGEST_TRIAL_S = 120.0


class MoveRefusedError(Error):
    """The gang stays where it is, and the message says why."""


class Diagnosis(Struct, frozen=True):
    """The nodes that hold a gang back, as its members measured them."""

    compute_s: float = 0  # The median rank's arithmetic in a step.
    slowness: dict[str, float] = {}  # How many times as long as elsewhere the same work takes.
    delays_s: dict[str, float] = {}  # Added to a round trip.

    @property
    def nodes(self) -> list[str]:
        return sorted(self.slowness.keys() | self.delays_s.keys())

    def __str__(self) -> str:
        slow = [f"node {node} is {times:.1f}x slower" for node, times in self.slowness.items()]
        far = [f"node {node} is {delay_s * 1e3:.1f} ms farther" for node, delay_s in self.delays_s.items()]
        return ", ".join(slow + far)


class PlanMove(Request[None], id=301):
    """Raises `MoveRefusedError` unless a better placement is free now. It reserves nothing."""

    admission: AdmitGang  # Its `after` is the running generation.
    diagnosis: Diagnosis


class BeginTrial(Request[Placement], id=302):
    """Grant a generation on trial, beside the running one, at once or not at all.

    Its members start with their slots lent, and cannot commit. `AbortGeneration` ends it, and so does the
    controller after `limit_s`, or as soon as another gang could use its slots.
    """

    admission: AdmitGang
    diagnosis: Diagnosis
    limit_s: float
    reason: str


class FinishMove(Request[None], id=303):
    """Replace the running generation by the one on trial. Raises `MoveRefusedError` if that has ended."""

    caller: Caller
    run: str
    generation: int
    reason: str


class ExplainStay(Request[None], id=304):
    """Record why a slow gang does not move."""

    caller: Caller
    run: str
    reason: str


class LeaseRelays(Request[list[Lease]], id=305):
    """A lease without slots for each relay, in order. There are none if the generation or a node is gone."""

    caller: Caller
    run: str
    generation: int
    nodes: dict[int, str]  # By the relay's id. Its lease has the rank -1 - id.
