"""What relays send to each other."""

import struct
from collections.abc import Callable
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from drumline.training.collectives.stamp import CALL, POSITION

Bytes = NDArray[np.uint8]
STAMP_BYTES = POSITION.size + CALL.size
NO_BYTES = memoryview(bytearray())
READ_BYTES = 2**16  # From a link at once. A longer frame is read in place.
CALLS_KEPT = 2  # No team is further behind the newest call, so a new hub can finish any that is open.


class Kind(IntEnum):
    PART = 0  # A team's partial sums of one slice, to a hub.
    SUM = 1  # A hub's answer.
    TURN = 2  # In place of a part, from a replica that only follows, so that the hub can time it.
    DISTRICT_PART = 3  # A district's partial sums of one slice, to a hub of another district.
    NUDGE = 4  # From a team whose answer is overdue. This and the next two make TCP notice a lost packet.
    HUB_NUDGE = 5  # From a hub that lacks a part.
    ECHO = 6
    PROPOSE = 7  # This and the rest pass between a team's replicas. See `flags.py`.
    ACCEPT = 8
    CONFIRM = 9
    CANCEL = 10


class Header(NamedTuple):
    """A digest of 0 stands for none."""

    kind: int
    call: int  # Counts a generation's exchanges through relays.
    flags: int
    op: int = 0
    dtype: int = 0
    post: int = 0
    slices: int = 0  # How many answers make the result.
    is_all_to_all: bool = False
    length: int = 0
    # Of a part's payload. In an answer, of the part that counted for the receiver's team.
    part_digest: int = 0
    # Of an answer's payload and flags. In a part, of the whole result of the call before.
    sum_digest: int = 0
    stamp: bytes = b""
    district: int = 0  # Whose part it is.
    turn_s: float = 0  # Of a part's sender: its usual time from a hub's answer until its next part is there.


HEADER = struct.Struct(f"<BqBBBHH?qQQ{STAMP_BYTES}sBf")
Send = Callable[[int, Header, memoryview], None]  # To a relay, by its id. The payload must not change later.
Frame = tuple[bytes, memoryview]  # A packed header, and the payload.
Write = Callable[[Frame], int]  # Returns how many bytes have left, or minus an error's number.
# For `_turns`: the links that take a write now, those that were nudged, and what queues the rest.
Outlet = tuple[dict[int, Write], dict[int, tuple[float, float]], Callable[[int, Frame, int], None]]
