"""What passes between the driver and a generation's relays."""

from typing import Literal

from msgspec import Struct

from drumline.rpc.frames import Request
from drumline.training.collectives.relay.layout import Layout
from drumline.training.collectives.relay.reports import Report
from drumline.training.messages import FromMember, Sender

HAND_OVER_FLAG = 8  # It reaches one replica's members, all with the same result.
# Have the members hand over their state; keep no results for a second try; let the members write files.
Command = Literal["hand over", "accept", "lift", "let append"]
FILE_LEASE_S = 5.0


class RelayLaunch(Struct, frozen=True):
    sender: Sender  # Its rank is the first of the relay's team.
    relay: int
    driver: str
    layout: Layout


class FromRelay(FromMember[None], id=1301):
    relay: int
    report: Report
    sent_s: float = 0  # By its machine's clock.
    leased_for: int | None = None  # The twin of its file lease, if it holds one.


class LeaseTerms(Struct, frozen=True):
    """A replica that writes files lives on a lease while a twin could take its place."""

    twin: int | None  # None ends the lease, and lets the replica live.
    members: list[int] = []  # Their process ids.
    heard_s: float = 0  # The `sent_s` of its newest message. A renewal counts from then, however late it is.


class RelayOrder(Request[None], id=1302):
    """Sent on the connection that the relay's reports come by."""

    layout: Layout | None = None
    command: Command | None = None
    lease: LeaseTerms | None = None
