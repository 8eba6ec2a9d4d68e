"""Sends a program's newest output to the controller, so that it outlives this node."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from drumline.errors import Error
from drumline.node import disk
from drumline.node.programs import program_log
from drumline.protocol.insight_messages import NoteOutput
from drumline.protocol.types import Caller

PAUSE_S = 1.0
# All of it goes into the controller's records, where it must not get in the way of checkpoints.
BYTES_AT_ONCE, BYTES_PER_S = 256 * 2**10, 16 * 2**10


async def keep_copying(
    caller: Caller,
    log: program_log.Recorder,
    recorded: asyncio.Future[None],
    send: Callable[[NoteOutput], Awaitable[None]],
) -> None:
    """Until the log is `recorded` to its end. Of a flood, only the newest part is sent."""
    offset = 0
    while True:
        is_whole, pause_s = recorded.done(), PAUSE_S
        with contextlib.suppress(Error, OSError):  # The next turn tries again.
            chunk = await disk.off_loop(program_log.read_newest, log.path, offset, BYTES_AT_ONCE, log.refused)
            if chunk.data:
                await send(NoteOutput(caller, chunk))
                offset = chunk.offset + len(chunk.data)
                pause_s += len(chunk.data) / BYTES_PER_S
        if is_whole:
            return
        await asyncio.wait([recorded], timeout=pause_s)
