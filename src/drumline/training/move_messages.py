"""What passes between the driver and the members about replicas of their ranks."""

from drumline.training.messages import FromMember, HandOver


class AwaitRelays(FromMember[dict[int, str]], id=1104):
    """From rank 0 of a gang with direct links. Answered, by rank, with the relays that all are to use."""


class HandedOver(FromMember[None], id=1105):
    state: HandOver | str  # Or why a new process could not stand in for this one.
    objects: list[str]  # In the sender's node's store.


class StateDigested(FromMember[None], id=1106):
    """After the step that a hand-over named."""

    step: int
    digests: dict[str, str]  # By variable.
    obstacle: str | None


class LeftLoop(FromMember[None], id=1107):
    """The loop over epochs has ended. A replica that does not lead goes no further."""

    step: int
