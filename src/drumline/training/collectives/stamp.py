"""What every frame between members carries. `_loop` refuses a frame whose stamp is not the receiver's own."""

import struct
from functools import lru_cache
from typing import NamedTuple

from drumline.errors import Error, GangFailedError
from drumline.rpc.frames import FencedError

OPERATIONS = (
    "all_reduce(op='sum')",
    "all_reduce(op='mean')",
    "all_reduce(op='min')",
    "all_reduce(op='max')",
    "broadcast",
    "all_gather",
    "barrier",
    "step",
    "epoch end",
    "return",
    "snapshot",
    "epochs",
    "map_reduce",
    "mesh",
    "all_to_all",
    "tables",
)
MARKS = {
    "step": "finished a step with no collective call",
    "epoch end": "left the epoch's batches",
    "return": "returned from the training function",
    "snapshot": "finished a step and began a checkpoint",
    "epochs": "began the loop over epochs",
    "mesh": "called table or all_to_all",
}
DTYPES = ("", "float32", "float64", "int64")
SHOWN_DIMENSIONS = 3
OTHER_CONSTANTS = (
    "map_reduce's function names a number or string that differs between ranks, such as the length of a "
    "rank's own batch. Take that from the rows that the function is given. All ranks must also pass the "
    "loader's batch, or all a dict of their own"
)

OTHER_TABLES = "with other lookups, updates or rates. All must make the same calls, even with no ids"

POSITION = struct.Struct("<Iqqq")  # Generation, epoch, batch, sequence number.
CALL = struct.Struct(f"<BBBIqq{SHOWN_DIMENSIONS}q")


class Call(NamedTuple):
    operation: str
    dtype: str = ""
    shape: tuple[int, ...] = ()
    root: int = 0  # For `map_reduce`, a digest of what the ranks must have in common.

    @staticmethod
    @lru_cache(64)
    def unpack(packed: bytes) -> "Call":
        """Of a shape, it has only the dimensions that are shown."""
        code, dtype, dimensions, root, _, _, *shown = CALL.unpack(packed)
        return Call(OPERATIONS[code], DTYPES[dtype], tuple(shown[:dimensions]), root)

    def pack(self, length: int = 0) -> bytes:
        shown = (*self.shape, *[0] * SHOWN_DIMENSIONS)[:SHOWN_DIMENSIONS]
        codes = OPERATIONS.index(self.operation), DTYPES.index(self.dtype), len(self.shape)
        return CALL.pack(*codes, self.root, length, hash(self.shape), *shown)


def describe(stamp: bytes) -> str:
    _, epoch, batch, sequence = POSITION.unpack_from(stamp)
    code, dtype, dimensions, root, length, _, *shown = CALL.unpack_from(stamp, POSITION.size)
    operation = OPERATIONS[code]
    if operation in MARKS:
        what = MARKS[operation]
    elif operation == "broadcast":
        what = f"called broadcast(root={root})"
    elif operation == "tables":
        what = (
            "exchanged the rows of tables"
            + f" and an all_reduce of shape {tuple(shown[:dimensions])}" * bool(dtype)
        )
    elif dtype:
        shape = (
            tuple(shown[:dimensions])
            if dimensions <= SHOWN_DIMENSIONS
            else f"{(*shown, ...)} ({length} values)"
        )
        what = f"called {operation} on {DTYPES[dtype]} of shape {shape}"
    else:
        what = f"called {operation}"
    return f"{what} (epoch {epoch}, batch {batch}, collective call {sequence})"


def mismatch(rank: int, mine: bytes, peer: int, theirs: bytes) -> Error:
    """The error for a frame whose stamp differs from this member's own."""
    generation, other = POSITION.unpack_from(mine)[0], POSITION.unpack_from(theirs)[0]
    if other != generation:
        return FencedError(f"rank {peer} sent a frame of generation {other} to generation {generation}")
    if describe(mine) == describe(theirs) and "map_reduce" in describe(mine):
        return GangFailedError(f"ranks {rank} and {peer} {describe(mine)}, but {OTHER_CONSTANTS}")
    if describe(mine) == describe(theirs) and "tables" in describe(mine):
        return GangFailedError(f"ranks {rank} and {peer} {describe(mine)}, but {OTHER_TABLES}")
    sides = sorted([(rank, mine), (peer, theirs)])
    story = ", but ".join(f"rank {who} {describe(stamp)}" for who, stamp in sides)
    return GangFailedError(
        f"the ranks made unmatched collective calls: {story}. All must make the same calls."
    )
