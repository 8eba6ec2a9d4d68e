"""The command that moves work off a node."""

import asyncio
import math
import time
from collections import Counter
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from drumline.cli.common import Dir, ask, connected
from drumline.cli.output import note
from drumline.cli.watching import seconds_in
from drumline.errors import Error
from drumline.protocol.drain_messages import Drain

POLL_S, POLLS_BEFORE_SHOWN = 0.25, 4


def drain(
    node: Annotated[str, Argument(help="The node's id.")],
    timeout: Annotated[
        float | None,
        Option(parser=seconds_in, metavar="TIME", help="Wait this long, also for work that cannot move now."),
    ] = None,
    cancel: Annotated[bool, Option("--cancel", help="Let the node take work again.")] = False,
    dir: Dir = None,
) -> None:
    """Move work, rows and checkpoint copies off a node, and return when it can be stopped."""
    if cancel:
        ask(dir, Drain(node, None))
        print(f"Node {node} takes work again.")
    else:
        asyncio.run(_drain(dir, node, timeout))
        print(f"Node {node} is drained, and can be stopped.")


async def _drain(dir: Path | None, node: str, timeout_s: float | None) -> None:
    deadline, polls = time.monotonic() + (timeout_s or math.inf), Counter[str]()
    async with connected(dir) as client:
        while remainders := await client.ask(Drain(node, "asked", only_asks=bool(polls))):
            texts = [each.text for each in remainders]
            if time.monotonic() > deadline or (not timeout_s and all(each.is_stuck for each in remainders)):
                raise Error(
                    f"node {node} cannot be stopped yet, because of {'; '.join(texts)}. It goes on draining. "
                    f"Ask again later, or undo this with `drumline drain --cancel {node}`"
                )
            polls.update(texts)
            for text in texts:
                if polls[text] == POLLS_BEFORE_SHOWN:
                    note(f"Waiting for {text}.")
            await asyncio.sleep(POLL_S)
