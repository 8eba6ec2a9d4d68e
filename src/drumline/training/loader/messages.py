"""What a member's loader and the driver's row service say to each other."""

from msgspec import Struct

from drumline.protocol.store_messages import Range
from drumline.rpc.failure import Failure
from drumline.rpc.frames import Request
from drumline.training.loader.blocks import Columns
from drumline.training.loader.chunks import Cut
from drumline.training.loader.plan import Rules
from drumline.training.loader.resizing import Resizes


class RowTicket(Struct, frozen=True):
    address: str
    topic: str
    rules: Rules


class Segment(Struct, array_like=True):
    """Ranges of records that have one layout."""

    layout: bytes
    ranges: list[Range]
    cuts: list[Cut]  # One for each range.


class BufferPart(Struct, array_like=True):
    """After a resize, a rank takes only some rows of a buffer, in the order of the rank that first had it."""

    rank: int
    rows: int  # Of the whole buffer.
    skipped: int


class LocatedBuffer(Struct, array_like=True):
    first_row: int
    rows: int
    size: int
    segments: list[Segment]
    at_home: list[int]  # The ranges, counted over all segments, that the next epoch is likely to read too.
    part: BufferPart | None = None


class NextRows(Struct):
    """A rank's next buffers, all from one window."""

    buffers: list[LocatedBuffer]
    columns: Columns  # The types to deliver them in.
    known_rows: int  # Every rank has at least this many rows in the epoch.
    epoch_rows: int | None  # Over all ranks. Given only if this rank has no more buffers in the epoch.


class AskForRows(Request[NextRows], id=1201):
    """Answered, from the buffer that holds this row of the rank's stream, once those rows are made."""

    topic: str
    rank: int
    epoch: int
    row: int
    resizes: Resizes = ()  # Of this epoch.


class CountRows(Request[int], id=1202):
    """Answered with the rows of an epoch, once all of them have been made."""

    topic: str
    epoch: int


class RowsReached(Request[None], id=1203):
    """The rank has copied, or skipped, all of its stream before this row."""

    topic: str
    rank: int
    epoch: int
    row: int
    epochs: int | None  # None if this pass will be repeated.
    resizes: Resizes = ()


class RowsAwaited(Request[None], id=1204):
    """The rank has nothing left to train on until its last question is answered."""

    topic: str
    rank: int


class RowsUnreadable(Request[None], id=1205):
    topic: str
    failure: Failure  # Of an `UnreadableError`, whose class says if the store is to blame.
