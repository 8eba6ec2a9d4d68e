"""What a relay tells the driver."""

from msgspec import Struct


class Arrivals(Struct, array_like=True):
    """One replica's parts, as a hub saw them."""

    count: int = 0
    turn_s: float = 0  # Summed: from the hub's last answer to the arrival.


class RelayProgress(Struct, frozen=True, tag=True):
    """Sent a few times a second. The times are since the last one."""

    version: int  # Of the newest layout whose links are all up, or -1.
    received: int  # One more than the newest call whose result is here.
    delivered: int  # Likewise, of those that the members have been given.
    backlog_bytes: int
    calls: int
    own_s: float  # Summed over those calls: from one result until the last member's next vector.
    arrivals: dict[int, Arrivals]  # By relay, if this one holds a district's first post.
    lacking: int | None = None  # The call whose result the members wait for, if that is not here.


class LinkLost(Struct, frozen=True, tag=True):
    relay: int
    silent: bool


class CallsUnmatched(Struct, frozen=True, tag=True):
    message: str


class ReplicaDiffers(Struct, frozen=True, tag="CopyDiffers"):
    """It contributed something else than the one that counted. Its members never get that result."""

    where: str


class ReplicaHeld(Struct, frozen=True, tag="CopyHeld"):
    """A member is kept waiting in a system call that would harm a file, or reach a server."""

    harm: str
    delivered: int  # As in `RelayProgress`, whose last count may be older than the hold.


class ResultsDiffer(Struct, frozen=True, tag=True):
    """Two hubs of one post gave different answers, so the teams have gone apart. The call is not answered."""

    where: str


Report = RelayProgress | LinkLost | CallsUnmatched | ReplicaDiffers | ReplicaHeld | ResultsDiffer
