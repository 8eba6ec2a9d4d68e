"""Asks the cluster's hosts about the paths that a run or a write used, since each may have its own."""

import asyncio
import os

from drumline.protocol.node_messages import LookAtPaths, PathState
from drumline.rpc.frames import ConnectionLostError
from drumline.runtime.reruns import clock, files
from drumline.runtime.reruns.uses import Uses, is_sent
from drumline.runtime.session import Session


def changed_after(session: Session, uses: Uses, time: float) -> str:
    """One that has since come, changed or gone on a disk that the program does not share."""
    own = [files.path_of(name) for name in [*uses.outputs, *uses.unseen, *uses.logs]]
    names = [name for name in [*uses.inputs, *uses.glances] if not is_sent(name)]
    paths = list(map(files.path_of, names))
    asked_at = clock.now()
    for states in session.run(_ask_hosts(session, paths)) if names else ():
        for name, path, state in zip(names, paths, states, strict=True):
            is_shared = state.changed_at + clock.lag_of_file_s(path) == files.changed_or_gone_at(name)
            if is_shared or state.changed_at - clock.lead_s(state.seen_at, asked_at, clock.now()) < time:
                continue
            if state.kind == "folder":  # Its time moves with its entries, which a test does not show.
                is_known = os.path.isdir(path) or any(each.startswith(f"{path}/") for each in own)
                counts = name.endswith("/") or not is_known
            else:
                counts = state.kind == "file" or name in uses.foreign
            if counts:
                return name
    return ""


async def _ask_hosts(session: Session, paths: list[str]) -> list[list[PathState]]:
    """No new work would run on one that is out of reach."""

    async def ask(host: str) -> list[PathState]:
        for node in [each.id for each in session.nodes.values() if each.host == host]:
            try:
                return await session.node_links.call(node, LookAtPaths(paths))
            except ConnectionLostError:
                continue
        return []

    answers = await asyncio.gather(*map(ask, {each.host for each in session.nodes.values()}))
    return [each for each in answers if each]
