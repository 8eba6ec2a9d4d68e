"""Asks the nodes which builds of a library they have, since each may have its own."""

import asyncio
import functools

from drumline.errors import Error
from drumline.protocol.libraries import Build, FindBuilds
from drumline.runtime.ownership import edited_build
from drumline.runtime.reruns.job_log import JobLog
from drumline.runtime.session import Session

ANSWER_S = 120.0


def changed_library(log: JobLog, used: dict[str, set[str]], since: float) -> str:
    """Names one of those modules, if there is any. `used` has the digests of their builds."""
    known = _known_builds(log)
    if modules := sorted(used.keys() - known.keys()):
        answers = [list(map(edited_build, modules)), *log.session.run(_ask_nodes(log.session, modules))]
        known.update(zip(modules, map(set, zip(*answers, strict=True)), strict=True))
    return next((name for name, digests in used.items() if has_changed(digests, known[name], since)), "")


def has_changed(used: set[str], present: set[Build], since: float) -> bool:
    """A build has gone, come or been edited. Nodes that took no part may have had others all along."""
    has_new = any(digest and digest not in used and at >= since for digest, at in present)
    return has_new or not used <= {digest.rstrip("*") for digest, _ in present}


@functools.cache
def _known_builds(log: JobLog) -> dict[str, set[Build]]:
    return {}


async def _ask_nodes(session: Session, modules: list[str]) -> list[list[Build]]:
    """No new work would run on one that cannot answer."""
    environment = session.workers.environment
    assert environment
    python_path = environment.variables.get("PYTHONPATH", "")
    request = FindBuilds(session.workers.libraries, modules, python_path, environment.import_path)

    async def ask(node: str) -> list[Build]:
        try:
            return await asyncio.wait_for(session.node_links.call(node, request), ANSWER_S)
        except (Error, TimeoutError):
            return []

    return [each for each in await asyncio.gather(*map(ask, session.nodes)) if each]
